#include "record/hot_keys.h"

#include <algorithm>
#include <cstddef>
#include <limits>
#include <optional>
#include <span>

namespace buftree {
namespace {

// Only every so many keys are compared, which finds each key with twice as many updates.
constexpr size_t kProbeStride = 8;
// A range query that covers more hot keys counts as a read of all.
constexpr ptrdiff_t kMaxCoveredKeyCount = 8;
constexpr uint32_t kRemovedOffset = std::numeric_limits<uint32_t>::max();

struct HotKey {
  std::string_view key;
  // Of its updates, newest first.
  std::span<uint32_t> offsets;
  std::vector<Stamp> read_stamps;
};

std::vector<HotKey> FindHotKeys(std::string_view updates, std::span<uint32_t> offsets) {
  const auto get_key = [updates](uint32_t offset) { return ReadEntry(&updates[offset]).key; };
  std::vector<HotKey> hot_keys;
  for (size_t index = 0; index + kProbeStride < offsets.size(); index += kProbeStride) {
    const std::string_view key = get_key(offsets[index]);
    if (key != get_key(offsets[index + kProbeStride]) ||
        (!hot_keys.empty() && hot_keys.back().key == key)) {
      continue;
    }
    hot_keys.push_back({key, std::ranges::equal_range(offsets, key, {}, get_key)});
  }
  return hot_keys;
}

// Fills the keys' read_stamps, and returns the stamps that count for all of them.
std::vector<Stamp> FindReads(std::string_view queries, std::span<HotKey> hot_keys) {
  std::vector<Stamp> wide_stamps;
  for (const Entry query : EntryRange(queries)) {
    const auto first = std::ranges::lower_bound(hot_keys, query.key, {}, &HotKey::key);
    const auto last =
        query.kind == EntryKind::kRange
            ? std::ranges::lower_bound(first, hot_keys.end(), DecodeRangeValue(query.value).upper,
                                       {}, &HotKey::key)
            : std::ranges::upper_bound(first, hot_keys.end(), query.key, {}, &HotKey::key);
    if (last - first > kMaxCoveredKeyCount) {
      wide_stamps.push_back(query.stamp);
      continue;
    }
    for (HotKey& hot_key : std::span(first, last)) hot_key.read_stamps.push_back(query.stamp);
  }
  return wide_stamps;
}

bool HasStampBetween(std::span<const Stamp> stamps, Stamp older, Stamp newer) {
  const auto stamp = std::ranges::upper_bound(stamps, older);
  return stamp != stamps.end() && *stamp < newer;
}

}  // namespace

size_t CombineHotKeys(std::string_view updates, const InterleavedQueries& queries,
                      std::vector<uint32_t>& offsets) {
  std::vector<HotKey> hot_keys = FindHotKeys(updates, offsets);
  if (hot_keys.empty()) return 0;
  size_t removed_bytes = 0;
  const std::vector<Stamp> wide_stamps = FindReads(queries.packed, hot_keys);
  for (const HotKey& hot_key : hot_keys) {
    std::optional<Entry> newer;
    for (uint32_t& offset : hot_key.offsets) {
      const Entry entry = ReadEntry(&updates[offset]);
      if (entry.stamp < queries.first_stamp) break;
      // A range tombstone only starts at the key.
      if (HasKeyRange(entry.kind)) continue;
      // A patch hides only other patches, since those of one batch assign the same columns.
      if (newer && (newer->kind != EntryKind::kUpdate || entry.kind == EntryKind::kUpdate) &&
          !HasStampBetween(hot_key.read_stamps, entry.stamp, newer->stamp) &&
          !HasStampBetween(wide_stamps, entry.stamp, newer->stamp)) {
        removed_bytes += GetPackedSize(entry);
        offset = kRemovedOffset;
      }
      newer = entry;
    }
  }
  std::erase(offsets, kRemovedOffset);
  return removed_bytes;
}

}  // namespace buftree
