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

std::pair<time_t, int64_t> GetStatusChangeTime(const struct stat& file) {
  return {file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
}

// A writer can restore the modification time, but not the status change time. A rename and a change
// of links also update that, and leave the contents alone.
bool HasUnexplainedStatusChange(const struct stat& current, const struct stat& original,
                                const std::string& path) {
  if (GetStatusChangeTime(current) == GetStatusChangeTime(original)) return false;
  struct stat named{};
  return path == "-" || (current.st_nlink == original.st_nlink && stat(path.c_str(), &named) == 0 &&
                         named.st_ino == original.st_ino);
}

Status MakeModificationError() {
  return Status::Invalid(
      "the file was modified or replaced while it was being read, or its attributes or links "
      "changed; repeat the command when its writer has finished");
}

}  // namespace

// Checks the version after each read. A write updates the file's times before the contents.
class UnchangedFile::Handle final : public arrow::io::RandomAccessFile {
 public:
  Handle(std::shared_ptr<arrow::io::ReadableFile> file, std::shared_ptr<UnchangedFile> version)
      : file_(std::move(file)), version_(std::move(version)) {}

  Result<int64_t> ReadAt(int64_t position, int64_t size, void* output) override {
    const uint64_t verification_count = version_->verification_count_;
    ARROW_ASSIGN_OR_RAISE(size, file_->ReadAt(position, size, output));
    const std::string_view bytes(static_cast<const char*>(output), size);
    ARROW_RETURN_NOT_OK(version_->CheckRead(*file_, position, bytes, verification_count));
    return size;
  }
  Result<Bytes> ReadAt(int64_t position, int64_t size) override {
    const uint64_t verification_count = version_->verification_count_;
    ARROW_ASSIGN_OR_RAISE(Bytes bytes, file_->ReadAt(position, size));
    ARROW_RETURN_NOT_OK(
        version_->CheckRead(*file_, position, ViewBytes(bytes), verification_count));
    return bytes;
  }

  // The handle is shared, so it has no position.
  Result<int64_t> Read(int64_t, void*) override { return MakePositionError(); }
  Result<Bytes> Read(int64_t) override { return MakePositionError(); }
  Status Seek(int64_t) override { return MakePositionError(); }
  Result<int64_t> Tell() const override { return MakePositionError(); }

  Result<int64_t> GetSize() override { return version_->original_.st_size; }
  // Only its destruction closes it.
  Status Close() override { return Status::OK(); }
  bool closed() const override { return false; }

 private:
  static Status MakePositionError() {
    return Status::NotImplemented("an input file supports only ReadAt");
  }

  const std::shared_ptr<arrow::io::ReadableFile> file_;
  const std::shared_ptr<UnchangedFile> version_;
};

Result<struct stat> CheckFileIsUnchanged(int descriptor, const struct stat& original,
                                         const std::string& path) {
  struct stat current{};
  if (fstat(descriptor, &current) != 0) return MakeSystemError("examine", "the input file");
  if (GetVersion(current) == GetVersion(original) &&
      !HasUnexplainedStatusChange(current, original, path)) {
    return current;
  }
  return MakeModificationError();
}

UnchangedFile::UnchangedFile(std::string path, const struct stat& original)
    : path_(std::move(path)),
      original_(original),
      verified_change_time_(GetStatusChangeTime(original)) {}

Result<std::shared_ptr<arrow::io::RandomAccessFile>> UnchangedFile::OpenContents() {
  const std::scoped_lock lock(mutex_);
  if (auto handle = open_handle_.lock()) return handle;
  ARROW_ASSIGN_OR_RAISE(auto file, arrow::io::ReadableFile::Open(path_));
  ARROW_RETURN_NOT_OK(CheckFileIsUnchanged(file->file_descriptor(), original_, path_));
  const auto handle = std::make_shared<Handle>(std::move(file), shared_from_this());
  open_handle_ = handle;
  return handle;
}

Status UnchangedFile::CheckRead(arrow::io::ReadableFile& file, int64_t position,
                                std::string_view bytes, uint64_t verification_count) {
  const std::scoped_lock lock(mutex_);
  checksums_.AddRead(position, bytes);
  // A verification that ended during this read has not covered it.
  for (bool is_verified = verification_count == verification_count_;; is_verified = true) {
    ARROW_ASSIGN_OR_RAISE(const struct stat current,
                          CheckFileIsUnchanged(file.file_descriptor(), original_, path_));
    if (is_verified && GetStatusChangeTime(current) == verified_change_time_) return Status::OK();
    ARROW_ASSIGN_OR_RAISE(const bool is_equal, checksums_.MatchesFile(file));
    if (!is_equal) return MakeModificationError();
    if (verified_change_time_ != GetStatusChangeTime(current)) ++verification_count_;
    verified_change_time_ = GetStatusChangeTime(current);
  }
}

}  // namespace buftree
