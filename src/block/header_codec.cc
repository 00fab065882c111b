#include "block/header_codec.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>

#include "block/block_planes.h"

namespace buftree {
namespace {

constexpr size_t kValueSizeColumn = offsetof(EntryHeader, value_size);
constexpr size_t kKeySizeColumn = offsetof(EntryHeader, key_size);
constexpr size_t kKindColumn = offsetof(EntryHeader, kind);

// The planes of kTileHeight rows. In a result, a byte is all ones for true and zero for false.
class HeaderTile {
 public:
  HeaderTile(const PlaneMatrix& matrix, size_t first_row)
      : matrix_(matrix), first_row_(first_row) {}

  ByteVector LoadPlane(size_t column) const {
    return LoadUnaligned<ByteVector>(matrix_.GetPlane(column) + first_row_);
  }
  void StorePlane(size_t column, ByteVector bytes) const {
    StoreUnaligned(matrix_.GetPlane(column) + first_row_, bytes);
  }

  // Zeroes the planes [begin, end), and returns whether they were zero.
  ByteVector ClearPlanes(size_t begin, size_t end) const {
    ByteVector bits{};
    for (size_t column = begin; column < end; ++column) {
      bits |= LoadPlane(column);
      StorePlane(column, ByteVector{});
    }
    return std::bit_cast<ByteVector>(bits == 0);
  }

  ByteVector IsDeleteOrLookup() const {
    const ByteVector kinds = LoadPlane(kKindColumn);
    return std::bit_cast<ByteVector>((kinds == static_cast<uint8_t>(EntryKind::kDelete)) |
                                     (kinds == static_cast<uint8_t>(EntryKind::kLookup)));
  }

  size_t CountTrue(ByteVector flags) const {
    const size_t row_count = std::min(matrix_.GetRowCount() - first_row_, kTileHeight);
    return std::popcount(_bzhi_u32(_mm256_movemask_epi8(std::bit_cast<__m256i>(flags)), row_count));
  }

 private:
  PlaneMatrix matrix_;
  size_t first_row_;
};

}  // namespace

// A stored size is 1 for an empty key, for an empty value of a kind that usually has one, and for a
// non-empty value of any other kind. So its planes are nearly always zero.
void EncodeHeaders(std::span<const char* const> entries, std::string& output) {
  if (entries.empty()) return;
  const PlaneMatrix matrix(entries.size(), sizeof(EntryHeader));
  matrix.GatherRows(entries);
  for (size_t row = 0; row < entries.size(); row += kTileHeight) {
    const HeaderTile tile(matrix, row);
    const ByteVector is_value_empty = tile.ClearPlanes(kValueSizeColumn, kKeySizeColumn);
    tile.StorePlane(kValueSizeColumn, (is_value_empty ^ tile.IsDeleteOrLookup()) & 1);
    tile.StorePlane(kKeySizeColumn, tile.ClearPlanes(kKeySizeColumn, kKindColumn) & 1);
  }
  EncodePlanes(matrix, {}, output);
}

Result<FieldCounts> DecodeHeaders(ByteReader& input, std::span<EntryHeader> headers) {
  FieldCounts counts;
  if (headers.empty()) return counts;
  const PlaneMatrix matrix(headers.size(), sizeof(EntryHeader));
  ARROW_RETURN_NOT_OK(DecodePlanes(input, {}, 0, matrix));
  for (size_t row = 0; row < headers.size(); row += kTileHeight) {
    const HeaderTile tile(matrix, row);
    const auto is_invalid = tile.LoadPlane(kKindColumn) > static_cast<uint8_t>(kMaxEntryKind);
    if (tile.CountTrue(std::bit_cast<ByteVector>(is_invalid)) != 0)
      return MakeCorruption("block has an entry of an invalid kind");
    const ByteVector has_value =
        tile.ClearPlanes(kValueSizeColumn, kKeySizeColumn) ^ tile.IsDeleteOrLookup();
    const ByteVector has_key = tile.ClearPlanes(kKeySizeColumn, kKindColumn);
    tile.StorePlane(kValueSizeColumn, has_value & 1);
    tile.StorePlane(kKeySizeColumn, has_key & 1);
    counts.key_count += tile.CountTrue(has_key);
    counts.value_count += tile.CountTrue(has_value);
  }
  matrix.ScatterRows(reinterpret_cast<char*>(headers.data()));
  return counts;
}

}  // namespace buftree
