#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace buftree {

// Offsets, sizes and buffer addresses of every read and write are multiples of this.
constexpr size_t kIoAlignment = 4096;

constexpr uint64_t RoundUpToIoAlignment(uint64_t size) {
  return (size + kIoAlignment - 1) / kIoAlignment * kIoAlignment;
}

inline bool IsIoAligned(uint64_t offset, std::span<const char> buffer) {
  return (offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) % kIoAlignment == 0;
}

// A larger read or write is split into requests of this size, and each counts as one I/O.
constexpr size_t kMaxIoRequestBytes = size_t{1} << 20;

// Uninitialized memory for direct I/O. The size is rounded up to kIoAlignment.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size)
      : size_(RoundUpToIoAlignment(size)),
        data_(static_cast<char*>(std::aligned_alloc(kIoAlignment, size_))) {}

  char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  std::span<char> span() const { return {data(), size_}; }

 private:
  struct Deleter {
    void operator()(char* data) const { std::free(data); }
  };

  size_t size_ = 0;
  std::unique_ptr<char, Deleter> data_;
};

// On a capped disk, each class has a guaranteed share; see IoQueue. kRepair restores missing
// copies, and kMerge reads the input of a merge.
enum class IoPriority : uint8_t { kLog, kForeground, kBackground, kRepair, kMerge };

// What a request is counted as.
enum class IoPurpose : uint8_t {
  kMetadata,
  kLog,
  kFlush,
  kMerge,
  kSweep,
  kQuerySpill,
  kResultSpool,
  kBackfill,
  kExport,
  kScrub,
};
// Indexed by IoPurpose.
constexpr auto kIoPurposeNames =
    std::to_array<std::string_view>({"metadata", "log", "flush", "merge", "sweep", "query_spill",
                                     "result_spool", "backfill", "export", "scrub"});

struct IoTag {
  // NOLINTNEXTLINE(google-explicit-constructor): a priority alone describes a metadata request.
  constexpr IoTag(IoPriority request_priority, IoPurpose request_purpose = IoPurpose::kMetadata)
      : priority(request_priority), purpose(request_purpose) {}

  IoPriority priority;
  IoPurpose purpose;
};

struct IoVolume {
  uint64_t byte_count = 0;
  uint64_t request_count = 0;
};
// Indexed by IoPurpose.
using IoVolumes = std::array<IoVolume, kIoPurposeNames.size()>;

struct ReadRequest {
  uint64_t offset = 0;
  std::span<char> output;
};

constexpr size_t kMaxReadBatchSize = 128;

// An open file. Calls block, so they belong in Runtime::RunBlocking. Thread-safe.
class File {
 public:
  virtual ~File() = default;

  // Fills `output`. Returns a corruption error if the file ends first.
  virtual Status Read(uint64_t offset, std::span<char> output, IoTag tag) = 0;

  // As Read for each request, but they may run at once. After an error, all outputs are
  // unspecified. REQUIRES: there are at most kMaxReadBatchSize requests.
  virtual Status ReadBatch(std::span<const ReadRequest> requests, IoTag tag) {
    for (const auto& [offset, output] : requests) ARROW_RETURN_NOT_OK(Read(offset, output, tag));
    return Status::OK();
  }

  // Extends the file if necessary. Returns a disk-full error if space runs out. Until Sync
  // succeeds, a power loss may keep any subset of the written 4 KiB pages.
  virtual Status Write(uint64_t offset, std::span<const char> data, IoTag tag) = 0;

  // Makes earlier writes durable. After a failure their state is unknown and a retry proves
  // nothing: the caller must use Runtime::Crash.
  virtual Status Sync() = 0;

  // Reserves space so that the file has at least `size` bytes. New bytes read as zero.
  virtual Status Allocate(uint64_t size) = 0;

  // Returns a byte range to the file system. It then reads as zero.
  virtual Status PunchHole(uint64_t offset, uint64_t size) = 0;

  virtual Result<uint64_t> GetSize() = 0;
};

struct IoCounters {
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  // Time for which at least one request of that direction was waiting or running.
  uint64_t read_busy_microseconds = 0;
  uint64_t write_busy_microseconds = 0;
  // Identifies the oldest read, write, sync or allocation that the operating system has not
  // completed; 0 if there is none.
  uint64_t oldest_call_id = 0;
  IoVolumes reads_by_purpose{};
  IoVolumes writes_by_purpose{};
};

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
};

// One flat data directory. Creations, renames and removals are durable only after SyncDirectory.
// An open file stays readable after its removal. Thread-safe.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Creates an empty file, replacing any of that name.
  virtual Result<std::shared_ptr<File>> CreateFile(const std::string& name) = 0;
  virtual Result<std::shared_ptr<File>> OpenFile(const std::string& name) = 0;
  virtual Status RenameFile(const std::string& old_name, const std::string& new_name) = 0;
  virtual Status RemoveFile(const std::string& name) = 0;
  // Returns the names in ascending order.
  virtual Result<std::vector<std::string>> ListFiles() = 0;
  virtual Status SyncDirectory() = 0;

  // Neither call waits for other I/O, so the event loop may use them.
  virtual Result<DiskSpace> GetDiskSpace() = 0;
  virtual IoCounters GetCounters() const = 0;
};

}  // namespace buftree
