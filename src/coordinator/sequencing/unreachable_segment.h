#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "control/control_state.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {

// A segment that an open or future round needs, and whose holders are all down or lack it. Its keys
// are unknown and nodes apply rounds in order, so no later query can be answered.
struct UnreachableSegment {
  // One of its holders, with an incarnation that no node has. The control log refuses a new batch
  // that lists it.
  wire::CommitBatch::Holder holder;
  // The error for a batch with queries.
  Status refusal;
  // A running holder has yet to report whether it has the segment.
  bool awaits_report = false;
};

// Prefers a segment that awaits no report.
std::optional<UnreachableSegment> FindUnreachableSegment(const ControlState& state,
                                                         const ProcessMonitor& monitor,
                                                         uint64_t closed_round);

}  // namespace buftree
