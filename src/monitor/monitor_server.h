#pragma once

#include <filesystem>

#include "base/status.h"
#include "monitor/status_cache.h"
#include "net/tcp_socket.h"

namespace buftree {

struct MonitorOptions {
  HostPort listen_address;
  // With a host directory, connections use TLS and requests need a token.
  std::filesystem::path credentials_directory;
  // Allows an address beyond loopback without credentials.
  bool is_insecure = false;
};

// Serves the status page, /status.json and /metrics over HTTP. All are derived from the `status`
// action, which has no keys or values of records. Returns only after an error.
Status RunMonitorServer(StatusCache::Fetcher fetch_status, const MonitorOptions& options);

}  // namespace buftree
