#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace buftree {

enum FrameType : uint8_t { kData = 0, kHeaders = 1, kReset = 3, kSettings = 4, kGoAway = 7 };
constexpr uint8_t kEndStream = 1;
constexpr uint8_t kEndHeaders = 4;

// REQUIRES: `payload` has fewer than 256 bytes, and `stream_id` 16 bits.
inline std::string MakeFrame(FrameType type, uint8_t flags, int stream_id,
                             const std::string& payload) {
  std::string frame;
  for (const int byte : {0, 0, static_cast<int>(payload.size()), int{type}, int{flags}, 0, 0,
                         stream_id >> 8, stream_id}) {
    frame += static_cast<char>(byte);
  }
  return frame + payload;
}

// Returns an HPACK string literal of fewer than 127 bytes.
inline std::string MakeLiteral(const std::string& text) {
  return static_cast<char>(text.size()) + text;
}

// Returns a HEADERS frame that starts a Flight call. Without a `timeout` it also ends the request.
inline std::string MakeRequestFrame(int stream_id, const std::string& method,
                                    const std::string& timeout = "") {
  std::string block =
      "\x83\x86\1\1x\4" + MakeLiteral("/arrow.flight.protocol.FlightService/" + method);
  if (!timeout.empty()) block += '\0' + MakeLiteral("grpc-timeout") + MakeLiteral(timeout);
  return MakeFrame(kHeaders, kEndHeaders | (timeout.empty() ? kEndStream : 0), stream_id, block);
}

}  // namespace buftree
