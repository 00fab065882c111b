#include "flight/atomic_batch.h"

#include <algorithm>

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/util/string.h>

namespace buftree {
namespace {

constexpr size_t kMaxAtomicTables = 64;

}  // namespace

Status CheckAtomicTableNames(const std::vector<std::string>& names) {
  if (names.empty() || names.size() > kMaxAtomicTables) {
    return Status::Invalid("an atomic batch has 1 to ", kMaxAtomicTables, " tables, not ",
                           names.size());
  }
  for (const std::string& name : names) {
    if (std::ranges::count(names, name) > 1) {
      return Status::Invalid("table '", name, "' appears twice in the atomic batch");
    }
  }
  return Status::OK();
}

Result<std::vector<std::shared_ptr<arrow::Schema>>> GetAtomicSchemas(
    const arrow::Schema& stream_schema, const std::vector<std::string>& table_names) {
  if (stream_schema.field_names() != table_names) {
    return Status::Invalid("an atomic batch has one column per table, in this order: ",
                           arrow::internal::JoinStrings(table_names, ", "));
  }
  std::vector<std::shared_ptr<arrow::Schema>> schemas;
  for (const auto& field : stream_schema.fields()) {
    const arrow::DataType& type = *field->type();
    if (type.id() != arrow::Type::LIST || type.field(0)->type()->id() != arrow::Type::STRUCT) {
      return Status::Invalid("column '", field->name(), "' of the atomic batch has type ",
                             type.ToString(), "; expected a list of structs");
    }
    schemas.push_back(arrow::schema(type.field(0)->type()->fields()));
  }
  return schemas;
}

Result<std::shared_ptr<arrow::RecordBatch>> GetAtomicRows(const arrow::Array& column) {
  const auto& lists = static_cast<const arrow::ListArray&>(column);
  const int64_t begin = lists.length() == 0 ? 0 : lists.value_offset(0);
  const int64_t end = lists.length() == 0 ? 0 : lists.value_offset(lists.length());
  const auto rows =
      std::static_pointer_cast<arrow::StructArray>(lists.values()->Slice(begin, end - begin));
  if (lists.null_count() > 0 || rows->null_count() > 0) {
    return Status::Invalid("a list or a struct is null; a table without rows has an empty list");
  }
  return arrow::RecordBatch::Make(arrow::schema(rows->type()->fields()), rows->length(),
                                  rows->fields());
}

}  // namespace buftree
