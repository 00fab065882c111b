#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "input/input_options.h"

namespace buftree {

// Rewrites the spellings that people and spreadsheets use into those that ConvertColumn parses.
// Every function takes text without surrounding white space.

enum class Spelling : uint8_t {
  kUnrecognized,
  // Which value it means depends on an InputOptions field that is unspecified.
  kAmbiguous,
  kRecognized,
};

struct RewrittenText {
  Spelling spelling = Spelling::kUnrecognized;
  // If recognized, the standard spelling, in the input or in the scratch string. Else the input.
  std::string_view text;
};

// Whether `text` means null in a column that does not hold strings: empty, NULL, NA and the like.
bool IsNullSpelling(std::string_view text);

// Recognizes NaN, inf and infinity in any case.
bool IsFloatWord(std::string_view text);

// Whether `number`, in the standard spelling, is such as 007 or -01.5.
bool HasLeadingZero(std::string_view number);

// Recognizes true, false, yes and no in any case.
RewrittenText RewriteBool(std::string_view text);

// What the rest of the input shows about the decimal separator of a column.
enum class SeparatorEvidence : uint8_t {
  kPoint,
  kComma,
  // Nothing suggests a decimal comma, so 1.234 has a decimal point. 1,234 remains ambiguous.
  kNoComma,
  kInconclusive,
};

// Recognizes decimal numbers with a decimal point or comma, group separators, an exponent, a
// currency sign, and parentheses or a trailing minus for a negative number. Writes them as
// -1234.5e6. All numbers of a column must have one decimal separator and at most one currency.
class NumberRewriter {
 public:
  using EvidenceFinder = std::function<SeparatorEvidence()>;

  // If `separator` is unspecified, the first number that shows it decides.
  explicit NumberRewriter(DecimalSeparator separator) : separator_(separator) {}

  // Calls `find_evidence`, if it is set, for a number that fits both decimal separators.
  RewrittenText RewriteNumber(std::string_view text, std::string& scratch,
                              const EvidenceFinder& find_evidence = nullptr);

  // Continues with the column of another file, which must have the same currency.
  void ResetSeparator(DecimalSeparator separator) {
    separator_ = separator;
    has_assumed_point_ = false;
  }

  DecimalSeparator separator() const { return separator_; }

  bool operator==(const NumberRewriter&) const = default;

 private:
  Spelling RewriteBareNumber(std::string_view text, std::string& output,
                             const EvidenceFinder& find_evidence);

  DecimalSeparator separator_;
  // A number such as 1.234 was read with a decimal point, although that was not certain.
  bool has_assumed_point_ = false;
  // Has static storage. Empty until a number has a currency sign.
  std::string_view currency_sign_;
};

// Returns whether `text` is, for example, 4.00001E+15: how a spreadsheet saves an integer of 12 or
// more digits, such as a card number, after rounding it to 6.
bool IsRoundedBySpreadsheet(std::string_view text);

// Recognizes dates with a four-digit year, with an optional time and zone, and writes them in
// ISO 8601. Whether the day exists is not checked.
RewrittenText RewriteDateTime(std::string_view text, DateOrder order, std::string& scratch);

// Whether `text` is a number, a date or a timestamp in any spelling, even an ambiguous one.
bool IsNumberOrTime(std::string_view text);

// What to tell the user about an ambiguous value.
inline constexpr std::string_view kAmbiguousNumberProblem =
    "is ambiguous; pass --decimal-separator point or --decimal-separator comma";
inline constexpr std::string_view kAmbiguousDateProblem =
    "is ambiguous; pass --date-order dmy or --date-order mdy. With mdy, write dates that have "
    "points in ISO 8601 or with slashes, or read their files in another command";

}  // namespace buftree
