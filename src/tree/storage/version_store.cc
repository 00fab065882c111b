#include "tree/storage/version_store.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "tree/storage/run_writer.h"

namespace buftree::tree {
namespace {

// With a merge in every cycle of the sweep, the horizon passes one generation at about the time of
// the next merge, so a limit of 1 would often skip it. Each generation costs a copy of the leaves.
constexpr size_t kMaxGenerationDepth = 2;
constexpr size_t kMaxRecentDropCount = 256;

// REQUIRES: !ranges.IsEmpty().
KeyRange GetHull(const RangeSet& ranges) {
  return {ranges.begin()->lower, std::prev(ranges.end())->upper};
}

RangeSet FindUnnumberedRanges(const RunMap& runs) {
  RangeSet ranges;
  for (const Run& run : runs | std::views::values) {
    for (const ExtentPtr& extent : run.extents()) {
      if (extent->index().write_number == 0) ranges.Add(extent->range());
    }
  }
  // Without the gaps between the extents, the checkpoint stays small.
  return ranges.IsEmpty() ? ranges : RangeSet(GetHull(ranges));
}

bool HasVersions(const auto& runs, const KeyRange& range) {
  return std::ranges::any_of(runs, [&](const Run& run) {
    return !run.Select(range).empty() || run.tombstones().Overlaps(range);
  });
}

}  // namespace

std::vector<ExtentList> RangeSnapshot::TakeSources(const TreeLimits& limits) {
  if (!unsealed_entries.empty()) {
    sources.push_back(
        BuildResidentExtents(std::exchange(unsealed_entries, {}), limits.run_block_bytes));
  }
  return std::move(sources);
}

VersionStore::VersionStore(TreeContext& context, RunMap runs, Horizon horizon,
                           Generations generations, SetAsideRuns set_aside_runs,
                           std::optional<RangeSet> uncompared_ranges,
                           FrozenSnapshots frozen_snapshots)
    : context_(context),
      memory_(context),
      runs_(std::move(runs)),
      generations_(std::move(generations)),
      set_aside_runs_(std::move(set_aside_runs)),
      frozen_snapshots_(std::move(frozen_snapshots)),
      last_run_id_(runs_.empty() ? kLeafRunId : runs_.rbegin()->first),
      uncompared_ranges_(uncompared_ranges ? *std::move(uncompared_ranges)
                                           : FindUnnumberedRanges(runs_)),
      blocked_ranges_(uncompared_ranges_),
      horizon_(std::move(horizon)),
      nodes_(runs_, damaged_ranges_, swept_ranges_, horizon_, context.limits) {
  nodes_.Refresh({});
  for (const RunId id : runs_ | std::views::keys) {
    if (id != kLeafRunId) nodes_.AddRun(id);
  }
}

void VersionStore::AddEntries(std::string_view packed) {
  memory_.AddEntries(packed);
  if (memory_.GetMinStamp() >= complete_stamp_) return;
  for (const Entry entry : EntryRange(packed)) {
    BUFTREE_CHECK(entry.stamp == 0 || entry.stamp >= complete_stamp_ ||
                  incomplete_ranges_.Contains(entry.key));
  }
}

void VersionStore::AddRangeTombstones(TombstoneList tombstones) {
  if (tombstones.empty()) return;
  // The edit stays in memory until the next commit, so it must not have a copy of a mask.
  std::map<KeyMask, KeyMask> shared_masks;
  for (RangeTombstone& tombstone : tombstones) {
    if (tombstone.mask == nullptr) continue;
    KeyMask& mask = shared_masks[tombstone.mask];
    if (mask == nullptr) mask = this->tombstones().ShareMask(tombstone.mask);
    tombstone.mask = mask;
  }
  InstallEdit({.added_tombstones = std::move(tombstones)});
}

void VersionStore::AdvanceHorizon(const Horizon& horizon) {
  RaiseHorizon(horizon);
  for (const RangeHorizon& step : horizon.SelectSteps()) {
    ReleaseFrozenSnapshots(step.range, {0, step.stamp});
  }
}

void VersionStore::FreezeSnapshot(const KeyRange& range, Stamp end_stamp) {
  for (const RangeHorizon& step : horizon_.SelectSteps(range)) {
    BUFTREE_CHECK(step.stamp < end_stamp);
    InstallEdit({.range = step.range.Intersect(range), .frozen_stamps = {step.stamp, end_stamp}});
  }
  ++generation_counts_.frozen_count;
  RaiseHorizon(Horizon(0, {{range, end_stamp}}));
}

void VersionStore::ReleaseFrozenSnapshots(const KeyRange& range, StampInterval stamps) {
  const auto is_released = [&](const FrozenSnapshot* snapshot) {
    return stamps.Contains(snapshot->stamps);
  };
  if (std::ranges::any_of(frozen_snapshots_.Select(range), is_released)) {
    InstallEdit({.range = range, .released_stamps = stamps});
  }
}

void VersionStore::RaiseHorizon(const Horizon& horizon) {
  Horizon raised = horizon_.Raise(horizon);
  if (raised == horizon_) return;
  horizon_ = std::move(raised);
  nodes_.SplitAtHorizonSteps();
  // The commit that releases their pages records this horizon, so recovery expires them too.
  uncommitted_.removed_extents.append_range(generations_.Expire(horizon_));
  RecordChange();
}

void VersionStore::SetCompleteStamp(Stamp stamp, RangeSet incomplete_ranges) {
  if (stamp == complete_stamp_ && incomplete_ranges == incomplete_ranges_) return;
  complete_stamp_ = stamp;
  incomplete_ranges_ = std::move(incomplete_ranges);
  RecordChange();
}

void VersionStore::SetSpareBytes(uint64_t spare_bytes) {
  spare_bytes_ = spare_bytes;
  const bool has_space = spare_bytes > generations_.GetBytes();
  if (std::exchange(has_space_for_generations_, has_space) != has_space) RecordChange();
}

Stamp VersionStore::GetCompleteStamp(const KeyRange& range) const {
  return incomplete_ranges_.Overlaps(range.lower, range.upper) ? 0 : complete_stamp_;
}

Stamp VersionStore::GetMergeStamp(const KeyRange& range) const {
  const Stamp horizon = GetHorizon(range);
  const bool can_pass_horizon =
      GetCompleteStamp(range) > horizon && has_space_for_generations_ &&
      generations_.GetDepth(range) < kMaxGenerationDepth &&
      (generations_.GetTombstoneBytes() < context_.limits.tombstone_bytes / 2 ||
       !tombstones().Overlaps(range, complete_stamp_));
  return can_pass_horizon ? complete_stamp_ : horizon;
}

void VersionStore::KeepGeneration(const KeyRange& range, const std::vector<RunId>& source_ids,
                                  Stamp end_stamp) {
  // The readers of an earlier generation need these slices too.
  end_stamp = std::max(end_stamp, generations_.GetEndStamp(range));
  for (const KeyRange& part : horizon_.GetRangesBelow(end_stamp, range)) {
    ++generation_counts_.created_count;
    InstallEdit({.range = part, .source_ids = source_ids, .generation_end_stamp = end_stamp});
  }
}

void VersionStore::RestoreGenerations(const KeyRange& range) {
  ++generation_counts_.restored_count;
  const GenerationView view =
      generations_.BuildView(range, GetHorizon(range), GetRun(runs_, kLeafRunId));
  InstallEdit({.range = range,
               .source_ids = {kLeafRunId},
               .added_extents = view.leaves.ClipExtents(range),
               .removes_generations = true,
               .added_tombstones = view.tombstones});
  for (const Run& slice : view.slices) AddSlice(slice, range);
}

void VersionStore::AddSlice(const Run& run, const KeyRange& range) {
  const RunId id = OpenRun();
  InstallEdit({.target_id = id, .added_extents = run.ClipExtents(range)});
  CloseRun(id);
}

void VersionStore::DropRange(const KeyRange& range) {
  memory_.DropRange(range);
  RemoveFromRuns(range, /*sets_aside=*/false);
}

void VersionStore::QuarantineRange(const KeyRange& range) {
  RemoveFromRuns(range, /*sets_aside=*/true);
}

void VersionStore::RemoveFromRuns(const KeyRange& range, bool sets_aside) {
  ++drop_count_;
  if (recent_drops_.size() == kMaxRecentDropCount) recent_drops_.pop_front();
  recent_drops_.push_back(range);
  damaged_ranges_ = damaged_ranges_.Subtract(RangeSet(range));
  uncompared_ranges_.Remove(range);
  UpdateBlockedRanges();
  incomplete_ranges_.Add(range);
  // A backfill adds the versions of the pinned readers to the runs, where merges must keep them.
  for (const FrozenSnapshot* snapshot : frozen_snapshots_.Select(range) | std::views::reverse) {
    horizon_ = horizon_.Replace(snapshot->range.Intersect(range), snapshot->stamps.first);
  }
  // Every start drops the keys of other nodes, and an edit needs space in the manifest.
  if (!HasVersions(runs_ | std::views::values, range) && generations_.Select(range).empty() &&
      frozen_snapshots_.Select(range).empty()) {
    nodes_.Refresh(range);
    RecordChange();
    return;
  }
  InstallEdit({.range = range,
               .source_ids = {std::from_range, runs_ | std::views::keys},
               .removes_generations = true,
               .sets_sources_aside = sets_aside,
               .released_stamps = {0, kMaxStamp}});
}

void VersionStore::ReleaseSetAsideVersions(const KeyRange& range) {
  if (HasVersions(set_aside_runs_.runs(), range)) {
    InstallEdit({.range = range, .releases_set_aside_runs = true});
  }
}

void VersionStore::RestoreSetAsideVersions(const KeyRange& range) {
  for (const Run& run : set_aside_runs_.runs()) {
    if (!run.Select(range).empty()) AddSlice(run, range);
    AddRangeTombstones(run.tombstones().Select(range));
  }
}

void VersionStore::MarkCompared(const KeyRange& range) {
  uncompared_ranges_.Remove(range);
  UpdateBlockedRanges();
  RecordChange();
}

void VersionStore::MarkUncompared(const RangeSet& ranges) {
  uncompared_ranges_.Add(ranges);
  UpdateBlockedRanges();
  RecordChange();
}

void VersionStore::UpdateBlockedRanges() {
  blocked_ranges_ = damaged_ranges_;
  blocked_ranges_.Add(uncompared_ranges_);
}

void VersionStore::AddDamage(const RangeSet& failed_ranges, const Status& reason,
                             uint64_t drop_count) {
  // The block may have been dropped meanwhile. If not, the next reader finds it again.
  if (drop_count_ - drop_count > recent_drops_.size()) return;
  RangeSet ranges = failed_ranges.Subtract(damaged_ranges_);
  for (const KeyRange& dropped :
       recent_drops_ | std::views::reverse | std::views::take(drop_count_ - drop_count)) {
    ranges.Remove(dropped);
  }
  if (ranges.IsEmpty()) return;
  spdlog::error("a block of the tree is unreadable: {}", reason.message());
  damaged_ranges_.Add(ranges);
  blocked_ranges_.Add(ranges);
  damaged_key_ = failed_ranges.begin()->lower;
  nodes_.Refresh(GetHull(failed_ranges));
  RecordChange();
}

void VersionStore::RemoveDamage(const RangeSet& ranges) {
  if (ranges.Intersect(damaged_ranges_).IsEmpty()) return;
  spdlog::info("damaged blocks of the tree are readable again");
  damaged_ranges_ = damaged_ranges_.Subtract(ranges);
  UpdateBlockedRanges();
  nodes_.Refresh(GetHull(ranges));
  RecordChange();
}

void VersionStore::RecordSweep(const KeyRange& range, const RangeSet& dense_ranges) {
  const auto replace_range = [&](const RangeSet& ranges) {
    RangeSet result = ranges.Subtract(RangeSet(range));
    result.Add(dense_ranges);
    return result;
  };
  recently_swept_ranges_ = replace_range(recently_swept_ranges_);
  SetSweptRanges(replace_range(swept_ranges_), range);
}

void VersionStore::ExpireSweeps() { SetSweptRanges(std::exchange(recently_swept_ranges_, {}), {}); }

void VersionStore::SetSweptRanges(RangeSet ranges, const KeyRange& changed_range) {
  if (ranges == swept_ranges_) return;
  swept_ranges_ = std::move(ranges);
  nodes_.Refresh(changed_range);
  RecordChange();
}

RunId VersionStore::OpenRun() {
  open_run_ids_.insert(++last_run_id_);
  return last_run_id_;
}

void VersionStore::CloseRun(RunId id) {
  open_run_ids_.erase(id);
  nodes_.AddRun(id);
  nodes_.SplitAtHorizonSteps();
  RecordChange();
}

void VersionStore::InstallEdit(RunEdit edit) {
  uncommitted_.removed_extents.append_range(set_aside_runs_.ApplyEdit(edit, runs_));
  uncommitted_.removed_extents.append_range(frozen_snapshots_.ApplyEdit(edit, runs_, generations_));
  uncommitted_.removed_extents.append_range(ApplyEdit(edit, runs_, generations_));
  if (!edit.source_ids.empty() || edit.target_id == kLeafRunId) nodes_.Refresh(edit.range);
  uncommitted_.edits.push_back(std::move(edit));
  RecordChange();
}

void VersionStore::RecordChange() {
  ++change_count_;
  context_.NotifyChange();
}

void VersionStore::CheckPurge(const KeyRange& range, Stamp stamp) const {
  RangeSet uncovered_ranges = horizon_.GetRangesBelow(stamp, range);
  for (const Generation* generation : generations_.Select(range)) {
    if (generation->end_stamp >= stamp) uncovered_ranges.Remove(generation->range);
  }
  BUFTREE_CHECK(uncovered_ranges.IsEmpty());
}

RangeSnapshot VersionStore::TakeSnapshot(const KeyRange& range, Stamp min_read_stamp) {
  BUFTREE_CHECK(min_read_stamp >= GetHorizon(range));
  std::vector<RunId> ids = nodes_.CollectRunIds(range);
  ids.append_range(open_run_ids_);
  RangeSnapshot snapshot{.unsealed_entries = memory_.CopyUnsealedEntries(range)};
  const auto add_source = [&](const Run& run) {
    ExtentList extents = run.Copy(range);
    if (extents.empty()) return false;
    snapshot.sources.push_back(std::move(extents));
    return true;
  };
  for (const RunId id : ids) {
    if (add_source(GetRun(runs_, id))) snapshot.run_ids.push_back(id);
  }
  GenerationView view = generations_.BuildView(range, min_read_stamp, GetRun(runs_, kLeafRunId));
  if (min_read_stamp < generations_.GetEndStamp(range)) ++generation_counts_.read_count;
  for (const Run& slice : view.slices) {
    if (add_source(slice)) snapshot.run_ids.push_back(kLeafRunId);
  }
  if (add_source(view.leaves)) snapshot.run_ids.push_back(kLeafRunId);
  snapshot.tombstones = std::move(view.tombstones);
  for (const Run& run : memory_.runs() | std::views::values) add_source(run);
  return snapshot;
}

RangeSnapshot VersionStore::TakeReaderSnapshot(const KeyRange& range, Stamp stamp) {
  if (frozen_snapshots_.Select(range, stamp).empty()) return TakeSnapshot(range, stamp);
  ++generation_counts_.frozen_read_count;
  RangeSnapshot result;
  for (const auto& [part, frozen] : frozen_snapshots_.DivideRange(range, stamp)) {
    // Versions with stamp 0 would contradict those of another snapshot, so no source exceeds its
    // part.
    const auto add_source = [&](const Run& run) {
      if (!run.Select(part).empty()) result.sources.push_back(run.ClipExtents(part));
      result.tombstones.append_range(run.tombstones().Select(part));
    };
    if (frozen != nullptr) {
      std::ranges::for_each(frozen->runs | std::views::values, add_source);
    } else {
      const RangeSnapshot current = TakeSnapshot(part, std::max(stamp, GetHorizon(part)));
      for (const ExtentList& source : current.sources) add_source(Run(source));
      result.unsealed_entries += current.unsealed_entries;
      result.tombstones.append_range(current.tombstones);
    }
  }
  result.run_ids.assign(result.sources.size(), kLeafRunId);
  return result;
}

StampInterval VersionStore::FindReaderStamps(const KeyRange& range, Stamp min_stamp) const {
  StampInterval stamps{kMaxStamp, kMaxStamp};
  for (const auto& [part, frozen] : frozen_snapshots_.DivideRange(range, min_stamp)) {
    const StampInterval served =
        frozen != nullptr ? frozen->stamps : StampInterval{GetHorizon(part), kMaxStamp};
    stamps = {std::min(stamps.first, served.first), std::min(stamps.end, served.end)};
  }
  return {std::max(stamps.first, min_stamp), stamps.end};
}

bool VersionStore::IsReadable(const KeyRange& range, Stamp stamp) const {
  return std::ranges::all_of(
      frozen_snapshots_.DivideRange(range, stamp), [&](const ServedRange& part) {
        return stamp >= (part.snapshot != nullptr ? part.snapshot->stamps.first
                                                  : horizon_.GetMaxStamp(part.range));
      });
}

Stamp VersionStore::GetMinUnbufferedStamp() const {
  Stamp stamp = memory_.GetMinStamp();
  for (const RunId id : open_run_ids_) {
    for (const ExtentPtr& extent : GetRun(runs_, id).extents()) {
      stamp = std::min(stamp, extent->summary().min_stamp);
    }
  }
  return stamp;
}

uint64_t VersionStore::EstimateBytes(const KeyRange& range) const {
  uint64_t bytes = 0;
  for (const RunMap* runs : {&runs_, &memory_.runs()}) {
    for (const Run& run : *runs | std::views::values) bytes += run.EstimateBytes(range);
  }
  return bytes;
}

std::optional<std::string> VersionStore::FindSplitKey(const KeyRange& range,
                                                      uint64_t prefix_bytes) const {
  // Narrows the range around the target by bisection: first over the bounds of the extents, then
  // over those of the granules that remain.
  KeyRange bounds = range;
  const std::array run_maps = {std::views::all(runs_), std::views::all(memory_.runs())};
  for (const bool uses_granules : {false, true}) {
    std::vector<std::string_view> keys;
    for (const Run& run : run_maps | std::views::join | std::views::values) {
      for (const ExtentPtr& extent : run.Select(bounds)) {
        const ExtentIndex& index = extent->index();
        for (size_t granule = 0; granule < (uses_granules ? index.granules.size() : 1); ++granule) {
          const std::string_view key = index.GetLowerKey(granule);
          if (bounds.lower < key && key < bounds.upper) keys.push_back(key);
        }
      }
    }
    std::ranges::sort(keys);
    const auto first_above = std::ranges::partition_point(keys, [&](std::string_view key) {
      return EstimateBytes({range.lower, std::string(key)}) < std::max<uint64_t>(prefix_bytes, 1);
    });
    if (first_above != keys.begin()) bounds.lower = *(first_above - 1);
    if (first_above != keys.end()) bounds.upper = *first_above;
  }
  if (bounds.upper != range.upper) return FindShortestSeparator(bounds.lower, bounds.upper);
  if (bounds.lower != range.lower && EstimateBytes({range.lower, bounds.lower}) != 0) {
    return bounds.lower;
  }
  return std::nullopt;
}

}  // namespace buftree::tree
