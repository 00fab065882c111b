#include "coordinator/balancing/shard_counts.h"

namespace buftree {

const ShardCount* ShardCounts::FindCount(const KeyRange& range) const {
  const auto entry = entries_.find(range.upper);
  const bool is_found =
      entry != entries_.end() && entry->second.lower == range.lower && !entry->second.is_remainder;
  return is_found ? &entry->second.count : nullptr;
}

ShardCount& ShardCounts::GetOrInheritCount(const KeyRange& range, double position) {
  if (FindCount(range) != nullptr) return entries_.at(range.upper).count;
  ShardCount count;
  for (auto entry = entries_.upper_bound(range.lower);
       entry != entries_.end() && entry->second.lower < range.upper; ++entry) {
    if (entry->second.count.weight > count.weight) count = entry->second.count;
  }
  count.own_weight = 0;
  count.own_sample_count = 0;
  count.bounds_position = position;
  RemoveRange(range);
  return (entries_[range.upper] = {range.lower, count}).count;
}

void ShardCounts::RemoveRange(const KeyRange& range) {
  auto next = entries_.upper_bound(range.lower);
  while (next != entries_.end() && next->second.lower < range.upper) {
    Entry& entry = next->second;
    entry.is_remainder = true;
    if (entry.lower < range.lower) entries_.emplace(range.lower, entry);
    if (next->first > range.upper) {
      entry.lower = range.upper;
      return;
    }
    next = entries_.erase(next);
  }
}

void ShardCounts::RemoveCounts(const std::function<bool(const ShardCount&)>& is_removed) {
  std::erase_if(entries_, [&](const auto& entry) { return is_removed(entry.second.count); });
}

}  // namespace buftree
