#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "tree/storage/frozen_snapshots.h"
#include "tree/storage/generations.h"
#include "tree/storage/memory_buffer.h"
#include "tree/storage/run.h"
#include "tree/storage/set_aside_runs.h"
#include "tree/storage/tree_nodes.h"
#include "tree/tree_context.h"

namespace buftree::tree {

// Every version in a key range at one time. Later changes of the tree do not affect it.
struct RangeSnapshot {
  // The first sources are the runs on disk, with these ids. Those that come from previous
  // generations have kLeafRunId, because they stand in for the leaves.
  std::vector<RunId> run_ids;
  std::vector<ExtentList> sources;
  std::string unsealed_entries;
  TombstoneList tombstones;

  // Returns all sources, after sorting the unsealed entries into the last one. For a worker.
  std::vector<ExtentList> TakeSources(const TreeLimits& limits);
};

// The changes since the last commit to the manifest.
struct UncommittedEdits {
  std::vector<RunEdit> edits;
  // The manifest still refers to their pages, which therefore must not be reused.
  ExtentList removed_extents;
};

// All stored versions: the memory buffer, the runs on disk, the tree over them, and the previous
// generations and frozen snapshots, which are in neither runs() nor nodes().
class VersionStore {
 public:
  VersionStore(TreeContext& context, RunMap runs, Horizon horizon, Generations generations = {},
               SetAsideRuns set_aside_runs = {},
               std::optional<RangeSet> uncompared_ranges = RangeSet(),
               FrozenSnapshots frozen_snapshots = {});

  MemoryBuffer& memory() { return memory_; }
  const MemoryBuffer& memory() const { return memory_; }
  const RunMap& runs() const { return runs_; }
  const RangeTombstones& tombstones() const { return GetRun(runs_, kLeafRunId).tombstones(); }
  const Generations& generations() const { return generations_; }
  const SetAsideRuns& set_aside_runs() const { return set_aside_runs_; }
  const FrozenSnapshots& frozen_snapshots() const { return frozen_snapshots_; }
  const RangeSet& incomplete_ranges() const { return incomplete_ranges_; }
  const TreeNodes& nodes() const { return nodes_; }
  const RangeSet& damaged_ranges() const { return damaged_ranges_; }
  const RangeSet& uncompared_ranges() const { return uncompared_ranges_; }
  // The damaged and the uncompared keys, where no query is answered.
  const RangeSet& blocked_ranges() const { return blocked_ranges_; }
  // The keys that the sweep is expected to read in any case.
  const RangeSet& swept_ranges() const { return swept_ranges_; }
  const Horizon& horizon() const { return horizon_; }
  // Returns the lowest horizon of a key in `range`.
  Stamp GetHorizon(const KeyRange& range) const { return horizon_.GetMinStamp(range); }
  // Increases with each change of the runs on disk, the damage, the swept keys, the horizon or a
  // merge stamp.
  uint64_t change_count() const { return change_count_; }

  // These follow the contracts in BufferTree.
  void AddEntries(std::string_view packed);
  void AddRangeTombstones(TombstoneList tombstones);
  void AdvanceHorizon(const Horizon& horizon);
  void SetCompleteStamp(Stamp stamp, RangeSet incomplete_ranges);
  void DropRange(const KeyRange& range);
  void QuarantineRange(const KeyRange& range);
  void ReleaseSetAsideVersions(const KeyRange& range);
  void RestoreSetAsideVersions(const KeyRange& range);
  void MarkCompared(const KeyRange& range);
  void MarkUncompared(const RangeSet& ranges);

  // Returns the stamp below which no further version of `range` will be added.
  Stamp GetCompleteStamp(const KeyRange& range) const;
  // Returns the highest stamp below which a leaf merge of `range` may combine versions. That is at
  // least the horizon. A merge above it must keep its inputs, with KeepGeneration.
  Stamp GetMergeStamp(const KeyRange& range) const;
  // Sets the free disk space above the reserve. While the generations exceed it, every merge stamp
  // is the horizon, so they take at most half of the space that would otherwise be spare.
  void SetSpareBytes(uint64_t spare_bytes);
  uint64_t spare_bytes() const { return spare_bytes_; }
  uint64_t GetRetainedBytes() const {
    return generations_.GetBytes() + frozen_snapshots_.GetBytes();
  }

  // Keeps `range` of `source_ids` for readers below `end_stamp`, unless the horizon has reached it.
  void KeepGeneration(const KeyRange& range, const std::vector<RunId>& source_ids, Stamp end_stamp);
  // Undoes the leaf merges of `range` that are past the horizon, which frees their output.
  // REQUIRES: no running merge of `range` installs anything further.
  void RestoreGenerations(const KeyRange& range);

  // As AdvanceHorizon, but releases no frozen snapshot.
  void RaiseHorizon(const Horizon& horizon);
  // Raises the horizon of `range` to `end_stamp`, and keeps a snapshot for the readers that it
  // passes. REQUIRES: the horizon of every key is lower, and every version below `end_stamp` is on
  // disk.
  void FreezeSnapshot(const KeyRange& range, Stamp end_stamp);
  // Removes `range` from the frozen snapshots whose readers are all within `stamps`.
  void ReleaseFrozenSnapshots(const KeyRange& range, StampInterval stamps);

  // Records a failed read of `range`, which started when GetDropCount() was `drop_count`.
  void AddDamage(const KeyRange& range, const Status& reason, uint64_t drop_count) {
    AddDamage(RangeSet(range), reason, drop_count);
  }
  void AddDamage(const RangeSet& failed_ranges, const Status& reason, uint64_t drop_count);
  // Records that every block of `ranges` has passed verification.
  void RemoveDamage(const RangeSet& ranges);
  // Returns the first key of the latest damage that was not known before, once.
  std::optional<std::string> TakeDamagedKey() { return std::exchange(damaged_key_, std::nullopt); }
  uint64_t GetDropCount() const { return drop_count_; }

  // Records that the latest sweep of `range` read most of `dense_ranges`, and little else.
  void RecordSweep(const KeyRange& range, const RangeSet& dense_ranges);
  // Forgets the sweeps before the previous call.
  void ExpireSweeps();

  // An open run is still being written. Readers see it, but it is in no buffer.
  RunId OpenRun();
  void CloseRun(RunId id);
  void InstallEdit(RunEdit edit);

  const UncommittedEdits& uncommitted() const { return uncommitted_; }
  UncommittedEdits TakeUncommittedEdits() { return std::exchange(uncommitted_, {}); }

  // The snapshot serves readers from `min_read_stamp` on; kMaxStamp gives the current generation.
  // REQUIRES: `min_read_stamp` is at least GetHorizon(range).
  RangeSnapshot TakeSnapshot(const KeyRange& range, Stamp min_read_stamp);

  // As TakeSnapshot, but takes the keys that have a frozen snapshot for `stamp`, or a later one,
  // from there. The result is no input for a merge. REQUIRES: FindReaderStamps(range, stamp) has
  // `stamp`.
  RangeSnapshot TakeReaderSnapshot(const KeyRange& range, Stamp stamp);
  // Returns the first stamps from `min_stamp` on that one such snapshot serves. The last interval
  // of a range ends at kMaxStamp and needs no frozen snapshot.
  StampInterval FindReaderStamps(const KeyRange& range, Stamp min_stamp) const;
  // Returns whether every key of `range` can be read at `stamp`.
  bool IsReadable(const KeyRange& range, Stamp stamp) const;

  // Aborts unless every reader of `range` below `stamp` is past the horizon or has a generation.
  void CheckPurge(const KeyRange& range, Stamp stamp) const;

  // Returns the lowest stamp of a version that is in no buffer, or kMaxStamp.
  Stamp GetMinUnbufferedStamp() const;

  const GenerationCounts& generation_counts() const { return generation_counts_; }

  // Returns the memory of the extent indexes and the range tombstones.
  size_t GetIndexBytes() const {
    return context_.data_file->index_bytes() + tombstones().memory_bytes();
  }
  // The memory that counts toward TreeLimits::tombstone_bytes.
  size_t GetTombstoneBytes() const {
    return tombstones().memory_bytes() + frozen_snapshots_.GetTombstoneBytes();
  }
  uint64_t EstimateBytes(const KeyRange& range) const;
  std::optional<std::string> FindSplitKey(const KeyRange& range, uint64_t prefix_bytes) const;

 private:
  void RecordChange();
  void UpdateBlockedRanges();
  void RemoveFromRuns(const KeyRange& range, bool sets_aside);
  void AddSlice(const Run& run, const KeyRange& range);
  void SetSweptRanges(RangeSet ranges, const KeyRange& changed_range);

  TreeContext& context_;
  MemoryBuffer memory_;
  RunMap runs_;
  Generations generations_;
  SetAsideRuns set_aside_runs_;
  FrozenSnapshots frozen_snapshots_;
  RunId last_run_id_;
  std::set<RunId> open_run_ids_;
  RangeSet damaged_ranges_;
  RangeSet uncompared_ranges_;
  RangeSet blocked_ranges_;
  RangeSet swept_ranges_;
  RangeSet recently_swept_ranges_;
  Horizon horizon_;
  TreeNodes nodes_;
  Stamp complete_stamp_ = 0;
  RangeSet incomplete_ranges_;
  uint64_t spare_bytes_ = 0;
  bool has_space_for_generations_ = false;
  GenerationCounts generation_counts_;
  UncommittedEdits uncommitted_;
  uint64_t change_count_ = 0;
  uint64_t drop_count_ = 0;
  // The ranges of the latest drops, oldest first.
  std::deque<KeyRange> recent_drops_;
  std::optional<std::string> damaged_key_;
};

}  // namespace buftree::tree
