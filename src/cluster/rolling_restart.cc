#include "cluster/rolling_restart.h"

#include <format>
#include <iostream>
#include <map>
#include <optional>

#include "cluster/cluster_health.h"
#include "console/command.h"

namespace buftree {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

std::map<std::string, json> GetProcessesByName(const json& status) {
  std::map<std::string, json> processes;
  for (const json& process : status.at("processes")) processes[GetProcessName(process)] = process;
  return processes;
}

// A pid repeats in a container, or after a reboot. Counters are absent just after a takeover.
bool HasRestarted(const json& before, const json& after) {
  const json::json_pointer start_time("/counters/start_time_milliseconds");
  if (before.contains(start_time) && after.contains(start_time)) {
    return before.at(start_time) != after.at(start_time);
  }
  return before.at("pid") != after.at("pid");
}

Status RunStep(const Client& client, const RestartStep& step, const std::string& label,
               const std::function<Status(const RestartStep&)>& restart, Duration timeout) {
  ARROW_ASSIGN_OR_RAISE(const json status,
                        WaitForStatus(client, label, SummarizeProblems, timeout));
  ARROW_RETURN_NOT_OK(restart(step));
  // A process that has just stopped is listed as up until its timeout passes.
  const auto find_obstacle = [&, old_processes = GetProcessesByName(status)](const json& current) {
    for (const json& process : current.at("processes")) {
      const std::string name = GetProcessName(process);
      if (!step.process_names.contains(name)) continue;
      if (!HasProcessStarted(process)) return name + " is not up";
      if (old_processes.contains(name) && !HasRestarted(old_processes.at(name), process)) {
        return name + " has not restarted";
      }
    }
    return SummarizeProblems(current);
  };
  return WaitForStatus(client, label, find_obstacle, timeout).status();
}

// Waits until the queries of every round that is planned now have been answered.
Status WaitForResults(const Client& client, Duration timeout) {
  std::optional<uint64_t> target_round;
  const auto find_obstacle = [&](const json& status) -> std::string {
    if (!target_round) target_round = status.at("planned_round").get<uint64_t>();
    const auto answered_round = status.at("answered_round").get<uint64_t>();
    if (answered_round >= *target_round) return "";
    return std::format("queries are answered through round {} of {}", answered_round,
                       *target_round);
  };
  ARROW_RETURN_NOT_OK(WaitForStatus(client, "Waiting for results:", find_obstacle, timeout));
  std::cout << "Queries are answered through round " << *target_round << '\n' << std::flush;
  return Status::OK();
}

}  // namespace

void AddRestartOptions(CLI::App& command, RestartOptions& options) {
  AddDurationOption(command, "--timeout", options.timeout,
                    "How long to wait for health, or for results, at each step")
      ->default_str("30m");
  AddDurationOption(command, "--result-interval", options.result_interval,
                    "Restarts delay results; pause this often until open queries are answered")
      ->default_str("1m");
}

Status RunRollingRestart(const Client& client, const std::vector<RestartStep>& steps,
                         const std::function<Status(const RestartStep&)>& restart,
                         const RestartOptions& options) {
  Clock::time_point result_time = Clock::now();
  for (size_t index = 0; index < steps.size(); ++index) {
    const RestartStep& step = steps[index];
    const std::string title = std::format("{} ({} of {})", step.name, index + 1, steps.size());
    Status status;
    if (index > 0 && Clock::now() - result_time >= options.result_interval) {
      status = WaitForResults(client, options.timeout);
      result_time = Clock::now();
    }
    if (status.ok())
      status = RunStep(client, step, "Restarting " + title, restart, options.timeout);
    if (!status.ok()) {
      return status.WithMessage("the restart stopped at ", title, ": ", status.message());
    }
    std::cout << "Restarted " << title << '\n' << std::flush;
  }
  return Status::OK();
}

}  // namespace buftree
