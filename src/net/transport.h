#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace buftree {

// The header and payloads of one frame never exceed this in total.
constexpr size_t kMaxFrameBytes = 16 * kMiB;
constexpr size_t kMaxFramePayloadCount = 65536;

struct Frame {
  std::string header;
  std::vector<Bytes> payloads;
};

inline size_t CountFrameBytes(const Frame& frame) {
  size_t total_bytes = frame.header.size();
  for (const Bytes& payload : frame.payloads) total_bytes += payload->size();
  return total_bytes;
}

inline bool IsWithinFrameLimits(const Frame& frame) {
  return frame.payloads.size() <= kMaxFramePayloadCount && CountFrameBytes(frame) <= kMaxFrameBytes;
}

struct NetworkCounters {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t connection_count = 0;
};

// Best-effort frames between processes: a frame may be lost, delayed, duplicated or reordered, but
// arrives intact or not at all. Used on the event loop only.
//
// A peer is either a listening address ("host:port"), or the opaque name under which a frame was
// received.
class Transport {
 public:
  struct Handlers {
    std::function<void(const std::string& peer, Frame frame)> on_frame;
    // A hint that frames to or from `peer` were lost.
    std::function<void(const std::string& peer)> on_disconnect;
  };

  virtual ~Transport() = default;

  // Handlers run from their own event loop callbacks, never inside Send.
  virtual void SetHandlers(Handlers handlers) = 0;

  // Connects if necessary. Drops the frame if too many bytes are queued for `peer`.
  virtual void Send(const std::string& peer, Frame frame) = 0;

  // A hint that a part of a large frame from `peer` has arrived.
  virtual bool IsReceivingFrame(const std::string& /*peer*/) const { return false; }

  // Returns the address at which other processes reach this one.
  virtual const std::string& GetAddress() const = 0;

  virtual NetworkCounters GetCounters() const = 0;
};

}  // namespace buftree
