#include "output/staging_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstdio>
#include <format>
#include <random>
#include <string>

#include "output/output_directory.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNamePrefix = ".buftree-staging-";
// Its process holds a lock on this file.
constexpr const char* kLockName = ".lock";

void RemoveIfAbandoned(const fs::path& path) {
  {
    const Result<Descriptor> lock = OpenDescriptor(path / kLockName, O_RDWR);
    if (!lock.ok() || flock(lock->get(), LOCK_EX | LOCK_NB) != 0) return;
  }
  std::error_code ignored_error;
  fs::remove_all(path, ignored_error);
}

}  // namespace

Result<std::unique_ptr<StagingDirectory>> StagingDirectory::Create(const fs::path& parent) {
  ARROW_ASSIGN_OR_RAISE(const auto names, ListDirectory(parent));
  for (const std::string& name : names) {
    if (name.starts_with(kNamePrefix)) RemoveIfAbandoned(parent / name);
  }
  std::random_device device;
  const fs::path path = parent / std::format("{}{:08x}{:08x}", kNamePrefix, device(), device());
  // Other users' readers may list it.
  ARROW_RETURN_NOT_OK(CreateDirectory(path, fs::perms::all));
  std::unique_ptr<StagingDirectory> directory(new StagingDirectory());
  directory->path_ = path;
  // The file gets its name only once it is locked.
  const fs::path new_lock_path = directory->path_ / ".new-lock";
  ARROW_ASSIGN_OR_RAISE(directory->lock_, OpenDescriptor(new_lock_path, O_RDWR | O_CREAT));
  TryLock(directory->lock_, LOCK_EX);
  if (std::rename(new_lock_path.c_str(), (directory->path_ / kLockName).c_str()) != 0) {
    return MakeSystemError("rename", new_lock_path);
  }
  return directory;
}

StagingDirectory::~StagingDirectory() {
  // NFS cannot remove a directory with an open file.
  lock_ = Descriptor();
  std::error_code ignored_error;
  fs::remove_all(path_, ignored_error);
}

}  // namespace buftree
