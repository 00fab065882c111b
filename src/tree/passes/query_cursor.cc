#include "tree/passes/query_cursor.h"

#include <utility>

#include "tree/storage/memory_buffer.h"
#include "tree/storage/run.h"
#include "tree/storage/run_writer.h"

namespace buftree::tree {

QueryCursor::QueryCursor(QueryBatch batch, size_t read_bytes, const TreeLimits& limits)
    : limits_(limits),
      read_bytes_(read_bytes),
      batch_(std::move(batch)),
      cursor_(std::in_place, batch_.sources, batch_.range, read_bytes, limits) {}

bool QueryCursor::TryReinsert(const StoredQuery& query) {
  if (state_ == State::kInitial) {
    state_ = State::kCollecting;
    reinserted_key_ = query.key;
  }
  // The queries would otherwise wait in the query buffer, whose memory is several times this.
  if (state_ != State::kCollecting || query.key != reinserted_key_ ||
      sealed_bytes_ >= 2 * limits_.active_range_bytes) {
    return false;
  }
  query.AppendTo(unsealed_queries_);
  if (unsealed_queries_.size() >= limits_.query_staging_bytes) SealReinserted();
  return true;
}

void QueryCursor::SealReinserted() {
  if (unsealed_queries_.empty()) return;
  batch_.sources.push_back(
      BuildResidentExtents(std::exchange(unsealed_queries_, {}), limits_.run_block_bytes));
  batch_.dropped_ranges.emplace_back();
  sealed_bytes_ += GetResidentBytes(Run(batch_.sources.back()), limits_);
}

// No query from `reinserted_key_` on has been returned yet, so a new cursor can begin there.
bool QueryCursor::LoadEntryWithReinserted(bool is_valid) {
  if (is_valid ? entry().key < reinserted_key_ : !status().ok()) return is_valid;
  state_ = State::kReopened;
  SealReinserted();
  const KeyRange remainder{reinserted_key_, batch_.range.upper};
  for (ExtentList& source : batch_.sources) {
    std::erase_if(source,
                  [&](const ExtentPtr& extent) { return !extent->range().Overlaps(remainder); });
  }
  cursor_.emplace(std::exchange(batch_.sources, {}), remainder, read_bytes_, limits_);
  return cursor_->LoadEntry();
}

}  // namespace buftree::tree
