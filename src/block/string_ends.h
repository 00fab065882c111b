#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "block/byte_stream.h"

namespace buftree {

// The first and the last kWidth bytes of a string, for hashing, comparing and copying it without a
// branch on its length. For a shorter string, both are that string after zeros.
class StringEnds {
 public:
  static constexpr size_t kWidth = sizeof(__m128i);

  // REQUIRES: the kWidth bytes before the end of `text` are readable.
  explicit StringEnds(std::string_view text) : text_(text) {
    static constexpr auto kMasks = [] {
      std::array<uint8_t, 2 * kWidth> masks{};
      std::fill(masks.begin() + kWidth, masks.end(), 0xff);
      return masks;
    }();
    const auto mask = LoadUnaligned<__m128i>(&kMasks[std::min(text.size(), kWidth)]);
    const char* const end = text.data() + text.size();
    head_ = LoadUnaligned<__m128i>(end - std::max(text.size(), kWidth)) & mask;
    tail_ = LoadUnaligned<__m128i>(end - kWidth) & mask;
  }

  bool HasMiddle() const { return text_.size() > 2 * kWidth; }
  std::string_view GetMiddle() const { return text_.substr(kWidth, text_.size() - (2 * kWidth)); }

  // Covers the length and the ends.
  uint64_t ComputeHash() const {
    const auto fold_product = [](__m128i words, uint64_t low_seed, uint64_t high_seed) {
      const __uint128_t product =
          __uint128_t{static_cast<uint64_t>(_mm_cvtsi128_si64(words)) ^ low_seed} *
          (static_cast<uint64_t>(_mm_extract_epi64(words, 1)) ^ high_seed);
      return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
    };
    const uint64_t sum =
        fold_product(head_, 0x9e3779b97f4a7c15 + text_.size(), 0xc2b2ae3d27d4eb4f) +
        fold_product(tail_, 0xbf58476d1ce4e5b9, 0x94d049bb133111eb);
    return sum * 0xd6e8feb86659fd93;
  }

  bool operator==(const StringEnds& other) const {
    const __m128i differences = (head_ ^ other.head_) | (tail_ ^ other.tail_);
    const bool has_equal_ends = (_mm_testz_si128(differences, differences) &
                                 (text_.size() == other.text_.size() ? 1 : 0)) != 0;
    if (HasMiddle() && text_.data() != other.text_.data()) {
      return has_equal_ends && GetMiddle() == other.GetMiddle();
    }
    return has_equal_ends;
  }

  // Copies the string so that it ends at `end`, and returns its start. Overwrites up to kWidth
  // bytes before that.
  char* CopyBackward(char* end) const {
    StoreUnaligned(end - std::max(text_.size(), kWidth), head_);
    StoreUnaligned(end - kWidth, tail_);
    char* const start = end - text_.size();
    if (HasMiddle()) std::memcpy(start + kWidth, text_.data() + kWidth, GetMiddle().size());
    return start;
  }

 private:
  std::string_view text_;
  __m128i head_;
  __m128i tail_;
};

}  // namespace buftree
