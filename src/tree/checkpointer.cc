#include "tree/checkpointer.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "tree/extent_output.h"
#include "tree/version_writer.h"

namespace buftree::tree {

Checkpointer::Checkpointer(TreeContext& context, VersionStore& store, Manifest manifest,
                           std::string state)
    : context_(context),
      store_(store),
      manifest_(std::move(manifest)),
      latest_state_(state),
      flushed_state_(state),
      durable_state_(std::move(state)),
      manifest_bytes_(manifest_.GetSize()),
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
  if (!dirty_time_) return;
  is_flush_requested_ = true;
  context_.changed.NotifyAll();
}

void Checkpointer::RecordUpdates() {
  MarkDirty();
  if (IsFlushDue()) context_.NotifyChange();
}

void Checkpointer::RecordDrop(const KeyRange& range) {
  dropped_during_flush_.Add(range);
  MarkDirty();
  RequestCheckpoint();
}

void Checkpointer::MarkDirty() {
  if (!dirty_time_) dirty_time_ = context_.runtime.GetTime();
}

// An index that exceeds its budget takes up to half of the memory for updates.
size_t Checkpointer::GetUpdateBudget() const {
  const TreeLimits& limits = context_.limits;
  const size_t index_bytes = context_.data_file->index_bytes();
  const size_t excess_bytes = index_bytes - std::min(index_bytes, limits.index_bytes);
  return limits.update_bytes - std::min(excess_bytes, limits.update_bytes / 2);
}

bool Checkpointer::HasMemoryForUpdates() const {
  return store_.memory().GetMemoryBytes() < GetUpdateBudget();
}

bool Checkpointer::IsFlushDue() const {
  if (!dirty_time_) return false;
  return is_flush_requested_ || store_.memory().GetMemoryBytes() >= GetUpdateBudget() / 8 * 7 ||
         context_.runtime.GetTime() - *dirty_time_ >= context_.options.flush_interval * 3 / 4;
}

// A drop must not become durable before the state that describes it. Later edits depend on it.
bool Checkpointer::IsCommitDue() const {
  return flushed_drop_count_ == store_.GetDropCount() &&
         (has_uncommitted_flush_ || !store_.uncommitted().removed_extents.empty());
}

Task<> Checkpointer::RunFlushes() {
  while (true) {
    co_await context_.changed.WaitUntil([this] { return IsFlushDue(); });
    dirty_time_.reset();
    is_flush_requested_ = false;
    dropped_during_flush_ = {};
    std::string state = latest_state_;
    const uint64_t drop_count = store_.GetDropCount();
    co_await FlushMemory();
    flushed_state_ = std::move(state);
    flushed_drop_count_ = drop_count;
    has_uncommitted_flush_ = true;
    context_.NotifyChange();
  }
}

Task<> Checkpointer::FlushMemory() {
  MemoryBuffer& memory = store_.memory();
  memory.SealEntries();
  if (memory.runs().empty()) co_return;
  const RunId last_source_id = memory.last_run_id();
  std::vector<ExtentList> sources;
  for (const Run& run : memory.runs() | std::views::values) sources.push_back(run.extents());
  MergingCursor cursor(std::move(sources), {}, 0, context_.limits);
  VersionWriter writer(ChooseRunLayout(context_, context_.limits.run_block_bytes), store_.horizon(),
                       0);
  ExtentOutput output(context_);
  const RunId run_id = store_.OpenRun();
  // Memory is released as its entries reach the disk, so new updates need not wait for the end.
  const auto install_output = [&] {
    ExtentList extents = output.TakeCompleteExtents();
    if (extents.empty()) return;
    memory.RemoveFromRuns({.upper = extents.back()->range().upper}, last_source_id);
    InstallFlushedExtents(std::move(extents), run_id);
  };
  for (bool has_more = true; has_more;) {
    has_more = co_await Offload(context_.runtime, [&] { return writer.CopyVersions(cursor); });
    BUFTREE_CHECK(cursor.status().ok());
    co_await output.AwaitWritesWithRetry();
    install_output();
    output.StartWrites(writer.TakeExtents());
  }
  co_await output.AwaitWritesWithRetry();
  install_output();
  memory.RemoveFromRuns({}, last_source_id);
  store_.CloseRun(run_id);
}

void Checkpointer::InstallFlushedExtents(ExtentList extents, RunId run_id) {
  Run run(extents);
  for (const KeyRange& range : dropped_during_flush_) run.Remove(range);
  store_.InstallEdit({.target_id = run_id, .added_extents = run.extents()});
}

Task<> Checkpointer::RunCommits() {
  while (true) {
    co_await context_.changed.WaitUntil([this] { return IsCommitDue(); });
    co_await CommitEdits();
    context_.NotifyChange();
  }
}

Task<> Checkpointer::CommitEdits() {
  has_uncommitted_flush_ = false;
  const UncommittedEdits uncommitted = store_.TakeUncommittedEdits();
  const Checkpoint checkpoint{flushed_state_, store_.horizon()};
  // The index in memory is somewhat larger than a snapshot of it.
  std::optional<RunMap> snapshot;
  if (manifest_bytes_ > (2 * context_.data_file->index_bytes()) + context_.limits.extent_bytes) {
    snapshot = store_.runs();
  }
  const auto commit = [&]() -> Status {
    if (!uncommitted.edits.empty()) {
      ARROW_RETURN_NOT_OK(ForbidRetry(context_.data_file->file().Sync()));
    }
    if (snapshot) {
      const Status status = manifest_.WriteSnapshot(*snapshot, checkpoint);
      if (!IsDiskFull(status)) return status;
    }
    return manifest_.Append(uncommitted.edits, checkpoint);
  };
  while (true) {
    const Status status = co_await Offload(context_.runtime, commit);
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
    const Status status =
        co_await Offload(context_.runtime, [&] { return data_file.ReclaimPages(); });
    if (!status.ok()) co_await context_.HandleWriteError(status);
    context_.NotifyChange();
  }
}

}  // namespace buftree::tree
