#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "control/commands.pb.h"
#include "control/control_state.h"
#include "coordinator/balancing/key_samples.h"
#include "coordinator/balancing/node_loads.h"
#include "coordinator/coordinator_options.h"

namespace buftree {

// Returns the highest weight of `samples` that one node's replicas get, retiring ones included.
double ComputeMaxNodeWeight(const ControlState& state, std::span<const KeySample> samples);

// Cuts a table into shards at splitters from the `samples` of its updates, and assigns them so that
// updates and queries that follow the samples load all nodes alike. A key prefix that would
// overload a node is striped. Stripings come last, so that the rest is in place if only some
// commands are applied. A large batch in key order gets small shards that rotate over the nodes.
// A placement that `is_provisional` stripes nothing, because no later one could replace that. A
// final one leaves striped records where they are, and is empty if it would not improve the
// balance. REQUIRES: `samples` are in order of arrival.
std::vector<wire::Command> PlanPlacement(const ControlState& state, const NodeLoads& loads,
                                         const CoordinatorOptions& options,
                                         const wire::TableRecord& table,
                                         std::vector<KeySample> samples, bool is_provisional);

}  // namespace buftree
