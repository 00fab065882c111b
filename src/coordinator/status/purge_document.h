#pragma once

#include <string>

#include "base/task.h"
#include "control/control_state.h"
#include "control/purge.pb.h"
#include "coordinator/health/process_monitor.h"
#include "net/rpc.h"

namespace buftree {

// Has every node start `purge`, unless it has, and returns the JSON document of the purge_table
// action in docs/protocol.md.
Task<std::string> PollPurge(Rpc& rpc, const ControlState& state, const ProcessMonitor& monitor,
                            wire::Purge purge);

}  // namespace buftree
