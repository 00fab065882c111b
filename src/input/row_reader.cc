#include "input/row_reader.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include <arrow/api.h>
#include <arrow/array/concatenate.h>
#include <arrow/compute/api_vector.h>
#include <arrow/util/string.h>

#include "input/block_mapper.h"
#include "input/column_names.h"
#include "input/common_type.h"
#include "input/json_reader.h"
#include "input/text_spelling.h"
#include "record/conversion.h"
#include "record/operation_rows.h"
#include "record/pandas_index.h"
#include "record/schema.h"

namespace buftree {
namespace {

using ArrayPointer = std::shared_ptr<arrow::Array>;

using RecordBatchPointer = std::shared_ptr<arrow::RecordBatch>;

bool HoldsBytes(const arrow::Field& field) {
  const arrow::Type::type type_id = field.type()->id();
  return arrow::is_base_binary_like(type_id) || type_id == arrow::Type::FIXED_SIZE_BINARY;
}

// Returns `values` with each null replaced by that row of `others`.
Result<ArrayPointer> FillNulls(const ArrayPointer& values, const ArrayPointer& others) {
  const int64_t row_count = values->length();
  std::vector<int64_t> indices(row_count);
  for (int64_t row = 0; row < row_count; ++row) {
    indices[row] = values->IsValid(row) ? row : row_count + row;
  }
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer both, arrow::Concatenate({values, others}));
  return arrow::compute::Take(
      *both, arrow::Int64Array(row_count, arrow::Buffer::FromVector(std::move(indices))));
}

// Converts one column of one block.
class ColumnConverter {
 public:
  ColumnConverter(std::shared_ptr<arrow::Field> field, bool is_op_column, InputSurvey& survey,
                  NumberRewriter& number_rewriter)
      : field_(std::move(field)),
        is_op_column_(is_op_column),
        survey_(survey),
        number_rewriter_(number_rewriter) {}

  Result<ArrayPointer> Convert(const FileColumn& column, int64_t first_row_index) {
    ARROW_RETURN_NOT_OK(CheckIsNotNested(column, first_row_index));
    ARROW_ASSIGN_OR_RAISE(ArrayPointer values, ConvertKind(column, first_row_index));
    for (const FileColumn& other_kind : column.other_kinds) {
      ARROW_ASSIGN_OR_RAISE(const ArrayPointer others, ConvertKind(other_kind, first_row_index));
      ARROW_ASSIGN_OR_RAISE(values, FillNulls(values, others));
    }
    return values;
  }

 private:
  Result<ArrayPointer> ConvertKind(const FileColumn& column, int64_t first_row_index) {
    ArrayPointer values = column.values;
    if (column.source == ColumnSource::kTyped && !InferTableType(field_->type()).ok()) {
      auto converted = ConvertToCommonType(values, field_->type());
      if (converted.ok()) return converted;
      return Status::Invalid("column '", field_->name(), "' has a value of type ",
                             values->type()->ToString(), " that cannot be converted to ",
                             field_->type()->ToString(), " without loss");
    }
    const bool may_have_locale =
        column.source == ColumnSource::kText || column.source == ColumnSource::kJsonString;
    if (may_have_locale && (!HoldsBytes(*field_) || is_op_column_)) {
      find_evidence_ = [&] { return survey_.FindDecimalSeparator(column.name); };
      ARROW_ASSIGN_OR_RAISE(
          values, RewriteColumn(static_cast<const arrow::StringArray&>(*values), first_row_index));
    }
    return ConvertColumn(values, field_->type(), field_->name(), first_row_index);
  }

  Result<ArrayPointer> RewriteColumn(const arrow::StringArray& column, int64_t first_row_index) {
    arrow::StringBuilder builder;
    ARROW_RETURN_NOT_OK(builder.Reserve(column.length()));
    ARROW_RETURN_NOT_OK(builder.ReserveData(column.total_values_length()));
    for (int64_t row = 0; row < column.length(); ++row) {
      const std::string_view text = column.IsNull(row) ? "" : TrimSpace(column.GetView(row));
      if (is_op_column_ ? column.IsNull(row) : IsNullSpelling(text)) {
        builder.UnsafeAppendNull();
        continue;
      }
      if (IsRoundedBySpreadsheet(text) && !arrow::is_floating(field_->type()->id()) &&
          !survey_.options().is_repeated) {
        return MakeValueError(
            column, row, first_row_index + row, field_->name(),
            "looks like a number that a spreadsheet has rounded; write all of its digits");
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
      problem =
          "is malformed, or has another decimal separator or currency than the rest of the column";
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
    if (arrow::is_temporal(type_id)) return RewriteTemporalValue(text);
    return number_rewriter_.RewriteNumber(text, scratch_, find_evidence_);
  }

  RewrittenText RewriteTemporalValue(std::string_view text) {
    const InputOptions& options = survey_.options();
    const RewrittenText rewritten = RewriteDateTime(text, options.date_order, scratch_);
    if (rewritten.spelling != Spelling::kAmbiguous || !options.is_repeated ||
        options.date_order != DateOrder::kMonthFirst) {
      return rewritten;
    }
    // Up to 0.7.0, 01.02.2024 was saved as 01/02/2024 is.
    std::string date(text);
    std::ranges::replace(date | std::views::take(std::string_view("01.02.").size()), '.', '/');
    const RewrittenText saved = RewriteDateTime(date, options.date_order, scratch_);
    return saved.spelling == Spelling::kRecognized ? saved
                                                   : RewrittenText{Spelling::kAmbiguous, text};
  }

  std::shared_ptr<arrow::Field> field_;
  bool is_op_column_;
  InputSurvey& survey_;
  NumberRewriter& number_rewriter_;
  NumberRewriter::EvidenceFinder find_evidence_;
  std::string scratch_;
};

// A JSON object without `op` is an insert, as a file without that column is.
Result<ArrayPointer> ReplaceNullsWithInsert(const arrow::StringArray& ops) {
  arrow::StringBuilder builder;
  for (const std::optional<std::string_view> op : ops) {
    ARROW_RETURN_NOT_OK(builder.Append(op.value_or("insert")));
  }
  return builder.Finish();
}

// An update that has lost its `op` would replace the whole record.
Status CheckOpsArePresent(const arrow::Array& ops, int64_t first_row_index) {
  for (int64_t row = 0; ops.null_count() > 0 && row < ops.length(); ++row) {
    if (ops.IsValid(row)) continue;
    return Status::Invalid(
        "row ", first_row_index + row,
        " has no field 'op', which --update-columns needs in every object: "
        "'update' assigns those columns, and 'insert' replaces the whole record");
  }
  return Status::OK();
}

// Without the skipped `column`, a range deletion would remove more than its row selects.
Status CheckHasNoBounds(const FileColumn& column, const arrow::RecordBatch& rows,
                        int64_t first_row_index) {
  const auto ops = std::static_pointer_cast<arrow::StringArray>(rows.GetColumnByName(kOpColumn));
  for (int64_t row = 0; ops != nullptr && row < rows.num_rows(); ++row) {
    const std::optional<OpKind> kind = ParseOpName(ops->GetView(row));
    if (!kind || !IsRangeDeletion(*kind) || column.values->IsNull(row)) continue;
    return Status::Invalid("row ", first_row_index + row, ": the bound '", column.name, "' of op '",
                           ops->GetView(row),
                           "' is not in this table's key; give each table a file of its own");
  }
  for (const FileColumn& other_kind : column.other_kinds) {
    ARROW_RETURN_NOT_OK(CheckHasNoBounds(other_kind, rows, first_row_index));
  }
  return Status::OK();
}

// With the bound `name`, a delete_range would select other records in another table of the file.
Status CheckHasNoRangeBound(const std::string& name, const arrow::RecordBatch& rows,
                            int64_t first_row_index) {
  const auto ops = std::static_pointer_cast<arrow::StringArray>(rows.GetColumnByName(kOpColumn));
  const ArrayPointer bounds = rows.GetColumnByName(name);
  for (int64_t row = 0; ops != nullptr && bounds != nullptr && row < rows.num_rows(); ++row) {
    if (bounds->IsNull(row) || ParseOpName(ops->GetView(row)) != OpKind::kDeleteRange) continue;
    return Status::Invalid("row ", first_row_index + row, ": the bound '", name,
                           "' of op 'delete_range' is not in the columns that begin the keys of "
                           "all tables of this file; give each table a file of its own");
  }
  return Status::OK();
}

// REQUIRES: `rows` is not empty, and its `op` column, if any, holds strings.
bool HasInserts(const arrow::RecordBatch& rows) {
  const auto ops = std::static_pointer_cast<arrow::StringArray>(rows.GetColumnByName(kOpColumn));
  return ops == nullptr ||
         std::any_of(ops->begin(), ops->end(), [](std::optional<std::string_view> op) {
           return arrow::internal::AsciiEqualsCaseInsensitive(op.value_or(""), "insert");
         });
}

bool HasEmptyString(const arrow::StringArray& strings) {
  return std::any_of(strings.begin(), strings.end(),
                     [](std::optional<std::string_view> text) { return text == ""; });
}

Result<ArrayPointer> ReplaceEmptyStringsWithNulls(const arrow::StringArray& strings) {
  arrow::StringBuilder builder;
  ARROW_RETURN_NOT_OK(builder.Reserve(strings.length()));
  ARROW_RETURN_NOT_OK(builder.ReserveData(strings.total_values_length()));
  for (const std::optional<std::string_view> text : strings) {
    text.value_or("").empty() ? builder.UnsafeAppendNull() : builder.UnsafeAppend(*text);
  }
  return builder.Finish();
}

// Returns Invalid if one of `numbers`, which have decimal commas, is such as 1.234. Outside its
// file, that would be read as a fraction.
Status CheckGroupSeparators(const arrow::StringArray& numbers, const std::string& name,
                            int64_t first_row_index) {
  for (int64_t row = 0; row < numbers.length(); ++row) {
    const std::string_view text = numbers.GetView(row);
    if (numbers.IsNull(row) || text.contains(',') || std::ranges::count(text, '.') != 1) continue;
    return MakeValueError(numbers, row, first_row_index + row, name,
                          "would be read from the output with a decimal point; pass --normalize "
                          "or --format parquet");
  }
  return Status::OK();
}

// Returns Invalid once the output would not show the decimal separator of a column. `numbers` are
// of the field at `index`, and were read with `separator`.
Status CheckCommaMeanings(const arrow::StringArray& numbers, DecimalSeparator separator,
                          const RowLayout& layout, int index) {
  constexpr int kComma = 1;
  constexpr int kPoint = 2;
  // Such as 1.234, which a reader takes for a fraction only if no column has decimal commas.
  constexpr int kAmbiguousPoint = 4;
  int found_meanings = 0;
  std::string scratch;
  for (const std::optional<std::string_view> value : numbers) {
    // Any other text has the same value with both separators.
    const std::string_view text = TrimSpace(value.value_or(""));
    if (!text.contains('.') && !text.contains(',')) continue;
    found_meanings |= separator == DecimalSeparator::kComma ? kComma : kPoint;
    if (separator != DecimalSeparator::kUnspecified) break;
    if (NumberRewriter(separator).RewriteNumber(text, scratch).spelling == Spelling::kAmbiguous) {
      found_meanings |= kAmbiguousPoint;
      break;
    }
  }
  std::vector<std::atomic<int>>& meanings = *layout.comma_meanings;
  meanings[index] |= found_meanings;
  if ((meanings[index] & (kComma | kPoint)) == (kComma | kPoint)) {
    return Status::Invalid("column '", layout.fields[index]->name(),
                           "' has decimal commas or points between thousands in one file, and "
                           "decimal points or commas between thousands in another; pass "
                           "--normalize or --format parquet");
  }
  const auto find_column = [&](int meaning) {
    return std::ranges::find_if(meanings, [&](int bits) { return (bits & meaning) != 0; }) -
           meanings.begin();
  };
  const auto comma_index = find_column(kComma);
  const auto point_index = find_column(kAmbiguousPoint);
  if (std::max(comma_index, point_index) == std::ssize(meanings)) return Status::OK();
  return Status::Invalid("column '", layout.fields[point_index]->name(),
                         "' has decimal points that would be ambiguous beside the decimal commas "
                         "of column '",
                         layout.fields[comma_index]->name(),
                         "'; pass --normalize or --format parquet");
}

class RowReader final : public arrow::RecordBatchReader {
 public:
  RowReader(std::unique_ptr<BlockReader> reader, RowLayout layout,
            std::shared_ptr<InputSurvey> survey, int64_t first_row_index)
      : survey_(std::move(survey)),
        layout_(std::move(layout)),
        field_names_(arrow::Schema(layout_.fields).field_names()),
        other_names_(arrow::Schema(layout_.other_fields).field_names()),
        has_fixed_columns_(reader->HasFixedColumns()),
        mapper_(
            std::move(reader),
            Rewriters(field_names_.size(), NumberRewriter(survey_->options().decimal_separator)),
            std::bind_front(&RowReader::ConvertBlock, this), first_row_index) {}

  // The first block decides the schema.
  Status ReadFirstBlock() { return mapper_.MapNextBlock().Value(&next_rows_); }

  std::shared_ptr<arrow::Schema> schema() const override { return schema_; }

  Status ReadNext(RecordBatchPointer* rows) override {
    while (next_rows_ && *next_rows_ == nullptr) {
      ARROW_ASSIGN_OR_RAISE(next_rows_, mapper_.MapNextBlock());
    }
    *rows = next_rows_ ? std::exchange(*next_rows_, nullptr) : nullptr;
    return Status::OK();
  }

 private:
  // One for each field.
  using Rewriters = std::vector<NumberRewriter>;

  // A column that only another table has, and its field there.
  using SkippedColumn = std::pair<const FileColumn*, const arrow::Field*>;

  // Returns the block's column for each field, or null.
  Result<std::vector<const FileColumn*>> MatchColumns(
      const FileBlock& block, std::vector<SkippedColumn>& skipped_columns) const {
    std::vector<const FileColumn*> columns(field_names_.size());
    for (const FileColumn& column : block.columns) {
      const std::optional<std::string> name = survey_->ResolveColumnName(column.name);
      if (!name) continue;
      const std::optional<size_t> index = FindResolvedColumn(column.name, *name, field_names_);
      if (!index) {
        if (const auto other_index = FindResolvedColumn(column.name, *name, other_names_)) {
          skipped_columns.emplace_back(&column, layout_.other_fields[*other_index].get());
          continue;
        }
        if (column.is_optional || IsUnnamedPandasIndex(*name) ||
            (IsUnnamedColumn(*name) && IsBlank(column)))
          continue;
        return Status::Invalid(
            "column '", *name, "' is not in the table, whose columns are ",
            FormatColumnNames(layout_.listed_names),
            "; pass --rename OLD=NEW or --ignore-column NAME",
            layout_.has_operations
                ? ", but ignore no misnamed value or range bound: it would count as null"
                : "");
      }
      if (columns[*index] != nullptr) {
        return Status::Invalid("the file has column '", field_names_[*index], "' twice");
      }
      if (column.has_encoded_bytes && layout_.is_written_as_csv) {
        return Status::Invalid("column '", column.name,
                               "' has an encoded type such as UUID, INTERVAL or a pandas Period, "
                               "which has no spelling in CSV; cast it to text in the file, or pass "
                               "--format parquet");
      }
      if (column.has_encoded_bytes && layout_.fields[*index]->type()->id() == arrow::Type::STRING &&
          !survey_->options().is_repeated) {
        return Status::Invalid(
            "column '", column.name,
            "' has an encoded type such as UUID, INTERVAL or a pandas Period, which is no text; "
            "cast it to text in the file, or use a column of its storage type");
      }
      columns[*index] = &column;
    }
    return columns;
  }

  // Returns Invalid if `rows` need a field that is a pandas index whose values the file lacks.
  Status CheckOmittedIndex(const std::string& index_name,
                           const std::vector<const FileColumn*>& columns,
                           const arrow::RecordBatch& rows) const {
    const std::optional<std::string> name = survey_->ResolveColumnName(index_name);
    const auto index = name ? FindResolvedColumn(index_name, *name, field_names_) : std::nullopt;
    if (!index || columns[*index] != nullptr) return Status::OK();
    if (std::ranges::contains(layout_.value_indices, static_cast<int>(*index)) && !HasInserts(rows))
      return Status::OK();
    return Status::Invalid(
        "column '", index_name,
        "' is a pandas RangeIndex, whose values a partitioned or filtered file "
        "lacks; write it with index=True, or pass --ignore-column NAME",
        layout_.has_operations ? ", but ignore no range bound: it would count as null" : "");
  }

  // Returns Invalid if a pandas index that the table lacks may be a misnamed bound of `rows`.
  Status CheckUnknownIndex(const std::string& index_name, const arrow::RecordBatch& rows) const {
    const std::optional<std::string> name = survey_->ResolveColumnName(index_name);
    if (!layout_.has_operations || !name || IsUnnamedPandasIndex(*name) ||
        FindResolvedColumn(index_name, *name, field_names_)) {
      return Status::OK();
    }
    const auto ops = std::static_pointer_cast<arrow::StringArray>(rows.GetColumnByName(kOpColumn));
    for (int64_t row = 0; ops != nullptr && row < rows.num_rows(); ++row) {
      const std::optional<OpKind> kind = ParseOpName(ops->GetView(row));
      if (!kind || IsPointOperation(*kind)) continue;
      return Status::Invalid("the pandas RangeIndex '", index_name, "' may be a bound of op '",
                             ops->GetView(row),
                             "', but is not in the table; pass --rename OLD=NEW if it is a bound, "
                             "and --ignore-column NAME only if it is not");
    }
    return Status::OK();
  }

  Status ChooseOutputFields(const std::vector<const FileColumn*>& columns) {
    arrow::FieldVector output_fields;
    for (size_t index = 0; index < columns.size(); ++index) {
      if (columns[index] == nullptr && has_fixed_columns_ && layout_.has_operations) continue;
      output_indices_.push_back(index);
      output_fields.push_back(layout_.fields[index]);
    }
    if (output_fields.empty()) return Status::Invalid("the file has none of the table's columns");
    for (const int index : layout_.verbatim_indices) {
      output_fields.push_back(layout_.fields[index]->WithType(arrow::utf8()));
    }
    schema_ = arrow::schema(std::move(output_fields));
    return Status::OK();
  }

  // Returns null for an empty block. The first call runs alone.
  Result<RecordBatchPointer> ConvertBlock(const FileBlock& block, int64_t first_row_index,
                                          Rewriters& rewriters) {
    std::vector<SkippedColumn> skipped_columns;
    ARROW_ASSIGN_OR_RAISE(const auto columns, MatchColumns(block, skipped_columns));
    if (schema_ == nullptr) ARROW_RETURN_NOT_OK(ChooseOutputFields(columns));
    if (block.row_count == 0) return nullptr;
    // The writer of a file that quotes even its numbers cannot spell null but as "".
    const bool has_only_bytes =
        std::ranges::all_of(output_indices_,
                            [&](size_t index) {
                              return columns[index] == nullptr ||
                                     HoldsBytes(*layout_.fields[index]);
                            }) &&
        std::ranges::all_of(skipped_columns, [](const SkippedColumn& skipped) {
          return HoldsBytes(*skipped.second);
        });
    const bool may_spell_null_with_quotes = block.quotes_every_field && !has_only_bytes;
    const bool is_new = !survey_->options().is_repeated;
    arrow::ArrayVector arrays;
    for (const size_t index : output_indices_) {
      const auto& field = layout_.fields[index];
      const bool is_op_column = layout_.has_operations && field->name() == kOpColumn;
      ArrayPointer values;
      if (columns[index] == nullptr) {
        ARROW_ASSIGN_OR_RAISE(values, arrow::MakeArrayOfNull(field->type(), block.row_count));
      } else {
        FileColumn column = *columns[index];
        if (may_spell_null_with_quotes && HoldsBytes(*field) &&
            column.source == ColumnSource::kText &&
            HasEmptyString(static_cast<arrow::StringArray&>(*column.values)) &&
            survey_->QuotesEveryField()) {
          ARROW_ASSIGN_OR_RAISE(
              column.values,
              ReplaceEmptyStringsWithNulls(static_cast<arrow::StringArray&>(*column.values)));
        }
        if (const auto row =
                is_op_column && is_new ? FindExplicitNull(block, column) : std::nullopt) {
          return MakeValueError(*column.values, *row, first_row_index + *row, kOpColumn,
                                kUnknownOpProblem);
        }
        ColumnConverter converter(field, is_op_column, *survey_, rewriters[index]);
        ARROW_ASSIGN_OR_RAISE(values, converter.Convert(column, first_row_index));
      }
      if (is_op_column && !has_fixed_columns_) {
        if (layout_.requires_op && is_new) {
          ARROW_RETURN_NOT_OK(CheckOpsArePresent(*values, first_row_index));
        }
        ARROW_ASSIGN_OR_RAISE(values,
                              ReplaceNullsWithInsert(static_cast<arrow::StringArray&>(*values)));
      }
      arrays.push_back(std::move(values));
    }
    for (const int index : layout_.verbatim_indices) {
      ArrayPointer& text = arrays.emplace_back();
      if (columns[index] == nullptr) {
        ARROW_ASSIGN_OR_RAISE(text, arrow::MakeArrayOfNull(arrow::utf8(), block.row_count));
        continue;
      }
      ColumnConverter converter(layout_.fields[index]->WithType(arrow::utf8()),
                                /*is_op_column=*/false, *survey_, rewriters[index]);
      ARROW_ASSIGN_OR_RAISE(text, converter.Convert(*columns[index], first_row_index));
      if (rewriters[index].separator() == DecimalSeparator::kComma) {
        ARROW_RETURN_NOT_OK(CheckGroupSeparators(static_cast<arrow::StringArray&>(*text),
                                                 field_names_[index], first_row_index));
      }
      ARROW_RETURN_NOT_OK(CheckCommaMeanings(static_cast<arrow::StringArray&>(*text),
                                             rewriters[index].separator(), layout_, index));
    }
    auto rows = arrow::RecordBatch::Make(schema_, block.row_count, std::move(arrays));
    for (const std::string& index_name : block.omitted_index_names) {
      if (is_new) ARROW_RETURN_NOT_OK(CheckOmittedIndex(index_name, columns, *rows));
      if (is_new) ARROW_RETURN_NOT_OK(CheckUnknownIndex(index_name, *rows));
    }
    for (const FileColumn& column : block.columns) {
      if (is_new && column.is_optional) ARROW_RETURN_NOT_OK(CheckUnknownIndex(column.name, *rows));
    }
    for (const SkippedColumn& skipped : skipped_columns) {
      ARROW_RETURN_NOT_OK(CheckHasNoBounds(*skipped.first, *rows, first_row_index));
    }
    for (const std::string& name : layout_.unshared_bound_names) {
      if (is_new) ARROW_RETURN_NOT_OK(CheckHasNoRangeBound(name, *rows, first_row_index));
    }
    return rows;
  }

  const std::shared_ptr<InputSurvey> survey_;
  const RowLayout layout_;
  const std::vector<std::string> field_names_;
  const std::vector<std::string> other_names_;
  const bool has_fixed_columns_;
  // Into layout_.fields, for the fields of schema_.
  std::vector<size_t> output_indices_;
  std::shared_ptr<arrow::Schema> schema_;
  // Nothing at the end of the file, and null if the next block is yet to be read.
  std::optional<RecordBatchPointer> next_rows_;
  // Last, because its threads use the other members.
  BlockMapper<Rewriters, RecordBatchPointer> mapper_;
};

}  // namespace

Result<std::shared_ptr<arrow::RecordBatchReader>> OpenRowReader(std::unique_ptr<BlockReader> reader,
                                                                RowLayout layout,
                                                                std::shared_ptr<InputSurvey> survey,
                                                                int64_t first_row_index) {
  auto rows = std::make_shared<RowReader>(std::move(reader), std::move(layout), std::move(survey),
                                          first_row_index);
  ARROW_RETURN_NOT_OK(rows->ReadFirstBlock());
  return rows;
}

}  // namespace buftree
