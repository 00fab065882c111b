#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "os/files.h"

// The files that `export` and `sort` keep in their output directory. See docs/export.md.

namespace buftree {

inline constexpr const char* kPlanName = "_plan.json";
// The subdirectory that keeps an overwritten output until its replacement is complete.
inline constexpr const char* kReplacedName = "_replaced";
// The name of kReplacedName while files are being moved into it.
inline constexpr const char* kReplacingName = "_replacing";

std::string FormatPartName(size_t range_index, size_t part_index,
                           std::string_view extension = "parquet");
std::string FormatRangeLogName(size_t range_index);

// Locks `descriptor` with a flock(2) `operation`. Returns false if that would block. A file system
// without locks is used without them.
bool TryLock(const Descriptor& descriptor, int operation);

// Returns whether `export` or `sort` has written to `directory`, completely or not.
bool IsOutputDirectory(const std::filesystem::path& directory);

// Creates `directory` if necessary. Returns Invalid if it has files that neither command writes.
Status CheckOutputDirectory(const std::filesystem::path& directory);

// Polls until `directory` is locked with the flock(2) `operation`, or `is_unneeded` returns true.
// Returns a refusal after a minute. Any such lock makes ClaimOutputDirectory fail.
Result<Descriptor> LockOutputDirectory(const std::filesystem::path& directory, int operation,
                                       const std::function<bool()>& is_unneeded);

// Empties `directory` for a new output, and returns a lock on it. Returns Invalid, and changes
// nothing, if it has other files, has a running writer or reader, or is complete and `overwrites`
// is false. A complete output moves to kReplacedName.
Result<Descriptor> ClaimOutputDirectory(const std::filesystem::path& directory, bool overwrites);

// Returns a sentence for an error message if `directory` keeps an overwritten output.
std::string DescribeReplacedOutput(const std::filesystem::path& directory);

// REQUIRES: `directory` has a manifest.
void RemoveReplacedOutput(const std::filesystem::path& directory);

// Durably removes the commands' files whose names `should_remove` accepts.
Status RemoveOutputFiles(const std::filesystem::path& directory,
                         const std::function<bool(const std::string& name)>& should_remove);

}  // namespace buftree
