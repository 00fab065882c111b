#include "client/operation_reader.h"

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <arrow/api.h>
#include <arrow/util/string.h>

#include "client/column_names.h"
#include "client/text_spelling.h"
#include "record/conversion.h"

namespace buftree {
namespace {

using ArrayPointer = std::shared_ptr<arrow::Array>;

// Converts one column of a file, block by block.
class ColumnConverter {
 public:
  ColumnConverter(std::shared_ptr<arrow::Field> field, const InputOptions& options)
      : field_(std::move(field)),
        date_order_(options.date_order),
        number_rewriter_(options.decimal_separator) {}

  Result<ArrayPointer> Convert(const FileColumn& column, int64_t first_row_index) {
    const arrow::Type::type type_id = field_->type()->id();
    const bool holds_bytes =
        arrow::is_base_binary_like(type_id) || type_id == arrow::Type::FIXED_SIZE_BINARY;
    ArrayPointer values = column.values;
    if (column.source != ColumnSource::kTyped && (!holds_bytes || field_->name() == kOpColumn)) {
      ARROW_ASSIGN_OR_RAISE(
          values, RewriteColumn(static_cast<const arrow::StringArray&>(*values), first_row_index));
    }
    return ConvertColumn(values, field_->type(), field_->name(), first_row_index);
  }

 private:
  Result<ArrayPointer> RewriteColumn(const arrow::StringArray& column, int64_t first_row_index) {
    arrow::StringBuilder builder;
    ARROW_RETURN_NOT_OK(builder.Reserve(column.length()));
    ARROW_RETURN_NOT_OK(builder.ReserveData(column.total_values_length()));
    for (int64_t row = 0; row < column.length(); ++row) {
      const std::string_view text = column.IsNull(row) ? "" : TrimSpace(column.GetView(row));
      if (IsNullSpelling(text)) {
        builder.UnsafeAppendNull();
        continue;
      }
      const RewrittenText rewritten = RewriteValue(text);
      if (rewritten.spelling != Spelling::kRecognized) {
        ARROW_RETURN_NOT_OK(CheckUnrecognizedValue(column, row, first_row_index, rewritten));
      }
      ARROW_RETURN_NOT_OK(builder.Append(rewritten.text));
    }
    return builder.Finish();
  }

  // ConvertColumn decides about the others, such as NaN.
  Status CheckUnrecognizedValue(const arrow::Array& column, int64_t row, int64_t first_row_index,
                                const RewrittenText& rewritten) const {
    const bool is_temporal = arrow::is_temporal(field_->type()->id());
    std::string_view problem;
    if (rewritten.spelling == Spelling::kAmbiguous) {
      problem = is_temporal ? kAmbiguousDateProblem : kAmbiguousNumberProblem;
    } else if (!is_temporal && rewritten.text.find_first_of(".,") != std::string_view::npos) {
      problem = "is malformed, or has another decimal separator than the rest of the column";
    } else {
      return Status::OK();
    }
    return MakeValueError(column, row, first_row_index + row, field_->name(), problem);
  }

  RewrittenText RewriteValue(std::string_view text) {
    const arrow::Type::type type_id = field_->type()->id();
    if (type_id == arrow::Type::STRING) {
      scratch_ = arrow::internal::AsciiToLower(text);
      return {Spelling::kRecognized, scratch_};
    }
    if (type_id == arrow::Type::BOOL) return RewriteBool(text);
    if (arrow::is_temporal(type_id)) return RewriteDateTime(text, date_order_, scratch_);
    return number_rewriter_.RewriteNumber(text, scratch_);
  }

  std::shared_ptr<arrow::Field> field_;
  DateOrder date_order_;
  NumberRewriter number_rewriter_;
  std::string scratch_;
};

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

// A JSON object without `op` is an insert, as a file without that column is.
Result<ArrayPointer> ReplaceNullsWithInsert(const arrow::StringArray& ops) {
  arrow::StringBuilder builder;
  for (const std::optional<std::string_view> op : ops) {
    ARROW_RETURN_NOT_OK(builder.Append(op.value_or("insert")));
  }
  return builder.Finish();
}

class OperationReader final : public arrow::RecordBatchReader {
 public:
  OperationReader(const InputFile& file, const TableSchema& table)
      : options_(file.options()),
        table_column_names_(table.GetArrowSchema()->field_names()),
        fields_(ListBatchFields(table)) {
    for (const auto& field : fields_) {
      field_names_.push_back(field->name());
      converters_.emplace_back(field, options_);
    }
  }

  Status Open(const InputFile& file) {
    ARROW_ASSIGN_OR_RAISE(reader_, file.OpenReader(field_names_));
    ARROW_ASSIGN_OR_RAISE(next_block_, reader_->ReadBlock());
    ARROW_ASSIGN_OR_RAISE(const auto columns, MatchColumns(*next_block_));
    arrow::FieldVector output_fields;
    for (size_t index = 0; index < fields_.size(); ++index) {
      if (columns[index] == nullptr && reader_->HasFixedColumns()) continue;
      output_indices_.push_back(index);
      output_fields.push_back(fields_[index]);
    }
    if (output_fields.empty()) return Status::Invalid("the file has none of the table's columns");
    schema_ = arrow::schema(std::move(output_fields));
    return Status::OK();
  }

  std::shared_ptr<arrow::Schema> schema() const override { return schema_; }

  Status ReadNext(std::shared_ptr<arrow::RecordBatch>* rows) override {
    *rows = nullptr;
    while (*rows == nullptr) {
      std::optional<FileBlock> block = std::exchange(next_block_, std::nullopt);
      if (!block) {
        ARROW_ASSIGN_OR_RAISE(block, reader_->ReadBlock());
      }
      if (!block) break;
      if (block->row_count > 0) ARROW_RETURN_NOT_OK(ConvertBlock(*block).Value(rows));
    }
    return Status::OK();
  }

 private:
  // Returns the block's column for each of fields_, or null.
  Result<std::vector<const FileColumn*>> MatchColumns(const FileBlock& block) const {
    std::vector<const FileColumn*> columns(fields_.size());
    for (const FileColumn& column : block.columns) {
      const std::optional<std::string> name = ResolveColumnName(column.name, options_);
      if (!name) continue;
      const std::optional<size_t> index = FindColumnName(*name, field_names_);
      if (!index) {
        if (IsUnnamedColumn(*name) && IsBlank(column)) continue;
        return Status::Invalid("column '", *name, "' is not in the table, whose columns are ",
                               FormatColumnNames(table_column_names_),
                               "; pass --rename OLD=NEW or --ignore-column NAME");
      }
      if (columns[*index] != nullptr) {
        return Status::Invalid("the file has column '", field_names_[*index], "' twice");
      }
      columns[*index] = &column;
    }
    return columns;
  }

  Result<std::shared_ptr<arrow::RecordBatch>> ConvertBlock(const FileBlock& block) {
    ARROW_ASSIGN_OR_RAISE(const auto columns, MatchColumns(block));
    arrow::ArrayVector arrays;
    for (const size_t index : output_indices_) {
      ARROW_ASSIGN_OR_RAISE(arrays.emplace_back(),
                            columns[index] == nullptr
                                ? arrow::MakeArrayOfNull(fields_[index]->type(), block.row_count)
                                : converters_[index].Convert(*columns[index], row_count_));
    }
    if (!reader_->HasFixedColumns()) {
      ARROW_ASSIGN_OR_RAISE(
          arrays.back(), ReplaceNullsWithInsert(static_cast<arrow::StringArray&>(*arrays.back())));
    }
    row_count_ += block.row_count;
    return arrow::RecordBatch::Make(schema_, block.row_count, std::move(arrays));
  }

  const InputOptions options_;
  const std::vector<std::string> table_column_names_;
  const arrow::FieldVector fields_;
  std::vector<std::string> field_names_;
  std::vector<ColumnConverter> converters_;

  std::unique_ptr<BlockReader> reader_;
  std::optional<FileBlock> next_block_;
  // Into fields_, for the fields of schema_.
  std::vector<size_t> output_indices_;
  std::shared_ptr<arrow::Schema> schema_;
  int64_t row_count_ = 0;
};

}  // namespace

Result<std::shared_ptr<arrow::RecordBatchReader>> OpenOperationReader(const InputFile& file,
                                                                      const TableSchema& table) {
  auto reader = std::make_shared<OperationReader>(file, table);
  ARROW_RETURN_NOT_OK(reader->Open(file));
  return reader;
}

}  // namespace buftree
