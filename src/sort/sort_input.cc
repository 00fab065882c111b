#include "sort/sort_input.h"

#include <algorithm>
#include <format>
#include <map>
#include <utility>

#include <arrow/type.h>

#include "columnar/plain_layout.h"
#include "input/column_names.h"
#include "input/column_scan.h"
#include "input/common_type.h"
#include "input/row_reader.h"
#include "record/schema.h"

namespace buftree {
namespace {

using TypePointer = std::shared_ptr<arrow::DataType>;

// Keeps the time zone, and the types that no table has, such as lists. Only table types can be
// compared. REQUIRES: `type` is a plain type.
TypePointer GetOutputType(const TypePointer& type, bool is_key) {
  const bool is_kept_outside_key =
      type->id() == arrow::Type::HALF_FLOAT || type->id() == arrow::Type::NA;
  if (type->id() == arrow::Type::TIMESTAMP || (is_kept_outside_key && !is_key)) return type;
  return InferTableType(type).ValueOr(type);
}

Result<TypePointer> UnifyTypes(const std::string& name, const TypePointer& earlier_type,
                               const TypePointer& type) {
  if (earlier_type == nullptr || earlier_type->id() == arrow::Type::NA) return type;
  if (type == nullptr || type->id() == arrow::Type::NA) return earlier_type;
  auto common_type = FindCommonType(GetOutputType(earlier_type, /*is_key=*/false),
                                    GetOutputType(type, /*is_key=*/false));
  if (common_type.ok()) return common_type;
  return Status::Invalid("column '", name, "' has the type ", type->ToString(), ", but ",
                         earlier_type->ToString(), " in an earlier file");
}

// The columns of the files so far.
class ColumnUnion {
 public:
  Status AddFile(const InputFile& file, const std::vector<std::string>& key_names) {
    ARROW_ASSIGN_OR_RAISE(FileScan scan, ScanColumns(file, key_names, columns_));
    const std::vector<std::string> earlier_names = GetColumnNames(columns_);
    const std::vector<std::string> names = GetColumnNames(scan.columns);
    for (ScannedColumn& column : scan.columns) {
      // As text, 10 would precede 9.
      if (FindColumnName(column.name, key_names) && column.text_inference.IsMixtureCertain()) {
        ARROW_RETURN_NOT_OK(column.text_inference.mixture_error());
      }
      const std::optional<size_t> index = FindColumnName(column.name, earlier_names);
      const Status& mixture_error = column.text_inference.GetPossibleMixtureError();
      if (!mixture_error.ok() &&
          (!index || mixture_error != columns_[*index].text_inference.GetPossibleMixtureError())) {
        mixture_paths_.insert_or_assign(index ? earlier_names[*index] : column.name, file.path());
      }
      if (!index) {
        if (is_fixed_) return MakeMismatchError(column.name, "this file", "an earlier one");
        columns_.push_back(std::move(column));
        continue;
      }
      ScannedColumn& earlier = columns_[*index];
      earlier.text_inference = std::move(column.text_inference);
      ARROW_ASSIGN_OR_RAISE(earlier.stated_type,
                            UnifyTypes(earlier.name, earlier.stated_type, column.stated_type));
    }
    for (const std::string& name : earlier_names) {
      if (!scan.has_fixed_columns || FindColumnName(name, names)) continue;
      return MakeMismatchError(name, "an earlier file", "this one");
    }
    is_fixed_ |= scan.has_fixed_columns;
    return Status::OK();
  }

  const std::vector<ScannedColumn>& columns() const { return columns_; }

  // Returns the file that caused the column's mixture_error. REQUIRES: it has one.
  const std::string& GetMixturePath(const ScannedColumn& column) const {
    return mixture_paths_.at(column.name);
  }

 private:
  static Status MakeMismatchError(const std::string& name, const char* first, const char* second) {
    return Status::Invalid("column '", name, "' is in ", first, " but not in ", second,
                           "; pass --rename OLD=NEW or --ignore-column NAME");
  }

  std::vector<ScannedColumn> columns_;
  // By column name.
  std::map<std::string, std::string> mixture_paths_;
  // False while all files are JSON Lines, whose rows may omit any field.
  bool is_fixed_ = false;
};

Status ChooseSchema(const std::vector<InputFile>& files, const std::vector<std::string>& key_names,
                    bool keeps_spelling, SortInput& input) {
  ColumnUnion all_columns;
  for (const InputFile& file : files) {
    ARROW_RETURN_NOT_OK(AddFileName(all_columns.AddFile(file, key_names), file.path()));
  }
  ARROW_ASSIGN_OR_RAISE(input.key_indices,
                        FindKeyColumns(key_names, GetColumnNames(all_columns.columns())));
  ARROW_RETURN_NOT_OK(CheckTextColumnsExist(files.front().options(), all_columns.columns()));
  arrow::FieldVector fields;
  for (const ScannedColumn& column : all_columns.columns()) {
    const bool is_key = std::ranges::contains(input.key_indices, std::ssize(fields));
    const Status& mixture_error = column.text_inference.mixture_error();
    if (is_key && !mixture_error.ok())
      return AddFileName(mixture_error, all_columns.GetMixturePath(column));
    TypePointer type = column.stated_type;
    if (type == nullptr || (type->id() == arrow::Type::NA && column.text_inference.has_rows())) {
      if (!mixture_error.ok()) {
        input.warnings.push_back(
            AddFileName(mixture_error, all_columns.GetMixturePath(column)).message());
      }
      // A table's key could have neither floats nor nulls.
      ARROW_ASSIGN_OR_RAISE(type, column.text_inference.GetType(/*is_key=*/false));
      if (keeps_spelling && type->id() != arrow::Type::STRING) {
        input.verbatim_indices.push_back(static_cast<int>(fields.size()));
      }
    } else {
      const Status status = column.text_inference.WidenStatedType(type).Value(&type);
      if (!status.ok()) return status.WithMessage("column '", column.name, "': ", status.message());
    }
    fields.push_back(arrow::field(column.name, GetOutputType(type, is_key)));
  }
  input.schema = arrow::schema(std::move(fields));
  return Status::OK();
}

// Keeps what all files declare about the field at `index`. `declarations` has the distinct ones.
Status ChooseDeclaration(int index, const std::vector<DeclaredColumn>& declarations,
                         SortInput& input) {
  const auto& field = input.schema->field(index);
  DeclaredColumn& chosen = input.declared_columns.emplace_back(field);
  if (declarations.size() == 1 &&
      GetPlainType(declarations.front().field->type())->Equals(field->type())) {
    chosen = declarations.front();
    chosen.field = chosen.field->WithName(field->name())->WithNullable(true);
  }
  const bool is_key = std::ranges::contains(input.key_indices, index);
  for (const DeclaredColumn& declared : declarations) {
    // The bytes of an interval are little-endian, and its months have no fixed length.
    if (is_key && (declared.HasInterval() || !InferTableType(field->type()).ok())) {
      return Status::Invalid("key column '", field->name(), "' has the type ",
                             declared.FormatType(), ", which cannot be sorted");
    }
    const bool is_widened_float = declared.field->type()->id() == arrow::Type::HALF_FLOAT;
    if (!declared.HasEqualType(chosen) && (declared.HasAnnotations() || is_widened_float)) {
      input.warnings.push_back(
          std::format("column '{}' has the type {} in a file, but {} in the output", field->name(),
                      declared.FormatType(), chosen.FormatType()));
    }
  }
  return Status::OK();
}

// For each field of a sort.
using Declarations = std::vector<std::vector<DeclaredColumn>>;

void AddDeclarations(const BlockReader& reader, const InputOptions& options,
                     const arrow::Schema& schema, Declarations& declarations) {
  const std::vector<std::string> names = schema.field_names();
  const std::vector<DeclaredColumn> columns = reader.GetDeclaredColumns();
  const auto has_column = [&](const std::string& name) {
    return std::ranges::any_of(columns,
                               [&](const auto& column) { return column.field->name() == name; });
  };
  for (const DeclaredColumn& column : columns) {
    const std::optional<std::string> name =
        ResolveColumnName(column.field->name(), options, has_column);
    const std::optional<size_t> index =
        name ? FindResolvedColumn(column.field->name(), *name, names) : std::nullopt;
    if (!index || column.field->type()->id() == arrow::Type::NA) continue;
    if (std::ranges::none_of(declarations[*index],
                             std::bind_front(&DeclaredColumn::HasEqualType, &column))) {
      declarations[*index].push_back(column);
    }
  }
}

Status AddSplits(const InputFile& file, const std::vector<std::string>& key_names,
                 uint64_t split_bytes, Declarations& declarations,
                 const std::shared_ptr<std::vector<std::atomic<int>>>& comma_meanings,
                 bool is_written_as_csv, SortInput& input) {
  ARROW_ASSIGN_OR_RAISE(const auto reader, file.OpenReader(key_names));
  AddDeclarations(*reader, file.options(), *input.schema, declarations);
  std::vector<FileSplit> splits = reader->ListSplits(split_bytes);
  if (splits.empty()) {
    ARROW_ASSIGN_OR_RAISE(const auto contents, file.OpenContents());
    ARROW_ASSIGN_OR_RAISE(const uint64_t size, contents->GetSize());
    splits.push_back({.byte_count = size});
  }
  const auto survey = std::make_shared<InputSurvey>(file, key_names);
  const auto layout =
      std::make_shared<RowLayout>(RowLayout{.fields = input.schema->fields(),
                                            .listed_names = input.schema->field_names(),
                                            .verbatim_indices = input.verbatim_indices,
                                            .comma_meanings = comma_meanings,
                                            .is_written_as_csv = is_written_as_csv});
  for (FileSplit& split : splits) {
    const uint64_t byte_count = split.byte_count;
    input.byte_count += byte_count;
    const auto open_reader = [split = std::move(split), layout, key_names, file,
                              survey]() -> Result<std::shared_ptr<arrow::RecordBatchReader>> {
      ARROW_ASSIGN_OR_RAISE(auto blocks,
                            split.open_reader ? file.OpenSplit(split) : file.OpenReader(key_names));
      return OpenRowReader(std::move(blocks), *layout, survey, split.first_row_index);
    };
    input.splits.push_back({file.path(), byte_count, open_reader});
  }
  return Status::OK();
}

}  // namespace

Result<SortInput> OpenSortInput(std::vector<InputFile> files,
                                const std::vector<std::string>& key_names, uint64_t split_bytes,
                                bool is_written_as_csv, bool keeps_spelling) {
  // Unlike a table's key, a sort key can be null.
  for (InputFile& file : files) file.SetValueColumns(key_names);
  SortInput input;
  ARROW_RETURN_NOT_OK(ChooseSchema(files, key_names, keeps_spelling, input));
  Declarations declarations(input.schema->num_fields());
  const auto comma_meanings =
      std::make_shared<std::vector<std::atomic<int>>>(input.schema->num_fields());
  for (const InputFile& file : files) {
    ARROW_RETURN_NOT_OK(AddFileName(AddSplits(file, key_names, split_bytes, declarations,
                                              comma_meanings, is_written_as_csv, input),
                                    file.path()));
  }
  for (int index = 0; index < input.schema->num_fields(); ++index) {
    ARROW_RETURN_NOT_OK(ChooseDeclaration(index, declarations[index], input));
  }
  arrow::FieldVector fields = input.schema->fields();
  for (const int index : input.verbatim_indices) {
    fields.push_back(fields[index]->WithType(arrow::utf8()));
  }
  input.schema = arrow::schema(std::move(fields));
  return input;
}

}  // namespace buftree
