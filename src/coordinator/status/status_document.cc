#include "coordinator/status/status_document.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/work_counters.h"
#include "control/copies.h"
#include "control/handover_transitions.h"
#include "control/holder_set.h"
#include "coordinator/status/range_status.h"
#include "coordinator/status/table_status.h"

namespace buftree {
namespace {

using Json = nlohmann::ordered_json;

// By wire::DiskFault.
constexpr std::array kDiskFaultNames = {"none", "hung", "unreadable"};
// By NodeStall.
constexpr std::array kStallNames = {"none", "rounds", "checkpoints", "restarts"};

// After a takeover, a node that has died is up in the control state until its timeout passes.
bool IsKnownUp(const ControlState& state, const ProcessMonitor& monitor, NodeId node) {
  return state.IsUp(node) && monitor.FindReport(wire::ROLE_NODE, node) != nullptr;
}

int64_t CountUnderreplicatedShards(const ControlState& state, const ProcessMonitor& monitor) {
  const NodeFilter is_known_up = [&](NodeId node) { return IsKnownUp(state, monitor, node); };
  return std::ranges::count_if(state.directory->shards(), [&](const auto& shard) {
    return !shard->replicas().empty() && CountMissingCopies(state, *shard, is_known_up) > 0;
  });
}

// A holder counts only once it has reported that it lacks none of its segments.
bool HasAllSegments(const ControlState& state, const ProcessMonitor& monitor, NodeId node) {
  const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, node);
  return !state.IsDown(node) && report != nullptr &&
         report->segments_complete_index() >= state.nodes.at(node).holder_change_index();
}

// Returns the live segments that lack copies on the nodes that satisfy `is_counted`.
std::vector<const wire::SegmentRecord*> FindUnderreplicatedSegments(const ControlState& state,
                                                                    const NodeFilter& is_counted) {
  std::vector<const wire::SegmentRecord*> segments;
  for (const auto& [sequence, batch] : state.batches) {
    for (const wire::SegmentRecord& segment : batch.segments()) {
      if (state.IsSegmentLive(batch, segment) &&
          CountMissingCopies(state, segment, is_counted) > 0) {
        segments.push_back(&segment);
      }
    }
  }
  return segments;
}

// Returns the holders of the segments that would lack copies without the draining nodes.
std::set<NodeId> FindNeededHolders(const ControlState& state, const ProcessMonitor& monitor) {
  const auto is_counted = [&](NodeId node) {
    return state.IsActiveAndNotDown(node) && HasAllSegments(state, monitor, node);
  };
  std::set<NodeId> holders;
  for (const wire::SegmentRecord* segment : FindUnderreplicatedSegments(state, is_counted)) {
    holders.insert_range(segment->holders());
  }
  return holders;
}

// Returns the hosts that can hold a batch's segments.
size_t CountAvailableHosts(const ControlState& state) {
  std::set<std::string_view> hosts;
  for (const auto& [node, record] : state.nodes) {
    if (state.IsActiveAndNotDown(node) && IsAdmittedHolder(record)) {
      hosts.insert(record.process().host());
    }
  }
  return hosts.size();
}

Json DescribeProcess(std::string_view role, const wire::ProcessInfo& process,
                     std::string_view state, const wire::ProcessReport* report) {
  Json counters = Json::object();
  if (report != nullptr) {
    for (const wire::Counter& counter : report->counters()) {
      counters[counter.name()] = counter.value();
    }
  }
  return {
      {"role", role},
      {"id", process.id()},
      {"host", process.host()},
      {"state", state},
      {"pid", process.pid()},
      {"version", process.version()},
      {"data_directory", process.data_directory()},
      {"address", process.flight_address().empty() ? process.address() : process.flight_address()},
      {"counters", std::move(counters)},
  };
}

std::string_view DescribeHandover(const ControlState& state, NodeId node) {
  if (!IsHandingOverQueries(state, node)) return "none";
  return HasHandedOverQueries(state, node) ? "complete" : "pending";
}

std::string FormatDocument(const Json& document) {
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Appends a JSON array to `text`. As one value, it would take 4 times the memory of its text.
void AppendProcesses(const ControlState& state, const ProcessMonitor& monitor,
                     const CoordinatorOptions& options, bool is_backup_overdue, Time now,
                     std::string& text) {
  text += '[';
  const auto append_process = [&text](const Json& process) {
    if (text.back() != '[') text += ',';
    text += FormatDocument(process);
  };
  std::optional<std::set<NodeId>> needed_holders;
  for (const auto& [id, node] : state.nodes) {
    if (node.mode() == wire::NODE_MODE_REMOVED) continue;
    const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, id);
    std::string_view name = IsKnownUp(state, monitor, id) ? "up" : "joining";
    if (state.IsDown(id)) name = "down";
    Json process = DescribeProcess("node", node.process(), name, report);
    process["is_slow"] = monitor.GetDiskCapacity(id) < 1;
    process["capacity_percent"] = std::lround(100 * monitor.GetDiskCapacity(id));
    process["is_starved"] = state.IsStarved(id);
    process["disk_fault"] = kDiskFaultNames.at(monitor.GetDiskFault(id));
    process["stall"] = kStallNames.at(std::to_underlying(monitor.GetStall(id)));
    process["is_port_closed"] = monitor.HasClosedPort(id);
    process["handover"] = DescribeHandover(state, id);
    process["mode"] = "active";
    if (node.mode() != wire::NODE_MODE_ACTIVE) {
      if (!needed_holders) needed_holders = FindNeededHolders(state, monitor);
      process["mode"] = is_backup_overdue || needed_holders->contains(id) ||
                                state.directory->HasReplicas(id) || IsInHolderSet(node)
                            ? "draining"
                            : "drained";
    }
    append_process(process);
  }
  for (const auto& [id, gateway] : state.gateways) {
    const bool is_up = gateway.is_up() && monitor.IsReporting(wire::ROLE_GATEWAY, id, now);
    append_process(DescribeProcess("gateway", gateway.process(), is_up ? "up" : "down",
                                   monitor.FindReport(wire::ROLE_GATEWAY, id)));
  }
  const auto& addresses = options.process.coordinator_addresses;
  for (uint32_t id = 0; id < addresses.size(); ++id) {
    const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_COORDINATOR, id);
    wire::ProcessInfo process = report != nullptr ? report->process() : wire::ProcessInfo();
    process.set_id(id);
    process.set_address(addresses[id]);
    std::string_view name =
        monitor.IsReporting(wire::ROLE_COORDINATOR, id, now) ? "standby" : "down";
    if (id == options.process.id) name = "active";
    append_process(DescribeProcess("coordinator", process, name, report));
  }
  text += ']';
}

// Returns the node that is up and has applied the fewest rounds, or null if all have applied
// every planned round.
Json FindSlowestNode(const ControlState& state, const ProcessMonitor& monitor) {
  Json slowest_node;
  uint64_t lowest_round = state.cluster.planned_round();
  for (const NodeId node : std::views::keys(state.nodes)) {
    if (!IsKnownUp(state, monitor, node)) continue;
    const uint64_t round = monitor.FindReport(wire::ROLE_NODE, node)->applied_round();
    if (round >= lowest_round) continue;
    lowest_round = round;
    slowest_node = node;
  }
  return slowest_node;
}

Json DescribeRoundTimes(const RoundTimer::Histogram& histogram) {
  Json counts = Json::object();
  for (const auto& [bound, count] : histogram) {
    counts[std::to_string(bound / std::chrono::microseconds(1))] = count;
  }
  return counts;
}

Json DescribeAppliedTimes(const RoundTimer& round_timer) {
  Json histograms = Json::object();
  for (const auto& [percent, histogram] :
       std::views::zip(RoundTimer::kAppliedPercents, round_timer.applied_histograms())) {
    histograms[std::to_string(percent)] = DescribeRoundTimes(histogram);
  }
  return histograms;
}

Json DescribeLastNodes(const RoundTimer& round_timer) {
  Json counts = Json::object();
  for (const auto& [node, count] : round_timer.last_node_counts()) {
    counts[std::to_string(node)] = count;
  }
  return counts;
}

}  // namespace

bool MayShowCopiesAsFinished(const ControlState& state, const ProcessMonitor& monitor) {
  return CountUnderreplicatedShards(state, monitor) == 0 ||
         std::ranges::contains(std::views::values(state.nodes), wire::NODE_MODE_DRAINING,
                               &wire::NodeRecord::mode);
}

std::string BuildStatusDocument(const ControlState& state, const ProcessMonitor& monitor,
                                const Admission& admission, const TrafficMonitor& traffic,
                                const RoundTimer& round_timer, const CoordinatorOptions& options,
                                size_t foreign_node_count, bool is_backup_overdue, Time now) {
  const wire::ClusterRecord& cluster = state.cluster;
  const auto count_shards = [&](auto is_counted) {
    return std::ranges::count_if(state.directory->shards(), [&](const auto& shard) {
      return !shard->replicas().empty() && is_counted(*shard);
    });
  };
  const auto has_all_segments = [&](NodeId node) { return HasAllSegments(state, monitor, node); };
  const auto is_up = [&](const auto& entry) {
    const auto& [node, record] = entry;
    if (record.mode() != wire::NODE_MODE_ACTIVE && !state.directory->HasReplicas(node)) return true;
    return state.IsUp(node) &&
           (IsAdmittedHolder(record) || record.mode() != wire::NODE_MODE_ACTIVE) &&
           monitor.IsReporting(wire::ROLE_NODE, node, now);
  };
  const bool is_ready = !cluster.is_halted() && !cluster.awaits_fence() &&
                        std::ranges::all_of(state.nodes, is_up) &&
                        state.directory->GetUnreachableRanges().IsEmpty() &&
                        state.ChooseNodes({}, 0).size() == cluster.replication_factor();
  Json document = {
      {"is_ready", is_ready},
      {"is_halted", cluster.is_halted()},
      {"awaits_init", cluster.awaits_creation()},
      {"is_log_unverified", cluster.awaits_fence()},
      {"foreign_node_count", foreign_node_count},
      {"is_disk_space_low", !state.HasDiskSpace(0)},
      {"replication_factor", cluster.replication_factor()},
      {"available_host_count", CountAvailableHosts(state)},
      {"sequence", cluster.last_sequence()},
      {"planned_sequence", cluster.planned_sequence()},
      {"planned_round", cluster.planned_round()},
      {"closed_round", cluster.closed_round()},
      {"answered_round", cluster.answered_round()},
      {"durable_round", cluster.durable_round()},
      {"term", state.GetPosition().term() >> 32},
      {"control_log_index", cluster.index()},
      {"control_backup_index", cluster.backup().position().index()},
      {"round_counts_by_microseconds", DescribeRoundTimes(round_timer.histogram())},
      {"round_counts_by_applied_percent", DescribeAppliedTimes(round_timer)},
      {"round_counts_by_last_node", DescribeLastNodes(round_timer)},
      {"backlog_bytes", admission.backlog_bytes()},
      {"backlog_limit_bytes", admission.limit_bytes()},
      {"control_state_bytes", admission.control_state_bytes()},
      {"control_view_bytes", admission.view_bytes()},
      {"control_view_limit_bytes", admission.view_limit_bytes()},
      {"control_state_limit_bytes", admission.control_state_limit_bytes()},
      {"commit_wait_reason", admission.GetWaitReason()},
      {"slowest_node", FindSlowestNode(state, monitor)},
      {"shard_count", count_shards([](const wire::Shard&) { return true; })},
      {"backfilling_shard_count", count_shards([](const wire::Shard& shard) {
         return !std::ranges::all_of(shard.replicas(), IsComplete);
       })},
      {"underreplicated_shard_count",
       std::max<int64_t>(CountUnderreplicatedShards(state, monitor), is_backup_overdue ? 1 : 0)},
      {"unreachable_shard_count",
       count_shards([](const wire::Shard& shard) { return !shard.has_query_node(); })},
      {"damaged_shard_count", count_shards(HasDamagedReplica)},
      {"underreplicated_segment_count",
       FindUnderreplicatedSegments(state, has_all_segments).size()},
  };
  AddTableStatus(state, monitor, document);
  AddRangeStatus(state, traffic, now, document);
  std::string text = FormatDocument(document);
  text.back() = ',';
  text += R"("processes":)";
  AppendProcesses(state, monitor, options, is_backup_overdue, now, text);
  text += '}';
  CountWork(Work::kStatusBytes, text.size());
  return text;
}

}  // namespace buftree
