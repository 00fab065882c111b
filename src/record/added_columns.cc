#include "record/added_columns.h"

#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include <arrow/array/data.h>
#include <arrow/buffer.h>
#include <arrow/util/bitmap_generate.h>

#include "block/entry.h"
#include "block/string_length.h"
#include "record/schema.h"

namespace buftree {
namespace {

std::span<const ColumnView> DropTrailingNulls(std::span<const ColumnView> columns, size_t row) {
  while (!columns.empty() && columns.back().IsNull(row))
    columns = columns.first(columns.size() - 1);
  return columns;
}

size_t GetEncodedLength(const ColumnView& column, size_t row) {
  if (column.IsNull(row)) return 0;
  return column.GetWidth() > 0 ? column.GetWidth()
                               : sizeof kAddedStringMarker + column.GetVariable(row).size();
}

// Removes the next column from `input`. The result is empty for a null.
std::optional<std::string_view> TakeColumn(std::string_view& input) {
  return input.empty() ? std::string_view() : TakeLengthAndString(input);
}

Result<std::shared_ptr<arrow::ArrayData>> MakeColumn(const std::shared_ptr<arrow::DataType>& type,
                                                     std::vector<std::string_view> values) {
  const size_t width = GetFixedWidth(*type);
  if (width == 0) {
    for (std::string_view& value : values) {
      if (!value.empty()) value.remove_prefix(sizeof kAddedStringMarker);
    }
    return MakeVariableColumn(type, values);
  }
  ARROW_ASSIGN_OR_RAISE(Bytes buffer, arrow::AllocateBuffer(values.size() * width));
  std::memset(buffer->mutable_data(), 0, buffer->size());
  for (size_t row = 0; row < values.size(); ++row) {
    if (!values[row].empty() && values[row].size() != width) {
      return MakeCorruption("a value of type ", type->ToString(), " has ", values[row].size(),
                            " bytes");
    }
    CopyBytes(values[row], buffer->mutable_data_as<char>() + (row * width));
  }
  return MakeFixedColumn(type, values.size(), std::move(buffer));
}

Result<std::shared_ptr<arrow::ArrayData>> DecodeColumn(const std::shared_ptr<arrow::DataType>& type,
                                                       std::span<std::string_view> inputs) {
  std::vector<std::string_view> values(inputs.size());
  for (size_t row = 0; row < inputs.size(); ++row) {
    const std::optional<std::string_view> value = TakeColumn(inputs[row]);
    if (!value) return MakeCorruption("a value ends inside a column of type ", type->ToString());
    values[row] = *value;
  }
  ARROW_ASSIGN_OR_RAISE(Bytes validity, arrow::AllocateEmptyBitmap(std::ssize(values)));
  auto value = values.begin();
  arrow::internal::GenerateBitsUnrolled(validity->mutable_data(), 0, std::ssize(values),
                                        [&] { return !(value++)->empty(); });
  ARROW_ASSIGN_OR_RAISE(auto column, MakeColumn(type, std::move(values)));
  column->buffers[0] = std::move(validity);
  column->null_count = arrow::kUnknownNullCount;
  return column;
}

}  // namespace

void AddAddedColumnSizes(std::span<const ColumnView> columns, RowIndices rows,
                         std::span<size_t> sizes) {
  if (columns.empty()) return;
  for (size_t index = 0; index < rows.size(); ++index) {
    for (const ColumnView& column : DropTrailingNulls(columns, rows[index])) {
      const size_t length = GetEncodedLength(column, rows[index]);
      sizes[index] += GetLengthBytes(length) + length;
    }
  }
}

void WriteAddedColumns(std::span<const ColumnView> columns, RowIndices rows,
                       std::span<char*> outputs) {
  if (columns.empty()) return;
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint32_t row = rows[index];
    char*& output = outputs[index];
    for (const ColumnView& column : DropTrailingNulls(columns, row)) {
      const size_t length = GetEncodedLength(column, row);
      output = WriteLength(static_cast<uint32_t>(length), output);
      if (length == 0) continue;
      if (column.GetWidth() > 0) {
        output = CopyBytes({column.GetFixed(row), length}, output);
      } else {
        *output++ = kAddedStringMarker;
        output = CopyBytes(column.GetVariable(row), output);
      }
    }
  }
}

Result<arrow::ArrayDataVector> DecodeAddedColumns(
    std::span<const std::shared_ptr<arrow::DataType>> types, std::span<std::string_view> inputs) {
  arrow::ArrayDataVector columns;
  for (const auto& type : types) {
    ARROW_ASSIGN_OR_RAISE(columns.emplace_back(), DecodeColumn(type, inputs));
  }
  for (std::string_view& input : inputs) {
    while (!input.empty()) {
      if (!TakeColumn(input)) return MakeCorruption("a value has bytes after its last column");
    }
  }
  return columns;
}

}  // namespace buftree
