#include "control/horizon.h"

#include <algorithm>
#include <map>

#include "control/transitions.h"

namespace buftree {

uint64_t GetCommonHorizon(const ControlState& state) {
  return std::max(state.cluster.horizon(), state.cluster.common_horizon());
}

uint64_t GetTableHorizon(const ControlState& state, uint32_t table_id) {
  const auto& horizons = state.cluster.table_horizons();
  const auto entry =
      std::ranges::lower_bound(horizons, table_id, {}, &wire::TableHorizon::table_id);
  return entry != horizons.end() && entry->table_id() == table_id ? entry->stamp()
                                                                  : GetCommonHorizon(state);
}

void UpdateHorizons(ControlState& state) {
  wire::ClusterRecord& cluster = state.cluster;
  const uint64_t common_stamp =
      std::min({cluster.planned_stamp(), state.history.front().end_stamp(),
                state.directory->GetBackfillStart().stamp, GetLayoutHorizon(state)});
  uint64_t min_stamp = common_stamp;
  std::map<uint32_t, uint64_t> stamps_by_table;
  const auto add_reader = [&](uint32_t table_id, uint64_t stamp) {
    if (stamp >= common_stamp) return;
    uint64_t& table_stamp = stamps_by_table.try_emplace(table_id, stamp).first->second;
    table_stamp = std::min(table_stamp, stamp);
    min_stamp = std::min(min_stamp, stamp);
  };
  for (const auto& [table_id, sequences] : state.open_sequences_by_table) {
    add_reader(table_id, state.batches.at(*sequences.begin()).first_stamp());
  }
  for (const auto& [id, pin] : state.exports) add_reader(pin.table_id(), pin.end_stamp());
  cluster.set_horizon(min_stamp);
  if (state.entry_version < 3) return;

  cluster.set_common_horizon(common_stamp);
  cluster.clear_table_horizons();
  for (const auto& [table_id, stamp] : stamps_by_table) {
    wire::TableHorizon& horizon = *cluster.add_table_horizons();
    horizon.set_table_id(table_id);
    horizon.set_stamp(stamp);
  }
}

}  // namespace buftree
