#pragma once

#include <functional>
#include <optional>

#include "net/transport.h"

namespace buftree {

// Returns what a network thread sends back to the sender of a frame, before the event loop sees it.
using FrameResponder = std::function<std::optional<Frame>(const Frame& frame)>;

// Returns a reply if `frame` is a probe of Rpc. It shows only that the process runs; the reply from
// the event loop still names the lost requests. Thread-safe.
std::optional<Frame> RespondToProbe(const Frame& frame);

}  // namespace buftree
