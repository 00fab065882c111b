#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/file_system.h"

namespace buftree::tree {

// Makes a checkpoint state durable on a full disk, by overwriting one of two allocated slots. Each
// state names the commit of the manifest that it follows, by a `commit_id`, so the next commit
// makes it obsolete. Calls block. Not thread-safe.
class StateFile {
 public:
  explicit StateFile(FileSystem& file_system) : file_system_(file_system) {}

  // Opens the file if it exists, and returns its latest state after `commit_id`. A damaged slot is
  // ignored, since an earlier state describes the same versions.
  Result<std::optional<std::string>> Recover(uint64_t commit_id);

  // Allocates slots for states of about `state_bytes`. REQUIRES: the stored states are obsolete.
  Status AllocateSlots(size_t state_bytes);

  // Returns a disk-full error if `state` does not fit a slot.
  Status WriteState(uint64_t commit_id, std::string_view state);

 private:
  FileSystem& file_system_;
  std::shared_ptr<File> file_;
  // As far as this process has allocated them.
  size_t slot_bytes_ = 0;
  // Of the latest state. Its parity is the index of its slot.
  uint64_t sequence_ = 0;
};

}  // namespace buftree::tree
