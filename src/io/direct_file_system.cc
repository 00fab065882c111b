#include "io/direct_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <list>
#include <mutex>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "io/async_reader.h"
#include "io/io_scheduler.h"
#include "os/files.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLockFileName = "LOCK";
constexpr mode_t kFileMode = 0600;

// For calls that need disk space and may be repeated. A sync is not one of them.
Status MakeWriteError(std::string_view operation, const fs::path& path, int error_number = errno) {
  const Status status = MakeSystemError(operation, path, error_number);
  return error_number == ENOSPC || error_number == EDQUOT ? MakeDiskFull(status.message()) : status;
}

Result<Descriptor> OpenDirect(const fs::path& path, int flags) {
  const int number =
      TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_RDWR | O_DIRECT | O_CLOEXEC, kFileMode));
  if (number >= 0) return Descriptor(number);
  if (errno == EINVAL) {
    return Status::IOError("the file system of ", path.parent_path().string(),
                           " does not support O_DIRECT; use a directory on ext4 or XFS");
  }
  return MakeWriteError("open", path);
}

// The system calls that wait for the disk. Thread-safe.
class RunningCalls {
 public:
  // Repeats `call` after EINTR. Returns its result, and keeps its errno.
  template <typename Call>
  auto RunCall(Call call) {
    std::unique_lock lock(mutex_);
    const auto entry = ids_.insert(ids_.end(), ++last_id_);
    lock.unlock();
    const auto result = TEMP_FAILURE_RETRY(call());
    const int error_number = errno;
    lock.lock();
    ids_.erase(entry);
    lock.unlock();
    errno = error_number;
    return result;
  }

  uint64_t GetOldestId() const {
    const std::scoped_lock lock(mutex_);
    return ids_.empty() ? 0 : ids_.front();
  }

 private:
  mutable std::mutex mutex_;
  std::list<uint64_t> ids_;
  uint64_t last_id_ = 0;
};

struct Schedulers {
  IoScheduler read;
  IoScheduler write;
  RunningCalls calls;
  AsyncReader async_reader;
};

class DirectFile final : public File {
 public:
  DirectFile(Descriptor descriptor, fs::path path, Schedulers& schedulers)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), schedulers_(schedulers) {}

  Status Read(uint64_t offset, std::span<char> output, IoTag tag) override {
    return Transfer(pread, "read", schedulers_.read, offset, output, tag);
  }

  Status ReadBatch(std::span<const ReadRequest> requests, IoTag tag) override {
    const auto needs_split = [](const ReadRequest& request) {
      return request.output.size() > kMaxIoRequestBytes;
    };
    if (requests.size() == 1 || std::ranges::any_of(requests, needs_split)) {
      return File::ReadBatch(requests, tag);
    }
    for (const auto& [offset, output] : requests) {
      BUFTREE_CHECK(IsIoAligned(offset, output));
      schedulers_.read.BeginRequest(output.size(), tag);
    }
    std::vector<bool> is_filled;
    schedulers_.calls.RunCall([&] {
      is_filled = schedulers_.async_reader.ReadAll(descriptor_.get(), requests);
      return 0;
    });
    for (size_t count = 0; count < requests.size(); ++count) schedulers_.read.EndRequest();
    // Read also reports the errors.
    for (size_t index = 0; index < requests.size(); ++index) {
      if (!is_filled[index]) {
        ARROW_RETURN_NOT_OK(Read(requests[index].offset, requests[index].output, tag));
      }
    }
    return Status::OK();
  }

  Status Write(uint64_t offset, std::span<const char> data, IoTag tag) override {
    return Transfer(pwrite, "write", schedulers_.write, offset, data, tag);
  }

  Status Sync() override {
    if (schedulers_.calls.RunCall([this] { return fdatasync(descriptor_.get()); }) != 0)
      return MakeSystemError("sync", path_);
    return Status::OK();
  }

  Status Allocate(uint64_t size) override {
    return ChangeAllocation(0, "allocate space for", 0, RoundUpToIoAlignment(size));
  }

  Status PunchHole(uint64_t offset, uint64_t size) override {
    return ChangeAllocation(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, "punch a hole in", offset,
                            size);
  }

  Result<uint64_t> GetSize() override {
    struct stat attributes{};
    if (fstat(descriptor_.get(), &attributes) != 0)
      return MakeSystemError("get the size of", path_);
    return attributes.st_size;
  }

 private:
  template <typename SystemCall, typename Byte>
  Status Transfer(SystemCall system_call, std::string_view operation, IoScheduler& scheduler,
                  uint64_t offset, std::span<Byte> buffer, IoTag tag) {
    BUFTREE_CHECK(IsIoAligned(offset, buffer));
    while (!buffer.empty()) {
      const size_t size = std::min(buffer.size(), kMaxIoRequestBytes);
      scheduler.BeginRequest(size, tag);
      const ssize_t result = schedulers_.calls.RunCall([&] {
        return system_call(descriptor_.get(), buffer.data(), size, static_cast<off_t>(offset));
      });
      const int error_number = errno;
      scheduler.EndRequest();
      if (result < 0) return MakeWriteError(operation, path_, error_number);
      // The next request must be aligned too, so it repeats a partly transferred page.
      const size_t transferred_bytes = result - result % kIoAlignment;
      if (transferred_bytes == 0) return MakeShortTransferError(std::is_const_v<Byte>, offset);
      offset += transferred_bytes;
      buffer = buffer.subspan(transferred_bytes);
    }
    return Status::OK();
  }

  Status MakeShortTransferError(bool is_write, uint64_t offset) const {
    if (is_write) return MakeWriteError("write", path_, ENOSPC);
    return MakeCorruption(path_.string(), " ends before offset ", offset + kIoAlignment);
  }

  Status ChangeAllocation(int mode, std::string_view operation, uint64_t offset, uint64_t size) {
    if (size == 0) return Status::OK();
    const auto result = schedulers_.calls.RunCall([&] {
      return fallocate(descriptor_.get(), mode, static_cast<off_t>(offset),
                       static_cast<off_t>(size));
    });
    return result == 0 ? Status::OK() : MakeWriteError(operation, path_);
  }

  const Descriptor descriptor_;
  const fs::path path_;
  Schedulers& schedulers_;
};

class DirectFileSystem final : public FileSystem {
 public:
  DirectFileSystem(fs::path path, Descriptor directory, Descriptor lock, const DiskLimits& limits)
      : path_(std::move(path)),
        directory_(std::move(directory)),
        lock_(std::move(lock)),
        schedulers_{IoScheduler(limits.read), IoScheduler(limits.write)} {}

  Result<std::shared_ptr<File>> CreateFile(const std::string& name) override {
    // Truncation would destroy the contents that an open handle of the old file still reads.
    const fs::path path = GetPath(name);
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return MakeSystemError("replace", path);
    return OpenPath(path, O_CREAT | O_EXCL);
  }

  Result<std::shared_ptr<File>> OpenFile(const std::string& name) override {
    return OpenPath(GetPath(name), 0);
  }

  Status RenameFile(const std::string& old_name, const std::string& new_name) override {
    const fs::path old_path = GetPath(old_name);
    const fs::path new_path = GetPath(new_name);
    if (rename(old_path.c_str(), new_path.c_str()) != 0) return MakeWriteError("rename", old_path);
    return Status::OK();
  }

  Status RemoveFile(const std::string& name) override {
    const fs::path path = GetPath(name);
    return unlink(path.c_str()) == 0 ? Status::OK() : MakeSystemError("remove", path);
  }

  Result<std::vector<std::string>> ListFiles() override {
    ARROW_ASSIGN_OR_RAISE(std::vector<std::string> names, ListDirectory(path_));
    std::erase_if(names, [&](const std::string& name) {
      std::error_code ignored_error;
      return name == kLockFileName || fs::is_directory(path_ / name, ignored_error);
    });
    return names;
  }

  Status SyncDirectory() override {
    // Unlike a new descriptor, this one needs no free slot, and reports every error since it was
    // opened.
    if (schedulers_.calls.RunCall([this] { return fsync(directory_.get()); }) != 0) {
      return MakeSystemError("sync", path_);
    }
    return Status::OK();
  }

  Result<DiskSpace> GetDiskSpace() override {
    struct statvfs usage{};
    if (fstatvfs(directory_.get(), &usage) != 0)
      return MakeSystemError("get the free space of", path_);
    return DiskSpace{usage.f_blocks * usage.f_frsize, usage.f_bavail * usage.f_frsize};
  }

  IoCounters GetCounters() const override {
    const IoScheduler::Counters read = schedulers_.read.GetCounters();
    const IoScheduler::Counters write = schedulers_.write.GetCounters();
    return {.read_bytes = read.byte_count,
            .written_bytes = write.byte_count,
            .read_count = read.request_count,
            .write_count = write.request_count,
            .read_busy_microseconds = read.busy_microseconds,
            .write_busy_microseconds = write.busy_microseconds,
            .oldest_call_id = schedulers_.calls.GetOldestId(),
            .reads_by_purpose = read.volumes,
            .writes_by_purpose = write.volumes};
  }

 private:
  fs::path GetPath(const std::string& name) const {
    BUFTREE_CHECK(!name.empty() && !name.contains('/') && name != kLockFileName);
    return path_ / name;
  }

  Result<std::shared_ptr<File>> OpenPath(const fs::path& path, int flags) {
    ARROW_ASSIGN_OR_RAISE(Descriptor descriptor, OpenDirect(path, flags));
    return std::make_shared<DirectFile>(std::move(descriptor), path, schedulers_);
  }

  const fs::path path_;
  const Descriptor directory_;
  const Descriptor lock_;
  Schedulers schedulers_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> OpenDirectFileSystem(const std::string& directory,
                                                         const DiskLimits& limits) {
  std::error_code error;
  const fs::path path = fs::absolute(directory, error).lexically_normal();
  if (error) return MakeSystemError("resolve the data directory", directory, error.value());
  ARROW_RETURN_NOT_OK(CreatePrivateDirectory(path));
  ARROW_ASSIGN_OR_RAISE(Descriptor descriptor, OpenDescriptor(path, O_DIRECTORY));
  ARROW_ASSIGN_OR_RAISE(Descriptor lock, OpenDirect(path / kLockFileName, O_CREAT));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeSystemError("lock", path);
    return Status::IOError("the data directory ", path.string(), " is in use by another process");
  }
  return std::make_unique<DirectFileSystem>(path, std::move(descriptor), std::move(lock), limits);
}

}  // namespace buftree
