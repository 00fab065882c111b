#pragma once

#include <cstdint>
#include <memory>
#include <string>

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

  // Returns the position that a log of `cluster_id` in `term` must contain, with index 0 if there
  // is none. A term that the node has not seen serving may be of an old copy, and fences only
  // earlier terms.
  wire::LogPosition GetPosition(uint64_t cluster_id, uint64_t term = UINT64_MAX) const;
  // The last entry whose position this process has synced, or 0.
  uint64_t fenced_index() const { return fenced_index_; }
  // Makes every log that lacks the node's current position halt. Needs no free disk space.
  Task<Status> SyncCurrentPosition();

 private:
  struct Position {
    uint64_t recovery_count = 0;
    uint64_t index = 0;
    uint64_t term = 0;

    bool operator==(const Position&) const = default;
  };

  // Stored as it is in memory, which is little-endian, at the start of one page.
  struct Record {
    uint64_t cluster_id = 0;
    Position latest;
    // The latest one at which the log was serving.
    Position served;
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
  // Ends with the record in hexadecimal if the disk had no space for the page.
  std::string file_name_;
  Record stored_;
  uint64_t requested_index_ = 0;
  uint64_t fenced_index_ = 0;
  TaskScope scope_;
};

}  // namespace buftree
