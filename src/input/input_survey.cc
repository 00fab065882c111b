#include "input/input_survey.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <functional>
#include <utility>

#include <arrow/type.h>
#include <arrow/type_traits.h>

#include "input/column_names.h"

namespace buftree {
namespace {

// The decimal separators that some columns show.
struct ShownSeparators {
  bool has_point = false;
  bool has_comma = false;
  DecimalSeparator first_separator = DecimalSeparator::kUnspecified;

  void Add(DecimalSeparator separator) {
    if (first_separator == DecimalSeparator::kUnspecified) first_separator = separator;
    has_point |= separator == DecimalSeparator::kPoint;
    has_comma |= separator == DecimalSeparator::kComma;
  }
};

struct ColumnSummary {
  NumberRewriter rewriter{DecimalSeparator::kUnspecified};
  // Up to the value that shows the separator.
  bool has_only_numbers = true;
  // Text after a decimal point, or a code such as 01.2024.
  bool has_text = false;

  DecimalSeparator GetSeparator() const {
    return has_only_numbers ? rewriter.separator() : DecimalSeparator::kUnspecified;
  }
  bool IsUndecided() const {
    return has_only_numbers && rewriter.separator() == DecimalSeparator::kUnspecified;
  }
};

// What the rows at the start of a file show.
struct FileSummary {
  std::map<std::string, ColumnSummary, std::less<>> columns;
  bool has_fixed_columns = true;
  bool quotes_every_field = true;
  bool has_semicolons = false;
  // A date such as 31.01.2024, or an amount in euros.
  bool has_european_values = false;

  // Whether the file is written as in the countries that use a decimal comma.
  bool SuggestsComma() const { return has_semicolons || has_european_values; }
};

bool IsEuropeanValue(std::string_view text) {
  const std::string_view date = text.substr(0, text.find_first_of(" ,"));
  const bool is_dotted_date = date.size() >= 8 && date.size() <= 10 &&
                              std::ranges::count(date, '.') == 2 && date.find('.') <= 2 &&
                              date.rfind('.') - date.find('.') <= 3 &&
                              date.find_first_not_of("0123456789.") == std::string_view::npos;
  return is_dotted_date || text.starts_with("\u20ac") || text.ends_with("\u20ac");
}

void AddColumn(const FileColumn& column, FileSummary& file) {
  ColumnSummary& summary = file.columns[std::string(TrimSpace(column.name))];
  if (column.source != ColumnSource::kText && column.source != ColumnSource::kJsonString) return;
  std::string scratch;
  for (const auto value : static_cast<const arrow::StringArray&>(*column.values)) {
    const bool is_undecided = summary.IsUndecided();
    if (!is_undecided && (summary.has_text || summary.GetSeparator() != DecimalSeparator::kPoint))
      return;
    const std::string_view text = TrimSpace(value.value_or(""));
    if (IsNullSpelling(text)) continue;
    const auto [spelling, number] = summary.rewriter.RewriteNumber(text, scratch);
    const bool is_number = spelling != Spelling::kUnrecognized;
    summary.has_text |= is_number ? HasLeadingZero(number) : !IsFloatWord(text);
    if (!is_undecided) continue;
    summary.has_only_numbers = is_number;
    file.has_european_values |= IsEuropeanValue(text);
  }
}

// Returns whether the column `name` of `file` is read as numbers. Any other may hold labels such as
// 3.5 or 01.2024.
bool IsNumberColumn(const FileSummary& file, const std::string& name, const InputOptions& options,
                    const arrow::FieldVector& table_fields) {
  const auto has_column = [&](const std::string& other) { return file.columns.contains(other); };
  const auto resolved_name = ResolveColumnName(name, options, has_column);
  if (!resolved_name || FindOptionName(*resolved_name, options.text_columns, has_column)) {
    return false;
  }
  if (const auto index =
          FindColumnName(*resolved_name, arrow::Schema(table_fields).field_names())) {
    const arrow::Type::type type_id = table_fields[*index]->type()->id();
    return arrow::is_numeric(type_id) || arrow::is_decimal(type_id);
  }
  return !file.columns.at(name).has_text;
}

// Reads the first chunk, and further ones while `needs_more_rows` is true.
FileSummary SummarizeFile(const InputFile& file, const std::vector<std::string>& expected_names,
                          const std::function<bool(const FileSummary&)>& needs_more_rows) {
  FileSummary summary;
  const auto read_chunks = [&]() -> Status {
    ARROW_ASSIGN_OR_RAISE(const auto reader, file.OpenReader(expected_names));
    summary.has_fixed_columns = reader->HasFixedColumns();
    for (bool is_first = true; is_first || needs_more_rows(summary); is_first = false) {
      ARROW_ASSIGN_OR_RAISE(const FileChunk chunk, reader->ReadChunk());
      if (!chunk) break;
      ARROW_ASSIGN_OR_RAISE(const std::vector<FileBlock> blocks, chunk(0));
      for (const FileBlock& block : blocks) {
        summary.quotes_every_field &= block.quotes_every_field;
        summary.has_semicolons |= block.delimiter == ';';
        for (const FileColumn& column : block.columns) AddColumn(column, summary);
      }
    }
    return Status::OK();
  };
  ARROW_UNUSED(read_chunks());
  return summary;
}

}  // namespace

// The columns in the first chunk of each regular file of a command. Thread-safe.
class PeerFiles {
 public:
  // Indexed by FileSummary::SuggestsComma, because files of different origins may differ.
  using Separators = std::array<ShownSeparators, 2>;
  using Columns = std::map<std::string, Separators>;

  explicit PeerFiles(std::vector<std::string> paths) : paths_(std::move(paths)) {}

  // The first call reads the files. Its arguments must hold for all of them.
  const Columns& GetColumns(InputOptions options, const std::vector<std::string>& expected_names) {
    std::call_once(once_, [&] {
      options.peer_files = nullptr;
      for (const std::string& path : paths_) {
        std::error_code ignored_error;
        if (path == "-" || !std::filesystem::is_regular_file(path, ignored_error)) continue;
        const Result<InputFile> file = InputFile::Open(path, options);
        if (file.ok()) AddFile(SummarizeFile(*file, expected_names, [](auto&) { return false; }));
      }
    });
    return columns_;
  }

 private:
  void AddFile(const FileSummary& file) {
    for (const auto& [name, column] : file.columns) {
      columns_[name][file.SuggestsComma() ? 1 : 0].Add(column.GetSeparator());
    }
  }

  const std::vector<std::string> paths_;
  std::once_flag once_;
  Columns columns_;
};

std::shared_ptr<PeerFiles> MakePeerFiles(std::vector<std::string> paths) {
  return paths.size() > 1 ? std::make_shared<PeerFiles>(std::move(paths)) : nullptr;
}

InputSurvey::InputSurvey(InputFile file, std::vector<std::string> expected_names,
                         arrow::FieldVector table_fields)
    : file_(std::move(file)),
      expected_names_(std::move(expected_names)),
      table_fields_(std::move(table_fields)) {}

SeparatorEvidence InputSurvey::FindDecimalSeparator(const std::string& column_name) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = separator_cache_.try_emplace(column_name);
  if (is_new) entry->second = WeighSeparatorEvidence(std::string(TrimSpace(column_name)));
  return entry->second;
}

SeparatorEvidence InputSurvey::WeighSeparatorEvidence(const std::string& column_name) const {
  const auto get_column = [&](const FileSummary& file) {
    const auto entry = file.columns.find(column_name);
    return entry != file.columns.end() ? entry->second : ColumnSummary();
  };
  const auto collect_separators = [&](const FileSummary& file) {
    ShownSeparators shown;
    for (const auto& [name, column] : file.columns) {
      // A label's comma only causes a refusal, but its point would remove a doubt.
      const DecimalSeparator separator = column.GetSeparator();
      if (separator != DecimalSeparator::kPoint ||
          IsNumberColumn(file, name, options(), table_fields_)) {
        shown.Add(separator);
      }
    }
    return shown;
  };
  const auto collect_peer_separators = [&](bool suggests_comma) {
    ShownSeparators shown;
    const auto& peer_files = file_.options().peer_files;
    if (peer_files == nullptr) return shown;
    for (const auto& [name, separators] :
         peer_files->GetColumns(file_.options(), expected_names_)) {
      if (!FindColumnName(name, {column_name})) continue;
      const ShownSeparators& peers = separators[suggests_comma ? 1 : 0];
      if (options().is_repeated) {
        shown.Add(peers.first_separator);
        continue;
      }
      shown.has_point |= peers.has_point;
      shown.has_comma |= peers.has_comma;
    }
    return shown;
  };
  // Without such a doubt, the rest of the file is not read twice.
  const auto is_point_doubtful = [&](const FileSummary& file) {
    const ShownSeparators shown = collect_separators(file);
    return shown.has_comma || file.has_european_values ||
           (file.has_semicolons && !shown.has_point) ||
           (!options().is_repeated &&
            (collect_peer_separators(false).has_comma || collect_peer_separators(true).has_comma));
  };
  // A repeated file is searched to its end, because a peer may have caused that in the first run.
  // Otherwise that run stopped at the first chunk without a doubt, and never saw a later one.
  bool has_chunk_without_doubt = false;
  const FileSummary file = SummarizeFile(file_, expected_names_, [&](const FileSummary& summary) {
    if (!summary.columns.contains(column_name)) return true;
    if (!get_column(summary).IsUndecided()) return false;
    has_chunk_without_doubt |= !is_point_doubtful(summary);
    return options().is_repeated || !has_chunk_without_doubt;
  });

  const DecimalSeparator own_separator = get_column(file).GetSeparator();
  if (own_separator == DecimalSeparator::kPoint) return SeparatorEvidence::kPoint;
  if (own_separator == DecimalSeparator::kComma) return SeparatorEvidence::kComma;
  const ShownSeparators others = collect_separators(file);
  const ShownSeparators peers = collect_peer_separators(file.SuggestsComma());
  if (peers.has_point && !peers.has_comma && !others.has_comma) return SeparatorEvidence::kPoint;
  // Here a label's point counts too, because it keeps a doubt.
  const bool has_any_point = std::ranges::any_of(file.columns, [](const auto& entry) {
    return entry.second.GetSeparator() == DecimalSeparator::kPoint;
  });
  if (peers.has_comma && !peers.has_point && !has_any_point && file.SuggestsComma()) {
    return SeparatorEvidence::kComma;
  }
  if (has_chunk_without_doubt) return SeparatorEvidence::kNoComma;
  return is_point_doubtful(file) ? SeparatorEvidence::kInconclusive : SeparatorEvidence::kNoComma;
}

bool InputSurvey::QuotesEveryField() {
  const std::scoped_lock lock(mutex_);
  if (!quotes_every_field_) {
    quotes_every_field_ =
        SummarizeFile(file_, expected_names_, &FileSummary::quotes_every_field).quotes_every_field;
  }
  return *quotes_every_field_;
}

std::optional<std::string> InputSurvey::ResolveColumnName(std::string_view name) {
  return buftree::ResolveColumnName(name, options(),
                                    std::bind_front(&InputSurvey::HasColumn, this));
}

bool InputSurvey::IsTextColumn(const std::string& resolved_name) {
  return FindOptionName(resolved_name, options().text_columns,
                        std::bind_front(&InputSurvey::HasColumn, this))
      .has_value();
}

bool InputSurvey::HasColumn(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = has_column_cache_.try_emplace(name);
  if (!is_new) return entry->second;
  const FileSummary file = SummarizeFile(file_, expected_names_, [&](const FileSummary& summary) {
    return !summary.has_fixed_columns && !summary.columns.contains(name);
  });
  const auto& peer_files = file_.options().peer_files;
  entry->second = file.columns.contains(name) ||
                  (peer_files != nullptr &&
                   peer_files->GetColumns(file_.options(), expected_names_).contains(name));
  return entry->second;
}

}  // namespace buftree
