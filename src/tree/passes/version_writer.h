#pragma once

#include <cstddef>

#include "tree/passes/merging_cursor.h"
#include "tree/storage/run_writer.h"

namespace buftree::tree {

// The number of entries after which a step on a worker returns to the event loop.
constexpr size_t kMaxStepEntryCount = size_t{1} << 18;

// Writes the versions of a merge that a reader can still see. Not thread-safe.
class VersionWriter : public RunWriter {
 public:
  // Drops a version that a newer one below `end_stamp` hides. Below `purge_stamp`, also drops
  // tombstones and replaces stamps with 0.
  // REQUIRES: `purge_stamp` is at most `end_stamp`, and the input has every version below it.
  VersionWriter(const RunLayout& layout, Stamp end_stamp, Stamp purge_stamp)
      : RunWriter(layout), end_stamp_(end_stamp), purge_stamp_(purge_stamp) {}

  Stamp end_stamp() const { return end_stamp_; }

  // Takes the cursor's entry, without moving it. REQUIRES: it is valid and at no placeholder.
  void AddVersion(MergingCursor& cursor) {
    Entry entry = cursor.entry();
    const bool is_overwritten =
        cursor.GetKeyPrefix() == previous_prefix_ && previous_key_.Equals(entry.key);
    if (is_overwritten) {
      if (previous_stamp_ < end_stamp_ || previous_stamp_ == entry.stamp) return;
    } else {
      previous_key_.Assign(entry.key);
      previous_prefix_ = cursor.GetKeyPrefix();
    }
    previous_stamp_ = entry.stamp;
    const bool is_tombstone = entry.kind == EntryKind::kDelete;
    if (entry.stamp < purge_stamp_) {
      if (is_tombstone) return;
      entry.stamp = 0;
    }
    if (cursor.LoadValue()) Append(entry, is_overwritten || is_tombstone);
  }

  // Consumes entries until an extent is complete or the step is long enough. Returns false, after
  // calling Finish unless a read failed, if the cursor is exhausted.
  bool CopyVersions(MergingCursor& cursor) {
    for (size_t count = 0; cursor.IsValid(); ++count) {
      if (HasExtents() || count == kMaxStepEntryCount) return true;
      if (!cursor.IsPlaceholder()) AddVersion(cursor);
      if (cursor.IsValid()) cursor.Next();
    }
    if (cursor.status().ok()) Finish();
    return false;
  }

 private:
  const Stamp end_stamp_;
  const Stamp purge_stamp_;
  KeyPrefix previous_prefix_{kEndKey};
  KeyBuffer previous_key_;
  Stamp previous_stamp_ = 0;
};

}  // namespace buftree::tree
