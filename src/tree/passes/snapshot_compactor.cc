#include "tree/passes/snapshot_compactor.h"

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <utility>

#include "tree/passes/merging_cursor.h"
#include "tree/passes/version_writer.h"
#include "tree/storage/extent_output.h"
#include "tree/version_resolver.h"

namespace buftree::tree {
namespace {

// Returns whether a version with `stamp` precedes one of `readers`.
bool IsSeen(Stamp stamp, StampInterval readers) {
  return VersionResolver::PrecedesReader(stamp, readers.end - 1);
}

// A pass must free a third of the bytes that it reads, and at least a page.
bool ShouldCompact(const FrozenSnapshot& snapshot, const KeyRange& range) {
  uint64_t bytes = 0;
  uint64_t unread_bytes = 0;
  for (const Run& run : snapshot.runs | std::views::values) {
    for (const ExtentPtr& extent : run.Select(range)) {
      const ExtentSummary summary = extent->index().Summarize(range);
      bytes += summary.bytes;
      // Without later versions, the obsolete ones may have readers. That includes a pass's output.
      if (IsSeen(summary.max_stamp, snapshot.stamps) || summary.entry_count == 0) continue;
      unread_bytes += summary.bytes * summary.obsolete_count / summary.entry_count;
    }
  }
  return unread_bytes >= std::max<uint64_t>(bytes / 3, kIoAlignment);
}

bool HasRangeTombstones(const FrozenSnapshot& snapshot, const KeyRange& range) {
  return std::ranges::any_of(snapshot.runs | std::views::values,
                             [&](const Run& run) { return run.tombstones().Overlaps(range); });
}

// As VersionWriter::CopyVersions, for the versions that precede one of `readers`.
bool CopySeenVersions(StampInterval readers, MergingCursor& cursor, VersionWriter& writer) {
  for (size_t count = 0; cursor.IsValid(); ++count) {
    if (writer.HasExtents() || count == kMaxStepEntryCount) return true;
    if (!cursor.IsPlaceholder() && IsSeen(cursor.entry().stamp, readers)) writer.AddVersion(cursor);
    if (cursor.IsValid()) cursor.Next();
  }
  if (cursor.status().ok()) writer.Finish();
  return false;
}

}  // namespace

bool SnapshotCompactor::StartPass() {
  if (is_running_) return false;
  const bool is_memory_low = store_.GetTombstoneBytes() > context_.limits.tombstone_bytes / 2;
  for (const FrozenSnapshot* snapshot : store_.frozen_snapshots().Select({})) {
    for (KeyRange remaining = snapshot->range; !remaining.IsEmpty();) {
      const KeyRange range =
          remaining.Intersect(store_.nodes().FindLeafParent(remaining.lower).range);
      remaining.lower = range.upper;
      if (store_.blocked_ranges().Overlaps(range.lower, range.upper)) continue;
      const bool frees_memory = is_memory_low && HasRangeTombstones(*snapshot, range);
      if (!frees_memory && !ShouldCompact(*snapshot, range)) continue;
      is_running_ = true;
      scope_.Spawn(CompactRange(range, snapshot->stamps));
      return true;
    }
  }
  return false;
}

Task<> SnapshotCompactor::CompactRange(KeyRange range, StampInterval stamps) {
  const uint64_t drop_count = store_.GetDropCount();
  RangeSnapshot input = store_.TakeReaderSnapshot(range, stamps.first);
  // The input has every version that its range tombstones delete, so the output needs none of them.
  MergingCursor cursor(std::move(input.sources), range, context_.GetPassReadBytes(),
                       context_.limits, std::move(input.tombstones));
  cursor.context().purpose = IoPurpose::kMerge;
  VersionWriter writer(ChooseRunLayout(context_, RunKind::kLeaves), stamps.first,
                       /*purge_stamp=*/0);
  ExtentOutput output(context_, IoPurpose::kMerge);
  bool is_written = true;
  for (bool has_more = true; has_more && is_written;) {
    has_more = co_await Offload(context_.runtime,
                                [&] { return CopySeenVersions(stamps, cursor, writer); });
    output.StartWrites(writer.TakeExtents());
    is_written = co_await output.AwaitWrites();
  }
  // A release may have removed some of the keys, and a backfill may have replaced them.
  const auto is_unchanged = [&](const FrozenSnapshot* snapshot) {
    return snapshot->stamps == stamps && snapshot->range.Intersect(range) == range;
  };
  if (!cursor.status().ok()) {
    store_.AddDamage(cursor.context().damaged_range, cursor.status(), drop_count);
  } else if (is_written && store_.GetDropCount() == drop_count &&
             std::ranges::any_of(store_.frozen_snapshots().Select(range), is_unchanged)) {
    store_.InstallEdit({.range = range,
                        .compacted_stamps = stamps,
                        .compacted_extents = output.TakeCompleteExtents()});
  }
  is_running_ = false;
  context_.NotifyChange();
}

}  // namespace buftree::tree
