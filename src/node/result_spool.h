#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/offload_queue.h"
#include "base/task.h"
#include "io/file_system.h"

namespace buftree {

// Scratch storage for result chunks that a client is slow to take. It does not survive a restart,
// because results can be computed again.
class ResultSpool {
 public:
  struct Handle {
    // Returns whether this chunk directly follows `previous` in the same group.
    bool Follows(const Handle& previous) const {
      return !previous.is_last && previous.offset + previous.size == offset;
    }

    uint64_t offset = 0;
    size_t size = 0;
    uint64_t checksum = 0;
    // Of its group.
    bool is_last = false;
  };

  // Empties any earlier spool. Blocks.
  static Result<ResultSpool> Open(Runtime& runtime, FileSystem& file_system);

  // Writes all chunks with one request, or none of them, and returns their handles in order. The
  // chunks of a group share pages, so they must be freed in order.
  Task<Result<std::vector<Handle>>> WriteChunks(std::vector<std::vector<Bytes>> groups);
  // These make one request for each sequence of `handles` that follow each other.
  Task<Result<std::vector<Bytes>>> ReadChunks(std::vector<Handle> handles);
  Task<> FreeChunks(std::vector<Handle> handles);

  uint64_t byte_count() const { return byte_count_; }

 private:
  ResultSpool(Runtime& runtime, std::shared_ptr<File> file)
      : runtime_(runtime), file_(std::move(file)) {}

  Runtime& runtime_;
  std::shared_ptr<File> file_;
  OffloadQueue reads_{runtime_, /*max_running_count=*/4};
  OffloadQueue hole_punches_{runtime_, /*max_running_count=*/1};
  uint64_t end_offset_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace buftree
