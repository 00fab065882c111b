#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/task.h"
#include "io/file_system.h"

namespace buftree {

// Shows a limit that the free space omits, such as a user's quota or a lack of inodes, as the size
// of the disk. After a write has failed for lack of space that the file system reports as free,
// GetDiskSpace returns no available bytes until trial allocations have measured the limit.
class QuotaFileSystem final : public FileSystem {
 public:
  // Keeps the reference.
  explicit QuotaFileSystem(FileSystem& file_system) : file_system_(file_system) {}

  // Measures the limit after each failed write, and periodically until twice the bytes that were
  // used below it and `margin_bytes` fit. `get_used_bytes` may omit files of constant size.
  Task<> RunProbes(Runtime& runtime, uint64_t margin_bytes,
                   std::function<uint64_t()> get_used_bytes);

  // Returns UINT64_MAX if no limit is known.
  uint64_t limit_bytes() const { return limit_bytes_; }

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
  // Like RecordWrite, but repeats `write` if a probe may have taken its space.
  template <typename Write>
  Status RunWrite(const Write& write, uint64_t byte_count);
  uint64_t GetRemainingBytes() const;
  Status AllocateProbe(uint64_t byte_count);
  // Returns the bytes that fit below the limit, UINT64_MAX if `ample_bytes` do, and nothing if the
  // probes show no change or a full file system.
  std::optional<uint64_t> MeasureRemainingBytes(uint64_t ample_bytes);
  void SetLimit(uint64_t limit_bytes);

  FileSystem& file_system_;
  std::mutex probe_mutex_;
  std::atomic<bool> is_limit_reached_ = false;
  std::atomic<uint64_t> limit_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> used_bytes_ = 0;
};

}  // namespace buftree
