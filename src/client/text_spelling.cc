#include "client/text_spelling.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <format>
#include <initializer_list>
#include <iterator>
#include <optional>
#include <utility>

#include <arrow/util/string.h>

namespace buftree {
namespace {

using arrow::internal::AsciiEqualsCaseInsensitive;

bool IsDigit(char c) { return c >= '0' && c <= '9'; }
bool IsLetter(char c) { return (c | 0x20) >= 'a' && (c | 0x20) <= 'z'; }

bool EqualsAny(std::string_view text, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(
      words, [&](std::string_view word) { return AsciiEqualsCaseInsensitive(text, word); });
}

// Each Take function removes what it recognizes from the start of `text`.

template <typename Predicate>
std::string_view TakeWhile(std::string_view& text, Predicate predicate) {
  const std::string_view taken(text.begin(), std::ranges::find_if_not(text, predicate));
  text.remove_prefix(taken.size());
  return taken;
}

std::string_view TakeAnyOf(std::string_view& text, std::string_view characters) {
  return TakeWhile(text, [&](char c) { return characters.contains(c); });
}

bool TakePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// REQUIRES: `digits` are at most 9 digits.
int ParseDigits(std::string_view digits) {
  int number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

// Writes `text` without its group separators if it is a number with the given decimal separator.
bool ParseNumberAs(std::string_view text, std::string_view decimal_separator, std::string& output) {
  output.clear();
  if (TakePrefix(text, "-") || TakePrefix(text, "\u2212")) {
    output += '-';
  } else {
    TakePrefix(text, "+");
  }
  const std::string_view leading_digits = TakeWhile(text, IsDigit);
  output += leading_digits;
  if (!leading_digits.empty() && leading_digits.size() <= 3 && leading_digits.front() != '0') {
    for (const std::string_view group_separator :
         {decimal_separator == "." ? "," : ".", "'", "\u00a0", "\u202f"}) {
      if (!text.starts_with(group_separator)) continue;
      while (TakePrefix(text, group_separator)) {
        const std::string_view group = TakeWhile(text, IsDigit);
        if (group.size() != 3) return false;
        output += group;
      }
      break;
    }
  }
  std::string_view fraction;
  if (TakePrefix(text, decimal_separator)) fraction = TakeWhile(text, IsDigit);
  if (leading_digits.empty() && fraction.empty()) return false;
  if (!fraction.empty()) output.append(".").append(fraction);
  if (text.empty()) return true;
  if (!TakePrefix(text, "e") && !TakePrefix(text, "E")) return false;
  output.append("e").append(text);
  if (!TakePrefix(text, "-")) TakePrefix(text, "+");
  return !TakeWhile(text, IsDigit).empty() && text.empty();
}

std::optional<int> ParseMonthName(std::string_view name) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"january", "february", "march", "april", "may", "june", "july", "august", "september",
       "october", "november", "december"});
  for (size_t index = 0; index < kNames.size() && name.size() >= 3; ++index) {
    if (AsciiEqualsCaseInsensitive(name, kNames[index].substr(0, name.size()))) return index + 1;
  }
  return std::nullopt;
}

struct Date {
  int year = 0;
  int month = 0;
  int day = 0;
  bool is_ambiguous = false;
};

std::optional<Date> TakeDate(std::string_view& text, DateOrder order) {
  std::array<std::string_view, 3> parts;
  std::string_view separator;
  for (size_t index = 0; index < parts.size(); ++index) {
    if (index > 0) {
      separator = TakeAnyOf(text, "-/., ");
      if (separator.empty()) return std::nullopt;
    }
    parts[index] = TakeWhile(text, !text.empty() && IsDigit(text.front()) ? IsDigit : IsLetter);
    if (parts[index].empty()) return std::nullopt;
  }
  const auto is_year = [](std::string_view part) { return part.size() == 4 && IsDigit(part[0]); };
  const auto is_short = [](std::string_view part) { return part.size() <= 2 && IsDigit(part[0]); };
  const bool is_year_first = is_year(parts[0]);
  if (is_year_first) std::ranges::reverse(parts);
  if (!is_year(parts[2])) return std::nullopt;
  if (!is_year_first && !IsDigit(parts[0][0])) std::swap(parts[0], parts[1]);
  if (!is_short(parts[0])) return std::nullopt;

  Date date{.year = ParseDigits(parts[2]), .day = ParseDigits(parts[0])};
  if (const auto month = ParseMonthName(parts[1])) {
    date.month = *month;
    return date;
  }
  if (!is_short(parts[1]) || separator.size() > 1 || separator == " " || separator == ",") {
    return std::nullopt;
  }
  date.month = ParseDigits(parts[1]);
  if (is_year_first) return date;
  // No convention writes month.day.year.
  if (order == DateOrder::kUnspecified && separator != ".") {
    date.is_ambiguous = date.day <= 12 && date.month <= 12 && date.day != date.month;
    if (date.month > 12) order = DateOrder::kMonthFirst;
  }
  if (order == DateOrder::kMonthFirst) std::swap(date.day, date.month);
  return date;
}

// Appends "Thh:mm:ss", the fraction and the zone, if they are all of `text`.
bool AppendTime(std::string_view text, std::string& output) {
  const std::string_view hour_digits = TakeWhile(text, IsDigit);
  if (hour_digits.empty() || hour_digits.size() > 2 || !TakePrefix(text, ":")) return false;
  const std::string_view minutes = TakeWhile(text, IsDigit);
  const std::string_view seconds = TakePrefix(text, ":") ? TakeWhile(text, IsDigit) : "00";
  if (minutes.size() != 2 || seconds.size() != 2) return false;
  const std::string_view fraction =
      TakePrefix(text, ".") || TakePrefix(text, ",") ? TakeWhile(text, IsDigit) : "";

  int hour = ParseDigits(hour_digits);
  TakeAnyOf(text, " ");
  std::string_view word = TakeWhile(text, IsLetter);
  if (EqualsAny(word, {"am", "pm"})) {
    if (hour < 1 || hour > 12) return false;
    hour = hour % 12 + (EqualsAny(word, {"pm"}) ? 12 : 0);
    TakeAnyOf(text, " ");
    word = TakeWhile(text, IsLetter);
  }
  if (!EqualsAny(word, {"", "z", "utc", "gmt"})) return false;
  if (!text.empty() && text.front() != '+' && text.front() != '-') return false;
  std::format_to(std::back_inserter(output), "T{:02}:{}:{}{}{}{}", hour, minutes, seconds,
                 fraction.empty() ? "" : ".", fraction, text);
  return true;
}

// Whether `text` has the shape of "2024-01-31 23:59:59" or of its date, which most files use.
bool IsPlainIsoDateTime(std::string_view text) {
  constexpr std::string_view kShape = "0000-00-00 00:00:00";
  return (text.size() == 10 || text.size() == kShape.size()) &&
         std::equal(text.begin(), text.end(), kShape.begin(), [](char actual, char expected) {
           return expected == '0' ? IsDigit(actual) : actual == expected;
         });
}

}  // namespace

bool IsNullSpelling(std::string_view text) {
  return text.empty() ||
         (!IsDigit(text.back()) && EqualsAny(text, {"null", "na", "n/a", "#n/a", "none", "\\N"}));
}

RewrittenText RewriteBool(std::string_view text) {
  if (EqualsAny(text, {"true", "yes"})) return {Spelling::kRecognized, "true"};
  if (EqualsAny(text, {"false", "no"})) return {Spelling::kRecognized, "false"};
  return {Spelling::kUnrecognized, text};
}

RewrittenText NumberRewriter::RewriteNumber(std::string_view text, std::string& scratch) {
  if (!text.empty() && std::ranges::all_of(text, IsDigit)) return {Spelling::kRecognized, text};
  if (separator_ == DecimalSeparator::kUnspecified) {
    const bool fits_comma = ParseNumberAs(text, ",", scratch);
    const bool fits_point = ParseNumberAs(text, ".", scratch);
    if (fits_comma && fits_point && text.contains(',')) {
      return {Spelling::kAmbiguous, text};
    }
    if (fits_comma && !fits_point) {
      if (has_assumed_point_) return {Spelling::kAmbiguous, text};
      separator_ = DecimalSeparator::kComma;
    } else if (fits_point && !fits_comma) {
      separator_ = DecimalSeparator::kPoint;
    } else if (fits_point && text.contains('.')) {
      has_assumed_point_ = true;
    }
  }
  if (ParseNumberAs(text, separator_ == DecimalSeparator::kComma ? "," : ".", scratch)) {
    return {Spelling::kRecognized, scratch};
  }
  return {Spelling::kUnrecognized, text};
}

RewrittenText RewriteDateTime(std::string_view text, DateOrder order, std::string& scratch) {
  if (IsPlainIsoDateTime(text)) return {Spelling::kRecognized, text};
  std::string_view remainder = text;
  const std::optional<Date> date = TakeDate(remainder, order);
  if (!date) return {Spelling::kUnrecognized, text};
  scratch.clear();
  std::format_to(std::back_inserter(scratch), "{:04}-{:02}-{:02}", date->year, date->month,
                 date->day);
  if (!remainder.empty() &&
      (TakeAnyOf(remainder, "T, ").empty() || !AppendTime(remainder, scratch))) {
    return {Spelling::kUnrecognized, text};
  }
  if (date->is_ambiguous) return {Spelling::kAmbiguous, text};
  return {Spelling::kRecognized, scratch};
}

}  // namespace buftree
