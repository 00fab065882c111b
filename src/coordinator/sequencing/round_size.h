#pragma once

#include <cstdint>

#include "base/runtime.h"
#include "control/control_state.h"

namespace buftree {

// Returns the limit for the updates of one round, which is also that for its queries.
uint64_t ComputeRoundBytes(const ControlState& state, uint64_t max_bytes_per_node);

// Returns the least time from one round to the next. Every round costs each node a call per source,
// so rounds are further apart in a larger cluster, and while results take `result_delay` anyway.
Duration ComputeRoundInterval(const ControlState& state, uint64_t round_bytes,
                              Duration result_delay);

}  // namespace buftree
