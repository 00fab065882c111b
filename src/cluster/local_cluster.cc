#include "cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <format>
#include <random>
#include <ranges>
#include <system_error>

#include "cluster/cluster_config.h"
#include "cluster/cluster_launcher.h"
#include "cluster/control_recovery.h"
#include "cluster/local_process.h"
#include "os/files.h"
#include "security/credential_issuer.h"

namespace buftree {
namespace {

Result<std::filesystem::path> MakeCanonical(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(directory, error);
  if (!error) path = std::filesystem::weakly_canonical(path, error);
  if (error) return Status::Invalid("--dir '", directory.string(), "': ", error.message());
  return path.has_filename() ? path : path.parent_path();
}

Result<LocalClusterOptions> ResolvePaths(LocalClusterOptions options) {
  ARROW_ASSIGN_OR_RAISE(options.directory, MakeCanonical(options.directory));
  if (options.executable.empty()) {
    ARROW_ASSIGN_OR_RAISE(options.executable, GetOwnExecutable());
  }
  return options;
}

Result<LocalClusterOptions> ResolveExistingCluster(const std::filesystem::path& directory,
                                                   Duration start_timeout) {
  ARROW_ASSIGN_OR_RAISE(LocalClusterOptions resolved,
                        ResolvePaths({.directory = directory, .start_timeout = start_timeout}));
  if (PathExists(resolved.directory / kClusterConfigFileName)) return resolved;
  return Status::Invalid(directory.string(), " holds no cluster");
}

// Serializes the `cluster` commands on one directory.
Result<Descriptor> LockCluster(const std::filesystem::path& directory) {
  return LockFile(directory / "cluster.lock", /*is_blocking=*/true);
}

// A copy of a cluster has the original's identity in etcd, although their logs diverge. This file
// has the same random contents in the copy's directory and in those of its coordinators.
constexpr char kCopyIdFileName[] = "COPY_ID";

std::filesystem::path GetCoordinatorDirectory(const std::filesystem::path& directory, uint32_t id) {
  return directory / LocalProcess{"coordinator", id}.GetName();
}

Status WriteCopyId(const std::filesystem::path& directory, const ClusterConfig& config) {
  std::random_device device;
  const std::string copy_id = std::format("{:08x}{:08x}\n", device(), device());
  for (uint32_t id = 0; id < config.coordinators.size(); ++id) {
    const std::filesystem::path path = GetCoordinatorDirectory(directory, id);
    if (PathExists(path)) ARROW_RETURN_NOT_OK(ReplaceFile(path / kCopyIdFileName, copy_id));
  }
  return ReplaceFile(directory / kCopyIdFileName, copy_id);
}

Status CheckCopyIds(const std::filesystem::path& directory, const ClusterConfig& config) {
  const std::string copy_id = ReadWholeFile(directory / kCopyIdFileName).ValueOr("");
  for (uint32_t id = 0; id < config.coordinators.size(); ++id) {
    const std::filesystem::path path = GetCoordinatorDirectory(directory, id);
    if (ReadWholeFile(path / kCopyIdFileName).ValueOr(copy_id) == copy_id) continue;
    return Status::Invalid(path.string(),
                           " belongs to a copy of this cluster; put the right directory back, or "
                           "move it aside to have it rebuilt");
  }
  return Status::OK();
}

Result<ClusterConfig> PlanCluster(const LocalClusterOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto stored, ReadClusterConfig(options.directory));
  if (!stored && PathExists(options.directory / "coordinator0")) {
    return Status::Invalid(options.directory.string(), " has data directories but no ",
                           kClusterConfigFileName);
  }
  if (stored && !IsMovedOrCopied(options.directory)) {
    ARROW_RETURN_NOT_OK(CheckCopyIds(options.directory, *stored));
  }
  return ApplyClusterOptions(stored, options);
}

// Also answers for a cluster of version 0.2.0 or older, whose coordinators it then starts.
Result<bool> HasRunUnderAnotherPath(const LocalClusterOptions& options,
                                    const ClusterConfig& config) {
  if (!LacksRecordedPath(options.directory)) return IsMovedOrCopied(options.directory);
  ARROW_ASSIGN_OR_RAISE(const ProcessHandles running, FindRunningProcesses(options.directory));
  if (std::ranges::any_of(running,
                          [](const auto& entry) { return entry.first.starts_with("node"); })) {
    return false;
  }
  ARROW_ASSIGN_OR_RAISE(const std::filesystem::path last_directory,
                        ReadLastDirectory(config, options));
  std::error_code ignored_error;
  return !std::filesystem::equivalent(options.directory, last_directory, ignored_error);
}

// Assigns the missing ports, and records `config` for the processes that are about to start.
Status StoreClusterConfig(const LocalClusterOptions& options, ClusterConfig& config) {
  const std::filesystem::path& directory = options.directory;
  ARROW_ASSIGN_OR_RAISE(const bool has_other_path, HasRunUnderAnotherPath(options, config));
  // Otherwise the clients of a copy or its original would reach whichever cluster is running.
  if (has_other_path) {
    for (ProcessConfig& gateway : config.gateways) gateway.port = 0;
    ARROW_RETURN_NOT_OK(WriteCopyId(directory, config));
  }
  ARROW_RETURN_NOT_OK(AssignPorts(config));
  return WriteClusterConfig(directory, config);
}

// Returns whether `directory` has nodes, and nothing shows that it is running. Their locks show
// that also to a client that cannot see their processes, as in a container.
Result<bool> IsStopped(const std::filesystem::path& directory) {
  if (!PathExists(directory / "node0")) return false;
  for (int index = 0; PathExists(directory / std::format("node{}", index)); ++index) {
    const auto lock = OpenDescriptor(directory / std::format("node{}/LOCK", index), O_RDONLY);
    if (lock.ok() && flock(lock->get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
      return false;
    }
  }
  ARROW_ASSIGN_OR_RAISE(const ProcessHandles running, FindRunningProcesses(directory));
  return std::ranges::none_of(running,
                              [](const auto& entry) { return entry.first.starts_with("gateway"); });
}

Status CreateCredentials(const std::filesystem::path& directory) {
  ARROW_ASSIGN_OR_RAISE(const auto handles, FindRunningProcesses(directory));
  if (!handles.empty()) {
    return Status::Invalid("the cluster is running without TLS; stop it before adding --secure");
  }
  return IssueCredentials({.directory = GetCredentialsDirectory(directory)}).status();
}

}  // namespace

Result<std::vector<std::string>> StartLocalCluster(const LocalClusterOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const LocalClusterOptions resolved, ResolvePaths(options));
  // Invalid options must not leave a new directory behind.
  if (!PathExists(resolved.directory)) {
    ARROW_RETURN_NOT_OK(ApplyClusterOptions(std::nullopt, resolved));
    ARROW_RETURN_NOT_OK(CreateDirectory(resolved.directory));
  }
  ARROW_ASSIGN_OR_RAISE(const Descriptor lock, LockCluster(resolved.directory));
  ARROW_ASSIGN_OR_RAISE(ClusterConfig config, PlanCluster(resolved));
  if (options.is_secure && !IsSecureCluster(resolved.directory)) {
    ARROW_RETURN_NOT_OK(CreateCredentials(resolved.directory));
  }
  if (!PathExists(resolved.directory / kClusterConfigFileName)) {
    ARROW_RETURN_NOT_OK(ReplaceFile(resolved.directory / kInitMarkerFileName, ""));
  }
  ARROW_RETURN_NOT_OK(StoreClusterConfig(resolved, config));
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
  return StopProcesses(handles);
}

Status InitializeLocalCluster(const std::filesystem::path& directory, Duration timeout) {
  ARROW_ASSIGN_OR_RAISE(const auto resolved, ResolveExistingCluster(directory, timeout));
  ARROW_ASSIGN_OR_RAISE(const Descriptor lock, LockCluster(resolved.directory));
  ARROW_ASSIGN_OR_RAISE(ClusterConfig config, PlanCluster(resolved));
  ARROW_RETURN_NOT_OK(StoreClusterConfig(resolved, config));
  ARROW_RETURN_NOT_OK(StartClusterProcesses(config, resolved));
  ARROW_RETURN_NOT_OK(InitializeCluster(GetCoordinatorAccess(resolved.directory, config),
                                        /*are_nodes_stopped=*/false, timeout));
  return LaunchCluster(config, resolved);
}

Status RecoverLocalCluster(const std::filesystem::path& directory, const RecoverOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto resolved, ResolveExistingCluster(directory, options.timeout));
  ARROW_ASSIGN_OR_RAISE(const Descriptor lock, LockCluster(resolved.directory));
  ARROW_ASSIGN_OR_RAISE(ClusterConfig config, PlanCluster(resolved));
  ARROW_RETURN_NOT_OK(StoreClusterConfig(resolved, config));
  ARROW_RETURN_NOT_OK(StartClusterProcesses(config, resolved));
  ARROW_RETURN_NOT_OK(RecoverControlLog(GetCoordinatorAccess(resolved.directory, config), options));
  // Those that had a control state exit now, and no service manager starts them again.
  ARROW_ASSIGN_OR_RAISE(ProcessHandles handles, FindRunningProcesses(resolved.directory));
  std::erase_if(handles, [](const auto& entry) { return entry.first.starts_with("coordinator"); });
  ARROW_RETURN_NOT_OK(StopProcesses(handles));
  return LaunchCluster(config, resolved);
}

Status RestartLocalCluster(const std::filesystem::path& directory, const RestartOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto resolved, ResolveExistingCluster(directory, options.timeout));
  // Two restarts at once could stop two hosts. The cluster's lock is not held during a wait for
  // health, which may need `cluster start`.
  ARROW_ASSIGN_OR_RAISE(const Descriptor restart_lock,
                        LockFile(resolved.directory / "restart.lock", /*is_blocking=*/true));
  ARROW_ASSIGN_OR_RAISE(const ClusterConfig config, PlanCluster(resolved));
  return RestartClusterHosts(config, resolved, options, [&](const RestartStep& step) -> Status {
    ARROW_ASSIGN_OR_RAISE(const Descriptor lock, LockCluster(resolved.directory));
    ARROW_ASSIGN_OR_RAISE(const ClusterConfig current_config, PlanCluster(resolved));
    return RestartClusterProcesses(current_config, resolved, step.process_names);
  });
}

Status RetireLocalNodes(const std::string& cluster, const std::vector<uint32_t>& node_ids) {
  if (!PathExists(std::filesystem::path(cluster) / kClusterConfigFileName)) return Status::OK();
  ARROW_ASSIGN_OR_RAISE(const std::filesystem::path directory, MakeCanonical(cluster));
  ARROW_ASSIGN_OR_RAISE(const Descriptor lock, LockCluster(directory));
  ARROW_ASSIGN_OR_RAISE(ClusterConfig config, PlanCluster({.directory = directory}));
  ARROW_ASSIGN_OR_RAISE(ProcessHandles running, FindRunningProcesses(directory));
  ProcessHandles retired;
  for (const uint32_t id : node_ids) {
    // Any other node was started by hand.
    if (id < config.nodes.size()) config.nodes[id].is_removed = true;
    retired.insert(running.extract(LocalProcess{"node", id}.GetName()));
  }
  ARROW_RETURN_NOT_OK(WriteClusterConfig(directory, config));
  return StopProcesses(retired);
}

Result<std::vector<std::string>> ResolveGatewayAddresses(const std::string& cluster) {
  if (cluster.empty()) {
    return Status::Invalid(
        "no cluster is named; pass --cluster or set BUFTREE_CLUSTER to a local cluster's directory "
        "or to gateway addresses separated by commas");
  }
  ARROW_ASSIGN_OR_RAISE(const auto config, ReadClusterConfig(cluster));
  if (const auto original = FindOriginalDirectory(cluster)) {
    return Status::Invalid("--cluster '", cluster, "' is a copy of '", original->string(),
                           "' and has its gateway addresses; `cluster start` gives it its own");
  }
  if (LacksRecordedPath(cluster)) {
    ARROW_ASSIGN_OR_RAISE(const auto copy, FindRunningCopy(cluster));
    if (copy) {
      return Status::Invalid("--cluster '", cluster, "' is not running, and its gateway addresses ",
                             "would reach its copy or original in '", copy->string(), "'");
    }
    ARROW_ASSIGN_OR_RAISE(const bool is_stopped, IsStopped(cluster));
    if (is_stopped) {
      return Status::Invalid("--cluster '", cluster,
                             "' has no running node that this user can detect, and its gateway "
                             "addresses could reach a copy or original; run `cluster start` on it");
    }
  }
  if (config) return GetFlightAddresses(*config);
  auto addresses = cluster | std::views::split(',') | std::ranges::to<std::vector<std::string>>();
  for (const std::string& address : addresses) {
    if (!address.contains('/') && HostPort::Parse(address).ok()) continue;
    return Status::Invalid("--cluster '", cluster, "' is neither a directory with a ",
                           kClusterConfigFileName, " nor host:port addresses separated by commas");
  }
  return addresses;
}

Status CheckGatewayAddresses(const std::string& cluster,
                             const std::vector<std::string>& addresses) {
  ARROW_ASSIGN_OR_RAISE(const auto current_addresses, ResolveGatewayAddresses(cluster));
  if (addresses.empty() || std::ranges::contains(current_addresses, addresses.front()))
    return Status::OK();
  return Status::Invalid("--cluster '", cluster, "' has new gateway addresses; repeat the command");
}

Result<std::optional<ClientCredentials>> ResolveCredentials(
    const std::string& cluster, const std::filesystem::path& credentials_directory) {
  if (!credentials_directory.empty()) return ClientCredentials::Load(credentials_directory);
  if (!IsSecureCluster(cluster)) return std::nullopt;
  return ClientCredentials::Load(
      GetClientDirectory(GetCredentialsDirectory(cluster), kDefaultWriterName));
}

}  // namespace buftree
