#include "pushdown/shared_cells.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "pushdown/aggregate_entries.h"
#include "pushdown/raw_bytes.h"

// After its tag, an entry has the aggregate's index and the number of windows as uint32, and each
// RowWindow. Each row is then a bool, its Readers if that is true, and its cell as a string.

namespace buftree {
namespace {

// An entry's rows end at this size, or after one row.
constexpr size_t kEntryRowBytes = 256 * kKiB;
constexpr size_t kHeaderBytes = 16;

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

DistinctCounter::Source::Source(const SharedCells& cells) {
  for (std::string_view input = cells.encoded_rows; !input.empty();) {
    const auto readers =
        TakeRaw<bool>(input) ? TakeRaw<RowBuffer::Readers>(input) : RowBuffer::Readers();
    rows.AddRow(readers, "", [&](size_t, std::string& output) { output += TakeString(input); });
  }
  cursor.emplace(rows, cells.min_stamp, cells.max_stamp);
}

void DistinctCounter::MoveSource(const SharedCells& cells, Source& source,
                                 const RowWindow& window) {
  auto& row_counts = row_counts_.at(cells.aggregate_index);
  const auto add_rows = [&](uint32_t begin, uint32_t end, int sign) {
    for (uint32_t row = begin; row < end; ++row) {
      const std::string_view cell = source.rows.GetCell(row, 0);
      if (cell.empty() || !source.cursor->IsVisible(row)) continue;
      const auto entry = row_counts.try_emplace(cell).first;
      entry->second += sign;
      if (entry->second == 0) row_counts.erase(entry);
    }
  };
  source.cursor->MoveToWindow(window, add_rows, [](uint32_t) {});
}

void DistinctCounter::MoveToQuery(std::span<const CellWindow> windows) {
  ++query_number_;
  const auto previous_cells = std::exchange(used_cells_, {});
  for (const auto& [cells, window] : windows) {
    Source& source = sources_.try_emplace(cells, *cells).first->second;
    MoveSource(*cells, source, window);
    source.query_number = query_number_;
    used_cells_.push_back(cells);
  }
  for (const auto& cells : previous_cells) {
    const auto entry = sources_.find(cells);
    Source& source = entry->second;
    if (source.query_number == query_number_) continue;
    MoveSource(*cells, source, {.stamp = source.cursor->window().stamp});
    // Only this loop and `sources_` refer to it, so no later query does.
    if (cells.use_count() == 2) sources_.erase(entry);
  }
}

}  // namespace buftree
