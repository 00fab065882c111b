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
// With `is_backup_overdue`, a recovery would lack some copies, so it shows at least one
// under-replicated shard, and no node as drained.
std::string BuildStatusDocument(const ControlState& state, const ProcessMonitor& monitor,
                                const Admission& admission, const TrafficMonitor& traffic,
                                const RoundTimer& round_timer, const CoordinatorOptions& options,
                                size_t foreign_node_count, bool is_backup_overdue, Time now);

// Returns false if that document shows neither full replication nor a drained node.
bool MayShowCopiesAsFinished(const ControlState& state, const ProcessMonitor& monitor);

}  // namespace buftree
