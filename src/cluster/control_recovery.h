#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include <CLI/CLI.hpp>

#include "base/runtime.h"
#include "base/status.h"

// What `cluster recover` and `deploy recover` share.

namespace buftree {

struct RecoverOptions {
  bool allows_missing_hosts = false;
  bool prints_json = false;
  Duration timeout = std::chrono::minutes(2);
};

// Adds --allow-missing-hosts, --json and --timeout. `options` outlives parsing.
void AddRecoverOptions(CLI::App& command, RecoverOptions& options);

// Has the coordinators rebuild a lost control log from the nodes' backup, and prints the outcome.
// `credentials_directory` is a host's, or empty without TLS. Returns Status::Invalid, and changes
// nothing, if the log is intact.
Status RecoverControlLog(const std::vector<std::string>& coordinator_addresses,
                         const std::filesystem::path& credentials_directory,
                         const RecoverOptions& options);

// Has the coordinators create a cluster in their empty store. Returns Status::Invalid, and changes
// nothing, if there is one already.
Status InitializeCluster(const std::vector<std::string>& coordinator_addresses,
                         const std::filesystem::path& credentials_directory, Duration timeout);

}  // namespace buftree
