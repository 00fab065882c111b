#include "block/avx512_kernels.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>

#include "block/plane_alphabets.h"
#include "block/plane_packing.h"

// GCC reports the undefined vectors that its own intrinsics pass for unmasked instructions.
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

#define BUFTREE_AVX512 \
  [[gnu::target("avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2,avx512vpopcntdq")]]

namespace buftree::avx512 {
namespace {

constexpr size_t kVectorBytes = sizeof(__m512i);

using WordVector = uint64_t __attribute__((vector_size(kVectorBytes)));
using TripleVector = uint16_t __attribute__((vector_size(kVectorBytes)));

constexpr WordVector kWordIndexes = {0, 1, 2, 3, 4, 5, 6, 7};
constexpr uint64_t kByteIndexes = 0x0706050403020100;

// Returns the mask of the first `count` elements of a vector.
uint64_t SelectFirst(size_t count) { return _bzhi_u64(UINT64_MAX, std::min(count, kVectorBytes)); }

// Reads the bit-packed values of a plane, a vector at a time.
class BitUnpacker {
 public:
  BUFTREE_AVX512 BitUnpacker(const char* input, size_t bit_width, size_t count)
      : input_(input),
        size_(GetBitPackedSize(count, bit_width)),
        step_(8 * bit_width),
        byte_indexes_(__m512i((kWordIndexes * (bit_width * kLowBitOfEachByte)) + kByteIndexes)),
        bit_offsets_(__m512i(WordVector{} + (kByteIndexes * bit_width))),
        value_mask_(__m512i(WordVector{} + GetLowBitsOfEachByte(bit_width))) {}

  BUFTREE_AVX512 __m512i ReadVector() {
    const __m512i bytes = _mm512_maskz_loadu_epi8(SelectFirst(size_ - offset_), input_ + offset_);
    offset_ += step_;
    const __m512i words = _mm512_permutexvar_epi8(byte_indexes_, bytes);
    return _mm512_multishift_epi64_epi8(bit_offsets_, words) & value_mask_;
  }

 private:
  const char* input_;
  size_t size_;
  size_t step_;
  size_t offset_ = 0;
  __m512i byte_indexes_;
  __m512i bit_offsets_;
  __m512i value_mask_;
};

}  // namespace

bool IsSupported() {
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
         __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vbmi") &&
         __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vpopcntdq");
}

bool is_enabled = IsSupported();

BUFTREE_AVX512 void CompactPlane(std::span<const uint64_t> mask, uint8_t* plane) {
  uint8_t* output = plane;
  for (const uint64_t word : mask) {
    _mm512_storeu_si512(output, _mm512_maskz_compress_epi8(word, _mm512_loadu_si512(plane)));
    output += std::popcount(word);
    plane += kVectorBytes;
  }
}

BUFTREE_AVX512 void ExpandPlane(std::span<const uint64_t> mask, size_t stored_count,
                                uint8_t* plane) {
  const WordVector earlier_rows = ((WordVector{} + 1) << (8 * kWordIndexes)) - 1;
  for (size_t index = mask.size(); index-- > 0;) {
    stored_count -= std::popcount(mask[index]);
    const __m512i stored = _mm512_loadu_si512(plane + (stored_count + (mask[index] & 1) - 1));
    // A row's index in `stored` is the number of changes after the vector's first row, up to it.
    const uint64_t changes = mask[index] & ~uint64_t{1};
    const __m512i counts =
        _mm512_maskz_set1_epi8(changes, 1) + _mm512_popcnt_epi64(__m512i(earlier_rows & changes));
    const auto indexes = __m512i(WordVector(counts) * kLowBitOfEachByte);
    _mm512_storeu_si512(plane + (index * kVectorBytes), _mm512_permutexvar_epi8(indexes, stored));
  }
}

BUFTREE_AVX512 void MapValues(const uint8_t* table, std::span<uint8_t> values) {
  for (size_t index = 0; index < values.size(); index += kVectorBytes) {
    const __m512i input = _mm512_loadu_si512(&values[index]);
    const __m512i low = _mm512_permutex2var_epi8(_mm512_loadu_si512(table), input,
                                                 _mm512_loadu_si512(table + kVectorBytes));
    const __m512i high =
        _mm512_permutex2var_epi8(_mm512_loadu_si512(table + (2 * kVectorBytes)), input,
                                 _mm512_loadu_si512(table + (3 * kVectorBytes)));
    _mm512_storeu_si512(&values[index],
                        _mm512_mask_blend_epi8(_mm512_movepi8_mask(input), low, high));
  }
}

BUFTREE_AVX512 char* PackBits(std::span<const uint8_t> values, size_t bit_width, uint8_t minimum,
                              char* output) {
  const __m512i pair_factors = _mm512_set1_epi16(static_cast<int16_t>(1 | (0x100 << bit_width)));
  const __m512i quad_factors = _mm512_set1_epi32(1 | (0x10000 << (2 * bit_width)));
  for (size_t index = 0; index < values.size(); index += kVectorBytes) {
    const size_t count = std::min(values.size() - index, kVectorBytes);
    const __m512i differences =
        _mm512_maskz_sub_epi8(SelectFirst(count), _mm512_loadu_si512(&values[index]),
                              _mm512_set1_epi8(static_cast<char>(minimum)));
    const auto quads = WordVector(
        _mm512_madd_epi16(_mm512_maddubs_epi16(pair_factors, differences), quad_factors));
    const auto words = __m512i((quads & UINT32_MAX) | (quads >> 32 << (4 * bit_width)));
    const size_t size = GetBitPackedSize(count, bit_width);
    _mm512_mask_storeu_epi8(output, SelectFirst(size),
                            _mm512_maskz_compress_epi8(GetLowBitsOfEachByte(bit_width), words));
    output += size;
  }
  return output;
}

BUFTREE_AVX512 void UnpackBits(const char* input, size_t bit_width, uint8_t minimum,
                               std::span<uint8_t> values) {
  BitUnpacker unpacker(input, bit_width, values.size());
  const __m512i minimums = _mm512_set1_epi8(static_cast<char>(minimum));
  for (size_t index = 0; index < values.size(); index += kVectorBytes) {
    _mm512_storeu_si512(&values[index], _mm512_add_epi8(unpacker.ReadVector(), minimums));
  }
}

BUFTREE_AVX512 void UnpackSymbols(const char* input, size_t bit_width, const uint8_t* symbols,
                                  std::span<uint8_t> values) {
  BitUnpacker unpacker(input, bit_width, values.size());
  const __m512i table = _mm512_loadu_si512(symbols);
  for (size_t index = 0; index < values.size(); index += kVectorBytes) {
    _mm512_storeu_si512(&values[index], _mm512_permutexvar_epi8(unpacker.ReadVector(), table));
  }
}

BUFTREE_AVX512 void UnpackTriples(std::string_view triples, const uint8_t* symbols,
                                  uint8_t* values) {
  const __m512i table = _mm512_loadu_si512(symbols);
  const size_t count = triples.size() / 2;
  for (size_t index = 0; index < count; index += kVectorBytes / 2) {
    const auto selection = static_cast<uint32_t>(SelectFirst(count - index));
    auto triple = TripleVector(_mm512_maskz_loadu_epi16(selection, &triples[2 * index]));
    for (size_t third = 0; third < 3; ++third) {
      const TripleVector quotient = triple / kTripleRadix;
      const __m512i mapped =
          _mm512_permutexvar_epi8(__m512i(triple - (quotient * kTripleRadix)), table);
      _mm256_mask_storeu_epi8(values + (third * count) + index, selection,
                              _mm512_cvtepi16_epi8(mapped));
      triple = quotient;
    }
  }
}

}  // namespace buftree::avx512
