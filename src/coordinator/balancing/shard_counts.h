#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>

#include "base/key_range.h"
#include "base/runtime.h"

namespace buftree {

// The traffic that a shard has given its first replica, in the units of TrafficMonitor.
struct ShardCount {
  // Since `onset_position`, including that of the shards from which this one was split.
  double weight = 0;
  double onset_position = 0;
  // The count ends when this has drained.
  double excess = 0;
  double threshold_factor = 1;
  // Since `bounds_position`, from which on the shard has had its present bounds.
  double own_weight = 0;
  size_t own_sample_count = 0;
  double bounds_position = 0;
  // Of the last batch that was counted.
  double position = 0;
  Time time{};
};

// Counts by stored keys, so a count outlasts the moves, splits and merges of its shard.
class ShardCounts {
 public:
  // Returns null unless `range` has been counted with exactly these bounds.
  const ShardCount* FindCount(const KeyRange& range) const;
  // A range with new bounds continues the largest count that overlaps it, from `position` on.
  ShardCount& GetOrInheritCount(const KeyRange& range, double position);
  void RemoveRange(const KeyRange& range);
  void RemoveCounts(const std::function<bool(const ShardCount&)>& is_removed);

 private:
  struct Entry {
    std::string lower;
    ShardCount count;
    // Whether a part of its range was removed since it was last counted.
    bool is_remainder = false;
  };

  // Disjoint, by upper bound.
  std::map<std::string, Entry> entries_;
};

}  // namespace buftree
