#pragma once

#include <cstdint>
#include <span>

#include "base/status.h"
#include "block/byte_stream.h"

namespace buftree {

// Reads a section of a block of version 1, and decodes its string i to `data` + `offsets[i]`. The
// last offset is the end of the strings, after which up to kTileWidth bytes are overwritten.
Status DecodeVersion1Section(ByteReader& input, std::span<const uint32_t> offsets, char* data);

}  // namespace buftree
