#include "cli/restore_checks.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <string_view>
#include <utility>

#include <arrow/array.h>
#include <arrow/scalar.h>
#include <arrow/type_traits.h>
#include <arrow/util/base64.h>

#include "block/entry.h"
#include "flight/export_range.h"
#include "input/column_names.h"
#include "input/operation_reader.h"
#include "input/partition_columns.h"
#include "input/restore_key.h"
#include "record/patch_encoder.h"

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

// Returns the first value of `column` as in the bounds and filters of an export.
Result<nlohmann::json> FormatLiteral(const arrow::Array& column) {
  ARROW_ASSIGN_OR_RAISE(const auto value, column.GetScalar(0));
  if (const auto* bytes = dynamic_cast<const arrow::BaseBinaryScalar*>(value.get())) {
    return nlohmann::json{{"base64", arrow::util::base64_encode(bytes->view())}};
  }
  return nlohmann::json(value->ToString());
}

// Returns the values of the key columns that the export's path adds, by name. They set its records
// apart from others. Returns nothing if they are unknown, because the export has no records.
Result<std::optional<nlohmann::json::object_t>> ReadPartitionKey(const RestoredExport& restored,
                                                                 const TableSchema& schema,
                                                                 const InputOptions& options) {
  nlohmann::json::object_t values;
  if (!restored.is_partition || options.ignores_partitions) return values;
  ARROW_ASSIGN_OR_RAISE(const auto columns, ParsePartitionColumns(restored.first_part));
  const std::vector<std::string> names = schema.GetArrowSchema()->field_names();
  for (const PartitionColumn& column : columns) {
    const auto index = ResolveColumnName(column.name, options).and_then([&](const auto& name) {
      return FindColumnName(name, names);
    });
    if (index && std::ranges::contains(schema.GetKeyIndices(), static_cast<int>(*index)) &&
        !std::ranges::contains(restored.schema.at("key"), nlohmann::json(names[*index]))) {
      values[names[*index]] = nullptr;
    }
  }
  if (values.empty()) return values;
  ARROW_ASSIGN_OR_RAISE(InputFile file, InputFile::Open(restored.first_part, options));
  ARROW_RETURN_NOT_OK(RemoveUnusedPartitionColumns(file, {schema}));
  ARROW_ASSIGN_OR_RAISE(const auto reader, OpenOperationReader(file, schema));
  ARROW_ASSIGN_OR_RAISE(const auto rows, reader->Next());
  if (rows == nullptr) return std::nullopt;
  for (auto& [name, value] : values) {
    const auto column = rows->GetColumnByName(name);
    if (column == nullptr || column->IsNull(0)) {
      return Status::Invalid("the key column '", name, "' is null");
    }
    ARROW_ASSIGN_OR_RAISE(value, FormatLiteral(*column));
  }
  return values;
}

// Returns whether the export's bounds select the same keys in `table`.
Result<bool> KeepsKeyOrder(const RestoredExport& restored, const TableSchema& table,
                           const InputOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto schema, TableSchema::Parse(restored.schema.dump()));
  return std::ranges::all_of(schema.GetKeyIndices(), [&](int index) {
    const arrow::Field& field = *schema.GetArrowSchema()->field(index);
    const auto target = table.GetArrowSchema()->GetFieldByName(field.name());
    return target != nullptr &&
           ResolveColumnName(field.name(), options) == TrimSpace(field.name()) &&
           (target->type()->Equals(field.type()) ||
            (arrow::is_integer(*target->type()) && arrow::is_integer(*field.type())));
  });
}

// Selects at least the records of `table` that the export could be merged with.
ExportSelection SelectRestoredKeys(const RestoredExport& restored, const TableDescription& table,
                                   nlohmann::json::object_t partition_key, bool keeps_key_order) {
  ExportSelection selection;
  auto key = table.schema.at("key").get<std::vector<std::string>>();
  for (; !key.empty() && partition_key.contains(key.front()); key.erase(key.begin())) {
    selection["range"][key.front()] = partition_key.extract(key.front()).mapped();
  }
  for (const auto& [name, value] : partition_key) {
    selection["filters"].push_back({{"column", name}, {"operator", "="}, {"value", value}});
  }
  const auto exported_key = restored.schema.at("key").get<std::vector<std::string>>();
  if (keeps_key_order && restored.selection.contains("range") &&
      std::ranges::equal(key | std::views::take(exported_key.size()), exported_key)) {
    selection["range"].update(restored.selection.at("range"));
  }
  return selection;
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

Result<bool> HasMoreRecords(const Client& client, const std::string& table,
                            const ExportSelection& selection, uint64_t max_count) {
  ARROW_ASSIGN_OR_RAISE(const auto snapshot,
                        TableExport::Begin(client, table, std::nullopt, {}, selection));
  uint64_t record_count = 0;
  for (const std::string& ticket : snapshot->pin().tickets) {
    const Status status = snapshot->ReadRows(ticket, [&](const auto& rows, const auto&) {
      record_count += rows->num_rows();
      return record_count > max_count ? Status::Cancelled("the count suffices") : Status::OK();
    });
    if (record_count > max_count) return true;
    ARROW_RETURN_NOT_OK(status);
  }
  return false;
}

// An insert of `changes` must replace exactly its record. `newest` is the end of their chain, which
// may have added columns.
Status CheckChangesFitTable(const RestoredExport& changes, const RestoredExport& newest,
                            const TableDescription& table, const TableSchema& schema,
                            const InputOptions& options) {
  std::vector<std::string> names;
  for (const auto& column : newest.schema.at("columns")) names.push_back(column.at("name"));
  auto key_names = changes.schema.at("key").get<std::vector<std::string>>();
  if (changes.is_partition && !options.ignores_partitions) {
    ARROW_ASSIGN_OR_RAISE(const auto columns, ParsePartitionColumns(changes.first_part));
    for (const PartitionColumn& column : columns) {
      names.push_back(column.name);
      key_names.push_back(column.name);
    }
  }
  const auto has_column = [&](const std::string& name) {
    return std::ranges::contains(names, name);
  };
  const std::vector<std::string> table_names = schema.GetArrowSchema()->field_names();
  std::vector<bool> is_assigned(table_names.size());
  std::vector<bool> is_exported_key(table_names.size());
  for (const std::string& name : names) {
    // With --ignore-column, the nulls are intended.
    const std::string new_name = ResolveColumnName(name, options, has_column).value_or(name);
    if (const auto index = FindResolvedColumn(name, new_name, table_names)) {
      is_assigned[*index] = true;
      if (std::ranges::contains(key_names, name)) is_exported_key[*index] = true;
    }
  }
  for (const int index : schema.GetKeyIndices()) {
    if (is_exported_key[index]) continue;
    return Status::Invalid("the key of the changes in '", changes.directory, "' lacks the column '",
                           table_names[index], "' of the key of table '", table.name,
                           "', so they would not replace its records; restore a full export");
  }
  for (const int index : schema.GetValueIndices()) {
    if (is_assigned[index]) continue;
    return Status::Invalid("the changes in '", changes.directory, "' lack the column '",
                           table_names[index], "' of table '", table.name,
                           "', and would set it to null in the changed records", kRemedy);
  }
  return Status::OK();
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
  // Exports of 0.7.0 and earlier lack one id or both.
  if (!previous->snapshot_id.empty() && !changes.since_snapshot_id.empty() &&
      previous->snapshot_id != changes.since_snapshot_id) {
    return make_error("of a copy of the cluster that may have taken other batches up to it");
  }
  const auto remove_since = [](ExportSelection selection) {
    selection.erase("since");
    return selection;
  };
  if (remove_since(previous->selection) == remove_since(changes.selection)) return Status::OK();
  return make_error("an export with another --range, --columns or --filter");
}

}  // namespace

Result<nlohmann::json> GetInitialSchema(const RestoredExport& restored) {
  ARROW_ASSIGN_OR_RAISE(const auto schema, TableSchema::Parse(restored.schema.dump()));
  nlohmann::json initial_schema = restored.schema;
  nlohmann::json& columns = initial_schema.at("columns");
  columns.erase(columns.begin() + FindWideValueColumn(schema), columns.end());
  return initial_schema;
}

Result<bool> AddMissingColumns(const Client& client, const TableDescription& table,
                               nlohmann::json columns, const std::vector<RestoredExport>& exports) {
  const size_t original_count = table.schema.at("columns").size();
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
                     SavedFiles saved) {
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(table.schema.dump()));
  // Of the earlier exports, by the key columns of their paths.
  std::map<nlohmann::json, std::vector<KeyRange>> restored_ranges;
  std::vector<std::string> restored_key_columns;
  size_t restored_part_count = 0;
  const RestoredExport* previous = nullptr;
  for (const RestoredExport& restored : exports) {
    ARROW_RETURN_NOT_OK(CheckSchemas(restored, table, schema, options));
    const RestoredExport* predecessor = std::exchange(previous, &restored);
    // The earlier run has checked the table before it saved the first part.
    const bool is_started = restored.first_file_index < saved.file_count;
    if (restored.since_sequence) {
      ARROW_RETURN_NOT_OK(CheckContinuesChain(restored, predecessor));
      if (is_started) continue;
      ARROW_RETURN_NOT_OK(CheckChangesFitTable(restored, exports.back(), table, schema, options));
      continue;
    }
    const bool follows_other_files = restored.first_file_index > restored_part_count;
    restored_part_count += restored.part_count;
    const auto read_key = ReadPartitionKey(restored, schema, options);
    ARROW_RETURN_NOT_OK(AddFileName(read_key.status(), restored.first_part));
    if (!read_key->has_value()) continue;
    const nlohmann::json::object_t& partition_key = read_key->value();
    ARROW_ASSIGN_OR_RAISE(const KeyRange keys, ParseKeyRange(restored));
    ARROW_ASSIGN_OR_RAISE(const auto key_columns, FormatKeyColumns(restored));
    std::vector<KeyRange>& earlier_ranges = restored_ranges[partition_key];
    const bool overlaps = std::ranges::any_of(earlier_ranges, [&](const KeyRange& earlier_keys) {
      return key_columns != restored_key_columns || !earlier_keys.Intersect(keys).IsEmpty();
    });
    earlier_ranges.push_back(keys);
    restored_key_columns = key_columns;
    if ((follows_other_files && partition_key.empty()) || overlaps) {
      return Status::Invalid("the export '", restored.directory,
                             "' would be merged with the records of the files before it", kRemedy);
    }
    if (is_started) continue;
    ARROW_ASSIGN_OR_RAISE(const bool keeps_key_order, KeepsKeyOrder(restored, schema, options));
    const ExportSelection range =
        SelectRestoredKeys(restored, table, partition_key, keeps_key_order);
    // The whole table also has the saved records of the exports before this one.
    const uint64_t expected_count = range.empty() ? saved.exported_row_count : 0;
    ARROW_ASSIGN_OR_RAISE(const bool has_records,
                          HasMoreRecords(client, table.name, range, expected_count));
    if (!has_records) continue;
    return Status::Invalid("the export '", restored.directory,
                           "' would be merged with the records that table '", table.name, "' has",
                           range.empty() ? "" : " in its range", kRemedy,
                           ". To restore it, name a new table");
  }
  return Status::OK();
}

}  // namespace buftree
