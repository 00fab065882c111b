#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace buftree {

// Byte-plane coding of a matrix. Plane j is byte j of every row. Each plane is stored as a minimum
// and bit-packed differences from it. A plane that mostly repeats the previous row keeps only the
// rows in a change mask, and planes that change together share one mask.

// DecodePlanes may read this many bytes past the end of its input.
constexpr size_t kPlanePaddingBytes = 8;

// Appends the first `width` bytes of each row to `output`. REQUIRES: `rows` is not empty.
void EncodePlanes(std::span<const char* const> rows, size_t width, std::string& output);

// Fills the first `width` bytes of each row, and removes their encoding from the front of `input`.
// REQUIRES: `rows` is not empty.
Status DecodePlanes(std::string_view& input, std::span<char* const> rows, size_t width);

}  // namespace buftree
