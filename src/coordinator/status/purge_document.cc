#include "coordinator/status/purge_document.h"

#include <chrono>
#include <format>
#include <map>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "coordinator/status/pin_document.h"

namespace buftree {
namespace {

using Json = nlohmann::json;

constexpr Duration kNodeTimeout = std::chrono::seconds(2);

// Whether it is blocked, and the end of a sentence whose subject is a node.
using NodeStatus = std::pair<bool, std::string>;
using NodesByStatus = std::map<NodeStatus, std::set<NodeId>>;

constexpr std::string_view kDownText = "down; start it, or remove it with `buftree remove-node`";

// Returns why `node` cannot get on with a purge although it may answer calls, or an empty text.
std::string_view FindFault(const ControlState& state, const ProcessMonitor& monitor, NodeId node) {
  if (state.IsDown(node)) return kDownText;
  if (monitor.GetStall(node) == NodeStall::kNone) return {};
  return "stalled, as `buftree status` describes; repair it, or remove it with `buftree "
         "remove-node`";
}

Task<> PollNode(Rpc& rpc, NodeId node, std::string address, std::string_view fault,
                wire::PurgeNode request, NodesByStatus& nodes_by_status) {
  const auto reply = co_await rpc.Call(std::move(address), std::move(request), kNodeTimeout);
  if (!reply.ok()) {
    nodes_by_status[NodeStatus(true, kDownText)].insert(node);
  } else if (reply->body.step().empty()) {
    co_return;
  } else if (!fault.empty()) {
    nodes_by_status[NodeStatus(true, fault)].insert(node);
  } else {
    nodes_by_status[{reply->body.is_blocked(), "waiting for " + reply->body.step()}].insert(node);
  }
}

}  // namespace

Task<std::string> PollPurge(Rpc& rpc, const ControlState& state, const ProcessMonitor& monitor,
                            wire::Purge purge) {
  wire::PurgeNode request;
  *request.mutable_purge() = purge;
  NodesByStatus nodes_by_status;
  std::vector<Task<>> calls;
  for (const auto& [id, node] : state.nodes) {
    if (node.mode() == wire::NODE_MODE_REMOVED) continue;
    calls.push_back(PollNode(rpc, id, node.process().address(), FindFault(state, monitor, id),
                             request, nodes_by_status));
  }
  co_await AwaitAll(rpc.runtime(), std::move(calls));

  std::vector<std::string> blockers = DescribePins(state, purge.table_id(), purge.end_stamp());
  std::vector<std::string> steps;
  for (const auto& [status, nodes] : nodes_by_status) {
    (status.first ? blockers : steps)
        .push_back(fmt::format("node {}: {}", fmt::join(nodes, ", "), status.second));
  }
  co_return Json{{"purge", std::format("{}.{}", purge.table_id(), purge.end_stamp())},
                 {"is_complete", nodes_by_status.empty()},
                 {"blockers", blockers},
                 {"steps", steps}}
      .dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace buftree
