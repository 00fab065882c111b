#pragma once

#include <cstdint>

#include "base/status.h"

namespace buftree {

// Returns the first of `port_count` consecutive free loopback ports below Linux's ephemeral range.
//
// A user's processes share one cursor that moves through that space. So concurrent callers get
// distinct ports, and ports are not handed out again, even while their owner is stopped, before
// about 20,000 others have been.
Result<uint16_t> AllocateLoopbackPorts(int port_count);

// Returns whether a server could listen on this port of 127.0.0.1 now.
bool IsLoopbackPortFree(uint16_t port);

}  // namespace buftree
