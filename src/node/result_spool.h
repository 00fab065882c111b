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
    uint64_t offset = 0;
    size_t size = 0;
    uint64_t checksum = 0;
  };

  // Empties any earlier spool. Blocks.
  static Result<ResultSpool> Open(Runtime& runtime, FileSystem& file_system);

  // Writes all of `chunks` with one request, or none of them.
  Task<Result<std::vector<Handle>>> WriteChunks(std::vector<Bytes> chunks);
  Task<Result<Bytes>> ReadChunk(Handle handle);
  Task<> FreeChunk(Handle handle);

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
