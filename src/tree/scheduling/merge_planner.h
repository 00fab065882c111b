#pragma once

#include <optional>
#include <vector>

#include "tree/storage/version_store.h"

namespace buftree::tree {

// Merges the parts of some runs within `ranges`, into the leaves or into one new run.
struct MergePlan {
  RangeSet ranges;
  std::vector<RunId> source_ids;  // Includes kLeafRunId in a leaf merge.
  bool is_leaf_merge = false;
  // Whether the merge only saves space or reads, and is not needed to keep up with updates.
  bool is_optional = false;
  // A leaf merge combines the versions below this stamp, as far as GetMergeStamp permits, and in
  // any case those below the horizon.
  Stamp end_stamp = 0;
};

// These choose the inputs of a merge that the scheduler has asked for. They return nothing if
// running merges, which occupy `busy_ranges`, prevent it.

// Takes the slices in `range` that have a version below `end_stamp`.
std::optional<MergePlan> PlanLeafMerge(const VersionStore& store, const RangeSet& busy_ranges,
                                       const KeyRange& range, Stamp end_stamp);

// Takes the smaller half of the slices, and each further one that at most doubles the output.
std::optional<MergePlan> PlanBufferMerge(const VersionStore& store, const RangeSet& busy_ranges,
                                         const TreeNode& node);

// Leaves out the leaves at both ends of `bounds` that a leaf merge would not change. Where keys
// arrive in order, that is nearly all of them. The range tombstones below `tombstone_end_stamp`
// count as changes.
void OmitUnchangedLeaves(const VersionStore& store, const KeyRange& bounds,
                         Stamp tombstone_end_stamp, MergePlan& plan);

}  // namespace buftree::tree
