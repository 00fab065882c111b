#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "record/column_view.h"
#include "record/schema.h"

// The encoding of a record's value columns. docs/internals/formats.md has the format. The last
// `added_count` columns were added after the table's creation.

namespace buftree {

// Adds the size of the encoded value of rows[i] to sizes[i].
void AddValueSizes(std::span<const ColumnView> columns, size_t added_count, RowIndices rows,
                   std::span<size_t> sizes);

// Encodes the value of rows[i] at outputs[i], and advances outputs[i].
void WriteValues(std::span<const ColumnView> columns, size_t added_count, RowIndices rows,
                 std::span<char*> outputs);

// Returns the value in which every column is null.
std::string EncodeNullValue(const TableSchema& table);

// Returns one column per type. Returns a corruption error for a malformed value.
Result<arrow::ArrayDataVector> DecodeValues(const arrow::DataTypeVector& all_types,
                                            size_t added_count,
                                            std::span<const std::string_view> values);

}  // namespace buftree
