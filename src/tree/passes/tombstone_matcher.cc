#include "tree/passes/tombstone_matcher.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace buftree::tree {

TombstoneMatcher::TombstoneMatcher(TombstoneList tombstones) : tombstones_(std::move(tombstones)) {
  std::ranges::sort(tombstones_, {}, [](const RangeTombstone& tombstone) -> const std::string& {
    return tombstone.range.lower;
  });
}

void TombstoneMatcher::IncludeBound(const ColumnBound& bound) {
  const auto column =
      std::ranges::find(max_bounds_, bound.skipped_widths, &ColumnBound::skipped_widths);
  if (column == max_bounds_.end()) {
    max_bounds_.push_back(&bound);
  } else if ((*column)->upper < bound.upper) {
    *column = &bound;
  }
}

void TombstoneMatcher::AdvanceToKey(std::string_view key) {
  bool has_bound_ended = false;
  while (!active_by_upper_.empty() && active_by_upper_.begin()->first <= key) {
    const auto position = active_by_upper_.extract(active_by_upper_.begin()).mapped();
    const bool has_bound = active_by_stamp_.extract(position).mapped()->bound.has_value();
    has_bound_ended |= has_bound;
    unbounded_count_ -= has_bound ? 0 : 1;
  }
  if (has_bound_ended) {
    max_bounds_.clear();
    for (const RangeTombstone* tombstone : active_by_stamp_ | std::views::values) {
      if (tombstone->bound) IncludeBound(*tombstone->bound);
    }
  }
  for (; next_index_ < tombstones_.size() && tombstones_[next_index_].range.lower <= key;
       ++next_index_) {
    const RangeTombstone& tombstone = tombstones_[next_index_];
    if (tombstone.range.upper <= key) continue;
    active_by_upper_.emplace(tombstone.range.upper,
                             active_by_stamp_.emplace(tombstone.stamp, &tombstone));
    if (tombstone.bound) {
      IncludeBound(*tombstone.bound);
    } else {
      ++unbounded_count_;
    }
  }
  change_key_ = active_by_upper_.empty() ? kEndKey : active_by_upper_.begin()->first;
  if (next_index_ < tombstones_.size()) {
    change_key_ = std::min<std::string_view>(change_key_, tombstones_[next_index_].range.lower);
  }
}

std::optional<Stamp> TombstoneMatcher::FindDeletion(std::string_view key, Stamp stamp) {
  if (key >= change_key_) AdvanceToKey(key);
  const auto matches_key = [key](const ColumnBound* bound) { return bound->Matches(key); };
  if (unbounded_count_ == 0 && std::ranges::none_of(max_bounds_, matches_key)) return std::nullopt;
  for (auto next = active_by_stamp_.lower_bound(stamp); next != active_by_stamp_.end(); ++next) {
    const std::optional<ColumnBound>& bound = next->second->bound;
    if (!bound || bound->Matches(key)) return next->first;
  }
  return std::nullopt;
}

bool TombstoneMatcher::IsAmbiguous(std::string_view prefix) const {
  return unbounded_count_ == 0 && std::ranges::any_of(max_bounds_, [&](const ColumnBound* bound) {
           return bound->upper.starts_with(bound->SkipColumns(prefix));
         });
}

}  // namespace buftree::tree
