#include "simulation/fence_fault_model.h"

#include <algorithm>
#include <ranges>

namespace buftree {

void FenceFaultModel::RecordEntry(const ControlState& state, const InjectedFaults& faults,
                                  Time time) {
  for (const auto& [node, record] : state.nodes) {
    const bool is_member = record.holder_state() == wire::HOLDER_STATE_MEMBER;
    if (!is_member && !expected_members_.contains(node)) continue;
    Time& running_time = expected_members_.try_emplace(node, time).first->second;
    if (!state.IsDown(node)) running_time = time;
    if (is_member || state.cluster.awaits_fence()) continue;
    const bool is_drained =
        faults.drained_nodes.contains(node) && record.mode() != wire::NODE_MODE_ACTIVE;
    const bool has_spare_host = GetMemberHosts(node).size() > replication_factor_;
    if (is_drained || has_spare_host || time - running_time >= repair_delay_ ||
        faults.damaged_hosts.contains(node % host_count_)) {
      expected_members_.erase(node);
    }
  }
}

bool FenceFaultModel::IsExceeded(const InjectedFaults& faults) const {
  std::set<uint32_t> intact_hosts = GetMemberHosts();
  std::set<uint32_t> faulty_hosts = faults.damaged_hosts;
  if (faults.destroyed_host && intact_hosts.contains(*faults.destroyed_host)) {
    faulty_hosts.insert(*faults.destroyed_host);
  }
  for (const uint32_t host : faulty_hosts) intact_hosts.erase(host);
  if (faulty_hosts.size() >= replication_factor_) return true;
  // A faulty host that runs counts for the majority, except with three copies and no spare host.
  const bool counts_empty_hosts =
      replication_factor_ == 2 || intact_hosts.size() + faulty_hosts.size() > replication_factor_;
  const size_t opposing_count = std::ranges::count_if(faulty_hosts, [&](uint32_t host) {
    return !counts_empty_hosts || host == faults.destroyed_host;
  });
  return opposing_count > 0 && opposing_count >= intact_hosts.size();
}

std::set<uint32_t> FenceFaultModel::GetMemberHosts(std::optional<NodeId> excluded_node) const {
  std::set<uint32_t> hosts;
  for (const NodeId node : std::views::keys(expected_members_)) {
    if (node != excluded_node) hosts.insert(node % host_count_);
  }
  return hosts;
}

}  // namespace buftree
