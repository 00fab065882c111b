#include "record/patch_encoder.h"

#include <algorithm>

#include <arrow/array.h>
#include <arrow/type.h>
#include <arrow/util/bit_util.h>

#include "record/added_columns.h"

namespace buftree {
namespace {

bool IsByteColumn(const arrow::DataType& type) {
  return GetFixedWidth(type) == 0 || type.id() == arrow::Type::FIXED_SIZE_BINARY;
}

Status CheckUpdateColumns(const TableSchema& table, std::span<const std::string> names) {
  if (names.empty())
    return Status::Invalid(
        "update_columns is empty; name the columns to assign, as in --update-columns A,B");
  for (const std::string& name : names) {
    const int index = table.GetArrowSchema()->GetFieldIndex(name);
    if (index < 0) {
      return Status::Invalid("update_columns has '", name, "', which is no column of the table");
    }
    if (std::ranges::contains(table.GetKeyIndices(), index)) {
      return Status::Invalid("update_columns has the key column '", name,
                             "'; to change a key, delete the record and insert it again");
    }
    if (std::ranges::count(names, name) > 1) {
      return Status::Invalid("update_columns has '", name, "' more than once");
    }
  }
  return Status::OK();
}

}  // namespace

bool HasAnyValueColumn(const TableSchema& table, std::span<const std::string> names) {
  return std::ranges::any_of(table.GetValueIndices(), [&](int index) {
    return std::ranges::contains(names, table.GetArrowSchema()->field(index)->name());
  });
}

int FindWideValueColumn(const TableSchema& table) {
  const arrow::FieldVector& fields = table.GetArrowSchema()->fields();
  const auto is_fixed = [](const auto& field) { return GetFixedWidth(*field->type()) > 0; };
  // The schema itself is then within the limit.
  if (std::ranges::all_of(fields, is_fixed)) return static_cast<int>(fields.size());
  const int last_key_index = std::ranges::max(table.GetKeyIndices());
  size_t byte_column_count = 0;
  for (const int index : table.GetValueIndices()) {
    const arrow::DataType& type = *fields[index]->type();
    if (!IsByteColumn(type)) continue;
    const size_t share_bytes = PatchEncoder::kSharedValueBytes / ++byte_column_count;
    if (index > last_key_index && GetFixedWidth(type) > share_bytes) return index;
  }
  return static_cast<int>(fields.size());
}

Result<PatchEncoder> PatchEncoder::Create(const TableSchema& table,
                                          std::span<const std::string> update_columns) {
  ARROW_RETURN_NOT_OK(CheckUpdateColumns(table, update_columns));
  const std::vector<int>& field_indices = table.GetValueIndices();
  const auto get_field = [&](size_t index) -> const arrow::Field& {
    return *table.GetArrowSchema()->field(field_indices[index]);
  };
  const size_t base_count = field_indices.size() - table.GetAddedColumnCount();
  PatchEncoder encoder;
  size_t position = arrow::bit_util::BytesForBits(static_cast<int64_t>(base_count));
  // Of the first columns: those of the table's creation, and then also each added one in turn.
  size_t byte_column_count = 0;
  for (size_t index = 0; index < base_count; ++index) {
    byte_column_count += IsByteColumn(*get_field(index).type()) ? 1 : 0;
  }
  for (const bool is_fixed : {true, false}) {
    for (size_t index = 0; index < field_indices.size(); ++index) {
      const arrow::DataType& type = *get_field(index).type();
      const size_t width = GetFixedWidth(type);
      const bool is_added = index >= base_count;
      if ((width > 0 && !is_added) != is_fixed) continue;
      byte_column_count += is_added && IsByteColumn(type) ? 1 : 0;
      if (std::ranges::contains(update_columns, get_field(index).name())) {
        encoder.columns_.push_back({index, static_cast<uint32_t>(position), is_added,
                                    kSharedValueBytes / std::max<size_t>(byte_column_count, 1)});
        encoder.zeros_.resize(std::max(encoder.zeros_.size(), width));
      }
      position += is_fixed ? width : 1;
    }
    if (is_fixed) encoder.patch_.fixed_bytes = position;
  }
  encoder.patch_.min_string_count =
      position - encoder.patch_.fixed_bytes - table.GetAddedColumnCount();
  return encoder;
}

size_t PatchEncoder::CountAssignableBytes(const arrow::ArrayVector& values, size_t added_count,
                                          size_t row) {
  size_t assignable_bytes = 0;
  size_t byte_column_count = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const auto& column = values[index];
    const ColumnView view(*column);
    const size_t size = view.GetWidth() > 0 ? view.GetWidth() : view.GetVariable(row).size();
    // A column had its largest share while it was the table's last.
    if (!IsByteColumn(*column->type()) || size <= kSharedValueBytes / ++byte_column_count ||
        (index + added_count >= values.size() && view.IsNull(row))) {
      assignable_bytes += size;
    }
  }
  return assignable_bytes;
}

bool PatchEncoder::IsUpdated(size_t index) const {
  return std::ranges::contains(columns_, index, &Column::index);
}

size_t PatchEncoder::GetMaxValueBytes(size_t index) const {
  return std::ranges::find(columns_, index, &Column::index)->max_value_bytes;
}

void PatchEncoder::AppendPatch(std::span<const ColumnView> values, size_t row,
                               std::string& output) {
  using namespace std::string_view_literals;
  patch_.assignments.clear();
  for (auto& [index, position, is_added, max_value_bytes, buffer] : columns_) {
    const ColumnView& column = values[index];
    const bool is_null = column.IsNull(row);
    std::string_view bytes =
        column.GetWidth() == 0
            ? column.GetVariable(row)
            : std::string_view(is_null ? zeros_.data() : column.GetFixed(row), column.GetWidth());
    if (!is_added) {
      patch_.assignments.push_back({static_cast<uint32_t>(index / 8),
                                    static_cast<uint8_t>(1 << index % 8),
                                    is_null ? "\xFF"sv : "\0"sv});
    } else if (is_null) {
      bytes = {};
    } else if (column.GetWidth() == 0) {
      bytes = buffer.assign(1, kAddedStringMarker).append(bytes);
    }
    patch_.assignments.push_back({.position = position, .bytes = bytes});
  }
  patch_.AppendTo(output);
}

}  // namespace buftree
