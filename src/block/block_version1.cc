#include "block/block_version1.h"

#include <algorithm>
#include <string>
#include <vector>

#include "block/entry.h"
#include "block/plane_masks.h"
#include "block/plane_matrix.h"
#include "block/plane_packing.h"
#include "block/zstd_frames.h"

namespace buftree {
namespace {

// A section holds the non-empty strings of one field: their first `plane_width` bytes as byte
// planes, then their concatenated suffixes.
struct [[gnu::packed]] SectionHeader {
  uint16_t plane_width;
  // The suffixes are a Zstandard frame if this is less than their total size.
  uint32_t stored_suffix_bytes;
};

struct PlaneHeader {
  uint8_t bit_width : 4;
  uint8_t mask_number : 4;
  uint8_t minimum;
};
static_assert(sizeof(PlaneHeader) == 2);

Status DecodeVersion1Planes(ByteReader& input, const PlaneMatrix& matrix) {
  MaskExpander masks(matrix.GetRowCount());
  if (!masks.ReadVersion1Masks(input)) return MakeCorruption("block has invalid change masks");
  ByteReader headers(input.ReadBytes(matrix.GetWidth() * sizeof(PlaneHeader)));
  for (size_t column = 0; column < matrix.GetWidth(); ++column) {
    const auto header = headers.Read<PlaneHeader>();
    const std::span values(matrix.GetPlane(column), masks.GetStoredCount(header.mask_number));
    if (header.bit_width > 8 || values.empty() ||
        !UnpackBits(input, header.bit_width, header.minimum, values)) {
      return MakeCorruption("block has an invalid header for byte plane ", column);
    }
    if (header.mask_number != 0) masks.ExpandPlane(header.mask_number, values.data());
  }
  return Status::OK();
}

}  // namespace

Status DecodeVersion1Section(ByteReader& input, std::span<const uint32_t> offsets, char* data) {
  const auto header = input.Read<SectionHeader>();
  const size_t width = header.plane_width;
  std::vector<char*> rows;
  rows.reserve(offsets.size());
  size_t max_width = kMaxPlaneWidth;
  for (size_t index = 0; index + 1 < offsets.size(); ++index) {
    if (offsets[index + 1] == offsets[index]) continue;
    rows.push_back(data + offsets[index]);
    max_width = std::min<size_t>(max_width, offsets[index + 1] - offsets[index]);
  }
  if (width != 0) {
    if (rows.empty() || width > max_width)
      return MakeCorruption("block has an invalid plane width");
    const PlaneMatrix matrix(rows.size(), width);
    ARROW_RETURN_NOT_OK(DecodeVersion1Planes(input, matrix));
    matrix.ScatterRows(rows);
  }
  const std::string_view stored = input.ReadBytes(header.stored_suffix_bytes);
  if (input.HasFailed()) return MakeCorruption("block is truncated");
  std::string suffixes;
  ResizeUninitialized(suffixes, offsets.back() - (rows.size() * width));
  ARROW_RETURN_NOT_OK(Decompress(stored, suffixes));
  if (suffixes.empty()) return Status::OK();
  rows.push_back(data + offsets.back());
  const char* position = suffixes.data();
  for (size_t row = 0; row + 1 < rows.size(); ++row) {
    const size_t size = rows[row + 1] - rows[row] - width;
    CopyBytes({position, size}, rows[row] + width);
    position += size;
  }
  return Status::OK();
}

}  // namespace buftree
