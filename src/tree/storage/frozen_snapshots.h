#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/key_range.h"
#include "tree/horizon.h"
#include "tree/storage/generations.h"
#include "tree/storage/run.h"

namespace buftree::tree {

// Serves the readers of `range` with `stamps`, which the horizon has passed. It needs no other run,
// and shares its extents with the tree until merges replace them there.
struct FrozenSnapshot {
  KeyRange range;
  StampInterval stamps;
  // Clipped to `range`. The ids have no meaning.
  RunMap runs;

  uint64_t GetBytes() const;
  // The memory of its range tombstones, which are copies.
  size_t GetTombstoneBytes() const;
};

// Selects the extents that those readers need. REQUIRES: the horizon of `range` is at most
// `stamps.first`, and every version of `range` below `stamps.end` is on disk.
FrozenSnapshot BuildFrozenSnapshot(const KeyRange& range, StampInterval stamps, const RunMap& runs,
                                   const Generations& generations);

// Keys that one snapshot serves, or the current runs if `snapshot` is null.
struct ServedRange {
  KeyRange range;
  const FrozenSnapshot* snapshot = nullptr;
};

// The frozen snapshots of all key ranges. Those of one key have disjoint stamps.
class FrozenSnapshots {
 public:
  // Applies `edit.frozen_stamps`, `edit.released_stamps` and `edit.compacted_stamps`. Returns the
  // extents that were removed or replaced.
  ExtentList ApplyEdit(const RunEdit& edit, const RunMap& runs, const Generations& generations);

  // Returns the snapshots that overlap `range` and end above `stamp`, by ascending end.
  std::vector<const FrozenSnapshot*> Select(const KeyRange& range, Stamp stamp = 0) const;

  // Assigns each key of `range` to the first of its snapshots that ends above `stamp`.
  std::vector<ServedRange> DivideRange(const KeyRange& range, Stamp stamp) const;

  // These count an extent once for each snapshot that has it.
  uint64_t GetBytes() const;
  size_t GetIndexBytes() const;

  size_t GetTombstoneBytes() const;

  // Enumerates the extents of all snapshots. Returns null if `index` is past the last.
  ExtentPtr FindExtent(size_t index) const;

 private:
  void Insert(FrozenSnapshot snapshot);
  // Removes the keys from the snapshots whose readers are all within `stamps`.
  ExtentList Remove(const KeyRange& removed_range, StampInterval stamps);

  // By ascending `stamps.end`.
  std::vector<FrozenSnapshot> snapshots_;
};

}  // namespace buftree::tree
