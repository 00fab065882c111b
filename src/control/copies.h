#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "control/control_state.h"

// What counts as a copy: it is complete, intact, and on a host of its own. The commit, repairs,
// draining and the status document differ only in the nodes that they rely on.

namespace buftree {

using NodeFilter = std::function<bool(NodeId)>;

// Returns the number of different hosts among the `nodes` that satisfy `is_counted`.
uint32_t CountHosts(const ControlState& state, std::span<const NodeId> nodes,
                    const NodeFilter& is_counted);

// These return by how many the copies on the nodes that satisfy `is_counted` fall short of
// replication_factor.
uint32_t CountMissingCopies(const ControlState& state, const wire::Shard& shard,
                            const NodeFilter& is_counted);
uint32_t CountMissingCopies(const ControlState& state, const wire::SegmentRecord& segment,
                            const NodeFilter& is_counted);

// Returns whether `node` runs and has a checkpoint from which a restart would replay the log. Its
// replica of an empty table is then a copy without a backfill.
bool IsKnownToHaveCheckpoint(const ControlState& state, NodeId node);

}  // namespace buftree
