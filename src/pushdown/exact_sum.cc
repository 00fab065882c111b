#include "pushdown/exact_sum.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <span>

#include <arrow/util/basic_decimal.h>

#include "pushdown/raw_bytes.h"

namespace buftree {
namespace {

constexpr int kDigitBits = 32;
constexpr int kMantissaBits = 52;
constexpr int kFloatUnitExponent = -1074;
constexpr size_t kFloatDigitCount = 66;
// For up to 2^64 terms, and the sign.
constexpr size_t kCarryDigitCount = 3;
constexpr size_t kMaxDecimal128Width = 16;

// Returns the first `width` bytes as a big-endian number. REQUIRES: `width` is at most 8.
uint64_t ReadBigEndian(const char* bytes, size_t width) {
  uint64_t word = 0;
  if (width == sizeof word) {
    std::memcpy(&word, bytes, sizeof word);
    return std::byteswap(word);
  }
  for (size_t index = 0; index < width; ++index) {
    word = word << 8 | static_cast<uint8_t>(bytes[index]);
  }
  return word;
}

}  // namespace

ExactSum::ExactSum(const ColumnReader& column)
    : encoding_(column.encoding),
      width_(column.width),
      limbs_((encoding_ == Encoding::kFloat ? kFloatDigitCount : (width_ + 3) / 4) +
             kCarryDigitCount) {}

void ExactSum::AddCell(std::string_view cell, int64_t sign) {
  if (encoding_ == Encoding::kFloat) {
    std::string bytes;
    AppendCellValue(encoding_, cell, bytes);
    std::string_view input = bytes;
    return AddFloat(width_ == sizeof(float) ? TakeRaw<float>(input) : TakeRaw<double>(input), sign);
  }
  const char* digits = cell.data() + 1;
  size_t index = 0;
  size_t remaining_bytes = width_;
  for (; remaining_bytes > sizeof(uint32_t); ++index) {
    remaining_bytes -= sizeof(uint32_t);
    limbs_[index] += sign * static_cast<int64_t>(ReadBigEndian(digits + remaining_bytes, 4));
  }
  // The inverted sign bit is a bias of the leading digit.
  const int64_t bias =
      encoding_ == Encoding::kUnsigned ? 0 : int64_t{1} << (8 * remaining_bytes - 1);
  limbs_[index] += sign * (static_cast<int64_t>(ReadBigEndian(digits, remaining_bytes)) - bias);
}

void ExactSum::AddFloat(double value, int64_t sign) {
  if (!std::isfinite(value)) {
    const SpecialValue infinity = value > 0 ? kPositiveInfinity : kNegativeInfinity;
    special_counts_[std::isnan(value) ? kNan : infinity] += sign;
    return;
  }
  const auto bits = std::bit_cast<uint64_t>(std::abs(value));
  const uint64_t exponent = bits >> kMantissaBits;
  const uint64_t shift = exponent == 0 ? 0 : exponent - 1;
  // Leaves the implicit bit of a normal number.
  const uint64_t mantissa = bits - (shift << kMantissaBits);
  if (value < 0) sign = -sign;
  size_t index = shift / kDigitBits;
  for (auto term = static_cast<__uint128_t>(mantissa) << (shift % kDigitBits); term != 0;
       term >>= kDigitBits) {
    limbs_[index++] += sign * static_cast<uint32_t>(term);
  }
}

ExactSum::Magnitude ExactSum::ComputeMagnitude() const {
  Magnitude magnitude{.digits = std::vector<uint32_t>(limbs_.size())};
  const auto propagate_carries = [&](int64_t sign) {
    int64_t carry = 0;
    for (size_t index = 0; index < limbs_.size(); ++index) {
      carry += sign * limbs_[index];
      magnitude.digits[index] = static_cast<uint32_t>(carry);
      carry >>= kDigitBits;
    }
    return carry;
  };
  magnitude.is_negative = propagate_carries(1) < 0;
  if (magnitude.is_negative) propagate_carries(-1);
  while (!magnitude.digits.empty() && magnitude.digits.back() == 0) magnitude.digits.pop_back();
  return magnitude;
}

void ExactSum::Serialize(std::string& output) const {
  const auto [is_negative, digits] = ComputeMagnitude();
  const auto first = std::ranges::find_if(digits, [](uint32_t digit) { return digit != 0; });
  uint8_t special_bits = 0;
  for (size_t index = 0; index < special_counts_.size(); ++index) {
    special_bits |= (special_counts_[index] != 0 ? 1 : 0) << index;
  }
  AppendRaw(special_bits, output);
  AppendRaw<int8_t>(is_negative ? -1 : 1, output);
  AppendRaw<uint8_t>(first - digits.begin(), output);
  AppendRaw<uint8_t>(digits.size(), output);
  std::for_each(first, digits.end(), [&](uint32_t digit) { AppendRaw(digit, output); });
}

void ExactSum::AddSerialized(std::string_view& input) {
  const auto special_bits = TakeRaw<uint8_t>(input);
  for (size_t index = 0; index < special_counts_.size(); ++index) {
    special_counts_[index] += special_bits >> index & 1;
  }
  const int64_t sign = TakeRaw<int8_t>(input) < 0 ? -1 : 1;
  size_t index = TakeRaw<uint8_t>(input);
  for (const size_t end = TakeRaw<uint8_t>(input); index < end; ++index) {
    limbs_.at(index) += sign * TakeRaw<uint32_t>(input);
  }
}

double ExactSum::RoundToDouble() const {
  const auto [nan_count, positive_count, negative_count] = special_counts_;
  if (nan_count != 0 || (positive_count != 0 && negative_count != 0)) {
    return std::numeric_limits<double>::quiet_NaN();
  }
  if (positive_count != 0 || negative_count != 0) return positive_count != 0 ? HUGE_VAL : -HUGE_VAL;
  auto [is_negative, digits] = ComputeMagnitude();
  // Three digits have at least 65 bits, so the lowest bit can stand for all further digits.
  __uint128_t leading_bits = 0;
  for (int count = 0; count < 3 && !digits.empty(); ++count, digits.pop_back()) {
    leading_bits = leading_bits << kDigitBits | digits.back();
  }
  if (std::ranges::any_of(digits, [](uint32_t digit) { return digit != 0; })) leading_bits |= 1;
  const double value =
      std::ldexp(static_cast<double>(leading_bits),
                 kFloatUnitExponent + (kDigitBits * static_cast<int>(digits.size())));
  return is_negative ? -value : value;
}

size_t ExactSum::GetResultWidth() const {
  return encoding_ == Encoding::kDecimal ? std::max(width_, kMaxDecimal128Width) : sizeof(uint64_t);
}

bool ExactSum::AppendResult(std::string& output) const {
  if (encoding_ == Encoding::kFloat) {
    AppendRaw(RoundToDouble(), output);
    return true;
  }
  using Wide = arrow::BasicDecimal256;
  const auto [is_negative, digits] = ComputeMagnitude();
  std::array<uint64_t, 4> words{};
  if (digits.size() > 2 * words.size()) return false;
  std::ranges::copy(std::as_bytes(std::span(digits)),
                    std::as_writable_bytes(std::span(words)).begin());
  Wide value(words);
  if (value.IsNegative()) return false;
  if (is_negative) value.Negate();
  output.append(reinterpret_cast<const char*>(value.native_endian_bytes()), GetResultWidth());
  if (encoding_ == Encoding::kDecimal) {
    return value.FitsInPrecision(width_ <= kMaxDecimal128Width
                                     ? arrow::BasicDecimal128::kMaxPrecision
                                     : Wide::kMaxPrecision);
  }
  if (encoding_ == Encoding::kUnsigned) return digits.size() <= 2;
  return Wide(INT64_MIN) <= value && value <= Wide(INT64_MAX);
}

}  // namespace buftree
