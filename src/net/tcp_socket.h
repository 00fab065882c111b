#pragma once

#include <functional>
#include <string>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "base/runtime.h"
#include "base/status.h"
#include "net/frame_format.h"

// Sets up TCP connections. Frames use only async_read_some and async_write_some of the result, so
// this is the one layer that TLS would change.

namespace buftree {

using Socket = asio::ip::tcp::socket;

// `host` is a name, an IPv4 address, or an IPv6 address without brackets.
struct HostPort {
  // Parses "host:port" or "[host]:port".
  static Result<HostPort> Parse(const std::string& address);
  std::string ToString() const;

  std::string host;
  uint16_t port = 0;
};

// Resolves `address`, which may block, and listens there.
Result<asio::ip::tcp::acceptor> OpenListener(asio::io_context& context, const HostPort& address);

struct SocketTimeouts {
  // For connecting and the handshake together.
  Duration connect = std::chrono::seconds(3);
  // A connection fails if the peer's kernel acknowledges no data or keepalive for this long, or if
  // the peer stops for this long in the middle of a frame.
  Duration silence = std::chrono::seconds(5);
};

struct EstablishedSocket {
  Socket socket;
  Handshake peer_handshake;
};

// Runs from a later event loop callback.
using SocketCallback = std::function<void(Result<EstablishedSocket>)>;

// Resolves `address`, connects, and exchanges handshakes.
void ConnectSocket(asio::io_context& context, const std::string& address,
                   const Handshake& handshake, const SocketTimeouts& timeouts,
                   SocketCallback on_done);

// Exchanges handshakes on an accepted `socket`.
void AcceptHandshake(Socket socket, const SocketTimeouts& timeouts, SocketCallback on_done);

}  // namespace buftree
