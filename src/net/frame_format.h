#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "net/transport.h"

// The transport's wire format, described in docs/internals/log.md. The structs are sent as they are
// in memory, which is little-endian and without padding.

namespace buftree {

// Two peers have one connection for each channel, so small frames never queue behind bulk data.
enum class Channel : uint8_t { kSmall, kBulk };
constexpr size_t kChannelCount = 2;

// The largest body on the small channel.
constexpr size_t kMaxSmallBodyBytes = 32 * kKiB;

// The first bytes that each side of a connection sends.
struct Handshake {
  static constexpr uint32_t kMagic = 0x544e5442;  // "BTNT"
  // Also raised when the calls between servers change incompatibly.
  static constexpr uint16_t kVersion = 9;
  enum class Role : uint8_t { kClient, kServer };

  uint32_t magic = kMagic;
  uint16_t version = kVersion;
  Role role = Role::kServer;
  // Only the client sets these. The connections of one peer share a random `peer_id`.
  Channel channel = Channel::kSmall;
  uint64_t peer_id = 0;
};
static_assert(sizeof(Handshake) == 16);

Status ValidateHandshake(const Handshake& handshake, Handshake::Role expected_role);

// Precedes the body of a frame: the payload sizes, the header, and the payloads.
struct FramePrefix {
  uint64_t body_checksum;
  uint32_t body_size;
  uint32_t header_size;
  uint32_t payload_count;
  // Covers the fields above, so that a damaged size is never used.
  uint32_t prefix_checksum;
};
static_assert(sizeof(FramePrefix) == 24);

Channel SelectChannel(const Frame& frame);

// Returns the size of the prefix plus the body.
size_t CountEncodedBytes(const Frame& frame);

// Returns non-empty buffers to send in order. They share the memory of the payloads.
// REQUIRES: IsWithinFrameLimits(frame).
std::vector<Bytes> EncodeFrame(Frame frame);

Status ValidateFramePrefix(const FramePrefix& prefix, Channel channel);

// The payloads are slices of `body`, with no particular alignment.
// REQUIRES: `prefix` is valid, and `body` has `prefix.body_size` bytes.
Result<Frame> DecodeFrame(const FramePrefix& prefix, const Bytes& body);

}  // namespace buftree
