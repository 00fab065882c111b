#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "control/commands.pb.h"
#include "control/control_state.h"

// A client repeats a request through another gateway when it gets no reply, and the first copy may
// arrive after the client's later requests. Its revision keeps it from undoing them.

namespace buftree {

// Returns the index of the last entry whose effects `request` may undo.
uint64_t GetRevision(const wire::ClientRequest& request);

// Returns a status if `request` must have no effect, because its table, node or session has changed
// since its revision. That is the status that the request would have had before the change.
std::optional<Status> CheckRevision(const ControlState& state, const wire::ClientRequest& request);

void RememberDrop(ControlState& state, const wire::TableRecord& table);

}  // namespace buftree
