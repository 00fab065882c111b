#pragma once

#include <sys/stat.h>

#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include <arrow/io/interfaces.h>

#include "base/status.h"

namespace buftree {

// Returns Invalid if the regular file `descriptor` has another inode, size or modification time
// than `original`, or another status change time although it is still at `path` with as many links.
// `path` is "-" for standard input.
Status CheckFileIsUnchanged(int descriptor, const struct stat& original, const std::string& path);

// One version of a regular file. It holds no file descriptor between reads, so that thousands of
// files need few. Thread-safe.
class UnchangedFile {
 public:
  UnchangedFile(std::string path, const struct stat& original)
      : path_(std::move(path)), original_(original) {}

  // Returns a handle for ReadAt, which fails once the file is modified. Concurrent readers share
  // the handle, and so continue with their version if the path is replaced.
  Result<std::shared_ptr<arrow::io::RandomAccessFile>> OpenContents();

 private:
  const std::string path_;
  const struct stat original_;
  std::mutex mutex_;
  std::weak_ptr<arrow::io::RandomAccessFile> open_handle_;
};

}  // namespace buftree
