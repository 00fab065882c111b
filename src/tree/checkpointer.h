#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/task.h"
#include "tree/manifest.h"
#include "tree/tree_context.h"
#include "tree/version_store.h"

namespace buftree::tree {

// Makes the tree durable: flushes the memory buffer as a run, commits edits to the manifest, and
// then returns the space that they released.
class Checkpointer {
 public:
  Checkpointer(TreeContext& context, VersionStore& store, Manifest manifest, std::string state);

  void SetState(std::string state);
  void RequestCheckpoint();
  const std::string& GetDurableState() const { return durable_state_; }

  // Each follows the corresponding change of the store.
  void RecordUpdates();
  void RecordDrop(const KeyRange& range);

  bool HasMemoryForUpdates() const;
  uint64_t GetManifestBytes() const { return manifest_bytes_; }

 private:
  size_t GetUpdateBudget() const;
  void MarkDirty();
  bool IsFlushDue() const;
  bool IsCommitDue() const;

  Task<> RunFlushes();
  Task<> FlushMemory();
  void InstallFlushedExtents(ExtentList extents, RunId run_id);
  Task<> RunCommits();
  Task<> CommitEdits();
  Task<> RunReclamation();

  TreeContext& context_;
  VersionStore& store_;
  Manifest manifest_;

  // A state passes through these three in order.
  std::string latest_state_;
  std::string flushed_state_;
  std::string durable_state_;

  // When the first change that no flush covers was made.
  std::optional<Time> dirty_time_;
  bool is_flush_requested_ = false;
  RangeSet dropped_during_flush_;
  // The number of drops that `flushed_state_` describes.
  uint64_t flushed_drop_count_ = 0;
  bool has_uncommitted_flush_ = false;
  uint64_t manifest_bytes_;

  TaskScope scope_;
};

}  // namespace buftree::tree
