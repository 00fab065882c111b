#pragma once

#include <cstdint>
#include <memory>

#include "base/task.h"
#include "control/state.pb.h"
#include "io/file_system.h"
#include "node/local_replica.h"

namespace buftree {

// Syncs the node's position in the control log to the fence file whenever a term starts or the
// holder set changes. A log that lacks that position halts when the node registers with it. See
// control/holder_set.h.
class FenceWriter {
 public:
  // Reads the file, and blocks for that. A damaged one counts as absent.
  FenceWriter(Runtime& runtime, FileSystem& file_system, LocalReplica& local);

  // Returns the position in the file, with index 0 unless that is of `cluster_id`.
  wire::LogPosition GetPosition(uint64_t cluster_id) const;
  // The last entry whose position this process has synced, or 0.
  uint64_t fenced_index() const { return fenced_index_; }

 private:
  // Stored as it is in memory, which is little-endian, at the start of one page.
  struct Record {
    uint64_t cluster_id = 0;
    uint64_t recovery_count = 0;
    uint64_t index = 0;
    uint64_t term = 0;
    // Of the fields above.
    uint64_t checksum = 0;

    uint64_t ComputeChecksum() const;
  };

  Status ReadRecord();
  Status WriteRecord(const Record& record);
  Task<> SyncPositions();

  Runtime& runtime_;
  FileSystem& file_system_;
  LocalReplica& local_;
  // Null while there is no file.
  std::shared_ptr<File> file_;
  Record stored_;
  uint64_t fenced_index_ = 0;
  TaskScope scope_;
};

}  // namespace buftree
