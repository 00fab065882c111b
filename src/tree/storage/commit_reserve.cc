#include "tree/storage/commit_reserve.h"

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

namespace buftree::tree {
namespace {

constexpr const char* kFileName = "commit-reserve";
// A file system may need space of its own to punch a hole.
constexpr uint64_t kMinAvailableBytes = 4 * kIoAlignment;

Result<bool> HasReserveFile(FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(const std::vector<std::string> names, file_system.ListFiles());
  return std::ranges::contains(names, kFileName);
}

}  // namespace

Status CommitReserve::Refill() {
  ARROW_ASSIGN_OR_RAISE(const bool has_file, HasReserveFile(file_system_));
  ARROW_ASSIGN_OR_RAISE(const std::shared_ptr<File> file, has_file
                                                              ? file_system_.OpenFile(kFileName)
                                                              : file_system_.CreateFile(kFileName));
  ARROW_ASSIGN_OR_RAISE(const uint64_t size, file->GetSize());
  ARROW_ASSIGN_OR_RAISE(const DiskSpace space, file_system_.GetDiskSpace());
  const uint64_t full_size = std::min(max_bytes_, space.capacity_bytes / 100);
  const uint64_t new_size =
      std::min(full_size,
               size + space.available_bytes - std::min(space.available_bytes, kMinAvailableBytes));
  if (new_size != 0) ARROW_RETURN_NOT_OK(file->Allocate(new_size));
  is_complete_ = new_size == full_size;
  return Status::OK();
}

Status CommitReserve::Release() {
  ARROW_ASSIGN_OR_RAISE(const bool has_file, HasReserveFile(file_system_));
  if (!has_file) return Status::OK();
  is_complete_ = false;
  ARROW_RETURN_NOT_OK(file_system_.RemoveFile(kFileName));
  // A journaling file system reuses the blocks only after the removal is durable.
  return file_system_.SyncDirectory();
}

}  // namespace buftree::tree
