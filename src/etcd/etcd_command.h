#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "net/tcp_socket.h"
#include "os/subprocess.h"
#include "security/credentials.h"

namespace buftree {

// A coordinator with a bundled etcd member listens on its own port and on the three after it.
constexpr int kEtcdClientPortOffset = 1;
constexpr int kEtcdPeerPortOffset = 2;
constexpr int kSupervisorPortOffset = 3;
constexpr int kCoordinatorPortCount = 4;

struct MemberOptions {
  uint32_t id = 0;
  // The advertised addresses of all coordinators, in id order.
  std::vector<HostPort> coordinator_addresses;
  // Where this coordinator listens. The host is numeric.
  HostPort listen_address;
  std::filesystem::path data_directory;
  std::filesystem::path executable;
  // With these, all connections of the member and its supervisor use mutual TLS.
  std::optional<HostCredentials> credentials;
  // The prefix of the control log's keys, which the audit reads.
  std::string key_prefix;
};

// Returns "host:port" with `offset` added to the port.
std::string OffsetPort(const HostPort& address, int offset);

// Returns the `etcd` next to the running binary, or else the first one on PATH.
Result<std::filesystem::path> FindEtcdExecutable();

// Returns the client addresses of the members, in id order.
std::vector<std::string> GetEtcdEndpoints(const std::vector<HostPort>& coordinator_addresses);

std::string GetPeerUrl(const HostPort& coordinator_address, bool uses_tls);

// By coordinator id.
using PeerUrls = std::map<uint32_t, std::string>;

// Returns the command that runs the member on `etcd_path`. If that directory is empty, the member
// founds a cluster of all coordinators, whose id etcd derives from `cluster_token`, or, if
// `existing_members` is not empty, joins those.
// `has_tls_peer_url` must match the member's entry in etcd's member list.
SpawnOptions MakeEtcdCommand(const MemberOptions& options, const std::filesystem::path& etcd_path,
                             bool has_tls_peer_url, uint64_t cluster_token = 0,
                             const PeerUrls& existing_members = {});

}  // namespace buftree
