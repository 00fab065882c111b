#include "pushdown/window_aggregator.h"

#include <algorithm>
#include <functional>
#include <type_traits>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "pushdown/raw_bytes.h"
#include "pushdown/shared_cells.h"

namespace buftree {
namespace {

// Gives equal cells equal ids, and nulls UINT32_MAX. `get_key` takes a cell without its marker.
// Returns the number of ids.
template <typename GetKey>
size_t NumberCells(const RowBuffer& rows, size_t column_index, GetKey get_key,
                   std::vector<uint32_t>& cell_ids) {
  constexpr uint32_t kMaxReservedCount = 16384;
  using Key = std::remove_cvref_t<std::invoke_result_t<GetKey, std::string_view>>;
  absl::flat_hash_map<Key, uint32_t> ids;
  ids.reserve(std::min(rows.GetRowCount(), kMaxReservedCount));
  cell_ids.assign(rows.GetRowCount(), UINT32_MAX);
  for (uint32_t row = 0; row < cell_ids.size(); ++row) {
    const std::string_view cell = rows.GetCell(row, column_index);
    if (cell.empty()) continue;
    cell_ids[row] = ids.try_emplace(get_key(cell.substr(1)), ids.size()).first->second;
  }
  return ids.size();
}

}  // namespace

WindowAggregator::WindowAggregator(const Pushdown& pushdown, const RowBuffer& rows, Stamp min_stamp,
                                   Stamp max_stamp)
    : pushdown_(pushdown),
      rows_(rows),
      cursor_(rows, min_stamp, max_stamp),
      states_(MakeAggregateStates(pushdown)),
      indexes_(states_.size()) {
  for (size_t index = 0; index < indexes_.size(); ++index) BuildIndex(index);
}

std::string_view WindowAggregator::GetCell(size_t aggregate_index, uint32_t row) const {
  const std::optional<uint32_t> column_index = pushdown_.aggregates[aggregate_index].column_index;
  if (row == kNone) return {};
  return column_index ? rows_.GetCell(row, *column_index) : std::string_view(&kCellMarker, 1);
}

void WindowAggregator::BuildIndex(size_t aggregate_index) {
  const AggregateFunction function = pushdown_.aggregates[aggregate_index].function;
  auto& [first_equal_index, cell_ids, row_counts, first_rows, extreme_rows] =
      indexes_[aggregate_index];
  first_equal_index = pushdown_.FindFirstEqualAggregate(aggregate_index);
  if (IsRepeated(aggregate_index)) return;
  const uint32_t row_count = rows_.GetRowCount();
  if (function == AggregateFunction::kCountDistinct) {
    const uint32_t column_index = pushdown_.aggregates[aggregate_index].column_index.value_or(0);
    const bool is_word = pushdown_.aggregated_columns[column_index].width == sizeof(uint64_t);
    const auto get_word = [](std::string_view bytes) { return TakeRaw<uint64_t>(bytes); };
    row_counts.resize(is_word ? NumberCells(rows_, column_index, get_word, cell_ids)
                              : NumberCells(rows_, column_index, std::identity(), cell_ids));
    max_id_count_ = std::max(max_id_count_, row_counts.size());
    first_rows.reserve(row_counts.size());
    for (uint32_t row = 0; row < row_count; ++row) {
      if (cell_ids[row] == first_rows.size()) first_rows.push_back(row);
    }
  } else if (IsExtreme(function)) {
    extreme_rows.resize(size_t{2} * row_count);
    for (size_t node = extreme_rows.size(); node-- > 1;) {
      if (node >= row_count) {
        extreme_rows[node] = cursor_.IsVisible(node - row_count) ? node - row_count : kNone;
      } else {
        extreme_rows[node] =
            SelectExtremeRow(aggregate_index, extreme_rows[2 * node], extreme_rows[(2 * node) + 1]);
      }
    }
  }
}

uint32_t WindowAggregator::SelectExtremeRow(size_t aggregate_index, uint32_t row,
                                            uint32_t other_row) const {
  return IsMoreExtreme(pushdown_.aggregates[aggregate_index].function,
                       GetCell(aggregate_index, row), GetCell(aggregate_index, other_row))
             ? row
             : other_row;
}

uint32_t WindowAggregator::FindExtremeRow(size_t aggregate_index) const {
  const std::vector<uint32_t>& nodes = indexes_[aggregate_index].extreme_rows;
  uint32_t row = kNone;
  for (size_t left = cursor_.window().begin + rows_.GetRowCount(),
              right = cursor_.window().end + rows_.GetRowCount();
       left < right; left /= 2, right /= 2) {
    if (left % 2 == 1) row = SelectExtremeRow(aggregate_index, row, nodes[left++]);
    if (right % 2 == 1) row = SelectExtremeRow(aggregate_index, row, nodes[--right]);
  }
  return row;
}

void WindowAggregator::AddRows(uint32_t begin, uint32_t end, int sign) {
  for (size_t index = 0; index < states_.size(); ++index) {
    const AggregateFunction function = pushdown_.aggregates[index].function;
    AggregateState& state = states_[index];
    if (IsRepeated(index)) continue;
    if (IsAdditive(function)) {
      for (uint32_t row = begin; row < end; ++row) {
        const std::string_view cell = GetCell(index, row);
        if (!cursor_.IsVisible(row) || cell.empty()) continue;
        state.count += sign;
        if (function == AggregateFunction::kSum) state.sum.AddCell(cell, sign);
      }
    } else if (function == AggregateFunction::kCountDistinct) {
      const std::vector<uint32_t>& cell_ids = indexes_[index].cell_ids;
      std::vector<uint32_t>& row_counts = indexes_[index].row_counts;
      for (uint32_t row = begin; row < end; ++row) {
        if (!cursor_.IsVisible(row) || cell_ids[row] == kNone) continue;
        uint32_t& row_count = row_counts[cell_ids[row]];
        state.count -= row_count != 0 ? 1 : 0;
        row_count += sign;
        state.count += row_count != 0 ? 1 : 0;
      }
    }
  }
}

void WindowAggregator::UpdateExtremeRows(uint32_t row) {
  for (size_t index = 0; index < indexes_.size(); ++index) {
    std::vector<uint32_t>& nodes = indexes_[index].extreme_rows;
    if (nodes.empty()) continue;
    size_t node = row + rows_.GetRowCount();
    nodes[node] = cursor_.IsVisible(row) ? row : kNone;
    for (node /= 2; node > 0; node /= 2) {
      nodes[node] = SelectExtremeRow(index, nodes[2 * node], nodes[(2 * node) + 1]);
    }
  }
}

void WindowAggregator::MoveToWindow(const RowWindow& window) {
  cursor_.MoveToWindow(window, std::bind_front(&WindowAggregator::AddRows, this),
                       std::bind_front(&WindowAggregator::UpdateExtremeRows, this));
  for (size_t index = 0; index < states_.size(); ++index) {
    if (IsRepeated(index)) {
      states_[index] = states_[indexes_[index].first_equal_index];
    } else if (IsExtreme(pushdown_.aggregates[index].function)) {
      states_[index].extreme_cell = GetCell(index, FindExtremeRow(index));
    }
  }
}

bool WindowAggregator::AppendFinalEntry(std::string& packed) const {
  if (GetAggregateRowBytes(pushdown_, states_) >= kMaxEncodedValueBytes) return false;
  std::string value = StartValue(AggregateTag::kFinal);
  if (const auto overflow_index = AppendAggregateRow(pushdown_, states_, value)) {
    value = StartValue(AggregateTag::kOverflow);
    AppendRaw(*overflow_index, value);
  }
  AppendResult(cursor_.window().stamp, value, packed);
  return true;
}

void WindowAggregator::AppendPartialEntries(std::string_view lower, std::string_view upper,
                                            std::string& packed) {
  const RowWindow& window = cursor_.window();
  // A set is smaller than its rows, but the sets of many overlapping windows are not.
  scanned_count_ += std::min<size_t>(window.end - window.begin, max_id_count_);
  const bool is_listed = scanned_count_ <= size_t{rows_.GetRowCount()} * 5 / 4;
  if (!is_listed) shared_windows_.push_back(window);
  std::string value = StartInterval(AggregateTag::kInterval, lower, upper);
  for (uint32_t index = 0; index < states_.size(); ++index) {
    const AggregateFunction function = pushdown_.aggregates[index].function;
    const AggregateState& state = states_[index];
    if (IsAdditive(function)) AppendRaw(state.count, value);
    if (function == AggregateFunction::kSum) state.sum.Serialize(value);
    if (IsRepeated(index)) continue;
    if (function == AggregateFunction::kCountDistinct && is_listed)
      AppendDistinctCells(index, packed);
    if (state.extreme_cell.empty()) continue;
    std::string extreme_value = StartValue(AggregateTag::kExtremeCell);
    AppendRaw(index, extreme_value);
    AppendResult(window.stamp, extreme_value.append(state.extreme_cell), packed);
  }
  AppendResult(window.stamp, value, packed);
}

void WindowAggregator::AppendDistinctCells(uint32_t aggregate_index, std::string& packed) const {
  if (states_[aggregate_index].count == 0) return;
  const Index& index = indexes_[aggregate_index];
  RowBuffer cells(1);
  const auto add_cell = [&](uint32_t row) {
    cells.AddRow({}, "",
                 [&](size_t, std::string& output) { output += GetCell(aggregate_index, row); });
  };
  if (const RowWindow& rows = cursor_.window(); index.row_counts.size() <= rows.end - rows.begin) {
    for (size_t id = 0; id < index.row_counts.size(); ++id) {
      if (index.row_counts[id] != 0) add_cell(index.first_rows[id]);
    }
  } else {
    absl::flat_hash_set<uint32_t> listed_ids(states_[aggregate_index].count);
    for (uint32_t row = rows.begin; row < rows.end; ++row) {
      const uint32_t id = index.cell_ids[row];
      if (cursor_.IsVisible(row) && id != kNone && listed_ids.insert(id).second) add_cell(row);
    }
  }
  const RowWindow window{0, cells.GetRowCount(), cursor_.window().stamp};
  AppendSharedCells(aggregate_index, cells, 0, {&window, 1}, packed);
}

void WindowAggregator::AppendSharedEntries(std::string& packed) {
  for (uint32_t index = 0; index < states_.size() && !shared_windows_.empty(); ++index) {
    const auto& [function, column_index] = pushdown_.aggregates[index];
    if (function != AggregateFunction::kCountDistinct || IsRepeated(index)) continue;
    AppendSharedCells(index, rows_, column_index.value_or(0), shared_windows_, packed);
  }
  shared_windows_.clear();
}

}  // namespace buftree
