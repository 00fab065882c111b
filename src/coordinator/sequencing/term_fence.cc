#include "coordinator/sequencing/term_fence.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string_view>

#include "control/holder_set.h"

namespace buftree {
namespace {

// Returns on how many hosts a log leaves its positions. With one copy of each segment, the control
// backup still has two.
size_t GetEvidenceHostCount(const ControlState& state) {
  return std::max(state.cluster.replication_factor(), 2U);
}

// Decides when a change that has started is synced on enough hosts.
class ChangeQuorum {
 public:
  ChangeQuorum(const ControlState& state, const FencedIndexGetter& get_fenced_index)
      : state_(state) {
    for (const auto& [node, record] : state.nodes) {
      if (WasAdmittedHolder(record)) known_hosts_.insert(record.process().host());
      if (!IsAdmittedHolder(record)) continue;
      SyncedIndexes& indexes = indexes_by_host_[record.process().host()];
      indexes.admitted = std::max(indexes.admitted, get_fenced_index(node));
      if (record.holder_state() != wire::HOLDER_STATE_MEMBER || !state.IsActiveAndNotDown(node)) {
        continue;
      }
      indexes.remaining = std::max(indexes.remaining, get_fenced_index(node));
      remaining_hosts_.insert(record.process().host());
    }
  }

  bool CanEnter(const wire::NodeRecord& record) const {
    const size_t copy_count =
        std::min<size_t>(state_.cluster.replication_factor(), known_hosts_.size());
    size_t host_count = std::min(copy_count, indexes_by_host_.size());
    // Old logs wait for such a node already, but it has forgotten what it has fenced. It suffices
    // that the other hosts are too few to have taken a batch of another log.
    if (record.holder_state() == wire::HOLDER_STATE_REENTERING) {
      host_count = std::min(host_count, known_hosts_.size() - copy_count + 1);
    }
    return CountSyncedHosts(record, &SyncedIndexes::admitted) >= host_count;
  }

  // A node that may return stays if the set could not lose another host without it. It then counts
  // as remaining in later calls.
  bool TryLeave(const wire::NodeRecord& record, bool may_return) {
    const size_t host_count = GetEvidenceHostCount(state_);
    const std::string_view host = record.process().host();
    if (may_return && known_hosts_.size() > 1 &&
        (remaining_hosts_.size() <= host_count || retained_hosts_.contains(host))) {
      remaining_hosts_.insert(host);
      retained_hosts_.insert(host);
      return false;
    }
    return CountSyncedHosts(record, &SyncedIndexes::remaining) >=
           std::min(host_count, indexes_by_host_.size());
  }

 private:
  // The highest fenced index of a host's admitted nodes, and of those among them that stay.
  struct SyncedIndexes {
    uint64_t admitted = 0;
    uint64_t remaining = 0;
  };

  size_t CountSyncedHosts(const wire::NodeRecord& record, uint64_t SyncedIndexes::* index) const {
    return std::ranges::count_if(std::views::values(indexes_by_host_), [&](const auto& indexes) {
      return indexes.*index >= record.holder_state_index();
    });
  }

  const ControlState& state_;
  std::map<std::string_view, SyncedIndexes> indexes_by_host_;
  // Includes those whose directories were replaced.
  std::set<std::string_view> known_hosts_;
  std::set<std::string_view> remaining_hosts_;
  std::set<std::string_view> retained_hosts_;
};

}  // namespace

std::vector<NodeId> FindUnfencedNodes(const ControlState& state,
                                      const FencedIndexGetter& get_fenced_index) {
  const uint64_t start_index = state.cluster.term_starts().rbegin()->index();
  std::vector<NodeId> nodes;
  for (const auto& [node, record] : state.nodes) {
    if (IsInHolderSet(record) && get_fenced_index(node) < start_index) nodes.push_back(node);
  }
  return nodes;
}

bool CanCompleteFence(const ControlState& state, const FencedIndexGetter& get_fenced_index) {
  const std::vector<NodeId> missing_nodes = FindUnfencedNodes(state, get_fenced_index);
  std::set<std::string_view> missing_hosts;
  for (const NodeId node : missing_nodes)
    missing_hosts.insert(state.nodes.at(node).process().host());
  // A cluster on a single host may lack one node.
  const auto is_witness = [&](const auto& entry) {
    const auto& [node, record] = entry;
    return IsAdmittedHolder(record) &&
           (missing_nodes.size() == 1 ? node != missing_nodes.front()
                                      : !missing_hosts.contains(record.process().host()));
  };
  return missing_hosts.empty() || (missing_hosts.size() < GetEvidenceHostCount(state) &&
                                   std::ranges::any_of(state.nodes, is_witness));
}

std::vector<wire::SetHolderState> PlanHolderChanges(
    const ControlState& state, const FencedIndexGetter& get_fenced_index,
    const std::function<bool(NodeId)>& has_checkpoint, Duration repair_delay) {
  std::optional<ChangeQuorum> quorum;
  const auto get_quorum = [&]() -> ChangeQuorum& {
    return quorum ? *quorum : quorum.emplace(state, get_fenced_index);
  };
  const auto can_leave = [&](NodeId node, const wire::NodeRecord& record) {
    // By draining a node that is down, the operator gives it up.
    if (record.mode() != wire::NODE_MODE_ACTIVE && state.IsDown(node)) return true;
    // A drained node is no spare, because the operator may erase it.
    const bool is_given_up = record.mode() != wire::NODE_MODE_ACTIVE ||
                             (state.IsDown(node) &&
                              Duration(state.cluster.time() - record.state_time()) >= repair_delay);
    const bool may_return = !is_given_up || state.directory->HasReplicas(node);
    return get_quorum().TryLeave(record, may_return);
  };
  const auto choose_state = [&](NodeId node, const wire::NodeRecord& record) {
    // The log is not retained for such a node, so it could not fence a term after a restart.
    const bool is_abandoned = record.state() == wire::NODE_STATE_JOINING && !has_checkpoint(node) &&
                              !state.directory->HasReplicas(node);
    const bool is_eligible = !is_abandoned && record.state() != wire::NODE_STATE_DOWN &&
                             record.mode() == wire::NODE_MODE_ACTIVE;
    if (IsAdmittedHolder(record)) {
      if (is_eligible) return wire::HOLDER_STATE_MEMBER;
      return record.holder_state() == wire::HOLDER_STATE_LEAVING && can_leave(node, record)
                 ? wire::HOLDER_STATE_OUTSIDE
                 : wire::HOLDER_STATE_LEAVING;
    }
    // Without a checkpoint, the directory would count as empty after a restart.
    if (!state.IsActiveAndNotDown(node) || (!WasAdmittedHolder(record) && !has_checkpoint(node))) {
      return wire::HOLDER_STATE_OUTSIDE;
    }
    // The first nodes of a new cluster must not depend on each other.
    const bool is_admitted = state.cluster.last_table_id() == 0 ||
                             (IsInHolderSet(record) && get_quorum().CanEnter(record));
    if (is_admitted) return wire::HOLDER_STATE_MEMBER;
    return IsInHolderSet(record) ? record.holder_state() : wire::HOLDER_STATE_ENTERING;
  };
  std::vector<wire::SetHolderState> changes;
  for (const auto& [node, record] : state.nodes) {
    const wire::HolderState holder_state = choose_state(node, record);
    if (holder_state == record.holder_state()) continue;
    changes.emplace_back().set_node(node);
    changes.back().set_state(holder_state);
  }
  return changes;
}

}  // namespace buftree
