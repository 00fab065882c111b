#pragma once

#include <bit>
#include <cstdint>

namespace buftree::bench {

// Returns a pseudorandom function of both arguments.
constexpr uint64_t ComputeHash(uint64_t seed, uint64_t input) {
  uint64_t state = seed + (input + 1) * 0x9e3779b97f4a7c15;
  state = (state ^ (state >> 30)) * 0xbf58476d1ce4e5b9;
  state = (state ^ (state >> 27)) * 0x94d049bb133111eb;
  return state ^ (state >> 31);
}

// Maps a hash to the open interval (0, 1).
constexpr double ConvertToUnitInterval(uint64_t hash) {
  return (static_cast<double>(hash >> 12) + 0.5) * 0x1p-52;
}

// Returns the inverse of the odd number `value` modulo 2^64, by Newton's iteration.
constexpr uint64_t InvertOddNumber(uint64_t value) {
  uint64_t inverse = value;
  for (int step = 0; step < 5; ++step) inverse *= 2 - value * inverse;
  return inverse;
}

// A family of pseudorandom permutations of [0, size), one per key. Both directions take a few
// nanoseconds and no table.
class Permutation {
 public:
  // REQUIRES: size > 0.
  constexpr explicit Permutation(uint64_t size)
      : size_(size),
        mask_(~uint64_t{0} >> std::countl_zero((size - 1) | 1)),
        shift_((std::bit_width(mask_) + 1) / 2) {}

  [[nodiscard]] constexpr uint64_t size() const { return size_; }

  // REQUIRES: value < size(), and `key` is a hash.
  [[nodiscard]] constexpr uint64_t Apply(uint64_t key, uint64_t value) const {
    // Cycle walking restricts a permutation of [0, mask_] to [0, size_).
    do {
      for (int round = 0; round < kRoundCount; ++round) {
        value = ((value + std::rotr(key, 16 * round)) * kMultiplier) & mask_;
        value ^= value >> shift_;
      }
    } while (value >= size_);
    return value;
  }

  // The inverse of Apply().
  [[nodiscard]] constexpr uint64_t Invert(uint64_t key, uint64_t value) const {
    do {
      for (int round = kRoundCount - 1; round >= 0; --round) {
        value ^= value >> shift_;
        value = (value * kInverseMultiplier - std::rotr(key, 16 * round)) & mask_;
      }
    } while (value >= size_);
    return value;
  }

 private:
  static constexpr int kRoundCount = 4;
  static constexpr uint64_t kMultiplier = 0xbf58476d1ce4e5b9;
  static constexpr uint64_t kInverseMultiplier = InvertOddNumber(kMultiplier);

  uint64_t size_;
  uint64_t mask_;
  // At least half the width of mask_, so that the xor-shift is its own inverse.
  int shift_;
};

}  // namespace buftree::bench
