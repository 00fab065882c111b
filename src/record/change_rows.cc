#include "record/change_rows.h"

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <arrow/array.h>
#include <arrow/record_batch.h>

#include "record/record_decoder.h"
#include "record/value_codec.h"

namespace buftree {

std::shared_ptr<arrow::Schema> GetChangeSchema(const TableSchema& table) {
  arrow::FieldVector fields = table.GetArrowSchema()->fields();
  fields.push_back(arrow::field(kOpColumn, arrow::utf8(), /*nullable=*/false));
  return arrow::schema(std::move(fields));
}

Result<std::shared_ptr<arrow::RecordBatch>> DecodeChanges(const TableSchema& table,
                                                          std::span<const Entry> entries) {
  const std::string null_value = EncodeNullValue(table);
  EncodedRecords records;
  std::vector<std::string_view> op_names;
  for (const Entry& entry : entries) {
    const bool is_delete = entry.kind == EntryKind::kDelete;
    records.keys.push_back(entry.key);
    records.values.push_back(is_delete ? std::string_view(null_value) : entry.value);
    op_names.emplace_back(is_delete ? "delete" : "insert");
  }
  ARROW_ASSIGN_OR_RAISE(arrow::ArrayVector columns, DecodeRecords(table, std::move(records)));
  ARROW_ASSIGN_OR_RAISE(const auto op_column, MakeVariableColumn(arrow::utf8(), op_names));
  columns.push_back(arrow::MakeArray(op_column));
  return arrow::RecordBatch::Make(GetChangeSchema(table), std::ssize(entries), std::move(columns));
}

}  // namespace buftree
