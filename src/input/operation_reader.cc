#include "input/operation_reader.h"

#include <algorithm>
#include <optional>
#include <utility>

#include <arrow/util/string.h>

#include "input/column_names.h"
#include "input/row_reader.h"
#include "record/patch_encoder.h"

namespace buftree {
namespace {

// Returns every column that a batch may have: the table's first, and `op` last.
arrow::FieldVector ListBatchFields(const TableSchema& table) {
  arrow::FieldVector fields;
  for (const auto& field : table.GetArrowSchema()->fields()) {
    fields.push_back(field->WithNullable(true));
  }
  for (const int index : table.GetKeyIndices()) {
    fields.push_back(fields[index]->WithName(kEndColumnPrefix + fields[index]->name()));
  }
  fields.push_back(arrow::field(kLimitColumn, arrow::uint64()));
  fields.push_back(arrow::field(kOpColumn, arrow::utf8()));
  return fields;
}

std::vector<std::string> ListKeyNames(const TableSchema& table) {
  std::vector<std::string> names;
  for (const int index : table.GetKeyIndices()) {
    names.push_back(table.GetArrowSchema()->field(index)->name());
  }
  return names;
}

// Appends those of `new_fields` whose names `fields` lacks.
void MergeFields(const arrow::FieldVector& new_fields, arrow::FieldVector& fields) {
  const arrow::Schema schema(fields);
  for (const auto& field : new_fields) {
    if (schema.GetFieldIndex(field->name()) < 0) fields.push_back(field);
  }
}

}  // namespace

bool HasBatchColumn(const TableSchema& table, const std::string& name) {
  return std::ranges::any_of(ListBatchFields(table), [&](const auto& field) {
    return FindColumnName(name, {field->name()}).has_value();
  });
}

Result<std::vector<std::string>> RemoveUnusedPartitionColumns(
    InputFile& file, const std::vector<TableSchema>& tables) {
  if (file.options().ignores_partitions) return std::vector<std::string>();
  ARROW_ASSIGN_OR_RAISE(const auto columns, ParsePartitionColumns(file.path()));
  std::vector<std::string> kept_names;
  std::vector<std::string> unused_names;
  for (const PartitionColumn& column : columns) {
    const std::optional<std::string> name = ResolveColumnName(column.name, file.options());
    if (!name) continue;
    // The reader refuses a name that matches several fields, and a new name that matches none.
    const bool is_kept = (*name != TrimSpace(column.name) && !file.options().is_repeated) ||
                         std::ranges::any_of(tables, [&](const TableSchema& table) {
                           return HasBatchColumn(table, *name);
                         });
    const std::string prefix = name->substr(0, std::string_view(kEndColumnPrefix).size());
    if (!is_kept && !file.options().is_repeated &&
        arrow::internal::AsciiEqualsCaseInsensitive(prefix, kEndColumnPrefix)) {
      return Status::Invalid(
          "the directory of column '", *name,
          "' may be a range bound, but names no end_<key column>; pass --rename "
          "OLD=NEW if it is a bound, and --ignore-column NAME only if it is not");
    }
    (is_kept ? kept_names : unused_names).push_back(*name);
  }
  file.RemovePartitionColumnsExcept(kept_names);
  return unused_names;
}

Result<std::shared_ptr<arrow::RecordBatchReader>> OpenOperationReader(
    const InputFile& file, const TableSchema& table, const OperationOptions& options) {
  RowLayout layout{.fields = ListBatchFields(table),
                   .listed_names = table.GetArrowSchema()->field_names(),
                   .has_operations = true,
                   .value_indices = table.GetValueIndices(),
                   .requires_op = HasAnyValueColumn(table, options.update_columns)};
  std::erase_if(layout.value_indices, [&](int index) {
    return std::ranges::contains(options.update_columns, layout.fields[index]->name());
  });
  // The header and the separators of a text file must not depend on which table reads it.
  arrow::FieldVector table_fields = table.GetArrowSchema()->fields();
  const std::vector<std::string> key_names = ListKeyNames(table);
  auto shared_key_end = key_names.end();
  for (const TableSchema& other_table : options.other_tables) {
    const std::vector<std::string> other_names = ListKeyNames(other_table);
    shared_key_end =
        std::mismatch(key_names.begin(), shared_key_end, other_names.begin(), other_names.end(),
                      [](const auto& name, const auto& other_name) {
                        return FindColumnName(name, {other_name}).has_value();
                      })
            .first;
    MergeFields(ListBatchFields(other_table), layout.other_fields);
    MergeFields(other_table.GetArrowSchema()->fields(), table_fields);
  }
  for (auto name = shared_key_end; name != key_names.end(); ++name) {
    // The reader of a table that lacks the bound refuses it.
    if (!std::ranges::all_of(options.other_tables, [&](const TableSchema& other_table) {
          return HasBatchColumn(other_table, kEndColumnPrefix + *name);
        })) {
      continue;
    }
    layout.unshared_bound_names.push_back(*name);
    layout.unshared_bound_names.push_back(kEndColumnPrefix + *name);
  }
  arrow::FieldVector batch_fields = layout.fields;
  MergeFields(layout.other_fields, batch_fields);
  const std::vector<std::string> names = arrow::Schema(batch_fields).field_names();
  std::vector<std::string> value_names = names;
  for (const int index : table.GetKeyIndices()) std::erase(value_names, names[index]);
  std::erase(value_names, kOpColumn);
  InputFile table_file = file;
  table_file.SetValueColumns(std::move(value_names));
  ARROW_ASSIGN_OR_RAISE(auto reader, table_file.OpenReader(names));
  return OpenRowReader(std::move(reader), std::move(layout),
                       std::make_shared<InputSurvey>(table_file, names, std::move(table_fields)));
}

}  // namespace buftree
