#include "cli/restore_checks.h"

#include <algorithm>
#include <filesystem>
#include <string_view>
#include <utility>

#include "block/entry.h"
#include "flight/export_range.h"
#include "input/column_names.h"
#include "input/partition_columns.h"
#include "input/restore_key.h"

namespace buftree {
namespace {

constexpr std::string_view kRemedy = "; if that is intended, name its parts instead";

Status CheckSchemas(const RestoredExport& restored, const TableDescription& table,
                    const TableSchema& schema, const InputOptions& options) {
  if (restored.selection.contains("columns") && restored.schema != table.schema) {
    return Status::Invalid(
        "'", restored.directory,
        "' was exported with --columns, and would set the other columns of table '", table.name,
        "' to null", kRemedy);
  }
  ARROW_ASSIGN_OR_RAISE(const auto exported_schema, TableSchema::Parse(restored.schema.dump()));
  const Status status = CheckRestoreKeepsKeysDistinct(exported_schema, schema, options);
  if (status.ok()) return status;
  return Status::Invalid("records of '", restored.directory,
                         "' could replace each other in table '", table.name, "', because ",
                         status.message(), kRemedy);
}

// Whether the path of the export adds a key column, which sets its records apart from others.
Result<bool> IsKeyedByPartition(const RestoredExport& restored, const TableSchema& schema,
                                const InputOptions& options) {
  if (!restored.is_partition || options.ignores_partitions) return false;
  ARROW_ASSIGN_OR_RAISE(const auto columns,
                        ParsePartitionColumns(std::filesystem::path(restored.directory) / ""));
  return std::ranges::any_of(columns, [&](const PartitionColumn& column) {
    const auto index = ResolveColumnName(column.name, options).and_then([&](const auto& name) {
      return FindColumnName(name, schema.GetArrowSchema()->field_names());
    });
    return index && std::ranges::contains(schema.GetKeyIndices(), static_cast<int>(*index));
  });
}

Result<KeyRange> ParseKeyRange(const RestoredExport& restored) {
  // Any id serves to compare ranges.
  constexpr uint32_t kTableId = 1;
  const auto bounds = restored.selection.find("range");
  if (bounds == restored.selection.end()) return GetTableRange(kTableId);
  ARROW_ASSIGN_OR_RAISE(const auto schema, TableSchema::Parse(restored.schema.dump()));
  return ParseExportRange(kTableId, schema, bounds->second);
}

// Ranges are comparable only between exports with equal results.
Result<std::vector<std::string>> FormatKeyColumns(const RestoredExport& restored) {
  ARROW_ASSIGN_OR_RAISE(const auto schema, TableSchema::Parse(restored.schema.dump()));
  std::vector<std::string> columns;
  for (const int index : schema.GetKeyIndices()) {
    columns.push_back(schema.GetArrowSchema()->field(index)->ToString());
  }
  return columns;
}

Result<bool> HasRecords(const Client& client, const std::string& table,
                        const ExportSelection& selection) {
  ARROW_ASSIGN_OR_RAISE(const auto snapshot,
                        TableExport::Begin(client, table, std::nullopt, {}, selection));
  bool has_records = false;
  for (const std::string& ticket : snapshot->pin().tickets) {
    const Status status = snapshot->ReadRows(ticket, [&](const auto&, const auto&) {
      has_records = true;
      return Status::Cancelled("one record suffices");
    });
    if (has_records) break;
    ARROW_RETURN_NOT_OK(status);
  }
  return has_records;
}

// The cluster does not know which export a table was restored from, so only a predecessor in the
// same command is checked.
Status CheckContinuesChain(const RestoredExport& changes, const RestoredExport* previous) {
  if (previous == nullptr) return Status::OK();
  const auto make_error = [&](const std::string& difference) {
    return Status::Invalid("'", changes.directory, "' has the changes since sequence ",
                           changes.since_sequence.value_or(0), ", but '", previous->directory,
                           "' is ", difference);
  };
  if (previous->table_id != changes.table_id) return make_error("of another table");
  if (previous->sequence != changes.since_sequence) {
    return make_error("as of sequence " + std::to_string(previous->sequence));
  }
  const auto remove_since = [](ExportSelection selection) {
    selection.erase("since");
    return selection;
  };
  if (remove_since(previous->selection) == remove_since(changes.selection)) return Status::OK();
  return make_error("an export with another --range, --columns or --filter");
}

}  // namespace

Result<bool> AddMissingColumns(const Client& client, const TableDescription& table,
                               const std::vector<RestoredExport>& exports) {
  nlohmann::json columns = table.schema.at("columns");
  const size_t original_count = columns.size();
  for (const RestoredExport& restored : exports) {
    if (!restored.since_sequence) continue;
    const nlohmann::json& exported = restored.schema.at("columns");
    if (exported.size() > columns.size() &&
        std::equal(columns.begin(), columns.end(), exported.begin())) {
      columns = exported;
    }
  }
  for (size_t index = original_count; index < columns.size(); ++index) {
    ARROW_RETURN_NOT_OK(
        client.AddColumn(table.name, columns[index]["name"], columns[index]["type"]));
  }
  return columns.size() > original_count;
}

Status CheckRestores(const Client& client, const TableDescription& table,
                     const std::vector<RestoredExport>& exports, const InputOptions& options,
                     size_t saved_file_count) {
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(table.schema.dump()));
  // Of the earlier exports.
  std::vector<KeyRange> restored_ranges;
  std::vector<std::string> restored_key_columns;
  size_t restored_part_count = 0;
  const RestoredExport* previous = nullptr;
  for (const RestoredExport& restored : exports) {
    ARROW_RETURN_NOT_OK(CheckSchemas(restored, table, schema, options));
    const RestoredExport* predecessor = std::exchange(previous, &restored);
    if (restored.since_sequence) {
      ARROW_RETURN_NOT_OK(CheckContinuesChain(restored, predecessor));
      continue;
    }
    const bool follows_other_files = restored.first_file_index > restored_part_count;
    restored_part_count += restored.part_count;
    ARROW_ASSIGN_OR_RAISE(const bool is_keyed, IsKeyedByPartition(restored, schema, options));
    if (is_keyed) continue;
    ARROW_ASSIGN_OR_RAISE(const KeyRange keys, ParseKeyRange(restored));
    ARROW_ASSIGN_OR_RAISE(const auto key_columns, FormatKeyColumns(restored));
    const bool overlaps = std::ranges::any_of(restored_ranges, [&](const KeyRange& earlier_keys) {
      return key_columns != restored_key_columns || !earlier_keys.Intersect(keys).IsEmpty();
    });
    restored_ranges.push_back(keys);
    restored_key_columns = key_columns;
    if (follows_other_files || overlaps) {
      return Status::Invalid("the export '", restored.directory,
                             "' would be merged with the records of the files before it", kRemedy);
    }
    // The earlier run has made this check before it saved a file.
    if (saved_file_count > 0) continue;
    ExportSelection range = restored.selection;
    range.erase("columns");
    range.erase("filters");
    if (restored.schema["key"] != table.schema["key"]) range.clear();
    ARROW_ASSIGN_OR_RAISE(const bool has_records, HasRecords(client, table.name, range));
    if (!has_records) continue;
    return Status::Invalid("the export '", restored.directory,
                           "' would be merged with the records that table '", table.name, "' has",
                           range.empty() ? "" : " in its range", kRemedy,
                           ". To restore it, name a new table or drop this one");
  }
  return Status::OK();
}

}  // namespace buftree
