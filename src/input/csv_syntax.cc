#include "input/csv_syntax.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>
#include <vector>

#include "input/column_names.h"
#include "input/text_scanning.h"
#include "input/text_spelling.h"
#include "record/conversion.h"

namespace buftree {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

constexpr std::string_view kStrayQuotesProblem =
    "has a quoted value whose lines each have the fields of a whole row; quote the values that "
    "contain a quote, or use Parquet or JSON Lines if this is one value";

bool IsLineEnd(char c) { return c == '\n' || c == '\r'; }

// Returns the offset after the last line end in [begin, end), or `begin`.
size_t FindLineStart(std::string_view text, size_t begin, size_t end) {
  while (end > begin && !IsLineEnd(text[end - 1])) --end;
  return end;
}

size_t FindClosingQuote(std::string_view text, size_t opening_offset) {
  size_t offset = text.find('"', opening_offset + 1);
  while (offset != kNotFound && text.substr(offset + 1).starts_with('"')) {
    offset = text.find('"', offset + 2);
  }
  return offset;
}

// Permits white space, and the end-of-file mark of DOS.
bool StartsWithFieldEnd(std::string_view text, char delimiter) {
  for (const char c : text) {
    if (c == delimiter || IsLineEnd(c)) return true;
    if (c != ' ' && c != '\t' && c != '\x1a') return false;
  }
  return true;
}

// Whether every non-empty line of `lines` is a whole row if quotes are ordinary characters.
bool ResemblesUnquotedRows(std::string_view lines, char delimiter, size_t field_count,
                           size_t required_field_count) {
  // A few lines of an address can have that many commas by chance.
  constexpr size_t kMaxAddressLineCount = 9;
  size_t min_line_count = delimiter == '\t' && std::ranges::count(lines, '"') == 2 ? 2 : 4;
  if (required_field_count == 1) min_line_count = kMaxAddressLineCount + 1;
  const std::string_view first_line = lines.substr(0, lines.find_first_of("\r\n"));
  const std::string_view last_line = lines.substr(lines.find_last_of("\r\n") + 1);
  const bool has_uneven_lines =
      std::ranges::count(first_line, delimiter) != std::ranges::count(last_line, delimiter);
  size_t line_count = 0;
  size_t address_line_count = 0;
  while (!lines.empty()) {
    const std::string_view line = TakeWhile(lines, std::not_fn(IsLineEnd));
    TakeWhile(lines, IsLineEnd);
    const std::string_view values = line.substr(0, line.find_last_not_of(delimiter) + 1);
    if (TrimSpace(values).empty()) continue;
    if (std::cmp_less(std::ranges::count(line, delimiter) + 1, required_field_count) ||
        std::cmp_greater(std::ranges::count(values, delimiter) + 1, field_count)) {
      return false;
    }
    // A stack trace has lines that start with a tab.
    if (line.starts_with(delimiter)) continue;
    ++line_count;
    // "2 High Street," has enough fields only by its last comma. Rows have equal comma counts.
    if (delimiter == ',' && has_uneven_lines &&
        std::cmp_less(std::ranges::count(values, delimiter) + 1, required_field_count)) {
      ++address_line_count;
    }
  }
  return line_count > kMaxAddressLineCount || line_count - address_line_count >= min_line_count;
}

// Counts the delimiters of `value` that are unlike those of prose, which has a space or a line end
// after each, except for the comma within a number.
ptrdiff_t CountBareDelimiters(std::string_view value, char delimiter) {
  return std::ranges::count_if(std::views::adjacent<3>(value), [&](const auto& characters) {
    const auto [previous, current, next] = characters;
    return current == delimiter && next != ' ' && !IsLineEnd(next) &&
           (current != ',' || !IsDigit(previous) || !IsDigit(next));
  });
}

// Whether each of `lines` has exactly `field_count` fields if quotes are ordinary characters, and
// starts like the first.
bool SplitsIntoExactRows(std::string_view lines, char delimiter, size_t field_count) {
  const auto has_digit_in_first_field = [&](std::string_view line) {
    return std::ranges::any_of(line.substr(0, line.find(delimiter)), IsDigit);
  };
  const bool expects_digit = has_digit_in_first_field(lines);
  while (!lines.empty()) {
    const std::string_view line = TakeWhile(lines, std::not_fn(IsLineEnd));
    TakeWhile(lines, IsLineEnd);
    if (line.starts_with(delimiter) || has_digit_in_first_field(line) != expects_digit ||
        std::cmp_not_equal(std::ranges::count(line, delimiter) + 1, field_count)) {
      return false;
    }
  }
  return true;
}

// Removes the first line of `text`, and returns its fields with their quotes. A quote that the line
// does not close is an ordinary character.
std::vector<std::string_view> TakeLineFields(std::string_view& text, char delimiter) {
  TakeWhile(text, IsLineEnd);
  std::string_view line = TakeWhile(text, std::not_fn(IsLineEnd));
  TakeWhile(text, IsLineEnd);
  std::vector<std::string_view> fields;
  while (true) {
    const size_t closing = line.starts_with('"') ? FindClosingQuote(line, 0) : kNotFound;
    const size_t end = line.find(delimiter, closing == kNotFound ? 0 : closing);
    fields.push_back(line.substr(0, end));
    if (end == kNotFound) return fields;
    line.remove_prefix(end + 1);
  }
}

enum class FieldKind : uint8_t { kUnknown, kNumberOrTime, kIdentifier, kText };

FieldKind ClassifyField(std::string_view field) {
  field = TrimSpace(field);
  if (field.contains('"') || IsNullSpelling(field)) return FieldKind::kUnknown;
  if (IsNumberOrTime(field)) return FieldKind::kNumberOrTime;
  const bool is_identifier = !field.contains(' ') && std::ranges::any_of(field, IsDigit);
  return is_identifier ? FieldKind::kIdentifier : FieldKind::kText;
}

// Whether each of `lines`, read as a row, has the field count of the first, and more columns in
// which both have a number, a time or an identifier than columns in which their forms differ.
bool HasRowsOfEqualForm(std::string_view lines, char delimiter, size_t required_field_count) {
  const std::vector<std::string_view> first_fields = TakeLineFields(lines, delimiter);
  if (first_fields.size() < required_field_count) return false;
  while (!lines.empty()) {
    const std::vector<std::string_view> fields = TakeLineFields(lines, delimiter);
    if (fields.size() != first_fields.size()) return false;
    int match_surplus = 0;
    for (const auto [first_field, field] : std::views::zip(first_fields, fields)) {
      const FieldKind expected_kind = ClassifyField(first_field);
      const FieldKind kind = ClassifyField(field);
      if (field.starts_with(' ') != first_field.starts_with(' ')) {
        --match_surplus;
      } else if (kind != FieldKind::kUnknown && expected_kind != FieldKind::kUnknown) {
        match_surplus -= kind != expected_kind ? 1 : 0;
        match_surplus += kind == expected_kind && kind != FieldKind::kText ? 1 : 0;
      }
    }
    if (match_surplus <= 0) return false;
  }
  return true;
}

// Whether `fields` have words such as `Smith, Jones`, and a delimiter without a space after it.
bool HasSplitWords(const std::vector<std::string_view>& fields) {
  const auto are_words = [](std::string_view left, std::string_view right) {
    return ClassifyField(left) == FieldKind::kText && right.starts_with(' ') &&
           ClassifyField(right) == FieldKind::kText;
  };
  const auto is_unpadded = [](std::string_view field) {
    return !field.empty() && !field.starts_with(' ');
  };
  return std::ranges::adjacent_find(fields, are_words) != fields.end() &&
         std::ranges::any_of(fields | std::views::drop(1), is_unpadded);
}

}  // namespace

arrow::csv::ParseOptions MakeParseOptions(char delimiter) {
  auto options = arrow::csv::ParseOptions::Defaults();
  options.delimiter = delimiter;
  options.newlines_in_values = true;
  return options;
}

std::string QuoteLineStart(std::string_view text) {
  text = TrimSpace(text);
  return QuoteBytes(text.substr(0, text.find_first_of("\r\n")));
}

std::optional<QuotingError> FindQuotingError(std::string_view text, char delimiter,
                                             size_t field_count, size_t required_field_count) {
  size_t row_offset = 0;
  size_t offset = 0;
  bool row_has_line_break = false;
  // The quoted values that cannot be rows. Any of them shows that the writer quotes.
  size_t certain_value_count = 0;
  std::optional<QuotingError> ambiguity;
  for (size_t opening = text.find('"'); opening != kNotFound; opening = text.find('"', offset)) {
    if (const size_t start = FindLineStart(text, offset, opening); start > offset) {
      row_offset = start;
      row_has_line_break = false;
    }
    offset = opening + 1;
    // Only a quote at the start of a field opens a quoted value.
    if (opening != row_offset && text[opening - 1] != delimiter) continue;
    const size_t closing = FindClosingQuote(text, opening);
    if (closing == kNotFound) break;
    offset = closing + 1;
    if (!StartsWithFieldEnd(text.substr(offset), delimiter)) {
      return QuotingError{row_offset,
                          "has text after the closing quote of a value; enclose a value that "
                          "starts with a quote in quotes, and write each quote within it twice"};
    }
    ++certain_value_count;
    if (row_has_line_break || FindLineStart(text, opening, closing) == opening) continue;
    row_has_line_break = true;
    const std::string_view lines =
        text.substr(row_offset, text.find_first_of("\r\n", closing) - row_offset);
    if (ResemblesUnquotedRows(lines, delimiter, field_count, required_field_count)) {
      return QuotingError{row_offset, kStrayQuotesProblem};
    }
    const ptrdiff_t bare_count =
        CountBareDelimiters(text.substr(opening, closing - opening), delimiter);
    if ((bare_count >= 2 && SplitsIntoExactRows(lines, delimiter, field_count)) ||
        (bare_count >= 1 && HasRowsOfEqualForm(lines, delimiter, required_field_count))) {
      --certain_value_count;
      if (!ambiguity) ambiguity = QuotingError{row_offset, kStrayQuotesProblem};
    }
  }
  return certain_value_count == 0 ? ambiguity : std::nullopt;
}

bool MayShiftEveryRow(std::string_view text, char delimiter, size_t field_count) {
  constexpr size_t kSampleRowCount = 1000;
  text = text.substr(0, text.find_last_of("\r\n") + 1);
  size_t row_count = 0;
  while (!text.empty() && row_count < kSampleRowCount) {
    const std::vector<std::string_view> fields = TakeLineFields(text, delimiter);
    if (std::ranges::all_of(fields, &std::string_view::empty, TrimSpace)) continue;
    if (fields.size() <= field_count || !fields.back().empty() || !HasSplitWords(fields)) {
      return false;
    }
    ++row_count;
  }
  return row_count > 0;
}

}  // namespace buftree
