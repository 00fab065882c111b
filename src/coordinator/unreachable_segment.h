#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "control/control_state.h"

namespace buftree {

// A segment with updates whose holders are all down, and that no closed round includes. Its keys
// are unknown and nodes apply rounds in order, so no later query can be answered.
struct UnreachableSegment {
  // One of its holders. The control log refuses a new batch that lists it.
  wire::CommitBatch::Holder holder;
  // The error for a batch with queries.
  Status refusal;
};

std::optional<UnreachableSegment> FindUnreachableSegment(const ControlState& state,
                                                         uint64_t closed_round);

}  // namespace buftree
