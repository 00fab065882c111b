#pragma once

#include <cstdint>

#include "control/control_state.h"

namespace buftree {

// Returns whether a gateway that is up lists `owner` among those of its tokens.
bool IsAcceptedByLiveGateway(const ControlState& state, uint64_t owner);

}  // namespace buftree
