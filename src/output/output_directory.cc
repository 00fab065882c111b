#include "output/output_directory.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <format>
#include <thread>
#include <vector>

#include "os/local_file.h"
#include "output/manifest.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

// A writer that only finds the export complete holds its shared lock briefly.
constexpr int kLockTryCount = 20;
constexpr std::chrono::milliseconds kLockRetryDelay(100);

bool IsOutputFile(const std::string& name) {
  static constexpr std::array kPatterns = {kManifestName,
                                           kPlanName,
                                           "_range-*.jsonl",
                                           R"(part-???????-??????.parquet)",
                                           R"(part-???????-??????.csv)",
                                           ".part-*.tmp",
                                           "._manifest.json.*.tmp",
                                           "._plan.json.*.tmp"};
  return std::ranges::any_of(
      kPatterns, [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; });
}

Status RenamePath(const fs::path& path, const fs::path& new_path) {
  if (std::rename(path.c_str(), new_path.c_str()) != 0) return MakeSystemError("rename", path);
  return Status::OK();
}

// Moves a complete output to kReplacedName, or finishes doing so after a crash.
Status SetOutputAside(const fs::path& directory) {
  const fs::path target = directory / kReplacingName;
  if (PathExists(directory / kManifestName)) {
    ARROW_RETURN_NOT_OK(RemovePath(directory / kReplacedName));
    ARROW_RETURN_NOT_OK(CreateDirectory(target, fs::perms::all));
    // It goes first, so that it never describes missing parts.
    ARROW_RETURN_NOT_OK(RenamePath(directory / kManifestName, target / kManifestName));
    ARROW_RETURN_NOT_OK(SyncDirectory(directory));
  }
  if (!PathExists(target)) return Status::OK();
  ARROW_ASSIGN_OR_RAISE(const auto names, ListDirectory(directory));
  for (const std::string& name : names) {
    if (name.starts_with("part-")) ARROW_RETURN_NOT_OK(RenamePath(directory / name, target / name));
  }
  ARROW_RETURN_NOT_OK(SyncDirectory(target));
  ARROW_RETURN_NOT_OK(RenamePath(target, directory / kReplacedName));
  return SyncDirectory(directory);
}

}  // namespace

std::string FormatPartName(size_t range_index, size_t part_index, std::string_view extension) {
  return std::format("part-{:07}-{:06}.{}", range_index, part_index, extension);
}

std::string FormatRangeLogName(size_t range_index) {
  return std::format("_range-{:07}.jsonl", range_index);
}

bool TryLock(const Descriptor& descriptor, int operation) {
  return TEMP_FAILURE_RETRY(flock(descriptor.get(), operation)) == 0 || errno != EWOULDBLOCK;
}

bool IsOutputDirectory(const fs::path& directory) {
  // Other programs also write files with the manifest's name.
  const auto is_own = [&](const std::string& name) {
    return name == kManifestName
               ? ReadManifest(directory).ok()
               : IsOutputFile(name) || name == kReplacedName || name == kReplacingName;
  };
  const auto names = ListDirectory(directory);
  return names.ok() && std::ranges::any_of(*names, is_own);
}

Status CheckOutputDirectory(const fs::path& directory) {
  ARROW_RETURN_NOT_OK(PrepareOutputDirectory(directory));
  ARROW_ASSIGN_OR_RAISE(const auto names, ListDirectory(directory));
  for (const std::string& name : names) {
    // NFS keeps a removed file that is still open under such a name.
    if (IsOutputFile(name) || name.starts_with(".nfs")) continue;
    if (name == kReplacedName || name == kReplacingName) continue;
    return Status::Invalid("'", (directory / name).string(),
                           "' is not part of an export; choose a new or empty directory");
  }
  return Status::OK();
}

Result<Descriptor> LockOutputDirectory(const fs::path& directory, int operation,
                                       const std::function<bool()>& is_unneeded) {
  ARROW_ASSIGN_OR_RAISE(Descriptor lock, OpenDescriptor(directory, O_DIRECTORY));
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!TryLock(lock, operation | LOCK_NB) && !is_unneeded()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return MakeRefusal("another process has held a lock on '", directory.string(),
                         "' for a minute");
    }
    std::this_thread::sleep_for(kLockRetryDelay);
  }
  return lock;
}

Result<Descriptor> ClaimOutputDirectory(const fs::path& directory, bool overwrites) {
  ARROW_RETURN_NOT_OK(CheckOutputDirectory(directory));
  ARROW_ASSIGN_OR_RAISE(Descriptor lock, OpenDescriptor(directory, O_DIRECTORY));
  for (int count = 0; count < kLockTryCount && !TryLock(lock, LOCK_EX | LOCK_NB); ++count) {
    std::this_thread::sleep_for(kLockRetryDelay);
  }
  // NFS does not share a directory's lock between machines, so writers also lock their plan.
  const Result<Descriptor> plan = OpenDescriptor(directory / kPlanName, O_RDWR);
  if (!TryLock(lock, LOCK_EX | LOCK_NB) || (plan.ok() && !TryLock(*plan, LOCK_EX | LOCK_NB))) {
    return Status::Invalid(
        "another export is writing to '", directory.string(), "'",
        plan.ok() ? "; pass --resume to join it" : ", or a restore is reading it");
  }
  if (PathExists(directory / kManifestName) && !overwrites) {
    return Status::Invalid("'", directory.string(),
                           "' holds an earlier export; choose another directory, or replace it "
                           "with --overwrite");
  }
  // It goes first, so that it never describes missing parts.
  ARROW_RETURN_NOT_OK(
      RemoveOutputFiles(directory, [](const std::string& name) { return name == kPlanName; }));
  ARROW_RETURN_NOT_OK(SetOutputAside(directory));
  ARROW_RETURN_NOT_OK(RemoveOutputFiles(directory, [](const std::string&) { return true; }));
  return lock;
}

std::string DescribeReplacedOutput(const fs::path& directory) {
  if (!PathExists(directory / kReplacedName / kManifestName)) return "";
  return std::format("\nThe earlier export is in '{}'.", (directory / kReplacedName).string());
}

void RemoveReplacedOutput(const fs::path& directory) {
  // Several writers may remove it at once, and the next replacement removes what is left.
  std::error_code ignored_error;
  fs::remove_all(directory / kReplacedName, ignored_error);
}

Status RemoveOutputFiles(const fs::path& directory,
                         const std::function<bool(const std::string& name)>& should_remove) {
  ARROW_ASSIGN_OR_RAISE(const auto names, ListDirectory(directory));
  bool has_removed_file = false;
  for (const std::string& name : names) {
    if (!IsOutputFile(name) || !should_remove(name)) continue;
    const fs::path path = directory / name;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return MakeSystemError("remove", path);
    has_removed_file = true;
  }
  return has_removed_file ? SyncDirectory(directory) : Status::OK();
}

}  // namespace buftree
