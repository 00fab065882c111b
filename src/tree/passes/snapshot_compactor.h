#pragma once

#include "base/key_range.h"
#include "base/task.h"
#include "tree/horizon.h"
#include "tree/storage/version_store.h"
#include "tree/tree_context.h"

namespace buftree::tree {

// Rewrites the parts of frozen snapshots that consist largely of versions which none of their
// readers sees. Those arise where merges ran before the freeze, as on the target of a backfill.
// Also rewrites the parts with range tombstones, once all of those take half of their memory.
class SnapshotCompactor {
 public:
  SnapshotCompactor(TreeContext& context, VersionStore& store)
      : context_(context), store_(store), scope_(context.runtime) {}

  // Starts a pass over at most the keys of one leaf-parent, if none runs and one is worthwhile.
  // Visits every extent of the snapshots.
  bool StartPass();

  bool is_running() const { return is_running_; }

 private:
  Task<> CompactRange(KeyRange range, StampInterval stamps);

  TreeContext& context_;
  VersionStore& store_;
  bool is_running_ = false;
  TaskScope scope_;
};

}  // namespace buftree::tree
