#include "tree/storage/memory_buffer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "tree/storage/run_writer.h"

namespace buftree::tree {
namespace {

template <typename Predicate>
std::string FilterEntries(std::string_view packed, Predicate is_kept) {
  std::string kept;
  for (const Entry entry : EntryRange(packed)) {
    if (is_kept(entry.key)) AppendEntry(entry, kept);
  }
  return kept;
}

// Larger blocks take less time and space per entry. There are few resident runs, so their decoders
// may take more memory than those of the runs on disk.
size_t GetBlockBytes(const TreeLimits& limits) {
  return std::clamp(std::bit_floor(limits.staging_bytes / 32), limits.run_block_bytes,
                    2 * limits.run_block_bytes);
}

Run BuildRun(std::string_view packed, const TreeLimits& limits) {
  return Run(BuildResidentExtents(packed, GetBlockBytes(limits), limits.HasSparsePasses()));
}

}  // namespace

size_t GetResidentBytes(const Run& run, const TreeLimits& limits) {
  if (run.IsEmpty()) return 0;
  // The last extent stands for all, so that the cost of this call is constant.
  return run.GetBytes() + (run.extents().size() * run.extents().back()->GetIndexBytes()) +
         (2 * GetBlockBytes(limits));
}

void MemoryBuffer::AddEntries(std::string_view packed) {
  if (unsealed_.size() + packed.size() > limits_.staging_bytes) StartSeal();
  for (const Entry entry : EntryRange(packed)) {
    min_unsealed_stamp_ = std::min(min_unsealed_stamp_, entry.stamp);
  }
  unsealed_.reserve(limits_.staging_bytes);
  unsealed_ += packed;
  if (unsealed_.size() >= limits_.staging_bytes) StartSeal();
}

Task<> MemoryBuffer::SealEntries() {
  StartSeal();
  co_await context_.changed.WaitUntil(
      [this, last_id = last_run_id_] { return GetLastFlushableRunId() >= last_id; });
}

RunId MemoryBuffer::GetLastFlushableRunId() const {
  return batches_.empty() ? last_run_id_ : batches_.front().run_id - 1;
}

void MemoryBuffer::StartSeal() {
  const Stamp min_stamp = std::exchange(min_unsealed_stamp_, kMaxStamp);
  if (unsealed_.empty()) return;
  const RunId run_id = ++last_run_id_;
  if (batches_.size() < limits_.seal_count) {
    scope_.Spawn(SealBatch(batches_.emplace_back(run_id, std::exchange(unsealed_, {}), min_stamp)));
    return;
  }
  AddRun(run_id, BuildRun(unsealed_, limits_), min_stamp);
  const bool is_oversized = unsealed_.size() > limits_.staging_bytes;
  unsealed_.clear();
  if (is_oversized) unsealed_.shrink_to_fit();
}

Task<> MemoryBuffer::SealBatch(SealingBatch& batch) {
  Run run = co_await Offload(context_.runtime, [&] { return BuildRun(batch.packed, limits_); });
  // What is on disk must be a prefix of what was added.
  BUFTREE_CHECK(batch.run_id > last_flushed_run_id_);
  for (const KeyRange& range : batch.dropped_ranges) run.Remove(range);
  if (!run.IsEmpty()) AddRun(batch.run_id, std::move(run), batch.min_stamp);
  batches_.remove_if([&](const SealingBatch& other) { return &other == &batch; });
  context_.NotifyChange();
}

void MemoryBuffer::AddRun(RunId id, Run run, Stamp min_stamp) {
  run_bytes_ += GetResidentBytes(run, limits_);
  runs_.emplace(id, std::move(run));
  min_run_stamps_.emplace(id, min_stamp);
}

size_t MemoryBuffer::GetMemoryBytes() const {
  size_t bytes = run_bytes_ + unsealed_.size();
  for (const SealingBatch& batch : batches_) bytes += batch.packed.size();
  return bytes;
}

void MemoryBuffer::RemoveFlushedEntries(const KeyRange& range, RunId last_id) {
  last_flushed_run_id_ = last_id;
  RemoveFromRuns(range, last_id);
}

void MemoryBuffer::RemoveFromRuns(const KeyRange& range, RunId last_id) {
  for (auto item = runs_.begin(); item != runs_.end() && item->first <= last_id;) {
    Run& run = item->second;
    run_bytes_ -= GetResidentBytes(run, limits_);
    run.Remove(range);
    run_bytes_ += GetResidentBytes(run, limits_);
    if (run.IsEmpty()) min_run_stamps_.erase(item->first);
    item = run.IsEmpty() ? runs_.erase(item) : std::next(item);
  }
}

void MemoryBuffer::DropRange(const KeyRange& range) {
  RemoveFromRuns(range, last_run_id_);
  for (SealingBatch& batch : batches_) batch.dropped_ranges.Add(range);
  unsealed_ = FilterEntries(unsealed_, [&](std::string_view key) { return !range.Contains(key); });
}

std::string MemoryBuffer::CopyUnsealedEntries(const KeyRange& range) const {
  std::string packed =
      FilterEntries(unsealed_, [&](std::string_view key) { return range.Contains(key); });
  for (const SealingBatch& batch : batches_) {
    packed += FilterEntries(batch.packed, [&](std::string_view key) {
      return range.Contains(key) && !batch.dropped_ranges.Contains(key);
    });
  }
  return packed;
}

Stamp MemoryBuffer::GetMinStamp() const {
  Stamp min_stamp = min_unsealed_stamp_;
  for (const auto& [id, stamp] : min_run_stamps_) min_stamp = std::min(min_stamp, stamp);
  for (const SealingBatch& batch : batches_) min_stamp = std::min(min_stamp, batch.min_stamp);
  return min_stamp;
}

}  // namespace buftree::tree
