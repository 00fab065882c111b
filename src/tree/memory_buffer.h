#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <string_view>

#include "tree/run.h"
#include "tree/tree_limits.h"

namespace buftree::tree {

// The updates that have not been flushed: compressed resident runs, and the latest entries
// uncompressed and unsorted.
class MemoryBuffer {
 public:
  explicit MemoryBuffer(const TreeLimits& limits) : limits_(limits) {}

  void AddEntries(std::string_view packed);

  // Turns the uncompressed entries into a resident run.
  void SealEntries();

  // Removes `range` from the runs up to `last_id`.
  void RemoveFromRuns(const KeyRange& range, RunId last_id);
  void DropRange(const KeyRange& range);

  // Later runs have higher ids.
  const RunMap& runs() const { return runs_; }
  RunId last_run_id() const { return last_run_id_; }

  std::string CopyUnsealedEntries(const KeyRange& range) const;
  Stamp GetMinStamp() const;
  size_t GetMemoryBytes() const { return run_bytes_ + unsealed_.size(); }

 private:
  const TreeLimits& limits_;
  RunMap runs_;
  RunId last_run_id_ = 0;
  size_t run_bytes_ = 0;
  std::string unsealed_;
  Stamp min_unsealed_stamp_ = kMaxStamp;
  std::map<RunId, Stamp> min_run_stamps_;
};

// Returns the memory that a resident run occupies, with that of a cursor over it.
size_t GetResidentBytes(const Run& run, const TreeLimits& limits);

}  // namespace buftree::tree
