#include "record/conversion.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <limits>
#include <string>

#include <arrow/api.h>
#include <arrow/compute/api_vector.h>
#include <arrow/compute/cast.h>

#include "base/parse_number.h"
#include "record/schema.h"
#include "record/text_parsing.h"

namespace buftree {
namespace {

using ArrayPointer = std::shared_ptr<arrow::Array>;
using TypePointer = std::shared_ptr<arrow::DataType>;
using arrow::compute::Cast;

bool IsByteString(arrow::Type::type id) {
  return arrow::is_base_binary_like(id) || arrow::is_binary_view_like(id) ||
         id == arrow::Type::FIXED_SIZE_BINARY;
}

bool IsDateOrTimestamp(arrow::Type::type id) {
  return arrow::is_date(id) || id == arrow::Type::TIMESTAMP;
}

bool IsNumber(arrow::Type::type id) { return arrow::is_numeric(id) || arrow::is_decimal(id); }

// Removes dictionary encoding and extension types.
Result<ArrayPointer> UnwrapColumn(const ArrayPointer& column) {
  if (column->type_id() == arrow::Type::EXTENSION) {
    return UnwrapColumn(static_cast<const arrow::ExtensionArray&>(*column).storage());
  }
  if (column->type_id() != arrow::Type::DICTIONARY) return column;
  const auto& encoded = static_cast<const arrow::DictionaryArray&>(*column);
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer values, UnwrapColumn(encoded.dictionary()));
  if (!arrow::is_binary_view_like(values->type_id())) {
    return arrow::compute::Take(*values, *encoded.indices());
  }
  // Take has no kernel for views.
  const auto& views = static_cast<const arrow::BinaryViewArray&>(*values);
  arrow::BinaryBuilder builder;
  for (int64_t row = 0; row < encoded.length(); ++row) {
    const bool is_null = encoded.IsNull(row) || views.IsNull(encoded.GetValueIndex(row));
    ARROW_RETURN_NOT_OK(is_null ? builder.AppendNull()
                                : builder.Append(views.GetView(encoded.GetValueIndex(row))));
  }
  return builder.Finish();
}

Status CheckEqual(const arrow::Array& original, const arrow::Array& restored) {
  if (original.Equals(restored, arrow::EqualOptions().nans_equal(true))) return Status::OK();
  return Status::Invalid("the conversion changes a value");
}

// Arrow's checked casts miss some losses, such as float64 to float32, so this casts back too.
Result<ArrayPointer> CastReversibly(const arrow::Array& column, const TypePointer& type) {
  arrow::compute::CastOptions options;
  options.allow_float_truncate = arrow::is_floating(type->id());
  ARROW_ASSIGN_OR_RAISE(ArrayPointer converted, Cast(column, type, options));
  options.allow_float_truncate = arrow::is_floating(column.type_id());
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer restored, Cast(*converted, column.type(), options));
  ARROW_RETURN_NOT_OK(CheckEqual(column, *restored));
  return converted;
}

Result<ArrayPointer> ConvertByteStrings(const arrow::Array& column, const TypePointer& type) {
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer bytes, CastByteStrings(column, arrow::binary()));
  if (IsByteString(type->id())) return Cast(*bytes, type);
  return ParseTextColumn(static_cast<const arrow::BinaryArray&>(*bytes), type);
}

Result<ArrayPointer> ConvertThroughText(const arrow::Array& column, const TypePointer& type) {
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer text, Cast(column, arrow::utf8()));
  return ConvertByteStrings(*text, type);
}

TypePointer RemoveTimeZone(const TypePointer& type) {
  if (type->id() != arrow::Type::TIMESTAMP) return type;
  return arrow::timestamp(static_cast<const arrow::TimestampType&>(*type).unit());
}

// Arrow stores every timestamp in UTC, so a zone only affects how it is displayed.
Result<ArrayPointer> ConvertTimes(const arrow::Array& column, const TypePointer& type) {
  ARROW_ASSIGN_OR_RAISE(ArrayPointer times, column.View(RemoveTimeZone(column.type())));
  if (const TypePointer target = RemoveTimeZone(type); !times->type()->Equals(target)) {
    ARROW_ASSIGN_OR_RAISE(times, CastReversibly(*times, target));
  }
  return times->View(type);
}

int GetScale(const arrow::DataType& type) {
  return static_cast<const arrow::DecimalType&>(type).scale();
}

// Arrow's check of the precision takes the absolute value, which overflows for the lowest integer.
Status ValidateDecimals(const arrow::Array& column) {
  std::string lowest(column.type()->byte_width(), '\0');
  lowest.back() = '\x80';
  const auto& values = static_cast<const arrow::FixedSizeBinaryArray&>(column);
  for (int64_t row = 0; row < values.length(); ++row) {
    const std::string_view bytes = values.GetView(row);
    if (bytes.back() == lowest.back() && bytes == lowest && values.IsValid(row)) {
      return Status::Invalid("a decimal exceeds its precision");
    }
  }
  return column.ValidateFull();
}

// Prints a float in its shortest form, or with `scale` fractional digits if its integer part
// exceeds the type's guaranteed digits. So 0.1 stands for 0.100000000000000000, but the float32
// 123456792 not for 123456790.
template <typename FloatArray>
Result<ArrayPointer> PrintFloats(const arrow::Array& column, int scale) {
  using Float = FloatArray::value_type;
  constexpr int kDigitCount = std::numeric_limits<Float>::digits10;
  constexpr int kMaxPrintedScale = arrow::Decimal256Type::kMaxPrecision;
  arrow::StringBuilder builder;
  for (const std::optional<Float> value : static_cast<const FloatArray&>(column)) {
    if (!value) {
      ARROW_RETURN_NOT_OK(builder.AppendNull());
      continue;
    }
    const std::string text =
        std::abs(*value) < std::pow(10, kDigitCount)
            ? std::format("{}", *value)
            : std::format("{:.{}f}", *value, std::clamp(scale, 0, kMaxPrintedScale));
    ARROW_RETURN_NOT_OK(builder.Append(text));
  }
  return builder.Finish();
}

Result<ArrayPointer> ConvertNumbers(const arrow::Array& column, const TypePointer& type) {
  if (column.type_id() == arrow::Type::HALF_FLOAT) {
    ARROW_ASSIGN_OR_RAISE(const ArrayPointer widened, Cast(column, arrow::float64()));
    return ConvertNumbers(*widened, type);
  }
  const bool is_from_decimal = arrow::is_decimal(column.type_id());
  const bool is_to_decimal = arrow::is_decimal(type->id());
  if (!is_from_decimal && !is_to_decimal) return CastReversibly(column, type);
  if (is_from_decimal && is_to_decimal && GetScale(*column.type()) == GetScale(*type)) {
    ARROW_RETURN_NOT_OK(ValidateDecimals(column));
    return CastReversibly(column, type);
  }
  ARROW_ASSIGN_OR_RAISE(ArrayPointer converted, ConvertThroughText(column, type));
  if (arrow::is_floating(type->id())) {
    const auto print_floats = type->id() == arrow::Type::FLOAT ? PrintFloats<arrow::FloatArray>
                                                               : PrintFloats<arrow::DoubleArray>;
    ARROW_ASSIGN_OR_RAISE(const ArrayPointer text,
                          print_floats(*converted, GetScale(*column.type())));
    ARROW_ASSIGN_OR_RAISE(const ArrayPointer restored, ConvertByteStrings(*text, column.type()));
    ARROW_RETURN_NOT_OK(CheckEqual(column, *restored));
  }
  return converted;
}

// Checks UTF-8 and decimal precision.
Status ValidateValues(const arrow::Array& column) {
  if (arrow::is_decimal(column.type_id())) return ValidateDecimals(column);
  if (column.type_id() != arrow::Type::STRING) return Status::OK();
  const auto& strings = static_cast<const arrow::StringArray&>(column);
  const uint8_t* bytes = strings.raw_data() + strings.value_offset(0);
  uint8_t all_bits = 0;
  for (int64_t index = 0, size = strings.total_values_length(); index < size; ++index) {
    all_bits |= bytes[index];
  }
  return all_bits < 0x80 ? Status::OK() : strings.ValidateUTF8();
}

// From this magnitude on, several integers round to one float: 2^53 + 1 to the float64 2^53.
double GetExactIntegerLimit(arrow::Type::type float_id) {
  if (float_id == arrow::Type::HALF_FLOAT) return 0x1p11;
  return float_id == arrow::Type::FLOAT ? 0x1p24 : 0x1p53;
}

// Recognizes how programs print a float64 beyond that limit: 9007199254740992.0 or 1.25e+18.
bool SpellsLargeFloat(std::string_view text) {
  if (text.size() < 4) return false;
  const auto is_exponent_mark = [](char c) { return c == 'e' || c == 'E'; };
  const bool has_exponent = std::ranges::any_of(text, is_exponent_mark);
  if (!has_exponent && !text.ends_with(".0")) return false;
  const double value = ParseNumber<double>(text).value_or(0);
  return std::abs(value) >= GetExactIntegerLimit(arrow::Type::DOUBLE) &&
         (has_exponent || text == std::format("{:.1f}", value));
}

// Whether `column` has a float that may be a rounded integer, which `type` would store as exact.
Result<bool> HasRoundedInteger(const arrow::Array& column, const arrow::DataType& type) {
  const bool is_decimal = arrow::is_decimal(type.id());
  if (!is_decimal && !arrow::is_integer(type.id())) return false;
  if (arrow::is_floating(column.type_id())) {
    const double limit = GetExactIntegerLimit(column.type_id());
    ARROW_ASSIGN_OR_RAISE(const ArrayPointer values, Cast(column, arrow::float64()));
    for (const auto value : static_cast<const arrow::DoubleArray&>(*values)) {
      if (value && std::abs(*value) >= limit && std::isfinite(*value)) return true;
    }
  } else if (IsByteString(column.type_id()) && (!is_decimal || GetScale(type) == 0)) {
    ARROW_ASSIGN_OR_RAISE(const ArrayPointer texts, CastByteStrings(column, arrow::binary()));
    for (const auto text : static_cast<const arrow::BinaryArray&>(*texts)) {
      if (text && SpellsLargeFloat(*text)) return true;
    }
  }
  return false;
}

// As ConvertColumn, but an error does not identify the row.
Result<ArrayPointer> ConvertValues(const ArrayPointer& column, const TypePointer& type) {
  if (column->null_count() == column->length()) {
    return arrow::MakeArrayOfNull(type, column->length());
  }
  if (column->type()->Equals(type)) {
    ARROW_RETURN_NOT_OK(ValidateValues(*column));
    return column;
  }
  ARROW_ASSIGN_OR_RAISE(const bool has_rounded_integer, HasRoundedInteger(*column, *type));
  if (has_rounded_integer) return Status::Invalid("a float may be a rounded integer");
  const arrow::Type::type from = column->type_id();
  const arrow::Type::type to = type->id();
  if (IsByteString(from)) return ConvertByteStrings(*column, type);
  if (IsDateOrTimestamp(from) && IsDateOrTimestamp(to)) return ConvertTimes(*column, type);
  if (IsNumber(from) && IsNumber(to)) return ConvertNumbers(*column, type);
  if (arrow::is_integer(from) && to == arrow::Type::BOOL) return CastReversibly(*column, type);
  if (arrow::is_integer(from) && to == arrow::Type::STRING) return Cast(*column, type);
  return Status::Invalid("the types are unrelated");
}

// REQUIRES: ConvertValues fails for `column`.
int64_t FindFirstInvalidRow(const ArrayPointer& column, const TypePointer& type) {
  int64_t begin = 0;
  for (int64_t end = column->length(); end - begin > 1;) {
    const int64_t middle = begin + (end - begin) / 2;
    (ConvertValues(column->Slice(begin, middle - begin), type).ok() ? begin : end) = middle;
  }
  return begin;
}

Result<std::string> FormatValue(const arrow::Array& column, int64_t index) {
  ARROW_ASSIGN_OR_RAISE(ArrayPointer value, UnwrapColumn(column.Slice(index, 1)));
  if (value->IsNull(0)) return "null";
  ARROW_ASSIGN_OR_RAISE(value, value->View(RemoveTimeZone(value->type())));
  ARROW_ASSIGN_OR_RAISE(const std::shared_ptr<arrow::Scalar> scalar, value->GetScalar(0));
  if (!IsByteString(value->type_id())) return scalar->ToString();
  return QuoteBytes(static_cast<const arrow::BaseBinaryScalar&>(*scalar).view());
}

}  // namespace

Result<ArrayPointer> ConvertColumn(const ArrayPointer& column, const TypePointer& type,
                                   std::string_view column_name, int64_t first_row_index) {
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer plain, UnwrapColumn(column));
  Result<ArrayPointer> converted = ConvertValues(plain, type);
  if (converted.ok()) return converted;
  const int64_t index = FindFirstInvalidRow(plain, type);
  const bool is_table_type = type->Equals(InferTableType(type).ValueOr(nullptr));
  std::string problem = IsByteString(plain->type_id()) && type->id() == arrow::Type::STRING
                            ? "is not valid UTF-8"
                            : std::format("of Arrow type {} cannot be converted to {} without loss",
                                          plain->type()->ToString(),
                                          is_table_type ? FormatTypeName(*type) : type->ToString());
  if (HasRoundedInteger(*plain->Slice(index, 1), *type).ValueOr(false)) {
    problem +=
        ": a float of this magnitude may be a rounded integer; keep the column an integer or "
        "decimal column in its source, such as with the dtype Int64 in pandas";
  }
  return MakeValueError(*plain, index, first_row_index + index, column_name, problem);
}

Result<ArrayPointer> CastByteStrings(const arrow::Array& column, const TypePointer& type) {
  if (!arrow::is_binary_view_like(column.type_id())) return Cast(column, type);
  arrow::BinaryBuilder builder;
  ARROW_RETURN_NOT_OK(builder.Reserve(column.length()));
  for (const auto value : static_cast<const arrow::BinaryViewArray&>(column)) {
    ARROW_RETURN_NOT_OK(value ? builder.Append(*value) : builder.AppendNull());
  }
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer bytes, builder.Finish());
  return Cast(*bytes, type);
}

int64_t FindOverflowingTimestamp(const arrow::Array& column, int64_t begin) {
  constexpr int64_t kMaxSeconds = std::numeric_limits<int64_t>::max() / 1000;
  const auto* type = dynamic_cast<const arrow::TimestampType*>(column.type().get());
  if (type == nullptr || type->unit() != arrow::TimeUnit::SECOND) return column.length();
  const auto* seconds = column.data()->GetValues<int64_t>(1);
  for (int64_t row = begin; row < column.length(); ++row) {
    if ((seconds[row] > kMaxSeconds || seconds[row] < -kMaxSeconds) && column.IsValid(row))
      return row;
  }
  return column.length();
}

std::string FormatColumnValue(const arrow::Array& column, int64_t index) {
  return FormatValue(column, index).ValueOr("(unprintable)");
}

std::string QuoteBytes(std::string_view bytes) {
  constexpr size_t kMaxShownBytes = 80;
  const std::string_view shown = bytes.substr(0, kMaxShownBytes);
  const bool is_utf8 = arrow::StringScalar(std::string(shown)).ValidateFull().ok();
  std::string quoted = "'";
  for (const unsigned char byte : shown) {
    if (byte >= 0x80 ? is_utf8 : byte >= ' ' && byte != 0x7f) {
      quoted += static_cast<char>(byte);
    } else {
      quoted += std::format("\\x{:02x}", byte);
    }
  }
  return quoted + (shown == bytes ? "'" : std::format("...' ({} bytes)", bytes.size()));
}

Status MakeValueError(const arrow::Array& column, int64_t index, int64_t row_index,
                      std::string_view column_name, std::string_view problem) {
  return Status::Invalid("row ", row_index, ", column '", column_name, "': value ",
                         FormatColumnValue(column, index), " ", problem);
}

}  // namespace buftree
