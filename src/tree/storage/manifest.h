#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/file_system.h"
#include "tree/storage/data_file.h"
#include "tree/storage/frozen_snapshots.h"
#include "tree/storage/generations.h"
#include "tree/storage/run.h"
#include "tree/storage/set_aside_runs.h"
#include "tree/storage/state_file.h"

namespace buftree::tree {

struct Checkpoint {
  std::string state;
  Horizon horizon{0};
  // The next process must verify all blocks, because damage is not recorded otherwise.
  bool needs_verification = false;
  // See DataFile::GetOutdatedGranuleOffset.
  std::optional<uint64_t> outdated_granule_offset;
  // See BufferTree::GetUncomparedRanges. Unset in a checkpoint from before version 0.4.0.
  std::optional<RangeSet> uncompared_ranges;
};

// Turns a disk-full error into a plain one. After a failed sync, a retry proves nothing.
inline Status ForbidRetry(const Status& status) {
  return IsDiskFull(status) ? Status::IOError(status.message()) : status;
}

// The durable description of all runs: a log of edits, which a snapshot replaces when it has grown.
// Calls block. After a disk-full error nothing has changed; any other error of a write requires
// Runtime::Crash. Not thread-safe.
class Manifest {
 public:
  struct Contents {
    std::shared_ptr<DataFile> data_file;
    RunMap runs;
    Generations generations;
    SetAsideRuns set_aside_runs;
    FrozenSnapshots frozen_snapshots;
    Checkpoint checkpoint;
  };

  explicit Manifest(FileSystem& file_system)
      : file_system_(file_system), state_file_(file_system) {}

  // Reads the manifest and opens the data file, or creates both.
  Result<Contents> Recover();

  // Makes the edits and the checkpoint durable together.
  // REQUIRES: the blocks of the added extents are durable.
  Status Append(std::span<const RunEdit> edits, const Checkpoint& checkpoint);

  // As Append, but replaces all earlier contents.
  Status WriteSnapshot(const RunMap& runs, const Generations& generations,
                       const SetAsideRuns& set_aside_runs, const FrozenSnapshots& frozen_snapshots,
                       const Checkpoint& checkpoint);

  // Replaces only the state of the last checkpoint. After AllocateStateSlots, that needs no space.
  Status ReplaceState(std::string_view state) { return state_file_.WriteState(commit_id_, state); }
  // REQUIRES: no ReplaceState has followed the last Append or WriteSnapshot of this process.
  Status AllocateStateSlots(size_t state_bytes) { return state_file_.AllocateSlots(state_bytes); }

  // Reads the file as Recover would. Returns a corruption error if it is damaged, outdated or
  // missing, which WriteSnapshot repairs, and an I/O error if the data file is missing.
  Status Verify() const;

  uint64_t GetSize() const { return size_; }

 private:
  // Follows each change of `size_`.
  void RecordCommit(const Checkpoint& checkpoint);

  FileSystem& file_system_;
  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
  StateFile state_file_;
  // A hash of `size_` and of the state in the manifest.
  uint64_t commit_id_ = 0;
};

}  // namespace buftree::tree
