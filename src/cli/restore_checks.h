#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/status.h"
#include "client/client.h"
#include "client/table_export.h"
#include "input/input_options.h"

namespace buftree {

// An export among the arguments of `submit`.
struct RestoredExport {
  std::string directory;
  nlohmann::json schema;
  ExportSelection selection;
  // Among the files of the command.
  size_t first_file_index = 0;
  size_t part_count = 0;
  // Whether its path adds columns.
  bool is_partition = false;
  // As in its Manifest.
  std::string table_id;
  uint64_t sequence = 0;
  std::optional<uint64_t> since_sequence;
  std::string snapshot_id;
  std::string since_snapshot_id;
  // The path of a part.
  std::string first_part;
};

// Returns the schema to create the table of `restored` with. It ends before a wide fixed_binary
// column: a null there fits beside a record of the maximum size only if the column is added later.
Result<nlohmann::json> GetInitialSchema(const RestoredExport& restored);

// Extends `table` to `columns`, which begin with its own, and then to those of the exports since a
// snapshot that begin with these, except for columns that `options` ignores or renames. Returns
// whether it has added any.
Result<bool> AddMissingColumns(const Client& client, const TableDescription& table,
                               nlohmann::json columns, const std::vector<RestoredExport>& exports,
                               const InputOptions& options);

// Returns Invalid unless restoring `exports` leaves `table` with exactly their records in their key
// ranges. An earlier run with the same session has saved the first `saved_file_count` files.
Status CheckRestores(const Client& client, const TableDescription& table,
                     const std::vector<RestoredExport>& exports, const InputOptions& options,
                     size_t saved_file_count);

}  // namespace buftree
