#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "control/control_state.h"

namespace buftree {

// Returns the index in `members` of the relay for `segment`. It has the position in its group that
// the first holder has in its own, so a relay fetches from one node per group.
// REQUIRES: `members` are those of one group that are not down, in order, and not empty.
size_t FindRelayIndex(const ControlState& state, std::span<const NodeId> members,
                      const wire::SegmentRecord& segment);

// Returns the member at `index`, and its substitute if there is another member. The nodes of one
// host are slow or silent together, so the substitute is on another host if possible.
std::vector<NodeId> ListRelayCandidates(const ControlState& state, std::span<const NodeId> members,
                                        size_t index);

}  // namespace buftree
