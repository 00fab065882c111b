#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/input_file.h"
#include "record/schema.h"

namespace buftree {

// Returns a table definition that holds every value of `file` without loss. Reads the whole file,
// unless it states its types. If it has an `op` column, that, `limit` and `end_<key column>` are
// not columns of the table. `handle_warning` receives each TextTypeInference::mixture_error.
Result<TableSchema> InferTableSchema(
    const InputFile& file, const std::vector<std::string>& key_names,
    const std::function<void(const Status&)>& handle_warning = nullptr);

// Reads `file` as a batch for `table`, and returns Invalid if a value does not fit, or if one of
// its inserts has a null key or the key of another insert. Holds about `max_hash_count` 8-byte
// hashes in memory, and reads a file with more inserts several times.
Status CheckKeysAreUnique(const InputFile& file, const TableSchema& table,
                          uint64_t max_hash_count = uint64_t{1} << 25);

}  // namespace buftree
