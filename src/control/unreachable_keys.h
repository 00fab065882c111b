#pragma once

#include <cstdint>

#include "base/key_range.h"
#include "control/control_state.h"

namespace buftree {

// As ControlState::GetUnreachableKeys, for a batch that reads the layout `layout_id`.
RangeSet FindUnreachableKeys(const ControlState& state, uint32_t table_id, uint32_t layout_id);

}  // namespace buftree
