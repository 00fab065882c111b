#include "record/column_selection.h"

#include <set>

#include <arrow/type.h>
#include <arrow/util/string.h>

namespace buftree {

Result<ColumnSelection> ColumnSelection::Make(TableSchema table, const ColumnNames& names) {
  const arrow::Schema& schema = *table.GetArrowSchema();
  std::set<int> indices(table.GetKeyIndices().begin(), table.GetKeyIndices().end());
  for (const std::string& name : names.value_or(schema.field_names())) {
    const int index = schema.GetFieldIndex(name);
    if (index < 0) {
      return Status::Invalid("cannot select column '", name, "'; the columns are ",
                             arrow::internal::JoinStrings(schema.field_names(), ", "));
    }
    indices.insert(index);
  }
  arrow::FieldVector fields;
  for (const int index : indices) fields.push_back(schema.field(index));
  std::vector<std::string> key_names;
  for (const int index : table.GetKeyIndices()) key_names.push_back(schema.field(index)->name());
  ARROW_ASSIGN_OR_RAISE(TableSchema output, TableSchema::Infer(arrow::Schema(fields), key_names));
  return ColumnSelection(std::move(table), std::move(output), {indices.begin(), indices.end()});
}

Result<arrow::ArrayVector> ColumnSelection::DecodeColumns(EncodedRecords records) const {
  ARROW_ASSIGN_OR_RAISE(arrow::ArrayVector columns, DecodeRecords(table_, std::move(records)));
  arrow::ArrayVector selected;
  selected.reserve(indices_.size());
  for (const int index : indices_) selected.push_back(std::move(columns[index]));
  return selected;
}

}  // namespace buftree
