#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/token_bucket.h"
#include "tree/tree_state.h"

// Decides what the tree does next, as pure functions. docs/internals/tree.md explains the rules.

namespace buftree::tree {

struct MergeJob {
  enum class Kind : uint8_t { kOldSlicesIntoLeaves, kAllSlicesIntoLeaves, kSmallSlicesIntoRun };

  size_t node_index;
  Kind kind;
  // Below 1 if the merge only uses an idle disk.
  double urgency;

  bool IsOptional() const { return urgency < 1; }
};

struct Schedule {
  // The merges that are due, most urgent first, if merges may take another pass. They precede
  // further passes of the sweep, unless they are optional.
  std::vector<MergeJob> merges;
  // When the sweep may start another pass; Time::max() if not before a running one has ended.
  Time pass_time{0};
  // The updates per second that the tree takes while it has a merge debt.
  double merge_limit = kUnlimitedRate;
  // The updates per second at which the sweep keeps the deadline. The tree does not enforce it.
  double sweep_limit = kUnlimitedRate;
  // The predicted duration of the sweep's next cycle, over the longest that keeps the deadline.
  double cycle_load = 0;
  // The outstanding merge work. From 1 on, it limits the updates.
  double merge_debt = 0;
  // Whether the sweep expects to miss the deadline.
  bool is_sweep_late = false;
};

Schedule PlanJobs(const TreeState& state);

// Returns whether a pass of the sweep that reads the whole of a leaf-parent should merge it too.
bool ShouldMergeInPass(const TreeState& state, size_t node_index);

}  // namespace buftree::tree
