#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/status.h"
#include "control/control_state.h"

// The form of packed entries in a payload. If compressed, it has their size as a little-endian u32,
// then an LZ4 block, or differences if the size has its top bit set. That pays between machines,
// and with the routing level, where they are sent twice. See journal/exchange.md and
// journal/standard-runs.md.

namespace buftree {

// Returns whether the node at `own_address` compresses results. It is the same for all nodes, since
// either all or none of them listen on loopback.
bool CompressesEntries(const ControlState& state, std::string_view own_address);

// Returns whether two HOST:PORT addresses have the same HOST.
bool IsSameMachine(std::string_view left_address, std::string_view right_address);

// REQUIRES: `packed` is valid.
Bytes EncodePayload(std::string packed, bool is_compressed);

// Returns the size that the payload has, or claims to have, when it is decoded.
size_t GetPackedBytes(const Bytes& payload, bool is_compressed);

// Does not validate the entries.
Result<Bytes> DecompressPayload(Bytes payload, bool is_compressed);

// Returns a corruption error unless the payload holds valid packed entries.
Result<Bytes> DecodePayload(Bytes payload, bool is_compressed);

}  // namespace buftree
