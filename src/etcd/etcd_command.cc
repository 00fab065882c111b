#include "etcd/etcd_command.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <format>
#include <ranges>

namespace buftree {
namespace {

std::string GetClientUrl(const HostPort& coordinator_address) {
  return "http://" + OffsetPort(coordinator_address, kEtcdClientPortOffset);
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

std::string GetPeerUrl(const HostPort& coordinator_address) {
  return "http://" + OffsetPort(coordinator_address, kEtcdPeerPortOffset);
}

SpawnOptions MakeEtcdCommand(const MemberOptions& options, const std::filesystem::path& etcd_path,
                             const std::vector<uint32_t>& existing_member_ids) {
  std::string members;
  for (uint32_t id = 0; id < options.coordinator_addresses.size(); ++id) {
    if (!existing_member_ids.empty() && !std::ranges::contains(existing_member_ids, id)) continue;
    members += std::format("{}{}={}", members.empty() ? "" : ",", GetMemberName(id),
                           GetPeerUrl(options.coordinator_addresses[id]));
  }
  const HostPort& advertised_address = options.coordinator_addresses[options.id];
  return {
      .executable = options.executable,
      .arguments =
          {
              "--name=" + GetMemberName(options.id),
              "--data-dir=" + etcd_path.string(),
              "--listen-client-urls=" + GetClientUrl(options.listen_address),
              "--advertise-client-urls=" + GetClientUrl(advertised_address),
              "--listen-peer-urls=" + GetPeerUrl(options.listen_address),
              "--initial-advertise-peer-urls=" + GetPeerUrl(advertised_address),
              "--initial-cluster=" + members,
              existing_member_ids.empty() ? "--initial-cluster-state=new"
                                          : "--initial-cluster-state=existing",
              "--initial-cluster-token=buftree",
              "--heartbeat-interval=30",
              "--election-timeout=300",
              "--pre-vote",
              // etcd's check delays a rejoin until 5 s after the others have connected. The
              // supervisor instead proves with a write that they have a quorum.
              "--strict-reconfig-check=false",
              "--auto-compaction-mode=periodic",
              "--auto-compaction-retention=30s",
              "--snapshot-count=1000",
              "--max-snapshots=2",
              "--max-wals=2",
              "--logger=zap",
              "--log-level=error",
          },
      // Inherited ETCD_* and proxy variables would override or contradict the flags.
      .environment = {{"GOMAXPROCS=2"}},
      .dies_with_parent = true,
  };
}

}  // namespace buftree
