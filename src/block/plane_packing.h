#pragma once

#include <immintrin.h>

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "block/avx512_kernels.h"
#include "block/byte_stream.h"
#include "block/plane_matrix.h"

// Bit-packs the values of one plane. Each span of `values` must start a plane of a PlaneMatrix.
// Functions that change `values` may overwrite the rest of that plane.

namespace buftree {

constexpr uint64_t kLowBitOfEachByte = 0x0101010101010101;
// Packing may overwrite this many bytes after the end of its output.
constexpr size_t kPackingSlackBytes = kTileHeight;

constexpr size_t GetBitPackedSize(size_t count, size_t bit_width) {
  return DivideRoundingUp(count * bit_width, 8);
}

constexpr uint64_t GetLowBitsOfEachByte(size_t bit_width) {
  return ((uint64_t{1} << bit_width) - 1) * kLowBitOfEachByte;
}

// Is faster than a call of memcpy for the length of a typical plane.
inline void CopyPlane(const void* source, size_t size, void* destination) {
  if (size < kTileHeight || size > 16 * kTileHeight) {
    std::memcpy(destination, source, size);
    return;
  }
  const auto copy_vector = [=](size_t offset) {
    StoreUnaligned(static_cast<char*>(destination) + offset,
                   LoadUnaligned<ByteVector>(static_cast<const char*>(source) + offset));
  };
  for (size_t offset = 0; offset + kTileHeight < size; offset += kTileHeight) copy_vector(offset);
  copy_vector(size - kTileHeight);
}

// Writes the differences from `minimum`, or at a width of 8 the values, and returns their end.
// REQUIRES: 1 <= bit_width <= 8, and `values` is not empty.
inline char* PackBits(std::span<const uint8_t> values, size_t bit_width, uint8_t minimum,
                      char* output) {
  if (bit_width == 8) {
    CopyPlane(values.data(), values.size(), output);
    return output + values.size();
  }
  if (avx512::is_enabled) return avx512::PackBits(values, bit_width, minimum, output);
  const uint64_t minimums = minimum * kLowBitOfEachByte;
  const uint64_t bit_mask = GetLowBitsOfEachByte(bit_width);
  char* position = output;
  for (size_t index = 0; index < values.size(); index += 8, position += bit_width) {
    StoreUnaligned(position,
                   _pext_u64(LoadUnaligned<uint64_t>(&values[index]) - minimums, bit_mask));
  }
  char* const end = output + GetBitPackedSize(values.size(), bit_width);
  // The unused bits of the last byte are zero.
  end[-1] = static_cast<char>(end[-1] & (0xff >> (-values.size() * bit_width % 8)));
  return end;
}

// REQUIRES: bit_width < 8.
inline void UnpackNarrowValues(const char* input, size_t bit_width, uint8_t minimum,
                               std::span<uint8_t> values) {
  if (avx512::is_enabled) return avx512::UnpackBits(input, bit_width, minimum, values);
  const uint64_t minimums = minimum * kLowBitOfEachByte;
  const uint64_t bit_mask = GetLowBitsOfEachByte(bit_width);
  for (size_t index = 0; index < values.size(); index += 8, input += bit_width) {
    StoreUnaligned(&values[index], _pdep_u64(LoadUnaligned<uint64_t>(input), bit_mask) + minimums);
  }
}

// Returns false if `input` is too short. REQUIRES: bit_width <= 8.
inline bool UnpackBits(ByteReader& input, size_t bit_width, uint8_t minimum,
                       std::span<uint8_t> values) {
  const char* const packed = input.ReadBytes(GetBitPackedSize(values.size(), bit_width)).data();
  if (input.HasFailed()) return false;
  if (bit_width == 8) {
    CopyPlane(packed, values.size(), values.data());
  } else {
    UnpackNarrowValues(packed, bit_width, minimum, values);
  }
  return true;
}

}  // namespace buftree
