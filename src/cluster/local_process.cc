#include "cluster/local_process.h"

#include <algorithm>
#include <csignal>
#include <deque>
#include <format>
#include <fstream>

#include <fmt/ranges.h>

#include "etcd/etcd_command.h"
#include "os/machine.h"
#include "os/process_list.h"
#include "security/credential_issuer.h"

namespace buftree {
namespace {

constexpr std::string_view kDirectoryOption = "--dir=";
// A process that ignores SIGTERM for this long is killed, which loses nothing.
constexpr std::chrono::seconds kStopTimeout(10);
constexpr size_t kQuotedLineCount = 12;
constexpr std::streamoff kQuotedBytes = 4096;

void AppendOptions(const std::map<std::string, std::string>& options, LocalProcess& process) {
  for (const auto& [name, value] : options) process.arguments.push_back(name + "=" + value);
}

// Returns the --dir of the process with these arguments, if it belongs to any local cluster.
std::optional<std::filesystem::path> ParseDataDirectory(const std::vector<std::string>& arguments) {
  if (arguments.size() < 2 || !arguments[1].starts_with(kDirectoryOption)) return std::nullopt;
  const std::string& role = arguments[0];
  if (role != "coordinator" && role != "node" && role != "gateway") return std::nullopt;
  std::filesystem::path data_directory = arguments[1].substr(kDirectoryOption.size());
  if (!data_directory.filename().string().starts_with(role)) return std::nullopt;
  return data_directory;
}

// Returns the name of the process with these arguments, if it belongs to the cluster.
std::optional<std::string> ParseProcessName(const std::filesystem::path& directory,
                                            const std::vector<std::string>& arguments) {
  const auto data_directory = ParseDataDirectory(arguments);
  if (!data_directory || data_directory->parent_path() != directory) return std::nullopt;
  return data_directory->filename().string();
}

}  // namespace

std::vector<LocalProcess> ListLocalProcesses(const std::filesystem::path& directory,
                                             const ClusterConfig& config) {
  std::string coordinators;
  for (const HostPort& address : GetCoordinatorAddresses(config)) {
    coordinators += (coordinators.empty() ? "" : ",") + address.ToString();
  }
  std::vector<LocalProcess> processes;
  const auto add_process = [&](const std::string& role, uint32_t id, const ProcessConfig& stored,
                               int port_count) -> LocalProcess& {
    LocalProcess& process = processes.emplace_back(role, id, stored.port, port_count);
    process.host = std::format("host{}", stored.host_index);
    process.arguments = {
        role,
        std::format("{}{}", kDirectoryOption, (directory / process.GetName()).string()),
        std::format("--id={}", id),
        "--host=" + process.host,
        std::format("--memory={}", config.memory_bytes),
        "--listen=" + GetLoopbackAddress(stored.port).ToString(),
        "--coordinators=" + coordinators,
    };
    if (IsSecureCluster(directory)) {
      process.arguments.push_back(
          "--credentials=" +
          GetHostDirectory(GetCredentialsDirectory(directory), kDefaultHostName).string());
    }
    return process;
  };

  for (uint32_t id = 0; id < config.coordinators.size(); ++id) {
    LocalProcess& process =
        add_process("coordinator", id, config.coordinators[id], kCoordinatorPortCount);
    process.arguments.push_back(std::format("--replication-factor={}", config.replication_factor));
    process.arguments.push_back(std::format("--group-size={}", config.group_size));
    AppendOptions(config.coordinator_options, process);
  }
  for (uint32_t id = 0; id < config.nodes.size(); ++id) {
    if (config.nodes[id].is_removed) continue;
    AppendOptions(config.node_options, add_process("node", id, config.nodes[id], 1));
  }
  const std::vector<std::string> flight_addresses = GetFlightAddresses(config);
  for (uint32_t id = 0; id < config.gateways.size(); ++id) {
    add_process("gateway", id, config.gateways[id], kGatewayPortCount)
        .arguments.push_back("--flight-listen=" + flight_addresses[id]);
  }
  return processes;
}

Result<ProcessHandles> FindRunningProcesses(const std::filesystem::path& directory) {
  const auto parse_name = std::bind_front(ParseProcessName, directory);
  RaiseOpenFileLimit();
  const auto has_name = [&](const auto& arguments) { return parse_name(arguments).has_value(); };
  ARROW_ASSIGN_OR_RAISE(auto processes, FindProcesses(has_name));
  ProcessHandles handles;
  for (RunningProcess& process : processes) {
    handles.emplace(*parse_name(process.arguments), std::move(process.handle));
  }
  return handles;
}

Result<std::optional<std::filesystem::path>> FindRunningCopy(
    const std::filesystem::path& directory) {
  const auto has_same_gateways = [&](const auto& arguments) {
    const auto data_directory = ParseDataDirectory(arguments);
    return data_directory && HaveSameGateways(directory, data_directory->parent_path());
  };
  RaiseOpenFileLimit();
  ARROW_ASSIGN_OR_RAISE(const auto processes, FindProcesses(has_same_gateways));
  std::optional<std::filesystem::path> copy;
  for (const RunningProcess& process : processes) {
    const std::filesystem::path owner = ParseDataDirectory(process.arguments)->parent_path();
    std::error_code ignored_error;
    if (!std::filesystem::equivalent(directory, owner, ignored_error)) {
      copy = owner;
    } else if (process.arguments[0] == "gateway") {
      return std::nullopt;
    }
  }
  return copy;
}

Result<ProcessHandle> SpawnProcess(const std::filesystem::path& directory,
                                   const LocalProcess& process, SpawnOptions options) {
  options.arguments = process.arguments;
  options.log_path = GetLogPath(directory, process);
  ARROW_RETURN_NOT_OK(CreateDirectory(options.log_path.parent_path()));
  return ProcessHandle::Spawn(options);
}

Status StopProcesses(const ProcessHandles& handles) {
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

std::filesystem::path GetLogPath(const std::filesystem::path& directory,
                                 const LocalProcess& process) {
  return directory / "logs" / (process.GetName() + ".log");
}

std::string QuoteLog(const std::filesystem::path& directory, const LocalProcess& process) {
  const std::filesystem::path path = GetLogPath(directory, process);
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kQuotedBytes));
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > kQuotedLineCount) lines.pop_front();
  }
  return fmt::format("\n{} ends with:\n  {}", path.string(), fmt::join(lines, "\n  "));
}

}  // namespace buftree
