#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "block/byte_stream.h"
#include "block/plane_matrix.h"

// Reversible changes to adjacent planes that hold one number per row, after which the planes
// compress better. The numbers are recognized by their values. docs/internals/blocks.md has the
// format.

namespace buftree {

enum class WordKind : uint8_t {
  kInteger,     // 8 bytes, little-endian, at or near multiples of a power of ten.
  kKeyInteger,  // The same in the encoding of keys.
  kFloat,       // A float64 at or near a decimal fraction.
  kSorted,      // 4 bytes, big-endian, mostly ascending.
};

struct WordTransform {
  WordKind kind = WordKind::kInteger;
  uint16_t column = 0;
  // The power of ten. For kSorted, the number of low bits that differ between rows.
  uint8_t exponent = 0;
  // The lowest quotient. For kSorted, the predecessor of the first row.
  int64_t base = 0;
  int8_t min_residual = 0;
  uint8_t quotient_bytes = 0;
};

// Transforms the matrices of one field in consecutive blocks. Not thread-safe.
class WordEncoder {
 public:
  // Appends the description of the applied transforms to `output`.
  void TransformWords(const PlaneMatrix& matrix, bool holds_keys, std::string& output);

 private:
  // The search is slow, so its results are reused.
  std::vector<WordTransform> scalings_;
  size_t rows_until_search_ = 0;
  size_t searched_width_ = 0;
};

// The result is in the workspace.
Result<std::span<const WordTransform>> ReadWordTransforms(ByteReader& input, size_t width);

void RestoreWords(std::span<const WordTransform> transforms, const PlaneMatrix& matrix);

}  // namespace buftree
