#include "tree/queries/blocked_queries.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "tree/queries/stored_query.h"
#include "tree/storage/extent.h"

namespace buftree::tree {
namespace {

constexpr size_t kMaxIntervalsPerStream = 32;

// Joins the intervals that overlap, and then the closest ones until few enough are left.
void JoinIntervals(std::vector<BlockedStamps>& intervals) {
  const auto join_within = [&](Stamp max_gap) {
    std::vector<BlockedStamps> joined;
    for (const BlockedStamps& interval : intervals) {
      if (joined.empty() || interval.first_stamp > joined.back().last_stamp + max_gap) {
        joined.push_back(interval);
        continue;
      }
      joined.back().last_stamp = std::max(joined.back().last_stamp, interval.last_stamp);
      joined.back().min_round = std::min(joined.back().min_round, interval.min_round);
    }
    intervals = std::move(joined);
  };
  std::ranges::sort(intervals, {}, &BlockedStamps::first_stamp);
  join_within(1);
  for (Stamp max_gap = 2; intervals.size() > kMaxIntervalsPerStream; max_gap *= 2) {
    join_within(max_gap);
  }
}

KeyRange GetHull(const KeyRange& left, const KeyRange& right) {
  return {std::min(left.lower, right.lower), std::max(left.upper, right.upper)};
}

}  // namespace

void BlockedQueries::AddQueries(std::string_view packed, const RangeSet& blocked_ranges) {
  KeyRange range{std::string(kEndKey), {}};
  for (const Entry entry : EntryRange(packed)) {
    range = GetHull(range, {std::string(entry.key), GetSuccessor(entry.key)});
  }
  for (const KeyRange& damaged : blocked_ranges) {
    if (damaged.Overlaps(range)) range = GetHull(range, damaged);
  }
  auto group = std::ranges::find_if(
      groups_, [&](const Group& other) { return other.range.Overlaps(range); });
  if (group == groups_.end()) group = groups_.insert(group, {.range = range});
  group->range = GetHull(group->range, range);
  for (const Entry entry : EntryRange(packed)) {
    const auto [stream_id, round] = StoredQuery::FromEntry(entry).origin;
    group->intervals[stream_id].push_back({stream_id, entry.stamp, entry.stamp, round});
  }
  for (auto& intervals : std::views::values(group->intervals)) JoinIntervals(intervals);
}

void BlockedQueries::RemoveGroups(const std::function<bool(const KeyRange&)>& has_queries) {
  std::erase_if(groups_, [&](const Group& group) { return !has_queries(group.range); });
}

std::vector<BlockedStamps> BlockedQueries::ListStamps() const {
  std::vector<BlockedStamps> list;
  for (const Group& group : groups_) {
    for (const auto& intervals : std::views::values(group.intervals)) list.append_range(intervals);
  }
  return list;
}

}  // namespace buftree::tree
