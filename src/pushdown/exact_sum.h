#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "pushdown/pushdown.h"

namespace buftree {

// A sum of numbers without rounding or overflow, so it does not depend on their order. It is a
// fixed-point number that spans the whole range of its column's type.
class ExactSum {
 public:
  ExactSum() = default;
  // REQUIRES: the column is a number.
  explicit ExactSum(const ColumnReader& column);

  // Adds `sign` times the cell, where `sign` is 1 or -1.
  // REQUIRES: the cell is not null; the sum has fewer than 2^31 terms.
  void AddCell(std::string_view cell, int64_t sign);

  void Serialize(std::string& output) const;
  // Removes a sum of the same column from the front of `input`, and adds it.
  void AddSerialized(std::string_view& input);

  // The size of the result: 8 for a 64-bit integer or float, 16 for 38 digits, or 32 for 76.
  size_t GetResultWidth() const;
  // Appends the result as a column of an encoded value. Returns false if it overflows. A float is
  // rounded once, to nearest.
  bool AppendResult(std::string& output) const;

 private:
  struct Magnitude {
    bool is_negative = false;
    // Least significant first, without leading zeros.
    std::vector<uint32_t> digits;
  };
  enum SpecialValue : uint8_t { kNan, kPositiveInfinity, kNegativeInfinity };

  void AddFloat(double value, int64_t sign);
  Magnitude ComputeMagnitude() const;
  double RoundToDouble() const;

  Encoding encoding_ = Encoding::kSigned;
  size_t width_ = 0;
  // Digits in base 2^32 whose carries are not propagated. For floats, the unit is 2^-1074.
  std::vector<int64_t> limbs_;
  std::array<int64_t, 3> special_counts_{};
};

}  // namespace buftree
