#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "os/subprocess.h"

// The processes of a local cluster. In every function, `directory` is the cluster's canonical path.

namespace buftree {

struct LocalProcess {
  // For example "node3". It names the data directory and the log file.
  std::string GetName() const { return role + std::to_string(id); }

  std::string role;
  uint32_t id = 0;
  uint16_t port = 0;
  int port_count = 1;
  std::string host;
  std::vector<std::string> arguments;
};

// By process name.
using ProcessHandles = std::multimap<std::string, ProcessHandle>;

// Returns the coordinators, the nodes and the gateways, in that order.
std::vector<LocalProcess> ListLocalProcesses(const std::filesystem::path& directory,
                                             const ClusterConfig& config);

// Recognizes the cluster's processes by their role and --dir arguments, so no pid file can be
// stale.
Result<ProcessHandles> FindRunningProcesses(const std::filesystem::path& directory);

// Returns another directory with the same gateway addresses from which processes are running,
// unless a gateway of `directory` is running. `directory` need not be canonical.
Result<std::optional<std::filesystem::path>> FindRunningCopy(
    const std::filesystem::path& directory);

// Starts `process` with its log in `directory`, which overrides these fields of `options`.
Result<ProcessHandle> SpawnProcess(const std::filesystem::path& directory,
                                   const LocalProcess& process, SpawnOptions options);

// Returns once all of `handles` have exited.
Status StopProcesses(const ProcessHandles& handles);

std::filesystem::path GetLogPath(const std::filesystem::path& directory,
                                 const LocalProcess& process);

// Returns the path and the last lines of the process's log, for an error message.
std::string QuoteLog(const std::filesystem::path& directory, const LocalProcess& process);

}  // namespace buftree
