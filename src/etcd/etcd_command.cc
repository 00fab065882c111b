#include "etcd/etcd_command.h"

#include <unistd.h>

#include <cstdlib>
#include <format>
#include <ranges>

namespace buftree {
namespace {

std::string GetUrl(const HostPort& coordinator_address, int port_offset, bool uses_tls) {
  return (uses_tls ? "https://" : "http://") + OffsetPort(coordinator_address, port_offset);
}

void AddTlsArguments(const std::filesystem::path& directory, std::vector<std::string>& arguments) {
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "cert-file=" + (directory / kCertificateFileName).string());
    arguments.push_back(prefix + "key-file=" + (directory / kKeyFileName).string());
    arguments.push_back(prefix + "trusted-ca-file=" + (directory / kAuthorityFileName).string());
    arguments.push_back(prefix + "client-cert-auth");
  }
  // etcd would also compare a peer's source address with its certificate, which fails behind NAT
  // and on machines with several addresses.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification");
}

std::string GetMemberName(uint32_t id) { return std::format("coordinator{}", id); }

}  // namespace

std::string OffsetPort(const HostPort& address, int offset) {
  return HostPort{address.host, static_cast<uint16_t>(address.port + offset)}.ToString();
}

Result<std::filesystem::path> FindEtcdExecutable() {
  ARROW_ASSIGN_OR_RAISE(const std::filesystem::path own_executable, GetOwnExecutable());
  const char* path_variable = std::getenv("PATH");
  const std::string search_path = std::format("{}:{}", own_executable.parent_path().string(),
                                              path_variable != nullptr ? path_variable : "");
  for (const auto directory : std::views::split(search_path, ':')) {
    const auto candidate = std::filesystem::path(std::string_view(directory)) / "etcd";
    if (!directory.empty() && access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  return Status::IOError("no etcd executable is in ", own_executable.parent_path().string(),
                         " or on PATH");
}

std::vector<std::string> GetEtcdEndpoints(const std::vector<HostPort>& coordinator_addresses) {
  std::vector<std::string> endpoints;
  endpoints.reserve(coordinator_addresses.size());
  for (const HostPort& address : coordinator_addresses) {
    endpoints.push_back(OffsetPort(address, kEtcdClientPortOffset));
  }
  return endpoints;
}

std::string GetPeerUrl(const HostPort& coordinator_address, bool uses_tls) {
  return GetUrl(coordinator_address, kEtcdPeerPortOffset, uses_tls);
}

SpawnOptions MakeEtcdCommand(const MemberOptions& options, const std::filesystem::path& etcd_path,
                             bool has_tls_peer_url, uint64_t cluster_token,
                             const PeerUrls& existing_members) {
  std::string members;
  for (uint32_t id = 0; id < options.coordinator_addresses.size(); ++id) {
    if (!existing_members.empty() && !existing_members.contains(id)) continue;
    members += std::format("{}{}={}", members.empty() ? "" : ",", GetMemberName(id),
                           existing_members.empty()
                               ? GetPeerUrl(options.coordinator_addresses[id], has_tls_peer_url)
                               : existing_members.at(id));
  }
  const HostPort& advertised_address = options.coordinator_addresses[options.id];
  const auto get_client_url = [&](const HostPort& address) {
    return GetUrl(address, kEtcdClientPortOffset, options.credentials.has_value());
  };
  SpawnOptions command{
      .executable = options.executable,
      .arguments =
          {
              "--name=" + GetMemberName(options.id),
              "--data-dir=" + etcd_path.string(),
              "--listen-client-urls=" + get_client_url(options.listen_address),
              "--advertise-client-urls=" + get_client_url(advertised_address),
              "--listen-peer-urls=" + GetPeerUrl(options.listen_address, has_tls_peer_url),
              "--initial-advertise-peer-urls=" + GetPeerUrl(advertised_address, has_tls_peer_url),
              "--initial-cluster=" + members,
              existing_members.empty() ? "--initial-cluster-state=new"
                                       : "--initial-cluster-state=existing",
              "--initial-cluster-token=buftree" +
                  (cluster_token == 0 ? "" : std::to_string(cluster_token)),
              "--heartbeat-interval=30",
              "--election-timeout=300",
              "--pre-vote",
              // etcd's check delays a rejoin until 5 s after the others have connected. The
              // supervisor instead proves with a write that they have a quorum.
              "--strict-reconfig-check=false",
              "--auto-compaction-mode=periodic",
              "--auto-compaction-retention=30s",
              // Checkpoints and --control-state-limit bound the log. etcd's quota of 2 GiB would
              // refuse all writes, checkpoints included, until an operator clears its alarm.
              "--quota-backend-bytes=-1",
              "--snapshot-count=1000",
              "--max-snapshots=2",
              "--max-wals=2",
              "--enable-grpc-gateway=false",
              "--logger=zap",
              "--log-level=error",
          },
      // Inherited ETCD_* and proxy variables would override or contradict the flags.
      .environment = {{"GOMAXPROCS=2"}},
      .dies_with_parent = true,
  };
  if (options.credentials) AddTlsArguments(options.credentials->directory, command.arguments);
  return command;
}

}  // namespace buftree
