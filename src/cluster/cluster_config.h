#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "cluster/local_cluster.h"
#include "net/tcp_socket.h"

namespace buftree {

constexpr char kClusterConfigFileName[] = "cluster.json";

struct ProcessConfig {
  uint32_t host_index = 0;
  // The first of the process's consecutive loopback ports; 0 until it is assigned.
  uint16_t port = 0;
  // A node that has left the cluster is not started, and its id is not reused.
  bool is_removed = false;
};

// What a local cluster's directory stores. A process's id is its index in its vector.
struct ClusterConfig {
  uint32_t host_count = 0;
  uint32_t replication_factor = 0;
  uint32_t group_size = 0;
  uint64_t memory_bytes = 0;
  // From option name, with its dashes, to value.
  std::map<std::string, std::string> node_options;
  std::map<std::string, std::string> coordinator_options;

  std::vector<ProcessConfig> coordinators;
  std::vector<ProcessConfig> nodes;
  std::vector<ProcessConfig> gateways;
};

// A gateway listens for the cluster on its first port, and for clients on its second.
constexpr int kGatewayPortCount = 2;

// A local cluster is secure if the directory that this returns has a token list.
std::filesystem::path GetCredentialsDirectory(const std::filesystem::path& directory);
bool IsSecureCluster(const std::filesystem::path& directory);

HostPort GetLoopbackAddress(uint16_t port);
std::vector<HostPort> GetCoordinatorAddresses(const ClusterConfig& config);
std::vector<std::string> GetFlightAddresses(const ClusterConfig& config);

// Returns nothing if `directory` holds no cluster.
Result<std::optional<ClusterConfig>> ReadClusterConfig(const std::filesystem::path& directory);

// Returns whether `directory` holds a cluster of version 0.2.0 or older, which recorded no path.
bool LacksRecordedPath(const std::filesystem::path& directory);

// Returns whether the cluster in `directory` was last started under another path.
bool IsMovedOrCopied(const std::filesystem::path& directory);

// Returns whether both directories hold a cluster, with equal gateway addresses.
bool HaveSameGateways(const std::filesystem::path& directory, const std::filesystem::path& other);

// Returns the directory of which `directory` is a copy, if that still exists and both have the same
// gateway addresses.
std::optional<std::filesystem::path> FindOriginalDirectory(const std::filesystem::path& directory);

// REQUIRES: `directory` is absolute.
Status WriteClusterConfig(const std::filesystem::path& directory, const ClusterConfig& config);

// Returns `stored`, or else the defaults, changed by `options`. New processes have no port yet.
// Returns Status::Invalid if the result would be inconsistent.
Result<ClusterConfig> ApplyClusterOptions(const std::optional<ClusterConfig>& stored,
                                          const LocalClusterOptions& options);

// Allocates the ports of the processes that have none.
Status AssignPorts(ClusterConfig& config);

}  // namespace buftree
