#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "input/block_reader.h"

namespace buftree {

inline constexpr std::string_view kNullPartitionValue = "__HIVE_DEFAULT_PARTITION__";

// A column that a directory named `name=value` gives to every row below it, as in Hive.
struct PartitionColumn {
  std::string name;
  // Nothing for null.
  std::optional<std::string> value;
};

bool IsPartitionName(std::string_view name);

// Returns those of the directories in `path`, outermost first, with percent escapes decoded.
// Returns Invalid if a value is ambiguous.
Result<std::vector<PartitionColumn>> ParsePartitionColumns(const std::filesystem::path& path);

// Appends `columns` as text to each block of `reader`, but not of its splits. They have one value
// even in an empty block, from which their type can be inferred. If the file has such a column too,
// a row with another value is Invalid.
std::unique_ptr<BlockReader> AddPartitionColumns(std::unique_ptr<BlockReader> reader,
                                                 std::vector<PartitionColumn> columns);

}  // namespace buftree
