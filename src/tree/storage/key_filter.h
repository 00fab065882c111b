#pragma once

#include <xxhash.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

// Bloom filters of any size. The manifest stores them, so the hash and the bit positions are part
// of its format.

namespace buftree::tree {

// These give about 0.15% false positives.
constexpr size_t kFilterBitsPerKey = 14;
constexpr uint32_t kFilterProbeCount = 8;

inline uint64_t HashFilterKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

// Returns the bit that probe `probe_index` of a key uses in a filter of `byte_count` bytes.
inline size_t GetFilterBit(uint64_t hash, uint32_t probe_index, size_t byte_count) {
  const auto position = static_cast<uint32_t>(hash + (probe_index * (hash >> 32)));
  return (uint64_t{position} * byte_count * 8) >> 32;
}

// REQUIRES: `filter` is not empty.
inline void AddToFilter(uint64_t hash, std::span<uint8_t> filter) {
  for (uint32_t index = 0; index < kFilterProbeCount; ++index) {
    const size_t bit = GetFilterBit(hash, index, filter.size());
    filter[bit / 8] |= 1U << (bit % 8);
  }
}

// Every key passes an empty filter.
inline bool PassesFilter(uint64_t hash, std::span<const uint8_t> filter) {
  for (uint32_t index = 0; index < kFilterProbeCount && !filter.empty(); ++index) {
    const size_t bit = GetFilterBit(hash, index, filter.size());
    if ((filter[bit / 8] & (1U << (bit % 8))) == 0) return false;
  }
  return true;
}

}  // namespace buftree::tree
