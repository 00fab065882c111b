#pragma once

#include <vector>

#include "tree/horizon.h"
#include "tree/storage/version_store.h"
#include "tree/tree_context.h"

namespace buftree::tree {

// Moves the horizon across the gaps between pinned stamps, and decides when the readers below a gap
// get a frozen snapshot for that.
class SnapshotFreezer {
 public:
  SnapshotFreezer(TreeContext& context, VersionStore& store) : context_(context), store_(store) {}

  // See BufferTree.
  void ReleaseStamps(const std::vector<PinGap>& gaps);

 private:
  void CrossGap(const PinGap& gap);
  bool ShouldFreeze(const PinGap& gap, const RangeSet& ranges) const;

  TreeContext& context_;
  VersionStore& store_;
  std::vector<PinGap> evaluated_gaps_;
  Time evaluation_time_{0};
};

}  // namespace buftree::tree
