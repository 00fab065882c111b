#pragma once

#include <cstddef>
#include <string_view>

#include "base/status.h"

namespace buftree {

inline constexpr std::string_view kCompressedIpcMessage =
    "it is compressed; write record batches without IPC compression";

// Examines the untrusted header of an Arrow IPC message before Arrow does, and returns an estimate
// of the memory that Arrow will allocate for it. Returns Status::Invalid if the header is
// malformed, declares compression, or would expand beyond the limits of docs/protocol.md.
//
// FlatBuffers objects can be referenced many times, and Arrow makes a copy for each reference. It
// also allocates whatever a message declares as its decompressed size or its number of buffers.
Result<size_t> MeasureIpcHeader(std::string_view header);

}  // namespace buftree
