#include "os/port_allocator.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <format>
#include <random>

#include "os/files.h"

namespace buftree {
namespace {

constexpr int kFirstPort = 10'000;
constexpr int kEndPort = 32'768;

}  // namespace

Result<uint16_t> AllocateLoopbackPorts(int port_count) {
  // TMPDIR is ignored because it may differ between the callers.
  const std::string cursor_path = std::format("/tmp/buftree-next-port-{}", getuid());
  ARROW_ASSIGN_OR_RAISE(const Descriptor cursor, LockFile(cursor_path, /*is_blocking=*/true));
  int port = 0;
  if (pread(cursor.get(), &port, sizeof(port), 0) != sizeof(port)) {
    std::random_device random;
    port = std::uniform_int_distribution(kFirstPort, kEndPort - 1)(random);
  }
  int free_count = 0;
  for (int step = 0; step < kEndPort - kFirstPort + port_count; ++step) {
    if (port < kFirstPort || port >= kEndPort) {
      port = kFirstPort;
      free_count = 0;
    }
    free_count = IsLoopbackPortFree(port++) ? free_count + 1 : 0;
    if (free_count < port_count) continue;
    if (pwrite(cursor.get(), &port, sizeof(port), 0) != sizeof(port)) {
      return MakeSystemError("write", cursor_path);
    }
    return port - port_count;
  }
  return Status::IOError("no ", port_count, " consecutive loopback ports from ", kFirstPort, " to ",
                         kEndPort - 1, " are free");
}

bool IsLoopbackPortFree(uint16_t port) {
  const Descriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace buftree
