#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>

#include "base/runtime.h"

namespace buftree {

// SplitMix64. Unlike the standard distributions, its mappings give the same values everywhere.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}

  uint64_t Generate() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  // Returns a value in [0, limit). REQUIRES: limit > 0.
  uint64_t GenerateBelow(uint64_t limit) { return Generate() % limit; }

  // Returns a value in [minimum, maximum].
  uint64_t GenerateBetween(uint64_t minimum, uint64_t maximum) {
    return minimum + GenerateBelow(maximum - minimum + 1);
  }

  Duration GenerateDuration(Duration minimum, Duration maximum) {
    return Duration(GenerateBetween(minimum.count(), maximum.count()));
  }

  // Returns true with `probability`.
  bool GenerateBool(double probability) {
    return static_cast<double>(Generate() >> 11) * 0x1p-53 < probability;
  }

  std::string GenerateString(size_t size) {
    std::string result(size, '\0');
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      const uint64_t value = Generate();
      std::memcpy(&result[offset], &value, std::min(sizeof(value), size - offset));
    }
    return result;
  }

 private:
  uint64_t state_;
};

}  // namespace buftree
