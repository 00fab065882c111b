#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "record/column_view.h"

// The order-preserving encoding of key columns. docs/internals/formats.md has the format.

namespace buftree {

// Returns one byte string per row. Comparing two of them bytewise compares their rows column by
// column, and none is a prefix of another. This is the stored key without its table id.
// `columns` have equal lengths, and table types other than floats. Passing op_index as the first
// column gives the order of results. Returns Invalid if a value is null.
Result<std::shared_ptr<arrow::BinaryArray>> EncodeKeys(const arrow::ArrayVector& columns);

// The inverse of EncodeKeys. Returns a corruption error for a malformed key.
Result<arrow::ArrayDataVector> DecodeKeys(const arrow::DataTypeVector& types,
                                          std::span<const std::string_view> keys);

// Adds the encoded size of column[rows[i]] to sizes[i].
void AddKeyColumnSizes(const ColumnView& column, RowIndices rows, std::span<size_t> sizes);

// Encodes column[rows[i]] at outputs[i], and advances outputs[i]. REQUIRES: no such value is null.
void WriteKeyColumn(const ColumnView& column, RowIndices rows, std::span<char*> outputs);

// Appends the encoding of column[row] to `key`. REQUIRES: the value is not null.
void AppendKeyColumn(const ColumnView& column, uint32_t row, std::string& key);

// Ends a variable-length key column, and occurs nowhere in it.
constexpr char kKeyTerminator = 0;

// Decodes a variable-length key column without its terminator. Writes at most `escaped.size()`
// bytes, and returns their end.
char* UnescapeKeyColumn(std::string_view escaped, char* output);

// Returns the least key that is greater than every key with `prefix`.
// REQUIRES: `prefix` has a byte other than 0xFF.
std::string GetPrefixEnd(std::string prefix);

}  // namespace buftree
