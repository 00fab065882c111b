#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "record/column_view.h"

// The encoding of a record's value columns. docs/internals/formats.md has the format.

namespace buftree {

// Adds the size of the encoded value of rows[i] to sizes[i].
void AddValueSizes(std::span<const ColumnView> columns, RowIndices rows, std::span<size_t> sizes);

// Encodes the value of rows[i] at outputs[i], and advances outputs[i].
void WriteValues(std::span<const ColumnView> columns, RowIndices rows, std::span<char*> outputs);

// Returns one column per type. Returns a corruption error for a malformed value.
Result<arrow::ArrayDataVector> DecodeValues(const arrow::DataTypeVector& types,
                                            std::span<const std::string_view> values);

}  // namespace buftree
