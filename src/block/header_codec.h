#pragma once

#include <cstddef>
#include <span>
#include <string>

#include "base/status.h"
#include "block/byte_stream.h"
#include "block/entry.h"

// The coding of a block's entry headers. It keeps of each size only whether it is zero, because
// the sections of the keys and the values imply the rest. docs/internals/blocks.md has the format.

namespace buftree {

void EncodeHeaders(std::span<const char* const> entries, std::string& output);

// The numbers of non-empty keys and values.
struct FieldCounts {
  size_t key_count = 0;
  size_t value_count = 0;
};

// Fills `headers`, with 1 for each size that is not 0. Their kinds are valid.
Result<FieldCounts> DecodeHeaders(ByteReader& input, std::span<EntryHeader> headers);

}  // namespace buftree
