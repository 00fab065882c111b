#include "input/unchanged_file.h"

#include <tuple>

#include <arrow/io/file.h>

#include "base/bytes.h"
#include "os/files.h"

namespace buftree {
namespace {

auto GetVersion(const struct stat& file) {
  return std::tuple(file.st_dev, file.st_ino, file.st_size, file.st_mtim.tv_sec,
                    file.st_mtim.tv_nsec);
}

// A writer can restore the modification time, but not the status change time. A rename and a change
// of links also update that, and leave the contents alone.
bool HasUnexplainedStatusChange(const struct stat& current, const struct stat& original,
                                const std::string& path) {
  if (std::tie(current.st_ctim.tv_sec, current.st_ctim.tv_nsec) ==
          std::tie(original.st_ctim.tv_sec, original.st_ctim.tv_nsec) ||
      current.st_nlink != original.st_nlink) {
    return false;
  }
  struct stat named{};
  return path == "-" || (stat(path.c_str(), &named) == 0 && named.st_ino == original.st_ino);
}

// Checks the version after each read. A write updates the modification time before the contents.
class VersionCheckingFile final : public arrow::io::RandomAccessFile {
 public:
  VersionCheckingFile(std::shared_ptr<arrow::io::ReadableFile> file, const struct stat& original,
                      std::string path)
      : file_(std::move(file)), path_(std::move(path)), original_(original) {}

  Result<int64_t> ReadAt(int64_t position, int64_t size, void* output) override {
    return CheckRead(file_->ReadAt(position, size, output));
  }
  Result<Bytes> ReadAt(int64_t position, int64_t size) override {
    return CheckRead(file_->ReadAt(position, size));
  }
  Result<int64_t> Read(int64_t size, void* output) override {
    return CheckRead(file_->Read(size, output));
  }
  Result<Bytes> Read(int64_t size) override { return CheckRead(file_->Read(size)); }

  Result<int64_t> GetSize() override { return original_.st_size; }
  Status Seek(int64_t position) override { return file_->Seek(position); }
  Result<int64_t> Tell() const override { return file_->Tell(); }
  // The handle is shared, so only its destruction closes it.
  Status Close() override { return Status::OK(); }
  bool closed() const override { return false; }

 private:
  template <typename Value>
  Result<Value> CheckRead(Result<Value> result) const {
    ARROW_RETURN_NOT_OK(CheckFileIsUnchanged(file_->file_descriptor(), original_, path_));
    return result;
  }

  const std::shared_ptr<arrow::io::ReadableFile> file_;
  const std::string path_;
  const struct stat original_;
};

}  // namespace

Status CheckFileIsUnchanged(int descriptor, const struct stat& original, const std::string& path) {
  struct stat current{};
  if (fstat(descriptor, &current) != 0) return MakeSystemError("examine", "the input file");
  if (GetVersion(current) == GetVersion(original) &&
      !HasUnexplainedStatusChange(current, original, path)) {
    return Status::OK();
  }
  return Status::Invalid(
      "the file was modified or replaced while it was being read, or its attributes or links "
      "changed; repeat the command when its "
      "writer has finished");
}

Result<std::shared_ptr<arrow::io::RandomAccessFile>> UnchangedFile::OpenContents() {
  const std::scoped_lock lock(mutex_);
  if (auto handle = open_handle_.lock()) return handle;
  ARROW_ASSIGN_OR_RAISE(auto file, arrow::io::ReadableFile::Open(path_));
  ARROW_RETURN_NOT_OK(CheckFileIsUnchanged(file->file_descriptor(), original_, path_));
  const auto handle = std::make_shared<VersionCheckingFile>(std::move(file), original_, path_);
  open_handle_ = handle;
  return handle;
}

}  // namespace buftree
