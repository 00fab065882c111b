#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "tree/horizon.h"
#include "tree/storage/run.h"
#include "tree/tree_limits.h"

namespace buftree::tree {

// The part of a run that lies in one tree node's range.
struct Slice {
  RunId run_id;
  ExtentSummary summary;  // Without damaged keys.
  // The leaf bytes that the slice can add or replace. A small tombstone can remove a large record.
  uint64_t weight;
};

struct TreeNode {
  KeyRange range;
  std::vector<Slice> buffer;
  // Empty in a leaf-parent, whose children are the extents of the leaf run within its range.
  std::vector<TreeNode> children;

  // For a leaf-parent.
  size_t leaf_count = 0;
  ExtentSummary leaves;          // Without damaged keys.
  Stamp max_obsolete_stamp = 0;  // The highest stamp of the leaves that have obsolete versions.

  bool IsLeafParent() const { return children.empty(); }
  size_t GetFanOut() const { return IsLeafParent() ? leaf_count : children.size(); }
};

// The (a,b)-tree over the leaves, and the assignment of slices to its buffers. Emptying a buffer,
// splitting, fusing and sharing move no data, so they happen at once. The structure follows from
// the runs and is rebuilt on recovery. Leaf-parents also end where the swept keys do, because
// those are merged on another schedule, and where keys with a lower horizon would hold back the
// merges of stored ones.
//
// Invariant: if an added run has an entry with some key, a buffer on that key's path lists it.
class TreeNodes {
 public:
  // Keeps the references.
  TreeNodes(const RunMap& runs, const RangeSet& damaged_ranges, const RangeSet& swept_ranges,
            const Horizon& horizon, const TreeLimits& limits)
      : runs_(runs),
        damaged_ranges_(damaged_ranges),
        swept_ranges_(swept_ranges),
        horizon_(horizon),
        limits_(limits) {}

  // Puts a complete run into the root's buffer, from where it descends as far as its size pays.
  void AddRun(RunId id) { AddSlice(root_, id); }

  // Restores the summaries and the balance after a change of the runs, the damage or the swept
  // keys in `range`.
  void Refresh(const KeyRange& range);

  // Follows a change of the horizon, and a new run.
  void SplitAtHorizonSteps();

  const TreeNode& root() const { return root_; }
  size_t GetHeight() const;
  const TreeNode& FindLeafParent(std::string_view key) const;

  // Returns the runs in the buffers of all tree nodes that overlap `range`, in ascending order.
  std::vector<RunId> CollectRunIds(const KeyRange& range) const;

  // Visits every tree node, parents first, in key order.
  void VisitNodes(const std::function<void(const TreeNode&)>& visit) const;

 private:
  size_t GetMaxFanOut(const TreeNode& node) const;
  ExtentSummary Summarize(const Run& run, const KeyRange& range) const;
  void AddSlice(TreeNode& node, RunId id);
  void RefreshNode(TreeNode& node, const KeyRange& range);
  void RefreshContents(TreeNode& node);
  void FuseUnderfullChildren(TreeNode& parent);
  void SplitOverfullChildren(TreeNode& parent);
  std::optional<std::string> FindSweepBoundary(const KeyRange& range) const;
  std::optional<std::string> FindHorizonBoundary(const KeyRange& range) const;
  void SplitAtBoundaries(TreeNode& parent, const KeyRange& range);
  std::vector<TreeNode> SplitNode(TreeNode node);

  const RunMap& runs_;
  const RangeSet& damaged_ranges_;
  const RangeSet& swept_ranges_;
  const Horizon& horizon_;
  const TreeLimits& limits_;
  TreeNode root_;
  double leaf_bytes_per_entry_ = 0;
};

}  // namespace buftree::tree
