#include "round/sorted_entries.h"

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <utility>

#include "base/work_counters.h"
#include "block/byte_stream.h"
#include "block/range_tombstone.h"

namespace buftree {
namespace {

// The entries with indexes in [begin, end).
struct IndexSpan {
  size_t begin = 0;
  size_t end = 0;
};

}  // namespace

SortedEntries::Slot::Slot(std::string_view key, uint32_t offset) : offset(offset) {
  std::array<char, sizeof high + sizeof low> padded{};
  if (key.size() < padded.size()) {
    CopyBytes(key, padded.data());
    key = {padded.data(), padded.size()};
  }
  high = std::byteswap(LoadUnaligned<uint64_t>(key.data()));
  low = std::byteswap(LoadUnaligned<uint32_t>(key.data() + sizeof high));
}

SortedEntries::SortedEntries(std::string packed) : packed_(std::move(packed)) {
  uint32_t offset = 0;
  for (const Entry entry : EntryRange(packed_)) {
    if (HasKeyRange(entry.kind)) range_indexes_.push_back(slots_.size());
    slots_.emplace_back(entry.key, offset);
    offset += GetPackedSize(entry);
  }
  slots_.emplace_back("", offset);
  slots_.shrink_to_fit();
}

template <typename Predicate>
size_t SortedEntries::FindIndex(size_t first_index, Predicate is_before) const {
  size_t end_index = first_index;
  for (size_t step = 1; end_index < GetEntryCount() && is_before(end_index); step *= 4) {
    first_index = end_index + 1;
    end_index = std::min(end_index + step, GetEntryCount());
  }
  for (size_t count = end_index - first_index; count > 0; count /= 2) {
    // A mask, because a branch would be mispredicted half of the time.
    first_index += (count - count / 2) & -static_cast<size_t>(is_before(first_index + count / 2));
  }
  return first_index;
}

size_t SortedEntries::FindKey(size_t first_index, std::string_view key) const {
  const auto prefix = Slot(key, 0).GetPrefix();
  first_index =
      FindIndex(first_index, [&](size_t index) { return slots_[index].GetPrefix() < prefix; });
  return FindIndex(first_index, [&](size_t index) {
    return slots_[index].GetPrefix() == prefix && GetEntry(index).key < key;
  });
}

std::optional<Entry> SortedEntries::AppendSlice(const RangeSet& ranges,
                                                const std::optional<Entry>& resume_entry,
                                                size_t byte_limit, std::string& output) const {
  size_t next_index = FindIndex(0, [&](size_t index) {
    return resume_entry && !IsOrderedBefore(*resume_entry, GetEntry(index));
  });
  auto range_index = std::ranges::lower_bound(range_indexes_, next_index);
  std::vector<IndexSpan> spans;
  spans.reserve(std::min<size_t>(std::ranges::size(ranges), GetEntryCount()));
  size_t byte_count = 0;
  const auto add_span = [&](size_t begin, size_t end) {
    if (begin == end) return;
    spans.push_back({begin, end});
    PrefetchEntry(packed_.data(), GetOffset(begin));
    byte_count += GetOffset(end) - GetOffset(begin);
  };
  for (const KeyRange& range : ranges) {
    if (byte_count > byte_limit) break;
    if (next_index == GetEntryCount()) break;
    CountWork(Work::kSearchedRanges);
    const size_t begin = FindKey(next_index, range.lower);
    // Ranges that start in the gap before `range` may reach into it.
    for (; range_index != range_indexes_.end() && *range_index < begin; ++range_index) {
      if (*range_index >= next_index && GetUpperKey(GetEntry(*range_index)) > range.lower) {
        add_span(*range_index, *range_index + 1);
      }
    }
    next_index = FindKey(begin, range.upper);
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
      const auto excess =
          std::ranges::upper_bound(&slots_[span.begin], &slots_[span.end] + 1,
                                   GetOffset(span.begin) + free_bytes, {}, &Slot::offset);
      end = std::max(static_cast<size_t>(excess - slots_.data()) - 1,
                     span.begin + (appended_bytes == 0 ? 1 : 0));
    }
    output.append(packed_, GetOffset(span.begin), GetOffset(end) - GetOffset(span.begin));
    if (end > span.begin) last_index = end - 1;
    if (end < span.end) break;
  }
  if (byte_count <= byte_limit) return std::nullopt;
  return GetEntry(last_index);
}

}  // namespace buftree
