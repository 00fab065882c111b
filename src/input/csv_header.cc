#include "input/csv_header.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <tuple>

#include <arrow/csv/parser.h>

#include "input/column_names.h"
#include "input/csv_syntax.h"
#include "input/text_scanning.h"
#include "input/text_spelling.h"

namespace buftree {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr size_t kMaxLinesAboveHeader = 20;

using Lines = std::vector<HeaderCandidate>;

void AddName(std::string_view field, bool is_quoted, const std::vector<std::string>& expected_names,
             HeaderCandidate& line) {
  const bool is_exact = std::ranges::contains(expected_names, field);
  line.padded_name_count += !is_quoted && field.starts_with(' ') && !line.names.empty() ? 1 : 0;
  line.quoted_name_count += is_quoted ? 1 : 0;
  const std::string& name = line.names.emplace_back(is_exact ? field : TrimSpace(field));
  if (name.empty()) return;
  line.required_field_count = line.names.size();
  ++line.nonempty_name_count;
  if (!FindColumnName(name, expected_names)) return;
  ++line.expected_name_count;
  line.last_expected_index = line.names.size() - 1;
}

Result<Lines> SplitFirstLines(std::string_view text, char delimiter,
                              const std::vector<std::string>& expected_names) {
  Lines lines;
  for (size_t offset = 0; lines.size() <= kMaxLinesAboveHeader;) {
    arrow::csv::BlockParser parser(MakeParseOptions(delimiter), -1, -1, /*max_num_rows=*/1);
    uint32_t parsed_size = 0;
    if (!parser.Parse(text.substr(offset), &parsed_size).ok() || parsed_size == 0) break;
    HeaderCandidate line{.delimiter = delimiter,
                         .begin_offset = offset,
                         .end_offset = offset + parsed_size,
                         .follows_empty_line = text[offset] == '\r' || text[offset] == '\n'};
    offset = line.end_offset;
    if (parser.num_rows() == 0) continue;
    ARROW_RETURN_NOT_OK(
        parser.VisitLastRow([&](const uint8_t* data, uint32_t size, bool is_quoted) {
          AddName(ViewField(data, size), is_quoted, expected_names, line);
          return Status::OK();
        }));
    if (!lines.empty()) {
      lines.back().precedes_row = line.names.size() >= lines.back().required_field_count;
    }
    lines.push_back(std::move(line));
  }
  return lines;
}

// REQUIRES: `line` does not precede `best`.
bool IsBetterHeader(const HeaderCandidate& line, const HeaderCandidate& best) {
  if (line.expected_name_count != best.expected_name_count) {
    return line.expected_name_count > best.expected_name_count;
  }
  if (line.begin_offset == best.begin_offset) {
    return std::tuple(line.nonempty_name_count, line.names.size()) >
           std::tuple(best.nonempty_name_count, best.names.size());
  }
  // A title may have a column's name.
  return line.precedes_row && line.required_field_count > best.required_field_count &&
         (line.delimiter == best.delimiter || best.names.size() == 1);
}

// Whether an empty line lies between `lines.front()` and `header`, which follows `lines`.
bool IsSeparatedFromHeader(std::span<const HeaderCandidate> lines, const HeaderCandidate& header) {
  return header.follows_empty_line ||
         std::ranges::any_of(lines.subspan(1), [](const HeaderCandidate& line) {
           return line.follows_empty_line || line.nonempty_name_count == 0;
         });
}

// Whether `lines.front()` is the header of another table, with rows among the other `lines`.
// Titles such as "Currency;EUR" also have a column's name, but labels below it, and then an empty
// line.
bool StartsAnotherTable(std::span<const HeaderCandidate> lines, const HeaderCandidate& header) {
  const HeaderCandidate& first = lines.front();
  const auto rows = lines.subspan(1);
  if (first.expected_name_count == 0 ||
      std::ranges::none_of(rows, &HeaderCandidate::nonempty_name_count)) {
    return false;
  }
  const auto shared_name_count = std::ranges::count_if(first.names, [&](const std::string& name) {
    return !name.empty() && FindColumnName(name, header.names);
  });
  if (first.expected_name_count > 1 || shared_name_count > 1) return true;
  const bool has_every_name = first.expected_name_count == header.expected_name_count;
  const bool is_table =
      first.nonempty_name_count > 1
          ? has_every_name
          : std::ranges::count_if(rows, &HeaderCandidate::nonempty_name_count) > 1;
  const auto has_number_below_name = [index =
                                          first.last_expected_index](const HeaderCandidate& row) {
    return index < row.names.size() && !row.names[index].empty() &&
           IsDigit(row.names[index].front());
  };
  return is_table || std::ranges::any_of(rows, has_number_below_name) ||
         !IsSeparatedFromHeader(lines, header);
}

// Whether `lines.front()` has one of the forms of a title. Any other line may be a row.
bool IsTitle(std::span<const HeaderCandidate> lines, const HeaderCandidate& header) {
  const HeaderCandidate& line = lines.front();
  if (line.nonempty_name_count == 0) return true;
  const std::string& label = *std::ranges::find_if_not(line.names, &std::string::empty);
  if (IsNumberOrTime(label)) return false;
  const bool is_comment = label.starts_with('#') && !IsDigit(label[1]);
  const bool is_prose = line.padded_name_count + 1 == line.nonempty_name_count &&
                        (line.padded_name_count == 0 || header.padded_name_count == 0);
  // Such as "Total: 1,234" above a header with semicolons.
  const bool is_split_within_value =
      line.delimiter != header.delimiter &&
      label.find_first_of(std::string(" :") + header.delimiter) != std::string::npos;
  if (is_comment || is_prose || is_split_within_value) return true;
  // An identifier, such as A17 or #17.
  if (!label.contains(' ') && std::ranges::any_of(label, IsDigit)) return false;
  // Without an empty line below it, "Currency;EUR" is as likely a row.
  return IsSeparatedFromHeader(lines, header);
}

// `lines` have one delimiter.
bool HasRowsAboveHeader(std::span<const HeaderCandidate> lines, const HeaderCandidate& header) {
  while (!lines.empty() && lines.back().end_offset > header.begin_offset) {
    lines = lines.first(lines.size() - 1);
  }
  for (; !lines.empty(); lines = lines.subspan(1)) {
    const bool is_as_wide =
        lines.front().delimiter == header.delimiter &&
        lines.front().nonempty_name_count >= std::max<size_t>(header.nonempty_name_count, 2);
    if (is_as_wide || !IsTitle(lines, header) || StartsAnotherTable(lines, header)) return true;
  }
  return false;
}

}  // namespace

Result<HeaderCandidate> FindHeader(std::string_view text,
                                   const std::vector<std::string>& expected_names) {
  std::vector<Lines> lines_by_delimiter;
  for (const char delimiter : kDelimiters) {
    ARROW_ASSIGN_OR_RAISE(lines_by_delimiter.emplace_back(),
                          SplitFirstLines(text, delimiter, expected_names));
  }
  Lines candidates = lines_by_delimiter | std::views::join | std::ranges::to<Lines>();
  std::ranges::stable_sort(candidates, {}, &HeaderCandidate::begin_offset);
  HeaderCandidate header;
  for (HeaderCandidate& candidate : candidates) {
    if (IsBetterHeader(candidate, header)) header = std::move(candidate);
  }
  if (header.expected_name_count == 0) {
    ARROW_RETURN_NOT_OK(CheckNameEncoding(text.substr(0, text.find_first_of("\r\n"))));
    return Status::Invalid("no header line has any of the columns ",
                           FormatColumnNames(expected_names), "; the file starts with ",
                           QuoteLineStart(text));
  }
  for (const Lines& lines : lines_by_delimiter) {
    if (!HasRowsAboveHeader(lines, header)) continue;
    return Status::Invalid("there are rows above the header ", FormatColumnNames(header.names),
                           ", or titles that cannot be told from rows; remove them, or pass each "
                           "table as a file of its own; the file starts with ",
                           QuoteLineStart(text));
  }
  const auto line = text.substr(header.begin_offset, header.end_offset - header.begin_offset);
  if (const auto error = FindQuotingError(line, header.delimiter, header.names.size(),
                                          header.required_field_count)) {
    return Status::Invalid("the header ", QuoteLineStart(line), " ", error->problem);
  }
  for (size_t index = 0; index < header.names.size(); ++index) {
    ARROW_RETURN_NOT_OK(CheckNameEncoding(header.names[index]));
    if (header.names[index].empty()) header.names[index] = MakeUnnamedColumnName(index);
  }
  return header;
}

}  // namespace buftree
