#pragma once

#include <cstddef>
#include <string>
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

// Returns `header` with the storage type in place of each extension type, and binary_view in place
// of string_view. Fails like MeasureIpcHeader.
//
// Arrow's deserializers of extension types trust their metadata. Its UTF-8 check reads bytes that
// many views share once for each view.
Result<std::string> SimplifyIpcTypes(std::string_view header);

}  // namespace buftree
