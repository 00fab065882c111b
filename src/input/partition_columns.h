#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/block_reader.h"

namespace buftree {

// A column that a directory named `name=value` gives to every row below it, as in Hive.
struct PartitionColumn {
  std::string name;
  // Nothing for null.
  std::optional<std::string> value;
};

// Returns those of the directories in `path`, outermost first, with percent escapes decoded.
// Returns Invalid if a value is ambiguous.
Result<std::vector<PartitionColumn>> ParsePartitionColumns(const std::filesystem::path& path);

// Returns the data files at any depth of `directory` in the order of their paths, or none unless
// it has a partition directory. A subdirectory that `has_own_listing` accepts is returned in place
// of its files. Every error is Invalid.
Result<std::vector<std::string>> ListPartitionedFiles(
    const std::filesystem::path& directory,
    const std::function<bool(const std::filesystem::path&)>& has_own_listing);

// Appends `columns` as text to each block of `reader`, but not of its splits. They have one value
// even in an empty block, from which their type can be inferred. If the file has such a column too,
// a row with another value is Invalid.
std::unique_ptr<BlockReader> AddPartitionColumns(std::unique_ptr<BlockReader> reader,
                                                 std::vector<PartitionColumn> columns);

}  // namespace buftree
