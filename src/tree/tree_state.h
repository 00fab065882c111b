#pragma once

#include <cstddef>
#include <vector>

#include "base/runtime.h"

namespace buftree::tree {

// One tree node. Bytes are compressed. A weight is the leaf bytes that slices can add or replace.
struct NodeState {
  bool is_leaf_parent = true;
  // Whether the latest pass over this leaf-parent read most of it.
  bool is_swept = false;
  double leaf_bytes = 0;
  double weight = 0;
  // The weight that a leaf merge could absorb now.
  double mergeable_weight = 0;
  // The bytes by which that merge is expected to shrink the leaves, or to enlarge them.
  double deleted_bytes = 0;
  double added_bytes = 0;
  // The bytes of the slices that shrink the leaves, mergeable or not.
  double tombstone_bytes = 0;
  bool has_mergeable_tombstones = false;
  // See EstimateRangeDeletedBytes. It is no part of a weight, since it never delays updates.
  double range_deleted_bytes = 0;
  size_t slice_count = 0;
  // The slices over the number that a pass can read in requests of a useful size.
  double fullness = 0;
};

// Measurements of the sweep's latest cycle, up to the present.
struct SweepState {
  // The time in which passes ran.
  Duration cycle_duration{0};
  // Whether the sweep has not yet come back to its first pass.
  bool is_first_cycle = true;
  // The time and the stored bytes of the passes that read most of their keys.
  Duration dense_duration{0};
  double dense_bytes = 0;
  // The updates per second that the tree has taken since the cycle began.
  double update_rate = 0;
  Duration pass_duration{0};
  Time pass_end_time{0};
};

// A sealed batch of waiting queries.
struct QueryProgress {
  Time arrival_time;
  double remaining_fraction;
  // Since when a result has been waiting for their round or a later one. It shortens the pauses,
  // but limits no updates: that result is late because its queries were repeated.
  Time round_start_time = Time::max();
};

// Everything on which the scheduler decides.
struct TreeState {
  Duration result_deadline{0};
  // The memory for updates, and the size of a leaf.
  double update_bytes = 0;
  double extent_bytes = 0;

  std::vector<NodeState> nodes;
  double available_bytes = 0;
  // Whether the disk is so full that further deletes may wait for merges.
  bool is_space_low = false;
  double leaf_bytes = 0;
  // The bytes of all runs, and those in the ranges of which the latest passes read the most.
  double stored_bytes = 0;
  double swept_bytes = 0;
  // The part of the latter that the passes of the latest cycle read.
  double cycle_bytes = 0;
  // The entries of the leaves, without tombstones and overwritten versions; at least
  // TreeLimits::min_record_count.
  double record_count = 0;
  // The mean stored size of an update.
  double entry_bytes = 1;
  // The space that recent leaf merges have freed, per byte that they took from buffers.
  double reclaimed_fraction = 1;
  // The bytes that merges take from buffers in a second in which any runs.
  double merge_speed = 0;
  // Whether few updates have arrived recently, so that the disk has room for optional work.
  bool is_idle = false;
  bool is_query_memory_full = false;
  // The queries per second that have arrived recently, and TreeLimits::cheap_query_rate.
  double query_rate = 0;
  double cheap_query_rate = 0;
  // In [0, 1). It shortens the pauses of a first cycle, so that the nodes deliver results in turn.
  double phase = 0;
  SweepState sweep;
  // Follows a longer cycle at once, up to the deadline, and a shorter one slowly.
  Duration peak_cycle_duration{0};
  // See SustainedRate.
  double sustained_update_rate = 0;
  std::vector<QueryProgress> batches;

  size_t max_pass_count = 2;
  // The running passes. Those of the sweep may merge too, and `merge_count` includes them.
  size_t sweep_pass_count = 0;
  size_t merge_pass_count = 0;
  size_t merge_count = 0;
};

}  // namespace buftree::tree
