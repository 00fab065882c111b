#pragma once

#include <cstdint>

#include "base/key_range.h"
#include "control/control_state.h"

namespace buftree {

// As ControlState::GetUnreachableKeys, for a batch that reads the layout `layout_id`.
RangeSet FindUnreachableKeys(const ControlState& state, uint32_t table_id, uint32_t layout_id);

// Returns whether a scan of the table keys `range`, which reads every stripe, needs such keys.
bool HasUnreachableKeys(const ControlState& state, const KeyRange& range);

// Returns the stored keys among `ranges` of which no intact copy is up.
RangeSet FindUnreadableRanges(const ControlState& state, const RangeSet& ranges);

}  // namespace buftree
