#pragma once

#include <nlohmann/json.hpp>

#include "control/control_state.h"
#include "coordinator/balancing/traffic_monitor.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {

// Adds the fields of the status document that describe tables, their results and their striped
// ranges. It omits keys, which are card data.
void AddTableStatus(const ControlState& state, const ProcessMonitor& monitor,
                    const TrafficMonitor& traffic, nlohmann::ordered_json& document);

}  // namespace buftree
