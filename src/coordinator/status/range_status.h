#pragma once

#include <nlohmann/json.hpp>

#include "control/control_state.h"
#include "coordinator/balancing/traffic_monitor.h"

namespace buftree {

// Adds the striped and the busiest key ranges to the status `document`. It omits keys, which are
// card data.
void AddRangeStatus(const ControlState& state, const TrafficMonitor& traffic, Time now,
                    nlohmann::ordered_json& document);

}  // namespace buftree
