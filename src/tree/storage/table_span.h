#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "base/key_range.h"

namespace buftree::tree {

// Inclusive bounds on the first 4 bytes of some keys, which name their table.
struct TableSpan {
  uint32_t first = 0;
  uint32_t last = UINT32_MAX;

  // REQUIRES: `range` is not empty.
  static TableSpan FromRange(const KeyRange& range) {
    const auto read_id = [](std::string_view key) {
      uint32_t big_endian = 0;
      key.copy(reinterpret_cast<char*>(&big_endian), sizeof big_endian);
      return std::byteswap(big_endian);
    };
    if (range.upper == kEndKey) return {read_id(range.lower)};
    const uint32_t upper_id = read_id(range.upper);
    const bool ends_before_id = range.upper.size() == sizeof upper_id && upper_id != 0;
    return {read_id(range.lower), upper_id - (ends_before_id ? 1 : 0)};
  }

  bool Overlaps(const TableSpan& other) const { return first <= other.last && other.first <= last; }
};

}  // namespace buftree::tree
