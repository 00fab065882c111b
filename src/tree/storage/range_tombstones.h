#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "block/range_tombstone.h"
#include "tree/storage/tombstone_index.h"

namespace buftree::tree {

// A set of range tombstones. Those with equal masks share one, so the memory of a tombstone does
// not grow with the number of its stored key ranges. An `end_stamp` restricts a call to the
// tombstones below that stamp.
class RangeTombstones {
 public:
  static constexpr Stamp kAllStamps = UINT64_MAX;

  // These join a tombstone with its other parts.
  void Add(RangeTombstone tombstone) { AddAll({std::move(tombstone)}); }
  void AddAll(TombstoneList tombstones);
  void Remove(const KeyRange& range, Stamp end_stamp = kAllStamps);

  // Visits the parts within `range`: those without a mask by lower key and stamp, and then those of
  // each mask. Returns false if `visit` has.
  bool Visit(const KeyRange& range, Stamp end_stamp, const TombstoneIndex::Visitor& visit) const;
  // Returns the parts within `range`.
  TombstoneList Select(const KeyRange& range, Stamp end_stamp = kAllStamps) const;
  bool Overlaps(const KeyRange& range, Stamp end_stamp = kAllStamps) const;

  // Returns the equal mask of this set, or else `mask`.
  KeyMask ShareMask(const KeyMask& mask) const;

  bool IsEmpty() const { return unmasked_.IsEmpty() && groups_.empty(); }
  size_t memory_bytes() const;

 private:
  // The tombstones with one mask, which they do not store themselves.
  struct Group {
    KeyMask mask;
    size_t mask_bytes = 0;
    TombstoneIndex tombstones;
  };

  // Returns the index of the group with an equal mask, which is added if there is none.
  size_t FindOrAddGroup(const KeyMask& mask);
  void EraseEmptyGroups();

  TombstoneIndex unmasked_;
  // No two have equal masks or share a stamp, and none is empty.
  std::vector<Group> groups_;
};

}  // namespace buftree::tree
