#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"
#include "block/byte_stream.h"
#include "block/plane_matrix.h"

// The coding of a matrix's byte planes. A plane stores all rows, the rows in a change mask, or one
// row per code of a dictionary. Its values are bit-packed differences from their minimum, or
// indexes into an alphabet. docs/internals/blocks.md has the format.

namespace buftree {

// Numbers the distinct values of a column in the order of their first rows. May be empty.
struct RowDictionary {
  std::span<const uint32_t> codes;       // By row.
  std::span<const uint32_t> first_rows;  // By code.
};

// Appends the planes to `output`, and leaves their contents unspecified.
// REQUIRES: the planes are padded as by GatherRows.
void EncodePlanes(const PlaneMatrix& matrix, const RowDictionary& dictionary, std::string& output);

// Fills the planes. `codes` and `code_count` describe the encoder's dictionary.
Status DecodePlanes(ByteReader& input, std::span<const uint32_t> codes, size_t code_count,
                    const PlaneMatrix& matrix);

}  // namespace buftree
