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
#include "record/conversion.h"
#include "record/key_codec.h"
#include "record/patch_encoder.h"

namespace buftree {
namespace {

constexpr std::string_view kRemedy = "; if that is intended, name its parts instead";
// Any id serves to compare ranges and keys.
constexpr uint32_t kTableId = 1;

// The keys that an export may have. Restoring it is valid if neither an earlier argument nor a
// record of the table has one of them.
struct RestoredKeys {
  // The values that the export's path gives to key columns of the table, by name.
  nlohmann::json::object_t partition_key;
  // The name and type of each key column of the export.
  std::vector<std::string> key_columns;
  // In the encoding of key_columns.
  KeyRange range;

  bool MayOverlap(const RestoredKeys& other) const {
    for (const auto& [name, value] : partition_key) {
      const auto entry = other.partition_key.find(name);
      if (entry != other.partition_key.end() && entry->second != value) return false;
    }
    return key_columns != other.key_columns || range.Overlaps(other.range);
  }
};

// The keys of several exports. Those with the same partition columns are compared only if their
// values are equal, so that thousands of partitions need no quadratic time.
class RestoredKeySet {
 public:
  void Add(const RestoredKeys& keys) { groups_[ListNames(keys)].emplace(keys.partition_key, keys); }

  bool MayOverlap(const RestoredKeys& keys) const {
    for (const auto& [names, group] : groups_) {
      const auto [begin, end] = names == ListNames(keys) ? group.equal_range(keys.partition_key)
                                                         : std::pair(group.begin(), group.end());
      if (std::any_of(begin, end,
                      [&](const auto& entry) { return entry.second.MayOverlap(keys); })) {
        return true;
      }
    }
    return false;
  }

 private:
  static std::vector<std::string> ListNames(const RestoredKeys& keys) {
    return std::ranges::to<std::vector<std::string>>(std::views::keys(keys.partition_key));
  }

  std::map<std::vector<std::string>, std::multimap<nlohmann::json, RestoredKeys>> groups_;
};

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

// Returns the values of the key columns that the export's path gives, by name.
// Returns nothing if they are unknown, because the export has no records.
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
    if (index && std::ranges::contains(schema.GetKeyIndices(), static_cast<int>(*index))) {
      values[names[*index]] = nullptr;
    }
  }
  if (values.empty()) return values;
  ARROW_ASSIGN_OR_RAISE(InputFile file, InputFile::Open(restored.first_part, options));
  ARROW_RETURN_NOT_OK(RemoveUnusedPartitionColumns(file, {schema}));
  OperationOptions operation_options;
  // Changes may have columns that the table is yet to get.
  if (restored.since_sequence) {
    ARROW_ASSIGN_OR_RAISE(auto exported_schema, TableSchema::Parse(restored.schema.dump()));
    operation_options.other_tables.push_back(std::move(exported_schema));
  }
  ARROW_ASSIGN_OR_RAISE(const auto reader, OpenOperationReader(file, schema, operation_options));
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
            (arrow::is_integer(*target->type()) && arrow::is_integer(*field.type())) ||
            (target->type()->id() == arrow::Type::TIMESTAMP &&
             arrow::is_temporal(field.type()->id())));
  });
}

// Selects at least the records of `table` that the export could be merged with.
ExportSelection SelectRestoredKeys(const RestoredExport& restored, const TableDescription& table,
                                   nlohmann::json::object_t partition_key, bool keeps_key_order) {
  ExportSelection selection;
  auto key = table.schema.at("key").get<std::vector<std::string>>();
  const auto exported_key = restored.schema.at("key").get<std::vector<std::string>>();
  for (; !key.empty(); key.erase(key.begin())) {
    if (keeps_key_order && restored.selection.contains("range") &&
        std::ranges::equal(key | std::views::take(exported_key.size()), exported_key)) {
      selection["range"].update(restored.selection.at("range"));
      break;
    }
    if (!partition_key.contains(key.front())) break;
    selection["range"][key.front()] = partition_key.extract(key.front()).mapped();
  }
  for (const auto& [name, value] : partition_key) {
    selection["filters"].push_back({{"column", name}, {"operator", "="}, {"value", value}});
  }
  selection["columns"] = table.schema.at("key");
  return selection;
}

Result<RestoredKeys> ParseRestoredKeys(const RestoredExport& restored,
                                       nlohmann::json::object_t partition_key) {
  ARROW_ASSIGN_OR_RAISE(const auto schema, TableSchema::Parse(restored.schema.dump()));
  RestoredKeys keys{.partition_key = std::move(partition_key), .range = GetTableRange(kTableId)};
  for (const int index : schema.GetKeyIndices()) {
    keys.key_columns.push_back(schema.GetArrowSchema()->field(index)->ToString());
  }
  if (restored.selection.contains("range")) {
    ARROW_ASSIGN_OR_RAISE(keys.range,
                          ParseExportRange(kTableId, schema, restored.selection.at("range")));
  }
  return keys;
}

// Returns the keys that `records` of the table would have in an export with `exported_schema`.
Result<std::shared_ptr<arrow::BinaryArray>> EncodeExportedKeys(const arrow::RecordBatch& records,
                                                               const TableSchema& exported_schema,
                                                               const InputOptions& options) {
  const arrow::Schema& schema = *exported_schema.GetArrowSchema();
  const auto has_column = [&](const std::string& name) { return schema.GetFieldIndex(name) >= 0; };
  arrow::ArrayVector columns;
  for (const int key_index : exported_schema.GetKeyIndices()) {
    const arrow::Field& field = *schema.field(key_index);
    const auto name = ResolveColumnName(field.name(), options, has_column).value_or(field.name());
    const auto index = FindResolvedColumn(field.name(), name, records.schema()->field_names());
    if (!index) return Status::Invalid("the records lack the key column '", name, "'");
    ARROW_ASSIGN_OR_RAISE(
        columns.emplace_back(),
        ConvertColumn(records.column(static_cast<int>(*index)), field.type(), name));
  }
  return EncodeKeys(columns);
}

// Returns whether `table` has a record with one of `keys`, or one whose key does not convert to the
// export's types. The selection only reduces what is read: the table's key may have another order.
Result<bool> HasRecords(const Client& client, const TableDescription& table,
                        const TableSchema& schema, const RestoredExport& restored,
                        const RestoredKeys& keys, const InputOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto exported_schema, TableSchema::Parse(restored.schema.dump()));
  ARROW_ASSIGN_OR_RAISE(const bool keeps_key_order, KeepsKeyOrder(restored, schema, options));
  const auto selection = SelectRestoredKeys(restored, table, keys.partition_key, keeps_key_order);
  ARROW_ASSIGN_OR_RAISE(const auto snapshot,
                        TableExport::Begin(client, table.name, std::nullopt, {}, selection));
  const std::string key_prefix = GetTableRange(kTableId).lower;
  bool has_records = false;
  const auto check_records = [&](const std::shared_ptr<arrow::RecordBatch>& records, const auto&) {
    const auto encoded_keys = EncodeExportedKeys(*records, exported_schema, options);
    has_records = !encoded_keys.ok();
    for (int64_t row = 0; !has_records && row < records->num_rows(); ++row) {
      has_records = keys.range.Contains(key_prefix + (*encoded_keys)->GetString(row));
    }
    return has_records ? Status::Cancelled("one record suffices") : Status::OK();
  };
  for (const std::string& ticket : snapshot->pin().tickets) {
    const Status status = snapshot->ReadRows(ticket, check_records);
    if (has_records) return true;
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
                               nlohmann::json columns, const std::vector<RestoredExport>& exports,
                               const InputOptions& options) {
  const size_t original_count = table.schema.at("columns").size();
  const size_t required_count = columns.size();
  for (const RestoredExport& restored : exports) {
    if (!restored.since_sequence) continue;
    const nlohmann::json& exported = restored.schema.at("columns");
    if (exported.size() > columns.size() &&
        std::equal(columns.begin(), columns.end(), exported.begin())) {
      columns = exported;
    }
  }
  const auto has_column = [&](const std::string& name) {
    return std::ranges::any_of(columns, [&](const auto& column) { return column["name"] == name; });
  };
  bool has_added_column = false;
  for (size_t index = original_count; index < columns.size(); ++index) {
    const std::string name = columns[index]["name"];
    if (index >= required_count &&
        ResolveColumnName(name, options, has_column) != ResolveColumnName(name, {}, has_column)) {
      continue;
    }
    ARROW_RETURN_NOT_OK(client.AddColumn(table.name, name, columns[index]["type"]));
    has_added_column = true;
  }
  return has_added_column;
}

Status CheckRestores(const Client& client, const TableDescription& table,
                     const std::vector<RestoredExport>& exports, const InputOptions& options,
                     size_t saved_file_count) {
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(table.schema.dump()));
  RestoredKeySet earlier_keys;
  size_t restored_part_count = 0;
  const RestoredExport* previous = nullptr;
  for (const RestoredExport& restored : exports) {
    ARROW_RETURN_NOT_OK(CheckSchemas(restored, table, schema, options));
    const RestoredExport* predecessor = std::exchange(previous, &restored);
    // The earlier run has made these checks before it saved the first part.
    const bool is_started = restored.first_file_index < saved_file_count;
    if (restored.since_sequence) {
      ARROW_RETURN_NOT_OK(CheckContinuesChain(restored, predecessor));
      if (!is_started) {
        const RestoredExport* newest = &restored;
        while (newest != &exports.back() && (newest + 1)->since_sequence) ++newest;
        ARROW_RETURN_NOT_OK(CheckChangesFitTable(restored, *newest, table, schema, options));
      }
    }
    // A file that is no part of an export may have any key.
    const bool follows_other_files = restored.first_file_index > restored_part_count;
    restored_part_count += restored.part_count;
    InputOptions part_options = options;
    part_options.is_repeated = is_started;
    const auto read_key = ReadPartitionKey(restored, schema, part_options);
    ARROW_RETURN_NOT_OK(AddFileName(read_key.status(), restored.first_part));
    if (!read_key->has_value()) continue;
    ARROW_ASSIGN_OR_RAISE(const RestoredKeys keys, ParseRestoredKeys(restored, read_key->value()));
    const bool is_checked = !is_started && !restored.since_sequence;
    if (is_checked && (follows_other_files || earlier_keys.MayOverlap(keys))) {
      return Status::Invalid("the export '", restored.directory,
                             "' would be merged with the records of the files before it", kRemedy);
    }
    earlier_keys.Add(keys);
    if (!is_checked) continue;
    // What the session has saved of the earlier exports has none of these keys.
    ARROW_ASSIGN_OR_RAISE(const bool has_records,
                          HasRecords(client, table, schema, restored, keys, options));
    if (!has_records) continue;
    const bool has_range = restored.selection.contains("range") || !keys.partition_key.empty();
    return Status::Invalid("the export '", restored.directory,
                           "' would be merged with the records that table '", table.name, "' has",
                           has_range ? " in its range" : "", kRemedy,
                           ". To restore it, name a new table");
  }
  return Status::OK();
}

}  // namespace buftree
