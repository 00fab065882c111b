#pragma once

#include <cstdint>

#include "base/status.h"
#include "io/file_system.h"

namespace buftree::tree {

// Space is freed only by a commit to the manifest, which needs some itself. This file without
// contents keeps that space from other programs. Calls block. Not thread-safe.
class CommitReserve {
 public:
  // It takes `max_bytes`, or a hundredth of the disk if that is less.
  CommitReserve(FileSystem& file_system, uint64_t max_bytes)
      : file_system_(file_system), max_bytes_(max_bytes), is_complete_(max_bytes == 0) {}

  bool is_complete() const { return is_complete_; }

  // Allocates the missing space, as far as the disk has it.
  Status Refill();
  // Returns the space to the file system.
  Status Release();

 private:
  FileSystem& file_system_;
  const uint64_t max_bytes_;
  bool is_complete_;
};

}  // namespace buftree::tree
