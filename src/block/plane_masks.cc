#include "block/plane_masks.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "block/plane_packing.h"
#include "block/workspace.h"

namespace buftree {
namespace {

// Byte i of element m is the number of set bits among bits 0 to i of m.
constexpr auto kPrefixCounts = [] {
  std::array<uint64_t, 256> table{};
  for (unsigned bits = 0; bits < table.size(); ++bits) {
    for (unsigned i = 0; i < 8; ++i) {
      table[bits] |= static_cast<uint64_t>(std::popcount(bits & ((2U << i) - 1))) << (8 * i);
    }
  }
  return table;
}();

// A sparse mask is one bit for each of its bytes, set if that is not zero, and then those bytes.
char* WriteSparseMask(std::span<const uint8_t> mask, char* output) {
  char* position = output + DivideRoundingUp(mask.size(), 8);
  // The bytes after `mask` in its last word are zero.
  for (size_t index = 0; index < mask.size(); index += 8) {
    const auto word = LoadUnaligned<uint64_t>(&mask[index]);
    const __m128i is_zero =
        _mm_cmpeq_epi8(_mm_cvtsi64_si128(static_cast<int64_t>(word)), _mm_setzero_si128());
    const auto flags = static_cast<uint8_t>(~_mm_movemask_epi8(is_zero));
    *output++ = static_cast<char>(flags);
    StoreUnaligned(position, _pext_u64(word, ~static_cast<uint64_t>(_mm_cvtsi128_si64(is_zero))));
    position += std::popcount(flags);
  }
  return position;
}

// The result is in the workspace.
std::string_view ReadSparseMask(ByteReader& input, size_t size) {
  static const Scratch<std::vector<uint64_t>> scratch;
  auto& storage = scratch.Get();
  const std::string_view all_flags = input.ReadBytes(DivideRoundingUp(size, 8));
  const std::span<uint64_t> words = TakeScratch(storage, all_flags.size());
  for (size_t index = 0; index < words.size(); ++index) {
    const auto flags = static_cast<uint8_t>(all_flags[index]);
    words[index] = _pdep_u64(LoadUnaligned<uint64_t>(input.ReadBytes(std::popcount(flags)).data()),
                             _pdep_u64(flags, kLowBitOfEachByte) * 0xff);
  }
  return {reinterpret_cast<const char*>(words.data()), std::min(size, words.size_bytes())};
}

// Returns the number of set bits. REQUIRES: the rest of the last word of `mask` is readable.
size_t CopyMask(std::string_view mask, std::span<uint64_t> words) {
  size_t count = 0;
  for (size_t index = 0; index < words.size(); ++index) {
    const size_t size = std::min(mask.size() - (8 * index), sizeof(uint64_t));
    words[index] = _bzhi_u64(LoadUnaligned<uint64_t>(&mask[8 * index]), 8 * size);
    count += std::popcount(words[index]);
  }
  return count;
}

}  // namespace

MaskBuilder::MaskBuilder(size_t row_count)
    : row_count_(row_count), word_count_(DivideRoundingUp(row_count, kRowsPerMaskWord)) {
  static const Scratch<std::vector<uint64_t>> scratch;
  auto& storage = scratch.Get();
  storage.assign(kMaskNumberCount * word_count_, 0);
  words_ = storage.data();
}

size_t MaskBuilder::AssignMask(size_t bit_width, size_t change_count) {
  size_t best_number = 0;
  size_t best_cost = row_count_ * bit_width;
  if (change_count * 8 > row_count_ * 7) return 0;
  // Adjacent planes often belong to one column. A mask that fits closely ends the search.
  const size_t last_count = set_counts_[last_number_];
  if (change_count * 4 >= last_count * 3 && CountUnion(last_number_) == last_count) {
    row_bits_[last_number_] += bit_width;
    return last_number_;
  }
  const auto consider = [&](size_t number, size_t cost) {
    best_number = cost < best_cost ? number : best_number;
    best_cost = std::min(best_cost, cost);
  };
  for (size_t number = 1; number <= mask_count_; ++number) {
    const size_t count = CountUnion(number);
    consider(number, (count * bit_width) + ((count - set_counts_[number]) * row_bits_[number]));
  }
  // Later planes often share a new mask, so this plane is charged only half of it.
  if (mask_count_ + 1 < kDictionaryMaskNumber) {
    const size_t mask_bits = std::min(row_count_, (row_count_ / 8) + (8 * change_count));
    consider(mask_count_ + 1, (mask_bits / 2) + (change_count * bit_width));
  }
  if (best_number != 0) JoinMask(best_number, bit_width);
  return best_number;
}

size_t MaskBuilder::CountUnion(size_t number) const {
  const std::span<const uint64_t> mask = GetMask(number);
  size_t count = 0;
  for (size_t i = 0; i < word_count_; ++i) count += std::popcount(mask[i] | words_[i]);
  return count;
}

void MaskBuilder::JoinMask(size_t number, size_t bit_width) {
  set_counts_[number] = CountUnion(number);
  row_bits_[number] += bit_width;
  mask_count_ = std::max(mask_count_, number);
  last_number_ = number;
  const std::span<uint64_t> mask = GetMask(number);
  for (size_t i = 0; i < word_count_; ++i) mask[i] |= words_[i];
}

void MaskBuilder::SetDictionaryRows(std::span<const uint32_t> rows) {
  const std::span<uint64_t> mask = GetMask(kDictionaryMaskNumber);
  for (const uint32_t row : rows)
    mask[row / kRowsPerMaskWord] |= uint64_t{1} << (row % kRowsPerMaskWord);
  set_counts_[kDictionaryMaskNumber] = rows.size();
}

std::span<const uint8_t> MaskBuilder::GetMaskBytes(size_t number) const {
  return {reinterpret_cast<const uint8_t*>(GetMask(number).data()),
          DivideRoundingUp(row_count_, 8)};
}

void MaskBuilder::CompactPlane(size_t number, uint8_t* plane) const {
  if (avx512::is_enabled) return avx512::CompactPlane(GetMask(number), plane);
  uint8_t* output = plane;
  for (const uint8_t row_bits : GetMaskBytes(number)) {
    const uint64_t byte_mask = _pdep_u64(row_bits, kLowBitOfEachByte) * 0xff;
    StoreUnaligned(output, _pext_u64(LoadUnaligned<uint64_t>(plane), byte_mask));
    output += std::popcount(row_bits);
    plane += 8;
  }
}

char* MaskBuilder::WriteMasks(char* output) const {
  *output++ = static_cast<char>(mask_count_);
  char* const sparse_flags = output;
  output = std::fill_n(output, DivideRoundingUp(mask_count_, 8), '\0');
  for (size_t index = 0; index < mask_count_; ++index) {
    const std::span<const uint8_t> mask = GetMaskBytes(index + 1);
    const bool may_be_sparse = set_counts_[index + 1] * 4 < row_count_;
    char* const sparse_end = may_be_sparse ? WriteSparseMask(mask, output) : output + mask.size();
    if (sparse_end < output + mask.size()) {
      sparse_flags[index / 8] = static_cast<char>(sparse_flags[index / 8] | (1 << (index % 8)));
      output = sparse_end;
    } else {
      output = static_cast<char*>(mempcpy(output, mask.data(), mask.size()));
    }
  }
  return output;
}

bool MaskExpander::ReadMasks(ByteReader& input) {
  const size_t mask_count = input.Read<uint8_t>();
  size_t sparse_flags = mask_count > 0 ? input.Read<uint8_t>() : 0;
  if (mask_count > 8) sparse_flags |= size_t{input.Read<uint8_t>()} << 8;
  return mask_count < kDictionaryMaskNumber && ReadMaskBits(input, mask_count, sparse_flags);
}

bool MaskExpander::ReadVersion1Masks(ByteReader& input) {
  const size_t mask_count = input.Read<uint8_t>();
  return mask_count < kMaskNumberCount && ReadMaskBits(input, mask_count, 0);
}

bool MaskExpander::ReadMaskBits(ByteReader& input, size_t mask_count, size_t sparse_flags) {
  static const Scratch<std::vector<Expansion>> scratch;
  static const Scratch<std::vector<uint64_t>> word_scratch;
  const size_t row_count = stored_counts_[0];
  const size_t size = DivideRoundingUp(row_count, 8);
  mask_count_ = mask_count;
  if (avx512::is_enabled) {
    words_ =
        TakeScratch(word_scratch.Get(), mask_count * DivideRoundingUp(row_count, kRowsPerMaskWord));
  } else {
    expansions_ = TakeScratch(scratch.Get(), mask_count * DivideRoundingUp(row_count, kTileHeight));
  }
  for (size_t number = 1; number <= mask_count; ++number, sparse_flags >>= 1) {
    const std::string_view mask =
        (sparse_flags & 1) != 0 ? ReadSparseMask(input, size) : input.ReadBytes(size);
    if (input.HasFailed() || (mask[0] & 1) == 0) return false;
    stored_counts_[number] = avx512::is_enabled ? CopyMask(mask, GetWords(number))
                                                : PlanExpansions(mask, GetExpansions(number));
  }
  return !input.HasFailed();
}

std::span<MaskExpander::Expansion> MaskExpander::GetExpansions(size_t number) const {
  const size_t group_count = DivideRoundingUp(stored_counts_[0], kTileHeight);
  return expansions_.subspan((number - 1) * group_count, group_count);
}

std::span<uint64_t> MaskExpander::GetWords(size_t number) const {
  const size_t word_count = DivideRoundingUp(stored_counts_[0], kRowsPerMaskWord);
  return words_.subspan((number - 1) * word_count, word_count);
}

// Fills `expansions` for `mask`, whose first bit is set, and returns the number of set bits.
size_t MaskExpander::PlanExpansions(std::string_view mask, std::span<Expansion> expansions) {
  uint32_t stored_count = 0;
  const auto plan_half = [&](size_t position, uint32_t& offset) {
    const uint8_t low = position < mask.size() ? mask[position] : 0;
    const uint8_t high = position + 1 < mask.size() ? mask[position + 1] : 0;
    offset = stored_count + (low & 1) - 1;
    stored_count += std::popcount(low) + std::popcount(high);
    const uint64_t low_indexes = kPrefixCounts[low & ~1];
    const uint64_t high_indexes = kPrefixCounts[high] + ((low_indexes >> 56) * kLowBitOfEachByte);
    return _mm_set_epi64x(static_cast<int64_t>(high_indexes), static_cast<int64_t>(low_indexes));
  };
  for (size_t position = 0; Expansion& expansion : expansions) {
    const __m128i low_half = plan_half(position, expansion.offsets[0]);
    const __m128i high_half = plan_half(position + 2, expansion.offsets[1]);
    expansion.indexes = std::bit_cast<ByteVector>(_mm256_set_m128i(high_half, low_half));
    position += kTileHeight / 8;
  }
  return stored_count;
}

void MaskExpander::ExpandPlane(size_t number, uint8_t* plane) const {
  if (avx512::is_enabled)
    return avx512::ExpandPlane(GetWords(number), stored_counts_[number], plane);
  const std::span<const Expansion> expansions = GetExpansions(number);
  for (size_t index = expansions.size(); index-- > 0;) {
    const Expansion& expansion = expansions[index];
    const __m256i stored = _mm256_set_m128i(LoadUnaligned<__m128i>(plane + expansion.offsets[1]),
                                            LoadUnaligned<__m128i>(plane + expansion.offsets[0]));
    StoreUnaligned(plane + (index * kTileHeight),
                   _mm256_shuffle_epi8(stored, std::bit_cast<__m256i>(expansion.indexes)));
  }
}

}  // namespace buftree
