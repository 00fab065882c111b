#pragma once

#include <cstddef>

#include "tree/passes/merging_cursor.h"
#include "tree/storage/run_writer.h"
#include "tree/version_resolver.h"

namespace buftree::tree {

// The number of entries after which a step on a worker returns to the event loop.
constexpr size_t kMaxStepEntryCount = size_t{1} << 18;

// Writes the versions of a merge that a reader can still see. Not thread-safe.
class VersionWriter : public RunWriter {
 public:
  // Drops a version that a newer one below `end_stamp` hides. Below `purge_stamp`, also drops
  // tombstones, applies patches and replaces stamps with 0.
  // REQUIRES: `purge_stamp` is at most `end_stamp`, and the input has every version below it.
  VersionWriter(const RunLayout& layout, Stamp end_stamp, Stamp purge_stamp)
      : RunWriter(layout), end_stamp_(end_stamp), purge_stamp_(purge_stamp) {}

  Stamp end_stamp() const { return end_stamp_; }
  Stamp purge_stamp() const { return purge_stamp_; }

  // Takes the cursor's entry, without moving it. REQUIRES: it is valid and at no placeholder.
  void AddVersion(MergingCursor& cursor) {
    Entry entry = cursor.entry();
    // The input may lack a version between such a patch and the record below it.
    if (cursor.IsPatched() && entry.stamp >= purge_stamp_) [[unlikely]] {
      AddPatch(cursor.GetPatch());
      return;
    }
    const Visibility visibility = resolver_.ResolveVersion(entry, cursor.GetKeyPrefix());
    if (!visibility.IsVisibleFrom(end_stamp_)) return;
    const bool is_tombstone = !VersionResolver::IsRecord(entry);
    if (entry.stamp < purge_stamp_) {
      if (is_tombstone) return;
      entry.stamp = 0;
    }
    if (cursor.LoadValue()) Append(entry, visibility.IsOverwritten() || is_tombstone);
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
  void AddPatch(const Entry& patch) {
    const bool is_duplicate = !patch_resolver_.ResolveVersion(patch).IsVisibleFrom(0);
    if (!is_duplicate && resolver_.ResolvePatch(patch).IsVisibleFrom(end_stamp_)) {
      Append(patch, /*is_obsolete=*/true);
    }
  }

  const Stamp end_stamp_;
  const Stamp purge_stamp_;
  VersionResolver resolver_;
  VersionResolver patch_resolver_;
};

}  // namespace buftree::tree
