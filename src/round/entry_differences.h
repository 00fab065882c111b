#pragma once

#include <cstddef>
#include <span>
#include <string_view>

// A fast compression of packed entries that have few distinct sizes, as those of fixed-width
// columns do. An entry is the bytes in which it differs from the latest one of its size. Each
// starts with a tag:
//
//   0  It has the size of the previous entry.
//   1  It has the size of the latest entry with another size.
//   2  A little-endian u32 size and all its bytes follow.
//
// After 0 and 1, each 32 bytes of the entry are a mask with a bit per byte, rounded up to whole
// bytes, and then the exclusive or of each byte that differs. See journal/exchange.md.

namespace buftree {

// Both functions may overwrite this many bytes after their output.
constexpr size_t kDifferencePaddingBytes = 64;

// Returns whether most of the first entries repeat a size. REQUIRES: `packed` is valid.
bool HasRepeatedSizes(std::string_view packed);

// Returns the output space that EncodeDifferences needs, with the padding.
size_t GetMaxDifferenceBytes(size_t packed_size);

// Returns the encoded size. REQUIRES: `packed` is valid.
size_t EncodeDifferences(std::string_view packed, char* output);

// Returns whether `encoded` is well-formed and fills `output` exactly. Does not validate entries.
bool DecodeDifferences(std::string_view encoded, std::span<char> output);

}  // namespace buftree
