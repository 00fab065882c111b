#include "control/horizon.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <map>
#include <ranges>
#include <utility>
#include <vector>

#include "control/transitions.h"

namespace buftree {
namespace {

// Finding the gaps visits every open batch. A gap stays valid, so it is kept between scans.
constexpr uint64_t kGapScanInterval = Duration(std::chrono::seconds(1)).count();
// Bounds the size of the ClusterRecord. The stamps of smaller gaps count as pinned.
constexpr size_t kMaxGapCount = 8;

// The stamps in [first, second).
using Interval = std::pair<uint64_t, uint64_t>;

// Adds the largest intervals between `pins` that are below `common_stamp`, in ascending order.
void AddGaps(std::vector<Interval> pins, uint64_t common_stamp, wire::TableHorizon& horizon) {
  pins.emplace_back(common_stamp, UINT64_MAX);
  std::ranges::sort(pins);
  std::vector<Interval> gaps;
  uint64_t pinned_end = pins.front().first;
  for (const auto& [first, end] : pins) {
    if (first > pinned_end) gaps.emplace_back(pinned_end, first);
    pinned_end = std::max(pinned_end, end);
  }
  std::ranges::stable_sort(gaps, std::greater(),
                           [](const Interval& gap) { return gap.second - gap.first; });
  gaps.resize(std::min(gaps.size(), kMaxGapCount));
  std::ranges::sort(gaps);
  for (const auto& [first, end] : gaps) {
    wire::TableHorizon::Gap& gap = *horizon.add_gaps();
    gap.set_first_stamp(first);
    gap.set_end_stamp(end);
  }
}

// Returns the pins that start below `common_stamp`, of at most `max_batch_count` batches per table.
std::map<uint32_t, std::vector<Interval>> CollectPins(const ControlState& state,
                                                      uint64_t common_stamp,
                                                      size_t max_batch_count) {
  std::map<uint32_t, std::vector<Interval>> pins_by_table;
  const auto add_pin = [&](uint32_t table_id, uint64_t first_stamp, uint64_t last_stamp) {
    if (first_stamp >= common_stamp) return false;
    pins_by_table[table_id].emplace_back(first_stamp, last_stamp + 1);
    return true;
  };
  for (const auto& [table_id, sequences] : state.open_sequences_by_table) {
    for (const uint64_t sequence : sequences | std::views::take(max_batch_count)) {
      const wire::BatchRecord& batch = state.batches.at(sequence);
      if (!add_pin(table_id, batch.first_stamp(), batch.first_stamp() + batch.operation_count())) {
        break;
      }
    }
  }
  for (const auto& [id, pin] : state.exports) {
    add_pin(pin.table_id(), pin.end_stamp(), pin.end_stamp());
  }
  return pins_by_table;
}

const wire::TableHorizon* FindTableHorizon(const ControlState& state, uint32_t table_id) {
  const auto& horizons = state.cluster.table_horizons();
  const auto entry =
      std::ranges::lower_bound(horizons, table_id, {}, &wire::TableHorizon::table_id);
  return entry != horizons.end() && entry->table_id() == table_id ? &*entry : nullptr;
}

}  // namespace

uint64_t GetCommonHorizon(const ControlState& state) {
  return std::max(state.cluster.horizon(), state.cluster.common_horizon());
}

uint64_t GetTableHorizon(const ControlState& state, uint32_t table_id) {
  const wire::TableHorizon* horizon = FindTableHorizon(state, table_id);
  return horizon != nullptr ? horizon->stamp() : GetCommonHorizon(state);
}

bool IsInGap(const ControlState& state, uint32_t table_id, uint64_t stamp) {
  const wire::TableHorizon* horizon = FindTableHorizon(state, table_id);
  return horizon != nullptr && std::ranges::any_of(horizon->gaps(), [&](const auto& gap) {
           return gap.first_stamp() <= stamp && stamp < gap.end_stamp();
         });
}

bool CanExportAt(const ControlState& state, uint32_t table_id, uint64_t stamp) {
  const wire::TableRecord* table = state.FindTable(table_id);
  if (stamp >= std::max(GetCommonHorizon(state), table != nullptr ? table->min_read_stamp() : 0)) {
    return true;
  }
  const auto is_pin = [&](const wire::ExportRecord& pin) {
    return pin.table_id() == table_id && pin.end_stamp() == stamp && !pin.is_lost();
  };
  const auto is_copied = [&](const wire::LayoutChange& change) {
    return change.first_stamp() == stamp && !change.uncopied_ranges().empty() &&
           GetTableId(change.striping().range().lower()) == table_id;
  };
  return std::ranges::any_of(state.exports | std::views::values, is_pin) ||
         std::ranges::any_of(state.layout_changes, is_copied);
}

void UpdateHorizons(ControlState& state, uint64_t previous_time) {
  wire::ClusterRecord& cluster = state.cluster;
  const uint64_t common_stamp =
      std::min({cluster.planned_stamp(), state.history.front().end_stamp(),
                state.directory->GetBackfillStart().stamp, GetLayoutHorizon(state)});
  const bool finds_gaps = state.entry_version >= 5 &&
                          cluster.time() / kGapScanInterval != previous_time / kGapScanInterval;
  uint64_t min_stamp = common_stamp;
  google::protobuf::RepeatedPtrField<wire::TableHorizon> horizons;
  for (auto& [table_id, pins] :
       CollectPins(state, common_stamp, finds_gaps ? state.batches.size() : 1)) {
    wire::TableHorizon& horizon = *horizons.Add();
    horizon.set_table_id(table_id);
    horizon.set_stamp(std::ranges::min(pins).first);
    min_stamp = std::min(min_stamp, horizon.stamp());
    if (finds_gaps) {
      AddGaps(std::move(pins), common_stamp, horizon);
    } else if (const wire::TableHorizon* previous = FindTableHorizon(state, table_id)) {
      *horizon.mutable_gaps() = previous->gaps();
    }
  }
  cluster.set_horizon(min_stamp);
  if (state.entry_version < 3) return;

  cluster.set_common_horizon(common_stamp);
  *cluster.mutable_table_horizons() = std::move(horizons);
}

}  // namespace buftree
