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

bool HasUnreadableShards(const ControlState& state) {
  return !state.directory->GetUnreachableRanges().IsEmpty() ||
         !state.directory->GetDamagedRanges().IsEmpty();
}

// Returns the table keys of `stored_ranges`, which `change` copies.
RangeSet GetSourceKeys(const ControlState& state, const wire::LayoutChange& change,
                       const RangeSet& stored_ranges) {
  RangeSet keys;
  if (stored_ranges.IsEmpty()) return keys;
  const std::shared_ptr<const Layout> layout = state.GetLayout(GetId(change) - 1);
  for (const Layout::Interval& interval : layout->SplitRange(FromWire(change.striping().range()))) {
    for (const KeyRange& range : interval.GetStoredRanges()) {
      for (const KeyRange& part : RangeSet(range).Intersect(stored_ranges)) {
        keys.Add(GetTableKeys(part).Intersect(interval.range));
      }
    }
  }
  return keys;
}

// A change is blocked if all its copies are in rounds, except those of records that cannot be read.
// Returns the table keys of those, or nothing if it is not blocked. Its other keys are served.
std::optional<RangeSet> FindBlockedKeys(const ControlState& state,
                                        const wire::LayoutChange& change) {
  if (state.entry_version < 9 || !HasUnreadableShards(state) ||
      change.last_copy_number() > state.cluster.planned_copy_number()) {
    return std::nullopt;
  }
  const RangeSet uncopied_ranges = FromWire(change.uncopied_ranges());
  if (FindUnreadableRanges(state, uncopied_ranges) != uncopied_ranges) return std::nullopt;
  return GetSourceKeys(state, change, uncopied_ranges);
}

// Returns the table keys that the changes up to `layout_id` cannot copy now.
RangeSet FindUncopyableKeys(const ControlState& state, uint32_t table_id, uint32_t layout_id) {
  RangeSet keys;
  for (const wire::LayoutChange& change : GetChangesUpTo(state, layout_id)) {
    const KeyRange range = FromWire(change.striping().range());
    if (change.uncopied_ranges().empty() || GetTableId(range.lower) != table_id) continue;
    // A copy begins when the earlier changes have filled all of its range.
    if (keys.Overlaps(range.lower, range.upper)) {
      keys.Add(range);
    } else {
      keys.Add(GetSourceKeys(state, change,
                             FindUnreadableRanges(state, FromWire(change.uncopied_ranges()))));
    }
  }
  return keys;
}

}  // namespace

RangeSet FindUnreadableRanges(const ControlState& state, const RangeSet& ranges) {
  const Directory& directory = *state.directory;
  RangeSet unreadable_ranges = ranges.Intersect(directory.GetUnreachableRanges());
  for (const KeyRange& range : ranges.Intersect(directory.GetDamagedRanges())) {
    for (const size_t index : directory.FindShards(range)) {
      if (std::ranges::none_of(GetCopySources(directory.GetShard(index)),
                               [&](NodeId node) { return state.IsUp(node); })) {
        unreadable_ranges.Add(directory.GetRange(index).Intersect(range));
      }
    }
  }
  return unreadable_ranges;
}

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
    if (!IsReady(change)) {
      const std::optional<RangeSet> keys = FindBlockedKeys(*this, change);
      if (!keys || keys->Overlaps(range.lower, range.upper)) return std::nullopt;
    }
    round = std::max(round, change.last_round());
  }
  return round;
}

RangeSet ControlState::GetIncompleteRanges(uint32_t layout_id) const {
  RangeSet ranges;
  for (const wire::LayoutChange& change : GetChangesUpTo(*this, layout_id)) {
    if (IsReady(change)) continue;
    const std::optional<RangeSet> keys = FindBlockedKeys(*this, change);
    if (!keys) {
      ranges.Add(GetTarget(change));
      continue;
    }
    const wire::Striping* striping =
        change.striping().stripe_count() == 0 ? nullptr : &change.striping();
    for (const KeyRange& range : *keys) {
      for (const KeyRange& stored : Layout::Interval{range, striping}.GetStoredRanges()) {
        ranges.Add(stored);
      }
    }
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
  if (!HasUnreadableShards(state)) return {};
  const auto is_unreachable = [&](const KeyRange& range) {
    return unreachable.Overlaps(range.lower, range.upper);
  };
  const KeyRange table_range = GetTableRange(table_id);
  RangeSet keys;
  const std::shared_ptr<const Layout> layout = state.GetLayout(layout_id);
  for (const Layout::Interval& interval : layout->SplitRange(table_range)) {
    if (interval.striping == nullptr) {
      keys.Add(RangeSet(interval.range).Intersect(unreachable));
    } else if (state.entry_version >= 9) {
      keys.Add(RangeSet(GetStripeArea(*interval.striping)).Intersect(unreachable));
    } else if (is_unreachable(GetStripeArea(*interval.striping))) {
      keys.Add(interval.range);
    }
  }
  if (state.entry_version >= 9) {
    keys.Add(FindUncopyableKeys(state, table_id, layout_id));
    return keys;
  }
  for (const wire::LayoutChange& change : GetChangesUpTo(state, layout_id)) {
    if (std::ranges::any_of(FromWire(change.uncopied_ranges()), is_unreachable)) {
      keys.Add(FromWire(change.striping().range()).Intersect(table_range));
    }
  }
  return keys;
}

bool HasUnreachableKeys(const ControlState& state, const KeyRange& range) {
  const RangeSet keys = state.GetUnreachableKeys(GetTableId(range.lower));
  return keys.Overlaps(range.lower, range.upper) ||
         !keys.Intersect(state.GetLayout()->GetStoredRanges(range)).IsEmpty();
}

}  // namespace buftree
