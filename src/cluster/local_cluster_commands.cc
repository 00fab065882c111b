#include <iostream>
#include <memory>

#include <fmt/ranges.h>

#include "cluster/cluster_config.h"
#include "cluster/commands.h"
#include "cluster/control_recovery.h"
#include "cluster/local_cluster.h"
#include "cluster/rolling_restart.h"
#include "cluster/tuning_options.h"
#include "console/command.h"
#include "security/credential_issuer.h"

namespace buftree {
namespace {

struct StartArguments {
  LocalClusterOptions cluster;
  // The tuning options are parsed here only to be validated, and are passed on as text.
  TreeOptions tree;
  CoordinatorOptions coordinator;
  const CLI::App* node_group = nullptr;
  const CLI::App* coordinator_group = nullptr;
};

std::vector<std::string> GetGivenArguments(const CLI::App& group) {
  std::vector<std::string> arguments;
  for (const CLI::Option* option : group.get_options()) {
    if (option->empty()) continue;
    arguments.push_back(option->get_name() + "=" + option->results().back());
  }
  return arguments;
}

Status RunStart(StartArguments& arguments) {
  arguments.cluster.node_arguments = GetGivenArguments(*arguments.node_group);
  arguments.cluster.coordinator_arguments = GetGivenArguments(*arguments.coordinator_group);
  ARROW_ASSIGN_OR_RAISE(const auto gateway_addresses, StartLocalCluster(arguments.cluster));
  const std::filesystem::path& directory = arguments.cluster.directory;
  std::cout << fmt::format("The cluster is ready. Use --cluster {} or --cluster {}",
                           directory.string(), fmt::join(gateway_addresses, ","));
  if (IsSecureCluster(directory)) {
    std::cout
        << " --credentials "
        << GetClientDirectory(GetCredentialsDirectory(directory), kDefaultWriterName).string();
  }
  std::cout << '\n';
  return Status::OK();
}

void AddDirectoryOption(CLI::App& command, std::filesystem::path& directory) {
  command.add_option("--dir", directory, "The cluster's directory")->type_name("DIR")->required();
}

void AddStartCommand(CLI::App& group) {
  auto arguments = std::make_shared<StartArguments>();
  CLI::App& command = AddCommand(
      group, "start",
      "Start the processes that are not running, and wait until the cluster is ready. An existing "
      "cluster keeps its stored value of each omitted option",
      "buftree cluster start --dir /tmp/cluster --nodes 8\n"
      "buftree cluster start --dir /tmp/slow --nodes 8 --disk-bandwidth 32MiB --disk-iops 200",
      [arguments] { return RunStart(*arguments); });
  LocalClusterOptions& options = arguments->cluster;
  AddDirectoryOption(command, options.directory);
  command.add_option("--nodes", options.node_count,
                     "Storage nodes; required for a new cluster, and a larger count adds nodes");
  command.add_option("--hosts", options.host_count,
                     "Failure domains, assigned round-robin; by default min(nodes, 4)");
  command.add_option("--gateways", options.gateway_count,
                     "Gateways; by default one per 4 nodes, and at least 2");
  AddSizeOption(command, "--memory", options.memory_bytes, "The memory budget of each process")
      ->default_str(FormatByteSize(ProcessOptions().memory_bytes));
  command
      .add_option("--replication-factor", options.replication_factor,
                  "Copies of all data; fixed when the cluster is created")
      ->default_str(std::to_string(CoordinatorOptions().replication_factor));
  command.add_option("--group-size", options.group_size,
                     "Nodes per routing group; by default none up to 64 nodes, and the square "
                     "root of --nodes above; fixed when the cluster is created");
  command.add_flag("--secure", options.is_secure,
                   "Use TLS and tokens from now on, with credentials in DIR/credentials");
  AddDurationOption(command, "--timeout", options.start_timeout, "How long to wait for readiness")
      ->default_str("2m");

  CLI::App* node_group = command.add_option_group("Nodes");
  AddNodeTuningOptions(*node_group, arguments->tree);
  arguments->node_group = node_group;
  CLI::App* coordinator_group = command.add_option_group("Coordinators");
  AddCoordinatorTuningOptions(*coordinator_group, arguments->coordinator);
  arguments->coordinator_group = coordinator_group;
}

void AddStopCommand(CLI::App& group) {
  auto directory = std::make_shared<std::filesystem::path>();
  CLI::App& command = AddCommand(group, "stop", "Stop the cluster's processes, and keep its files",
                                 "buftree cluster stop --dir /tmp/cluster",
                                 [directory] { return StopLocalCluster(*directory); });
  AddDirectoryOption(command, *directory);
}

void AddRestartCommand(CLI::App& group) {
  auto directory = std::make_shared<std::filesystem::path>();
  auto options = std::make_shared<RestartOptions>();
  CLI::App& command = AddCommand(
      group, "restart", "Restart one host at a time, while the cluster continues to serve",
      "buftree cluster restart --dir /tmp/cluster",
      [directory, options] { return RestartLocalCluster(*directory, *options); });
  AddDirectoryOption(command, *directory);
  AddRestartOptions(command, *options);
}

void AddRecoverCommand(CLI::App& group) {
  auto directory = std::make_shared<std::filesystem::path>();
  auto options = std::make_shared<RecoverOptions>();
  CLI::App& command =
      AddCommand(group, "recover",
                 "Rebuild a lost control log from the backup on the nodes, and start the cluster",
                 "buftree cluster recover --dir /tmp/cluster",
                 [directory, options] { return RecoverLocalCluster(*directory, *options); });
  AddDirectoryOption(command, *directory);
  AddRecoverOptions(command, *options);
}

}  // namespace

void AddLocalClusterCommands(CLI::App& app) {
  CLI::App& group = AddCommandGroup(app, "cluster",
                                    "Run a cluster on this machine, or initialize any new cluster");
  AddStartCommand(group);
  AddStopCommand(group);
  AddRestartCommand(group);
  AddRecoverCommand(group);
}

}  // namespace buftree
