#include "cluster/local_cluster.h"

#include <csignal>
#include <ranges>
#include <system_error>

#include "cluster/cluster_config.h"
#include "cluster/cluster_launcher.h"
#include "cluster/local_process.h"
#include "os/files.h"

namespace buftree {
namespace {

// A process that ignores SIGTERM for this long is killed, which loses nothing.
constexpr std::chrono::seconds kStopTimeout(10);

Result<std::filesystem::path> MakeCanonical(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(directory, error);
  if (!error) path = std::filesystem::weakly_canonical(path, error);
  if (error) return Status::Invalid("--dir '", directory.string(), "': ", error.message());
  return path.has_filename() ? path : path.parent_path();
}

// Serializes the `cluster start` and `cluster stop` calls on one directory.
Result<Descriptor> LockCluster(const std::filesystem::path& directory) {
  return LockFile(directory / "cluster.lock", /*is_blocking=*/true);
}

Result<ClusterConfig> PlanCluster(const LocalClusterOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto stored, ReadClusterConfig(options.directory));
  if (!stored && PathExists(options.directory / "coordinator0")) {
    return Status::Invalid(options.directory.string(), " has data directories but no ",
                           kClusterConfigFileName);
  }
  return ApplyClusterOptions(stored, options);
}

}  // namespace

Result<std::vector<std::string>> StartLocalCluster(const LocalClusterOptions& options) {
  LocalClusterOptions resolved = options;
  ARROW_ASSIGN_OR_RAISE(resolved.directory, MakeCanonical(options.directory));
  if (resolved.executable.empty()) {
    ARROW_ASSIGN_OR_RAISE(resolved.executable, GetOwnExecutable());
  }
  // Invalid options must not leave a new directory behind.
  if (!PathExists(resolved.directory)) {
    ARROW_RETURN_NOT_OK(ApplyClusterOptions(std::nullopt, resolved));
    ARROW_RETURN_NOT_OK(CreateDirectory(resolved.directory));
  }
  ARROW_ASSIGN_OR_RAISE(const Descriptor lock, LockCluster(resolved.directory));
  ARROW_ASSIGN_OR_RAISE(ClusterConfig config, PlanCluster(resolved));
  ARROW_RETURN_NOT_OK(AssignPorts(config));
  ARROW_RETURN_NOT_OK(WriteClusterConfig(resolved.directory, config));
  ARROW_RETURN_NOT_OK(LaunchCluster(config, resolved));
  return GetFlightAddresses(config);
}

Status StopLocalCluster(const std::filesystem::path& directory) {
  ARROW_ASSIGN_OR_RAISE(const std::filesystem::path canonical, MakeCanonical(directory));
  const bool has_config = PathExists(canonical / kClusterConfigFileName);
  Descriptor lock;
  if (has_config) {
    ARROW_ASSIGN_OR_RAISE(lock, LockCluster(canonical));
  }
  // This also finds the processes of a cluster whose directory was deleted.
  ARROW_ASSIGN_OR_RAISE(const auto handles, FindRunningProcesses(canonical));
  if (!has_config && handles.empty()) {
    return Status::Invalid(directory.string(), " holds no cluster");
  }
  // Coordinators are first by name, so they do not react to the others' exits.
  for (const auto& [name, handle] : handles) {
    handle.SendSignal(SIGTERM);
    handle.SendSignal(SIGCONT);
  }
  const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
  for (const auto& [name, handle] : handles) {
    const auto remaining = std::chrono::ceil<Duration>(deadline - std::chrono::steady_clock::now());
    if (handle.WaitForExit(remaining)) continue;
    handle.SendSignal(SIGKILL);
    if (!handle.WaitForExit(kStopTimeout)) {
      return Status::IOError("cannot stop ", name, " with pid ", handle.pid());
    }
  }
  return Status::OK();
}

Result<std::vector<std::string>> ResolveGatewayAddresses(const std::string& cluster) {
  if (cluster.empty()) {
    return Status::Invalid("no cluster is named: give --cluster or set BUFTREE_CLUSTER");
  }
  ARROW_ASSIGN_OR_RAISE(const auto config, ReadClusterConfig(cluster));
  if (config) return GetFlightAddresses(*config);
  auto addresses = cluster | std::views::split(',') | std::ranges::to<std::vector<std::string>>();
  for (const std::string& address : addresses) {
    if (!address.contains('/') && HostPort::Parse(address).ok()) continue;
    return Status::Invalid("--cluster '", cluster, "' is neither a directory with a ",
                           kClusterConfigFileName, " nor host:port addresses separated by commas");
  }
  return addresses;
}

}  // namespace buftree
