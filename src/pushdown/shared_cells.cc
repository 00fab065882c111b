#include "pushdown/shared_cells.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include "pushdown/aggregate_entries.h"
#include "pushdown/raw_bytes.h"
#include "pushdown/window_cursor.h"

// After its tag, an entry has the aggregate's index and the number of windows as uint32, and each
// RowWindow. Each row is then a bool, its Readers if that is true, and its cell as a string.

namespace buftree {
namespace {

// An entry's rows end at this size, or after one row.
constexpr size_t kEntryRowBytes = 256 * kKiB;
constexpr size_t kHeaderBytes = 16;
// A CountedCell in a hash table that has just grown, and in the previous one.
constexpr size_t kCountedCellBytes = 60;

void AppendEntries(uint32_t aggregate_index, std::string_view encoded_rows, uint32_t begin,
                   uint32_t end, std::span<const RowWindow> windows, std::string& packed) {
  std::vector<RowWindow> parts;
  for (const RowWindow& window : windows) {
    const RowWindow part{std::max(window.begin, begin), std::min(window.end, end), window.stamp};
    if (part.begin < part.end) parts.push_back({part.begin - begin, part.end - begin, part.stamp});
  }
  const size_t free_bytes = kMaxEncodedValueBytes - kHeaderBytes - encoded_rows.size();
  for (const auto group : parts | std::views::chunk(free_bytes / sizeof(RowWindow))) {
    std::string value = StartValue(AggregateTag::kSharedCells);
    AppendRaw(aggregate_index, value);
    AppendRaw<uint32_t>(group.size(), value);
    for (const RowWindow& window : group) AppendRaw(window, value);
    AppendResult(group.front().stamp, value.append(encoded_rows), packed);
  }
}

struct EncodedRow {
  RowBuffer::Readers readers;
  std::string_view cell;
};

EncodedRow TakeRow(std::string_view& input) {
  return {TakeRaw<bool>(input) ? TakeRaw<RowBuffer::Readers>(input) : RowBuffer::Readers(),
          TakeString(input)};
}

// Slides over the rows of a SharedCells without a copy of them.
class CellCursor {
 public:
  explicit CellCursor(const SharedCells& cells)
      : encoded_rows_(cells.encoded_rows), cursor_(IndexRows(), cells.min_stamp, cells.max_stamp) {}

  Stamp GetStamp() const { return cursor_.window().stamp; }

  // Calls `add_cell(cell, sign)` for the cells that enter or leave the window, except nulls.
  template <typename AddCell>
  void MoveToWindow(const RowWindow& window, AddCell add_cell) {
    const auto add_rows = [&](uint32_t begin, uint32_t end, int sign) {
      std::string_view input = encoded_rows_.substr(offsets_[begin / kRowsPerOffset]);
      for (uint32_t row = begin - (begin % kRowsPerOffset); row < end; ++row) {
        const std::string_view cell = TakeRow(input).cell;
        if (row >= begin && !cell.empty() && cursor_.IsVisible(row)) add_cell(cell, sign);
      }
    };
    cursor_.MoveToWindow(window, add_rows, [](uint32_t) {});
  }

 private:
  static constexpr uint32_t kRowsPerOffset = 8;

  // Fills `offsets_`.
  std::vector<RowBuffer::Readers> IndexRows() {
    std::vector<RowBuffer::Readers> readers;
    for (std::string_view input = encoded_rows_; !input.empty();) {
      if (readers.size() % kRowsPerOffset == 0) {
        offsets_.push_back(encoded_rows_.size() - input.size());
      }
      readers.push_back(TakeRow(input).readers);
    }
    return readers;
  }

  const std::string_view encoded_rows_;
  std::vector<uint32_t> offsets_;
  WindowCursor cursor_;
};

struct CountedCell {
  std::string_view GetCell() const { return {data, size}; }
  bool operator==(const CountedCell& other) const { return GetCell() == other.GetCell(); }
  template <typename State>
  friend State AbslHashValue(State state, const CountedCell& cell) {
    return State::combine(std::move(state), cell.GetCell());
  }

  const char* data;
  uint32_t size;
  // In the current windows.
  mutable uint32_t row_count = 0;
};

// Counts the distinct cells in one partition of the hash values, for one query after another.
class DistinctCounter {
 public:
  DistinctCounter(uint32_t aggregate_index, uint32_t partition, uint32_t partition_count,
                  size_t max_cell_count)
      : aggregate_index_(aggregate_index),
        partition_(partition),
        partition_count_(partition_count),
        max_cell_count_(max_cell_count) {}

  // The counts are unspecified once there were more than `max_cell_count` cells.
  bool HasOverflowed() const { return has_overflowed_; }

  // Of the current query.
  auto ListCells() const { return cells_ | std::views::transform(&CountedCell::GetCell); }

  uint32_t MoveToQuery(std::span<const CellWindow> windows) {
    const auto add_cell = [this](std::string_view cell, int sign) { AddCell(cell, sign); };
    ++query_number_;
    for (const auto& [cells, window] : windows) {
      if (cells->aggregate_index != aggregate_index_ || has_overflowed_) continue;
      Source& source = sources_.try_emplace(cells.get(), *cells).first->second;
      source.cursor.MoveToWindow(window, add_cell);
      source.query_number = query_number_;
    }
    for (const CellWindow& previous : std::exchange(previous_windows_, windows)) {
      const auto entry = sources_.find(previous.cells.get());
      if (entry == sources_.end() || entry->second.query_number == query_number_) continue;
      CellCursor& cursor = entry->second.cursor;
      cursor.MoveToWindow({.stamp = cursor.GetStamp()}, add_cell);
      // No other query refers to it.
      if (previous.cells.use_count() == 1) sources_.erase(entry);
    }
    return cells_.size();
  }

 private:
  struct Source {
    explicit Source(const SharedCells& cells) : cursor(cells) {}

    CellCursor cursor;
    uint64_t query_number = 0;
  };

  void AddCell(std::string_view cell, int sign) {
    // The hash table uses the lowest and the highest bits.
    if (has_overflowed_ || (partition_count_ > 1 &&
                            (absl::HashOf(cell) >> 32 & (partition_count_ - 1)) != partition_)) {
      return;
    }
    const auto entry = cells_.insert({cell.data(), static_cast<uint32_t>(cell.size())}).first;
    entry->row_count += sign;
    if (entry->row_count == 0) cells_.erase(entry);
    has_overflowed_ = cells_.size() > max_cell_count_;
  }

  const uint32_t aggregate_index_;
  const uint32_t partition_;
  // A power of 2.
  const uint32_t partition_count_;
  const size_t max_cell_count_;
  absl::flat_hash_set<CountedCell> cells_;
  bool has_overflowed_ = false;
  std::map<const SharedCells*, Source> sources_;
  std::span<const CellWindow> previous_windows_;
  uint64_t query_number_ = 0;
};

}  // namespace

void AppendSharedCells(uint32_t aggregate_index, const RowBuffer& rows, size_t column_index,
                       std::span<const RowWindow> windows, std::string& packed) {
  const auto [min_stamp, max_stamp] =
      std::ranges::minmax(windows | std::views::transform(&RowWindow::stamp));
  uint32_t begin = std::ranges::min(windows, {}, &RowWindow::begin).begin;
  const uint32_t end = std::ranges::max(windows, {}, &RowWindow::end).end;
  std::string encoded_rows;
  for (uint32_t row = begin; row < end; ++row) {
    const std::string_view cell = rows.GetCell(row, column_index);
    if (encoded_rows.size() + cell.size() > kEntryRowBytes) {
      AppendEntries(aggregate_index, std::exchange(encoded_rows, {}), begin, row, windows, packed);
      begin = row;
    }
    const RowBuffer::Readers& readers = rows.GetReaders(row);
    const bool has_readers = !readers.Contains(min_stamp) || !readers.Contains(max_stamp);
    AppendRaw(has_readers, encoded_rows);
    if (has_readers) AppendRaw(readers, encoded_rows);
    AppendString(cell, encoded_rows);
  }
  AppendEntries(aggregate_index, encoded_rows, begin, end, windows, packed);
}

SharedCells SharedCells::Parse(std::string_view value, std::vector<RowWindow>& windows) {
  SharedCells cells{.aggregate_index = TakeRaw<uint32_t>(value)};
  windows.resize(TakeRaw<uint32_t>(value));
  for (RowWindow& window : windows) {
    window = TakeRaw<RowWindow>(value);
    cells.min_stamp = std::min(cells.min_stamp, window.stamp);
    cells.max_stamp = std::max(cells.max_stamp, window.stamp);
  }
  cells.encoded_rows = value;
  return cells;
}

std::vector<uint32_t> CountDistinctCells(std::span<const std::span<const CellWindow>> queries,
                                         uint32_t aggregate_index, size_t memory_bytes) {
  const size_t max_cell_count = std::max<size_t>(memory_bytes / kCountedCellBytes, 1);
  std::vector<uint32_t> counts(queries.size());
  for (uint32_t partition_count = 1, partition = 0; partition < partition_count;) {
    DistinctCounter counter(aggregate_index, partition++, partition_count, max_cell_count);
    for (size_t index = 0; index < queries.size() && !counter.HasOverflowed(); ++index) {
      counts[index] += counter.MoveToQuery(queries[index]);
    }
    if (!counter.HasOverflowed()) continue;
    std::ranges::fill(counts, 0);
    partition_count *= 2;
    partition = 0;
  }
  return counts;
}

std::vector<SharedCells> MergeDistinctCells(std::span<const CellWindow> windows,
                                            uint32_t aggregate_index, size_t memory_bytes,
                                            std::vector<RowWindow>& merged_windows) {
  const size_t max_cell_count = std::max<size_t>(memory_bytes / kCountedCellBytes, 1);
  const Stamp stamp = windows.front().window.stamp;
  std::vector<SharedCells> sets;
  merged_windows.clear();
  for (uint32_t partition_count = 1, partition = 0; partition < partition_count;) {
    DistinctCounter counter(aggregate_index, partition++, partition_count, max_cell_count);
    counter.MoveToQuery(windows);
    if (counter.HasOverflowed()) {
      sets.clear();
      merged_windows.clear();
      partition_count *= 2;
      partition = 0;
      continue;
    }
    for (const std::string_view cell : counter.ListCells()) {
      if (sets.empty() || sets.back().encoded_rows.size() >= kEntryRowBytes) {
        if (!sets.empty()) sets.back().encoded_rows.shrink_to_fit();
        sets.push_back({aggregate_index, stamp, stamp});
        merged_windows.push_back({.stamp = stamp});
      }
      AppendRaw(false, sets.back().encoded_rows);  // No Readers follow.
      AppendString(cell, sets.back().encoded_rows);
      ++merged_windows.back().end;
    }
  }
  return sets;
}

}  // namespace buftree
