#include "deploy/deployment.h"

#include <algorithm>
#include <cctype>
#include <format>
#include <map>
#include <ranges>
#include <set>

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <asio/ip/host_name.hpp>

#include "cluster/tuning_options.h"
#include "console/command.h"
#include "deploy/name_pattern.h"
#include "deploy/toml_table.h"
#include "etcd/etcd_command.h"

namespace buftree {
namespace {

constexpr int64_t kFileVersion = 1;
constexpr size_t kCoordinatorCount = 3;
constexpr int64_t kMaxProcessCount = kMaxPatternNameCount;
constexpr int kMaxPort = 65'535;
constexpr uint64_t kMonitorMemoryBytes = 256 * kMiB;

// Such a name is safe in a path, a unit file and a remote shell's command.
Status CheckName(const TomlTable& table, const std::string& key, const std::string& name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view(".:_-").contains(character);
  };
  if (!name.empty() && !name.starts_with('-') && !name.starts_with('.') &&
      std::ranges::all_of(name, is_allowed)) {
    return Status::OK();
  }
  return table.MakeError(
      key, std::format("has '{}', but a name consists of letters, digits and . : _ -", name));
}

Result<std::string> NormalizePath(const TomlTable& table, const std::string& key,
                                  const std::filesystem::path& path) {
  if (!path.is_absolute()) {
    return table.MakeError(key, std::format("has '{}', which is not absolute", path.string()));
  }
  return (path / "").lexically_normal().parent_path().string();
}

// Returns an empty string if the key is absent and has no default.
Result<std::string> GetPath(TomlTable& table, const std::string& key,
                            const std::string& default_path = "") {
  ARROW_ASSIGN_OR_RAISE(const std::string path, table.GetString(key, default_path));
  return path.empty() ? path : NormalizePath(table, key, path);
}

// Returns the table's unread keys as arguments that the options of `add_options` accept.
template <typename Options>
Result<std::vector<std::string>> ReadTuningArguments(TomlTable& table,
                                                     void (*add_options)(CLI::App&, Options&)) {
  std::vector<std::string> arguments;
  for (const std::string& key : table.ListUnreadKeys()) {
    ARROW_ASSIGN_OR_RAISE(const std::string value, table.GetOptionValue(key));
    arguments.push_back(std::format("--{}={}", key, value));
    const Status status = ValidateArgument(arguments.back(), add_options);
    if (!status.ok()) return table.MakeError(key, "is not valid here: " + status.message());
  }
  return arguments;
}

// The keys that the tables of all roles share.
struct RoleTable {
  TomlTable& table;
  std::string role;
  std::vector<std::string> machine_names;
  int port = 0;
  uint64_t memory_bytes = 0;
  std::set<int64_t> removed_ids;
};

class DeploymentReader {
 public:
  explicit DeploymentReader(TomlTable root) : root_(std::move(root)) {}

  Result<Deployment> Read() && {
    ARROW_RETURN_NOT_OK(ReadSettings());
    ARROW_RETURN_NOT_OK(ReadTables("failure-domains", &DeploymentReader::ReadFailureDomains));
    ARROW_RETURN_NOT_OK(ReadTables("coordinators", &DeploymentReader::ReadCoordinators));
    ARROW_RETURN_NOT_OK(ReadTables("nodes", &DeploymentReader::ReadNodes));
    ARROW_RETURN_NOT_OK(ReadTables("gateways", &DeploymentReader::ReadGateways));
    ARROW_RETURN_NOT_OK(ReadTables("monitors", &DeploymentReader::ReadMonitors));
    ARROW_RETURN_NOT_OK(CompleteCoordinators());
    ARROW_RETURN_NOT_OK(root_.CheckAllKeysRead());
    ARROW_RETURN_NOT_OK(CheckCluster());
    deployment_.coordinator_addresses = coordinator_addresses_;
    deployment_.credentials_pattern = credentials_;
    return std::move(deployment_);
  }

 private:
  Status ReadSettings() {
    ARROW_RETURN_NOT_OK(root_.GetInteger("version", kFileVersion, kFileVersion));
    ARROW_ASSIGN_OR_RAISE(const std::filesystem::path own_executable, GetOwnExecutable());
    ARROW_ASSIGN_OR_RAISE(deployment_.executable, GetPath(root_, "executable", own_executable));
    ARROW_ASSIGN_OR_RAISE(deployment_.user, root_.GetString("user", "buftree"));
    ARROW_RETURN_NOT_OK(CheckName(root_, "user", deployment_.user));
    ARROW_ASSIGN_OR_RAISE(directory_, GetPath(root_, "directory", "/var/lib/buftree"));
    ARROW_ASSIGN_OR_RAISE(listen_host_, root_.GetString("listen", ""));
    ARROW_ASSIGN_OR_RAISE(credentials_, GetPath(root_, "credentials"));
    ARROW_ASSIGN_OR_RAISE(const bool is_insecure, root_.GetFlag("insecure"));
    if (is_insecure != credentials_.empty()) {
      return root_.MakeError("credentials",
                             "or insecure = true is required, and they exclude each other");
    }
    return Status::OK();
  }

  Status ReadTables(const std::string& key, Status (DeploymentReader::*read)(TomlTable&)) {
    ARROW_ASSIGN_OR_RAISE(auto tables, root_.GetTables(key));
    for (TomlTable& table : tables) {
      ARROW_RETURN_NOT_OK((this->*read)(table));
      ARROW_RETURN_NOT_OK(table.CheckAllKeysRead());
    }
    return Status::OK();
  }

  Status ReadFailureDomains(TomlTable& table) {
    for (const std::string& domain : table.ListUnreadKeys()) {
      ARROW_RETURN_NOT_OK(CheckName(table, domain, domain));
      ARROW_ASSIGN_OR_RAISE(const auto machine_names, table.GetNames(domain));
      for (const std::string& name : machine_names) {
        if (failure_domains_.emplace(name, domain).second) continue;
        return table.MakeError(domain, "has " + name + ", which is in " + failure_domains_[name]);
      }
    }
    return Status::OK();
  }

  Result<RoleTable> ReadRoleTable(TomlTable& table, const std::string& role, int default_port) {
    RoleTable result{.table = table, .role = role, .memory_bytes = kMonitorMemoryBytes};
    ARROW_ASSIGN_OR_RAISE(result.machine_names, table.GetNames("machines"));
    for (const std::string& name : result.machine_names) {
      ARROW_RETURN_NOT_OK(CheckName(table, "machines", name));
      // A machine that is left out by mistake could share a rack with the other copy.
      if (!failure_domains_.empty() && !failure_domains_.contains(name)) {
        return table.MakeError("machines", "has " + name + ", which [failure-domains] lacks");
      }
    }
    ARROW_ASSIGN_OR_RAISE(result.port, table.GetInteger("port", 1, kMaxPort, default_port));
    if (role == "monitor") return result;
    ARROW_ASSIGN_OR_RAISE(const std::string memory, table.GetOptionValue("memory"));
    const Result<uint64_t> bytes = ParseByteSize(memory);
    const Status status = bytes.ok() ? ValidateMemory(*bytes) : bytes.status();
    if (!status.ok()) return table.MakeError("memory", "is not valid: " + status.message());
    result.memory_bytes = *bytes;
    return result;
  }

  // The first id is stated, although it follows from the earlier tables, so that a change to one of
  // those cannot renumber these processes.
  Status ReadIds(RoleTable& role, size_t count_per_machine) {
    const int64_t next_id = process_counts_[role.role];
    const int64_t end_id = next_id + std::ssize(role.machine_names) * count_per_machine;
    if (end_id > kMaxProcessCount) {
      return role.table.MakeError("machines", std::format("gives {} {}s, but the limit is {}",
                                                          end_id, role.role, kMaxProcessCount));
    }
    ARROW_ASSIGN_OR_RAISE(const int64_t first_id,
                          role.table.GetInteger("first-id", 0, kMaxProcessCount, 0));
    if (first_id != next_id) {
      return role.table.MakeError(
          "first-id",
          std::format("is {}, but the earlier tables define {} {}s. Change it only if this table "
                      "is new, because running {}s must keep their ids",
                      first_id, next_id, role.role, role.role));
    }
    ARROW_ASSIGN_OR_RAISE(role.removed_ids, role.table.GetIntegerSet("removed-ids"));
    for (const int64_t id : role.removed_ids) {
      if (id >= first_id && id < end_id) continue;
      return role.table.MakeError(
          "removed-ids",
          std::format("has {}, but this table defines {} to {}", id, first_id, end_id - 1));
    }
    return Status::OK();
  }

  Status ReadCoordinators(TomlTable& table) {
    ARROW_ASSIGN_OR_RAISE(const RoleTable role, ReadRoleTable(table, "coordinator", 7000));
    if (role.machine_names.size() != kCoordinatorCount || !coordinator_addresses_.empty()) {
      return table.MakeError("machines", "must name exactly 3 coordinators, in one table");
    }
    std::vector<std::string> etcd_arguments;
    for (const std::string key : {"etcd-endpoints", "etcd-prefix", "etcd-credentials"}) {
      ARROW_ASSIGN_OR_RAISE(const std::string value, table.GetString(key, ""));
      if (!value.empty()) etcd_arguments.push_back(std::format("--{}={}", key, value));
    }
    ARROW_ASSIGN_OR_RAISE(const auto tuning,
                          ReadTuningArguments(table, AddCoordinatorTuningOptions));
    for (const std::string& name : role.machine_names) {
      coordinator_addresses_.push_back(FormatAddress(name, role.port));
    }
    for (const std::string& name : role.machine_names) {
      ARROW_ASSIGN_OR_RAISE(DeployedProcess * process,
                            AddServer(role, name, directory_, role.port, kCoordinatorPortCount));
      process->arguments.append_range(etcd_arguments);
      process->arguments.append_range(tuning);
    }
    return Status::OK();
  }

  Status ReadNodes(TomlTable& table) {
    ARROW_ASSIGN_OR_RAISE(RoleTable role, ReadRoleTable(table, "node", 7100));
    std::vector<std::string> directories = {directory_};
    if (table.Contains("directories")) {
      ARROW_ASSIGN_OR_RAISE(directories, table.GetNames("directories"));
    }
    for (std::string& directory : directories) {
      ARROW_ASSIGN_OR_RAISE(directory, NormalizePath(table, "directories", directory));
    }
    ARROW_RETURN_NOT_OK(ReadIds(role, directories.size()));
    ARROW_ASSIGN_OR_RAISE(const auto tuning, ReadTuningArguments(table, AddNodeTuningOptions));
    for (const std::string& name : role.machine_names) {
      int port = role.port;
      for (const std::string& directory : directories) {
        ARROW_ASSIGN_OR_RAISE(DeployedProcess * process, AddServer(role, name, directory, port++));
        process->arguments.append_range(tuning);
      }
    }
    return Status::OK();
  }

  Status ReadGateways(TomlTable& table) {
    ARROW_ASSIGN_OR_RAISE(RoleTable role, ReadRoleTable(table, "gateway", 7200));
    ARROW_RETURN_NOT_OK(ReadIds(role, 1));
    ARROW_ASSIGN_OR_RAISE(const int port, table.GetInteger("flight-port", 1, kMaxPort, 8815));
    for (const std::string& name : role.machine_names) {
      ARROW_ASSIGN_OR_RAISE(DeployedProcess * process, AddServer(role, name, "", role.port));
      if (process->is_removed) continue;
      ARROW_RETURN_NOT_OK(ReservePorts(table, "flight-port", name, *process, port, 1));
      deployment_.gateway_addresses.push_back(FormatAddress(name, port));
      process->arguments.push_back("--flight-listen=" + FormatListenAddress(name, port));
      process->arguments.push_back("--flight-advertise=" + FormatAddress(name, port));
    }
    return Status::OK();
  }

  Status ReadMonitors(TomlTable& table) {
    ARROW_ASSIGN_OR_RAISE(const RoleTable role, ReadRoleTable(table, "monitor", 9815));
    ARROW_ASSIGN_OR_RAISE(const std::string token_directory, GetPath(table, "client-credentials"));
    if (token_directory.empty() != credentials_.empty()) {
      return table.MakeError("client-credentials", "is required if and only if credentials is set");
    }
    for (const std::string& name : role.machine_names) {
      ARROW_ASSIGN_OR_RAISE(DeployedProcess * process, AddProcess(role, name, "", role.port, 1));
      process->arguments.push_back(
          fmt::format("--cluster={}", fmt::join(deployment_.gateway_addresses, ",")));
      process->arguments.push_back(FormatSecurityArgument("--host-credentials", name));
      if (token_directory.empty()) continue;
      process->arguments.push_back("--credentials=" + SubstituteMachine(token_directory, name));
    }
    return Status::OK();
  }

  // Adds the options that depend on the number of nodes.
  Status CompleteCoordinators() {
    ARROW_ASSIGN_OR_RAISE(replication_factor_,
                          root_.GetInteger("replication-factor", 1, kMaxReplicationFactor,
                                           CoordinatorOptions().replication_factor));
    ARROW_ASSIGN_OR_RAISE(const uint32_t group_size,
                          root_.GetInteger("group-size", 0, kMaxProcessCount,
                                           GetDefaultGroupSize(process_counts_["node"])));
    const Status status = ValidateReplication(replication_factor_, group_size);
    if (!status.ok()) return root_.MakeError("group-size", "is not valid: " + status.message());
    for (Machine& machine : deployment_.machines) {
      for (DeployedProcess& process : machine.processes) {
        if (process.role != "coordinator") continue;
        process.arguments.push_back(std::format("--replication-factor={}", replication_factor_));
        process.arguments.push_back(std::format("--group-size={}", group_size));
      }
    }
    return Status::OK();
  }

  Status CheckCluster() const {
    std::map<std::string, std::set<std::string>> domains_by_role;
    for (const Machine& machine : deployment_.machines) {
      for (const DeployedProcess& process : machine.ListActiveProcesses()) {
        domains_by_role[process.role].insert(process.host);
      }
    }
    const std::map<std::string, size_t> required_counts = {
        {"coordinator", kCoordinatorCount}, {"node", replication_factor_}, {"gateway", 1}};
    for (const auto& [role, required_count] : required_counts) {
      const size_t count = domains_by_role[role].size();
      if (count >= required_count) continue;
      return root_.MakeError(role + "s",
                             std::format("must be in at least {} failure domains, but are in {}",
                                         required_count, count));
    }
    return Status::OK();
  }

  // Gives the process the next id of its role. The result is valid until the next call.
  Result<DeployedProcess*> AddProcess(const RoleTable& role, const std::string& machine_name,
                                      const std::string& parent_directory, int port,
                                      int port_count) {
    DeployedProcess process;
    process.role = role.role;
    process.id = process_counts_[role.role]++;
    process.host = failure_domains_.empty() ? machine_name : failure_domains_.at(machine_name);
    process.memory_bytes = role.memory_bytes;
    process.is_removed = role.removed_ids.contains(process.id);
    if (!process.is_removed) {
      ARROW_RETURN_NOT_OK(
          ReservePorts(role.table, "port", machine_name, process, port, port_count));
    }
    process.port = port;
    process.port_count = port_count;
    process.arguments = {role.role};
    if (!parent_directory.empty()) {
      process.data_directory = SubstituteMachine(parent_directory, machine_name);
      process.data_directory /= process.GetName();
      process.arguments.push_back("--dir=" + process.data_directory.string());
    }
    process.arguments.push_back("--listen=" + FormatListenAddress(machine_name, port));

    const auto [entry, is_new] = machine_indices_.emplace(machine_name, machine_indices_.size());
    if (is_new) {
      deployment_.machines.emplace_back(machine_name, SubstituteMachine(directory_, machine_name));
    }
    return &deployment_.machines[entry->second].processes.emplace_back(std::move(process));
  }

  // As AddProcess, with the options that coordinators, nodes and gateways share.
  Result<DeployedProcess*> AddServer(const RoleTable& role, const std::string& machine_name,
                                     const std::string& parent_directory, int port,
                                     int port_count = 1) {
    ARROW_ASSIGN_OR_RAISE(DeployedProcess * process,
                          AddProcess(role, machine_name, parent_directory, port, port_count));
    std::vector<std::string>& arguments = process->arguments;
    if (role.role != "coordinator") {
      arguments.push_back("--advertise=" + FormatAddress(machine_name, port));
    }
    arguments.push_back(std::format("--id={}", process->id));
    arguments.push_back("--host=" + process->host);
    arguments.push_back(std::format("--memory={}", role.memory_bytes));
    arguments.push_back(fmt::format("--coordinators={}", fmt::join(coordinator_addresses_, ",")));
    arguments.push_back(FormatSecurityArgument("--credentials", machine_name));
    return process;
  }

  Status ReservePorts(const TomlTable& table, const std::string& key,
                      const std::string& machine_name, const DeployedProcess& process,
                      int first_port, int port_count) {
    for (int port = first_port; port < first_port + port_count; ++port) {
      const auto [owner, is_free] =
          port_owners_.emplace(std::pair(machine_name, port), process.GetName());
      if (is_free && port <= kMaxPort) continue;
      return table.MakeError(
          key, std::format("gives {} on {} the port {}, which {}", process.GetName(), machine_name,
                           port, is_free ? "does not exist" : "belongs to " + owner->second));
    }
    return Status::OK();
  }

  static std::string FormatAddress(const std::string& host, int port) {
    return HostPort{host, static_cast<uint16_t>(port)}.ToString();
  }

  std::string FormatListenAddress(const std::string& machine_name, int port) const {
    return FormatAddress(listen_host_.empty() ? machine_name : listen_host_, port);
  }

  std::string FormatSecurityArgument(const std::string& option,
                                     const std::string& machine_name) const {
    if (credentials_.empty()) return "--insecure";
    return option + "=" + SubstituteMachine(credentials_, machine_name);
  }

  TomlTable root_;
  Deployment deployment_;
  std::string directory_;
  std::string listen_host_;
  std::string credentials_;
  uint32_t replication_factor_ = 0;
  std::vector<std::string> coordinator_addresses_;
  // By machine name.
  std::map<std::string, std::string> failure_domains_;
  std::map<std::string, size_t> machine_indices_;
  // By role.
  std::map<std::string, uint32_t> process_counts_;
  // By machine name and port.
  std::map<std::pair<std::string, int>, std::string> port_owners_;
};

}  // namespace

std::vector<DeployedProcess> Machine::ListActiveProcesses() const {
  std::vector<DeployedProcess> active_processes = processes;
  std::erase_if(active_processes, std::mem_fn(&DeployedProcess::is_removed));
  return active_processes;
}

Result<const Machine*> Deployment::FindMachine(const std::string& name) const {
  const std::string expected_name = name.empty() ? asio::ip::host_name() : name;
  const auto found = std::ranges::find(machines, expected_name, &Machine::name);
  if (found != machines.end()) return &*found;
  return Status::Invalid("the cluster file has no machine '", expected_name, "'",
                         name.empty() ? ", which is this host's name; give --machine" : "");
}

Result<Deployment> ReadDeployment(const std::filesystem::path& path) {
  ARROW_ASSIGN_OR_RAISE(TomlTable root, TomlTable::ReadFile(path));
  ARROW_ASSIGN_OR_RAISE(Deployment deployment, DeploymentReader(std::move(root)).Read());
  deployment.path = std::filesystem::absolute(path).lexically_normal();
  return deployment;
}

std::string SubstituteMachine(const std::string& text, const std::string& machine_name) {
  return absl::StrReplaceAll(text, {{"{machine}", machine_name}});
}

}  // namespace buftree
