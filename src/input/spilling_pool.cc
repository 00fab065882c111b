#include "input/spilling_pool.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <functional>
#include <system_error>
#include <utility>

#include "base/bytes.h"
#include "os/files.h"
#include "os/local_file.h"

namespace buftree {
namespace {

constexpr int64_t kMinMappingBytes = 64 * kKiB;
constexpr std::chrono::milliseconds kPageReleaseInterval(5);

}  // namespace

SpillingPool::SpillingPool(uint64_t max_heap_bytes, std::filesystem::path directory)
    : max_heap_bytes_(max_heap_bytes), directory_(std::move(directory)) {}

Status SpillingPool::Allocate(int64_t size, int64_t alignment, uint8_t** output) {
  if (size < kMinMappingBytes ||
      static_cast<uint64_t>(size) + heap_.bytes_allocated() <= max_heap_bytes_) {
    return heap_.Allocate(size, alignment, output);
  }
  const Status status = MapTemporaryFile(size).Value(output);
  if (!status.ok()) {
    return status.WithMessage("a buffer of ", size,
                              " bytes needs a temporary file: ", status.message());
  }
  const std::scoped_lock lock(mutex_);
  mapping_sizes_.emplace(*output, size);
  if (!page_releaser_.joinable()) {
    page_releaser_ = std::jthread(std::bind_front(&SpillingPool::RunPageReleaser, this));
  }
  mapping_added_.notify_all();
  return Status::OK();
}

Status SpillingPool::Reallocate(int64_t old_size, int64_t new_size, int64_t alignment,
                                uint8_t** buffer) {
  uint8_t* new_buffer = nullptr;
  ARROW_RETURN_NOT_OK(Allocate(new_size, alignment, &new_buffer));
  std::memcpy(new_buffer, *buffer, std::min(old_size, new_size));
  Free(std::exchange(*buffer, new_buffer), old_size, alignment);
  return Status::OK();
}

void SpillingPool::Free(uint8_t* buffer, int64_t size, int64_t alignment) {
  std::unique_lock lock(mutex_);
  const bool is_mapping = mapping_sizes_.erase(buffer) > 0;
  lock.unlock();
  if (is_mapping) {
    munmap(buffer, size);
  } else {
    heap_.Free(buffer, size, alignment);
  }
}

Result<uint8_t*> SpillingPool::MapTemporaryFile(int64_t size) const {
  std::error_code error;
  const std::filesystem::path directory =
      directory_.empty() ? std::filesystem::temp_directory_path(error) : directory_;
  if (error) return Status::Invalid("cannot use $TMPDIR: ", error.message());
  ARROW_RETURN_NOT_OK(PrepareOutputDirectory(directory));
  ARROW_ASSIGN_OR_RAISE(const AnonymousFile file, AnonymousFile::Create(directory));
  const int descriptor = file.input->file_descriptor();
  // A write to a mapping could report a full disk only by SIGBUS. A size from a damaged file must
  // not take the whole disk, even briefly.
  errno = std::cmp_greater(size, std::filesystem::space(directory, error).available / 4 * 3)
              ? ENOSPC
              : posix_fallocate(descriptor, 0, size);
  if (errno != 0) return MakeSystemError("allocate space in", directory);
  void* const mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) return MakeSystemError("map a file in", directory);
  return static_cast<uint8_t*>(mapping);
}

// The pages keep their contents in the page cache, and no longer count as resident.
void SpillingPool::RunPageReleaser(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (mapping_added_.wait(lock, stop, [&] { return !mapping_sizes_.empty(); }) &&
         !stop.stop_requested()) {
    for (const auto& [mapping, size] : mapping_sizes_) madvise(mapping, size, MADV_DONTNEED);
    lock.unlock();
    std::this_thread::sleep_for(kPageReleaseInterval);
    lock.lock();
  }
}

}  // namespace buftree
