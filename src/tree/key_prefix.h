#pragma once

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstring>
#include <string_view>

namespace buftree::tree {

// The first 24 bytes of a key, padded with zeros, for comparisons without branches. Keys whose
// prefixes differ are ordered as their prefixes are.
class KeyPrefix {
 public:
  KeyPrefix() = default;
  explicit KeyPrefix(std::string_view key) {
    if (key.size() >= sizeof words_) {
      std::memcpy(words_.data(), key.data(), sizeof words_);
    } else {
      words_ = {};
      key.copy(reinterpret_cast<char*>(words_.data()), key.size());
    }
    for (Word& word : words_) word = std::byteswap(word);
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

 private:
  using Word = unsigned long long;  // The type that _subborrow_u64 takes.

  std::array<Word, 3> words_;
};

}  // namespace buftree::tree
