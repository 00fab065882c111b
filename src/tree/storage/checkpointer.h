#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "tree/storage/commit_reserve.h"
#include "tree/storage/manifest.h"
#include "tree/storage/version_store.h"
#include "tree/tree_context.h"

namespace buftree::tree {

// Makes the tree durable: flushes the memory buffer as a run, commits edits to the manifest, and
// then returns the space that they released. Verifies the manifest once per scrub interval, and
// replaces a damaged one with a snapshot.
//
// A flush advances through the key space only as fast as memory fills, and includes the updates
// that arrive meanwhile. As in replacement selection, that makes a run twice as large as memory.
class Checkpointer {
 public:
  Checkpointer(TreeContext& context, VersionStore& store, Manifest manifest, std::string state);

  void SetState(std::string state);
  void RequestCheckpoint();
  // Has the next commit replace the manifest, unless the disk is full.
  void RequestSnapshot();
  // Commits that the next start must verify all blocks. Blocks.
  // REQUIRES: the tree has just been opened, so no other commit has begun.
  Status CommitInitialDamage();
  const std::string& GetDurableState() const { return durable_state_; }

  // Each follows the corresponding change of the store.
  void RecordUpdates();
  void RecordDrop(const KeyRange& range);
  // No commit starts until a flush that starts after this call has ended.
  void RequireFlushBeforeCommit() { ++required_flush_count_; }

  // Returns once the file system has the pages back that are released now.
  Task<> WaitForReclamation();

  bool HasMemoryForUpdates() const;
  uint64_t GetManifestBytes() const { return manifest_bytes_; }
  bool is_manifest_full() const { return is_manifest_full_; }
  uint64_t manifest_damage_count() const { return manifest_damage_count_; }

 private:
  size_t GetUpdateBudget() const;
  void MarkDirty();
  bool IsMemoryFull() const;
  // Whether the changes since `dirty_time` must become durable now.
  bool IsOverdue(Time dirty_time) const;
  bool IsFlushDue() const;
  bool IsCommitDue() const;

  Task<> RunFlushes();
  Task<> FlushMemory(Time dirty_time);
  // Returns ranges with about equal parts of the memory buffer, which are flushed at once.
  std::vector<KeyRange> DivideFlush() const;
  Task<> FlushRange(KeyRange range, size_t range_count, Time dirty_time, RunId run_id);
  // Moves about `byte_limit` bytes from the start of `range` to the run. Returns where to continue.
  Task<std::string> FlushKeys(KeyRange range, size_t byte_limit, RunId run_id);
  void InstallFlushedExtents(ExtentList extents, const RangeSet& dropped_ranges, RunId run_id);
  Task<> RunCommits();
  Task<> CommitEdits();
  Task<> VerifyManifest();
  Task<> RunReclamation();

  TreeContext& context_;
  VersionStore& store_;
  Manifest manifest_;
  CommitReserve reserve_;

  // A state passes through these three in order.
  std::string latest_state_;
  std::string flushed_state_;
  std::string durable_state_;

  // When the first change that no flush covers was made.
  std::optional<Time> dirty_time_;
  // Whether RequestCheckpoint waits for the next flush, and for the running one.
  bool is_flush_requested_ = false;
  bool is_running_flush_requested_ = false;
  // One for each running FlushKeys.
  std::list<RangeSet> dropped_during_flushes_;
  // The calls of RequireFlushBeforeCommit, and those that precede `flushed_state_`.
  uint64_t required_flush_count_ = 0;
  uint64_t satisfied_flush_count_ = 0;
  bool has_uncommitted_flush_ = false;
  uint64_t manifest_bytes_;
  bool is_manifest_full_ = false;
  Time verification_time_;
  bool is_snapshot_requested_ = false;
  uint64_t manifest_damage_count_ = 0;
  bool is_reclaiming_ = false;
  uint64_t reclamation_count_ = 0;

  TaskScope scope_;
};

}  // namespace buftree::tree
