#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "record/column_view.h"

// The end of a value: one string for each column that was added after the table's creation, up to
// the last one that is not null. So adding a column changes the encoding of no earlier record.
// docs/internals/formats.md has the format.

namespace buftree {

// Precedes a string or binary value, which distinguishes an empty one from a null.
constexpr char kAddedStringMarker = 1;

// Adds the size of the added `columns` of rows[i] to sizes[i].
void AddAddedColumnSizes(std::span<const ColumnView> columns, RowIndices rows,
                         std::span<size_t> sizes);

// Encodes the added `columns` of rows[i] at outputs[i], and advances outputs[i].
void WriteAddedColumns(std::span<const ColumnView> columns, RowIndices rows,
                       std::span<char*> outputs);

// Returns one column per type, and skips the columns that were added later. Consumes `inputs`.
// Returns a corruption error for a malformed input.
Result<arrow::ArrayDataVector> DecodeAddedColumns(
    std::span<const std::shared_ptr<arrow::DataType>> types, std::span<std::string_view> inputs);

}  // namespace buftree
