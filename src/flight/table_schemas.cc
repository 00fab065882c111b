#include "flight/table_schemas.h"

#include <utility>

#include "flight/table_id.h"

namespace buftree {
namespace {

// Returns nothing if the table has no column `name`, and Invalid unless it was added with `type`.
Result<std::optional<uint64_t>> FindAddedColumn(const TableInfo& table, const std::string& name,
                                                const arrow::DataType& type) {
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(table.schema));
  const arrow::Schema& columns = *schema.GetArrowSchema();
  const int index = columns.GetFieldIndex(name);
  if (index < 0) return std::nullopt;
  const size_t later_count = columns.num_fields() - 1 - index;
  const arrow::DataType& actual_type = *columns.field(index)->type();
  if (later_count < table.added_columns.size() && actual_type.Equals(type)) {
    return table.added_columns[table.added_columns.size() - 1 - later_count].sequence;
  }
  return Status::Invalid("table '", table.name, "' already has a column '", name, "', of type ",
                         FormatTypeName(actual_type));
}

}  // namespace

Result<Json> DescribeTableInfo(const TableInfo& table) {
  Json description = {{"table", table.name}, {"table_id", FormatTableId(table)}};
  for (const auto& [name, snapshot] : table.snapshots) {
    description["snapshots"][name] = snapshot.sequence;
  }
  if (table.added_columns.empty()) {
    description["schema"] = Json::parse(table.schema, nullptr, /*allow_exceptions=*/false);
    return description;
  }
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(table.schema));
  description["schema"] = Json::parse(schema.Serialize());
  for (const TableInfo::AddedColumn& column : table.added_columns) {
    description["added_column_sequences"].push_back(column.sequence);
  }
  return description;
}

bool HasHadSchema(const TableInfo& table, const TableSchema& schema) {
  const Result<TableSchema> current = TableSchema::Parse(table.schema);
  if (!current.ok()) return false;
  const size_t later_count =
      current->GetArrowSchema()->fields().size() - schema.GetArrowSchema()->fields().size();
  if (later_count > table.added_columns.size()) return false;
  const size_t size =
      later_count == 0
          ? table.schema.size()
          : table.added_columns[table.added_columns.size() - later_count].schema_offset;
  const Result<TableSchema> earlier = TableSchema::Parse(table.schema.substr(0, size));
  return earlier.ok() && earlier->Serialize() == schema.Serialize();
}

Task<Result<uint64_t>> AddColumnOnce(ServerContext& context, std::string table_name,
                                     std::string column_name, std::string type_name,
                                     std::optional<uint64_t> revision) {
  BUFTREE_CO_ASSIGN(const auto type, ParseTypeName(type_name));
  const std::string definition = TableSchema::FormatAddedColumn(column_name, *type);
  BUFTREE_CO_ASSIGN(TableInfo table, co_await context.CallGateway(&Gateway::GetTable, table_name));
  while (true) {
    BUFTREE_CO_ASSIGN(const auto earlier_sequence, FindAddedColumn(table, column_name, *type));
    if (earlier_sequence) co_return *earlier_sequence;
    BUFTREE_CO_RETURN_NOT_OK(TableSchema::Parse(table.schema + definition).status());
    const Result<uint64_t> sequence =
        co_await context.CallGateway(&Gateway::AddColumn, table, definition, revision);
    if (!IsRefusal(sequence.status())) co_return sequence;
    // Another call may have added a column meanwhile.
    Result<TableInfo> current = co_await context.CallGateway(&Gateway::GetTable, table_name);
    if (!current.ok() || current->id != table.id || current->schema == table.schema) {
      co_return sequence;
    }
    table = *std::move(current);
  }
}

}  // namespace buftree
