#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <vector>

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

constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

struct Schedule {
  // The merges that are due, most urgent first, if merges may take another pass. They precede
  // further passes of the sweep, unless they are optional.
  std::vector<MergeJob> merges;
  // When the sweep may start another pass; Time::max() if not before a running one has ended.
  Time pass_time{0};
  // The updates per second that the tree admits.
  double update_rate = kUnlimitedRate;
  // The time for which unused credit lasts.
  Duration burst_time{0};
  // Whether that rate is the limit for merge debt, and not that for the sweep.
  bool is_limited_by_merges = false;
  // The outstanding merge work. From 1 on, it limits the updates.
  double merge_debt = 0;
  // Whether the sweep expects to miss the deadline.
  bool is_sweep_late = false;
};

Schedule PlanJobs(const TreeState& state);

// Returns whether a pass of the sweep that reads the whole of a leaf-parent should merge it too.
bool ShouldMergeInPass(const TreeState& state, size_t node_index);

}  // namespace buftree::tree
