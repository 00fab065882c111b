#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/runtime.h"
#include "base/status.h"
#include "gateway/gateway.h"
#include "security/credentials.h"

namespace buftree {

struct FlightServerOptions {
  // "host:port". Port 0 selects a free port.
  std::string address;
  // The budget of the whole gateway process. The server's buffers take about half of it.
  size_t memory_bytes = 256 * kMiB;
  // With these, connections use TLS, and each call needs a token of the list in their directory.
  std::optional<HostCredentials> credentials;
  // Whether `address` may be beyond loopback.
  bool allows_remote_peers = false;
  // Runs on the server's thread. While `is_unreadable` is true, every call is refused.
  std::function<void(bool is_unreadable)> on_token_list_change = [](bool) {};
};

// Serves docs/protocol.md on top of a Gateway.
//
// To end the process: call Shutdown, stop the runtime, destroy the server, destroy the gateway.
class FlightServer {
 public:
  // Listens on options.address. Callable from any thread, also before the runtime starts.
  static Result<std::unique_ptr<FlightServer>> Start(Runtime& runtime, Gateway& gateway,
                                                     const FlightServerOptions& options);

  // Calls Shutdown. REQUIRES: the runtime has stopped.
  virtual ~FlightServer() = default;

  virtual int GetPort() const = 0;

  // Stops listening, sends GOAWAY and cancels every open call. Idempotent, callable from any one
  // thread, and independent of whether the runtime is running.
  virtual void Shutdown() = 0;
};

}  // namespace buftree
