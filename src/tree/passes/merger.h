#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "tree/passes/version_writer.h"
#include "tree/scheduling/merge_planner.h"
#include "tree/storage/extent_output.h"
#include "tree/storage/version_store.h"

namespace buftree::tree {

// A running merge, which has exclusive use of its ranges.
struct Merge {
  MergePlan plan;
  RunId target_id = kLeafRunId;
  // Not 0 for a merge past the horizon, which keeps its inputs for the readers below this stamp.
  // Any other leaf merge takes the previous generations as inputs, and removes them.
  Stamp generation_end_stamp = 0;
  // A cancelled merge installs nothing further. What it has installed is complete in itself.
  bool is_cancelled = false;
  // The lowest one of its ranges so far; see VersionWriter.
  Stamp purge_stamp = kMaxStamp;

  bool RemovesGenerations() const { return plan.is_leaf_merge && generation_end_stamp == 0; }
  // Returns the highest `min_read_stamp` of a snapshot that has all inputs.
  Stamp GetReadStamp(Stamp horizon) const { return RemovesGenerations() ? horizon : kMaxStamp; }
};

// Carries out merges, and measures them.
class Merger {
 public:
  Merger(TreeContext& context, VersionStore& store)
      : context_(context), store_(store), scope_(context.runtime) {}

  // Runs a merge in a pass of its own.
  void StartMerge(MergePlan plan) { scope_.Spawn(RunPass(BeginMerge(std::move(plan)))); }
  // The same, and returns the stamp below which it has purged all of its keys; 0 if it has failed.
  Task<Stamp> RunMerge(MergePlan plan);

  // Returns a merge for the caller to carry out and to pass to EndMerge.
  Merge& BeginMerge(MergePlan plan);
  void EndMerge(const Merge& merge);

  void CancelMerges(const KeyRange& range);

  // Records that a merge has taken `bytes` from buffers.
  void RecordMergedBytes(uint64_t bytes);
  // Records that a leaf merge of `buffer_bytes` wrote `reclaimed_bytes` less than it read.
  void RecordLeafMerge(uint64_t buffer_bytes, uint64_t reclaimed_bytes);

  const RangeSet& busy_ranges() const { return busy_ranges_; }
  // TreeState describes these.
  size_t merge_count() const { return merges_.size(); }
  size_t pass_count() const { return pass_count_; }
  double reclaimed_fraction() const { return reclaimed_fraction_; }
  double merge_speed() const { return 1 / seconds_per_byte_; }

 private:
  Task<> RunPass(Merge& merge, Stamp* purge_stamp = nullptr);
  Task<> MergeRange(Merge& merge, const KeyRange& range);

  TreeContext& context_;
  VersionStore& store_;
  std::list<Merge> merges_;
  RangeSet busy_ranges_;
  size_t pass_count_ = 0;
  double reclaimed_fraction_ = 1;
  double seconds_per_byte_ = 1.0 / context_.limits.update_bytes;
  // When a running merge last made progress, or began as the only one.
  Time progress_time_{0};
  TaskScope scope_;
};

// The output side of a merge of one key range. A worker feeds writer(); between its steps, the
// event loop writes the finished extents and replaces their inputs in the store.
class MergeOutput {
 public:
  // `snapshot` is the current one of `range`, for the merge's read stamp or a lower one.
  MergeOutput(TreeContext& context, VersionStore& store, Merger& merger, Merge& merge,
              KeyRange range, const RangeSnapshot& snapshot);

  VersionWriter& writer() { return writer_; }

  // Returns whether the snapshot's source `index` is an input of the merge.
  bool IsInput(size_t index) const { return index < is_input_.size() && is_input_[index]; }

  // Awaits the running writes. If the disk is full, retries them for as long as a commit may take
  // to free the inputs that the merge has replaced.
  Task<> WaitForSpace(IoPriority priority);

  // Follows each step. If the disk is full, installs what is written and cancels the merge.
  Task<> WriteExtents(IoPriority priority);

  // Installs the rest, or only waits for the last write if the merge is cancelled.
  // REQUIRES: the merge is cancelled, or the writer is finished and WriteExtents has followed.
  Task<> Finish();

 private:
  void InstallExtents(bool is_last);

  TreeContext& context_;
  VersionStore& store_;
  Merger& merger_;
  Merge& merge_;
  KeyRange remaining_range_;
  bool has_installed_ = false;
  std::vector<bool> is_input_;
  // The leaves keep their range tombstones from this stamp on. Below it, they get those of the
  // input that the merge does not apply, which differ from theirs if the input is a generation.
  Stamp tombstone_end_stamp_;
  RangeTombstones restored_tombstones_;
  uint64_t input_bytes_ = 0;
  uint64_t buffer_bytes_ = 0;  // The part of the input that comes from buffers.
  uint64_t output_bytes_ = 0;
  VersionWriter writer_;
  ExtentOutput output_;
};

}  // namespace buftree::tree
