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

// Returns whether a set on `host_count` hosts can lose one and still leave its positions.
bool HasSpareHost(const ControlState& state, size_t host_count) {
  return host_count > GetEvidenceHostCount(state);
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
      indexes.lowest = std::min(indexes.lowest, get_fenced_index(node));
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
    return CountSyncedHosts(record, &SyncedIndexes::admitted) >= host_count ||
           IsSyncedOnHalfOfHosts(record);
  }

  bool CanLeave(const wire::NodeRecord& record) const {
    return CountSyncedHosts(record, &SyncedIndexes::remaining) >=
               std::min(GetEvidenceHostCount(state_), indexes_by_host_.size()) ||
           IsSyncedOnHalfOfHosts(record);
  }

  // Retains a node that may return if the set could not lose another host without it. It then
  // counts as remaining in later calls.
  bool TryRetain(const wire::NodeRecord& record) {
    const std::string_view host = record.process().host();
    const bool has_spare_host = HasSpareHost(state_, remaining_hosts_.size());
    if (known_hosts_.size() <= 1 || (has_spare_host && !retained_hosts_.contains(host))) {
      return false;
    }
    remaining_hosts_.insert(host);
    retained_hosts_.insert(host);
    return true;
  }

 private:
  // The lowest and the highest fenced index of a host's admitted nodes, and the highest of those
  // among them that stay.
  struct SyncedIndexes {
    uint64_t lowest = UINT64_MAX;
    uint64_t admitted = 0;
    uint64_t remaining = 0;
  };

  size_t CountSyncedHosts(const wire::NodeRecord& record, uint64_t SyncedIndexes::* index) const {
    return std::ranges::count_if(std::views::values(indexes_by_host_), [&](const auto& indexes) {
      return indexes.*index >= record.holder_state_index();
    });
  }

  // Every fence includes a node of one of these hosts, because of HasHostMajority.
  bool IsSyncedOnHalfOfHosts(const wire::NodeRecord& record) const {
    return !HasSpareHost(state_, known_hosts_.size()) &&
           2 * CountSyncedHosts(record, &SyncedIndexes::lowest) >= known_hosts_.size();
  }

  const ControlState& state_;
  std::map<std::string_view, SyncedIndexes> indexes_by_host_;
  // Includes those whose directories were replaced.
  std::set<std::string_view> known_hosts_;
  std::set<std::string_view> remaining_hosts_;
  std::set<std::string_view> retained_hosts_;
};

// Returns whether a member with a rejected directory counts for the majority. It may have lost the
// position of a change by half of the hosts, which only a set without a spare host makes, or any
// set under 0.6.0. With up to two copies it counts there too, so that the replacement of one disk
// needs no recovery.
bool CountsRejectedMembers(const ControlState& state) {
  if (state.cluster.replication_factor() <= 2) return true;
  if (state.cluster.awaits_first_fence_after_upgrade()) return false;
  std::set<std::string_view> member_hosts;
  for (const wire::NodeRecord& record : std::views::values(state.nodes)) {
    if (record.holder_state() == wire::HOLDER_STATE_MEMBER) {
      member_hosts.insert(record.process().host());
    }
  }
  return HasSpareHost(state, member_hosts.size());
}

// Returns whether the hosts on which a member has responded outnumber the other hosts with a silent
// node, which could otherwise have changed the set in a later log. A node that enters, reenters or
// leaves is no member, because that log may have counted the hosts without it.
bool HasHostMajority(const ControlState& state, const std::vector<NodeId>& unfenced_nodes,
                     const std::set<NodeId>& rejected_nodes) {
  const bool counts_rejected_members = CountsRejectedMembers(state);
  std::map<std::string_view, bool> has_response_by_host;
  for (const auto& [node, record] : state.nodes) {
    // Where a rejection equals silence, both count only for a node that could sync a later change.
    const bool is_silent =
        counts_rejected_members ? !rejected_nodes.contains(node) : IsAdmittedHolder(record);
    if (is_silent && std::ranges::binary_search(unfenced_nodes, node)) {
      has_response_by_host.emplace(record.process().host(), false);
    } else if (record.holder_state() == wire::HOLDER_STATE_MEMBER) {
      has_response_by_host[record.process().host()] = true;
    }
  }
  const auto silent_count = std::ranges::count(std::views::values(has_response_by_host), false);
  return silent_count == 0 || 2 * silent_count < std::ssize(has_response_by_host);
}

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

bool CanCompleteFence(const ControlState& state, const FencedIndexGetter& get_fenced_index,
                      const std::set<NodeId>& rejected_nodes) {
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
                                   std::ranges::any_of(state.nodes, is_witness) &&
                                   HasHostMajority(state, missing_nodes, rejected_nodes));
}

bool ExcludesLaterTerm(const ControlState& state,
                       const std::function<bool(NodeId)>& has_seen_entry) {
  const auto can_complete_fence = [&](bool with_witnesses) {
    const auto get_fenced_index = [&](NodeId node) -> uint64_t {
      // A replaced directory may have fenced that term.
      const bool is_witness = IsAdmittedHolder(state.nodes.at(node)) && has_seen_entry(node);
      return is_witness == with_witnesses ? UINT64_MAX : 0;
    };
    return CanCompleteFence(state, get_fenced_index, /*rejected_nodes=*/{});
  };
  return !can_complete_fence(/*with_witnesses=*/false) ||
         can_complete_fence(/*with_witnesses=*/true);
}

std::vector<wire::SetHolderState> PlanHolderChanges(
    const ControlState& state, const FencedIndexGetter& get_fenced_index,
    const std::function<bool(NodeId)>& has_checkpoint, Duration repair_delay,
    const std::function<bool(NodeId)>& is_replaced) {
  std::optional<ChangeQuorum> quorum;
  const auto get_quorum = [&]() -> ChangeQuorum& {
    return quorum ? *quorum : quorum.emplace(state, get_fenced_index);
  };
  const auto try_retain = [&](NodeId node, const wire::NodeRecord& record) {
    // A drained node is no spare, because the operator may erase it.
    const bool is_given_up = record.mode() != wire::NODE_MODE_ACTIVE || is_replaced(node) ||
                             (state.IsDown(node) &&
                              Duration(state.cluster.time() - record.state_time()) >= repair_delay);
    const bool may_return = !is_given_up || state.directory->HasReplicas(node);
    return may_return && get_quorum().TryRetain(record);
  };
  const auto choose_state = [&](NodeId node, const wire::NodeRecord& record) {
    // The log is not retained for such a node, so it could not fence a term after a restart.
    const bool is_abandoned = record.state() == wire::NODE_STATE_JOINING && !has_checkpoint(node) &&
                              !state.directory->HasReplicas(node);
    const bool is_eligible = !is_abandoned && record.state() != wire::NODE_STATE_DOWN &&
                             record.mode() == wire::NODE_MODE_ACTIVE;
    if (IsAdmittedHolder(record)) {
      if (is_eligible || try_retain(node, record)) return wire::HOLDER_STATE_MEMBER;
      return record.holder_state() == wire::HOLDER_STATE_LEAVING && get_quorum().CanLeave(record)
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
