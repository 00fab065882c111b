#pragma once

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "cluster/control_recovery.h"
#include "cluster/local_cluster.h"
#include "cluster/rolling_restart.h"

namespace buftree {

// Exists from the creation of a cluster's directory until LaunchCluster has initialized the
// cluster. No node or gateway starts before that, so a directory with this file has never held
// data.
constexpr char kInitMarkerFileName[] = "NEEDS_INIT";

// Starts the processes of `config` that are not running, and waits until the cluster is ready.
// REQUIRES: options.directory is canonical and locked, and options.executable is set.
Status LaunchCluster(const ClusterConfig& config, const LocalClusterOptions& options);

// Starts the processes of `config` that are not running, without waiting. REQUIRES: as above.
Status StartClusterProcesses(const ClusterConfig& config, const LocalClusterOptions& options);

// Returns the path under which the cluster last ran, by its control state, or options.directory if
// that has no node. Leaves the coordinators running. REQUIRES: as above, and no node is running.
Result<std::filesystem::path> ReadLastDirectory(ClusterConfig config,
                                                const LocalClusterOptions& options);

CoordinatorAccess GetCoordinatorAccess(const std::filesystem::path& cluster_directory,
                                       const ClusterConfig& config);

// Stops the processes with these names, and then does as LaunchCluster. REQUIRES: as above.
Status RestartClusterProcesses(const ClusterConfig& config, const LocalClusterOptions& options,
                               const std::set<std::string>& names);

// RunRollingRestart with one step per host. It needs no lock.
Status RestartClusterHosts(const ClusterConfig& config, const LocalClusterOptions& options,
                           const RestartOptions& restart_options,
                           const std::function<Status(const RestartStep&)>& restart_host);

}  // namespace buftree
