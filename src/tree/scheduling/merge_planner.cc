#include "tree/scheduling/merge_planner.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

namespace buftree::tree {

// Also takes the slices of the ancestors, so that no older version stays above the leaves.
std::optional<MergePlan> PlanLeafMerge(const VersionStore& store, const RangeSet& busy_ranges,
                                       const KeyRange& range, Stamp end_stamp) {
  if (busy_ranges.Overlaps(range.lower, range.upper)) return std::nullopt;
  MergePlan plan{.ranges = RangeSet(range).Subtract(store.damaged_ranges()),
                 .source_ids = {kLeafRunId},
                 .is_leaf_merge = true};
  for (const RunId id : store.nodes().CollectRunIds(range)) {
    if (GetRun(store.runs(), id).Summarize(plan.ranges).min_stamp < end_stamp) {
      plan.source_ids.push_back(id);
    }
  }
  return plan;
}

void OmitUnchangedLeaves(const VersionStore& store, const KeyRange& bounds,
                         Stamp tombstone_end_stamp, MergePlan& plan) {
  KeyRange changed{bounds.upper, bounds.lower};
  const auto include = [&](const KeyRange& range) {
    changed.lower = std::min(changed.lower, range.lower);
    changed.upper = std::max(changed.upper, range.upper);
  };
  store.tombstones().Visit(bounds, tombstone_end_stamp, [&](const RangeTombstone& tombstone) {
    const KeyMask& mask = tombstone.mask;
    include(mask ? KeyRange{mask->begin()->lower, std::prev(mask->end())->upper} : tombstone.range);
    return true;
  });
  for (const RunId id : plan.source_ids) {
    for (const ExtentPtr& extent : GetRun(store.runs(), id).Select(bounds)) {
      if (id != kLeafRunId || extent->summary().obsolete_count != 0) include(extent->range());
    }
  }
  // Whole leaves and one neighbor on each side are included, so that small leaves do not pile up.
  const Run& leaves = GetRun(store.runs(), kLeafRunId);
  for (const ExtentPtr& leaf :
       leaves.Select(bounds.lower, changed.lower) | std::views::reverse | std::views::take(1))
    include(leaf->range());
  for (const ExtentPtr& leaf : leaves.Select(changed.upper, bounds.upper) | std::views::take(1))
    include(leaf->range());
  plan.ranges = plan.ranges.Intersect(RangeSet(changed));
}

std::optional<MergePlan> PlanBufferMerge(const VersionStore& store, const RangeSet& busy_ranges,
                                         const TreeNode& node) {
  if (node.IsLeafParent() && busy_ranges.Overlaps(node.range.lower, node.range.upper)) {
    return std::nullopt;
  }
  MergePlan plan{.ranges =
                     RangeSet(node.range).Subtract(store.damaged_ranges()).Subtract(busy_ranges)};
  std::vector<std::pair<uint64_t, RunId>> slices;
  for (const Slice& slice : node.buffer) {
    const uint64_t bytes = GetRun(store.runs(), slice.run_id).Summarize(plan.ranges).bytes;
    if (bytes != 0) slices.emplace_back(bytes, slice.run_id);
  }
  if (slices.size() < 2) return std::nullopt;
  std::ranges::sort(slices);
  uint64_t total_bytes = 0;
  for (const auto& [bytes, id] : slices) {
    const bool has_minimum = plan.source_ids.size() >= std::max<size_t>(2, slices.size() / 2);
    if (has_minimum && bytes > total_bytes) break;
    plan.source_ids.push_back(id);
    total_bytes += bytes;
  }
  return plan;
}

}  // namespace buftree::tree
