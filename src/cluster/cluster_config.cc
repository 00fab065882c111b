#include "cluster/cluster_config.h"

#include <algorithm>
#include <format>
#include <set>

#include <nlohmann/json.hpp>

#include "cluster/tuning_options.h"
#include "etcd/etcd_command.h"
#include "os/files.h"
#include "os/port_allocator.h"

namespace buftree {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProcessConfig, host_index, port, is_removed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterConfig, host_count, replication_factor, group_size,
                                   memory_bytes, node_options, coordinator_options, coordinators,
                                   nodes, gateways)

namespace {

constexpr int kConfigVersion = 1;
constexpr uint32_t kMaxProcessCount = 1000;
constexpr uint32_t kMaxDefaultHostCount = 4;
constexpr uint32_t kNodesPerGateway = 4;
constexpr uint32_t kMinDefaultGatewayCount = 2;

// Returns null if the field or the file is missing.
nlohmann::json ReadConfigField(const std::filesystem::path& directory, const char* name) {
  const std::string text = ReadWholeFile(directory / kClusterConfigFileName).ValueOr("");
  const auto document = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  return document.contains(name) ? document.at(name) : nlohmann::json();
}

ClusterConfig MakeDefaultConfig(uint32_t node_count, const LocalClusterOptions& options) {
  const uint32_t replication_factor =
      options.replication_factor.value_or(CoordinatorOptions().replication_factor);
  ClusterConfig config{
      .host_count = std::max(std::min(node_count, kMaxDefaultHostCount), replication_factor),
      .replication_factor = replication_factor,
      .group_size = options.group_size.value_or(GetDefaultGroupSize(node_count)),
      .memory_bytes = ProcessOptions().memory_bytes,
  };
  // Even with fewer hosts, no two coordinators share one.
  for (uint32_t id = 0; id < options.coordinator_count; ++id) config.coordinators.push_back({id});
  return config;
}

Status CheckUnchanged(std::string_view name, uint32_t stored, std::optional<uint32_t> given) {
  if (given.value_or(stored) == stored) return Status::OK();
  return Status::Invalid(name, " is ", *given, ", but the cluster was created with ", stored);
}

Status AddProcesses(std::string_view name, std::vector<ProcessConfig>& processes, size_t count,
                    uint32_t host_count) {
  if (count < 1 || count > kMaxProcessCount) {
    return Status::Invalid(name, " is ", count, ", but must be from 1 to ", kMaxProcessCount);
  }
  if (count < processes.size()) {
    return Status::Invalid(name, " is ", count, ", but the cluster already has ", processes.size());
  }
  for (uint32_t id = processes.size(); id < count; ++id) processes.push_back({id % host_count});
  return Status::OK();
}

Status CheckHostCount(const ClusterConfig& config) {
  std::set<uint32_t> host_indexes;
  for (const ProcessConfig& node : config.nodes) host_indexes.insert(node.host_index);
  if (host_indexes.size() >= config.replication_factor) return Status::OK();
  return Status::Invalid("--replication-factor ", config.replication_factor,
                         " needs nodes on that many hosts, but --nodes is ", config.nodes.size(),
                         " and --hosts is ", config.host_count);
}

std::vector<std::string> GetNodeArguments(const LocalClusterOptions& options) {
  std::vector<std::string> arguments;
  if (options.disk_bytes_per_second) {
    arguments.push_back(std::format("--disk-bandwidth={}", *options.disk_bytes_per_second));
  }
  if (options.disk_requests_per_second) {
    arguments.push_back(std::format("--disk-iops={}", *options.disk_requests_per_second));
  }
  if (options.result_deadline) {
    arguments.push_back(std::format("--result-deadline={}us", options.result_deadline->count()));
  }
  // The last occurrence of an option applies.
  arguments.append_range(options.node_arguments);
  return arguments;
}

// Validates first, because a stored invalid option would fail every later start.
template <typename Options>
Status MergeArguments(const std::vector<std::string>& arguments,
                      void (*add_options)(CLI::App&, Options&),
                      std::map<std::string, std::string>& stored) {
  for (const std::string& argument : arguments) {
    const size_t equals_index = argument.find('=');
    if (equals_index == std::string::npos) {
      return Status::Invalid("'", argument, "' is not of the form --name=value");
    }
    ARROW_RETURN_NOT_OK(ValidateArgument(argument, add_options));
    stored[argument.substr(0, equals_index)] = argument.substr(equals_index + 1);
  }
  return Status::OK();
}

Status AssignRolePorts(std::vector<ProcessConfig>& processes, int port_count) {
  for (ProcessConfig& process : processes) {
    if (process.port != 0) continue;
    ARROW_ASSIGN_OR_RAISE(process.port, AllocateLoopbackPorts(port_count));
  }
  return Status::OK();
}

}  // namespace

std::filesystem::path GetCredentialsDirectory(const std::filesystem::path& directory) {
  return directory / "credentials";
}

bool IsSecureCluster(const std::filesystem::path& directory) {
  return PathExists(GetCredentialsDirectory(directory) / kTokenListFileName);
}

HostPort GetLoopbackAddress(uint16_t port) { return {"127.0.0.1", port}; }

std::vector<HostPort> GetCoordinatorAddresses(const ClusterConfig& config) {
  std::vector<HostPort> addresses;
  addresses.reserve(config.coordinators.size());
  for (const ProcessConfig& coordinator : config.coordinators) {
    addresses.push_back(GetLoopbackAddress(coordinator.port));
  }
  return addresses;
}

std::vector<std::string> GetFlightAddresses(const ClusterConfig& config) {
  std::vector<std::string> addresses;
  addresses.reserve(config.gateways.size());
  for (const ProcessConfig& gateway : config.gateways) {
    addresses.push_back(GetLoopbackAddress(gateway.port + 1).ToString());
  }
  return addresses;
}

Result<std::optional<ClusterConfig>> ReadClusterConfig(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kClusterConfigFileName;
  if (!PathExists(path)) return std::nullopt;
  ARROW_ASSIGN_OR_RAISE(const std::string text, ReadWholeFile(path));
  try {
    const auto document = nlohmann::json::parse(text);
    if (document.at("version") != kConfigVersion) {
      return MakeCorruption(path.string(), " has version ", document.at("version").dump(),
                            ", expected ", kConfigVersion);
    }
    return document.at("config").get<ClusterConfig>();
  } catch (const nlohmann::json::exception& error) {
    return MakeCorruption(path.string(), " is damaged: ", error.what());
  }
}

bool LacksRecordedPath(const std::filesystem::path& directory) {
  return PathExists(directory / kClusterConfigFileName) &&
         !ReadConfigField(directory, "directory").is_string();
}

bool IsMovedOrCopied(const std::filesystem::path& directory) {
  const nlohmann::json recorded = ReadConfigField(directory, "directory");
  std::error_code ignored_error;
  return recorded.is_string() &&
         !std::filesystem::equivalent(directory, recorded.get<std::string>(), ignored_error);
}

bool HaveSameGateways(const std::filesystem::path& directory, const std::filesystem::path& other) {
  const nlohmann::json addresses = ReadConfigField(directory, "gateways");
  return !addresses.is_null() && addresses == ReadConfigField(other, "gateways");
}

std::optional<std::filesystem::path> FindOriginalDirectory(const std::filesystem::path& directory) {
  if (!IsMovedOrCopied(directory)) return std::nullopt;
  const std::filesystem::path original = ReadConfigField(directory, "directory").get<std::string>();
  if (!HaveSameGateways(directory, original)) return std::nullopt;
  return original;
}

Status WriteClusterConfig(const std::filesystem::path& directory, const ClusterConfig& config) {
  // Clients in other languages read "directory" and "gateways".
  const nlohmann::json document = {{"version", kConfigVersion},
                                   {"directory", directory.string()},
                                   {"gateways", GetFlightAddresses(config)},
                                   {"config", config}};
  return ReplaceFile(directory / kClusterConfigFileName,
                     document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

Result<ClusterConfig> ApplyClusterOptions(const std::optional<ClusterConfig>& stored,
                                          const LocalClusterOptions& options) {
  if (!stored && !options.node_count) {
    return Status::Invalid("--nodes is required, because ", options.directory.string(),
                           " holds no cluster");
  }
  ClusterConfig config = stored ? *stored : MakeDefaultConfig(*options.node_count, options);
  ARROW_RETURN_NOT_OK(CheckUnchanged("--replication-factor", config.replication_factor,
                                     options.replication_factor));
  ARROW_RETURN_NOT_OK(CheckUnchanged("--group-size", config.group_size, options.group_size));
  ARROW_RETURN_NOT_OK(ValidateReplication(config.replication_factor, config.group_size));
  config.memory_bytes = options.memory_bytes.value_or(config.memory_bytes);
  ARROW_RETURN_NOT_OK(ValidateMemory(config.memory_bytes));

  config.host_count = options.host_count.value_or(config.host_count);
  if (config.host_count < config.replication_factor) {
    return Status::Invalid("--hosts is ", config.host_count,
                           ", but must be at least --replication-factor, which is ",
                           config.replication_factor);
  }
  const uint32_t node_count = options.node_count.value_or(config.nodes.size());
  const uint32_t default_gateway_count =
      stored ? config.gateways.size()
             : std::max((node_count + kNodesPerGateway - 1) / kNodesPerGateway,
                        kMinDefaultGatewayCount);
  ARROW_RETURN_NOT_OK(AddProcesses("--nodes", config.nodes, node_count, config.host_count));
  ARROW_RETURN_NOT_OK(AddProcesses("--gateways", config.gateways,
                                   options.gateway_count.value_or(default_gateway_count),
                                   config.host_count));
  ARROW_RETURN_NOT_OK(CheckHostCount(config));

  ARROW_RETURN_NOT_OK(
      MergeArguments(GetNodeArguments(options), AddNodeTuningOptions, config.node_options));
  ARROW_RETURN_NOT_OK(MergeArguments(options.coordinator_arguments, AddCoordinatorTuningOptions,
                                     config.coordinator_options));
  return config;
}

Status AssignPorts(ClusterConfig& config) {
  ARROW_RETURN_NOT_OK(AssignRolePorts(config.coordinators, kCoordinatorPortCount));
  ARROW_RETURN_NOT_OK(AssignRolePorts(config.nodes, 1));
  return AssignRolePorts(config.gateways, kGatewayPortCount);
}

}  // namespace buftree
