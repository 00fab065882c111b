#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "tree/storage/range_tombstones.h"

namespace buftree::tree {

// Finds the range tombstones that delete the keys of an ascending sequence. Not thread-safe.
class TombstoneMatcher {
 public:
  explicit TombstoneMatcher(TombstoneList tombstones);
  TombstoneMatcher(const TombstoneMatcher&) = delete;
  TombstoneMatcher& operator=(const TombstoneMatcher&) = delete;

  // Returns the lowest stamp from `stamp` on at which `key` is deleted.
  // REQUIRES: `key` is not below that of an earlier call.
  std::optional<Stamp> FindDeletion(std::string_view key, Stamp stamp);

  // Returns whether `prefix`, the key of the last call, ends before it decides a ColumnBound.
  bool IsAmbiguous(std::string_view prefix) const;

 private:
  void AdvanceToKey(std::string_view key);
  void IncludeBound(const ColumnBound& bound);

  // By lower key. A tombstone is active while its range contains the current key.
  TombstoneList tombstones_;
  size_t next_index_ = 0;
  std::multimap<Stamp, const RangeTombstone*> active_by_stamp_;
  std::multimap<std::string_view, decltype(active_by_stamp_)::iterator> active_by_upper_;
  // The active tombstones change at this key.
  std::string_view change_key_;
  // With these, a key that is not deleted costs one comparison per column: the count of the active
  // tombstones without a bound, and each column's highest active bound.
  size_t unbounded_count_ = 0;
  std::vector<const ColumnBound*> max_bounds_;
};

}  // namespace buftree::tree
