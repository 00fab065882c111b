#pragma once

#include <cstdint>

#include "base/key_range.h"
#include "control/control_state.h"

namespace buftree {

// Returns the stored keys to which a layout change may still copy records after `round`. The
// directory lists their replicas as complete from the start of the change.
RangeSet FindUnfilledRanges(const ControlState& state, uint64_t round);

}  // namespace buftree
