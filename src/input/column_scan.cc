#include "input/column_scan.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include <arrow/type.h>

#include "input/block_mapper.h"
#include "input/column_names.h"
#include "input/input_survey.h"
#include "input/json_reader.h"

namespace buftree {
namespace {

using ScannedColumns = std::vector<ScannedColumn>;

struct BlockCounts {
  int64_t row_count = 0;
  // For TextTypeInference::AddNumberSurplus, by column name.
  std::map<std::string, int64_t> number_surpluses;
};

Result<BlockCounts> ScanBlock(const InputOptions& options, InputSurvey& survey,
                              const std::vector<std::string>& key_names,
                              const ScannedColumns& earlier_columns, const FileBlock& block,
                              int64_t first_row_index, ScannedColumns& columns) {
  BlockCounts counts{.row_count = block.row_count};
  std::set<std::string> block_names;
  for (const FileColumn& column : block.columns) {
    std::optional<std::string> name = survey.ResolveColumnName(column.name);
    if (!name) continue;
    // Only text has spaces around names by accident.
    if (column.source == ColumnSource::kTyped && *name == TrimSpace(column.name))
      name = column.name;
    ARROW_RETURN_NOT_OK(CheckIsNotNested(column, first_row_index));
    if (!block_names.insert(*name).second) {
      return Status::Invalid("the file has column '", *name, "' twice");
    }
    auto scanned = std::ranges::find(columns, *name, &ScannedColumn::name);
    if (scanned == columns.end()) {
      const std::optional<size_t> index = FindColumnName(*name, GetColumnNames(earlier_columns));
      scanned = columns.insert(scanned, {*name, index ? earlier_columns[*index].text_inference
                                                      : TextTypeInference(options)});
      scanned->text_inference.StartFile(options);
      if (FindColumnName(*name, key_names)) scanned->text_inference.MarkAsKey();
      if (survey.IsTextColumn(*name)) scanned->text_inference.KeepAsText();
    }
    if (column.source == ColumnSource::kTyped) {
      scanned->stated_type = column.values->type();
      scanned->is_blank = false;
    } else if (column.stated_type != nullptr && !survey.IsTextColumn(*name)) {
      // A column without values is inferred to hold strings, whatever other files have in it.
      if (column.stated_type->id() != arrow::Type::STRING || !IsBlank(column)) {
        scanned->stated_type = column.stated_type;
      }
      scanned->is_blank = false;
    } else {
      const auto find_evidence = [&] { return survey.FindDecimalSeparator(column.name); };
      int64_t& surplus = counts.number_surpluses[*name];
      surplus += scanned->text_inference.AddValues(column, first_row_index, find_evidence);
      for (const FileColumn& other_kind : column.other_kinds) {
        surplus += scanned->text_inference.AddValues(other_kind, first_row_index, find_evidence);
      }
      scanned->is_blank &= IsBlank(column);
    }
  }
  return counts;
}

}  // namespace

bool ScannedColumn::operator==(const ScannedColumn& other) const {
  const bool has_equal_type = stated_type != nullptr ? stated_type->Equals(other.stated_type)
                                                     : other.stated_type == nullptr;
  return name == other.name && text_inference == other.text_inference && has_equal_type &&
         is_blank == other.is_blank;
}

Result<FileScan> ScanColumns(const InputFile& file, const std::vector<std::string>& key_names,
                             const ScannedColumns& earlier_columns) {
  ARROW_ASSIGN_OR_RAISE(auto reader, file.OpenReader(key_names));
  const bool is_text = reader->IsText();
  FileScan scan{.has_fixed_columns = reader->HasFixedColumns(), .has_types = !is_text};
  InputSurvey survey(file, key_names);
  BlockMapper<ScannedColumns, BlockCounts> mapper(
      std::move(reader), {},
      std::bind_front(ScanBlock, file.options(), std::ref(survey), key_names, earlier_columns));
  std::map<std::string, int64_t> number_surpluses;
  while (true) {
    ARROW_ASSIGN_OR_RAISE(const std::optional<BlockCounts> counts, mapper.MapNextBlock());
    if (!counts || !is_text) break;
    scan.has_types |= counts->row_count > 0;
    for (const auto& [name, surplus] : counts->number_surpluses) number_surpluses[name] += surplus;
  }
  scan.columns = mapper.state();
  for (ScannedColumn& column : scan.columns) {
    column.text_inference.AddNumberSurplus(number_surpluses[column.name]);
  }
  // What a delimiter at the end of every line leaves.
  std::erase_if(scan.columns, [](const ScannedColumn& column) {
    return column.is_blank && IsUnnamedColumn(column.name);
  });
  return scan;
}

std::vector<std::string> GetColumnNames(const ScannedColumns& columns) {
  return columns | std::views::transform(&ScannedColumn::name) | std::ranges::to<std::vector>();
}

Status CheckTextColumnsExist(const InputOptions& options, const ScannedColumns& columns) {
  for (const std::string& name : options.text_columns) {
    const auto is_named = [&](const ScannedColumn& column) {
      return FindOptionName(column.name, {name}, nullptr).has_value();
    };
    if (std::ranges::any_of(columns, is_named)) continue;
    return Status::Invalid("--text-column '", name, "' names none of the columns ",
                           FormatColumnNames(GetColumnNames(columns)),
                           "; repeat the option for each column");
  }
  return Status::OK();
}

Result<std::vector<int>> FindKeyColumns(const std::vector<std::string>& key_names,
                                        const std::vector<std::string>& column_names) {
  std::vector<int> indices;
  for (const std::string& name : key_names) {
    const std::optional<size_t> index = FindColumnName(name, column_names);
    if (!index) {
      return Status::Invalid("key column '", name, "' is not in the file, whose columns are ",
                             FormatColumnNames(column_names));
    }
    indices.push_back(static_cast<int>(*index));
  }
  return indices;
}

}  // namespace buftree
