#include "cluster/cluster_launcher.h"

#include <algorithm>
#include <ranges>
#include <thread>

#include "client/client.h"
#include "cluster/cluster_health.h"
#include "cluster/local_process.h"
#include "cluster/rolling_restart.h"
#include "console/progress_bar.h"
#include "control/recovery_transitions.h"
#include "etcd/membership.h"
#include "os/files.h"
#include "os/port_allocator.h"
#include "security/credential_issuer.h"

namespace buftree {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval(25);
// A process that was just killed releases its ports within this time.
constexpr std::chrono::seconds kPortTimeout(10);

struct TrackedProcess {
  LocalProcess process;
  std::optional<ProcessHandle> handle;
  bool is_started_here = false;
};

// Why the cluster is not ready, and the process whose log is most likely to explain it.
struct Obstacle {
  std::string reason;
  const LocalProcess* process;
  // Waiting does not remove it.
  bool is_permanent = false;
};

std::filesystem::path FindHostCredentials(const std::filesystem::path& cluster_directory) {
  if (!IsSecureCluster(cluster_directory)) return {};
  return GetHostDirectory(GetCredentialsDirectory(cluster_directory), kDefaultHostName);
}

class ClusterLauncher {
 public:
  ClusterLauncher(const ClusterConfig& config, const LocalClusterOptions& options, Client client,
                  const std::optional<HostCredentials>& credentials)
      : config_(config),
        options_(options),
        client_(std::move(client)),
        supervisors_(GetCoordinatorAddresses(config), {}, credentials) {}

  Status Launch() {
    return LaunchUntil([this] { return FindObstacle(); });
  }

  Result<nlohmann::json> LaunchUntilStatus() {
    Result<nlohmann::json> status;
    ARROW_RETURN_NOT_OK(LaunchUntil([&]() -> std::optional<Obstacle> {
      status = client_.GetStatus();
      if (status.ok()) return std::nullopt;
      return Obstacle{"status: " + status.status().message(), &processes_.front().process};
    }));
    return status;
  }

  Status StartProcesses() {
    ARROW_RETURN_NOT_OK(FindProcesses());
    return StartMissingProcesses();
  }

  Status RestartProcesses(const std::set<std::string>& names) {
    ARROW_ASSIGN_OR_RAISE(auto handles, FindRunningProcesses(options_.directory));
    std::erase_if(handles, [&](const auto& entry) { return !names.contains(entry.first); });
    ARROW_RETURN_NOT_OK(StopProcesses(handles));
    return Launch();
  }

  Status RestartHosts(const RestartOptions& restart_options,
                      const std::function<Status(const RestartStep&)>& restart_host) {
    // By length first, so that host10 follows host9.
    std::map<std::pair<size_t, std::string>, RestartStep> steps;
    for (const LocalProcess& process : ListLocalProcesses(options_.directory, config_)) {
      RestartStep& step = steps[{process.host.size(), process.host}];
      step.name = process.host;
      step.process_names.insert(process.GetName());
    }
    return RunRollingRestart(client_, std::ranges::to<std::vector>(std::views::values(steps)),
                             restart_host, restart_options);
  }

 private:
  Status LaunchUntil(const std::function<std::optional<Obstacle>()>& find_obstacle) {
    const Clock::time_point deadline = Clock::now() + options_.start_timeout;
    ARROW_RETURN_NOT_OK(FindProcesses());
    ProgressBar progress("Starting");
    while (true) {
      ARROW_RETURN_NOT_OK(StartMissingProcesses());
      const std::optional<Obstacle> obstacle = find_obstacle();
      if (!obstacle) return Status::OK();
      if (obstacle->is_permanent) return Status::IOError(obstacle->reason);
      progress.SetProgress(std::nullopt, obstacle->reason);
      if (Clock::now() >= deadline) {
        return Status::IOError("the cluster is not ready after ",
                               std::chrono::duration<double>(options_.start_timeout).count(),
                               " s: ", obstacle->reason,
                               QuoteLog(options_.directory, *obstacle->process));
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  Status FindProcesses() {
    processes_.clear();
    ARROW_ASSIGN_OR_RAISE(auto handles, FindRunningProcesses(options_.directory));
    for (LocalProcess& process : ListLocalProcesses(options_.directory, config_)) {
      const auto found = handles.find(process.GetName());
      TrackedProcess& tracked = processes_.emplace_back(std::move(process));
      if (found != handles.end()) tracked.handle = std::move(found->second);
    }
    return Status::OK();
  }

  // Also replaces a process that was found running but had already been killed.
  Status StartMissingProcesses() {
    for (TrackedProcess& tracked : processes_) {
      if (tracked.handle && !tracked.handle->HasExited()) continue;
      if (needs_init_ && tracked.process.role != "coordinator") continue;
      if (tracked.is_started_here) {
        return Status::IOError(tracked.process.GetName(), " exited while starting",
                               QuoteLog(options_.directory, tracked.process));
      }
      ARROW_ASSIGN_OR_RAISE(tracked.handle, StartProcess(tracked.process));
      tracked.is_started_here = true;
    }
    return Status::OK();
  }

  Result<ProcessHandle> StartProcess(const LocalProcess& process) const {
    const Clock::time_point deadline = Clock::now() + kPortTimeout;
    for (int port = process.port; port < process.port + process.port_count; ++port) {
      while (!IsLoopbackPortFree(port)) {
        if (Clock::now() >= deadline) {
          return Status::IOError("port ", port, " of ", process.GetName(),
                                 " is in use by another process");
        }
        std::this_thread::sleep_for(kPollInterval);
      }
    }
    ARROW_RETURN_NOT_OK(CreateDirectory(options_.directory / process.GetName()));
    return SpawnProcess(
        options_.directory, process,
        {.executable = options_.executable, .dies_with_parent = options_.dies_with_parent});
  }

  Status InitializeNewCluster() {
    const Status status = InitializeCluster(GetCoordinatorAccess(options_.directory, config_),
                                            /*are_nodes_stopped=*/true, /*timeout=*/{});
    // Invalid means that an earlier attempt has succeeded.
    if (!status.IsInvalid()) ARROW_RETURN_NOT_OK(status);
    ARROW_RETURN_NOT_OK(RemovePath(options_.directory / kInitMarkerFileName));
    needs_init_ = false;
    return Status::OK();
  }

  std::optional<Obstacle> FindObstacle() {
    const LocalProcess* coordinator = &processes_.front().process;
    if (needs_init_) {
      const Status status = InitializeNewCluster();
      return Obstacle{status.ok() ? "no node is up" : "init: " + status.message(), coordinator};
    }
    const Status etcd_status = supervisors_.CheckAllVote();
    if (!etcd_status.ok()) return Obstacle{"etcd: " + etcd_status.message(), coordinator};
    const Result<nlohmann::json> status = client_.GetStatus();
    if (!status.ok()) return Obstacle{"status: " + status.status().message(), coordinator};
    if (status->at("is_halted") == true) {
      return Obstacle{MakeHaltedError(status->value("awaits_init", false)).message(), coordinator,
                      /*is_permanent=*/true};
    }

    // The pid distinguishes a process from its predecessor, which may still be listed as up.
    std::map<std::string, int> pids;
    for (const nlohmann::json& entry : status->at("processes")) {
      if (HasProcessStarted(entry)) pids[GetProcessName(entry)] = entry.at("pid");
    }
    for (const TrackedProcess& tracked : processes_) {
      const std::string name = tracked.process.GetName();
      if (pids[name] != tracked.handle->pid() || tracked.handle->HasExited()) {
        return Obstacle{name + " is not up", &tracked.process};
      }
    }
    if (status->at("is_ready") == true) return std::nullopt;
    return Obstacle{SummarizeProblems(*status), coordinator};
  }

  const ClusterConfig& config_;
  const LocalClusterOptions& options_;
  const Client client_;
  SupervisorClient supervisors_;
  std::vector<TrackedProcess> processes_;
  bool needs_init_ = PathExists(options_.directory / kInitMarkerFileName);
};

Status StopGateways(const std::filesystem::path& directory) {
  ARROW_ASSIGN_OR_RAISE(ProcessHandles handles, FindRunningProcesses(directory));
  std::erase_if(handles, [](const auto& entry) { return !entry.first.starts_with("gateway"); });
  return StopProcesses(handles);
}

Status RunLauncher(const ClusterConfig& config, const LocalClusterOptions& options,
                   const std::function<Status(ClusterLauncher&)>& run) {
  constexpr Duration kRequestTimeout = std::chrono::seconds(1);
  std::optional<HostCredentials> host_credentials;
  if (const auto directory = FindHostCredentials(options.directory); !directory.empty()) {
    ARROW_ASSIGN_OR_RAISE(host_credentials, HostCredentials::Load(directory));
  }
  ARROW_ASSIGN_OR_RAISE(const auto credentials, ResolveCredentials(options.directory, {}));
  ARROW_ASSIGN_OR_RAISE(Client client, Client::Connect(GetFlightAddresses(config),
                                                       {.refusal_timeout = kRequestTimeout,
                                                        .retry_timeout = kRequestTimeout,
                                                        .credentials = credentials}));
  ClusterLauncher launcher(config, options, std::move(client), host_credentials);
  return run(launcher);
}

}  // namespace

Status LaunchCluster(const ClusterConfig& config, const LocalClusterOptions& options) {
  return RunLauncher(config, options, &ClusterLauncher::Launch);
}

Status StartClusterProcesses(const ClusterConfig& config, const LocalClusterOptions& options) {
  return RunLauncher(config, options, &ClusterLauncher::StartProcesses);
}

Result<std::filesystem::path> ReadLastDirectory(ClusterConfig config,
                                                const LocalClusterOptions& options) {
  // A node would replace its record. No client knows the gateway's port.
  config.nodes.clear();
  config.gateways.resize(1);
  config.gateways.front().port = 0;
  ARROW_RETURN_NOT_OK(AssignPorts(config));
  ARROW_RETURN_NOT_OK(StopGateways(options.directory));
  std::filesystem::path directory = options.directory;
  const Status status = RunLauncher(config, options, [&](ClusterLauncher& launcher) -> Status {
    ARROW_ASSIGN_OR_RAISE(const nlohmann::json document, launcher.LaunchUntilStatus());
    for (const nlohmann::json& process : document.at("processes")) {
      const std::filesystem::path path = process.value("data_directory", "");
      // Nodes that were started by hand have higher ids.
      if (process.at("role") != "node" || path.filename() != GetProcessName(process)) continue;
      directory = path.parent_path();
      break;
    }
    return Status::OK();
  });
  ARROW_RETURN_NOT_OK(status & StopGateways(options.directory));
  return directory;
}

CoordinatorAccess GetCoordinatorAccess(const std::filesystem::path& cluster_directory,
                                       const ClusterConfig& config) {
  return {GetCoordinatorAddresses(config) | std::views::transform(&HostPort::ToString) |
              std::ranges::to<std::vector>(),
          FindHostCredentials(cluster_directory)};
}

Status RestartClusterProcesses(const ClusterConfig& config, const LocalClusterOptions& options,
                               const std::set<std::string>& names) {
  return RunLauncher(config, options,
                     [&](ClusterLauncher& launcher) { return launcher.RestartProcesses(names); });
}

Status RestartClusterHosts(const ClusterConfig& config, const LocalClusterOptions& options,
                           const RestartOptions& restart_options,
                           const std::function<Status(const RestartStep&)>& restart_host) {
  return RunLauncher(config, options, [&](ClusterLauncher& launcher) {
    return launcher.RestartHosts(restart_options, restart_host);
  });
}

}  // namespace buftree
