#pragma once

#include <cstddef>
#include <string_view>

// The prefixes of stored keys; see control/layout.h.

namespace buftree {

// A stored key's prefix, which replaces the table id: that id with its top bit set, the striping's
// id and the stripe's index, in 4, 4 and 2 big-endian bytes.
constexpr size_t kStripePrefixBytes = 10;
constexpr size_t kTableIdBytes = 4;

inline bool IsStripedKey(std::string_view stored_key) {
  return stored_key.size() >= kStripePrefixBytes && (stored_key.front() & 0x80) != 0;
}

}  // namespace buftree
