#pragma once

#include <nlohmann/json.hpp>

#include "control/control_state.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {

// Adds the fields of the status document that describe tables and their results.
void AddTableStatus(const ControlState& state, const ProcessMonitor& monitor,
                    nlohmann::ordered_json& document);

}  // namespace buftree
