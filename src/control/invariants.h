#pragma once

#include <cstdint>

#include "base/key_range.h"
#include "base/status.h"
#include "control/control_state.h"

// What holds in the control state after every entry. Each function returns an error that names the
// first violation.

namespace buftree {

// The horizon is at least `previous_horizon`, and no query, export or later update is below it.
Status CheckHorizon(const ControlState& state, uint64_t previous_horizon);

// The shards that overlap `range`, which is not empty, are in key order with their neighbours, and
// each is unassigned or has a valid set of replicas and the right query node.
Status CheckShards(const ControlState& state, const KeyRange& range = {});

// Follows each entry in every process, and aborts on a violation: acting on such a state could
// delete a last copy. Visits only the shards that the entry has edited.
void EnforceInvariants(ControlState& state, uint64_t previous_horizon);

}  // namespace buftree
