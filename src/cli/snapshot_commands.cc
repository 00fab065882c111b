#include <iostream>
#include <memory>
#include <optional>
#include <string>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "client/gateway_pool.h"
#include "console/command.h"

namespace buftree {
namespace {

using nlohmann::json;

struct SnapshotOptions {
  ConnectionOptions connection;
  std::string table;
  std::string name;
  std::optional<uint64_t> sequence;
  bool prints_json = false;
};

Status CreateSnapshot(const SnapshotOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  json body = {{"table", options.table}, {"snapshot", options.name}};
  if (options.sequence) body["sequence"] = *options.sequence;
  ARROW_ASSIGN_OR_RAISE(const json reply, client.CallFencedAction("create_snapshot", body));
  if (options.prints_json) {
    std::cout << reply << '\n';
  } else {
    std::cout << "pinned sequence " << reply.at("sequence") << '\n';
  }
  return Status::OK();
}

Status DropSnapshot(const SnapshotOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  // The action succeeds without a snapshot, so that it can be retried.
  const Result<json> table =
      client.gateways().CallAction("describe_table", {{"table", options.table}});
  ARROW_RETURN_NOT_OK(MarkAsNotApplied(table.status()));
  if (!table->value("snapshots", json::object()).contains(options.name)) {
    return Status::Invalid("table '", options.table, "' has no snapshot '", options.name, "'");
  }
  return client
      .CallFencedAction("drop_snapshot", {{"table", options.table}, {"snapshot", options.name}})
      .status();
}

void AddSnapshotOptions(CLI::App& command, SnapshotOptions& options) {
  command.add_option("TABLE", options.table, "The table")->required();
  command.add_option("NAME", options.name, "The snapshot")->required();
  AddConnectionOptions(command, options.connection);
}

}  // namespace

void AddSnapshotCommands(CLI::App& app) {
  auto options = std::make_shared<SnapshotOptions>();

  CLI::App& create = AddCommand(
      app, "create-snapshot", "Keep a table as of one sequence number, for export --since and --at",
      "buftree create-snapshot payments monday", [options] { return CreateSnapshot(*options); });
  AddSnapshotOptions(create, *options);
  AddParsedOption(
      create, "--at", ParseSequence, [options](uint64_t sequence) { options->sequence = sequence; },
      "The last batch to include (default: the latest acknowledged one)")
      ->type_name("SEQUENCE");
  create.add_flag("--json", options->prints_json, "Print JSON");

  CLI::App& drop = AddCommand(app, "drop-snapshot", "End a snapshot, and free its old versions",
                              "buftree drop-snapshot payments monday",
                              [options] { return DropSnapshot(*options); });
  AddSnapshotOptions(drop, *options);
}

}  // namespace buftree
