#pragma once

#include <functional>
#include <memory>
#include <string>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "base/runtime.h"
#include "base/status.h"
#include "net/byte_stream.h"
#include "net/frame_format.h"
#include "net/tls_context.h"

// Sets up TCP connections, with TLS if there is a context.

namespace buftree {

// `host` is a name, an IPv4 address, or an IPv6 address without brackets.
struct HostPort {
  // Parses "host:port" or "[host]:port".
  static Result<HostPort> Parse(const std::string& address);
  std::string ToString() const;

  std::string host;
  uint16_t port = 0;
};

// Resolves `address`, which may block, and listens there. Returns Status::Invalid for an address
// beyond loopback unless `allows_remote_peers`.
Result<asio::ip::tcp::acceptor> OpenListener(asio::io_context& context, const HostPort& address,
                                             bool allows_remote_peers);

struct SocketTimeouts {
  // For connecting and the handshakes together.
  Duration connect = std::chrono::seconds(3);
  // A connection fails if the peer's kernel acknowledges no data for this long, or if
  // the peer stops for this long in the middle of a frame.
  Duration silence = std::chrono::seconds(5);
};

struct EstablishedSocket {
  std::unique_ptr<ByteStream> stream;
  Handshake peer_handshake;
};

// Runs from a later event loop callback.
using SocketCallback = std::function<void(Result<EstablishedSocket>)>;

// Resolves `address`, connects, calls `on_connected`, and exchanges handshakes.
void ConnectSocket(
    asio::io_context& context, const std::string& address, const Handshake& handshake,
    const SocketTimeouts& timeouts, const TlsContext& tls, SocketCallback on_done,
    Callback on_connected = [] {});

// Exchanges handshakes on an accepted `socket`.
void AcceptHandshake(Socket socket, const SocketTimeouts& timeouts, const TlsContext& tls,
                     SocketCallback on_done);

}  // namespace buftree
