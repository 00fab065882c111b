#include "cluster/rolling_restart.h"

#include <format>
#include <iostream>
#include <map>
#include <vector>

#include "base/error_reason.h"
#include "client/gateway_pool.h"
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

// Has other replicas answer the new queries of the step's nodes, and waits until those nodes have
// delivered their results. Returns the last status, in which the cluster is healthy.
Result<json> HandOverQueries(const Client& client, const RestartStep& step,
                             const std::string& label, const RestartOptions& options) {
  const Clock::time_point deadline = Clock::now() + options.handover_timeout;
  const auto find_obstacle = [&](const json& status) -> Result<std::string> {
    if (std::string problems = SummarizeProblems(status); !problems.empty()) return problems;
    std::vector<uint32_t> nodes;
    std::string obstacle;
    for (const json& process : status.at("processes")) {
      const std::string name = GetProcessName(process);
      if (!step.process_names.contains(name) || !process.contains("handover")) continue;
      nodes.push_back(process.at("id"));
      if (process.at("handover") != "complete") obstacle = name + " has undelivered results";
    }
    if (obstacle.empty() || Clock::now() >= deadline) return std::string();
    // Each call renews the handover, which therefore expires if this command is interrupted.
    const auto reply = client.gateways().CallAction("hand_over_queries", {{"nodes", nodes}});
    if (GetReason(reply.status()) == ErrorReason::kReadOnlyToken) {
      std::cerr << "warning: a read-only token cannot hand over the queries of " << step.name
                << ", so they will be computed again\n";
      return std::string();
    }
    ARROW_RETURN_NOT_OK(reply);
    return obstacle;
  };
  return WaitForStatus(client, label, find_obstacle, options.handover_timeout + options.timeout);
}

Status RunStep(const Client& client, const RestartStep& step, const std::string& label,
               const std::function<Status(const RestartStep&)>& restart,
               const RestartOptions& options) {
  ARROW_RETURN_NOT_OK(WaitForStatus(client, label, SummarizeProblems, options.timeout));
  ARROW_ASSIGN_OR_RAISE(const json status, HandOverQueries(client, step, label, options));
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
  return WaitForStatus(client, label, find_obstacle, options.timeout).status();
}

}  // namespace

void AddRestartOptions(CLI::App& command, RestartOptions& options) {
  AddDurationOption(command, "--timeout", options.timeout,
                    "How long to wait for health at each step")
      ->default_str("30m");
  AddDurationOption(command, "--handover-timeout", options.handover_timeout,
                    "How long a host's nodes may take to deliver their results before they stop")
      ->default_str("10m");
  // Scripts for releases up to 0.5.0 may pass it.
  command.add_option("--result-interval")->group("");
}

Status RunRollingRestart(const Client& client, const std::vector<RestartStep>& steps,
                         const std::function<Status(const RestartStep&)>& restart,
                         const RestartOptions& options) {
  for (size_t index = 0; index < steps.size(); ++index) {
    const RestartStep& step = steps[index];
    const std::string title = std::format("{} ({} of {})", step.name, index + 1, steps.size());
    const Status status = RunStep(client, step, "Restarting " + title, restart, options);
    if (!status.ok()) {
      return status.WithMessage("the restart stopped at ", title, ": ", status.message());
    }
    std::cout << "Restarted " << title << '\n' << std::flush;
  }
  return Status::OK();
}

}  // namespace buftree
