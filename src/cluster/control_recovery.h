#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include <CLI/CLI.hpp>

#include "base/runtime.h"
#include "base/status.h"

// The operator's requests that end a halt: `cluster init`, `cluster recover` and `deploy recover`.

namespace buftree {

struct CoordinatorAccess {
  std::vector<std::string> addresses;
  // A host's, or empty without TLS.
  std::filesystem::path credentials_directory;
};

struct RecoverOptions {
  bool allows_missing_hosts = false;
  bool prints_json = false;
  Duration timeout = std::chrono::minutes(2);
};

// Adds --allow-missing-hosts, --json and --timeout. `options` outlives parsing.
void AddRecoverOptions(CLI::App& command, RecoverOptions& options);

// Has the coordinators rebuild a lost control log from the nodes' backup, and prints the outcome.
// Returns Status::Invalid, and changes nothing, if the log is intact.
Status RecoverControlLog(const CoordinatorAccess& coordinators, const RecoverOptions& options);

// Has the coordinators create a cluster in their empty store. Returns Status::Invalid, and changes
// nothing, if there is one already. Unless `are_nodes_stopped`, the coordinators first wait for
// running nodes to offer the data of one.
Status InitializeCluster(const CoordinatorAccess& coordinators, bool are_nodes_stopped,
                         Duration timeout);

}  // namespace buftree
