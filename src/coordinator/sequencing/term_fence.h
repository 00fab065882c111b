#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <vector>

#include "base/runtime.h"
#include "control/commands.pb.h"
#include "control/control_state.h"

// The quorums of the holder set of control/holder_set.h. A batch and a change of the set each leave
// a position on replication_factor hosts, and a fence misses fewer hosts than that. A log that
// lacks either thus meets a node that halts it. A set without a spare host must survive the
// loss of one, so there a change may instead be on all nodes of half of the hosts, and a fence
// includes a node of more than half. See journal/term-fence.md.

namespace buftree {

// Returns the last entry whose position the node has synced since it started, or 0.
using FencedIndexGetter = std::function<uint64_t(NodeId)>;

// Returns the nodes of the holder set that have not synced the current term.
std::vector<NodeId> FindUnfencedNodes(const ControlState& state,
                                      const FencedIndexGetter& get_fenced_index);

// Returns whether those nodes are on so few hosts that the term may serve. `rejected_nodes`
// have tried to register in this term, with an empty or outdated directory.
bool CanCompleteFence(const ControlState& state, const FencedIndexGetter& get_fenced_index,
                      const std::set<NodeId>& rejected_nodes);

// Returns whether no later term can have been fenced. `has_seen_entry` tells whether a node has
// seen an entry that was appended after the time at which such a term could have begun.
bool ExcludesLaterTerm(const ControlState& state,
                       const std::function<bool(NodeId)>& has_seen_entry);

// Returns the next steps towards a holder set of the nodes that run and are not draining. A node is
// given up once it has no replicas and has been down for `repair_delay`, or satisfies
// `is_replaced`.
// `has_checkpoint` tells whether a node's directory would count as current after a restart.
// REQUIRES: the term is fenced.
std::vector<wire::SetHolderState> PlanHolderChanges(
    const ControlState& state, const FencedIndexGetter& get_fenced_index,
    const std::function<bool(NodeId)>& has_checkpoint, Duration repair_delay,
    const std::function<bool(NodeId)>& is_replaced = [](NodeId) { return false; });

}  // namespace buftree
