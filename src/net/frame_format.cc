#include "net/frame_format.h"

#include <cstring>
#include <string>
#include <utility>

// Inlining compiles the hash for this build's vector instructions.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace buftree {
namespace {

using PayloadSize = uint32_t;

uint32_t ComputePrefixChecksum(const FramePrefix& prefix) {
  return static_cast<uint32_t>(XXH3_64bits(&prefix, offsetof(FramePrefix, prefix_checksum)));
}

size_t CountBodyBytes(const Frame& frame) {
  return frame.payloads.size() * sizeof(PayloadSize) + CountFrameBytes(frame);
}

}  // namespace

Status ValidateHandshake(const Handshake& handshake, Handshake::Role expected_role) {
  if (handshake.magic != Handshake::kMagic)
    return MakeCorruption("not a buftree transport, or one with TLS while this process has none");
  if (handshake.version != Handshake::kVersion) {
    return Status::NotImplemented("the peer has transport version ", handshake.version,
                                  ", expected ", Handshake::kVersion,
                                  "; stop all processes, and start them with one release");
  }
  // The role also exposes a TCP connection from a local port to itself.
  if (handshake.role != expected_role || std::to_underlying(handshake.channel) >= kChannelCount) {
    return MakeCorruption("invalid role or channel in the handshake");
  }
  return Status::OK();
}

Channel SelectChannel(const Frame& frame) {
  return CountBodyBytes(frame) <= kMaxSmallBodyBytes ? Channel::kSmall : Channel::kBulk;
}

size_t CountEncodedBytes(const Frame& frame) { return sizeof(FramePrefix) + CountBodyBytes(frame); }

std::vector<Bytes> EncodeFrame(Frame frame) {
  FramePrefix prefix{.body_size = static_cast<uint32_t>(CountBodyBytes(frame)),
                     .header_size = static_cast<uint32_t>(frame.header.size()),
                     .payload_count = static_cast<uint32_t>(frame.payloads.size())};
  std::string metadata(sizeof(prefix), '\0');
  for (const Bytes& payload : frame.payloads) {
    const auto size = static_cast<PayloadSize>(payload->size());
    metadata.append(reinterpret_cast<const char*>(&size), sizeof(size));
  }
  metadata += frame.header;
  std::erase_if(frame.payloads, [](const Bytes& payload) { return payload->size() == 0; });

  XXH3_state_t hash{};
  XXH3_64bits_reset(&hash);
  XXH3_64bits_update(&hash, metadata.data() + sizeof(prefix), metadata.size() - sizeof(prefix));
  for (const Bytes& payload : frame.payloads) {
    XXH3_64bits_update(&hash, payload->data(), payload->size());
  }
  prefix.body_checksum = XXH3_64bits_digest(&hash);
  prefix.prefix_checksum = ComputePrefixChecksum(prefix);
  std::memcpy(metadata.data(), &prefix, sizeof(prefix));

  frame.payloads.insert(frame.payloads.begin(), MakeBytes(std::move(metadata)));
  return std::move(frame.payloads);
}

Status ValidateFramePrefix(const FramePrefix& prefix, Channel channel) {
  if (prefix.prefix_checksum != ComputePrefixChecksum(prefix)) {
    return MakeCorruption("frame prefix fails its checksum");
  }
  const size_t table_bytes = prefix.payload_count * sizeof(PayloadSize);
  const size_t max_body_bytes =
      channel == Channel::kSmall ? kMaxSmallBodyBytes : table_bytes + kMaxFrameBytes;
  if (prefix.payload_count > kMaxFramePayloadCount || prefix.body_size > max_body_bytes ||
      table_bytes + prefix.header_size > prefix.body_size) {
    return MakeCorruption("invalid frame with body_size ", prefix.body_size, ", header_size ",
                          prefix.header_size, " and payload_count ", prefix.payload_count);
  }
  return Status::OK();
}

Result<Frame> DecodeFrame(const FramePrefix& prefix, const Bytes& body) {
  const std::string_view contents = ViewBytes(body);
  if (prefix.body_checksum != XXH3_64bits(contents.data(), contents.size())) {
    return MakeCorruption("frame body fails its checksum");
  }
  size_t offset = prefix.payload_count * sizeof(PayloadSize);
  Frame frame{.header = std::string(contents.substr(offset, prefix.header_size))};
  offset += prefix.header_size;
  frame.payloads.reserve(prefix.payload_count);
  for (size_t index = 0; index < prefix.payload_count; ++index) {
    PayloadSize size = 0;
    std::memcpy(&size, contents.data() + index * sizeof(size), sizeof(size));
    if (size > contents.size() - offset) return MakeCorruption("payload exceeds its frame");
    frame.payloads.push_back(arrow::SliceBuffer(body, offset, size));
    offset += size;
  }
  if (offset != contents.size()) return MakeCorruption("frame has bytes after its last payload");
  return frame;
}

}  // namespace buftree
