#include "os/port_allocator.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <format>
#include <fstream>
#include <random>

#include "os/files.h"

namespace buftree {
namespace {

constexpr int kFirstPort = 10'000;
constexpr int kMinEndPort = 16'384;
constexpr int kMaxEndPort = 32'768;

// Stays below the kernel's ephemeral ports, which any outgoing connection may take.
int GetEndPort() {
  int first_ephemeral_port = kMaxEndPort;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port;
  return std::clamp(first_ephemeral_port, kMinEndPort, kMaxEndPort);
}

}  // namespace

Result<uint16_t> AllocateLoopbackPorts(int port_count) {
  // TMPDIR is ignored because it may differ between the callers.
  const std::string cursor_path = std::format("/tmp/buftree-next-port-{}", getuid());
  ARROW_ASSIGN_OR_RAISE(const Descriptor cursor, LockFile(cursor_path, /*is_blocking=*/true));
  const int end_port = GetEndPort();
  int port = 0;
  if (pread(cursor.get(), &port, sizeof(port), 0) != sizeof(port)) {
    std::random_device random;
    port = std::uniform_int_distribution(kFirstPort, end_port - 1)(random);
  }
  int free_count = 0;
  for (int step = 0; step < end_port - kFirstPort + port_count; ++step) {
    if (port < kFirstPort || port >= end_port) {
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
                         end_port - 1, " are free");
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
