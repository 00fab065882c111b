#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/input_options.h"

namespace buftree {

using DirectoryPredicate = std::function<bool(const std::filesystem::path& directory)>;

// Returns the data files at any depth of `directory`, or none unless it has a partition directory.
// Partitions are in the order of their values, and numbered files in that of their numbers; see
// docs/cli.md. A subdirectory that `has_own_listing` accepts is returned in place of its files.
// Every error is Invalid.
Result<std::vector<std::string>> ListPartitionedFiles(const std::filesystem::path& directory,
                                                      DateOrder date_order,
                                                      const DirectoryPredicate& has_own_listing);

}  // namespace buftree
