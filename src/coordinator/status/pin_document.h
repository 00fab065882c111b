#pragma once

#include <string>

#include "control/control_state.h"

namespace buftree {

// Returns the JSON document of the `list_pins` action in docs/protocol.md.
std::string BuildPinDocument(const ControlState& state);

}  // namespace buftree
