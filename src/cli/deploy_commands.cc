#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <iostream>
#include <map>
#include <memory>
#include <ranges>

#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/text_table.h"
#include "cluster/control_recovery.h"
#include "cluster/local_cluster.h"
#include "cluster/rolling_restart.h"
#include "cluster/server_process.h"
#include "console/command.h"
#include "deploy/deployment.h"
#include "deploy/machine_control.h"
#include "deploy/systemd_units.h"
#include "os/files.h"

namespace buftree {
namespace {

struct DeployOptions {
  std::filesystem::path file;
  std::string machine;
  std::filesystem::path output_directory = "/etc/systemd/system";
  ConnectionOptions connection;
  std::vector<std::string> restart_command;
  RestartOptions restart;
  RecoverOptions recover;
};

Status ShowDeployment(const Deployment& deployment, const DeployOptions&) {
  TextTable rows = {{"MACHINE", "FAILURE DOMAIN", "MEMORY", "PROCESSES"}};
  for (const Machine& machine : deployment.machines) {
    uint64_t memory_bytes = 0;
    std::vector<std::string> names;
    for (const DeployedProcess& process : machine.ListActiveProcesses()) {
      memory_bytes += process.memory_bytes;
      names.push_back(process.GetName());
    }
    rows.push_back({machine.name, machine.processes.front().host, FormatByteSize(memory_bytes),
                    fmt::format("{}", fmt::join(names, " "))});
  }
  PrintTextTable(rows);
  return Status::OK();
}

Status PrintMachines(const Deployment& deployment, const DeployOptions&) {
  for (const Machine& machine : deployment.machines) {
    if (!machine.ListActiveProcesses().empty()) std::cout << machine.name << '\n';
  }
  return Status::OK();
}

Status PrintGateways(const Deployment& deployment, const DeployOptions&) {
  std::cout << fmt::format("{}\n", fmt::join(deployment.gateway_addresses, ","));
  return Status::OK();
}

// Returns an empty string unless `machine` has a coordinator that has no etcd directory.
std::string FormatInitAdvice(const Machine& machine, const DeployOptions& options) {
  const auto is_new_coordinator = [](const DeployedProcess& process) {
    return process.role == "coordinator" && !PathExists(process.data_directory / "etcd");
  };
  if (std::ranges::none_of(machine.processes, is_new_coordinator)) return "";
  return fmt::format(
      "If this is a new cluster, start all machines, and then run once: buftree cluster init "
      "--file {} --machine {}\n",
      options.file.string(), machine.name);
}

Status RunStart(const Deployment& deployment, const DeployOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Machine* machine, deployment.FindMachine(options.machine));
  const std::string advice = FormatInitAdvice(*machine, options);
  ARROW_ASSIGN_OR_RAISE(const auto names, StartMachine(deployment, *machine));
  for (const std::string& name : names) std::cout << "Started " << name << '\n';
  if (names.empty()) std::cout << "Every process of " << machine->name << " is running\n";
  std::cout << advice;
  return Status::OK();
}

Status RunStop(const Deployment& deployment, const DeployOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Machine* machine, deployment.FindMachine(options.machine));
  return StopMachine(deployment, *machine);
}

Status RunSystemd(const Deployment& deployment, const DeployOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Machine* machine, deployment.FindMachine(options.machine));
  ARROW_RETURN_NOT_OK(CheckDataDirectories(*machine));
  ARROW_ASSIGN_OR_RAISE(const auto changes,
                        WriteSystemdUnits(deployment, *machine, options.output_directory));
  for (const std::string& change : changes) std::cout << change << '\n';
  if (changes.empty()) std::cout << "The units of " << machine->name << " are up to date\n";
  std::cout << FormatInitAdvice(*machine, options);
  return Status::OK();
}

// The command shares the terminal, so that ssh can prompt. No shell interprets it.
Status RunOperatorCommand(std::vector<std::string> arguments, const std::string& machine_name) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) {
    argument = SubstituteMachine(argument, machine_name);
    pointers.push_back(argument.data());
  }
  pointers.push_back(nullptr);
  pid_t pid = 0;
  if (const int error =
          posix_spawnp(&pid, pointers[0], nullptr, nullptr, pointers.data(), environ)) {
    return Status::IOError("cannot run ", arguments[0], ": ", std::strerror(error));
  }
  int wait_status = 0;
  if (waitpid(pid, &wait_status, 0) == pid && wait_status == 0) return Status::OK();
  return Status::IOError(fmt::format("`{}` failed", fmt::join(arguments, " ")));
}

Status RunRestart(const Deployment& deployment, const DeployOptions& options) {
  const auto has_placeholder = [](const std::string& argument) {
    return SubstituteMachine(argument, "") != argument;
  };
  if (std::ranges::none_of(options.restart_command, has_placeholder)) {
    return Status::Invalid("the command must contain {machine}");
  }
  const Machine* first_machine = deployment.machines.data();
  if (!options.machine.empty()) {
    ARROW_ASSIGN_OR_RAISE(first_machine, deployment.FindMachine(options.machine));
  }
  std::vector<RestartStep> steps;
  for (const Machine& machine :
       deployment.machines | std::views::drop(first_machine - deployment.machines.data())) {
    RestartStep step{.name = machine.name};
    for (const auto& process : machine.ListActiveProcesses()) {
      step.process_names.insert(process.GetName());
    }
    if (!step.process_names.empty()) steps.push_back(std::move(step));
  }
  ConnectionOptions connection = options.connection;
  connection.cluster = fmt::format("{}", fmt::join(deployment.gateway_addresses, ","));
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(connection));
  const auto restart = [&](const RestartStep& step) {
    return RunOperatorCommand(options.restart_command, step.name);
  };
  return RunRollingRestart(client, steps, restart, options.restart);
}

Result<CoordinatorAccess> GetCoordinatorAccess(const Deployment& deployment,
                                               const std::string& machine_name) {
  std::string credentials = deployment.credentials_pattern;
  if (!credentials.empty()) {
    ARROW_ASSIGN_OR_RAISE(const Machine* machine, deployment.FindMachine(machine_name));
    credentials = SubstituteMachine(credentials, machine->name);
  }
  return CoordinatorAccess{deployment.coordinator_addresses, credentials};
}

Status RunRecover(const Deployment& deployment, const DeployOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto coordinators, GetCoordinatorAccess(deployment, options.machine));
  return RecoverControlLog(coordinators, options.recover);
}

// One of `file`, `coordinators` and `directory` names the cluster.
struct InitOptions {
  std::filesystem::path file;
  std::string machine;
  CoordinatorAccess coordinators;
  std::filesystem::path directory;
  Duration timeout = std::chrono::minutes(2);
};

Status RunInit(InitOptions options) {
  if (options.directory.empty() && options.coordinators.addresses.empty()) {
    ARROW_ASSIGN_OR_RAISE(const Deployment deployment, ReadDeployment(options.file));
    ARROW_ASSIGN_OR_RAISE(options.coordinators, GetCoordinatorAccess(deployment, options.machine));
  }
  ARROW_RETURN_NOT_OK(
      options.directory.empty()
          ? InitializeCluster(options.coordinators, /*are_nodes_stopped=*/false, options.timeout)
          : InitializeLocalCluster(options.directory, options.timeout));
  std::cout << "Created a new, empty cluster\n";
  return Status::OK();
}

void AddInitCommand(CLI::App& cluster_group) {
  auto options = std::make_shared<InitOptions>();
  CLI::App& command =
      AddCommand(cluster_group, "init",
                 "Create a new, empty cluster, once, after the first start of its coordinators",
                 "buftree cluster init --file /etc/buftree/cluster.toml\n"
                 "buftree cluster init --coordinators db0:7000,db1:7000,db2:7000 --credentials "
                 "/etc/buftree/db0",
                 [options] { return RunInit(*options); });
  CLI::App* target = command.add_option_group("Cluster")->require_option(1);
  CLI::Option* file = target->add_option("--file", options->file, "The cluster file of `deploy`")
                          ->type_name("FILE");
  CLI::Option* addresses =
      target
          ->add_option("--coordinators", options->coordinators.addresses,
                       "The addresses of all coordinators, separated by commas")
          ->delimiter(',')
          ->check(MakeAddressValidator())
          ->type_name("HOST:PORT");
  target
      ->add_option("--dir", options->directory,
                   "The directory of a local cluster whose data directories were deleted")
      ->type_name("DIR");
  command
      .add_option("--machine", options->machine,
                  "This machine's name in the file; by default its host name")
      ->type_name("NAME")
      ->needs(file);
  command
      .add_option("--credentials", options->coordinators.credentials_directory,
                  "Use TLS, with this host directory of `buftree credentials`")
      ->type_name("DIR")
      ->needs(addresses);
  AddDurationOption(command, "--timeout", options->timeout, "How long to wait for the coordinators")
      ->default_str("2m");
}

}  // namespace

void AddDeployCommands(CLI::App& app) {
  AddInitCommand(*app.get_subcommand("cluster"));
  CLI::App& group =
      AddCommandGroup(app, "deploy", "Run a cluster of several machines from one TOML file");
  auto options = std::make_shared<DeployOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::string& examples, auto run) -> CLI::App& {
    CLI::App& command = AddCommand(group, name, description, examples, [options, run]() -> Status {
      ARROW_ASSIGN_OR_RAISE(const Deployment deployment, ReadDeployment(options->file));
      return run(deployment, *options);
    });
    command.add_option("FILE", options->file, "The cluster file")->type_name("")->required();
    return command;
  };
  const auto add_machine_option = [&](CLI::App& command) -> CLI::App& {
    command
        .add_option("--machine", options->machine,
                    "This machine's name in the file; by default its host name")
        ->type_name("NAME");
    return command;
  };

  add_command("show", "Check the file, and list the processes of each machine",
              "buftree deploy show cluster.toml", ShowDeployment);
  add_command("machines", "Print the machines' names, one per line",
              "buftree deploy machines cluster.toml", PrintMachines);
  add_command("gateways", "Print the gateways' addresses, as --cluster takes them",
              "export BUFTREE_CLUSTER=$(buftree deploy gateways cluster.toml)", PrintGateways);
  add_machine_option(add_command("systemd", "Write this machine's systemd units",
                                 "sudo buftree deploy systemd /etc/buftree/cluster.toml\n"
                                 "buftree deploy systemd cluster.toml --machine db7 --output units",
                                 RunSystemd))
      .add_option("--output", options->output_directory, "The directory of the units")
      ->type_name("DIR")
      ->capture_default_str();
  add_machine_option(add_command(
      "start", "Start this machine's processes that are not running, without a service manager",
      "buftree deploy start cluster.toml --machine db7", RunStart));
  add_machine_option(add_command("stop", "Stop the processes that `deploy start` has started",
                                 "buftree deploy stop cluster.toml --machine db7", RunStop));
  AddRecoverOptions(add_machine_option(add_command(
                        "recover", "Rebuild a lost control log from the backup on the nodes",
                        "buftree deploy recover /etc/buftree/cluster.toml", RunRecover)),
                    options->recover);

  CLI::App& restart = add_command(
      "restart", "Restart one machine at a time, each only while the cluster is healthy",
      "buftree deploy restart cluster.toml -- ssh {machine} sudo systemctl restart buftree.target",
      RunRestart);
  restart
      .add_option("COMMAND", options->restart_command,
                  "The program and arguments that restart the processes of {machine}")
      ->type_name("")
      ->required();
  restart.add_option("--from", options->machine, "Skip the machines before this one")
      ->type_name("NAME");
  AddRestartOptions(restart, options->restart);
  AddCredentialsOption(restart, options->connection.credentials_directory);
}

}  // namespace buftree
