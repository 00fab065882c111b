#pragma once

#include <cstdint>

#include "control/commands.pb.h"
#include "control/control_state.h"

// Named snapshots: export pins that last until they or their tables are dropped.

namespace buftree {

inline bool IsNamedSnapshot(const wire::ExportRecord& pin) { return !pin.snapshot_name().empty(); }

// Succeeds without a change if the snapshot has the requested sequence number, or, without one, if
// it was created after `revision`.
wire::Outcome CreateSnapshot(ControlState& state, uint64_t pin_id,
                             const wire::SnapshotReference& command, uint64_t revision);

// Succeeds without a change if there is no such snapshot, or if it was created after `revision`.
Status DropSnapshot(ControlState& state, const wire::SnapshotReference& command, uint64_t revision);

}  // namespace buftree
