#include "input/table_formats.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>

#include "os/files.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

struct TableFormat {
  const char* name;
  // A subdirectory of the table's root.
  const char* log_directory;
  // Matches a file of `log_directory`, if that has a common name. Otherwise null.
  const char* log_pattern = nullptr;
};

constexpr std::array kTableFormats = {TableFormat{"Delta Lake", "_delta_log"},
                                      TableFormat{"Hudi", ".hoodie"},
                                      TableFormat{"Spark Structured Streaming", "_spark_metadata"},
                                      TableFormat{"Iceberg", "metadata", "[v0-9]*.metadata.json*"},
                                      TableFormat{"Paimon", "manifest", "manifest-list-*"}};

bool IsTableRoot(const fs::path& directory, const TableFormat& format) {
  if (!PathExists(directory / format.log_directory)) return false;
  if (format.log_pattern == nullptr) return true;
  const auto names = ListDirectory(directory / format.log_directory);
  return names.ok() && std::ranges::any_of(*names, [&](const std::string& name) {
           return fnmatch(format.log_pattern, name.c_str(), 0) == 0;
         });
}

Status MakeTableFormatError(const std::string& path, const char* format_name,
                            const std::string& log_name) {
  return Status::Invalid("'", path, "' belongs to a table of ", format_name,
                         ", whose files include deleted or uncommitted rows that only its ",
                         log_name, " identifies; write its current rows to plain files first");
}

}  // namespace

Status CheckAreOutsideTableFormats(const std::vector<std::string>& paths) {
  std::set<fs::path> checked_paths;
  for (const std::string& path : paths) {
    if (path == "-") continue;
    // Its log is a database anywhere else.
    if (fnmatch("ducklake-*.parquet", fs::path(path).filename().c_str(), 0) == 0) {
      return MakeTableFormatError(path, "DuckLake", "catalog");
    }
    // Opening the file reports the error.
    std::error_code ignored_error;
    for (fs::path ancestor = fs::canonical(path, ignored_error);
         ancestor.has_relative_path() && checked_paths.insert(ancestor).second;
         ancestor = ancestor.parent_path()) {
      for (const TableFormat& format : kTableFormats) {
        if (!IsTableRoot(ancestor, format)) continue;
        return MakeTableFormatError(path, format.name,
                                    "log '" + (ancestor / format.log_directory).string() + "'");
      }
    }
  }
  return Status::OK();
}

}  // namespace buftree
