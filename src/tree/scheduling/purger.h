#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "base/task.h"
#include "tree/passes/merger.h"
#include "tree/purge_step.h"
#include "tree/scheduling/dispatcher.h"
#include "tree/storage/checkpointer.h"
#include "tree/storage/version_store.h"

namespace buftree::tree {

// Carries out BufferTree::PurgeVersions, with one merge at a time for each call. See
// journal/purge.md.
class Purger {
 public:
  // Keeps the references.
  Purger(TreeContext& context, VersionStore& store, Checkpointer& checkpointer, Merger& merger,
         Dispatcher& dispatcher)
      : context_(context),
        store_(store),
        checkpointer_(checkpointer),
        merger_(merger),
        dispatcher_(dispatcher) {}

  Task<> PurgeVersions(RangeSet ranges, Stamp end_stamp, PurgeStep& step);

 private:
  using WriteNumbers = std::set<uint64_t>;

  // Leaves no extent in `ranges` that has a deleted or replaced version below `end_stamp`.
  Task<> MergeIntoLeaves(RangeSet ranges, Stamp end_stamp, PurgeStep& step);
  // Waits until no other extent has the pages of such versions, and rewrites those in the runs.
  Task<> ReleaseExtents(const RangeSet& ranges, PurgeStep& step);
  // Returns a merge that rewrites an extent with one of `write_numbers`, and nothing else.
  std::optional<MergePlan> PlanRewrite(const WriteNumbers& write_numbers) const;
  PurgeStep FindRetainer(const WriteNumbers& write_numbers) const;

  TreeContext& context_;
  VersionStore& store_;
  Checkpointer& checkpointer_;
  Merger& merger_;
  Dispatcher& dispatcher_;
};

}  // namespace buftree::tree
