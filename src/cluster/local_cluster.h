#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/status.h"
#include "security/credentials.h"

namespace buftree {

// An unset field keeps the value that an existing cluster has stored, or else takes its default. A
// changed value applies to the processes that start from then on.
struct LocalClusterOptions {
  // Holds the configuration, logs/, and one data directory per process.
  std::filesystem::path directory;

  // Required for a new cluster. Neither count may decrease.
  std::optional<uint32_t> node_count;
  // By default one per 4 nodes, and at least 2.
  std::optional<uint32_t> gateway_count;
  // Nodes are assigned to hosts round-robin. By default min(node_count, 4), and at least
  // replication_factor.
  std::optional<uint32_t> host_count;

  // Fixed when the cluster is created. One suffices for a cluster that need not survive a fault.
  uint32_t coordinator_count = 3;
  // Fixed when the cluster is created; see CoordinatorOptions.
  std::optional<uint32_t> replication_factor;
  // By default that of GetDefaultGroupSize.
  std::optional<uint32_t> group_size;

  // Turns on TLS and tokens for good, with credentials in the directory.
  bool is_secure = false;

  // Per process.
  std::optional<uint64_t> memory_bytes;
  // Per node; see TreeOptions.
  std::optional<uint64_t> disk_bytes_per_second;
  std::optional<uint64_t> disk_requests_per_second;
  std::optional<Duration> result_deadline;

  // Further options of the `node` and `coordinator` commands, each as "--name=value". They replace
  // stored options of the same name.
  std::vector<std::string> node_arguments;
  std::vector<std::string> coordinator_arguments;

  // Not stored.

  // The buftree binary. By default the running one.
  std::filesystem::path executable;
  // The started processes are killed when the calling thread ends, even by SIGKILL.
  bool dies_with_parent = false;
  Duration start_timeout = std::chrono::minutes(2);
};

// Creates the cluster if necessary, and starts each of its processes that is not running. Returns
// the gateways' addresses ("host:port") once every node and gateway is up and the cluster is ready.
// Returns Status::Invalid, and changes nothing, if the options are inconsistent. After any other
// error, processes may be running.
Result<std::vector<std::string>> StartLocalCluster(const LocalClusterOptions& options);

// Returns once no process of the cluster in `directory` is running. Keeps all files.
Status StopLocalCluster(const std::filesystem::path& directory);

// Restarts the processes of one host at a time; see rolling_restart.h.
struct RestartOptions;
Status RestartLocalCluster(const std::filesystem::path& directory, const RestartOptions& options);

// Starts the processes that are not running, creates a new cluster in their empty control store,
// and returns once it is ready. StartLocalCluster does that only for a directory that it creates.
Status InitializeLocalCluster(const std::filesystem::path& directory, Duration timeout);

// Starts the processes that are not running, rebuilds a lost control log (see control_recovery.h),
// and returns once the cluster is ready.
struct RecoverOptions;
Status RecoverLocalCluster(const std::filesystem::path& directory, const RecoverOptions& options);

// If the `--cluster` value is a local cluster's directory, stops these nodes and excludes them from
// later starts. Otherwise does nothing.
Status RetireLocalNodes(const std::string& cluster, const std::vector<uint32_t>& node_ids);

// Returns the gateway addresses for a `--cluster` value: the directory of a local cluster, or
// "host:port" addresses separated by commas. Returns Status::Invalid if it is neither.
Result<std::vector<std::string>> ResolveGatewayAddresses(const std::string& cluster);

// Returns Invalid if `addresses`, which ResolveGatewayAddresses has returned for `cluster`, have
// since become those of its copy or original.
Status CheckGatewayAddresses(const std::string& cluster, const std::vector<std::string>& addresses);

// Returns the credentials for a `--cluster` value: those in `credentials_directory` unless it is
// empty, or else a secure local cluster's read-write ones, or else none.
Result<std::optional<ClientCredentials>> ResolveCredentials(
    const std::string& cluster, const std::filesystem::path& credentials_directory);

}  // namespace buftree
