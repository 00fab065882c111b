#include "pushdown/pushdown.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <span>
#include <utility>

#include "base/check.h"
#include "block/stored_key.h"
#include "block/string_length.h"
#include "pushdown/pushdown.pb.h"
#include "pushdown/raw_bytes.h"
#include "record/added_columns.h"
#include "record/key_codec.h"

namespace buftree {
namespace {

constexpr char kSignBit = static_cast<char>(0x80);

template <typename Float>
void CanonicalizeFloat(char* bytes) {
  Float value = 0;
  std::memcpy(&value, bytes, sizeof value);
  // Adding 0 turns -0.0 into 0.0.
  value = std::isnan(value) ? std::numeric_limits<Float>::quiet_NaN() : value + 0;
  std::memcpy(bytes, &value, sizeof value);
}

void InvertBytes(std::span<char> bytes) {
  for (char& byte : bytes) byte = static_cast<char>(~byte);
}

std::span<char> AppendBytes(std::string_view bytes, std::string& output) {
  output += bytes;
  return std::span(output).last(bytes.size());
}

// Removes a column from the front of `input`, unless `input` is too short.
std::optional<std::string_view> TakeColumn(bool is_key, uint32_t width, std::string_view& input) {
  if (width == 0 && !is_key) return TakeLengthAndString(input);
  const size_t size = width != 0 ? width : input.find(kKeyTerminator);
  if (size > input.size()) return std::nullopt;
  const std::string_view column = input.substr(0, size);
  input.remove_prefix(width != 0 ? size : size + 1);
  return column;
}

ColumnReader FromWire(const wire::Pushdown::Column& column) {
  return {.is_key = column.is_key(),
          .encoding = static_cast<Encoding>(column.encoding()),
          .width = column.width(),
          .offset = column.offset(),
          .skipped_widths = {std::from_range, column.skipped_widths()},
          .null_bit = column.null_bit(),
          .is_added = column.is_added()};
}

wire::Pushdown::Column ToWire(const ColumnReader& reader) {
  wire::Pushdown::Column column;
  column.set_is_key(reader.is_key);
  column.set_encoding(std::to_underlying(reader.encoding));
  column.set_width(reader.width);
  column.set_offset(reader.offset);
  column.mutable_skipped_widths()->Assign(reader.skipped_widths.begin(),
                                          reader.skipped_widths.end());
  column.set_null_bit(reader.null_bit);
  column.set_is_added(reader.is_added);
  return column;
}

}  // namespace

void AppendCell(Encoding encoding, std::string_view bytes, std::string& cells) {
  cells.push_back(kCellMarker);
  if (bytes.size() == sizeof(uint64_t) && encoding != Encoding::kBytes &&
      encoding != Encoding::kFloat) {
    const uint64_t sign_bit = encoding == Encoding::kUnsigned ? 0 : uint64_t{1} << 63;
    return AppendRaw(std::byteswap(TakeRaw<uint64_t>(bytes) ^ sign_bit), cells);
  }
  const std::span<char> cell = AppendBytes(bytes, cells);
  if (encoding == Encoding::kBytes) return;
  if (encoding == Encoding::kFloat) {
    (cell.size() == sizeof(float) ? CanonicalizeFloat<float>
                                  : CanonicalizeFloat<double>)(cell.data());
  }
  std::ranges::reverse(cell);
  if (encoding == Encoding::kFloat && (cell.front() & kSignBit) != 0) {
    InvertBytes(cell);
  } else if (encoding != Encoding::kUnsigned) {
    cell.front() ^= kSignBit;
  }
}

void AppendCellValue(Encoding encoding, std::string_view cell, std::string& output) {
  const std::span<char> value = AppendBytes(cell.substr(1), output);
  if (encoding == Encoding::kBytes) return;
  if (encoding == Encoding::kFloat && (value.front() & kSignBit) == 0) {
    InvertBytes(value);
  } else if (encoding != Encoding::kUnsigned) {
    value.front() ^= kSignBit;
  }
  std::ranges::reverse(value);
}

void ColumnReader::AppendCell(std::string_view key, std::string_view value,
                              std::string& cells) const {
  std::string_view input = is_key ? key : value;
  const size_t prefix_bytes = !is_key ? 0 : IsStripedKey(key) ? kStripePrefixBytes : kTableIdBytes;
  if (input.size() < prefix_bytes + offset) return;
  if (!is_key && !is_added && (value[null_bit / 8] >> (null_bit % 8) & 1) != 0) return;
  input.remove_prefix(prefix_bytes + offset);
  for (const uint32_t skipped_width : skipped_widths) {
    if (!TakeColumn(is_key, skipped_width, input)) return;
  }
  const std::optional<std::string_view> bytes = TakeColumn(is_key, is_added ? 0 : width, input);
  if (!bytes || (is_added && bytes->empty())) return;
  if (is_added && width == 0)
    return buftree::AppendCell(encoding, bytes->substr(sizeof kAddedStringMarker), cells);
  if (!is_key) return buftree::AppendCell(encoding, *bytes, cells);
  cells.push_back(kCellMarker);
  const std::span<char> cell = AppendBytes(*bytes, cells);
  if (width == 0) cells.resize(UnescapeKeyColumn(*bytes, cell.data()) - cells.data());
}

bool Condition::Accepts(std::string_view cell) const {
  if (cell.empty()) return comparison == Comparison::kIsNull;
  switch (comparison) {
    case Comparison::kIn:
    case Comparison::kNotIn:
      return std::ranges::binary_search(operands, cell) == (comparison == Comparison::kIn);
    case Comparison::kLess:
      return cell < operands.front();
    case Comparison::kLessOrEqual:
      return cell <= operands.front();
    case Comparison::kGreater:
      return cell > operands.front();
    case Comparison::kGreaterOrEqual:
      return cell >= operands.front();
    case Comparison::kIsNull:
      break;
  }
  return false;
}

std::shared_ptr<const Pushdown> Pushdown::Parse(std::string_view serialized) {
  wire::Pushdown message;
  BUFTREE_CHECK(message.ParseFromString(serialized));
  auto pushdown = std::make_shared<Pushdown>();
  pushdown->is_descending = message.is_descending();
  for (const auto& condition : message.conditions()) {
    pushdown->conditions.push_back({FromWire(condition.column()),
                                    static_cast<Comparison>(condition.comparison()),
                                    {std::from_range, condition.operands()}});
  }
  for (const auto& column : message.aggregated_columns()) {
    pushdown->aggregated_columns.push_back(FromWire(column));
  }
  for (const auto& aggregate : message.aggregates()) {
    pushdown->aggregates.push_back(
        {static_cast<AggregateFunction>(aggregate.function()),
         aggregate.has_column_index() ? std::optional(aggregate.column_index()) : std::nullopt});
  }
  return pushdown;
}

std::string Pushdown::Serialize() const {
  wire::Pushdown message;
  message.set_is_descending(is_descending);
  for (const Condition& condition : conditions) {
    wire::Pushdown::Condition& output = *message.add_conditions();
    *output.mutable_column() = ToWire(condition.column);
    output.set_comparison(std::to_underlying(condition.comparison));
    output.mutable_operands()->Assign(condition.operands.begin(), condition.operands.end());
  }
  for (const ColumnReader& column : aggregated_columns) {
    *message.add_aggregated_columns() = ToWire(column);
  }
  for (const Aggregate& aggregate : aggregates) {
    wire::Pushdown::Aggregate& output = *message.add_aggregates();
    output.set_function(std::to_underlying(aggregate.function));
    if (aggregate.column_index) output.set_column_index(*aggregate.column_index);
  }
  return message.SerializeAsString();
}

bool Pushdown::Accepts(std::string_view key, std::string_view value, std::string& scratch) const {
  return std::ranges::all_of(conditions, [&](const Condition& condition) {
    scratch.clear();
    condition.column.AppendCell(key, value, scratch);
    return condition.Accepts(scratch);
  });
}

size_t Pushdown::FindFirstEqualAggregate(size_t index) const {
  return std::ranges::find(aggregates, aggregates[index]) - aggregates.begin();
}

size_t Pushdown::CountBytes() const {
  const auto count_column_bytes = [](const ColumnReader& column) {
    return sizeof(Condition) + (column.skipped_widths.capacity() * sizeof(uint32_t));
  };
  size_t byte_count = aggregates.capacity() * sizeof(Aggregate);
  for (const ColumnReader& column : aggregated_columns) byte_count += count_column_bytes(column);
  for (const Condition& condition : conditions) {
    byte_count += count_column_bytes(condition.column) +
                  (condition.operands.capacity() * sizeof(std::string));
    for (const std::string& operand : condition.operands) byte_count += operand.size();
  }
  return byte_count;
}

size_t Pushdown::GetValuePrefixBytes() const {
  size_t byte_count = HasAggregates() ? 0 : SIZE_MAX;
  const auto add_column = [&](const ColumnReader& column) {
    if (column.is_key) return;
    const bool is_fixed = column.width != 0 && !column.is_added && column.skipped_widths.empty();
    byte_count = std::max(byte_count, is_fixed ? size_t{column.offset} + column.width : SIZE_MAX);
  };
  std::ranges::for_each(aggregated_columns, add_column);
  std::ranges::for_each(conditions, add_column, &Condition::column);
  return byte_count;
}

}  // namespace buftree
