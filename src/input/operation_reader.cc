#include "input/operation_reader.h"

#include <utility>

#include "input/row_reader.h"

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

}  // namespace

Result<std::shared_ptr<arrow::RecordBatchReader>> OpenOperationReader(const InputFile& file,
                                                                      const TableSchema& table) {
  RowLayout layout{.fields = ListBatchFields(table),
                   .listed_names = table.GetArrowSchema()->field_names(),
                   .has_operations = true,
                   .value_indices = table.GetValueIndices()};
  const std::vector<std::string> names = arrow::Schema(layout.fields).field_names();
  std::vector<std::string> value_names = names;
  for (const int index : table.GetKeyIndices()) std::erase(value_names, names[index]);
  std::erase(value_names, kOpColumn);
  InputFile table_file = file;
  table_file.SetValueColumns(std::move(value_names));
  ARROW_ASSIGN_OR_RAISE(auto reader, table_file.OpenReader(names));
  return OpenRowReader(
      std::move(reader), std::move(layout),
      std::make_shared<InputSurvey>(table_file, names, table.GetArrowSchema()->fields()));
}

}  // namespace buftree
