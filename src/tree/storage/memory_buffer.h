#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <string>
#include <string_view>

#include "tree/storage/run.h"
#include "tree/tree_context.h"

namespace buftree::tree {

// The updates that have not been flushed: compressed resident runs, and the latest entries
// uncompressed and unsorted. Workers turn those into runs, or the event loop if all are busy.
class MemoryBuffer {
 public:
  explicit MemoryBuffer(TreeContext& context)
      : context_(context), limits_(context.limits), scope_(context.runtime) {}

  void AddEntries(std::string_view packed);

  // Returns once all entries that were added before the call are in runs.
  Task<> SealEntries();

  // Removes `range` from the runs up to `last_id`, whose entries in it a flush has written.
  void RemoveFlushedEntries(const KeyRange& range, RunId last_id);
  void DropRange(const KeyRange& range);

  // Runs of later entries have higher ids. Workers finish in any order, so some ids may be missing.
  const RunMap& runs() const { return runs_; }
  // Returns the highest id up to which no run is missing. Only those runs may be flushed: a crash
  // must not keep a version that a backfill added after a newer one that is lost.
  RunId GetLastFlushableRunId() const;

  std::string CopyUnsealedEntries(const KeyRange& range) const;
  Stamp GetMinStamp() const;
  size_t GetMemoryBytes() const;

 private:
  // Uncompressed entries that a worker is reading.
  struct SealingBatch {
    RunId run_id;
    std::string packed;
    Stamp min_stamp;
    RangeSet dropped_ranges;
  };

  void StartSeal();
  Task<> SealBatch(SealingBatch& batch);
  void AddRun(RunId id, Run run, Stamp min_stamp);
  void RemoveFromRuns(const KeyRange& range, RunId last_id);

  TreeContext& context_;
  const TreeLimits& limits_;
  RunMap runs_;
  RunId last_run_id_ = 0;
  RunId last_flushed_run_id_ = 0;
  size_t run_bytes_ = 0;
  std::string unsealed_;
  Stamp min_unsealed_stamp_ = kMaxStamp;
  std::map<RunId, Stamp> min_run_stamps_;
  std::list<SealingBatch> batches_;  // By ascending run_id.
  TaskScope scope_;
};

// Returns the memory that a resident run occupies, with that of a cursor over it.
size_t GetResidentBytes(const Run& run, const TreeLimits& limits);

}  // namespace buftree::tree
