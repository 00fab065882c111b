#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "control/control_state.h"

namespace buftree {

// Returns the members of `node`'s group that are neither down nor among the ascending
// `starved_nodes`. If there are none, returns those that are not down.
std::vector<NodeId> ListRelays(const ControlState& state, NodeId node,
                               std::span<const NodeId> starved_nodes);

// Returns the index in `members` of the relay for the holder or gateway `peer_id`. It has the
// position in its group that a holder has in its own, so a relay fetches from one node per group.
// The peers of a position without a member are spread over all members. REQUIRES: `members` are
// from ListRelays, and not empty.
size_t FindRelayIndex(const ControlState& state, std::span<const NodeId> members, uint32_t peer_id);

// Returns the member at `index`, and its substitute if there is another member. The nodes of one
// host are slow or silent together, so the substitute is on another host if possible.
std::vector<NodeId> ListRelayCandidates(const ControlState& state, std::span<const NodeId> members,
                                        size_t index);

}  // namespace buftree
