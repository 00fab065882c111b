#include "round/entry_differences.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

#include "block/byte_stream.h"
#include "block/entry.h"

namespace buftree {
namespace {

enum Tag : uint8_t { kPreviousSize, kOtherSize, kNewSize };

constexpr size_t kBlockBytes = 32;
constexpr size_t kWordBytes = 8;
constexpr size_t kMaxEncodedBlockBytes = sizeof(uint32_t) + kBlockBytes;
constexpr size_t kInspectedEntryCount = 32;

// By mask: the controls of a byte shuffle that packs the marked bytes of a word, or unpacks them.
template <bool kPacks>
constexpr std::array<uint64_t, 256> kShuffles = [] {
  std::array<uint64_t, 256> shuffles{};
  for (size_t mask = 0; mask < shuffles.size(); ++mask) {
    std::array<uint8_t, kWordBytes> sources{};
    sources.fill(0x80);
    for (uint8_t index = 0, count = 0; index < kWordBytes; ++index) {
      if ((mask >> index & 1) == 0) continue;
      sources[kPacks ? count : index] = kPacks ? index : count;
      ++count;
    }
    shuffles[mask] = std::bit_cast<uint64_t>(sources);
  }
  return shuffles;
}();

uint64_t ShuffleBytes(uint64_t word, uint64_t controls) {
  return _mm_cvtsi128_si64(_mm_shuffle_epi8(_mm_cvtsi64_si128(static_cast<int64_t>(word)),
                                            _mm_cvtsi64_si128(static_cast<int64_t>(controls))));
}

// The latest entries of the two latest sizes.
struct References {
  // Moves the reference of `size` to `previous`, or makes room for one.
  Tag SelectSize(size_t size) {
    if (size == previous.size()) return kPreviousSize;
    std::swap(previous, other);
    return size == previous.size() ? kOtherSize : kNewSize;
  }

  std::string_view previous;
  std::string_view other;
};

// Returns `position` if `kByteCount` bytes from there are before `end`, and else a padded copy.
template <size_t kByteCount>
const char* MakeReadable(const char* position, const char* end,
                         std::array<char, kByteCount>& storage) {
  if (std::cmp_greater_equal(end - position, kByteCount)) [[likely]] {
    return position;
  }
  std::fill(std::copy(position, end, storage.begin()), storage.end(), 0);
  return storage.data();
}

char* EncodeBlock(const char* block, const char* reference, size_t size, char* output) {
  const __m256i differences =
      _mm256_xor_si256(LoadUnaligned<__m256i>(block), LoadUnaligned<__m256i>(reference));
  uint32_t mask = _bzhi_u32(
      ~_mm256_movemask_epi8(_mm256_cmpeq_epi8(differences, _mm256_setzero_si256())), size);
  StoreUnaligned(output, mask);
  output += DivideRoundingUp(size, kWordBytes);
#pragma GCC unroll 4
  for (const uint64_t word : std::bit_cast<std::array<uint64_t, 4>>(differences)) {
    StoreUnaligned(output, ShuffleBytes(word, kShuffles<true>[mask & 0xff]));
    output += std::popcount(mask & 0xff);
    mask >>= kWordBytes;
  }
  return output;
}

// Returns the number of bytes of `input` that the block has.
size_t DecodeBlock(const char* input, const char* reference, size_t size, char* block) {
  uint32_t mask = _bzhi_u32(LoadUnaligned<uint32_t>(input), size);
  size_t input_offset = DivideRoundingUp(size, kWordBytes);
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kBlockBytes; offset += kWordBytes, mask >>= kWordBytes) {
    StoreUnaligned(block + offset, LoadUnaligned<uint64_t>(reference + offset) ^
                                       ShuffleBytes(LoadUnaligned<uint64_t>(input + input_offset),
                                                    kShuffles<false>[mask & 0xff]));
    input_offset += std::popcount(mask & 0xff);
  }
  return input_offset;
}

}  // namespace

bool HasRepeatedSizes(std::string_view packed) {
  References references;
  size_t entry_count = 0;
  size_t new_size_count = 0;
  for (; !packed.empty() && entry_count < kInspectedEntryCount; ++entry_count) {
    const size_t size = GetPackedSize(ReadEntry(packed.data()));
    new_size_count += references.SelectSize(size) == kNewSize ? 1 : 0;
    references.previous = packed.substr(0, size);
    packed.remove_prefix(size);
  }
  return new_size_count <= 2 + (entry_count / 8);
}

size_t GetMaxDifferenceBytes(size_t packed_size) {
  // The worst entry is a bare header with a new size.
  return packed_size + (packed_size / sizeof(EntryHeader) * (1 + sizeof(uint32_t))) +
         kDifferencePaddingBytes;
}

size_t EncodeDifferences(std::string_view packed, char* output) {
  const char* const output_begin = output;
  const char* const end = packed.data() + packed.size();
  References references;
  std::array<char, kBlockBytes> block_storage;
  std::array<char, kBlockBytes> reference_storage;
  for (const char* entry = packed.data(); entry < end;) {
    PrefetchLaterEntries(entry);
    const size_t size = GetPackedSize(ReadEntry(entry));
    const Tag tag = references.SelectSize(size);
    *output++ = static_cast<char>(tag);
    if (tag == kNewSize) {
      StoreUnaligned(output, static_cast<uint32_t>(size));
      output = std::copy_n(entry, size, output + sizeof(uint32_t));
    } else {
      for (size_t offset = 0; offset < size; offset += kBlockBytes) {
        output =
            EncodeBlock(MakeReadable(entry + offset, end, block_storage),
                        MakeReadable(references.previous.data() + offset, end, reference_storage),
                        std::min(size - offset, kBlockBytes), output);
      }
    }
    references.previous = {entry, size};
    entry += size;
  }
  return output - output_begin;
}

bool DecodeDifferences(std::string_view encoded, std::span<char> output) {
  const char* input = encoded.data();
  const char* const end = input + encoded.size();
  References references;
  std::array<char, kMaxEncodedBlockBytes> storage;
  while (input < end) {
    const auto tag = static_cast<uint8_t>(*input++);
    if (tag != kPreviousSize) std::swap(references.previous, references.other);
    size_t size = references.previous.size();
    if (tag >= kNewSize) {
      if (tag > kNewSize || std::cmp_less(end - input, sizeof(uint32_t))) return false;
      size = LoadUnaligned<uint32_t>(input);
      input += sizeof(uint32_t);
      if (size > output.size() || std::cmp_less(end - input, size)) return false;
      std::copy_n(input, size, output.data());
      input += size;
    } else {
      if (size == 0 || size > output.size()) return false;
      for (size_t offset = 0; offset < size; offset += kBlockBytes) {
        const size_t byte_count =
            DecodeBlock(MakeReadable(input, end, storage), references.previous.data() + offset,
                        std::min(size - offset, kBlockBytes), output.data() + offset);
        if (std::cmp_less(end - input, byte_count)) return false;
        input += byte_count;
      }
    }
    references.previous = {output.data(), size};
    output = output.subspan(size);
  }
  return output.empty();
}

}  // namespace buftree
