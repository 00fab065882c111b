#pragma once

#include "base/task.h"
#include "control/control_state.h"
#include "log/segment_log.h"
#include "net/rpc.h"

namespace buftree {

// Returns the whole segment, decoded from its fragments or copied from a holder. With
// `is_for_round`, holders read at the priority of rounds, and a slow one is replaced sooner.
Task<Result<Bytes>> FetchSegment(Rpc& rpc, const ControlState& state, SegmentId id,
                                 wire::SegmentRecord segment, bool is_for_round);

}  // namespace buftree
