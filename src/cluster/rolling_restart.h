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
  // Each restart has the open queries of its nodes routed again, so under load no result completes
  // while restarts follow each other. After this time, the next step waits for those queries.
  Duration result_interval = std::chrono::minutes(1);
};

// Adds --timeout and --result-interval. `options` outlives parsing.
void AddRestartOptions(CLI::App& command, RestartOptions& options);

// Calls `restart` for one step at a time, each only while the cluster is healthy. A step ends when
// each of its processes has restarted and serves, and the cluster is healthy again. Prints one line
// per step. Stops at the first error, or if a wait times out.
Status RunRollingRestart(const Client& client, const std::vector<RestartStep>& steps,
                         const std::function<Status(const RestartStep&)>& restart,
                         const RestartOptions& options);

}  // namespace buftree
