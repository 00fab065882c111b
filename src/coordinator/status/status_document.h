#pragma once

#include <string>

#include "base/runtime.h"
#include "control/control_state.h"
#include "coordinator/admission/admission.h"
#include "coordinator/balancing/traffic_monitor.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/health/process_monitor.h"
#include "coordinator/sequencing/round_timer.h"

namespace buftree {

// Returns the JSON document of the `status` action in docs/protocol.md.
std::string BuildStatusDocument(const ControlState& state, const ProcessMonitor& monitor,
                                const Admission& admission, const TrafficMonitor& traffic,
                                const RoundTimer& round_timer, const CoordinatorOptions& options,
                                size_t foreign_node_count, Time now);

}  // namespace buftree
