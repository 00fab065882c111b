#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "control/commands.pb.h"
#include "control/control_state.h"

namespace buftree {

// Cuts a table into shards at splitters from `key_samples`, and assigns them to the nodes that are
// up so that updates and queries that follow the samples load all nodes alike.
std::vector<wire::SetReplicas> PlanPlacement(const ControlState& state, uint32_t table_id,
                                             std::vector<std::string> key_samples);

}  // namespace buftree
