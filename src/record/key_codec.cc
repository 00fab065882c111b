#include "record/key_codec.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>
#include <utility>
#include <vector>

#include <arrow/array.h>
#include <arrow/buffer.h>

#include "base/check.h"
#include "block/entry.h"
#include "record/schema.h"

namespace buftree {
namespace {

// A byte b <= kEscape of a variable-length value is written as kEscape, b + 1.
constexpr char kEscape = 1;

bool NeedsEscape(char byte) { return static_cast<uint8_t>(byte) <= kEscape; }

uint8_t GetSignMask(const arrow::DataType& type) {
  return arrow::is_unsigned_integer(type.id()) || type.id() == arrow::Type::BOOL ? 0 : 0x80;
}

// Converts between little-endian and big-endian, and flips `sign_mask` in byte `sign_index` of the
// output.
template <typename Width>
void ReverseBytes(const char* input, Width width, uint8_t sign_mask, size_t sign_index,
                  char* output) {
  if (width <= sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, input, width);
    word = std::byteswap(word) >> (8 * (sizeof word - width) % 64);
    word ^= uint64_t{sign_mask} << (8 * sign_index);
    std::memcpy(output, &word, width);
  } else {
    std::reverse_copy(input, input + width, output);
    output[sign_index] = static_cast<char>(output[sign_index] ^ sign_mask);
  }
}

// A loop without an early exit, which the compiler vectorizes.
size_t CountEscapes(std::string_view value) {
  uint32_t count = 0;
  for (const char byte : value) count += NeedsEscape(byte) ? 1 : 0;
  return count;
}

char* WriteEscaped(std::string_view value, char* output) {
  if (CountEscapes(value) == 0) output = CopyBytes(std::exchange(value, {}), output);
  for (const char byte : value) {
    const bool needs_escape = NeedsEscape(byte);
    if (needs_escape) *output++ = kEscape;
    *output++ = static_cast<char>(byte + (needs_escape ? 1 : 0));
  }
  *output++ = kKeyTerminator;
  return output;
}

// Both readers remove one column from the front of each key.

Result<std::shared_ptr<arrow::ArrayData>> ReadFixedColumn(
    const std::shared_ptr<arrow::DataType>& type, std::span<std::string_view> keys) {
  const size_t column_width = GetFixedWidth(*type);
  if (std::ranges::any_of(keys, [&](std::string_view key) { return key.size() < column_width; })) {
    return MakeCorruption("a key ends inside a column of type ", type->ToString());
  }
  ARROW_ASSIGN_OR_RAISE(Bytes values, arrow::AllocateBuffer(keys.size() * column_width));
  const bool is_number = type->id() != arrow::Type::FIXED_SIZE_BINARY;
  const uint8_t sign_mask = GetSignMask(*type);
  DispatchWidth(column_width, [=, outputs = values->mutable_data_as<char>()](auto width) {
    char* output = outputs;
    for (std::string_view& key : keys) {
      if (is_number) {
        ReverseBytes(key.data(), width, sign_mask, width - 1, output);
      } else {
        CopyBytes({key.data(), width}, output);
      }
      output += width;
      key.remove_prefix(width);
    }
  });
  return MakeFixedColumn(type, keys.size(), std::move(values));
}

Result<std::shared_ptr<arrow::ArrayData>> ReadVariableColumn(
    const std::shared_ptr<arrow::DataType>& type, std::span<std::string_view> keys) {
  size_t total_bytes = 0;
  for (const std::string_view key : keys) total_bytes += key.size();
  const auto unescaped = std::make_unique_for_overwrite<char[]>(total_bytes);
  char* output = unescaped.get();
  std::vector<std::string_view> values;
  values.reserve(keys.size());
  for (std::string_view& key : keys) {
    const size_t size = key.find(kKeyTerminator);
    if (size == std::string_view::npos) return MakeCorruption("a key column has no terminator");
    std::string_view& value = values.emplace_back(key.substr(0, size));
    if (value.contains(kEscape)) {
      const char* begin = output;
      output = UnescapeKeyColumn(value, output);
      value = {begin, output};
    }
    key.remove_prefix(size + 1);
  }
  return MakeVariableColumn(type, values);
}

}  // namespace

void AddKeyColumnSizes(const ColumnView& column, RowIndices rows, std::span<size_t> sizes) {
  if (const size_t width = column.GetWidth(); width > 0) {
    for (size_t& size : sizes) size += width;
    return;
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    const std::string_view value = column.GetVariable(rows[index]);
    sizes[index] += value.size() + CountEscapes(value) + 1;
  }
}

void WriteKeyColumn(const ColumnView& column, RowIndices rows, std::span<char*> outputs) {
  if (column.GetWidth() == 0) {
    for (size_t index = 0; index < rows.size(); ++index) {
      outputs[index] = WriteEscaped(column.GetVariable(rows[index]), outputs[index]);
    }
    return;
  }
  const bool is_number = column.GetType().id() != arrow::Type::FIXED_SIZE_BINARY;
  const uint8_t sign_mask = GetSignMask(column.GetType());
  DispatchWidth(column.GetWidth(), [=](auto width) {
    for (size_t index = 0; index < rows.size(); ++index) {
      const char* value = column.GetFixed(rows[index]);
      char* output = std::exchange(outputs[index], outputs[index] + width);
      if (is_number) {
        ReverseBytes(value, width, sign_mask, 0, output);
      } else {
        CopyBytes({value, width}, output);
      }
    }
  });
}

void AppendKeyColumn(const ColumnView& column, uint32_t row, std::string& key) {
  size_t size = 0;
  AddKeyColumnSizes(column, {&row, 1}, {&size, 1});
  key.resize(key.size() + size);
  char* output = key.data() + key.size() - size;
  WriteKeyColumn(column, {&row, 1}, {&output, 1});
}

char* UnescapeKeyColumn(std::string_view escaped, char* output) {
  for (size_t index = 0; index < escaped.size(); ++index) {
    const bool is_escape = escaped[index] == kEscape && index + 1 < escaped.size();
    *output++ = is_escape ? static_cast<char>(escaped[++index] - 1) : escaped[index];
  }
  return output;
}

std::string GetPrefixEnd(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xff') + 1);
  BUFTREE_CHECK(!prefix.empty());
  prefix.back() = static_cast<char>(prefix.back() + 1);
  return prefix;
}

Result<std::shared_ptr<arrow::BinaryArray>> EncodeKeys(const arrow::ArrayVector& columns) {
  BUFTREE_CHECK(!columns.empty());
  const size_t row_count = columns.front()->length();
  std::vector<uint32_t> rows(row_count);
  std::ranges::iota(rows, 0U);
  std::vector<size_t> sizes(row_count);
  for (const auto& column : columns) {
    if (column->null_count() > 0) return Status::Invalid("a key column has a null value");
    AddKeyColumnSizes(ColumnView(*column), rows, sizes);
  }
  const size_t total_bytes = std::reduce(sizes.begin(), sizes.end());
  if (total_bytes > std::numeric_limits<int32_t>::max()) {
    return Status::Invalid("keys of ", total_bytes, " bytes exceed 2 GiB");
  }
  ARROW_ASSIGN_OR_RAISE(Bytes offsets, arrow::AllocateBuffer((row_count + 1) * sizeof(int32_t)));
  ARROW_ASSIGN_OR_RAISE(Bytes contents, arrow::AllocateBuffer(total_bytes));
  auto* offset = offsets->mutable_data_as<int32_t>();
  offset[0] = 0;
  std::vector<char*> outputs(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    outputs[row] = contents->mutable_data_as<char>() + offset[row];
    offset[row + 1] = offset[row] + static_cast<int32_t>(sizes[row]);
  }
  for (const auto& column : columns) WriteKeyColumn(ColumnView(*column), rows, outputs);
  return std::make_shared<arrow::BinaryArray>(row_count, offsets, contents);
}

Result<arrow::ArrayDataVector> DecodeKeys(const arrow::DataTypeVector& types,
                                          std::span<const std::string_view> keys) {
  std::vector<std::string_view> remaining(keys.begin(), keys.end());
  arrow::ArrayDataVector columns;
  for (const auto& type : types) {
    ARROW_ASSIGN_OR_RAISE(columns.emplace_back(), GetFixedWidth(*type) > 0
                                                      ? ReadFixedColumn(type, remaining)
                                                      : ReadVariableColumn(type, remaining));
  }
  if (!std::ranges::all_of(remaining, &std::string_view::empty)) {
    return MakeCorruption("a key has bytes after its last column");
  }
  return columns;
}

}  // namespace buftree
