#include <format>
#include <iostream>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <vector>

#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/cluster_health.h"
#include "cluster/local_cluster.h"
#include "console/command.h"
#include "console/progress_bar.h"

namespace buftree {
namespace {

using nlohmann::json;
// The entries of the status document's "processes", by node id.
using Nodes = std::map<uint32_t, json>;

struct NodeOptions {
  ConnectionOptions connection;
  std::vector<uint64_t> ids;
  std::string host;
  bool cancels = false;
  bool returns_at_once = false;
  std::optional<Duration> timeout;
};

Result<Nodes> SelectNodes(const json& status, const NodeOptions& options) {
  Nodes nodes;
  for (const json& process : status.at("processes")) {
    if (process.at("role") != "node") continue;
    if (std::ranges::contains(options.ids, process.at("id").get<uint64_t>()) ||
        (!options.host.empty() && process.at("host") == options.host)) {
      nodes[process.at("id")] = process;
    }
  }
  for (const uint64_t id : options.ids) {
    if (id > UINT32_MAX || !nodes.contains(id)) return Status::Invalid("there is no node ", id);
  }
  if (!nodes.empty()) return nodes;
  if (options.host.empty()) return Status::Invalid("give the ids of nodes, or --host");
  return Status::Invalid("host '", options.host, "' has no nodes");
}

std::string FormatNodes(const Nodes& nodes) {
  return fmt::format("node{} {}", nodes.size() == 1 ? "" : "s",
                     fmt::join(std::views::keys(nodes), ", "));
}

// If one node cannot be drained, the others keep their previous modes.
Status StartDraining(const Client& client, const Nodes& nodes) {
  for (const uint32_t id : std::views::keys(nodes)) {
    const Status status = client.SetNodeMode(id, "draining");
    if (status.ok()) continue;
    for (const auto& [other_id, node] : nodes) {
      if (!status.IsInvalid() || other_id >= id || node.at("mode") != "active") continue;
      ARROW_RETURN_NOT_OK(client.SetNodeMode(other_id, "active"));
    }
    return status;
  }
  return Status::OK();
}

Result<std::string> FindDrainObstacle(const NodeOptions& options, const json& status) {
  ARROW_ASSIGN_OR_RAISE(Nodes nodes, SelectNodes(status, options));
  std::erase_if(nodes, [](const auto& entry) { return entry.second.at("mode") == "drained"; });
  uint64_t stored_bytes = 0;
  for (const auto& [id, node] : nodes) {
    if (node.at("mode") == "active") return Status::Cancelled("node ", id, " is active again");
    stored_bytes += node.at("counters").value("stored_bytes", uint64_t{0});
  }
  if (nodes.empty()) return "";
  return std::format("{}: {} shards are being copied, and {} has no destination yet",
                     FormatNodes(nodes), status.at("backfilling_shard_count").dump(),
                     FormatByteSize(stored_bytes));
}

Status DrainNodes(const NodeOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const json status, client.GetStatus());
  ARROW_ASSIGN_OR_RAISE(const Nodes nodes, SelectNodes(status, options));
  if (options.cancels) {
    for (const uint32_t id : std::views::keys(nodes)) {
      ARROW_RETURN_NOT_OK(client.SetNodeMode(id, "active"));
    }
    std::cout << "Active again: " << FormatNodes(nodes) << '\n';
    return Status::OK();
  }
  ARROW_RETURN_NOT_OK(StartDraining(client, nodes));
  if (options.returns_at_once) {
    std::cout << "Draining: " << FormatNodes(nodes) << '\n';
    return Status::OK();
  }
  ARROW_RETURN_NOT_OK(WaitForStatus(client, "Draining", std::bind_front(FindDrainObstacle, options),
                                    options.timeout));
  std::cout << "Drained, and safe to stop and remove: " << FormatNodes(nodes) << '\n';
  return Status::OK();
}

Status RemoveNodes(const NodeOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const json status, client.GetStatus());
  ARROW_ASSIGN_OR_RAISE(const Nodes nodes, SelectNodes(status, options));
  for (const auto& [id, node] : nodes) {
    if (node.at("mode") == "drained") continue;
    return MakeRefusal("node ", id, " is not drained; run `buftree drain-node ", id, "` first");
  }
  ARROW_RETURN_NOT_OK(RetireLocalNodes(options.connection.cluster,
                                       std::ranges::to<std::vector>(std::views::keys(nodes))));
  const auto find_running_nodes = [&](const json& current) -> Result<std::string> {
    ARROW_ASSIGN_OR_RAISE(Nodes running, SelectNodes(current, options));
    std::erase_if(running, [](const auto& entry) { return entry.second.at("state") == "down"; });
    return running.empty() ? "" : "waiting until you stop " + FormatNodes(running);
  };
  ARROW_RETURN_NOT_OK(WaitForStatus(client, "Removing:", find_running_nodes,
                                    options.timeout.value_or(std::chrono::seconds(30))));
  for (const uint32_t id : std::views::keys(nodes)) {
    ARROW_RETURN_NOT_OK(client.SetNodeMode(id, "removed"));
  }
  std::cout << "Removed: " << FormatNodes(nodes) << '\n';
  return Status::OK();
}

void AddNodeOptions(CLI::App& command, NodeOptions& options) {
  const auto parse_ids = [&options](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const Result<uint64_t> id = ParseSequence(text);
      if (!id.ok()) throw CLI::ValidationError("ID", "'" + text + "' is not a node's number");
      options.ids.push_back(*id);
    }
  };
  command.add_option_function<std::vector<std::string>>("ID", parse_ids, "The nodes' numbers")
      ->type_name("");
  command.add_option("--host", options.host, "Select every node of this failure domain")
      ->type_name("NAME");
  AddConnectionOptions(command, options.connection);
}

}  // namespace

void AddNodeMembershipCommands(CLI::App& app) {
  auto options = std::make_shared<NodeOptions>();
  CLI::App& drain = AddCommand(
      app, "drain-node", "Move the data of running or lost nodes to the others, and wait for that",
      "buftree drain-node 7\nbuftree drain-node --host db3 --no-wait\n"
      "buftree drain-node 7 --cancel",
      [options] { return DrainNodes(*options); });
  AddNodeOptions(drain, *options);
  drain.add_flag("--no-wait", options->returns_at_once, "Return once draining has started");
  drain.add_flag("--cancel", options->cancels, "Let the nodes take data again");
  AddDurationOption(drain, "--timeout", options->timeout,
                    "Exit with code 3 after this time; draining continues");

  CLI::App& remove =
      AddCommand(app, "remove-node",
                 "Remove drained nodes once they have stopped. In a local cluster, also stop them",
                 "buftree remove-node 7\nbuftree remove-node --host db3",
                 [options] { return RemoveNodes(*options); });
  AddNodeOptions(remove, *options);
  AddDurationOption(remove, "--timeout", options->timeout, "How long to wait for the nodes to stop")
      ->default_str("30s");
}

}  // namespace buftree
