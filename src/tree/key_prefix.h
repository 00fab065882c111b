#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "block/entry.h"

namespace buftree::tree {

// The first 24 bytes of a key, padded with zeros, for comparisons without branches. Keys whose
// prefixes differ are ordered as their prefixes are.
class KeyPrefix {
 public:
  KeyPrefix() = default;
  explicit KeyPrefix(std::string_view key) {
    // Each word is loaded by itself, so that none passes through memory on its way to a comparison.
    if (key.size() >= sizeof words_) {
      words_ = {LoadWord(key, 0), LoadWord(key, sizeof(Word)), LoadWord(key, 2 * sizeof(Word))};
    } else {
      words_ = {LoadPaddedWord(key, 0), LoadPaddedWord(key, sizeof(Word)),
                LoadPaddedWord(key, 2 * sizeof(Word))};
    }
  }

  bool operator==(const KeyPrefix& other) const {
    return ((words_[0] ^ other.words_[0]) | (words_[1] ^ other.words_[1]) |
            (words_[2] ^ other.words_[2])) == 0;
  }

  bool operator<(const KeyPrefix& other) const {
    Word difference = 0;
    unsigned char borrow = _subborrow_u64(0, words_[2], other.words_[2], &difference);
    borrow = _subborrow_u64(borrow, words_[1], other.words_[1], &difference);
    return _subborrow_u64(borrow, words_[0], other.words_[0], &difference) != 0;
  }

  // Becomes `other` if every bit of `mask` is set, and stays as it is if none is.
  void AssignIf(const KeyPrefix& other, uint64_t mask) {
    for (size_t i = 0; i < words_.size(); ++i) words_[i] ^= (words_[i] ^ other.words_[i]) & mask;
  }

 private:
  using Word = unsigned long long;  // The type that _subborrow_u64 takes.

  static Word LoadWord(std::string_view key, size_t offset) {
    Word word = 0;
    std::memcpy(&word, key.data() + offset, sizeof word);
    return std::byteswap(word);
  }

  static Word LoadPaddedWord(std::string_view key, size_t offset) {
    if (offset >= key.size()) return 0;
    if (key.size() < sizeof(Word)) {
      Word word = 0;
      for (const char byte : key) word = (word << 8) | static_cast<uint8_t>(byte);
      return word << (8 * (sizeof word - key.size()));
    }
    const size_t start = std::min(offset, key.size() - sizeof(Word));
    return LoadWord(key, start) << (8 * (offset - start));
  }

  std::array<Word, 3> words_;
};

// Compares as string_view::compare does. Keys of a typical size need no call and no branch on their
// contents.
inline int CompareKeys(std::string_view left, std::string_view right) {
  constexpr size_t kWidth = sizeof(__m128i);
  const size_t size = std::min(left.size(), right.size());
  if (size < kWidth || size > 2 * kWidth) return left.compare(right);
  const auto find_differences = [&](size_t offset) {
    const auto load = [&](std::string_view key) {
      return _mm_loadu_si128(reinterpret_cast<const __m128i*>(key.data() + offset));
    };
    return (_mm_movemask_epi8(_mm_cmpeq_epi8(load(left), load(right))) ^ 0xffffU) << offset;
  };
  const uint32_t differences = find_differences(0) | find_differences(size - kWidth);
  if (differences == 0) return static_cast<int>(left.size()) - static_cast<int>(right.size());
  const int index = std::countr_zero(differences);
  return static_cast<uint8_t>(left[index]) - static_cast<uint8_t>(right[index]);
}

// A copy of a key that is replaced often.
class KeyBuffer {
 public:
  void Assign(std::string_view key) {
    if (key.size() > bytes_.size()) bytes_.resize(key.size());
    size_ = key.size();
    CopyBytes(key, bytes_.data());
  }

  std::string_view GetView() const { return {bytes_.data(), size_}; }
  bool Equals(std::string_view key) const { return CompareKeys(GetView(), key) == 0; }

 private:
  std::string bytes_;
  size_t size_ = 0;
};

}  // namespace buftree::tree
