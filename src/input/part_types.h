#pragma once

#include <cstdint>
#include <filesystem>

#include <arrow/type_fwd.h>

#include "base/status.h"

namespace buftree {

// Returns whether `path` is named like a CSV part of `sort`, such as part-0000000-000000.csv, with
// any further extension.
bool HasPartName(const std::filesystem::path& path);

// Returns the column types of a CSV part of `sort`, from the manifest in its directory, or none if
// no manifest lists `path`. A type that no table has is null. Returns Invalid if the part was
// written with another size than `byte_count`.
Result<arrow::DataTypeVector> ReadPartTypes(const std::filesystem::path& path, uint64_t byte_count);

}  // namespace buftree
