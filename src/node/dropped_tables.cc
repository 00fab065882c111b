#include "node/dropped_tables.h"

#include <chrono>
#include <cstdint>
#include <ranges>

#include "block/entry.h"
#include "control/layout.h"

namespace buftree {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(500);

// Returns the stored keys of all tables that were dropped. No table id is issued twice.
RangeSet FindDroppedRanges(const ControlState& state) {
  const auto get_stripe_area = [](uint32_t id) { return GetStripeArea(id, 0, UINT32_MAX); };
  const uint32_t last_id = state.cluster.last_table_id();
  RangeSet ranges;
  if (last_id == 0) return ranges;
  ranges.Add(KeyRange{GetTableRange(1).lower, GetTableRange(last_id).upper});
  ranges.Add(KeyRange{get_stripe_area(1).lower, get_stripe_area(last_id).upper});
  for (const uint32_t id : std::views::keys(state.table_names_by_id)) {
    ranges.Remove(GetTableRange(id));
    ranges.Remove({get_stripe_area(id).lower, get_stripe_area(id + 1).lower});
  }
  return ranges;
}

}  // namespace

Task<> RemoveDroppedTables(Runtime& runtime, LocalReplica& local) {
  for (RangeSet removed_ranges;; co_await Sleep(runtime, kCheckInterval)) {
    if (!local.HasCheckpoint() || local.state().cluster.is_halted() || !local.IsDiskSpaceLow()) {
      continue;
    }
    // The earlier rounds need none of these keys: their updates are skipped, and their results and
    // exports have ended with the drop.
    for (const KeyRange& range : FindDroppedRanges(local.state()).Subtract(removed_ranges)) {
      if (local.tree().EstimateBytes(range) > 0) local.tree().DropObsoleteRange(range);
      removed_ranges.Add(range);
    }
  }
}

}  // namespace buftree
