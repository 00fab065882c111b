#include "deploy/machine_control.h"

#include <unistd.h>

#include <algorithm>
#include <format>
#include <regex>
#include <set>
#include <thread>
#include <utility>

#include "os/files.h"
#include "os/machine.h"
#include "os/process_list.h"

namespace buftree {
namespace {

// A process with a wrong address, directory or certificate exits within this time.
constexpr std::chrono::seconds kStartupTime(1);

// Returns the environment entry with which StartMachine marks its processes. No edit changes it.
std::string FormatOriginVariable(const Deployment& deployment, const Machine& machine) {
  std::error_code ignored_error;
  return std::format("BUFTREE_DEPLOYED_FROM={} {}", machine.name,
                     std::filesystem::weakly_canonical(deployment.path, ignored_error).string());
}

bool HasVariable(const ProcessHandle& process, const std::string& variable) {
  const std::string entries =
      ReadWholeFile(std::format("/proc/{}/environ", process.pid())).ValueOr("");
  return ('\0' + entries).contains('\0' + variable + '\0');
}

// Holds also after a rotation of the log file.
bool LogsToDirectory(const ProcessHandle& process, const std::filesystem::path& directory) {
  std::error_code ignored_error;
  const std::filesystem::path log_path =
      std::filesystem::read_symlink(std::format("/proc/{}/fd/2", process.pid()), ignored_error);
  return std::filesystem::equivalent(log_path.parent_path(), directory, ignored_error);
}

// An edit of the cluster file can change the directory or the address of a running process. It is
// recognized by either, or by the log file that StartMachine gave it. Another cluster may use the
// same address, so that counts only for a process that was started from this file, or that logs
// to this machine's directory.
bool IsInstanceOf(const RunningProcess& running, const DeployedProcess& process,
                  const Deployment& deployment, const Machine& machine) {
  if (running.arguments.front() != process.role) return false;
  for (const std::string& argument : process.arguments) {
    if (!std::ranges::contains(running.arguments, argument)) continue;
    if (argument.starts_with("--dir=") ||
        (argument.starts_with("--listen=") && !process.is_removed &&
         (HasVariable(running.handle, FormatOriginVariable(deployment, machine)) ||
          LogsToDirectory(running.handle, GetLogPath(machine.directory, process).parent_path())))) {
      return true;
    }
  }
  std::error_code ignored_error;
  return std::filesystem::equivalent(std::format("/proc/{}/fd/2", running.handle.pid()),
                                     GetLogPath(machine.directory, process), ignored_error);
}

Result<ProcessHandles> FindMachineProcesses(const Deployment& deployment, const Machine& machine) {
  RaiseOpenFileLimit();
  const auto has_role = [&](const std::vector<std::string>& arguments) {
    return !arguments.empty() &&
           std::ranges::contains(machine.processes, arguments.front(), &DeployedProcess::role);
  };
  ARROW_ASSIGN_OR_RAISE(std::vector<RunningProcess> candidates, FindProcesses(has_role));
  ProcessHandles handles;
  for (RunningProcess& running : candidates) {
    const auto process = std::ranges::find_if(machine.processes, [&](const auto& deployed) {
      return IsInstanceOf(running, deployed, deployment, machine);
    });
    if (process != machine.processes.end()) {
      handles.emplace(process->GetName(), std::move(running.handle));
    }
  }
  return handles;
}

}  // namespace

Status CheckDataDirectories(const Machine& machine) {
  std::set<std::filesystem::path> expected_paths;
  for (const DeployedProcess& process : machine.processes) {
    if (!process.data_directory.empty()) expected_paths.insert(process.data_directory);
  }
  const std::regex data_directory_name("(node|coordinator)[0-9]+");
  for (const std::filesystem::path& expected_path : expected_paths) {
    // A directory that is absent or unreadable has no entries.
    std::error_code error;
    for (const std::filesystem::path& path :
         std::filesystem::directory_iterator(expected_path.parent_path(), error)) {
      if (expected_paths.contains(path) ||
          !std::regex_match(path.filename().string(), data_directory_name)) {
        continue;
      }
      return Status::Invalid(path.string(), " exists, but the cluster file does not put ",
                             path.filename().string(), " there on ", machine.name,
                             ". If an edit has changed the ids, undo it; if this data is no longer "
                             "part of the cluster, delete it");
    }
  }
  return Status::OK();
}

Result<std::vector<std::string>> StartMachine(const Deployment& deployment,
                                              const Machine& machine) {
  ARROW_RETURN_NOT_OK(CheckDataDirectories(machine));
  ARROW_RETURN_NOT_OK(CreateDirectory(machine.directory));
  ARROW_ASSIGN_OR_RAISE(const Descriptor lock,
                        LockFile(machine.directory / "deploy.lock", /*is_blocking=*/true));
  ARROW_ASSIGN_OR_RAISE(const ProcessHandles running, FindMachineProcesses(deployment, machine));
  std::vector<std::string> environment = {FormatOriginVariable(deployment, machine)};
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment.emplace_back(*variable);
  std::vector<std::pair<DeployedProcess, ProcessHandle>> started;
  for (const DeployedProcess& process : machine.ListActiveProcesses()) {
    if (running.contains(process.GetName())) continue;
    ARROW_ASSIGN_OR_RAISE(ProcessHandle handle, SpawnProcess(machine.directory, process,
                                                             {.executable = deployment.executable,
                                                              .environment = environment}));
    started.emplace_back(process, std::move(handle));
  }
  if (!started.empty()) std::this_thread::sleep_for(kStartupTime);
  std::vector<std::string> names;
  for (const auto& [process, handle] : started) {
    if (handle.HasExited()) {
      return Status::IOError(process.GetName(), " exited while starting",
                             QuoteLog(machine.directory, process));
    }
    names.push_back(process.GetName());
  }
  return names;
}

Status StopMachine(const Deployment& deployment, const Machine& machine) {
  ARROW_ASSIGN_OR_RAISE(ProcessHandles running, FindMachineProcesses(deployment, machine));
  ARROW_RETURN_NOT_OK(StopProcesses(std::exchange(running, {})));
  const auto has_arguments = [](const auto& arguments) { return !arguments.empty(); };
  ARROW_ASSIGN_OR_RAISE(std::vector<RunningProcess> others, FindProcesses(has_arguments));
  for (RunningProcess& other : others) {
    if (HasVariable(other.handle, FormatOriginVariable(deployment, machine))) {
      running.emplace(other.arguments.front(), std::move(other.handle));
    }
  }
  return StopProcesses(running);
}

}  // namespace buftree
