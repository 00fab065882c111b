#include "round/sorted_entries.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/work_counters.h"
#include "block/range_tombstone.h"

namespace buftree {
namespace {

// The entries with indexes in [begin, end).
struct IndexSpan {
  size_t begin = 0;
  size_t end = 0;
};

}  // namespace

SortedEntries::SortedEntries(std::string packed) : packed_(std::move(packed)) {
  uint32_t offset = 0;
  for (const Entry entry : EntryRange(packed_)) {
    if (HasKeyRange(entry.kind)) range_indexes_.push_back(offsets_.size());
    offsets_.push_back(offset);
    offset += GetPackedSize(entry);
  }
  offsets_.push_back(offset);
}

template <typename Predicate>
size_t SortedEntries::FindIndex(size_t first_index, Predicate is_before) const {
  size_t end_index = first_index;
  for (size_t step = 1; end_index < GetEntryCount() && is_before(GetEntry(end_index)); step *= 4) {
    first_index = end_index + 1;
    end_index = std::min(end_index + step, GetEntryCount());
  }
  const auto indexes = std::views::iota(first_index, end_index);
  const auto boundary = std::ranges::partition_point(
      indexes, [&](size_t index) { return is_before(GetEntry(index)); });
  return first_index + static_cast<size_t>(boundary - indexes.begin());
}

std::optional<Entry> SortedEntries::AppendSlice(const RangeSet& ranges,
                                                const std::optional<Entry>& resume_entry,
                                                size_t byte_limit, std::string& output) const {
  size_t next_index = FindIndex(0, [&](const Entry& entry) {
    return resume_entry && !IsOrderedBefore(*resume_entry, entry);
  });
  auto range_index = std::ranges::lower_bound(range_indexes_, next_index);
  std::vector<IndexSpan> spans;
  size_t byte_count = 0;
  const auto add_span = [&](size_t begin, size_t end) {
    if (begin < end) spans.push_back({begin, end});
    byte_count += offsets_[end] - offsets_[begin];
  };
  for (const KeyRange& range : ranges) {
    if (byte_count > byte_limit) break;
    if (next_index == GetEntryCount()) break;
    CountWork(Work::kSearchedRanges);
    const size_t begin = FindIndex(next_index, [&](const Entry& e) { return e.key < range.lower; });
    // Ranges that start in the gap before `range` may reach into it.
    for (; range_index != range_indexes_.end() && *range_index < begin; ++range_index) {
      if (*range_index >= next_index && GetUpperKey(GetEntry(*range_index)) > range.lower) {
        add_span(*range_index, *range_index + 1);
      }
    }
    next_index = FindIndex(begin, [&](const Entry& entry) { return entry.key < range.upper; });
    add_span(begin, next_index);
  }

  const size_t first_offset = output.size();
  output.reserve(first_offset + std::min(byte_count, byte_limit));
  size_t last_index = 0;
  for (const IndexSpan& span : spans) {
    size_t end = span.end;
    if (byte_count > byte_limit) {
      const size_t appended_bytes = output.size() - first_offset;
      const size_t free_bytes = byte_limit - std::min(byte_limit, appended_bytes);
      const auto excess = std::upper_bound(&offsets_[span.begin], &offsets_[span.end] + 1,
                                           offsets_[span.begin] + free_bytes);
      end = std::max(static_cast<size_t>(excess - offsets_.data()) - 1,
                     span.begin + (appended_bytes == 0 ? 1 : 0));
    }
    output.append(packed_, offsets_[span.begin], offsets_[end] - offsets_[span.begin]);
    if (end > span.begin) last_index = end - 1;
    if (end < span.end) break;
  }
  if (byte_count <= byte_limit) return std::nullopt;
  return GetEntry(last_index);
}

}  // namespace buftree
