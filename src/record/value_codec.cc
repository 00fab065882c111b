#include "record/value_codec.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <arrow/array.h>
#include <arrow/buffer.h>

#include "block/entry.h"
#include "block/string_length.h"
#include "record/added_columns.h"
#include "record/schema.h"

namespace buftree {
namespace {

// The values of this many rows stay in the L1 cache while each of their columns is copied.
constexpr size_t kTileRowCount = 128;

size_t GetBitmapBytes(size_t column_count) { return (column_count + 7) / 8; }

// The columns of one bitmap byte are combined before it is stored.
void WriteNullBitmaps(std::span<const ColumnView> columns, RowIndices rows,
                      std::span<char* const> outputs) {
  std::vector<uint8_t> bytes(rows.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    if (const ColumnView column = columns[index]; column.HasNulls()) {
      uint8_t* byte = bytes.data();
      for (const uint32_t row : rows) *byte++ |= (column.IsNull(row) ? 1 : 0) << (index % 8);
    }
    if (index % 8 != 7 && index + 1 != columns.size()) continue;
    for (uint8_t* byte = bytes.data(); char* output : outputs) {
      output[index / 8] = static_cast<char>(std::exchange(*byte++, 0));
    }
  }
}

// A null is written as zeros, so that equal records have equal encodings.
void WriteFixedColumn(const ColumnView column, size_t offset, RowIndices rows,
                      std::span<char*> outputs) {
  const std::string zeros(column.GetWidth(), '\0');
  DispatchWidth(column.GetWidth(), [=, null_value = zeros.data()](auto width) {
    for (size_t index = 0; index < rows.size(); ++index) {
      // Nulls are unpredictable, so they select a source instead of a branch.
      const std::array sources = {column.GetFixed(rows[index]), null_value};
      CopyBytes({sources[column.IsNull(rows[index]) ? 1 : 0], width}, outputs[index] + offset);
    }
  });
}

void WriteVariableColumn(const ColumnView column, RowIndices rows, std::span<char*> outputs) {
  for (size_t index = 0; index < rows.size(); ++index) {
    const std::string_view value = column.GetVariable(rows[index]);
    outputs[index] =
        CopyBytes(value, WriteLength(static_cast<uint32_t>(value.size()), outputs[index]));
  }
}

// Fills the elements of `columns` that have fixed-width types.
Status ReadFixedColumns(std::span<const std::shared_ptr<arrow::DataType>> types,
                        std::span<const std::string_view> values, arrow::ArrayDataVector& columns) {
  std::vector<size_t> widths;
  std::vector<Bytes> buffers;
  for (const auto& type : types) {
    const size_t width = widths.emplace_back(GetFixedWidth(*type));
    ARROW_ASSIGN_OR_RAISE(buffers.emplace_back(), arrow::AllocateBuffer(values.size() * width));
  }
  for (size_t first_row = 0; first_row < values.size(); first_row += kTileRowCount) {
    const auto tile = values.subspan(first_row, std::min(kTileRowCount, values.size() - first_row));
    size_t offset = GetBitmapBytes(types.size());
    for (size_t index = 0; index < types.size(); offset += widths[index++]) {
      if (widths[index] == 0) continue;
      char* const outputs = buffers[index]->mutable_data_as<char>() + (first_row * widths[index]);
      DispatchWidth(widths[index], [=](auto width) {
        char* output = outputs;
        for (const std::string_view value : tile) {
          output = CopyBytes({value.data() + offset, width}, output);
        }
      });
    }
  }
  for (size_t index = 0; index < types.size(); ++index) {
    if (widths[index] == 0) continue;
    ARROW_ASSIGN_OR_RAISE(columns[index],
                          MakeFixedColumn(types[index], values.size(), std::move(buffers[index])));
  }
  return Status::OK();
}

// Removes one column from the front of each element of `inputs`.
Result<std::shared_ptr<arrow::ArrayData>> ReadVariableColumn(
    const std::shared_ptr<arrow::DataType>& type, std::span<std::string_view> inputs) {
  std::vector<std::string_view> values(inputs.size());
  for (size_t row = 0; row < inputs.size(); ++row) {
    const std::optional<std::string_view> value = TakeLengthAndString(inputs[row]);
    if (!value) return MakeCorruption("a value ends inside a column of type ", type->ToString());
    values[row] = *value;
  }
  return MakeVariableColumn(type, values);
}

Status ReadNullBitmaps(std::span<const std::string_view> values, arrow::ArrayDataVector& columns) {
  // One bitmap byte of each row, eight rows to a word.
  std::vector<uint64_t> words(GetBitmapBytes(values.size()));
  uint8_t any_null_bits = 0;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (index % 8 == 0) {
      any_null_bits = 0;
      auto* byte = reinterpret_cast<uint8_t*>(words.data());
      for (const std::string_view value : values) any_null_bits |= * byte++ = value[index / 8];
    }
    if ((any_null_bits >> index % 8 & 1) == 0) continue;
    ARROW_ASSIGN_OR_RAISE(Bytes validity, arrow::AllocateEmptyBitmap(values.size()));
    const uint64_t mask = uint64_t{0x0101'0101'0101'0101} << index % 8;
    std::ranges::transform(words, validity->mutable_data(),
                           [mask](uint64_t word) { return _pext_u64(~word, mask); });
    columns[index]->buffers[0] = std::move(validity);
    columns[index]->null_count = arrow::kUnknownNullCount;
  }
  return Status::OK();
}

}  // namespace

void AddValueSizes(std::span<const ColumnView> columns, size_t added_count, RowIndices rows,
                   std::span<size_t> sizes) {
  AddAddedColumnSizes(columns.last(added_count), rows, sizes);
  columns = columns.first(columns.size() - added_count);
  size_t fixed_bytes = GetBitmapBytes(columns.size());
  for (const ColumnView& column : columns) {
    fixed_bytes += column.GetWidth();
    if (column.GetWidth() > 0) continue;
    for (size_t index = 0; index < rows.size(); ++index) {
      const size_t length = column.GetVariable(rows[index]).size();
      sizes[index] += GetLengthBytes(length) + length;
    }
  }
  for (size_t& size : sizes) size += fixed_bytes;
}

void WriteValues(std::span<const ColumnView> columns, size_t added_count, RowIndices rows,
                 std::span<char*> outputs) {
  const auto added_columns = columns.last(added_count);
  columns = columns.first(columns.size() - added_count);
  WriteNullBitmaps(columns, rows, outputs);
  size_t offset = GetBitmapBytes(columns.size());
  for (const ColumnView& column : columns) {
    if (column.GetWidth() > 0) WriteFixedColumn(column, offset, rows, outputs);
    offset += column.GetWidth();
  }
  for (char*& output : outputs) output += offset;
  for (const ColumnView& column : columns) {
    if (column.GetWidth() == 0) WriteVariableColumn(column, rows, outputs);
  }
  WriteAddedColumns(added_columns, rows, outputs);
}

std::string EncodeNullValue(const TableSchema& table) {
  const std::vector<int>& indices = table.GetValueIndices();
  const size_t column_count = indices.size() - table.GetAddedColumnCount();
  std::string value(GetBitmapBytes(column_count), '\0');
  for (size_t index = 0; index < column_count; ++index) {
    value[index / 8] = static_cast<char>(value[index / 8] | 1 << (index % 8));
    const size_t width = GetFixedWidth(*table.GetArrowSchema()->field(indices[index])->type());
    value.append(width > 0 ? width : GetLengthBytes(0), '\0');
  }
  return value;
}

Result<arrow::ArrayDataVector> DecodeValues(const arrow::DataTypeVector& all_types,
                                            size_t added_count,
                                            std::span<const std::string_view> values) {
  const auto types = std::span(all_types).first(all_types.size() - added_count);
  size_t fixed_bytes = GetBitmapBytes(types.size());
  for (const auto& type : types) fixed_bytes += GetFixedWidth(*type);
  std::vector<std::string_view> remaining(values.begin(), values.end());
  for (std::string_view& value : remaining) {
    if (value.size() < fixed_bytes) {
      return MakeCorruption("a value has ", value.size(), " bytes; expected at least ",
                            fixed_bytes);
    }
    value.remove_prefix(fixed_bytes);
  }
  arrow::ArrayDataVector columns(types.size());
  ARROW_RETURN_NOT_OK(ReadFixedColumns(types, values, columns));
  for (size_t index = 0; index < types.size(); ++index) {
    if (columns[index] != nullptr) continue;
    ARROW_ASSIGN_OR_RAISE(columns[index], ReadVariableColumn(types[index], remaining));
  }
  ARROW_RETURN_NOT_OK(ReadNullBitmaps(values, columns));
  ARROW_ASSIGN_OR_RAISE(const arrow::ArrayDataVector added_columns,
                        DecodeAddedColumns(std::span(all_types).last(added_count), remaining));
  columns.append_range(added_columns);
  return columns;
}

}  // namespace buftree
