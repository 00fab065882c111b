#include "pushdown/aggregate_entries.h"

#include <algorithm>

#include "pushdown/raw_bytes.h"

namespace buftree {

std::vector<AggregateState> MakeAggregateStates(const Pushdown& pushdown) {
  std::vector<AggregateState> states(pushdown.aggregates.size());
  for (size_t index = 0; index < states.size(); ++index) {
    const auto& [function, column_index] = pushdown.aggregates[index];
    if (function != AggregateFunction::kSum) continue;
    states[index].sum = ExactSum(pushdown.aggregated_columns[column_index.value_or(0)]);
  }
  return states;
}

size_t GetAggregateRowBytes(const Pushdown& pushdown, std::span<const AggregateState> states) {
  // Covers the widest sum, or the length of a string, and the null bit.
  constexpr size_t kAggregateBytes = 33;
  size_t byte_count = kAggregateBytes * states.size();
  for (size_t index = 0; index < states.size(); ++index) {
    const auto& [function, column_index] = pushdown.aggregates[index];
    if (!IsExtreme(function)) continue;
    byte_count += std::max<size_t>(pushdown.aggregated_columns[column_index.value_or(0)].width,
                                   states[index].extreme_cell.size());
  }
  return byte_count;
}

std::string StartInterval(AggregateTag tag, std::string_view lower, std::string_view upper) {
  std::string value = StartValue(tag);
  AppendString(lower, value);
  AppendString(upper, value);
  return value;
}

std::optional<uint32_t> AppendAggregateRow(const Pushdown& pushdown,
                                           std::span<const AggregateState> states,
                                           std::string& output) {
  const size_t bitmap_offset = output.size();
  output.append((states.size() + 7) / 8, '\0');
  std::string variable_columns;
  for (uint32_t index = 0; index < states.size(); ++index) {
    const auto& [function, column_index] = pushdown.aggregates[index];
    const AggregateState& state = states[index];
    if (function == AggregateFunction::kCount || function == AggregateFunction::kCountDistinct) {
      AppendRaw(state.count, output);
      continue;
    }
    const ColumnReader& column = pushdown.aggregated_columns[column_index.value_or(0)];
    const bool is_sum = function == AggregateFunction::kSum;
    const bool is_null = is_sum ? state.count == 0 : state.extreme_cell.empty();
    char& null_bits = output[bitmap_offset + (index / 8)];
    null_bits = static_cast<char>(null_bits | (is_null ? 1 : 0) << (index % 8));
    if (is_sum) {
      if (!state.sum.AppendResult(output)) return index;
    } else if (column.width == 0) {
      AppendString(is_null ? "" : state.extreme_cell.substr(1), variable_columns);
    } else if (is_null) {
      output.append(column.width, '\0');
    } else {
      AppendCellValue(column.encoding, state.extreme_cell, output);
    }
  }
  output += variable_columns;
  return std::nullopt;
}

}  // namespace buftree
