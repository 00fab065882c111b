#include "record/block_planes.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <vector>

namespace buftree {
namespace {

constexpr size_t kTileSize = 16;
constexpr size_t kRowsPerMaskWord = 64;
constexpr size_t kMaxMaskCount = 15;
constexpr uint64_t kLowBitOfEachByte = 0x0101010101010101;

using ByteVector = uint8_t __attribute__((vector_size(32)));
using TileRow = uint8_t __attribute__((vector_size(kTileSize)));
using Tile = std::array<TileRow, kTileSize>;

template <typename T>
T Load(const void* source) {
  T value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

template <typename T>
void Store(void* destination, T value) {
  std::memcpy(destination, &value, sizeof value);
}

constexpr size_t DivideRoundingUp(size_t value, size_t divisor) {
  return (value + divisor - 1) / divisor;
}

// The planes of one matrix in per-thread memory, and one spare plane. Each has padding on both
// sides, so that vector loops need no special first or last iteration.
class PlaneMatrix {
 public:
  PlaneMatrix(size_t row_count, size_t width)
      : stride_(((DivideRoundingUp(row_count, kRowsPerMaskWord) + 1) | 1) * kRowsPerMaskWord),
        width_(width) {
    thread_local std::vector<uint8_t> storage;
    storage.resize(std::max(storage.size(), (width + 2) * stride_));
    data_ = storage.data() + kRowsPerMaskWord;
  }

  uint8_t* GetPlane(size_t column) const { return data_ + (column * stride_); }
  uint8_t* GetSparePlane() const { return GetPlane(width_); }

 private:
  size_t stride_;  // An odd number of cache lines, which spreads a tile over the cache sets.
  size_t width_;
  uint8_t* data_;
};

[[gnu::always_inline]] inline void TransposeTile(Tile& tile) {
#pragma GCC unroll 4
  for (int pass = 0; pass < 4; ++pass) {
    const Tile input = tile;
#pragma GCC unroll 8
    for (size_t index = 0; index < kTileSize / 2; ++index) {
      const auto low = std::bit_cast<__m128i>(input[index]);
      const auto high = std::bit_cast<__m128i>(input[index + (kTileSize / 2)]);
      tile[2 * index] = std::bit_cast<TileRow>(_mm_unpacklo_epi8(low, high));
      tile[(2 * index) + 1] = std::bit_cast<TileRow>(_mm_unpackhi_epi8(low, high));
    }
  }
}

// Covers the matrix with tiles, of which the last in each direction overlaps its neighbor. A
// matrix that is smaller than a tile is visited bytewise.
template <typename VisitTile, typename VisitByte>
void VisitMatrix(size_t row_count, size_t width, VisitTile visit_tile, VisitByte visit_byte) {
  if (row_count < kTileSize || width < kTileSize) {
    for (size_t row = 0; row < row_count; ++row) {
      for (size_t column = 0; column < width; ++column) visit_byte(row, column);
    }
    return;
  }
  for (size_t row = 0; row < row_count; row += kTileSize) {
    for (size_t column = 0; column < width; column += kTileSize) {
      visit_tile(std::min(row, row_count - kTileSize), std::min(column, width - kTileSize));
    }
  }
}

void GatherPlanes(std::span<const char* const> rows, size_t width, const PlaneMatrix matrix) {
  VisitMatrix(
      rows.size(), width,
      [=](size_t row, size_t column) {
        Tile tile;
#pragma GCC unroll 16
        for (size_t i = 0; i < kTileSize; ++i) tile[i] = Load<TileRow>(rows[row + i] + column);
        TransposeTile(tile);
#pragma GCC unroll 16
        for (size_t i = 0; i < kTileSize; ++i) Store(matrix.GetPlane(column + i) + row, tile[i]);
      },
      [=](size_t row, size_t column) { Store(matrix.GetPlane(column) + row, rows[row][column]); });
}

void ScatterPlanes(const PlaneMatrix matrix, std::span<char* const> rows, size_t width) {
  VisitMatrix(
      rows.size(), width,
      [=](size_t row, size_t column) {
        Tile tile;
#pragma GCC unroll 16
        for (size_t i = 0; i < kTileSize; ++i) {
          tile[i] = Load<TileRow>(matrix.GetPlane(column + i) + row);
        }
        TransposeTile(tile);
#pragma GCC unroll 16
        for (size_t i = 0; i < kTileSize; ++i) Store(rows[row + i] + column, tile[i]);
      },
      [=](size_t row, size_t column) { Store(rows[row] + column, matrix.GetPlane(column)[row]); });
}

// The two bytes that precede a plane's data.
struct PlaneHeader {
  uint8_t bit_width : 4;
  uint8_t mask_number : 4;  // 1-based; 0 if every row is stored.
  uint8_t minimum;
};
static_assert(sizeof(PlaneHeader) == 2);

uint8_t FindLowestByte(ByteVector bytes) {
  const auto vector = std::bit_cast<__m256i>(bytes);
  __m128i lowest =
      _mm_min_epu8(_mm256_castsi256_si128(vector), _mm256_extracti128_si256(vector, 1));
  lowest = _mm_min_epu8(lowest, _mm_srli_epi16(lowest, 8));
  return static_cast<uint8_t>(_mm_cvtsi128_si32(_mm_minpos_epu16(lowest)));
}

// Pads `plane`, finds its value range, and sets the bits of `changes` for row 0 and for the rows
// that differ from their predecessor.
PlaneHeader AnalyzePlane(uint8_t* plane, size_t row_count, std::span<uint64_t> changes) {
  std::memset(plane + row_count, plane[row_count - 1], kRowsPerMaskWord);
  auto lowest = Load<ByteVector>(plane);
  ByteVector highest = lowest;
  const auto analyze_vector = [&](const uint8_t* bytes) -> uint64_t {
    const auto current = Load<ByteVector>(bytes);
    lowest = current < lowest ? current : lowest;
    highest = current > highest ? current : highest;
    const auto is_equal = std::bit_cast<__m256i>(current == Load<ByteVector>(bytes - 1));
    return ~static_cast<uint32_t>(_mm256_movemask_epi8(is_equal));
  };
  for (uint64_t& word : changes) {
    word = analyze_vector(plane) | (analyze_vector(plane + sizeof(ByteVector)) << 32);
    plane += kRowsPerMaskWord;
  }
  changes[0] |= 1;
  const uint8_t minimum = FindLowestByte(lowest);
  const auto spread = static_cast<uint8_t>(~FindLowestByte(~highest) - minimum);
  return {static_cast<uint8_t>(std::bit_width(spread)), 0, minimum};
}

// The change masks of a matrix, built greedily: each plane takes the cheapest of no mask, a new
// mask, or an existing mask that grows to include the plane's changes.
class MaskSet {
 public:
  explicit MaskSet(size_t row_count)
      : row_count_(row_count),
        word_count_(DivideRoundingUp(row_count, kRowsPerMaskWord)),
        words_((kMaxMaskCount + 1) * word_count_) {}

  size_t GetMaskCount() const { return mask_count_; }

  // Mask 0 holds the changes of the plane that is passed to AssignMask next.
  std::span<uint64_t> GetMask(size_t number) {
    return {words_.data() + (number * word_count_), word_count_};
  }

  // Returns the plane's mask number.
  size_t AssignMask(size_t bit_width) {
    const size_t change_count = CountUnion(0);
    size_t best_number = 0;
    size_t best_cost = row_count_ * bit_width;
    if (change_count * 8 > row_count_ * 7) return 0;
    const auto consider = [&](size_t number, size_t cost) {
      if (cost >= best_cost) return;
      best_cost = cost;
      best_number = number;
    };
    for (size_t number = 1; number <= mask_count_; ++number) {
      const size_t count = CountUnion(number);
      consider(number, (count * bit_width) + ((count - set_counts_[number]) * row_bits_[number]));
    }
    // Later planes often share a new mask, so this plane is charged only half of it.
    if (mask_count_ < kMaxMaskCount) {
      consider(mask_count_ + 1, (row_count_ / 2) + (change_count * bit_width));
    }
    if (best_number != 0) JoinMask(best_number, bit_width);
    return best_number;
  }

 private:
  size_t CountUnion(size_t number) {
    const std::span<const uint64_t> mask = GetMask(number);
    size_t count = 0;
    for (size_t i = 0; i < word_count_; ++i) count += std::popcount(mask[i] | words_[i]);
    return count;
  }

  void JoinMask(size_t number, size_t bit_width) {
    set_counts_[number] = CountUnion(number);
    row_bits_[number] += bit_width;
    mask_count_ = std::max(mask_count_, number);
    const std::span<uint64_t> mask = GetMask(number);
    for (size_t i = 0; i < word_count_; ++i) mask[i] |= words_[i];
  }

  size_t row_count_;
  size_t word_count_;
  size_t mask_count_ = 0;
  std::vector<uint64_t> words_;
  std::array<size_t, kMaxMaskCount + 1> set_counts_{};
  // The bits that one more row in the mask costs over all of its planes.
  std::array<size_t, kMaxMaskCount + 1> row_bits_{};
};

// Copies the rows in `mask` to `output` and returns their number.
size_t CompactPlane(const uint8_t* plane, std::span<const std::byte> mask, uint8_t* output) {
  size_t count = 0;
  for (const std::byte bits : mask) {
    const auto row_bits = std::to_integer<uint64_t>(bits);
    const uint64_t byte_mask = _pdep_u64(row_bits, kLowBitOfEachByte) * 0xff;
    Store(output + count, _pext_u64(Load<uint64_t>(plane), byte_mask));
    count += std::popcount(row_bits);
    plane += 8;
  }
  return count;
}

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

// The inverse of CompactPlane: rows outside `mask` repeat their predecessor.
void ExpandPlane(const uint8_t* stored, std::string_view mask, uint8_t* plane) {
  const uint8_t* previous = stored - 1;
  for (const char bits : mask) {
    const uint64_t counts = kPrefixCounts[static_cast<uint8_t>(bits)];
    const __m128i indexes = _mm_cvtsi64_si128(static_cast<int64_t>(counts));
    Store(plane, _mm_cvtsi128_si64(_mm_shuffle_epi8(Load<__m128i>(previous), indexes)));
    previous += counts >> 56;
    plane += 8;
  }
}

size_t GetBitPackedSize(size_t count, PlaneHeader header) {
  return DivideRoundingUp(count * header.bit_width, 8);
}

uint64_t GetBitMask(PlaneHeader header) {
  return ((uint64_t{1} << header.bit_width) - 1) * kLowBitOfEachByte;
}

// Overwrites 8 bytes after `values`, and up to 8 bytes after the returned end of the output.
char* PackBits(uint8_t* values, size_t count, PlaneHeader header, char* output) {
  if (header.bit_width == 8) return std::copy_n(reinterpret_cast<char*>(values), count, output);
  const uint64_t minimums = header.minimum * kLowBitOfEachByte;
  const uint64_t bit_mask = GetBitMask(header);
  Store(values + count, minimums);
  char* position = output;
  for (size_t index = 0; index < count; index += 8, position += header.bit_width) {
    Store(position, _pext_u64(Load<uint64_t>(values + index) - minimums, bit_mask));
  }
  return output + GetBitPackedSize(count, header);
}

void UnpackBits(std::string_view packed, size_t count, PlaneHeader header, uint8_t* values) {
  const char* input = packed.data();
  if (header.bit_width == 0) {
    std::memset(values, header.minimum, count);
  } else if (header.bit_width == 8) {
    std::memcpy(values, input, count);
  } else {
    const uint64_t minimums = header.minimum * kLowBitOfEachByte;
    const uint64_t bit_mask = GetBitMask(header);
    for (size_t index = 0; index < count; index += 8, input += header.bit_width) {
      Store(values + index, _pdep_u64(Load<uint64_t>(input), bit_mask) + minimums);
    }
  }
}

// Removes `size` bytes from the front of `input` and returns them.
Result<std::string_view> TakeBytes(std::string_view& input, size_t size) {
  if (size > input.size()) return MakeCorruption("block has truncated byte planes");
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(size);
  return bytes;
}

}  // namespace

void EncodePlanes(std::span<const char* const> rows, size_t width, std::string& output) {
  const PlaneMatrix matrix(rows.size(), width);
  GatherPlanes(rows, width, matrix);
  MaskSet masks(rows.size());
  std::vector<PlaneHeader> headers(width);
  for (size_t column = 0; column < width; ++column) {
    PlaneHeader& header = headers[column];
    header = AnalyzePlane(matrix.GetPlane(column), rows.size(), masks.GetMask(0));
    if (header.bit_width != 0) header.mask_number = masks.AssignMask(header.bit_width);
  }

  const size_t mask_size = DivideRoundingUp(rows.size(), 8);
  const size_t offset = output.size();
  const size_t size_bound = 1 + (masks.GetMaskCount() * mask_size) +
                            (width * (sizeof(PlaneHeader) + rows.size())) + kPlanePaddingBytes;
  output.resize_and_overwrite(offset + size_bound, [&](char* data, size_t) {
    char* position = data + offset;
    *position++ = static_cast<char>(masks.GetMaskCount());
    for (size_t number = 1; number <= masks.GetMaskCount(); ++number) {
      position =
          std::copy_n(reinterpret_cast<char*>(masks.GetMask(number).data()), mask_size, position);
    }
    position =
        std::copy_n(reinterpret_cast<char*>(headers.data()), width * sizeof(PlaneHeader), position);
    for (size_t column = 0; column < width; ++column) {
      const PlaneHeader header = headers[column];
      if (header.bit_width == 0) continue;
      uint8_t* values = matrix.GetPlane(column);
      size_t count = rows.size();
      if (header.mask_number != 0) {
        const auto mask = std::as_bytes(masks.GetMask(header.mask_number)).first(mask_size);
        count = CompactPlane(values, mask, matrix.GetSparePlane());
        values = matrix.GetSparePlane();
      }
      position = PackBits(values, count, header, position);
    }
    return position - data;
  });
}

Status DecodePlanes(std::string_view& input, std::span<char* const> rows, size_t width) {
  ARROW_ASSIGN_OR_RAISE(const std::string_view count_byte, TakeBytes(input, 1));
  const auto mask_count = static_cast<uint8_t>(count_byte[0]);
  if (mask_count > kMaxMaskCount) return MakeCorruption("block has too many change masks");
  std::array<std::string_view, kMaxMaskCount + 1> masks;
  std::array<size_t, kMaxMaskCount + 1> stored_counts{rows.size()};
  for (size_t number = 1; number <= mask_count; ++number) {
    ARROW_ASSIGN_OR_RAISE(masks[number], TakeBytes(input, DivideRoundingUp(rows.size(), 8)));
    if ((masks[number][0] & 1) == 0) return MakeCorruption("change mask omits the first row");
    for (const char bits : masks[number]) {
      stored_counts[number] += std::popcount(static_cast<uint8_t>(bits));
    }
  }

  const PlaneMatrix matrix(rows.size(), width);
  ARROW_ASSIGN_OR_RAISE(const std::string_view headers,
                        TakeBytes(input, width * sizeof(PlaneHeader)));
  for (size_t column = 0; column < width; ++column) {
    const auto header = Load<PlaneHeader>(&headers[column * sizeof(PlaneHeader)]);
    const size_t count = stored_counts[header.mask_number];
    const size_t size = GetBitPackedSize(count, header);
    if (header.bit_width > 8 || header.mask_number > mask_count || size > input.size()) {
      return MakeCorruption("block has an invalid header for byte plane ", column);
    }
    if (header.mask_number == 0) {
      UnpackBits(input, count, header, matrix.GetPlane(column));
    } else {
      UnpackBits(input, count, header, matrix.GetSparePlane());
      ExpandPlane(matrix.GetSparePlane(), masks[header.mask_number], matrix.GetPlane(column));
    }
    input.remove_prefix(size);
  }
  ScatterPlanes(matrix, rows, width);
  return Status::OK();
}

}  // namespace buftree
