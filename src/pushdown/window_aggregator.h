#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "pushdown/aggregate_entries.h"
#include "pushdown/pushdown.h"
#include "pushdown/row_buffer.h"
#include "pushdown/window_cursor.h"

namespace buftree {

// Returns a sort key for which q windows over n rows take O(n * sqrt(q)) steps of a
// WindowAggregator, and O(n + q) if they slide. This is Mo's order, descending so that windows with
// a common end only grow.
inline auto GetWindowOrder(const RowWindow& window, uint32_t rows_per_block) {
  return std::tuple(~(window.begin / rows_per_block), ~window.end, ~window.begin, ~window.stamp);
}

// Aggregates a sequence of windows over the same rows. Each costs only its difference from the
// previous one.
class WindowAggregator {
 public:
  // Keeps the references. The columns of `rows` are the aggregated ones. The windows have stamps in
  // [min_stamp, max_stamp].
  WindowAggregator(const Pushdown& pushdown, const RowBuffer& rows, Stamp min_stamp,
                   Stamp max_stamp);

  void MoveToWindow(const RowWindow& window);

  // The following describe the current window.
  std::span<const AggregateState> states() const { return states_; }
  // Appends the entry of a whole query. Returns false instead if that would be too large.
  bool AppendFinalEntry(std::string& packed) const;
  // Appends the entries of the part of a query with the stored keys [lower, upper).
  void AppendPartialEntries(std::string_view lower, std::string_view upper, std::string& packed);

  // Appends the cells that AppendPartialEntries has left for all windows together.
  void AppendSharedEntries(std::string& packed);

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  // What one aggregate needs besides its state.
  struct Index {
    // Of Pushdown::FindFirstEqualAggregate. The other fields are empty if that is an earlier one.
    size_t first_equal_index = 0;
    // For count_distinct: the id of each row's cell or kNone, and for each id the window's rows and
    // the first row.
    std::vector<uint32_t> cell_ids;
    std::vector<uint32_t> row_counts;
    std::vector<uint32_t> first_rows;
    // For min and max: a segment tree of the most extreme visible row, or kNone.
    std::vector<uint32_t> extreme_rows;
  };

  bool IsRepeated(size_t aggregate_index) const {
    return indexes_[aggregate_index].first_equal_index != aggregate_index;
  }
  std::string_view GetCell(size_t aggregate_index, uint32_t row) const;
  void BuildIndex(size_t aggregate_index);
  uint32_t SelectExtremeRow(size_t aggregate_index, uint32_t row, uint32_t other_row) const;
  uint32_t FindExtremeRow(size_t aggregate_index) const;
  // Adds the visible rows in [begin, end) if `sign` is 1, and removes them if it is -1.
  void AddRows(uint32_t begin, uint32_t end, int sign);
  void UpdateExtremeRows(uint32_t row);
  void AppendDistinctCells(uint32_t aggregate_index, std::string& packed) const;

  const Pushdown& pushdown_;
  const RowBuffer& rows_;
  WindowCursor cursor_;
  // The most distinct cells of one count_distinct in all rows.
  size_t max_id_count_ = 0;
  // The rows or ids that were scanned to list the distinct cells of partial windows, and the other
  // partial windows.
  size_t scanned_count_ = 0;
  std::vector<RowWindow> shared_windows_;
  std::vector<AggregateState> states_;
  std::vector<Index> indexes_;
};

}  // namespace buftree
