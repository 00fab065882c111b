#include "net/peer_version.h"

#include <set>

#include <asio/io_context.hpp>

#include "net/tcp_socket.h"

namespace buftree {

Status CheckPeerVersions(std::span<const std::string> addresses, const TcpOptions& options) {
  asio::io_context context;
  Status status;
  std::set<std::string> connected_addresses;
  size_t process_count = 1;
  for (const std::string& address : addresses) {
    const auto record_result = [&](const Result<EstablishedSocket>& result) {
      if (result.ok()) {
        ++process_count;
      } else if (connected_addresses.contains(address)) {
        status = result.status().WithMessage(address, ": ", result.status().message());
      }
    };
    ConnectSocket(context, address, {.role = Handshake::Role::kClient}, options.timeouts,
                  options.tls, record_result, [&] { connected_addresses.insert(address); });
  }
  context.run();
  if (!status.ok() || 2 * process_count > addresses.size() + 1) return status;
  return Status::IOError("only ", process_count, " of ", addresses.size() + 1,
                         " coordinators are known to run this release");
}

}  // namespace buftree
