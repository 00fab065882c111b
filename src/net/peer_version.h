#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "net/tcp_transport.h"

namespace buftree {

// Exchanges a handshake with each of `addresses` at once, and blocks for at most the connect
// timeout of `options`. Returns an error if a peer has another transport version, or accepts the
// connection without a handshake, as a paused one does; or unless this process and the peers with
// its version are the majority.
Status CheckPeerVersions(std::span<const std::string> addresses, const TcpOptions& options);

}  // namespace buftree
