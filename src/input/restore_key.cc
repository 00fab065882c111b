#include "input/restore_key.h"

#include <algorithm>

#include <arrow/type.h>
#include <arrow/type_traits.h>

#include "input/column_names.h"

namespace buftree {
namespace {

bool HoldsBytes(const arrow::DataType& type) {
  return arrow::is_base_binary_like(type.id()) || type.id() == arrow::Type::FIXED_SIZE_BINARY;
}

}  // namespace

Status CheckRestoreKeepsKeysDistinct(const TableSchema& exported_table, const TableSchema& table,
                                     const InputOptions& options) {
  const arrow::Schema& exported_schema = *exported_table.GetArrowSchema();
  const arrow::Schema& schema = *table.GetArrowSchema();
  const auto has_column = [&](const std::string& name) {
    return exported_schema.GetFieldIndex(name) >= 0;
  };
  for (const int key_index : exported_table.GetKeyIndices()) {
    const arrow::Field& field = *exported_schema.field(key_index);
    const auto name = ResolveColumnName(field.name(), options, has_column);
    const auto index =
        name ? FindResolvedColumn(field.name(), *name, schema.field_names()) : std::nullopt;
    if (!index || !std::ranges::contains(table.GetKeyIndices(), static_cast<int>(*index))) {
      return Status::Invalid("the export's key column '", field.name(),
                             "' is not in the table's key");
    }
    // The strings "01" and "1" are one number.
    const arrow::DataType& type = *schema.field(static_cast<int>(*index))->type();
    if (HoldsBytes(*field.type()) && !HoldsBytes(type)) {
      return Status::Invalid("the export's key column '", field.name(), "' has the type ",
                             FormatTypeName(*field.type()), ", but ", FormatTypeName(type),
                             " in the table");
    }
  }
  return Status::OK();
}

}  // namespace buftree
