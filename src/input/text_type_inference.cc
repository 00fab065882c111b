#include "input/text_type_inference.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <limits>
#include <ranges>

#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/value_parsing.h>

#include "base/parse_number.h"
#include "input/column_names.h"
#include "input/common_type.h"
#include "input/time_shape.h"
#include "record/conversion.h"

namespace buftree {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kMaxDecimalDigits = 38;
// The most that a 64-bit decimal holds.
constexpr size_t kShortDecimalDigits = 18;
// Later files may have values this many digits longer.
constexpr size_t kSpareDigits = 4;
constexpr size_t kCardNumberDigits = 19;
constexpr size_t kMinTelephoneNumberDigits = 7;

std::string GetSignificantDigits(std::string_view number) {
  std::string digits(number.substr(0, number.find('e')));
  std::erase_if(digits, [](char c) { return !kDigits.contains(c); });
  digits.erase(0, digits.find_first_not_of('0'));
  digits.erase(digits.find_last_not_of('0') + 1);
  return digits;
}

// Whether the nearest float64, printed with as many digits or in its shortest form, is `number`
// again.
bool FitsFloat64(std::string_view number) {
  if (number.size() <= std::numeric_limits<double>::digits10 && !number.contains('e')) return true;
  const std::optional<double> value = ParseNumber<double>(number);
  if (!value) return false;
  const std::string digits = GetSignificantDigits(number);
  return digits.empty() ||
         digits == GetSignificantDigits(std::format("{:.{}e}", *value, digits.size() - 1)) ||
         digits == GetSignificantDigits(std::format("{}", *value));
}

bool IsBoolWord(std::string_view text) {
  const RewrittenText rewritten = RewriteBool(text);
  return rewritten.spelling == Spelling::kRecognized && rewritten.text.size() == text.size();
}

// Recognizes #DIV/0!, #NAME?, ##### and the like.
bool IsSpreadsheetError(std::string_view text) {
  return text.starts_with('#') && text.size() >= 3 && std::string_view("!?#").contains(text.back());
}

// 192.168.178.100 also spells an integer with group separators.
bool IsIpAddress(std::string_view text) {
  return std::ranges::count(text, '.') == 3 &&
         std::ranges::all_of(std::views::split(text, '.'), [](const auto& characters) {
           const std::string_view octet(characters);
           return ParseNumber<uint8_t>(octet) && (octet.size() == 1 || octet.front() != '0');
         });
}

bool HasSeparatorOutsideAddresses(const arrow::StringArray& values) {
  for (const std::optional<std::string_view> value : values) {
    const std::string_view text = TrimSpace(value.value_or(""));
    if (text.find_first_of(".,") != std::string_view::npos && !IsIpAddress(text)) return true;
  }
  return false;
}

// Also recognizes what NumberRewriter does not: 15%, "1 234", "USD 1.50" and "1.50 CR".
bool ResemblesNumber(std::string_view text) {
  if (IsIpAddress(text)) return false;
  const auto is_code = [](std::string_view word) {
    return word.size() >= 2 && word.size() <= 3 &&
           std::ranges::all_of(word, [](char c) { return c >= 'A' && c <= 'Z'; });
  };
  if (text.contains(' ') && text.find_first_of(".,") != std::string_view::npos) {
    if (is_code(text.substr(0, text.find(' ')))) text.remove_prefix(text.find(' ') + 1);
    if (is_code(text.substr(text.rfind(' ') + 1))) text = text.substr(0, text.rfind(' '));
  }
  // The bytes of the full-width digits and point.
  if (text.starts_with("\xef\xbc") &&
      text.find_first_not_of("\xef\xbc\x8e\x90\x91\x92\x93\x94\x95\x96\x97\x98\x99") ==
          std::string_view::npos)
    return true;
  if (text.ends_with('%')) text.remove_suffix(1);
  std::string number(text);
  if (number.size() >= 5 && number.find(' ') == number.size() - 4) number[number.find(' ')] = '\'';
  std::string scratch;
  NumberRewriter rewriter(DecimalSeparator::kUnspecified);
  return rewriter.RewriteNumber(TrimSpace(number), scratch).spelling != Spelling::kUnrecognized;
}

// Codes with leading zeros, and telephone numbers.
bool IsDigitCode(std::string_view text) {
  return text.find_first_not_of("+0123456789") == std::string_view::npos;
}

// 007, +4412345 and 12e45 are more likely a code, a telephone number and hexadecimal. `number` is
// the standard spelling of `text`.
bool IsCode(std::string_view text, std::string_view number) {
  if (HasLeadingZero(number)) return true;
  if (number.contains('.')) return false;
  const size_t exponent_index = number.find('e');
  return (text.starts_with('+') &&
          std::min(exponent_index, number.size()) >= kMinTelephoneNumberDigits) ||
         (exponent_index != std::string_view::npos &&
          number.find_first_of("+-", exponent_index) == std::string_view::npos);
}

bool HasCode(const arrow::StringArray& values) {
  std::string scratch;
  for (const std::optional<std::string_view> value : values) {
    const std::string_view text = TrimSpace(value.value_or(""));
    if (text.empty() || text.find_first_not_of("+-.,0123456789eE") != std::string_view::npos)
      continue;
    const auto [spelling, number] =
        NumberRewriter(DecimalSeparator::kUnspecified).RewriteNumber(text, scratch);
    if (IsIpAddress(text) || (spelling == Spelling::kRecognized && IsCode(text, number)))
      return true;
  }
  return false;
}

}  // namespace

int64_t TextTypeInference::AddValues(const FileColumn& column, int64_t first_row_index,
                                     const NumberRewriter::EvidenceFinder& find_evidence) {
  const auto& values = static_cast<const arrow::StringArray&>(*column.values);
  const bool is_json_number = column.source == ColumnSource::kJsonNumber;
  if (is_json_number && mixture_error_.ok()) mixture_error_ = json_string_error_;
  has_rows_ |= values.length() > 0;
  // AddNumber does not see these values.
  if (column.source == ColumnSource::kJsonString || (!is_json_number && !may_be_number_))
    has_code_ = has_code_ || HasCode(values);
  if (starts_with_text_)
    return mixture_error_.ok() ? CheckForLaterNumbers(column, first_row_index) : 0;
  const bool follows_numbers = has_value_ && !may_be_bool_;
  const bool follows_only_digits =
      may_be_number_ && !has_separator_ && !has_negative_number_ && !has_exponent_;
  NumberRewriter json_rewriter(DecimalSeparator::kPoint);
  NumberRewriter& rewriter = is_json_number ? json_rewriter : number_rewriter_;
  std::string scratch;
  for (int64_t row = 0; row < values.length() && !IsPlainText(); ++row) {
    if (values.IsNull(row)) continue;
    const std::string_view text = TrimSpace(values.GetView(row));
    if (IsNullSpelling(text)) {
      has_null_word_ |= !text.empty();
      continue;
    }
    has_value_ = true;
    const auto check_spelling = [&](Spelling spelling, std::string_view problem) {
      if (spelling == Spelling::kAmbiguous && ambiguity_error_.ok()) {
        ambiguity_error_ = MakeValueError(values, row, first_row_index + row, column.name, problem);
      }
      return spelling != Spelling::kUnrecognized;
    };
    if (column.source == ColumnSource::kJsonString) may_be_bool_ = may_be_number_ = false;
    if (may_be_number_ && !has_separator_ && IsIpAddress(text)) {
      has_separator_ = HasSeparatorOutsideAddresses(values);
    }
    may_be_bool_ = may_be_bool_ && IsBoolWord(text);
    may_be_number_ =
        may_be_number_ &&
        check_spelling(
            AddNumber(text, rewriter.RewriteNumber(text, scratch, find_evidence), is_json_number),
            kAmbiguousNumberProblem);
    if (may_be_number_ && ExceedsNumberTypes() && mixture_error_.ok()) {
      // Text order is their order by value.
      const bool are_identifiers =
          min_integer_digits_ == max_integer_digits_ && !has_negative_number_ && !has_float_syntax_;
      if (!are_identifiers) {
        mixture_error_ = MakeValueError(
            values, row, first_row_index + row, column.name,
            "makes this a text column, because its numbers fit neither a decimal of 38 digits nor "
            "float64; round them, or pass --text-column NAME");
      }
    }
    may_be_date_ =
        may_be_date_ && check_spelling(AddDateTime(text, scratch), kAmbiguousDateProblem);
    may_be_time_of_day_ = may_be_time_of_day_ && IsPaddedTimeOfDay(text);
    if (IsPlainText())
      return CheckForMixture(column, row, first_row_index, follows_numbers, follows_only_digits);
  }
  return 0;
}

int64_t TextTypeInference::CheckForMixture(const FileColumn& column, int64_t row,
                                           int64_t first_row_index, bool follows_numbers,
                                           bool follows_only_digits) {
  const auto& values = static_cast<const arrow::StringArray&>(*column.values);
  const auto make_error = [&](std::string_view problem, std::string_view remedy) {
    return MakeValueError(
        values, row, first_row_index + row, column.name,
        std::format("makes this a text column, {}; {}, or pass --text-column NAME", problem,
                    remedy));
  };
  const bool is_json_string = column.source == ColumnSource::kJsonString;
  if (is_json_string) {
    json_string_error_ = make_error("although other rows have JSON numbers", "correct it");
  }
  int64_t time_count = 0;
  int64_t number_count = 0;
  int64_t other_count = 0;
  bool has_only_digit_codes = true;
  for (const std::optional<std::string_view> value : values) {
    const std::string_view text = TrimSpace(value.value_or(""));
    if (IsNullSpelling(text) || IsSpreadsheetError(text)) continue;
    if (ResemblesNumber(text)) {
      ++(is_json_string ? other_count : number_count);
      has_only_digit_codes &= IsDigitCode(text);
    } else {
      ++(FindTimeShape(text) != TimeShape::kNone ? time_count : other_count);
    }
  }
  const std::string_view text = TrimSpace(values.GetView(row));
  if (!is_json_string && has_code_ && IsDigitCode(text) && follows_only_digits &&
      has_only_digit_codes && time_count == 0) {
    starts_with_text_ = starts_with_codes_ = true;
    return -number_count - other_count;
  }
  if (time_count + number_count <= other_count && !follows_numbers) {
    starts_with_text_ = true;
    return time_count + number_count - other_count;
  }
  is_mixture_of_times_ = has_time_ || time_count > number_count + other_count;
  const TimeShape shape = FindTimeShape(text);
  if (shape == TimeShape::kZoneName) {
    mixture_error_ = make_error("because the name of a time zone is ambiguous",
                                "write the zone as an offset such as -08:00");
  } else if (shape == TimeShape::kDateOrTime) {
    mixture_error_ = make_error("because it is not a supported date or time",
                                "write it as in 2024-01-31 09:05:00");
  } else if (is_json_string && !is_mixture_of_times_) {
    mixture_error_ = json_string_error_;
  } else {
    mixture_error_ = make_error("although most values look like numbers or dates", "correct it");
  }
  return 0;
}

int64_t TextTypeInference::CheckForLaterNumbers(const FileColumn& column, int64_t first_row_index) {
  const auto& values = static_cast<const arrow::StringArray&>(*column.values);
  const bool is_json_string = column.source == ColumnSource::kJsonString;
  int64_t time_count = 0;
  int64_t number_count = 0;
  int64_t other_count = 0;
  int64_t example_row = 0;
  const bool are_digits_codes = starts_with_codes_ || (has_code_ && HasCode(values));
  // Outside the key, the count decides only a warning, and a sample keeps the cost of text low.
  constexpr int64_t kSampleSize = 256;
  const int64_t stride = is_key_ ? 1 : (values.length() / kSampleSize) | 1;
  for (int64_t row = 0; row < values.length(); row += stride) {
    const std::string_view text = values.IsNull(row) ? "" : TrimSpace(values.GetView(row));
    if (IsNullSpelling(text) || IsSpreadsheetError(text)) continue;
    const bool is_number = ResemblesNumber(text);
    if (is_number ? is_json_string || (are_digits_codes && IsDigitCode(text))
                  : FindTimeShape(text) == TimeShape::kNone) {
      ++other_count;
      continue;
    }
    if (time_count + number_count == 0) example_row = row;
    ++(is_number ? number_count : time_count);
  }
  const int64_t surplus = (time_count + number_count - other_count) * stride;
  if (surplus <= 0 || !later_numbers_error_.ok()) return surplus;
  is_mixture_of_times_ = time_count > number_count + other_count;
  later_numbers_error_ = MakeValueError(
      values, example_row, first_row_index + example_row, column.name,
      "and most others look like numbers or dates, but text in an earlier row or file "
      "makes this a text column; correct that, or pass --text-column NAME");
  return surplus;
}

Spelling TextTypeInference::AddNumber(std::string_view text, const RewrittenText& rewritten,
                                      bool is_json_number) {
  const auto [spelling, number] = rewritten;
  if (spelling == Spelling::kUnrecognized && IsFloatWord(text)) {
    has_float_syntax_ = true;
    return Spelling::kRecognized;
  }
  if (spelling != Spelling::kRecognized) return spelling;
  const std::string_view magnitude = number.substr(number.starts_with('-') ? 1 : 0);
  const std::string_view mantissa = magnitude.substr(0, magnitude.find('e'));
  const size_t integer_digits = std::min(mantissa.find('.'), mantissa.size());
  const bool has_point = integer_digits < mantissa.size();
  const bool has_exponent = mantissa.size() < magnitude.size();
  const bool is_code = IsCode(text, number) || (!has_separator_ && !has_point && IsIpAddress(text));
  if (is_code && !is_json_number) {
    has_code_ = true;
    return Spelling::kUnrecognized;
  }
  has_separator_ =
      has_separator_ || std::ranges::any_of(text, [](char c) { return c == '.' || c == ','; });
  has_negative_number_ |= number.starts_with('-');
  has_float_syntax_ |= has_exponent;
  has_exponent_ |= has_exponent;
  fits_int64_ = fits_int64_ && ParseNumber<int64_t>(number);
  fits_uint64_ = fits_uint64_ && ParseNumber<uint64_t>(number);
  fits_float64_ = fits_float64_ && FitsFloat64(number);
  if (fits_float64_ && !has_rounded_integer_ &&
      integer_digits > std::numeric_limits<double>::digits10) {
    has_rounded_integer_ = std::format("{:.0f}", ParseNumber<double>(mantissa).value_or(0)) !=
                           mantissa.substr(0, integer_digits);
  }
  min_integer_digits_ = std::min(min_integer_digits_, integer_digits);
  max_integer_digits_ = std::max(max_integer_digits_, integer_digits);
  if (has_point) {
    max_fraction_digits_ = std::max(max_fraction_digits_, mantissa.size() - integer_digits - 1);
  }
  return Spelling::kRecognized;
}

Spelling TextTypeInference::AddDateTime(std::string_view text, std::string& scratch) {
  const auto [spelling, iso_text] = RewriteDateTime(text, date_order_, scratch);
  if (spelling != Spelling::kRecognized) return spelling;
  std::string whole_seconds(iso_text);
  if (const size_t point = iso_text.find('.'); point != std::string_view::npos) {
    const size_t end = std::min(iso_text.find_first_not_of(kDigits, point + 1), iso_text.size());
    const size_t digit_count = iso_text.find_last_not_of('0', end - 1) - point;
    max_second_fraction_digits_ = std::max(max_second_fraction_digits_, digit_count);
    whole_seconds.erase(point, end - point);
  }
  has_time_ |= iso_text.contains(':');
  int64_t seconds = 0;
  const bool exists = arrow::internal::ParseTimestampISO8601(
      whole_seconds.data(), whole_seconds.size(), arrow::TimeUnit::SECOND, &seconds);
  return exists && max_second_fraction_digits_ <= 9 ? spelling : Spelling::kUnrecognized;
}

Result<std::shared_ptr<arrow::DataType>> TextTypeInference::GetType(bool is_key) const {
  if (is_key && is_mixture_of_times_) ARROW_RETURN_NOT_OK(mixture_error());
  if (!has_value_ || (is_key && has_null_word_ && !may_be_date_)) return arrow::utf8();
  if (may_be_bool_) return arrow::boolean();
  if (may_be_number_ || may_be_date_) ARROW_RETURN_NOT_OK(ambiguity_error_);
  if (may_be_number_) return GetNumberType(is_key);
  if (!may_be_date_) return arrow::utf8();
  if (!has_time_) return arrow::date32();
  return arrow::timestamp(
      max_second_fraction_digits_ > 6 ? arrow::TimeUnit::NANO : arrow::TimeUnit::MICRO, "UTC");
}

Result<std::shared_ptr<arrow::DataType>> TextTypeInference::WidenStatedType(
    const std::shared_ptr<arrow::DataType>& stated_type) const {
  const arrow::Type::type stated_id = stated_type->id();
  if (is_kept_as_text_ && has_rows_ && !arrow::is_base_binary_like(stated_id)) return arrow::utf8();
  if (!has_value_) return stated_type;
  if (arrow::is_numeric(stated_id) || arrow::is_decimal(stated_id))
    return WidenNumberType(stated_type);
  if (!may_be_date_ || !has_time_) return stated_type;
  if (arrow::is_date(stated_id)) return GetType(/*is_key=*/false);
  if (stated_id != arrow::Type::TIMESTAMP) return stated_type;
  const auto& timestamp = static_cast<const arrow::TimestampType&>(*stated_type);
  const auto unit = static_cast<arrow::TimeUnit::type>((max_second_fraction_digits_ + 2) / 3);
  return arrow::timestamp(std::max(unit, timestamp.unit()), timestamp.timezone());
}

Result<std::shared_ptr<arrow::DataType>> TextTypeInference::WidenNumberType(
    const std::shared_ptr<arrow::DataType>& stated_type) const {
  const bool is_float = arrow::is_floating(stated_type->id());
  if (!may_be_number_ || ExceedsNumberTypes()) {
    // Parsing is exact or fails, unless it rounds to a float or drops a leading zero.
    if (!is_float && !has_code_) return stated_type;
    ARROW_RETURN_NOT_OK(mixture_error_);
    return Status::Invalid("a file has the type ", stated_type->ToString(),
                           ", but another has text that this could change, such as a leading zero; "
                           "pass --text-column NAME or --ignore-column NAME");
  }
  ARROW_RETURN_NOT_OK(ambiguity_error_);
  const size_t digit_count = max_integer_digits_ + max_fraction_digits_;
  if (has_float_syntax_) return arrow::float64();
  if (is_float) {
    if (stated_type->id() != arrow::Type::DOUBLE &&
        digit_count <= std::numeric_limits<float>::digits10) {
      return arrow::float32();
    }
    const bool fits = fits_float64_ && !has_rounded_integer_;
    return fits ? arrow::float64() : GetNumberType(/*is_key=*/false);
  }
  if (arrow::is_integer(stated_type->id())) {
    const bool is_signed = arrow::is_signed_integer(stated_type->id());
    const int bit_count = stated_type->bit_width() - (is_signed ? 1 : 0);
    if (fits_int64_ && (is_signed || !has_negative_number_) &&
        static_cast<double>(digit_count) < bit_count * std::log10(2)) {
      return stated_type;
    }
    if (!is_signed && fits_uint64_) return arrow::uint64();
    if (fits_int64_) return FindCommonType(stated_type, arrow::int64());
  }
  const auto precision =
      static_cast<int32_t>(std::min<size_t>(digit_count, arrow::Decimal256Type::kMaxPrecision));
  return FindCommonType(stated_type,
                        arrow::decimal256(precision, static_cast<int32_t>(max_fraction_digits_)));
}

bool TextTypeInference::ExceedsNumberTypes() const {
  return !fits_float64_ &&
         (has_float_syntax_ || max_integer_digits_ + max_fraction_digits_ > kMaxDecimalDigits);
}

std::shared_ptr<arrow::DataType> TextTypeInference::GetNumberType(bool is_key) const {
  const size_t digit_count = max_integer_digits_ + max_fraction_digits_;
  if (has_float_syntax_ || digit_count > kMaxDecimalDigits) {
    return fits_float64_ && !is_key ? arrow::float64() : arrow::utf8();
  }
  // Only some card numbers fit int64.
  if (fits_uint64_ && max_integer_digits_ >= kCardNumberDigits) return arrow::uint64();
  if (fits_int64_) return arrow::int64();
  const bool is_short = digit_count + kSpareDigits <= kShortDecimalDigits;
  return arrow::decimal128(is_short ? kShortDecimalDigits : kMaxDecimalDigits,
                           static_cast<int32_t>(max_fraction_digits_));
}

}  // namespace buftree
