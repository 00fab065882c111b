#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/status.h"
#include "control/calls.pb.h"
#include "control/control_state.h"

// Only coordinators apply commands. A node or gateway, a *follower*, has a *view*: a ControlState
// without sessions, history, outcomes and usage, and with only the batches that
//   - have updates in a retained round, or queries in a round that some node has yet to apply,
//   - have a segment on that node, or a subscription of that gateway.
// Of their indexes it has only sequences_by_upload. A gateway also has the positions of the
// sessions that were used in the last minute, as a hint. See journal/control-views.md.

namespace buftree {

// Returns whether a node may need `batch` for a round, so that every view has it.
bool IsInRounds(const ControlState& state, const wire::BatchRecord& batch);
// Returns whether `follower` holds a segment of `batch`, or serves one of its streams.
bool IsOwnBatch(const ControlState& state, const wire::BatchRecord& batch,
                const wire::Follower& follower);

// Returns the fields of `batch` that views have.
wire::BatchRecord MakeViewRecord(const wire::BatchRecord& batch);
// Returns the view of `state` that has the batches which satisfy `is_included`.
ControlState MakeView(const ControlState& state,
                      const std::function<bool(const wire::BatchRecord&)>& is_included);
ControlState MakeView(const ControlState& state, const wire::Follower& follower);

// Applies a serialized ViewEntry. Leaves `view` unchanged if it does not continue it.
Status ApplyViewEntry(ControlState& view, const wire::Follower& follower, std::string_view entry);

}  // namespace buftree
