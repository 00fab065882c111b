#pragma once

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "cluster/local_cluster.h"
#include "cluster/rolling_restart.h"

namespace buftree {

// Starts the processes of `config` that are not running, and waits until the cluster is ready.
// REQUIRES: options.directory is canonical and locked, and options.executable is set.
Status LaunchCluster(const ClusterConfig& config, const LocalClusterOptions& options);

// Starts the processes of `config` that are not running, without waiting. REQUIRES: as above.
Status StartClusterProcesses(const ClusterConfig& config, const LocalClusterOptions& options);

// Returns the directory of the processes' credentials, or an empty path without TLS.
std::filesystem::path FindHostCredentials(const std::filesystem::path& cluster_directory);

// Restarts one host at a time. REQUIRES: as above.
Status RestartClusterHosts(const ClusterConfig& config, const LocalClusterOptions& options,
                           const RestartOptions& restart_options);

}  // namespace buftree
