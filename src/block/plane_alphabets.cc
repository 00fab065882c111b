#include "block/plane_alphabets.h"

#include <immintrin.h>

#include "block/plane_matrix.h"

namespace buftree {
namespace {

constexpr size_t kTriplesPerVector = 16;

using TripleVector = uint16_t __attribute__((vector_size(2 * kTriplesPerVector)));
using RankVector = uint8_t __attribute__((vector_size(kTriplesPerVector)));

// Writes kMaxAlphabetSize ascending bytes, which is faster than a loop over fewer.
void WriteAscendingBytes(size_t first, uint8_t* output) {
  for (size_t index = 0; index < kMaxAlphabetSize; ++index)
    output[index] = static_cast<uint8_t>(first + index);
}

__m256i BroadcastTable(const void* table) {
  return _mm256_broadcastsi128_si256(LoadUnaligned<__m128i>(table));
}

// Replaces each value by its element of `table`, or by 0 if its high nibble is not in the bit set
// `high_nibbles`.
void MapValues(const uint8_t* table, uint32_t high_nibbles, std::span<uint8_t> values) {
  for (size_t index = 0; index < values.size(); index += kTileHeight) {
    const auto input = LoadUnaligned<__m256i>(&values[index]);
    __m256i mapped = _mm256_setzero_si256();
    for (uint32_t bits = high_nibbles; bits != 0; bits &= bits - 1) {
      const size_t base = size_t{16} * std::countr_zero(bits);
      // Any other high nibble sets the top bit, for which the shuffle yields 0.
      const __m256i indexes = _mm256_adds_epu8(input ^ _mm256_set1_epi8(static_cast<char>(base)),
                                               _mm256_set1_epi8(0x70));
      mapped |= _mm256_shuffle_epi8(BroadcastTable(table + base), indexes);
    }
    StoreUnaligned(&values[index], mapped);
  }
}

// Triple i holds element i of each third of `ranks`.
char* PackTriples(std::span<uint8_t> ranks, char* output) {
  const size_t count = DivideRoundingUp(ranks.size(), 3);
  StoreUnaligned(ranks.data() + ranks.size(), uint16_t{0});
  for (size_t index = 0; index < count; index += kTriplesPerVector) {
    const auto load_third = [&](size_t third) {
      const auto bytes = LoadUnaligned<__m128i>(ranks.data() + (third * count) + index);
      return std::bit_cast<TripleVector>(_mm256_cvtepu8_epi16(bytes));
    };
    StoreUnaligned(
        output + (2 * index),
        load_third(0) + (kTripleRadix * (load_third(1) + (kTripleRadix * load_third(2)))));
  }
  return output + (2 * count);
}

void UnpackTriples(std::string_view triples, uint8_t* ranks) {
  const size_t count = triples.size() / 2;
  if (count < kTriplesPerVector) {
    for (size_t index = 0; index < count; ++index) {
      auto triple = LoadUnaligned<uint16_t>(&triples[2 * index]);
      for (size_t third = 0; third < 3; ++third, triple /= kTripleRadix) {
        ranks[(third * count) + index] = triple % kTripleRadix;
      }
    }
    return;
  }
  for (size_t start = 0; start < count; start += kTriplesPerVector) {
    const size_t index = std::min(start, count - kTriplesPerVector);
    auto triple = LoadUnaligned<TripleVector>(&triples[2 * index]);
    for (size_t third = 0; third < 3; ++third) {
      const TripleVector quotient = triple / kTripleRadix;
      StoreUnaligned(ranks + (third * count) + index,
                     __builtin_convertvector(triple - (quotient * kTripleRadix), RankVector));
      triple = quotient;
    }
  }
}

// Unpacks and maps in one step.
void UnpackNibbles(const char* input, const uint8_t* table, std::span<uint8_t> values) {
  const auto symbols = LoadUnaligned<__m128i>(table);
  for (size_t index = 0; index < values.size(); index += 16) {
    const __m128i bytes = _mm_cvtsi64_si128(LoadUnaligned<int64_t>(input + (index / 2)));
    const __m128i ranks = _mm_unpacklo_epi8(bytes, _mm_srli_epi16(bytes, 4)) & _mm_set1_epi8(15);
    StoreUnaligned(&values[index], _mm_shuffle_epi8(symbols, ranks));
  }
}

}  // namespace

SymbolSet SymbolSet::Collect(std::span<const uint8_t> values) {
  // Scalar stores are slow, so a vector test confirms that a prefix has all symbols.
  constexpr size_t kMinPrefixSize = 48;
  alignas(kTileHeight) std::array<uint8_t, 256> flags{};
  SymbolSet symbols;
  for (size_t size = kMinPrefixSize;; size *= 3) {
    const std::span<const uint8_t> prefix = values.first(std::min(size, values.size()));
    for (const uint8_t value : prefix) flags[value] = 0x80;
    for (size_t index = 0; index < symbols.words_.size(); ++index) {
      const auto get_bits = [&](size_t offset) -> uint64_t {
        return static_cast<uint32_t>(_mm256_movemask_epi8(LoadUnaligned<__m256i>(&flags[offset])));
      };
      symbols.words_[index] = get_bits(64 * index) | (get_bits((64 * index) + 32) << 32);
    }
    values = values.subspan(prefix.size());
    if (symbols.ContainsAll(values)) return symbols;
  }
}

SymbolSet SymbolSet::Unite(const SymbolSet& other) const {
  SymbolSet result = other;
  for (size_t index = 0; index < words_.size(); ++index) result.words_[index] |= words_[index];
  return result;
}

size_t SymbolSet::GetSize() const {
  size_t size = 0;
  for (const uint64_t word : words_) size += std::popcount(word);
  return size;
}

bool SymbolSet::ContainsAll(std::span<const uint8_t> values) const {
  const __m256i low_table = BroadcastTable(words_.data());
  const __m256i high_table = BroadcastTable(&words_[2]);
  const __m256i bit_table =
      _mm256_set1_epi64x(std::bit_cast<int64_t>(uint64_t{0x8040201008040201}));
  for (size_t index = 0; index < values.size(); index += kTileHeight) {
    const auto input = LoadUnaligned<__m256i>(&values[index]);
    const __m256i byte_indexes = _mm256_srli_epi16(input, 3) & _mm256_set1_epi8(15);
    const __m256i bytes = _mm256_blendv_epi8(_mm256_shuffle_epi8(low_table, byte_indexes),
                                             _mm256_shuffle_epi8(high_table, byte_indexes), input);
    const __m256i bits = bytes & _mm256_shuffle_epi8(bit_table, input & _mm256_set1_epi8(7));
    const uint32_t missing = _mm256_movemask_epi8(_mm256_cmpeq_epi8(bits, _mm256_setzero_si256()));
    if (_bzhi_u32(missing, std::min(values.size() - index, kTileHeight)) != 0) return false;
  }
  return true;
}

size_t SymbolSet::GetEncodedSize() const {
  size_t interval_count = 0;
  uint64_t carry = 0;
  for (const uint64_t word : words_) {
    interval_count += std::popcount(word & ~((word << 1) | carry));
    carry = word >> 63;
  }
  return 1 + (2 * interval_count);
}

char* SymbolSet::Write(char* output) const {
  char* position = output + 1;
  uint64_t carry = 0;
  for (size_t index = 0; index < words_.size(); carry = words_[index++] >> 63) {
    // Each set bit is alternately the first symbol of an interval, and the successor of its last.
    for (uint64_t bits = words_[index] ^ ((words_[index] << 1) | carry); bits != 0;
         bits &= bits - 1) {
      *position =
          static_cast<char>((64 * index) + std::countr_zero(bits) - ((position - output - 1) % 2));
      ++position;
    }
  }
  if (carry != 0) *position++ = static_cast<char>(UINT8_MAX);
  *output = static_cast<char>((position - output) / 2);
  return position;
}

char* AlphabetEncoder::WriteSymbols(const SymbolSet& symbols, char* output) {
  char* const end = symbols.Write(output);
  size_ = 0;
  high_nibbles_ = 0;
  for (const char* interval = output + 1; interval != end; interval += 2) {
    const size_t first = static_cast<uint8_t>(interval[0]);
    const size_t last = static_cast<uint8_t>(interval[1]);
    WriteAscendingBytes(size_, &ranks_by_symbol_[first]);
    size_ += last - first + 1;
    high_nibbles_ |= (2U << (last / 16)) - (1U << (first / 16));
  }
  return end;
}

char* AlphabetEncoder::PackValues(std::span<uint8_t> values, char* output) const {
  if (avx512::is_enabled) {
    avx512::MapValues(ranks_by_symbol_.data(), values);
  } else {
    MapValues(ranks_by_symbol_.data(), high_nibbles_, values);
  }
  return UsesTriples(size_) ? PackTriples(values, output)
                            : PackBits(values, GetRankWidth(size_), 0, output);
}

bool AlphabetDecoder::ReadSymbols(std::string_view intervals) {
  size_ = 0;
  for (size_t index = 0; index < intervals.size(); index += 2) {
    const size_t first = static_cast<uint8_t>(intervals[index]);
    const size_t last = static_cast<uint8_t>(intervals[index + 1]);
    if (first > last || size_ + last - first >= kMaxAlphabetSize) return false;
    WriteAscendingBytes(first, &symbols_by_rank_[size_]);
    size_ += last - first + 1;
  }
  return size_ >= 2;
}

void AlphabetDecoder::UnpackRanks(std::string_view packed, std::span<uint8_t> values) const {
  if (avx512::is_enabled) {
    const uint8_t* const symbols = symbols_by_rank_.data();
    return UsesTriples(size_)
               ? avx512::UnpackTriples(packed, symbols, values.data())
               : avx512::UnpackSymbols(packed.data(), GetRankWidth(size_), symbols, values);
  }
  if (GetRankWidth(size_) == 4)
    return UnpackNibbles(packed.data(), symbols_by_rank_.data(), values);
  if (UsesTriples(size_)) {
    UnpackTriples(packed, values.data());
  } else {
    UnpackNarrowValues(packed.data(), GetRankWidth(size_), 0, values);
  }
  MapValues(symbols_by_rank_.data(), (1U << DivideRoundingUp(size_, 16)) - 1, values);
}

}  // namespace buftree
