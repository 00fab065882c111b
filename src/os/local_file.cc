#include "os/local_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <format>
#include <random>
#include <string>

#include "os/files.h"

namespace buftree {

Status PrepareOutputDirectory(const std::filesystem::path& directory) {
  Status status = CreateDirectory(directory, std::filesystem::perms::all);
  if (status.ok() && access(directory.c_str(), W_OK | X_OK) != 0) {
    status = MakeSystemError("write to directory", directory);
  }
  return status.ok() ? status : Status::Invalid(status.message());
}

Result<AnonymousFile> AnonymousFile::Create(const std::filesystem::path& directory) {
  int descriptor = open((directory / ".").c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  // NFS and most FUSE mounts lack O_TMPFILE. There a signal before the unlink leaves an empty file.
  if (descriptor < 0 && errno == EOPNOTSUPP) {
    std::string path = directory / ".buftree-XXXXXX";
    descriptor = mkostemp(path.data(), O_CLOEXEC);
    if (descriptor >= 0) unlink(path.c_str());
  }
  if (descriptor < 0) return MakeSystemError("create a temporary file in", directory);
  AnonymousFile file;
  ARROW_ASSIGN_OR_RAISE(file.output, arrow::io::FileOutputStream::Open(descriptor));
  ARROW_ASSIGN_OR_RAISE(file.input,
                        arrow::io::ReadableFile::Open(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)));
  return file;
}

Result<std::unique_ptr<AtomicFile>> AtomicFile::Create(const std::filesystem::path& path) {
  std::unique_ptr<AtomicFile> file(new AtomicFile());
  file->path_ = std::filesystem::absolute(path);
  file->temporary_path_ =
      file->path_.parent_path() /
      std::format(".{}.{:08x}.tmp", path.filename().string(), std::random_device()());
  ARROW_ASSIGN_OR_RAISE(file->output_, arrow::io::FileOutputStream::Open(file->temporary_path_));
  return file;
}

AtomicFile::~AtomicFile() {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

Status AtomicFile::Commit() {
  ARROW_RETURN_NOT_OK(SyncContents());
  ARROW_RETURN_NOT_OK(Rename());
  return SyncDirectory(path_.parent_path());
}

Result<bool> AtomicFile::CommitIfAbsent() {
  ARROW_RETURN_NOT_OK(SyncContents());
  // NFS lacks RENAME_NOREPLACE. FAT and most object store mounts lack links.
  if (link(temporary_path_.c_str(), path_.c_str()) != 0) {
    if (access(path_.c_str(), F_OK) == 0) return false;
    ARROW_RETURN_NOT_OK(Rename());
  }
  ARROW_RETURN_NOT_OK(SyncDirectory(path_.parent_path()));
  return true;
}

Status AtomicFile::CommitAll(std::span<const std::unique_ptr<AtomicFile>> files) {
  // A rename between two syncs would make the second one wait for another journal commit.
  for (const auto& file : files) ARROW_RETURN_NOT_OK(file->SyncContents());
  for (const auto& file : files) ARROW_RETURN_NOT_OK(file->Rename());
  return files.empty() ? Status::OK() : SyncDirectory(files.front()->path_.parent_path());
}

void AtomicFile::StartWriteback() const {
  sync_file_range(output_->file_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

Status AtomicFile::SyncContents() {
  if (fsync(output_->file_descriptor()) != 0) return MakeSystemError("sync", temporary_path_);
  return output_->Close();
}

Status AtomicFile::Rename() {
  if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return MakeSystemError("rename a file to", path_);
  }
  temporary_path_.clear();
  return Status::OK();
}

}  // namespace buftree
