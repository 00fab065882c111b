#include "input/text_spelling.h"

#include <algorithm>
#include <array>
#include <format>
#include <iterator>
#include <optional>
#include <utility>

#include <arrow/util/string.h>

#include "base/parse_number.h"
#include "input/text_scanning.h"

namespace buftree {
namespace {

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
         {decimal_separator == "." ? "," : ".", "'", "\u2019", " ", "\u00a0", "\u202f"}) {
      if (!text.starts_with(group_separator)) continue;
      // 123 456 789 is more likely a code or a telephone number.
      if (group_separator == " " && !text.contains(decimal_separator)) return false;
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

// Returns whether `text` is -1234.5 or the like, which most files use.
bool IsPlainNumber(std::string_view text, bool may_have_point) {
  TakePrefix(text, "-");
  if (TakeWhile(text, IsDigit).empty()) return false;
  return text.empty() || (may_have_point && TakePrefix(text, ".") &&
                          !TakeWhile(text, IsDigit).empty() && text.empty());
}

// A number without what accountants write around it.
struct Amount {
  std::string_view magnitude;
  std::string_view currency_sign;
  bool is_negative = false;
};

// Splits, for example, -$1.50, $-1.50, ($1.50), $(1.50), "1,50 \u20ac" and 1.50-.
std::optional<Amount> SplitAmount(std::string_view text) {
  // The dollar, euro, pound, yen and rupee signs.
  static constexpr auto kCurrencySigns =
      std::to_array<std::string_view>({"$", "\u20ac", "\u00a3", "\u00a5", "\u20b9"});
  const size_t begin = text.find_first_of("0123456789.,");
  const size_t last_digit = text.find_last_of("0123456789");
  if (last_digit == std::string_view::npos) return std::nullopt;
  Amount amount{.magnitude = text.substr(begin, last_digit + 1 - begin)};
  // The signs and parentheses, with 0 for the magnitude.
  std::string pattern;
  for (std::string_view affix : {text.substr(0, begin), text.substr(last_digit + 1)}) {
    for (TakeSpaces(affix); !affix.empty(); TakeSpaces(affix)) {
      const auto* sign = std::ranges::find_if(
          kCurrencySigns, [&](std::string_view candidate) { return affix.starts_with(candidate); });
      if (sign != kCurrencySigns.end() && amount.currency_sign.empty()) {
        amount.currency_sign = *sign;
        affix.remove_prefix(sign->size());
      } else if (TakePrefix(affix, "\u2212")) {
        pattern += '-';
      } else {
        pattern += affix.front();
        affix.remove_prefix(1);
      }
    }
    if (!pattern.contains('0')) pattern += '0';
  }
  amount.is_negative = EqualsAny(pattern, {"-0", "0-", "(0)"});
  if (!amount.is_negative && !EqualsAny(pattern, {"0", "+0"})) return std::nullopt;
  return amount;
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
  if (std::string_view rest = text; IsWeekdayName(TakeWhile(rest, IsLetter))) {
    TakeAnyOf(rest, "., ");
    text = rest;
  }
  for (size_t index = 0; index < parts.size(); ++index) {
    if (index > 0) {
      separator = TakeAnyOf(text, "-/., ");
      if (separator.empty()) return std::nullopt;
    }
    parts[index] = TakeWhile(text, !text.empty() && IsDigit(text.front()) ? IsDigit : IsLetter);
    if (parts[index].empty()) return std::nullopt;
    if (index < 2 && parts[index].size() <= 2) TakeWord(text, {"st", "nd", "rd", "th"});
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
  // No convention writes month.day.year, so kMonthFirst may be meant only for other columns or
  // files.
  if (order == (separator == "." ? DateOrder::kMonthFirst : DateOrder::kUnspecified)) {
    date.is_ambiguous = date.day <= 12 && date.month <= 12 && date.day != date.month;
    order = date.month > 12 ? DateOrder::kMonthFirst : DateOrder::kDayFirst;
  }
  if (order == DateOrder::kMonthFirst) std::swap(date.day, date.month);
  return date;
}

// Appends "Thh:mm:ss", the fraction and the zone, if they are all of `text`.
bool AppendTime(std::string_view text, std::string& output) {
  const std::string_view hour_digits = TakeWhile(text, IsDigit);
  if (hour_digits.empty() || hour_digits.size() > 2 || !TakePrefix(text, ":")) return false;
  const std::string_view minutes = TakeWhile(text, IsDigit);
  // A fraction after the minutes would not be one of a second.
  if (text.starts_with('.') || text.starts_with(',')) return false;
  const std::string_view seconds = TakePrefix(text, ":") ? TakeWhile(text, IsDigit) : "00";
  if (minutes.size() != 2 || seconds.size() != 2) return false;
  const std::string_view fraction =
      TakePrefix(text, ".") || TakePrefix(text, ",") ? TakeWhile(text, IsDigit) : "";

  int hour = ParseDigits(hour_digits);
  TakeSpaces(text);
  if (const std::optional<int> added_hours = TakeMeridiem(text)) {
    if (hour < 1 || hour > 12) return false;
    hour = hour % 12 + *added_hours;
    TakeSpaces(text);
  }
  TakeWord(text, {"z", "utc", "gmt"});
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

bool IsFloatWord(std::string_view text) {
  if (text.starts_with('-')) text.remove_prefix(1);
  const std::string word = arrow::internal::AsciiToLower(text);
  return word == "nan" || word == "inf" || word == "infinity";
}

bool HasLeadingZero(std::string_view number) {
  if (number.starts_with('-')) number.remove_prefix(1);
  return number.size() > 1 && number[0] == '0' && IsDigit(number[1]);
}

RewrittenText RewriteBool(std::string_view text) {
  if (EqualsAny(text, {"true", "yes"})) return {Spelling::kRecognized, "true"};
  if (EqualsAny(text, {"false", "no"})) return {Spelling::kRecognized, "false"};
  return {Spelling::kUnrecognized, text};
}

RewrittenText NumberRewriter::RewriteNumber(std::string_view text, std::string& scratch,
                                            const EvidenceFinder& find_evidence) {
  if (IsPlainNumber(text, separator_ == DecimalSeparator::kPoint)) {
    return {Spelling::kRecognized, text};
  }
  Spelling spelling = RewriteBareNumber(text, scratch, find_evidence);
  if (spelling == Spelling::kUnrecognized) {
    const std::optional<Amount> amount = SplitAmount(text);
    if (!amount) return {spelling, text};
    if (currency_sign_.empty()) currency_sign_ = amount->currency_sign;
    if (amount->currency_sign.empty() || amount->currency_sign == currency_sign_) {
      spelling = RewriteBareNumber(amount->magnitude, scratch, find_evidence);
    }
    if (amount->is_negative) scratch.insert(0, "-");
  }
  return {spelling, spelling == Spelling::kRecognized ? std::string_view(scratch) : text};
}

Spelling NumberRewriter::RewriteBareNumber(std::string_view text, std::string& output,
                                           const EvidenceFinder& find_evidence) {
  if (separator_ == DecimalSeparator::kUnspecified) {
    const bool fits_comma = ParseNumberAs(text, ",", output);
    const bool fits_point = ParseNumberAs(text, ".", output);
    if (fits_comma && !fits_point) {
      if (has_assumed_point_) return Spelling::kAmbiguous;
      separator_ = DecimalSeparator::kComma;
    } else if (fits_point && !fits_comma) {
      separator_ = DecimalSeparator::kPoint;
    } else if (fits_point && (text.contains(',') || (text.contains('.') && !has_assumed_point_))) {
      const auto evidence = find_evidence ? find_evidence() : SeparatorEvidence::kInconclusive;
      if (evidence == SeparatorEvidence::kPoint) {
        separator_ = DecimalSeparator::kPoint;
      } else if (evidence == SeparatorEvidence::kComma) {
        separator_ = DecimalSeparator::kComma;
      } else if (evidence == SeparatorEvidence::kNoComma && !text.contains(',')) {
        has_assumed_point_ = true;
      } else {
        return Spelling::kAmbiguous;
      }
    }
  }
  return ParseNumberAs(text, separator_ == DecimalSeparator::kComma ? "," : ".", output)
             ? Spelling::kRecognized
             : Spelling::kUnrecognized;
}

bool IsRoundedBySpreadsheet(std::string_view text) {
  constexpr size_t kMaxFractionDigits = 5;
  constexpr int kMinExponent = 11;
  // The exponent has two or three digits.
  if (text.size() < 5 || (text.end()[-4] != 'E' && text.end()[-5] != 'E')) return false;
  TakePrefix(text, "-");
  if (TakeWhile(text, IsDigit).size() != 1) return false;
  TakeAnyOf(text, ".,");
  return TakeWhile(text, IsDigit).size() <= kMaxFractionDigits && TakePrefix(text, "E+") &&
         ParseDigits(text) >= kMinExponent;
}

RewrittenText RewriteDateTime(std::string_view text, DateOrder order, std::string& scratch) {
  if (IsPlainIsoDateTime(text)) return {Spelling::kRecognized, text};
  std::string_view remainder = text;
  const std::optional<Date> date = TakeDate(remainder, order);
  if (!date) return {Spelling::kUnrecognized, text};
  scratch.clear();
  std::format_to(std::back_inserter(scratch), "{:04}-{:02}-{:02}", date->year, date->month,
                 date->day);
  if (!remainder.empty()) {
    const bool has_separator = !TakeAnyOf(remainder, "T, ").empty();
    TakePrefix(remainder, "at ");
    if (!has_separator || !AppendTime(remainder, scratch)) return {Spelling::kUnrecognized, text};
  }
  if (date->is_ambiguous) return {Spelling::kAmbiguous, text};
  return {Spelling::kRecognized, scratch};
}

bool IsNumberOrTime(std::string_view text) {
  std::string scratch;
  NumberRewriter rewriter(DecimalSeparator::kUnspecified);
  return ParseNumber<double>(text).has_value() ||
         rewriter.RewriteNumber(text, scratch).spelling != Spelling::kUnrecognized ||
         RewriteDateTime(text, DateOrder::kUnspecified, scratch).spelling !=
             Spelling::kUnrecognized;
}

}  // namespace buftree
