#include "tree/passes/merger.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

namespace buftree::tree {
namespace {

// Of kDiskFullRetryDelay each.
constexpr int kMaxWriteRetryCount = 4;

Stamp GetEndStamp(const VersionStore& store, const Merge& merge, const KeyRange& range) {
  return std::max(store.GetHorizon(range), merge.generation_end_stamp);
}

// Returns the lowest stamp of a stored version that a leaf merge leaves out, or 0 for any other
// merge. Tombstones may be dropped, and stamps zeroed, only below it.
Stamp FindOmittedStamp(const VersionStore& store, const MergePlan& plan,
                       const RangeSnapshot& snapshot) {
  if (!plan.is_leaf_merge) return 0;
  Stamp stamp = store.GetMinUnbufferedStamp();
  for (size_t index = 0; index < snapshot.run_ids.size(); ++index) {
    if (std::ranges::contains(plan.source_ids, snapshot.run_ids[index])) continue;
    for (const ExtentPtr& extent : snapshot.sources[index]) {
      stamp = std::min(stamp, extent->summary().min_stamp);
    }
  }
  return stamp;
}

}  // namespace

void Merger::RecordMergedBytes(uint64_t bytes) {
  const Time now = context_.runtime.GetTime();
  const std::chrono::duration<double> elapsed = now - std::exchange(progress_time_, now);
  // A moving average over as many bytes as the memory for updates holds.
  const auto window_bytes = static_cast<double>(context_.limits.update_bytes);
  seconds_per_byte_ =
      ((seconds_per_byte_ * window_bytes) + elapsed.count()) / (window_bytes + bytes);
}

void Merger::CancelMerges(const KeyRange& range) {
  for (Merge& merge : merges_) {
    merge.is_cancelled |= merge.plan.ranges.Overlaps(range.lower, range.upper);
  }
}

void Merger::RecordLeafMerge(uint64_t buffer_bytes, uint64_t reclaimed_bytes) {
  // A moving average over the last few leaf-parents.
  const double window_bytes = context_.limits.max_fan_out * context_.limits.extent_bytes;
  reclaimed_fraction_ =
      ((reclaimed_fraction_ * window_bytes) + reclaimed_bytes) / (window_bytes + buffer_bytes);
}

Merge& Merger::BeginMerge(MergePlan plan) {
  if (merges_.empty()) progress_time_ = context_.runtime.GetTime();
  busy_ranges_.Add(plan.ranges);
  const RunId target_id = plan.is_leaf_merge ? kLeafRunId : store_.OpenRun();
  Stamp end_stamp = plan.is_leaf_merge ? plan.end_stamp : 0;
  Stamp horizon = kMaxStamp;
  for (const KeyRange& range : plan.ranges) {
    end_stamp = std::min(end_stamp, store_.GetMergeStamp(range));
    horizon = std::min(horizon, store_.GetHorizon(range));
  }
  return merges_.emplace_back(std::move(plan), target_id, end_stamp > horizon ? end_stamp : 0);
}

void Merger::EndMerge(const Merge& merge) {
  if (!merge.plan.is_leaf_merge) store_.CloseRun(merge.target_id);
  busy_ranges_ = busy_ranges_.Subtract(merge.plan.ranges);
  merges_.remove_if([&](const Merge& other) { return &other == &merge; });
  context_.NotifyChange();
}

Task<Stamp> Merger::RunMerge(MergePlan plan) {
  Stamp purge_stamp = 0;
  co_await RunPass(BeginMerge(std::move(plan)), &purge_stamp);
  co_return purge_stamp;
}

Task<> Merger::RunPass(Merge& merge, Stamp* purge_stamp) {
  ++pass_count_;
  for (const KeyRange& range : merge.plan.ranges) {
    if (!merge.is_cancelled) co_await MergeRange(merge, range);
  }
  // The ranges stay busy for a while, so that a full disk is not retried in a tight loop.
  if (merge.is_cancelled) co_await Sleep(context_.runtime, kDiskFullRetryDelay);
  if (purge_stamp != nullptr && !merge.is_cancelled) *purge_stamp = merge.purge_stamp;
  --pass_count_;
  EndMerge(merge);
}

Task<> Merger::MergeRange(Merge& merge, const KeyRange& range) {
  const uint64_t drop_count = store_.GetDropCount();
  RangeSnapshot snapshot = store_.TakeSnapshot(range, merge.GetReadStamp(store_.GetHorizon(range)));
  MergeOutput output(context_, store_, *this, merge, range, snapshot);
  std::vector<ExtentList> sources;
  for (size_t index = 0; index < snapshot.sources.size(); ++index) {
    if (output.IsInput(index)) sources.push_back(std::move(snapshot.sources[index]));
  }
  TombstoneList tombstones = std::exchange(snapshot, {}).tombstones;
  MergingCursor cursor(std::move(sources), range, context_.GetPassReadBytes(), context_.limits,
                       std::move(tombstones));
  const IoPriority priority =
      merge.plan.is_optional ? IoPriority::kBackground : IoPriority::kForeground;
  cursor.context().purpose = IoPurpose::kMerge;
  for (bool has_more = true; has_more && !merge.is_cancelled;) {
    cursor.context().priority = merge.plan.is_optional ? priority : context_.GetMergeReadPriority();
    has_more =
        co_await Offload(context_.runtime, [&] { return output.writer().CopyVersions(cursor); });
    if (!cursor.status().ok()) {
      store_.AddDamage(cursor.context().damaged_range, cursor.status(), drop_count);
      merge.is_cancelled = true;
    }
    if (output.writer().HasExtents()) co_await output.WaitForSpace(priority);
    co_await output.WriteExtents(priority);
  }
  co_await output.WaitForSpace(priority);
  co_await output.Finish();
}

MergeOutput::MergeOutput(TreeContext& context, VersionStore& store, Merger& merger, Merge& merge,
                         KeyRange range, const RangeSnapshot& snapshot)
    : context_(context),
      store_(store),
      merger_(merger),
      merge_(merge),
      remaining_range_(std::move(range)),
      tombstone_end_stamp_(store.generations().GetEndStamp(remaining_range_)),
      writer_(
          ChooseRunLayout(context, merge.plan.is_leaf_merge ? RunKind::kLeaves : RunKind::kUpdates),
          GetEndStamp(store, merge, remaining_range_),
          std::min(GetEndStamp(store, merge, remaining_range_),
                   FindOmittedStamp(store, merge.plan, snapshot))),
      output_(context, IoPurpose::kMerge) {
  merge.purge_stamp = std::min(merge.purge_stamp, writer_.purge_stamp());
  // The output has an ordinary tombstone for each version that a range tombstone deletes. So one
  // that precedes all other versions is obsolete, even above the horizon.
  Stamp applied_stamp = writer_.purge_stamp();
  if (merge.RemovesGenerations()) {
    applied_stamp =
        std::max(applied_stamp, std::min(store.GetCompleteStamp(remaining_range_),
                                         FindOmittedStamp(store, merge.plan, snapshot)));
  }
  tombstone_end_stamp_ = std::max(tombstone_end_stamp_, applied_stamp);
  const auto is_restored = [&](const RangeTombstone& tombstone) {
    return StampInterval{applied_stamp, tombstone_end_stamp_}.Contains(tombstone.stamp);
  };
  restored_tombstones_.AddAll(
      {std::from_range, snapshot.tombstones | std::views::filter(is_restored)});
  for (const RunId id : snapshot.run_ids) {
    is_input_.push_back(std::ranges::contains(merge.plan.source_ids, id));
  }
  for (const RunId id : merge.plan.source_ids) {
    const uint64_t bytes = GetRun(store.runs(), id).Summarize(remaining_range_).bytes;
    input_bytes_ += bytes;
    if (id != kLeafRunId) buffer_bytes_ += bytes;
  }
}

// A merge that gave up would write the same first keys again, and fill the disk again.
Task<> MergeOutput::WaitForSpace(IoPriority priority) {
  // A generation keeps the inputs.
  if (merge_.generation_end_stamp != 0) co_return;
  for (int count = 0; count < kMaxWriteRetryCount && !merge_.is_cancelled; ++count) {
    if (co_await output_.AwaitWrites()) co_return;
    InstallExtents(false);
    if (!has_installed_) co_return;
    co_await Sleep(context_.runtime, kDiskFullRetryDelay);
    if (!merge_.is_cancelled) output_.StartWrites({}, priority);
  }
}

Task<> MergeOutput::WriteExtents(IoPriority priority) {
  if (merge_.is_cancelled || !writer_.HasExtents()) co_return;
  const bool is_written = co_await output_.AwaitWrites();
  // Each installation cuts every input and commits to the manifest, so it covers several extents.
  if (!is_written ||
      output_.GetCompleteCount() >= std::max<size_t>(4, context_.limits.max_fan_out / 8)) {
    InstallExtents(false);
  }
  merge_.is_cancelled |= !is_written;
  if (merge_.is_cancelled) co_return;
  std::vector<EncodedExtent> extents = writer_.TakeExtents();
  for (const EncodedExtent& extent : extents) output_bytes_ += extent.contents.size();
  const double buffer_fraction =
      static_cast<double>(buffer_bytes_) / std::max<uint64_t>(input_bytes_, 1);
  merger_.RecordMergedBytes(
      static_cast<uint64_t>(buffer_fraction * extents.size() * context_.limits.extent_bytes));
  output_.StartWrites(std::move(extents), priority);
}

Task<> MergeOutput::Finish() {
  const bool is_written = co_await output_.AwaitWrites();
  InstallExtents(is_written);
  merge_.is_cancelled |= !is_written;
  if (merge_.plan.is_leaf_merge && !merge_.is_cancelled) {
    merger_.RecordLeafMerge(buffer_bytes_, input_bytes_ - std::min(input_bytes_, output_bytes_));
  }
}

void MergeOutput::InstallExtents(bool is_last) {
  if (merge_.is_cancelled) return;
  RunEdit edit{remaining_range_, merge_.plan.source_ids, merge_.target_id,
               output_.TakeCompleteExtents(), merge_.RemovesGenerations()};
  if (!is_last && edit.added_extents.empty()) return;
  // One generation covers the whole range, so that its slices are not cut at each installation.
  if (!std::exchange(has_installed_, true) && merge_.generation_end_stamp != 0) {
    store_.KeepGeneration(remaining_range_, edit.source_ids, merge_.generation_end_stamp);
  }
  if (!is_last) {
    edit.range.upper = remaining_range_.lower = edit.added_extents.back()->range().upper;
  }
  // A range tombstone leaves with the edit that zeroes later stamps.
  if (merge_.plan.is_leaf_merge) {
    edit.tombstone_end_stamp = tombstone_end_stamp_;
    edit.added_tombstones = restored_tombstones_.Select(edit.range);
  }
  store_.CheckPurge(edit.range, writer_.end_stamp());
  store_.InstallEdit(std::move(edit));
}

}  // namespace buftree::tree
