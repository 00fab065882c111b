#pragma once

#include <memory>

#include "base/runtime.h"
#include "net/probe_responder.h"
#include "net/tcp_transport.h"

namespace buftree {

// As OpenTcpTransport, but system calls, checksums and TLS run on a thread of the transport's own.
// That takes two more thread switches per call. While options.bulk_limits.receive_bytes of frames
// wait for `runtime`, the thread neither receives nor sends. GetCounters is as of the last frame
// received. `responder`, if set, runs on the thread for each frame.
Result<std::unique_ptr<Transport>> OpenThreadedTransport(Runtime& runtime,
                                                         const TcpOptions& options = {},
                                                         FrameResponder responder = nullptr);

}  // namespace buftree
