#include "node/damaged_tree.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "log/log_file.h"
#include "tree/storage/manifest.h"

namespace buftree {
namespace {

constexpr std::string_view kTreePrefix = "tree-";
constexpr std::string_view kDataName = "tree-data";
constexpr std::string_view kDamagedPrefix = "damaged-";

using Names = std::vector<std::string>;

Result<Names> ListFiles(FileSystem& file_system, std::string_view prefix) {
  ARROW_ASSIGN_OR_RAISE(Names names, file_system.ListFiles());
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

std::string FormatPrefix(int number) {
  return number == 1 ? std::string(kDamagedPrefix) : std::format("{}{}-", kDamagedPrefix, number);
}

// Returns the number of the last tree that was set aside as a file `name`, or 0.
Result<int> FindLastNumber(FileSystem& file_system, std::string_view name) {
  ARROW_ASSIGN_OR_RAISE(const Names names, ListFiles(file_system, kDamagedPrefix));
  int number = 0;
  while (std::ranges::contains(names, FormatPrefix(number + 1).append(name))) ++number;
  return number;
}

}  // namespace

Status SetTreeAside(FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(const Names names, ListFiles(file_system, kTreePrefix));
  // Each name is numbered by itself, so that the next start completes an interrupted call.
  for (const std::string& name : names | std::views::reverse) {
    ARROW_ASSIGN_OR_RAISE(const int number, FindLastNumber(file_system, name));
    ARROW_RETURN_NOT_OK(file_system.RenameFile(name, FormatPrefix(number + 1) + name));
  }
  return file_system.SyncDirectory();
}

Status SetVersion1LogAside(FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(const Names names, ListFiles(file_system, LogFile::kVersion1NamePrefix));
  for (const std::string& name : names) {
    ARROW_RETURN_NOT_OK(file_system.RenameFile(name, FormatPrefix(1) + name));
  }
  return names.empty() ? Status::OK() : file_system.SyncDirectory();
}

Status RestoreDamagedTree(FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(const int number, FindLastNumber(file_system, kDataName));
  if (number == 0) return Status::OK();
  if (const auto contents = tree::Manifest(file_system).Recover();
      !contents.ok() || !contents->checkpoint.state.empty()) {
    return Status::OK();
  }
  // The old data file must never meet the new manifest, which calls all its pages free. The
  // manifest is removed first, because an empty data file alone is a new tree.
  ARROW_ASSIGN_OR_RAISE(const Names new_names, ListFiles(file_system, kTreePrefix));
  for (const std::string& name : new_names | std::views::reverse) {
    ARROW_RETURN_NOT_OK(file_system.RemoveFile(name));
    ARROW_RETURN_NOT_OK(file_system.SyncDirectory());
  }
  // The first tree that was set aside is the one whose checkpoint covers these.
  ARROW_ASSIGN_OR_RAISE(
      const Names log_names,
      ListFiles(file_system, FormatPrefix(number) + std::string(LogFile::kVersion1NamePrefix)));
  for (const std::string& name : log_names) {
    ARROW_RETURN_NOT_OK(file_system.RenameFile(name, name.substr(kDamagedPrefix.size())));
  }
  const std::string prefix = FormatPrefix(number);
  ARROW_ASSIGN_OR_RAISE(const Names old_names,
                        ListFiles(file_system, prefix + std::string(kTreePrefix)));
  for (const std::string& name : old_names | std::views::reverse) {
    ARROW_RETURN_NOT_OK(file_system.RenameFile(name, name.substr(prefix.size())));
  }
  return file_system.SyncDirectory();
}

Result<bool> HasDamagedTree(FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(const Names names, ListFiles(file_system, kDamagedPrefix));
  return !names.empty();
}

Status RemoveDamagedTrees(FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(const Names names, ListFiles(file_system, kDamagedPrefix));
  for (const std::string& name : names) ARROW_RETURN_NOT_OK(file_system.RemoveFile(name));
  return file_system.SyncDirectory();
}

}  // namespace buftree
