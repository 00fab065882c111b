#pragma once

#include <cstdint>

#include "control/control_state.h"

// The horizon of a table is the lowest stamp at which it may still be read. Unconfirmed results and
// exports hold that of their own table; backfills, layout changes and `export --at` hold all.

namespace buftree {

// Returns the horizon of the tables that ClusterRecord.table_horizons does not list.
uint64_t GetCommonHorizon(const ControlState& state);
uint64_t GetTableHorizon(const ControlState& state, uint32_t table_id);

// Derives the horizons in `state.cluster` from the other records.
void UpdateHorizons(ControlState& state);

}  // namespace buftree
