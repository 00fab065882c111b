#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "control/control_state.h"

namespace buftree {

// Returns the JSON document of the `list_pins` action in docs/protocol.md.
std::string BuildPinDocument(const ControlState& state);

// Names the oldest pins of a table that are below `end_stamp`.
std::vector<std::string> DescribePins(const ControlState& state, uint32_t table_id,
                                      uint64_t end_stamp);

}  // namespace buftree
