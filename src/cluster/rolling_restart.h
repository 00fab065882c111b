#pragma once

#include <chrono>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include <CLI/CLI.hpp>

#include "base/runtime.h"
#include "base/status.h"
#include "client/client.h"

namespace buftree {

// Processes of one failure domain, which restart together.
struct RestartStep {
  std::string name;
  // As returned by GetProcessName.
  std::set<std::string> process_names;
};

struct RestartOptions {
  // For each wait.
  Duration timeout = std::chrono::minutes(30);
  // A step waits at most this long for its nodes to deliver the results of their queries. The rest
  // is computed again.
  Duration handover_timeout = std::chrono::minutes(10);
};

// Adds --timeout and --handover-timeout. `options` outlives parsing.
void AddRestartOptions(CLI::App& command, RestartOptions& options);

// Calls `restart` for one step at a time, each only while the cluster is healthy, and after the
// handover of its nodes' queries. A step ends when each of its processes has restarted and serves,
// and the cluster is healthy again. Prints one line per step. Stops at the first error, or if a
// wait times out.
Status RunRollingRestart(const Client& client, const std::vector<RestartStep>& steps,
                         const std::function<Status(const RestartStep&)>& restart,
                         const RestartOptions& options);

}  // namespace buftree
