#include "simulation/selection.h"

#include <cstdint>
#include <cstring>
#include <set>

#include "pushdown/pushdown.h"
#include "pushdown/raw_bytes.h"

namespace buftree {
namespace {

constexpr uint32_t kLastDigitOffset = 6;
// After "write", of whose first byte this bit is 0.
constexpr uint32_t kNumberOffset = 5;
constexpr uint32_t kNullBit = 3;

uint16_t GetNumber(std::string_view value) {
  uint16_t number = 0;
  std::memcpy(&number, value.data() + kNumberOffset, sizeof number);
  return number;
}

}  // namespace

bool Selection::Accepts(std::string_view key, std::string_view value) const {
  return !is_filtered || (key[kLastDigitOffset] != '3' && value[kNumberOffset + 1] < '7');
}

std::string Selection::AggregateRecords(
    const std::vector<std::pair<std::string, std::string>>& records) {
  uint64_t sum = 0;
  std::set<uint16_t> numbers;
  for (const auto& [key, value] : records) {
    sum += GetNumber(value);
    numbers.insert(GetNumber(value));
  }
  std::string row(1, records.empty() ? 0b01110 : 0);
  AppendRaw<int64_t>(std::ssize(records), row);
  AppendRaw(sum, row);
  AppendRaw<uint16_t>(records.empty() ? 0 : *numbers.begin(), row);
  AppendRaw<uint16_t>(records.empty() ? 0 : *numbers.rbegin(), row);
  AppendRaw<int64_t>(std::ssize(numbers), row);
  return row;
}

Pushdown Selection::MakePushdown() const {
  using enum AggregateFunction;
  Pushdown pushdown{.is_descending = is_descending};
  if (is_filtered) {
    pushdown.conditions = {{{.is_key = true, .width = 1, .offset = kLastDigitOffset},
                            Comparison::kNotIn,
                            {{kCellMarker, '3'}}},
                           {{.width = 1, .offset = kNumberOffset + 1, .null_bit = kNullBit},
                            Comparison::kLess,
                            {{kCellMarker, '7'}}}};
  }
  if (has_aggregates) {
    pushdown.aggregated_columns = {{.encoding = Encoding::kUnsigned,
                                    .width = 2,
                                    .offset = kNumberOffset,
                                    .null_bit = kNullBit}};
    pushdown.aggregates = {{kCount}, {kSum, 0}, {kMin, 0}, {kMax, 0}, {kCountDistinct, 0}};
  }
  return pushdown;
}

}  // namespace buftree
