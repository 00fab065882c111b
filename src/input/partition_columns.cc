#include "input/partition_columns.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <string_view>
#include <utility>

#include <arrow/api.h>
#include <arrow/util/string.h>
#include <arrow/util/uri.h>
#include <nlohmann/json.hpp>

#include "columnar/plain_layout.h"
#include "input/column_names.h"
#include "record/conversion.h"

namespace buftree {
namespace {

using ArrayPointer = std::shared_ptr<arrow::Array>;
using TypePointer = std::shared_ptr<arrow::DataType>;

constexpr std::string_view kRemedy =
    "pass --no-partition-columns to disregard directory names, but not if one of them gives 'op' "
    "or "
    "a range bound: it would count as null";

Result<ArrayPointer> RepeatValue(const PartitionColumn& column, int64_t row_count) {
  if (!column.value) return arrow::MakeArrayOfNull(arrow::utf8(), row_count);
  return arrow::MakeArrayFromScalar(arrow::StringScalar(*column.value), row_count);
}

// A program wrote the directory's name, so 1.500 has a decimal point whatever the files use.
ColumnSource ChooseSource(const PartitionColumn& column) {
  const auto value =
      nlohmann::json::parse(column.value.value_or(""), nullptr, /*allow_exceptions=*/false);
  return value.is_number_float() ? ColumnSource::kJsonNumber : ColumnSource::kText;
}

// Whether `value` and `expected`, each of one row, are equal as one of `types`.
bool IsEqualAsAny(const ArrayPointer& value, const ArrayPointer& expected,
                  const std::vector<TypePointer>& types) {
  return std::ranges::any_of(types, [&](const TypePointer& type) {
    const auto first = ConvertColumn(value, type, "");
    const auto second = ConvertColumn(expected, type, "");
    return first.ok() && second.ok() &&
           (*first)->Equals(*second, arrow::EqualOptions().nans_equal(true));
  });
}

// `may_omit_values` says that a null stands for a row without the column.
Status CheckColumnMatches(const FileColumn& column, const PartitionColumn& partition,
                          bool may_omit_values, int64_t first_row_index) {
  for (const FileColumn& other_kind : column.other_kinds) {
    ARROW_RETURN_NOT_OK(
        CheckColumnMatches(other_kind, partition, may_omit_values, first_row_index));
  }
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer expected, RepeatValue(partition, 1));
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer values, ConvertToPlainType(column.values));
  std::vector<TypePointer> types = {values->type()};
  if (column.source != ColumnSource::kTyped) {
    // Text may spell one value in several ways, such as 01 and 1.
    types.push_back(arrow::decimal128(38, 9));
    types.push_back(arrow::timestamp(arrow::TimeUnit::NANO, "UTC"));
  }
  // Only the first row that differs from its predecessor is converted.
  for (int64_t row = 0, checked_row = -1; row < values->length(); ++row) {
    if (may_omit_values && values->IsNull(row)) continue;
    if (checked_row >= 0 && values->RangeEquals(row, row + 1, checked_row, *values)) continue;
    checked_row = row;
    if (IsEqualAsAny(values->Slice(row, 1), expected, types)) continue;
    return MakeValueError(
        *values, row, first_row_index + row, column.name,
        std::format("contradicts the directory '{}={}'; {}", partition.name,
                    partition.value.value_or(std::string(kNullPartitionValue)), kRemedy));
  }
  return Status::OK();
}

Status AddColumn(const PartitionColumn& partition, bool may_omit_values, int64_t first_row_index,
                 FileBlock& block) {
  const auto names =
      block.columns | std::views::transform(&FileColumn::name) | std::ranges::to<std::vector>();
  const std::optional<size_t> index = FindColumnName(partition.name, names);
  if (index) {
    ARROW_RETURN_NOT_OK(
        CheckColumnMatches(block.columns[*index], partition, may_omit_values, first_row_index));
    if (!may_omit_values) return Status::OK();
  }
  ARROW_ASSIGN_OR_RAISE(ArrayPointer values,
                        RepeatValue(partition, std::max<int64_t>(block.row_count, 1)));
  FileColumn& column = index ? block.columns[*index] : block.columns.emplace_back();
  column = {partition.name, std::move(values), ChooseSource(partition)};
  return Status::OK();
}

class PartitionReader final : public BlockReader {
 public:
  PartitionReader(std::unique_ptr<BlockReader> reader, std::vector<PartitionColumn> columns)
      : reader_(std::move(reader)), columns_(std::move(columns)) {}

  Result<FileChunk> ReadChunk() override {
    ARROW_ASSIGN_OR_RAISE(FileChunk chunk, reader_->ReadChunk());
    if (chunk == nullptr) return nullptr;
    return [chunk = std::move(chunk), columns = columns_, may_omit_values = !HasFixedColumns()](
               int64_t first_row_index) -> Result<std::vector<FileBlock>> {
      ARROW_ASSIGN_OR_RAISE(std::vector<FileBlock> blocks, chunk(first_row_index));
      for (FileBlock& block : blocks) {
        for (const PartitionColumn& column : columns) {
          ARROW_RETURN_NOT_OK(AddColumn(column, may_omit_values, first_row_index, block));
        }
        first_row_index += block.row_count;
      }
      return blocks;
    };
  }

  std::vector<FileSplit> ListSplits(uint64_t byte_count) const override {
    return reader_->ListSplits(byte_count);
  }
  std::vector<DeclaredColumn> GetDeclaredColumns() const override {
    return reader_->GetDeclaredColumns();
  }
  bool IsText() const override { return reader_->IsText(); }
  bool HasFixedColumns() const override { return reader_->HasFixedColumns(); }

 private:
  const std::unique_ptr<BlockReader> reader_;
  const std::vector<PartitionColumn> columns_;
};

}  // namespace

bool IsPartitionName(std::string_view name) { return name.contains('=') && name.front() != '='; }

Result<std::vector<PartitionColumn>> ParsePartitionColumns(const std::filesystem::path& path) {
  std::vector<PartitionColumn> columns;
  for (const std::filesystem::path& component : path.lexically_normal().parent_path()) {
    const std::string_view directory = component.native();
    if (!IsPartitionName(directory)) continue;
    const size_t separator = directory.find('=');
    const std::string_view text = directory.substr(separator + 1);
    if (arrow::internal::AsciiEqualsCaseInsensitive(text, "null")) {
      return Status::Invalid("the directory '", directory,
                             "' means null to DuckDB and text to pyarrow; rename its value to ",
                             kNullPartitionValue, " for null, or escape a letter for text, or ",
                             kRemedy);
    }
    PartitionColumn column{.name = arrow::util::UriUnescape(directory.substr(0, separator))};
    if (text != kNullPartitionValue) column.value = arrow::util::UriUnescape(text);
    const auto earlier = std::ranges::find(columns, column.name, &PartitionColumn::name);
    if (earlier == columns.end()) {
      columns.push_back(std::move(column));
    } else if (earlier->value != column.value) {
      return Status::Invalid("two directories give different values to column '", column.name,
                             "'; ", kRemedy);
    }
  }
  return columns;
}

std::unique_ptr<BlockReader> AddPartitionColumns(std::unique_ptr<BlockReader> reader,
                                                 std::vector<PartitionColumn> columns) {
  if (columns.empty()) return reader;
  return std::make_unique<PartitionReader>(std::move(reader), std::move(columns));
}

}  // namespace buftree
