#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "block/string_length.h"
#include "block/value_patch.h"

namespace buftree {

// An update of a value with three columns of 4 bytes and one string, for the sequential models.
struct ModelPatch {
  static constexpr size_t kFixedColumnCount = 3;
  static constexpr size_t kWidth = 4;
  static constexpr size_t kFixedBytes = kFixedColumnCount * kWidth;
  // One more than the highest `column_mask`.
  static constexpr uint64_t kEndMask = uint64_t{2} << kFixedColumnCount;

  // Returns a value whose columns have the bytes of `text`.
  static std::string MakeValue(std::string text) {
    if (text.size() < kFixedBytes) text.resize(kFixedBytes);
    std::array<char, 1 + sizeof(uint32_t)> length{};
    const char* end = WriteLength(text.size() - kFixedBytes, length.data());
    return text.insert(kFixedBytes, length.data(), end - length.data());
  }

  bool HasColumn(size_t index) const { return (column_mask >> index & 1) != 0; }

  // Does not use the product's code for patches.
  void ApplyTo(std::string& value) const {
    for (size_t index = 0; index < kFixedColumnCount; ++index) {
      if (HasColumn(index)) value.replace(index * kWidth, kWidth, source, index * kWidth, kWidth);
    }
    if (HasColumn(kFixedColumnCount)) {
      value = value.substr(0, kFixedBytes) + source.substr(kFixedBytes);
    }
  }

  std::string Encode() const {
    ValuePatch patch{.fixed_bytes = kFixedBytes, .min_string_count = 1};
    std::string_view remainder = source;
    for (uint32_t index = 0; index <= kFixedColumnCount; ++index) {
      const std::string_view bytes = index < kFixedColumnCount
                                         ? remainder.substr(0, kWidth)
                                         : TakeLengthAndString(remainder).value_or("");
      if (index < kFixedColumnCount) remainder.remove_prefix(kWidth);
      if (HasColumn(index)) {
        patch.assignments.push_back({.position = index * uint32_t{kWidth}, .bytes = bytes});
      }
    }
    std::string encoded;
    patch.AppendTo(encoded);
    return encoded;
  }

  uint64_t column_mask = 0;
  // A result of MakeValue, which has the new contents of the columns.
  std::string source;
};

}  // namespace buftree
