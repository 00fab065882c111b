#include "record/operation_rows.h"

#include <algorithm>
#include <array>
#include <format>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include <arrow/api.h>
#include <arrow/util/string.h>

#include "record/column_view.h"
#include "record/conversion.h"
#include "record/pandas_index.h"

namespace buftree {
namespace {

// Indexed by OpKind.
constexpr std::array<std::string_view, 7> kOpNames = {"insert", "delete",       "lookup", "update",
                                                      "range",  "delete_range", "expire"};

class RowReader {
 public:
  RowReader(const TableSchema& table, const arrow::RecordBatch& batch, int64_t first_row_index,
            const Result<PatchEncoder>& patch_encoder)
      : table_(table),
        batch_(batch),
        first_row_index_(first_row_index),
        patch_encoder_(patch_encoder) {}

  Result<OperationRows> Read() && {
    ARROW_RETURN_NOT_OK(ReadKinds());
    ARROW_RETURN_NOT_OK(ReadColumns());
    for (size_t index = 0; index < rows_.keys.size(); ++index) {
      ARROW_RETURN_NOT_OK(CheckEndIsAllowed(index));
    }
    for (size_t index = 0; index < rows_.keys.size(); ++index) {
      ARROW_RETURN_NOT_OK(CheckKeyIsPresent(index));
    }
    ARROW_RETURN_NOT_OK(CheckLimitIsAllowed());
    ARROW_RETURN_NOT_OK(CheckValuesAreAllowed());
    ARROW_RETURN_NOT_OK(CheckUpdates());
    for (size_t row = 0; row < rows_.kinds.size(); ++row) {
      if (IsPointOperation(rows_.kinds[row])) continue;
      ARROW_RETURN_NOT_OK(rows_.kinds[row] == OpKind::kExpire ? CheckExpiry(row)
                                                              : CheckBounds(row));
    }
    ARROW_RETURN_NOT_OK(CheckSizes());
    ARROW_RETURN_NOT_OK(CheckInsertedTimestamps(rows_.keys, table_.GetKeyIndices()));
    ARROW_RETURN_NOT_OK(CheckInsertedTimestamps(rows_.values, table_.GetValueIndices()));
    return std::move(rows_);
  }

 private:
  const std::string& GetName(int field_index) const {
    return table_.GetArrowSchema()->field(field_index)->name();
  }
  const std::string& GetKeyName(size_t index) const {
    return GetName(table_.GetKeyIndices()[index]);
  }
  std::string GetEndName(size_t index) const { return kEndColumnPrefix + GetKeyName(index); }

  Status MakeError(const arrow::Array& column, size_t row, std::string_view name,
                   std::string_view problem) const {
    return MakeValueError(column, row, first_row_index_ + row, name, problem);
  }

  Result<std::shared_ptr<arrow::Array>> ReadColumn(const std::string& name,
                                                   const std::shared_ptr<arrow::DataType>& type) {
    const std::shared_ptr<arrow::Array> column = batch_.GetColumnByName(name);
    if (column == nullptr) return arrow::MakeArrayOfNull(type, batch_.num_rows());
    return ConvertColumn(column, type, name, first_row_index_);
  }

  Status ReadKinds() {
    rows_.kinds.assign(batch_.num_rows(), OpKind::kInsert);
    const std::shared_ptr<arrow::Array> ops = batch_.GetColumnByName(kOpColumn);
    if (ops == nullptr || ReadKindsFromDictionary(*ops)) return Status::OK();
    ARROW_ASSIGN_OR_RAISE(const auto names, ReadColumn(kOpColumn, arrow::utf8()));
    const ColumnView view(*names);
    for (size_t row = 0; row < rows_.kinds.size(); ++row) {
      const std::optional<OpKind> kind = ParseOpName(view.GetVariable(row));
      if (!kind) return MakeError(*names, row, kOpColumn, kUnknownOpProblem);
      rows_.kinds[row] = *kind;
    }
    return Status::OK();
  }

  // Parses each name once. Returns false unless `ops` is a short dictionary of valid names.
  bool ReadKindsFromDictionary(const arrow::Array& ops) {
    if (ops.type_id() != arrow::Type::DICTIONARY || ops.null_count() > 0) return false;
    const auto& encoded = static_cast<const arrow::DictionaryArray&>(ops);
    const arrow::Array& names = *encoded.dictionary();
    if (names.type_id() != arrow::Type::STRING || names.length() > 127) return false;
    std::vector<OpKind> kinds;
    for (const auto name : static_cast<const arrow::StringArray&>(names)) {
      const std::optional<OpKind> kind = name.and_then(ParseOpName);
      if (!kind) return false;
      kinds.push_back(*kind);
    }
    const ColumnView indices(*encoded.indices());
    for (size_t row = 0; row < rows_.kinds.size(); ++row) {
      rows_.kinds[row] = kinds[*indices.GetFixed(row)];  // The index fits its lowest byte.
    }
    return true;
  }

  Status ReadColumns() {
    const arrow::Schema& schema = *table_.GetArrowSchema();
    for (const int index : table_.GetKeyIndices()) {
      const auto& type = schema.field(index)->type();
      ARROW_ASSIGN_OR_RAISE(rows_.keys.emplace_back(), ReadColumn(GetName(index), type));
      ARROW_ASSIGN_OR_RAISE(rows_.ends.emplace_back(),
                            ReadColumn(kEndColumnPrefix + GetName(index), type));
    }
    for (const int index : table_.GetValueIndices()) {
      ARROW_ASSIGN_OR_RAISE(rows_.values.emplace_back(),
                            ReadColumn(GetName(index), schema.field(index)->type()));
    }
    ARROW_ASSIGN_OR_RAISE(const auto limits, ReadColumn(kLimitColumn, arrow::uint64()));
    rows_.limits = std::static_pointer_cast<arrow::UInt64Array>(limits);
    return Status::OK();
  }

  // Returns the first operation on one key whose value in `column` is null, or is not null.
  std::optional<size_t> FindPointOperation(const arrow::Array& column, bool is_null) const {
    if (column.null_count() == (is_null ? 0 : column.length())) return std::nullopt;
    const ColumnView view(column);
    for (size_t row = 0; row < rows_.kinds.size(); ++row) {
      if (view.IsNull(row) == is_null && IsPointOperation(rows_.kinds[row])) return row;
    }
    return std::nullopt;
  }

  std::string_view GetOpName(size_t row) const {
    return kOpNames[static_cast<size_t>(rows_.kinds[row])];
  }

  Status CheckKeyIsPresent(size_t index) const {
    const std::optional<size_t> row = FindPointOperation(*rows_.keys[index], /*is_null=*/true);
    if (!row) return Status::OK();
    const bool is_absent = batch_.schema()->GetFieldIndex(GetKeyName(index)) < 0;
    return MakeError(*rows_.keys[index], *row, GetKeyName(index),
                     std::format("is not allowed in a key column with op '{}'{}", GetOpName(*row),
                                 is_absent ? "; the batch has no such column" : ""));
  }

  Status CheckEndIsAllowed(size_t index) const {
    const std::optional<size_t> row = FindPointOperation(*rows_.ends[index], /*is_null=*/false);
    if (!row) return Status::OK();
    return MakeError(
        *rows_.ends[index], *row, GetEndName(index),
        std::format("is allowed with op 'range', 'delete_range' or 'expire' only, not '{}'",
                    GetOpName(*row)));
  }

  Status CheckLimitIsAllowed() const {
    const arrow::Array& limits = *rows_.limits;
    if (limits.null_count() == limits.length()) return Status::OK();
    for (int64_t row = 0; row < limits.length(); ++row) {
      if (limits.IsNull(row) || rows_.kinds[row] == OpKind::kRange) continue;
      return MakeError(limits, row, kLimitColumn,
                       std::format("is allowed with op 'range' only, not '{}'", GetOpName(row)));
    }
    return Status::OK();
  }

  // A value in a query or a range deletion looks like a filter. A delete may carry the record that
  // it removes, as change feeds do. See journal/ignored-input.md.
  Status CheckValuesAreAllowed() const {
    std::vector<size_t> selecting_rows;
    for (size_t row = 0; row < rows_.kinds.size(); ++row) {
      if (IsQuery(rows_.kinds[row]) || IsRangeDeletion(rows_.kinds[row]))
        selecting_rows.push_back(row);
    }
    for (size_t index = 0; index < rows_.values.size(); ++index) {
      const arrow::Array& column = *rows_.values[index];
      if (selecting_rows.empty() || column.null_count() == column.length()) continue;
      const ColumnView view(column);
      const auto row = std::ranges::find_if_not(
          selecting_rows, [&](size_t other_row) { return view.IsNull(other_row); });
      if (row == selecting_rows.end()) continue;
      return MakeError(
          column, *row, GetName(table_.GetValueIndices()[index]),
          std::format("is not allowed with op '{}', which selects by key columns "
                      "only; leave value columns null{}",
                      GetOpName(*row), IsQuery(rows_.kinds[*row]) ? " and filter the result" : ""));
    }
    return Status::OK();
  }

  // Such a record could not be exported. Other operations may name one that is already stored.
  Status CheckInsertedTimestamps(const arrow::ArrayVector& columns,
                                 const std::vector<int>& field_indices) const {
    for (size_t index = 0; index < columns.size(); ++index) {
      const arrow::Array& column = *columns[index];
      for (int64_t row = FindOverflowingTimestamp(column); row < column.length();
           row = FindOverflowingTimestamp(column, row + 1)) {
        if (rows_.kinds[row] != OpKind::kInsert && rows_.kinds[row] != OpKind::kUpdate) continue;
        return MakeError(column, row, GetName(field_indices[index]),
                         "is over 292 million years from 1970; check that it counts seconds");
      }
    }
    return Status::OK();
  }

  Status MakeOpError(size_t row, std::string_view problem) const {
    return Status::Invalid("row ", first_row_index_ + row, ", column '", kOpColumn, "': '",
                           GetOpName(row), "' ", problem);
  }

  Status CheckUpdates() const {
    const size_t first_row = std::ranges::find(rows_.kinds, OpKind::kUpdate) - rows_.kinds.begin();
    if (first_row == rows_.kinds.size()) return Status::OK();
    if (!patch_encoder_.ok()) {
      return MakeOpError(first_row, "is invalid: " + patch_encoder_.status().message());
    }
    for (size_t index = 0; index < rows_.values.size(); ++index) {
      const arrow::Array& column = *rows_.values[index];
      if (column.null_count() == column.length()) continue;
      const ColumnView view(column);
      const std::string& name = GetName(table_.GetValueIndices()[index]);
      const bool is_updated = patch_encoder_->IsUpdated(index);
      const size_t max_bytes = is_updated ? patch_encoder_->GetMaxValueBytes(index) : 0;
      for (size_t row = first_row; row < rows_.kinds.size(); ++row) {
        if (rows_.kinds[row] != OpKind::kUpdate || view.IsNull(row)) continue;
        if (!is_updated) {
          return MakeError(
              column, row, name,
              "is not allowed with op 'update', since update_columns lacks the column");
        }
        const size_t size = view.GetWidth() > 0 ? view.GetWidth() : view.GetVariable(row).size();
        if (size > max_bytes) {
          return MakeError(column, row, name,
                           std::format("has {} bytes; the limit with op 'update' is {} in this "
                                       "table, so insert the whole record instead",
                                       size, max_bytes));
        }
      }
    }
    return Status::OK();
  }

  Status CheckExpiry(size_t row) const {
    constexpr std::string_view kProblem =
        "is not allowed with op 'expire', which takes exactly one end_<key column>";
    bool has_end = false;
    for (size_t index = 0; index < rows_.keys.size(); ++index) {
      if (rows_.keys[index]->IsValid(row)) {
        return MakeError(*rows_.keys[index], row, GetKeyName(index), kProblem);
      }
      if (rows_.ends[index]->IsValid(row) && std::exchange(has_end, true)) {
        return MakeError(*rows_.ends[index], row, GetEndName(index), kProblem);
      }
    }
    return has_end ? Status::OK() : MakeOpError(row, "needs a value in one end_<key column>");
  }

  Status CheckBounds(size_t row) const {
    const auto has_value = [row](const auto& column) { return column->IsValid(row); };
    if (rows_.kinds[row] == OpKind::kDeleteRange && std::ranges::none_of(rows_.keys, has_value) &&
        std::ranges::none_of(rows_.ends, has_value)) {
      return MakeOpError(
          row,
          std::format(
              "needs a bound in column '{}' or '{}'; it would otherwise delete the whole table",
              GetKeyName(0), GetEndName(0)));
    }
    bool has_end = false;
    for (size_t index = 1; index < rows_.keys.size(); ++index) {
      if (rows_.keys[index]->IsValid(row) && rows_.keys[index - 1]->IsNull(row)) {
        return MakeGapError(*rows_.keys[index], row, GetKeyName(index), GetKeyName(index - 1));
      }
      has_end = has_end || rows_.ends[index - 1]->IsValid(row);
      const arrow::Array& previous = *(has_end ? rows_.ends : rows_.keys)[index - 1];
      if (rows_.ends[index]->IsValid(row) && previous.IsNull(row)) {
        return MakeGapError(*rows_.ends[index], row, GetEndName(index),
                            has_end ? GetEndName(index - 1) : GetKeyName(index - 1));
      }
    }
    return Status::OK();
  }

  Status MakeGapError(const arrow::Array& column, size_t row, std::string_view name,
                      std::string_view null_name) const {
    return MakeError(column, row, name,
                     std::format("follows a null in column '{}' of the range bound", null_name));
  }

  // Adds the user-facing size of each value to `sizes`.
  static void AddSizes(const arrow::ArrayVector& columns, std::vector<size_t>& sizes) {
    size_t fixed_bytes = 0;
    for (const auto& column : columns) {
      const ColumnView view(*column);
      fixed_bytes += view.GetWidth();
      if (view.GetWidth() > 0) continue;
      for (size_t row = 0; row < sizes.size(); ++row) sizes[row] += view.GetVariable(row).size();
    }
    for (size_t& size : sizes) size += fixed_bytes;
  }

  // Names the longest variable-length value of the first row whose size exceeds `limit`.
  template <typename GetColumnName>
  Status CheckLimit(const std::vector<size_t>& sizes, size_t limit, std::string_view subject,
                    const arrow::ArrayVector& columns, GetColumnName get_name) const {
    const auto size = std::ranges::find_if(sizes, [&](size_t bytes) { return bytes > limit; });
    if (size == sizes.end()) return Status::OK();
    const size_t row = size - sizes.begin();
    const auto longest = std::ranges::max_element(columns, {}, [&](const auto& column) {
      const ColumnView view(*column);
      return view.GetWidth() > 0 ? 0 : view.GetVariable(row).size();
    });
    return MakeError(
        **longest, row, get_name(longest - columns.begin()),
        std::format("makes the {} {} bytes long; the limit is {}", subject, *size, limit));
  }

  Status CheckSizes() const {
    std::vector<size_t> sizes(rows_.kinds.size());
    AddSizes(rows_.ends, sizes);
    ARROW_RETURN_NOT_OK(CheckLimit(sizes, kMaxKeyBytes, "range bound", rows_.ends,
                                   [&](size_t index) { return GetEndName(index); }));
    std::ranges::fill(sizes, 0);
    AddSizes(rows_.keys, sizes);
    ARROW_RETURN_NOT_OK(CheckLimit(sizes, kMaxKeyBytes, "key", rows_.keys,
                                   [&](size_t index) { return GetKeyName(index); }));
    AddSizes(rows_.values, sizes);
    for (size_t row = 0; row < sizes.size(); ++row) {
      if (sizes[row] <= kMaxRecordBytes) continue;
      sizes[row] -=
          PatchEncoder::CountAssignableBytes(rows_.values, table_.GetAddedColumnCount(), row);
    }
    return CheckLimit(sizes, kMaxRecordBytes, "record", rows_.values,
                      [&](size_t index) { return GetName(table_.GetValueIndices()[index]); });
  }

  const TableSchema& table_;
  const arrow::RecordBatch& batch_;
  const int64_t first_row_index_;
  const Result<PatchEncoder>& patch_encoder_;
  OperationRows rows_;
};

}  // namespace

std::optional<OpKind> ParseOpName(std::string_view name) {
  // Names of 5 or 6 letters are compared as integers, without a branch per name.
  const auto pack_lower_case = [](std::string_view text) {
    uint64_t word = text.size();
    for (size_t index = 0; index < 5; ++index) word = word << 8 | static_cast<uint8_t>(text[index]);
    return (word << 8 | static_cast<uint8_t>(text.back())) | 0x2020'2020'2020;
  };
  if (name.size() > 6 && arrow::internal::AsciiEqualsCaseInsensitive(name, "delete_range")) {
    return OpKind::kDeleteRange;
  }
  if (name.size() < 5 || name.size() > 6) return std::nullopt;
  const uint64_t word = pack_lower_case(name);
  size_t match = 0;
  for (size_t index = 0; index < kOpNames.size(); ++index) {
    match += word == pack_lower_case(kOpNames[index]) ? index + 1 : 0;
  }
  if (match == 0) return std::nullopt;
  return static_cast<OpKind>(match - 1);
}

Status ValidateBatchSchema(const TableSchema& table, const arrow::Schema& batch_schema) {
  const arrow::Schema& schema = *table.GetArrowSchema();
  std::set<std::string> known_names = {kOpColumn, kLimitColumn};
  for (const auto& field : schema.fields()) {
    known_names.insert(field->name());
    if (!field->nullable()) known_names.insert(kEndColumnPrefix + field->name());
  }
  for (const auto& field : batch_schema.fields()) {
    const std::string& name = field->name();
    if (!known_names.contains(name)) {
      if (IsUnnamedPandasIndex(name)) continue;
      std::string names;
      for (const auto& column : schema.fields()) names += column->name() + ", ";
      return Status::Invalid("unknown column '", name, "'; the columns are ", names,
                             "op, limit and end_<key column>");
    }
    if (batch_schema.GetFieldIndex(name) < 0) {
      return Status::Invalid("column '", name, "' appears twice");
    }
    if (const auto type = InferTableType(field->type()); !type.ok()) {
      return Status::Invalid("column '", name, "': ", type.status().message());
    }
  }
  return Status::OK();
}

Result<OperationRows> ReadOperationRows(const TableSchema& table, const arrow::RecordBatch& rows,
                                        int64_t first_row_index,
                                        const Result<PatchEncoder>& patch_encoder) {
  return RowReader(table, rows, first_row_index, patch_encoder).Read();
}

}  // namespace buftree
