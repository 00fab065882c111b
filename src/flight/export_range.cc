#include "flight/export_range.h"

#include <memory>
#include <set>
#include <string>

#include <arrow/api.h>

#include "pushdown/result_request.h"
#include "record/batch_encoder.h"

namespace buftree {
namespace {

Result<std::shared_ptr<arrow::Array>> MakeBoundColumn(const std::string& name, const Json& value) {
  ARROW_ASSIGN_OR_RAISE(const auto column, ParseLiteral(value));
  if (column != nullptr && !value.is_number_float()) return column;
  return Status::Invalid("the bound '", name, "' is ", FormatJson(value),
                         R"(; expected a string, an integer, a boolean or {"base64": string})");
}

Result<std::shared_ptr<arrow::RecordBatch>> MakeRangeOperation(const TableSchema& table,
                                                               const Json& bounds) {
  std::set<std::string> bound_names;
  for (const int index : table.GetKeyIndices()) {
    const std::string& name = table.GetArrowSchema()->field(index)->name();
    bound_names.insert({name, kEndColumnPrefix + name});
  }
  arrow::FieldVector fields = {arrow::field(kOpColumn, arrow::utf8())};
  arrow::ArrayVector columns;
  ARROW_ASSIGN_OR_RAISE(columns.emplace_back(), MakeBoundColumn(kOpColumn, "range"));
  for (const auto& bound : bounds.items()) {
    if (!bound_names.contains(bound.key())) {
      return Status::Invalid("the bound '", bound.key(),
                             "' is neither a key column nor end_<key column>");
    }
    if (bound.value().is_null()) continue;
    ARROW_ASSIGN_OR_RAISE(columns.emplace_back(), MakeBoundColumn(bound.key(), bound.value()));
    fields.push_back(arrow::field(bound.key(), columns.back()->type()));
  }
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), 1, std::move(columns));
}

}  // namespace

Result<KeyRange> ParseExportRange(uint32_t table_id, const TableSchema& table, const Json& bounds) {
  ARROW_ASSIGN_OR_RAISE(const auto operation, MakeRangeOperation(table, bounds));
  PackedOperations packed;
  BatchEncoder encoder(table_id, std::make_shared<const TableSchema>(table));
  if (const Status status = encoder.EncodeRows(*operation, 0, packed).status(); !status.ok()) {
    return Status::Invalid("the range is invalid: ", status.message());
  }
  const std::string first_key = GetTableRange(table_id).lower;
  const Entry entry = ReadEntry(packed.queries.data());
  if (DecodeRangeValue(entry.value).limit == 0) return KeyRange{first_key, first_key};
  return KeyRange{std::string(entry.key), std::string(DecodeRangeValue(entry.value).upper)};
}

}  // namespace buftree
