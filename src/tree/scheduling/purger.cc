#include "tree/scheduling/purger.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>
#include <vector>

namespace buftree::tree {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(200);

bool HasAnyExtent(const Run& run, const std::set<uint64_t>& write_numbers) {
  return std::ranges::any_of(run.extents(), [&](const ExtentPtr& extent) {
    return write_numbers.contains(extent->index().write_number);
  });
}

bool HasAnyExtent(const FrozenSnapshot& snapshot, const std::set<uint64_t>& write_numbers) {
  return std::ranges::any_of(snapshot.runs | std::views::values,
                             [&](const Run& run) { return HasAnyExtent(run, write_numbers); });
}

}  // namespace

Task<> Purger::PurgeVersions(RangeSet ranges, Stamp end_stamp, PurgeStep& step) {
  co_await MergeIntoLeaves(ranges, end_stamp, step);
  co_await ReleaseExtents(ranges, step);
  step = PurgeStep::kPages;
  // Earlier records of the manifest have the index keys of the replaced extents.
  checkpointer_.RequestSnapshot();
  co_await checkpointer_.WaitForReclamation();
  const Status status =
      co_await Offload(context_.runtime, [this] { return context_.data_file->file().Sync(); });
  if (!status.ok()) context_.runtime.Crash(status);
}

Task<> Purger::MergeIntoLeaves(RangeSet ranges, Stamp end_stamp, PurgeStep& step) {
  while (!ranges.IsEmpty()) {
    const KeyRange first_range = *ranges.begin();
    const KeyRange range =
        first_range.Intersect(store_.nodes().FindLeafParent(first_range.lower).range);
    if (store_.GetHorizon(range) < end_stamp) {
      step = PurgeStep::kHorizon;
    } else if (store_.damaged_ranges().Overlaps(range.lower, range.upper)) {
      step = PurgeStep::kDamagedKeys;
    } else if (step = PurgeStep::kMerges; store_.GetMinUnbufferedStamp() < end_stamp) {
      checkpointer_.RequestCheckpoint();
    } else {
      co_await dispatcher_.WaitForMergePass(RangeSet(range));
      MergePlan plan = PlanLeafMerge(store_, merger_.busy_ranges(), range, kMaxStamp).value();
      plan.is_optional = true;
      const RangeSet merged_ranges = plan.ranges;
      if (co_await merger_.RunMerge(std::move(plan)) >= end_stamp) {
        ranges = ranges.Subtract(merged_ranges);
        continue;
      }
    }
    co_await Sleep(context_.runtime, kCheckInterval);
  }
}

Task<> Purger::ReleaseExtents(const RangeSet& ranges, PurgeStep& step) {
  DataFile& data_file = *context_.data_file;
  // An extent of another table shares blocks and pages with the parts that were clipped off it.
  WriteNumbers write_numbers;
  for (const KeyRange& range : ranges) {
    write_numbers.insert_range(data_file.ListWriteNumbers(TableSpan::FromRange(range)));
  }
  // Of the frozen snapshots with such versions, which their compaction may write again.
  std::set<Stamp> snapshot_end_stamps;
  while (true) {
    for (const KeyRange& range : ranges) {
      for (const Run& run : store_.runs() | std::views::values) {
        for (const ExtentPtr& extent : run.Select(range)) {
          write_numbers.erase(extent->index().write_number);
        }
      }
    }
    bool has_snapshot = false;
    for (const KeyRange& range : ranges) {
      for (const FrozenSnapshot* snapshot : store_.frozen_snapshots().Select(range)) {
        if (HasAnyExtent(*snapshot, write_numbers))
          snapshot_end_stamps.insert(snapshot->stamps.end);
        has_snapshot |= snapshot_end_stamps.contains(snapshot->stamps.end);
      }
    }
    std::erase_if(write_numbers, [&](uint64_t number) { return !data_file.HasExtent(number); });
    if (write_numbers.empty() && !has_snapshot) co_return;

    if (const std::optional<MergePlan> plan = PlanRewrite(write_numbers)) {
      step = PurgeStep::kMerges;
      co_await dispatcher_.WaitForMergePass(plan->ranges);
      // A drop or a merge may have changed the runs meanwhile.
      if (std::optional<MergePlan> current = PlanRewrite(write_numbers);
          current && current->ranges == plan->ranges) {
        co_await merger_.RunMerge(*std::move(current));
      }
      continue;
    }
    step = has_snapshot ? PurgeStep::kFrozenSnapshot : FindRetainer(write_numbers);
    co_await Sleep(context_.runtime, kCheckInterval);
  }
}

std::optional<MergePlan> Purger::PlanRewrite(const WriteNumbers& write_numbers) const {
  std::vector<std::pair<RunId, const Run*>> runs = {
      {kLeafRunId, &GetRun(store_.runs(), kLeafRunId)}};
  for (const RunId id : store_.nodes().CollectRunIds({})) {
    runs.emplace_back(id, &GetRun(store_.runs(), id));
  }
  // A pin of another table may keep these. A leaf merge reads them instead of the leaves.
  for (const Generation* generation : store_.generations().Select({})) {
    for (const Run& run : generation->runs | std::views::values)
      runs.emplace_back(kLeafRunId, &run);
  }
  for (const auto& [id, run] : runs) {
    for (const ExtentPtr& extent : run->extents()) {
      const KeyRange& range = extent->range();
      if (write_numbers.contains(extent->index().write_number) &&
          !store_.damaged_ranges().Overlaps(range.lower, range.upper)) {
        return MergePlan{.ranges = RangeSet(range),
                         .source_ids = {id},
                         .is_leaf_merge = id == kLeafRunId,
                         .is_optional = true};
      }
    }
  }
  return std::nullopt;
}

PurgeStep Purger::FindRetainer(const WriteNumbers& write_numbers) const {
  for (const FrozenSnapshot* snapshot : store_.frozen_snapshots().Select({})) {
    if (HasAnyExtent(*snapshot, write_numbers)) return PurgeStep::kFrozenSnapshot;
  }
  const auto retains = [&](const Run& run) { return HasAnyExtent(run, write_numbers); };
  if (std::ranges::any_of(store_.set_aside_runs().runs(), retains)) {
    return PurgeStep::kSetAsideVersions;
  }
  return store_.damaged_ranges().IsEmpty() ? PurgeStep::kPages : PurgeStep::kDamagedKeys;
}

}  // namespace buftree::tree
