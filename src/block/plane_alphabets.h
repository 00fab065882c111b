#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "block/byte_stream.h"
#include "block/plane_packing.h"

// Stores the values of a plane as their ranks in an alphabet: bit-packed, or three in 16 bits if
// there are 33 to 40 symbols, as in text of digits and capitals. Each span of `values` must be
// padded as in plane_packing.h.

namespace buftree {

constexpr size_t kMaxAlphabetSize = 64;
constexpr uint16_t kTripleRadix = 40;

constexpr bool UsesTriples(size_t symbol_count) {
  return symbol_count > 32 && symbol_count <= kTripleRadix;
}

constexpr size_t GetRankWidth(size_t symbol_count) {
  return std::bit_width(std::max<size_t>(symbol_count, 2) - 1);
}

constexpr size_t GetRankPackedSize(size_t symbol_count, size_t value_count) {
  return UsesTriples(symbol_count) ? 2 * DivideRoundingUp(value_count, 3)
                                   : GetBitPackedSize(value_count, GetRankWidth(symbol_count));
}

// A set of byte values.
class SymbolSet {
 public:
  static SymbolSet Collect(std::span<const uint8_t> values);

  SymbolSet Unite(const SymbolSet& other) const;
  size_t GetSize() const;
  bool ContainsAll(std::span<const uint8_t> values) const;

  // The encoding is a count of intervals, and the first and last symbol of each.
  size_t GetEncodedSize() const;
  // Returns the end of the output.
  char* Write(char* output) const;

 private:
  std::array<uint64_t, 4> words_{};
};

class AlphabetEncoder {
 public:
  // Makes `symbols` the alphabet, writes them, and returns the end of the output.
  // REQUIRES: `symbols` has 2 to kMaxAlphabetSize elements.
  char* WriteSymbols(const SymbolSet& symbols, char* output);

  // Returns the end of the output, and leaves `values` unspecified.
  // REQUIRES: `values` is not empty, and has only symbols of the alphabet.
  char* PackValues(std::span<uint8_t> values, char* output) const;

 private:
  size_t size_ = 0;
  // Bit i is set if a symbol has the high nibble i.
  uint32_t high_nibbles_ = 0;
  std::array<uint8_t, 256 + kMaxAlphabetSize> ranks_by_symbol_{};
};

// Its methods return false for malformed input.
class AlphabetDecoder {
 public:
  // `intervals` is the encoding of a SymbolSet without its count.
  bool ReadSymbols(std::string_view intervals);

  bool UnpackValues(ByteReader& input, std::span<uint8_t> values) const {
    const std::string_view packed = input.ReadBytes(GetRankPackedSize(size_, values.size()));
    if (input.HasFailed() || size_ == 0) return false;
    UnpackRanks(packed, values);
    return true;
  }

 private:
  void UnpackRanks(std::string_view packed, std::span<uint8_t> values) const;

  size_t size_ = 0;
  std::array<uint8_t, 2 * kMaxAlphabetSize> symbols_by_rank_{};
};

}  // namespace buftree
