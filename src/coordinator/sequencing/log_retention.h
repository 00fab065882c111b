#pragma once

#include <cstdint>

#include "control/control_state.h"

namespace buftree {

// Returns whether the log is retained for a node that is down. A node of the holder set needs it
// even without replicas, because an outdated directory cannot fence a term.
bool NeedsLogWhileDown(const ControlState& state, NodeId node);

// Returns whether the log should be kept although every node has `durable_round` on disk, because a
// former data directory of some node may return and replay it.
//
// It is kept at least until every node has checkpointed a round that was planned after the
// directory was replaced, which proves that the other copies still existed then. While backfills
// run or are suspended, it is kept for as long as that takes little memory and disk space.
bool KeepsLogForFormerDirectory(const ControlState& state, uint64_t durable_round);

}  // namespace buftree
