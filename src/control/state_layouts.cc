// The ControlState methods that concern layouts.

#include <algorithm>
#include <ranges>

#include "block/entry.h"
#include "control/control_state.h"
#include "control/unfilled_ranges.h"
#include "control/unreachable_keys.h"

namespace buftree {
namespace {

uint32_t GetId(const wire::LayoutChange& change) { return change.striping().id(); }

// Returns the stored keys that `change` fills.
KeyRange GetTarget(const wire::LayoutChange& change) {
  const wire::Striping& striping = change.striping();
  return striping.stripe_count() == 0 ? FromWire(striping.range()) : GetStripeArea(striping);
}

auto GetChangesUpTo(const ControlState& state, uint32_t layout_id) {
  return std::ranges::subrange(
      state.layout_changes.begin(),
      std::ranges::upper_bound(state.layout_changes, layout_id, {}, GetId));
}

}  // namespace

std::shared_ptr<const Layout> ControlState::GetLayout(uint32_t layout_id) const {
  const auto changes = GetChangesUpTo(*this, layout_id);
  std::shared_ptr<const Layout>& cached = layout_cache[changes.size()];
  if (cached == nullptr) {
    Layout layout = settled_layout;
    for (const wire::LayoutChange& change : changes) layout.SetStriping(change.striping());
    cached = std::make_shared<const Layout>(std::move(layout));
  }
  return cached;
}

uint32_t ControlState::FindLayoutId(uint64_t stamp) const {
  const auto next =
      std::ranges::upper_bound(layout_changes, stamp, {}, &wire::LayoutChange::first_stamp);
  return next == layout_changes.end() ? cluster.last_layout_id() : GetId(*next) - 1;
}

const wire::LayoutChange* ControlState::FindLayoutChange(uint32_t layout_id) const {
  const auto change = std::ranges::lower_bound(layout_changes, layout_id, {}, GetId);
  return change != layout_changes.end() && GetId(*change) == layout_id ? &*change : nullptr;
}

wire::LayoutChange* ControlState::FindLayoutChange(uint32_t layout_id) {
  return const_cast<wire::LayoutChange*>(std::as_const(*this).FindLayoutChange(layout_id));
}

bool ControlState::IsReady(const wire::LayoutChange& change) const {
  return change.uncopied_ranges().empty() &&
         change.last_copy_number() <= cluster.planned_copy_number();
}

std::optional<uint64_t> ControlState::GetReadyRound(uint32_t layout_id,
                                                    const KeyRange& range) const {
  uint64_t round = 0;
  for (const wire::LayoutChange& change : GetChangesUpTo(*this, layout_id)) {
    if (!FromWire(change.striping().range()).Overlaps(range)) continue;
    if (!IsReady(change)) return std::nullopt;
    round = std::max(round, change.last_round());
  }
  return round;
}

RangeSet ControlState::GetIncompleteRanges(uint32_t layout_id) const {
  RangeSet ranges;
  for (const wire::LayoutChange& change : GetChangesUpTo(*this, layout_id)) {
    if (!IsReady(change)) ranges.Add(GetTarget(change));
  }
  return ranges;
}

RangeSet FindUnfilledRanges(const ControlState& state, uint64_t round) {
  RangeSet ranges;
  for (const wire::LayoutChange& change : state.layout_changes) {
    if (!state.IsReady(change) || round < change.last_round()) ranges.Add(GetTarget(change));
  }
  return ranges;
}

RangeSet ControlState::GetUnreachableKeys(uint32_t table_id) const {
  return FindUnreachableKeys(*this, table_id, cluster.last_layout_id());
}

RangeSet FindUnreachableKeys(const ControlState& state, uint32_t table_id, uint32_t layout_id) {
  const RangeSet& unreachable = state.directory->GetUnreachableRanges();
  if (unreachable.IsEmpty()) return {};
  const auto is_unreachable = [&](const KeyRange& range) {
    return unreachable.Overlaps(range.lower, range.upper);
  };
  const KeyRange table_range = GetTableRange(table_id);
  RangeSet keys;
  const std::shared_ptr<const Layout> layout = state.GetLayout(layout_id);
  for (const Layout::Interval& interval : layout->SplitRange(table_range)) {
    if (interval.striping == nullptr) {
      keys.Add(RangeSet(interval.range).Intersect(unreachable));
    } else if (is_unreachable(GetStripeArea(*interval.striping))) {
      keys.Add(interval.range);
    }
  }
  for (const wire::LayoutChange& change : GetChangesUpTo(state, layout_id)) {
    if (std::ranges::any_of(FromWire(change.uncopied_ranges()), is_unreachable)) {
      keys.Add(FromWire(change.striping().range()).Intersect(table_range));
    }
  }
  return keys;
}

}  // namespace buftree
