#include "control/holder_set.h"

#include <algorithm>
#include <ranges>

namespace buftree {
namespace {

// A state from before version 4 has every node as a member. Removes the replaced and drained ones.
void DeriveHolderSet(ControlState& state) {
  for (auto& [node, record] : state.nodes) {
    if (!state.IsActiveAndNotDown(node) && !state.directory->HasReplicas(node)) {
      record.set_holder_state(wire::HOLDER_STATE_OUTSIDE);
    }
  }
}

}  // namespace

void StartFence(ControlState& state) {
  wire::ClusterRecord& cluster = state.cluster;
  if (cluster.fence_index() == 0) DeriveHolderSet(state);
  cluster.clear_pending_verification();
  cluster.set_awaits_fence(std::ranges::any_of(std::views::values(state.nodes), IsInHolderSet));
  cluster.set_fence_index(cluster.index());
}

void SetHolderState(ControlState& state, NodeId node, wire::HolderState holder_state) {
  const auto entry = state.nodes.find(node);
  if (entry == state.nodes.end()) return;
  entry->second.set_holder_state(holder_state);
  entry->second.set_holder_state_index(state.cluster.index());
  if (holder_state != wire::HOLDER_STATE_MEMBER && holder_state != wire::HOLDER_STATE_OUTSIDE) {
    state.cluster.set_fence_index(state.cluster.index());
  }
}

void RegisterHolder(ControlState& state, NodeId node, std::string_view host,
                    bool has_current_directory) {
  const wire::NodeRecord& record = state.nodes.at(node);
  const bool has_same_host = record.incarnation() != 0 && record.process().host() == host;
  if (!has_current_directory) {
    const bool reenters = has_same_host && WasAdmittedHolder(record);
    SetHolderState(state, node,
                   reenters ? wire::HOLDER_STATE_REENTERING : wire::HOLDER_STATE_OUTSIDE);
  } else if (!has_same_host && IsInHolderSet(record)) {
    SetHolderState(state, node, wire::HOLDER_STATE_ENTERING);
  }
}

Status CheckTermIsFenced(const ControlState& state) {
  const bool may_be_old = state.entry_version >= 4
                              ? state.cluster.awaits_fence()
                              : state.cluster.pending_verification().is_store_restored();
  return may_be_old ? MakeRefusal(kUnfencedTermMessage) : Status::OK();
}

bool NeedsFencedTerm(const wire::ClientRequest& request) {
  return request.has_commit_batch() || request.has_create_table() || request.has_drop_table() ||
         request.has_open_session() || request.has_begin_export() || request.has_add_column() ||
         request.has_create_snapshot() || request.has_drop_snapshot();
}

}  // namespace buftree
