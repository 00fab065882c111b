#include "tree/storage/checkpointer.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "tree/passes/version_writer.h"
#include "tree/storage/extent_output.h"

namespace buftree::tree {
namespace {

// The fewest extents for which a flush starts another worker.
constexpr size_t kMinFlushExtentCount = 4;
// A full disk may prevent the snapshot that replaces a damaged manifest.
constexpr Duration kRepeatedVerificationDelay = std::chrono::seconds(10);

}  // namespace

Checkpointer::Checkpointer(TreeContext& context, VersionStore& store, Manifest manifest,
                           std::string state)
    : context_(context),
      store_(store),
      manifest_(std::move(manifest)),
      reserve_(context.file_system, context.options.commit_reserve_bytes),
      latest_state_(state),
      flushed_state_(state),
      durable_state_(std::move(state)),
      manifest_bytes_(manifest_.GetSize()),
      verification_time_(context.runtime.GetTime() + context.options.scrub_interval),
      scope_(context.runtime) {
  scope_.Spawn(RunFlushes());
  scope_.Spawn(RunCommits());
  scope_.Spawn(RunReclamation());
}

void Checkpointer::SetState(std::string state) {
  if (state == latest_state_) return;
  latest_state_ = std::move(state);
  MarkDirty();
}

void Checkpointer::RequestCheckpoint() {
  is_flush_requested_ = dirty_time_.has_value();
  is_running_flush_requested_ = true;
  context_.changed.NotifyAll();
}

void Checkpointer::RequestSnapshot() {
  is_snapshot_requested_ = true;
  context_.changed.NotifyAll();
}

Status Checkpointer::CommitInitialDamage() {
  const Status status = manifest_.Append(
      {}, {durable_state_, store_.horizon(), /*needs_verification=*/true,
           context_.data_file->GetOutdatedGranuleOffset(), store_.uncompared_ranges()});
  manifest_bytes_ = manifest_.GetSize();
  // Extents leave room for the manifest, so none is written on such a disk before it has space.
  return IsDiskFull(status) ? Status::OK() : status;
}

void Checkpointer::RecordUpdates() {
  MarkDirty();
  if (IsMemoryFull()) context_.NotifyChange();
}

void Checkpointer::RecordDrop(const KeyRange& range) {
  for (RangeSet& dropped_ranges : dropped_during_flushes_) dropped_ranges.Add(range);
  MarkDirty();
  RequestCheckpoint();
}

void Checkpointer::MarkDirty() {
  if (!dirty_time_) dirty_time_ = context_.runtime.GetTime();
}

// An index that exceeds its budget takes up to half of the memory for updates.
size_t Checkpointer::GetUpdateBudget() const {
  const TreeLimits& limits = context_.limits;
  const size_t index_bytes = store_.GetIndexBytes();
  const size_t excess_bytes = index_bytes - std::min(index_bytes, limits.index_bytes);
  const size_t update_bytes = context_.GetUpdateBytes();
  return update_bytes -
         std::min(excess_bytes / limits.index_bytes_per_update_byte, update_bytes / 2);
}

bool Checkpointer::HasMemoryForUpdates() const {
  return store_.memory().GetMemoryBytes() < GetUpdateBudget();
}

bool Checkpointer::IsMemoryFull() const {
  return store_.memory().GetMemoryBytes() >= GetUpdateBudget() / 16 * 15;
}

bool Checkpointer::IsOverdue(Time dirty_time) const {
  // An idle tree gains nothing from larger runs.
  const auto max_age = context_.options.flush_interval / 4 *
                       (context_.is_idle ? 1 : 3 * context_.flush_interval_factor);
  return context_.runtime.GetTime() - dirty_time >= max_age;
}

bool Checkpointer::IsFlushDue() const {
  return dirty_time_ && (is_flush_requested_ || IsMemoryFull() || IsOverdue(*dirty_time_));
}

bool Checkpointer::IsCommitDue() const {
  return satisfied_flush_count_ == required_flush_count_ &&
         (has_uncommitted_flush_ || is_snapshot_requested_ ||
          !store_.uncommitted().removed_extents.empty());
}

Task<> Checkpointer::RunFlushes() {
  while (true) {
    co_await context_.changed.WaitUntil([this] { return IsFlushDue(); });
    const Time dirty_time = *std::exchange(dirty_time_, std::nullopt);
    is_running_flush_requested_ = std::exchange(is_flush_requested_, false);
    std::string state = latest_state_;
    const uint64_t required_count = required_flush_count_;
    co_await FlushMemory(dirty_time);
    flushed_state_ = std::move(state);
    satisfied_flush_count_ = required_count;
    has_uncommitted_flush_ = true;
    context_.NotifyChange();
  }
}

Task<> Checkpointer::FlushMemory(Time dirty_time) {
  co_await store_.memory().SealEntries();
  if (store_.memory().runs().empty()) co_return;
  const RunId run_id = store_.OpenRun();
  std::vector<Task<>> flushes;
  const std::vector<KeyRange> ranges = DivideFlush();
  flushes.reserve(ranges.size());
  for (const KeyRange& range : ranges) {
    flushes.push_back(FlushRange(range, ranges.size(), dirty_time, run_id));
  }
  co_await AwaitAll(context_.runtime, std::move(flushes));
  store_.CloseRun(run_id);
}

std::vector<KeyRange> Checkpointer::DivideFlush() const {
  const TreeLimits& limits = context_.limits;
  const size_t count =
      std::min(limits.flush_count,
               store_.memory().GetMemoryBytes() / (kMinFlushExtentCount * limits.extent_bytes));
  std::vector<KeyRange> ranges(1);
  if (count <= 1) return ranges;
  std::vector<std::string_view> keys;
  for (const Run& run : store_.memory().runs() | std::views::values) {
    for (const ExtentPtr& extent : run.extents()) keys.push_back(extent->range().lower);
  }
  for (size_t index = 1; index < count; ++index) {
    const auto key = keys.begin() + static_cast<ptrdiff_t>(index * keys.size() / count);
    std::ranges::nth_element(keys, key);
    if (*key <= ranges.back().lower) continue;
    ranges.back().upper = *key;
    ranges.push_back({std::string(*key)});
  }
  return ranges;
}

Task<> Checkpointer::FlushRange(KeyRange range, size_t range_count, Time dirty_time, RunId run_id) {
  const auto is_urgent = [&] { return is_running_flush_requested_ || IsOverdue(dirty_time); };
  while (!range.IsEmpty()) {
    co_await context_.changed.WaitUntil([&] { return is_urgent() || IsMemoryFull(); });
    const size_t byte_limit = is_urgent() ? SIZE_MAX : GetUpdateBudget() / 8 / range_count;
    range.lower = co_await FlushKeys(range, byte_limit, run_id);
  }
}

Task<std::string> Checkpointer::FlushKeys(KeyRange range, size_t byte_limit, RunId run_id) {
  MemoryBuffer& memory = store_.memory();
  const RunId last_source_id = memory.GetLastFlushableRunId();
  const auto dropped_ranges = dropped_during_flushes_.emplace(dropped_during_flushes_.end());
  std::vector<ExtentList> sources;
  for (const auto& [id, run] : memory.runs()) {
    if (id <= last_source_id) sources.push_back(run.Copy(range));
  }
  MergingCursor cursor(std::move(sources), range, 0, context_.limits);
  VersionWriter writer(ChooseRunLayout(context_, RunKind::kUpdates), store_.GetHorizon(range), 0);
  ExtentOutput output(context_, IoPurpose::kFlush);
  // Memory is released as its entries reach the disk, so new updates need not wait for the end.
  const auto install_output = [&] {
    ExtentList extents = output.TakeCompleteExtents();
    if (extents.empty()) return;
    const std::string& upper = extents.back()->range().upper;
    memory.RemoveFlushedEntries({std::exchange(range.lower, upper), upper}, last_source_id);
    InstallFlushedExtents(std::move(extents), *dropped_ranges, run_id);
  };
  bool has_more = true;
  size_t written_bytes = 0;
  for (bool can_stop = false; has_more && !can_stop;) {
    has_more = co_await Offload(context_.runtime, [&] { return writer.CopyVersions(cursor); });
    BUFTREE_CHECK(cursor.status().ok());
    co_await output.AwaitWritesWithRetry();
    install_output();
    std::vector<EncodedExtent> extents = writer.TakeExtents();
    for (const EncodedExtent& extent : extents) {
      written_bytes += extent.contents.size();
      can_stop = written_bytes >= byte_limit && !extent.splits_key;
    }
    // Updates that wait for memory delay rounds, so the flush then overtakes the merges.
    const bool is_blocking = memory.GetMemoryBytes() >= GetUpdateBudget() / 32 * 31;
    output.StartWrites(std::move(extents),
                       is_blocking ? IoPriority::kLog : IoPriority::kForeground);
  }
  co_await output.AwaitWritesWithRetry();
  install_output();
  dropped_during_flushes_.erase(dropped_ranges);
  if (has_more) co_return range.lower;
  memory.RemoveFlushedEntries(range, last_source_id);
  co_return range.upper;
}

void Checkpointer::InstallFlushedExtents(ExtentList extents, const RangeSet& dropped_ranges,
                                         RunId run_id) {
  Run run(extents);
  for (const KeyRange& range : dropped_ranges) run.Remove(range);
  store_.InstallEdit({.target_id = run_id, .added_extents = run.extents()});
}

Task<> Checkpointer::RunCommits() {
  const auto is_verification_due = [this] {
    return context_.runtime.GetTime() >= verification_time_;
  };
  while (true) {
    if (!reserve_.is_complete()) {
      // After a failure, the next commit is followed by another attempt.
      std::ignore = co_await Offload(context_.runtime, [this] { return reserve_.Refill(); });
    }
    co_await context_.changed.WaitUntil([&] { return IsCommitDue() || is_verification_due(); });
    if (is_verification_due()) co_await VerifyManifest();
    if (!IsCommitDue()) continue;
    co_await CommitEdits();
    context_.NotifyChange();
  }
}

Task<> Checkpointer::VerifyManifest() {
  const Status status = co_await Offload(context_.runtime, [this] { return manifest_.Verify(); });
  Duration delay = context_.options.scrub_interval;
  if (IsCorruption(status)) {
    spdlog::error("{}; writing the manifest again", status.message());
    RequestSnapshot();
    ++manifest_damage_count_;
    delay = std::min(delay, kRepeatedVerificationDelay);
  } else if (!status.ok()) {
    context_.runtime.Crash(status);
  }
  verification_time_ = context_.runtime.GetTime() + delay;
}

Task<> Checkpointer::CommitEdits() {
  has_uncommitted_flush_ = false;
  const UncommittedEdits uncommitted = store_.TakeUncommittedEdits();
  const Checkpoint checkpoint{flushed_state_, store_.horizon(),
                              context_.has_unverified_blocks || !store_.damaged_ranges().IsEmpty(),
                              context_.data_file->GetOutdatedGranuleOffset(),
                              store_.uncompared_ranges()};
  // The index in memory is somewhat larger than a snapshot of it, which repeats shared extents.
  const size_t index_bytes = store_.GetIndexBytes() + store_.frozen_snapshots().GetIndexBytes();
  std::optional<std::tuple<RunMap, Generations, SetAsideRuns, FrozenSnapshots>> snapshot;
  if (std::exchange(is_snapshot_requested_, false) ||
      manifest_bytes_ > (2 * index_bytes) + context_.limits.extent_bytes) {
    snapshot.emplace(store_.runs(), store_.generations(), store_.set_aside_runs(),
                     store_.frozen_snapshots());
  }
  if (context_.options.commit_barrier) co_await context_.options.commit_barrier();
  const auto commit = [&](bool may_use_reserve) -> Status {
    if (!uncommitted.edits.empty()) {
      ARROW_RETURN_NOT_OK(ForbidRetry(context_.data_file->file().Sync()));
    }
    if (snapshot) {
      const auto& [runs, generations, set_aside_runs, frozen_snapshots] = *snapshot;
      const Status status =
          manifest_.WriteSnapshot(runs, generations, set_aside_runs, frozen_snapshots, checkpoint);
      if (!IsDiskFull(status)) return status;
    }
    const Status status = manifest_.Append(uncommitted.edits, checkpoint);
    if (!IsDiskFull(status) || !may_use_reserve) return status;
    ARROW_RETURN_NOT_OK(ForbidRetry(reserve_.Release()));
    return manifest_.Append(uncommitted.edits, checkpoint);
  };
  // Rounds without updates change nothing else, and the log is kept until they are durable.
  const bool changes_only_state =
      uncommitted.edits.empty() && uncommitted.removed_extents.empty() &&
      !checkpoint.needs_verification && store_.uncompared_ranges().IsEmpty();
  // A dropped range that has only range tombstones frees no extent.
  const bool drops_range = std::ranges::any_of(uncommitted.edits, &RunEdit::removes_generations);
  bool is_manifest_full = false;
  const auto commit_or_replace_state = [&](bool may_use_reserve) -> Status {
    const Status status = commit(may_use_reserve);
    is_manifest_full = IsDiskFull(status);
    if (is_manifest_full && changes_only_state) return manifest_.ReplaceState(checkpoint.state);
    if (!status.ok() || context_.options.commit_reserve_bytes == 0) return status;
    const Status allocation = manifest_.AllocateStateSlots(checkpoint.state.size());
    return IsDiskFull(allocation) ? Status::OK() : allocation;
  };
  while (true) {
    // The next commit cannot start before this one has succeeded.
    const bool may_use_reserve = drops_range || !uncommitted.removed_extents.empty() ||
                                 !store_.uncommitted().removed_extents.empty();
    const Status status = co_await Offload(
        context_.runtime, [&] { return commit_or_replace_state(may_use_reserve); });
    is_manifest_full_ = is_manifest_full;
    if (status.ok()) break;
    co_await context_.HandleWriteError(status);
  }
  durable_state_ = checkpoint.state;
  manifest_bytes_ = manifest_.GetSize();
}

Task<> Checkpointer::RunReclamation() {
  DataFile& data_file = *context_.data_file;
  while (true) {
    co_await context_.changed.WaitUntil([&] { return data_file.HasReleasedPages(); });
    is_reclaiming_ = true;
    const Status status =
        co_await Offload(context_.runtime, [&] { return data_file.ReclaimPages(); });
    is_reclaiming_ = false;
    reclamation_count_ += status.ok() ? 1 : 0;
    if (!status.ok()) co_await context_.HandleWriteError(status);
    context_.NotifyChange();
  }
}

Task<> Checkpointer::WaitForReclamation() {
  // The running one may have missed them.
  const uint64_t end_count = reclamation_count_ + 2;
  co_await context_.changed.WaitUntil([&] {
    return reclamation_count_ >= end_count ||
           (!is_reclaiming_ && !context_.data_file->HasReleasedPages());
  });
}

}  // namespace buftree::tree
