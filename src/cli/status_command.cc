#include <iostream>
#include <memory>
#include <optional>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/status_text.h"
#include "cluster/cluster_health.h"
#include "console/command.h"

namespace buftree {
namespace {

struct StatusOptions {
  ConnectionOptions connection;
  bool prints_json = false;
  bool lists_all_processes = false;
  bool waits = false;
  std::optional<Duration> timeout;
};

Status ShowStatus(const StatusOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const nlohmann::json status,
                        options.waits
                            ? WaitForStatus(client, "Waiting:", SummarizeProblems, options.timeout)
                            : client.GetStatus());
  if (options.prints_json) {
    std::cout << status.dump() << '\n';
  } else {
    PrintStatusText(status, options.lists_all_processes);
  }
  return Status::OK();
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& command = AddCommand(app, "status", "Show the cluster's state and processes",
                                 "buftree status --cluster /tmp/cluster\n"
                                 "buftree status --cluster db0:8815,db1:8815 --json\n"
                                 "buftree status --wait --timeout 10m",
                                 [options] { return ShowStatus(*options); });
  command.add_flag("--json", options->prints_json, "Print JSON, with every counter");
  command.add_flag("--all", options->lists_all_processes,
                   "List every process and table; by default a large cluster's are summarized");
  CLI::Option* wait =
      command.add_flag("--wait", options->waits,
                       "First wait until every process and copy exists, so that a host may stop");
  AddDurationOption(command, "--timeout", options->timeout,
                    "Exit with code 3 if that takes longer than this")
      ->needs(wait);
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
