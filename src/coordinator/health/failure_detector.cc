#include "coordinator/health/failure_detector.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>

#include <spdlog/spdlog.h>

#include "control/control_route.h"
#include "control/control_timeouts.h"

namespace buftree {
namespace {

// One pass of the coordinator's loop counts as at most this fraction of the node timeout.
constexpr int kStepDivisor = 6;
// A process is late after this fraction of the node timeout.
constexpr int kLateDivisor = 3;
// Many hosts are more than this fraction of them, and more than the replication factor.
constexpr size_t kLateHostDivisor = 50;
// In units of the node timeout.
constexpr int kMassFailureTimeouts = 3;
constexpr int kOverloadTimeouts = 10;
constexpr int kGatewayTimeouts = 10;

const std::string& GetHost(const ControlState& state, NodeId node) {
  return state.nodes.at(node).process().host();
}

size_t CountHosts(const ControlState& state) {
  std::set<std::string_view> hosts;
  for (const wire::NodeRecord& record : std::views::values(state.nodes)) {
    hosts.insert(record.process().host());
  }
  return hosts.size();
}

// Returns whether `host` has nodes that have not been removed, and all of them are down.
bool IsHostDown(const ControlState& state, std::string_view host) {
  bool has_nodes = false;
  for (const wire::NodeRecord& record : std::views::values(state.nodes)) {
    if (record.process().host() != host || record.mode() == wire::NODE_MODE_REMOVED) continue;
    if (record.state() != wire::NODE_STATE_DOWN) return false;
    has_nodes = true;
  }
  return has_nodes;
}

}  // namespace

void FailureDetector::StartTerm(Time now) {
  last_detection_time_ = now;
  nodes_.clear();
  gateways_.clear();
  late_hosts_.clear();
  are_many_hosts_late_ = false;
}

void FailureDetector::RecordReport(wire::Role role, uint32_t id) {
  if (role == wire::ROLE_COORDINATOR) return;
  Process& process = (role == wire::ROLE_NODE ? nodes_ : gateways_)[id];
  if (role == wire::ROLE_NODE && IsLate(process)) time_since_late_report_ = {};
  process = {.incarnation = process.incarnation};
}

Duration FailureDetector::GetTimeSinceReport(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() || are_many_hosts_late_ ? Duration::zero()
                                                       : entry->second.observed_silence_duration;
}

Duration FailureDetector::GetNodeTimeout() const {
  if (!are_many_hosts_late_) return node_timeout_;
  const bool is_overloaded = time_since_late_report_ <= kMassFailureTimeouts * node_timeout_;
  return node_timeout_ * (is_overloaded ? kOverloadTimeouts : kMassFailureTimeouts);
}

FailureDetector::Failures FailureDetector::DetectFailures(Time now) {
  const Duration step =
      std::min(now - std::exchange(last_detection_time_, now), node_timeout_ / kStepDivisor);
  time_since_late_report_ += step;
  UpdateLateHosts(step);
  Failures failures = {.nodes = FindSilentNodes(step)};
  if (are_many_hosts_late_ && !failures.nodes.empty()) {
    const std::string& host = GetHost(state_, failures.nodes.front());
    std::erase_if(failures.nodes, [&](NodeId node) { return GetHost(state_, node) != host; });
  }
  for (const auto& [id, record] : state_.gateways) {
    if (!record.is_up()) continue;
    const Duration silence = AddSilence(gateways_, id, record.incarnation(), step).silence_duration;
    // Until it expires, the nodes answer the queries of its streams and spool their rows.
    if (silence > kGatewayTimeouts * node_timeout_ ||
        (silence > GetNodeTimeout() && IsHostDown(state_, record.process().host()))) {
      failures.gateways.push_back(id);
    }
  }
  return failures;
}

FailureDetector::Process& FailureDetector::AddSilence(std::map<uint32_t, Process>& processes,
                                                      uint32_t id, uint64_t incarnation,
                                                      Duration step) {
  Process& process = processes[id];
  if (process.incarnation != incarnation) process = {.incarnation = incarnation};
  process.silence_duration += step;
  return process;
}

bool FailureDetector::IsLate(const Process& process) const {
  return process.silence_duration > std::max(node_timeout_ / kLateDivisor, 2 * kHeartbeatInterval);
}

void FailureDetector::UpdateLateHosts(Duration step) {
  for (Duration& remaining_time : std::views::values(late_hosts_)) remaining_time -= step;
  std::erase_if(late_hosts_, [](const auto& entry) { return entry.second <= Duration::zero(); });
  for (const auto& [node, record] : state_.nodes) {
    if (record.state() == wire::NODE_STATE_DOWN) continue;
    if (IsLate(AddSilence(nodes_, node, record.incarnation(), step))) {
      late_hosts_[record.process().host()] = node_timeout_;
    }
  }
  const bool are_many_late = late_hosts_.size() > state_.cluster.replication_factor() &&
                             late_hosts_.size() > CountHosts(state_) / kLateHostDivisor;
  if (are_many_late && !are_many_hosts_late_) {
    spdlog::warn("the reports of {} hosts are late, so the node timeout is extended",
                 late_hosts_.size());
  }
  are_many_hosts_late_ = are_many_late;
}

std::vector<NodeId> FailureDetector::FindSilentNodes(Duration step) {
  std::vector<NodeId> silent_nodes;
  for (auto& [node, process] : nodes_) {
    if (state_.IsDown(node)) continue;
    if (!IsLate(process)) {
      process.observed_silence_duration += step;
      continue;
    }
    const std::vector<NodeId> aggregators = GetAggregators(state_, node);
    if (std::ranges::contains(aggregators, node)) {
      process.observed_silence_duration = process.silence_duration;
    } else if (std::ranges::any_of(aggregators,
                                   [&](NodeId id) { return !IsLate(nodes_.at(id)); })) {
      process.observed_silence_duration += step;
    }
    const Duration timeout =
        state_.IsStarved(node) ? kOverloadTimeouts * node_timeout_ : GetNodeTimeout();
    if (process.observed_silence_duration > timeout) silent_nodes.push_back(node);
  }
  return silent_nodes;
}

}  // namespace buftree
