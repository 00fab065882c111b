#include "net/peer_version.h"

#include <asio/io_context.hpp>

#include "net/tcp_socket.h"

namespace buftree {

Status CheckPeerVersions(std::span<const std::string> addresses, const TcpOptions& options) {
  asio::io_context context;
  Status status;
  for (const std::string& address : addresses) {
    ConnectSocket(context, address, {.role = Handshake::Role::kClient}, options.timeouts,
                  options.tls, [&](const Result<EstablishedSocket>& result) {
                    if (!result.status().IsNotImplemented()) return;
                    status = result.status().WithMessage(address, ": ", result.status().message());
                  });
  }
  context.run();
  return status;
}

}  // namespace buftree
