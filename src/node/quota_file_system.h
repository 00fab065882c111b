#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/task.h"
#include "io/file_system.h"

namespace buftree {

// Shows a limit that the free space omits, such as a user's quota or a lack of inodes, as a full
// disk. After a write has failed for lack of space that the file system reports as free,
// GetDiskSpace returns no available bytes until an allocation succeeds again.
class QuotaFileSystem final : public FileSystem {
 public:
  // Keeps the reference.
  explicit QuotaFileSystem(FileSystem& file_system) : file_system_(file_system) {}

  // While the limit is reached, tries once per second to allocate `byte_count` bytes.
  Task<> RunProbes(Runtime& runtime, uint64_t byte_count);

  Result<std::shared_ptr<File>> CreateFile(const std::string& name) override;
  Result<std::shared_ptr<File>> OpenFile(const std::string& name) override;
  Status RenameFile(const std::string& old_name, const std::string& new_name) override {
    return RecordWrite(file_system_.RenameFile(old_name, new_name), 0);
  }
  Status RemoveFile(const std::string& name) override { return file_system_.RemoveFile(name); }
  Result<std::vector<std::string>> ListFiles() override { return file_system_.ListFiles(); }
  Status SyncDirectory() override { return file_system_.SyncDirectory(); }
  Result<DiskSpace> GetDiskSpace() override;
  IoCounters GetCounters() const override { return file_system_.GetCounters(); }

 private:
  class QuotaFile;

  // Returns `status`, which is that of a call that needs at most `byte_count` bytes.
  Status RecordWrite(Status status, uint64_t byte_count);
  Status AllocateProbe(uint64_t byte_count);

  FileSystem& file_system_;
  std::atomic<bool> is_limit_reached_ = false;
};

}  // namespace buftree
