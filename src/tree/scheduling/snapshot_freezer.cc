#include "tree/scheduling/snapshot_freezer.h"

#include <algorithm>
#include <chrono>
#include <set>

namespace buftree::tree {
namespace {

// An evaluation visits every extent of the gaps' keys.
constexpr Duration kEvaluationInterval = std::chrono::seconds(1);
// A snapshot may come to cost its full size, so it must be at most this multiple of the versions
// that merges would otherwise keep. Swept keys reach this before their first merge is due.
constexpr double kMaxBytesPerHeldByte = 4;
// A history scan reads all snapshots of a key at once. Further pins hold the horizon.
constexpr size_t kMaxSnapshotDepth = 8;

// Estimates the bytes of `runs` within `range` that merges could combine if the horizon, which is
// at `horizon`, crossed `gap`.
double EstimateHeldBytes(const RunMap& runs, const KeyRange& range, Stamp horizon,
                         StampInterval gap) {
  double bytes = 0;
  for (const auto& [id, run] : runs) {
    for (const ExtentPtr& extent : run.Select(range)) {
      const ExtentSummary summary = extent->index().Summarize(range);
      const Stamp first = std::max(summary.min_stamp, horizon);
      const Stamp end = summary.max_stamp + 1;
      const StampInterval overlap{std::max(first, gap.first), std::min(end, gap.end)};
      if (overlap.IsEmpty() || summary.entry_count == 0) continue;
      const uint64_t held_count = id == kLeafRunId ? summary.obsolete_count : summary.entry_count;
      bytes += static_cast<double>(summary.bytes) * held_count / summary.entry_count *
               (overlap.end - overlap.first) / (end - first);
    }
  }
  return bytes;
}

}  // namespace

void SnapshotFreezer::ReleaseStamps(const std::vector<PinGap>& gaps) {
  const Time now = context_.runtime.GetTime();
  if (gaps == evaluated_gaps_ && now < evaluation_time_ + kEvaluationInterval) return;
  evaluated_gaps_ = gaps;
  evaluation_time_ = now;
  for (const PinGap& gap : gaps) CrossGap(gap);
}

void SnapshotFreezer::CrossGap(const PinGap& gap) {
  store_.ReleaseFrozenSnapshots(gap.range, gap.stamps);
  const auto get_pinned_ranges = [&] {
    return store_.horizon().GetRangesBelow(gap.stamps.first, gap.range);
  };
  const RangeSet ranges = get_pinned_ranges().Subtract(store_.incomplete_ranges());
  if (!ranges.IsEmpty() && ShouldFreeze(gap, ranges)) {
    for (const KeyRange& range : ranges) store_.FreezeSnapshot(range, gap.stamps.first);
  }
  std::vector<RangeHorizon> steps;
  for (const KeyRange& range :
       store_.horizon().GetRangesBelow(gap.stamps.end, gap.range).Subtract(get_pinned_ranges())) {
    steps.push_back({range, gap.stamps.end});
  }
  if (!steps.empty()) store_.RaiseHorizon(Horizon(0, std::move(steps)));
}

bool SnapshotFreezer::ShouldFreeze(const PinGap& gap, const RangeSet& ranges) const {
  const Generations& generations = store_.generations();
  double held_bytes = 0;
  uint64_t snapshot_bytes = 0;
  for (const KeyRange& range : ranges) {
    const Stamp horizon = store_.GetHorizon(range);
    held_bytes += EstimateHeldBytes(store_.runs(), range, horizon, gap.stamps);
    for (const Generation* generation : generations.Select(range)) {
      held_bytes += EstimateHeldBytes(generation->runs, range, horizon, gap.stamps);
    }
  }
  std::set<Stamp> end_stamps;
  for (const FrozenSnapshot* snapshot : store_.frozen_snapshots().Select(gap.range)) {
    end_stamps.insert(snapshot->stamps.end);
  }
  const bool are_neighbors_frozen = end_stamps.contains(gap.stamps.first);
  if (!are_neighbors_frozen && (held_bytes < static_cast<double>(context_.limits.extent_bytes) ||
                                end_stamps.size() >= kMaxSnapshotDepth)) {
    return false;
  }
  // A snapshot copies the earlier range tombstones, so it waits until SnapshotCompactor has removed
  // the copies of other snapshots.
  const bool can_copy_tombstones =
      store_.frozen_snapshots().GetTombstoneBytes() <= context_.limits.tombstone_bytes / 2;
  for (const KeyRange& range : ranges) {
    const StampInterval stamps{store_.GetHorizon(range), gap.stamps.first};
    const FrozenSnapshot snapshot = BuildFrozenSnapshot(range, stamps, store_.runs(), generations);
    if (!can_copy_tombstones && snapshot.GetTombstoneBytes() != 0) return false;
    snapshot_bytes += snapshot.GetBytes();
  }
  // Dropped keys rejoin their neighbors at no cost, which lets their leaf-parents fuse.
  if (snapshot_bytes == 0) return true;
  // Unlike a generation, a snapshot cannot be undone when the disk fills.
  return static_cast<double>(snapshot_bytes) <= kMaxBytesPerHeldByte * held_bytes &&
         store_.GetRetainedBytes() + snapshot_bytes < store_.spare_bytes();
}

}  // namespace buftree::tree
