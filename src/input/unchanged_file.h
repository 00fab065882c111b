#pragma once

#include <sys/stat.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include <arrow/io/file.h>

#include "base/status.h"
#include "input/read_checksums.h"

namespace buftree {

// Returns Invalid if the regular file `descriptor` has another inode, size or modification time
// than `original`, or another status change time although it is still at `path` with as many links.
// `path` is "-" for standard input, for which every status change counts. Otherwise returns the
// file's status.
Result<struct stat> CheckFileIsUnchanged(int descriptor, const struct stat& original,
                                         const std::string& path);

// One version of a regular file. It holds no file descriptor between reads, so that thousands of
// files need few. Thread-safe.
class UnchangedFile : public std::enable_shared_from_this<UnchangedFile> {
 public:
  UnchangedFile(std::string path, const struct stat& original);

  // Returns a handle for ReadAt, which fails once the file is modified. Concurrent readers share
  // the handle, and so continue with their version if the path is replaced.
  Result<std::shared_ptr<arrow::io::RandomAccessFile>> OpenContents();

 private:
  class Handle;

  // Takes `bytes`, whose read began at `verification_count`. A rename or a link can hide a write,
  // so after either, this verifies that everything read so far belongs to the current contents.
  Status CheckRead(arrow::io::ReadableFile& file, int64_t position, std::string_view bytes,
                   uint64_t verification_count);

  const std::string path_;
  const struct stat original_;
  std::mutex mutex_;
  std::weak_ptr<arrow::io::RandomAccessFile> open_handle_;
  ReadChecksums checksums_;
  std::pair<time_t, int64_t> verified_change_time_;
  // The number of changes of `verified_change_time_`.
  std::atomic<uint64_t> verification_count_ = 0;
};

}  // namespace buftree
