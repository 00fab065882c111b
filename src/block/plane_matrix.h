#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace buftree {

constexpr size_t kMaxPlaneWidth = 1024;
// Rows are transposed in tiles of this many bytes and rows.
constexpr size_t kTileWidth = 16;
constexpr size_t kTileHeight = 32;
constexpr size_t kRowsPerMaskWord = 64;

using ByteVector = uint8_t __attribute__((vector_size(kTileHeight)));

// Rows of equal width as byte planes: plane j is byte j of every row. The planes are padded on all
// four sides, so that vector loops need no special first or last iteration. They are in the
// workspace, so a matrix is valid only until its thread constructs another or ends its lease.
class PlaneMatrix {
 public:
  // REQUIRES: row_count > 0 and width <= kMaxPlaneWidth.
  PlaneMatrix(size_t row_count, size_t width);

  size_t GetRowCount() const { return row_count_; }
  size_t GetWidth() const { return width_; }
  uint8_t* GetPlane(ptrdiff_t column) const { return data_ + (column * std::ptrdiff_t(stride_)); }

  // Fills the planes, and repeats the last row up to a multiple of kTileHeight.
  // REQUIRES: the kTileWidth bytes before the end of each row are readable.
  void GatherRows(std::span<const char* const> rows) const;

  // Repeats the last row again, after a plane has been changed.
  void PadPlane(size_t column) const;

  // Writes the rows consecutively. If they are narrower than kTileWidth, overwrites up to that many
  // bytes after them.
  void ScatterRows(char* output) const;

  // Writes each row to its pointer. Any other of the first kTileWidth bytes of a row that is not in
  // a later row becomes unspecified. REQUIRES: `rows` ascends.
  void ScatterRows(std::span<char* const> rows) const;

 private:
  size_t row_count_;
  size_t width_;
  size_t stride_;  // An odd number of cache lines, which spreads a tile over the cache sets.
  uint8_t* data_;
};

}  // namespace buftree
