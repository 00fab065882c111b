#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "tree/passes/merging_cursor.h"
#include "tree/queries/query_buffer.h"
#include "tree/queries/stored_query.h"

namespace buftree::tree {

// Iterates over a batch of queries in entry order. It takes back ranges that have advanced to one
// later key, so that they meet that key's versions by descending stamp, as its lookups do. Calls
// block. Not thread-safe.
class QueryCursor {
 public:
  // `read_bytes` is the memory for reading the batch. `limits` is not copied.
  QueryCursor(QueryBatch batch, size_t read_bytes, const TreeLimits& limits);

  const Status& status() const { return cursor_->status(); }
  const KeyRange& range() const { return batch_.range; }

  // Returns false at the end and after an error.
  bool LoadEntry() {
    const bool is_valid = cursor_->LoadEntry();
    return state_ == State::kCollecting ? LoadEntryWithReinserted(is_valid) : is_valid;
  }

  // The following require that LoadEntry has returned true.
  const Entry& entry() const { return cursor_->entry(); }
  int CompareKeys(const MergingCursor& versions) const { return cursor_->CompareKeys(versions); }
  // The keys that were dropped after the current query arrived.
  const RangeSet& GetDroppedRanges() const {
    return batch_.dropped_ranges[cursor_->GetSourceIndex()];
  }
  void Next() { cursor_->Next(); }

  // Adds `query`, which no dropped range affects. Returns false if queries have been added with
  // another key, or fill their memory. REQUIRES: its key is in range(), and above that of entry().
  bool TryReinsert(const StoredQuery& query);

 private:
  enum class State : uint8_t { kInitial, kCollecting, kReopened };

  void SealReinserted();
  bool LoadEntryWithReinserted(bool is_valid);

  const TreeLimits& limits_;
  const size_t read_bytes_;
  QueryBatch batch_;
  std::optional<MergingCursor> cursor_;

  State state_ = State::kInitial;
  std::string reinserted_key_;
  std::string unsealed_queries_;
  size_t sealed_bytes_ = 0;
};

}  // namespace buftree::tree
