#pragma once

#include <chrono>
#include <cstdint>

#include "base/runtime.h"
#include "base/status.h"
#include "control/commands.pb.h"
#include "control/control_state.h"

// Moving queries and result streams away from processes that are about to stop, so that no result
// is computed twice. See journal/result-delivery.md.

namespace buftree {

// A handover of queries that is not renewed ends after this time, and so does a detached stream.
inline constexpr Duration kHandoverLifetime = std::chrono::seconds(30);

bool IsHandingOverQueries(const ControlState& state, NodeId node);
// Returns whether `node` has delivered all results of the keys that other replicas answer for now.
// REQUIRES: IsHandingOverQueries(state, node).
bool HasHandedOverQueries(const ControlState& state, NodeId node);

Status HandOverQueries(ControlState& state, const wire::HandOverQueries& command);
// REQUIRES: `node` is not up.
void EndQueryHandover(ControlState& state, NodeId node);

Status DetachStream(ControlState& state, const wire::MovedStream& command);
Status AttachStream(ControlState& state, const wire::AttachStream& command);

// Also ends the handovers that have expired, and forgets the moved streams that have ended.
void RecordHandoverProgress(ControlState& state, const wire::RecordProgress& progress);

}  // namespace buftree
