#pragma once

#include <cstdint>

#include "control/control_state.h"

// Every table may be read at any stamp from the common horizon on, which backfills, layout changes
// and `export --at` hold. Below it, a table is read only at the stamps that its unconfirmed results
// and exports pin. The lowest of those is the table's horizon, and its largest gaps between pins
// are published with it. No later pin may fall into a gap.

namespace buftree {

// Returns the horizon of the tables that ClusterRecord.table_horizons does not list.
uint64_t GetCommonHorizon(const ControlState& state);
uint64_t GetTableHorizon(const ControlState& state, uint32_t table_id);
bool IsInGap(const ControlState& state, uint32_t table_id, uint64_t stamp);
// Returns whether every complete replica has the records that an export or the copy of a layout
// change reads at `stamp`. At any other stamp, a replica may have later ones.
bool CanExportAt(const ControlState& state, uint32_t table_id, uint64_t stamp);

// Derives the horizons in `state.cluster` from the other records. `previous_time` is the cluster's
// time at the previous call.
void UpdateHorizons(ControlState& state, uint64_t previous_time);

}  // namespace buftree
