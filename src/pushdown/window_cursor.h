#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <ranges>
#include <utility>
#include <vector>

#include "base/work_counters.h"
#include "pushdown/row_buffer.h"

namespace buftree {

// Moves from one window over some rows to the next, and reports only their difference: the rows
// that enter or leave it, and the versions between their stamps. The first window is empty.
class WindowCursor {
 public:
  // The windows have stamps in [min_stamp, max_stamp].
  WindowCursor(const RowBuffer& rows, Stamp min_stamp, Stamp max_stamp)
      : WindowCursor(rows.readers(), min_stamp, max_stamp) {}
  // The same for the RowBuffer::Readers of each row.
  WindowCursor(std::ranges::sized_range auto&& row_readers, Stamp min_stamp, Stamp max_stamp)
      : is_visible_(std::ranges::size(row_readers)) {
    for (uint32_t row = 0; const RowBuffer::Readers readers : row_readers) {
      is_visible_[row] = readers.Contains(min_stamp) ? 1 : 0;
      for (const Stamp stamp : {readers.stamp, readers.max_reader_stamp}) {
        if (min_stamp <= stamp && stamp < max_stamp) changes_.emplace_back(stamp, row);
      }
      ++row;
    }
    std::ranges::sort(changes_);
  }

  const RowWindow& window() const { return window_; }
  // At the window's stamp, also for rows outside it.
  bool IsVisible(uint32_t row) const { return is_visible_[row] != 0; }

  // `add_rows(begin, end, sign)` adds the visible ones of these rows if `sign` is 1, and removes
  // them if it is -1. `on_change(row)` follows each change of IsVisible.
  template <typename AddRows, typename OnChange>
  void MoveToWindow(const RowWindow& window, AddRows add_rows, OnChange on_change) {
    const auto report_rows = [&](uint32_t begin, uint32_t end, int sign) {
      if (begin >= end) return;
      CountWork(Work::kAggregatedRows, end - begin);
      add_rows(begin, end, sign);
    };
    const auto toggle_visibility = [&](uint32_t row) {
      CountWork(Work::kAggregatedRows);
      const bool was_visible = std::exchange(is_visible_[row], 1) != 0;
      if (window_.begin <= row && row < window_.end) add_rows(row, row + 1, was_visible ? -1 : 1);
      is_visible_[row] = was_visible ? 0 : 1;
      on_change(row);
    };
    size_t& count = applied_change_count_;
    while (count < changes_.size() && changes_[count].first < window.stamp) {
      toggle_visibility(changes_[count++].second);
    }
    while (count > 0 && changes_[count - 1].first >= window.stamp) {
      toggle_visibility(changes_[--count].second);
    }
    report_rows(window.begin, std::min(window.end, window_.begin), 1);
    report_rows(std::max(window.begin, window_.end), window.end, 1);
    report_rows(window_.begin, std::min(window_.end, window.begin), -1);
    report_rows(std::max(window_.begin, window.end), window_.end, -1);
    window_ = window;
  }

 private:
  RowWindow window_;
  std::vector<uint8_t> is_visible_;
  // Ascending: a row's visibility changes for the readers above the stamp.
  std::vector<std::pair<Stamp, uint32_t>> changes_;
  size_t applied_change_count_ = 0;
};

}  // namespace buftree
