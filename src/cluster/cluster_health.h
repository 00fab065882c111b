#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/runtime.h"
#include "base/status.h"
#include "client/client.h"

// Interprets the status document of docs/protocol.md.

namespace buftree {

// Returns, for example, "node3" for an entry of "processes".
std::string GetProcessName(const nlohmann::json& process);

// Returns false for a process that is down or has not caught up.
bool IsProcessServing(const nlohmann::json& process);
// Also accepts a drained node that is joining, which it stays while its disk is full.
bool HasProcessStarted(const nlohmann::json& process);

enum class Severity : uint8_t { kNone, kWarning, kError };

// What `status`, the status page and the metrics say about a cluster.
struct Health {
  // The worst condition, such as "results late", or else "healthy".
  std::string state;
  Severity severity = Severity::kNone;
  // One phrase for each thing that clients notice or that reduces redundancy, the worst first.
  std::vector<std::string> problems;
  // What else needs attention.
  std::vector<std::string> warnings;
};

Health AssessHealth(const nlohmann::json& status);

// Returns whether a batch could be saved, if its keys are reachable and it has no inserts.
bool AcceptsBatches(const nlohmann::json& status);

// Returns the missing processes and copies on one line. It is empty if every coordinator and every
// node with data serves, and every copy exists, so that any one host may stop.
std::string SummarizeProblems(const nlohmann::json& status);

// Returns what is still awaited, or an empty string if nothing is. An error ends the wait.
using ObstacleFinder = std::function<Result<std::string>(const nlohmann::json& status)>;

// Polls until `find_obstacle` finds none, and returns that status. Shows the obstacle as progress
// after `label`. An unreachable cluster is an obstacle too. After `timeout`, returns a refusal.
Result<nlohmann::json> WaitForStatus(const Client& client, const std::string& label,
                                     const ObstacleFinder& find_obstacle,
                                     std::optional<Duration> timeout);

}  // namespace buftree
