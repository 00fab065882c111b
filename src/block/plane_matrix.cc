#include "block/plane_matrix.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "block/byte_stream.h"
#include "block/workspace.h"

namespace buftree {
namespace {

// Either one vector per plane, or vector i holds rows i and i + kTileWidth.
using Tile = std::array<ByteVector, kTileWidth>;

struct alignas(kRowsPerMaskWord) CacheLine {
  std::array<uint8_t, kRowsPerMaskWord> bytes;
};

[[gnu::always_inline]] inline void TransposeTile(Tile& tile) {
#pragma GCC unroll 4
  for (int pass = 0; pass < 4; ++pass) {
    const Tile input = tile;
#pragma GCC unroll 8
    for (size_t index = 0; index < kTileWidth / 2; ++index) {
      const auto low = std::bit_cast<__m256i>(input[index]);
      const auto high = std::bit_cast<__m256i>(input[index + (kTileWidth / 2)]);
      tile[2 * index] = std::bit_cast<ByteVector>(_mm256_unpacklo_epi8(low, high));
      tile[(2 * index) + 1] = std::bit_cast<ByteVector>(_mm256_unpackhi_epi8(low, high));
    }
  }
}

// Calls `visit_rows` with each group of kTileHeight rows and the index of its first row. The last
// group is filled up with `padding_row`.
template <typename Pointer, typename VisitRows>
void VisitRowGroups(std::span<const Pointer> rows, Pointer padding_row, VisitRows visit_rows) {
  std::array<Pointer, kTileHeight> last_group;
  for (size_t first_row = 0; first_row < rows.size(); first_row += kTileHeight) {
    const Pointer* group = &rows[first_row];
    if (rows.size() - first_row < kTileHeight) {
      last_group.fill(padding_row);
      std::ranges::copy(rows.subspan(first_row), last_group.begin());
      group = last_group.data();
    }
    visit_rows(group, first_row);
  }
}

void GatherGroup(const PlaneMatrix matrix, size_t first_row, const char* const* rows) {
  const ptrdiff_t last_column = std::ptrdiff_t(matrix.GetWidth()) - std::ptrdiff_t(kTileWidth);
  for (size_t start = 0; start < matrix.GetWidth(); start += kTileWidth) {
    const ptrdiff_t column = std::min<ptrdiff_t>(start, last_column);
    Tile tile;
#pragma GCC unroll 16
    for (size_t i = 0; i < kTileWidth; ++i) {
      tile[i] = std::bit_cast<ByteVector>(
          _mm256_set_m128i(LoadUnaligned<__m128i>(rows[i + kTileWidth] + column),
                           LoadUnaligned<__m128i>(rows[i] + column)));
    }
    TransposeTile(tile);
#pragma GCC unroll 16
    for (size_t i = 0; i < kTileWidth; ++i)
      StoreUnaligned(matrix.GetPlane(column + i) + first_row, tile[i]);
  }
}

template <typename GetRow>
void ScatterGroup(const PlaneMatrix matrix, size_t first_row, GetRow get_row) {
  const size_t last_column = std::max(matrix.GetWidth(), kTileWidth) - kTileWidth;
  for (size_t start = 0; start < matrix.GetWidth(); start += kTileWidth) {
    const size_t column = std::min(start, last_column);
    Tile tile;
#pragma GCC unroll 16
    for (size_t i = 0; i < kTileWidth; ++i)
      tile[i] = LoadUnaligned<ByteVector>(matrix.GetPlane(column + i) + first_row);
    TransposeTile(tile);
    // Rows narrower than a tile overlap, so they are stored in order.
#pragma GCC unroll 16
    for (size_t i = 0; i < kTileWidth; ++i) {
      StoreUnaligned(get_row(i) + column, _mm256_castsi256_si128(std::bit_cast<__m256i>(tile[i])));
    }
#pragma GCC unroll 16
    for (size_t i = 0; i < kTileWidth; ++i) {
      StoreUnaligned(get_row(i + kTileWidth) + column,
                     _mm256_extracti128_si256(std::bit_cast<__m256i>(tile[i]), 1));
    }
  }
}

}  // namespace

PlaneMatrix::PlaneMatrix(size_t row_count, size_t width)
    : row_count_(row_count),
      width_(width),
      stride_(((DivideRoundingUp(row_count, kRowsPerMaskWord) + 1) | 1) * kRowsPerMaskWord) {
  static const Scratch<std::vector<CacheLine>> scratch;
  auto& storage = scratch.Get();
  const size_t line_count = (width + (2 * kTileWidth)) * stride_ / sizeof(CacheLine);
  data_ =
      reinterpret_cast<uint8_t*>(TakeScratch(storage, line_count).data()) + (kTileWidth * stride_);
}

void PlaneMatrix::GatherRows(std::span<const char* const> rows) const {
  VisitRowGroups(rows, rows.back(), [this](const char* const* group, size_t first_row) {
    GatherGroup(*this, first_row, group);
  });
}

void PlaneMatrix::PadPlane(size_t column) const {
  uint8_t* const end = GetPlane(column) + row_count_;
  std::fill_n(end, kTileHeight, end[-1]);
}

void PlaneMatrix::ScatterRows(char* output) const {
  const PlaneMatrix matrix = *this;
  const size_t width = width_;
  size_t first_row = 0;
  for (; first_row + kTileHeight <= matrix.row_count_; first_row += kTileHeight) {
    // The stores of a group go to all its rows in turn, which the processor does not prefetch.
    const size_t next_end = std::min(first_row + (2 * kTileHeight), matrix.row_count_) * width;
    for (size_t offset = (first_row + kTileHeight) * width; offset < next_end;
         offset += sizeof(CacheLine)) {
      __builtin_prefetch(output + offset);
    }
    ScatterGroup(matrix, first_row,
                 [=](size_t row) { return output + ((first_row + row) * width); });
  }
  if (first_row == matrix.row_count_) return;

  std::array<char, kMaxPlaneWidth> padding_row;
  ScatterGroup(matrix, first_row, [&](size_t row) {
    return first_row + row < matrix.row_count_ ? output + ((first_row + row) * width)
                                               : padding_row.data();
  });
}

void PlaneMatrix::ScatterRows(std::span<char* const> rows) const {
  std::array<char, kMaxPlaneWidth> padding_row;
  VisitRowGroups(rows, padding_row.data(), [this](char* const* group, size_t first_row) {
    ScatterGroup(*this, first_row, [group](size_t row) { return group[row]; });
  });
}

}  // namespace buftree
