#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "net/tcp_transport.h"

namespace buftree {

// Exchanges a handshake with each of `addresses` at once, and blocks for at most the connect
// timeout of `options`. Returns NotImplemented if a peer has another transport version. A peer that
// does not answer is no error.
Status CheckPeerVersions(std::span<const std::string> addresses, const TcpOptions& options);

}  // namespace buftree
