#include "tree/storage/frozen_snapshots.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace buftree::tree {
namespace {

// REQUIRES: `tombstones` are within the snapshot's range.
void AddRun(const Run& run, FrozenSnapshot& snapshot, TombstoneList tombstones = {}) {
  ExtentList extents = run.ClipExtents(snapshot.range);
  std::erase_if(extents, [&](const ExtentPtr& extent) {
    return extent->summary().min_stamp >= snapshot.stamps.end;
  });
  tombstones.append_range(run.tombstones().Select(snapshot.range));
  std::erase_if(tombstones, [&](const RangeTombstone& tombstone) {
    return tombstone.stamp >= snapshot.stamps.end;
  });
  Run part(extents);
  part.AddTombstones(std::move(tombstones));
  if (!part.IsEmpty()) snapshot.runs.emplace(snapshot.runs.size(), std::move(part));
}

auto ViewRuns(const std::vector<FrozenSnapshot>& snapshots) {
  return snapshots | std::views::transform(&FrozenSnapshot::runs) | std::views::join |
         std::views::values;
}

}  // namespace

uint64_t FrozenSnapshot::GetBytes() const {
  uint64_t bytes = 0;
  for (const Run& run : runs | std::views::values) bytes += run.GetBytes();
  return bytes;
}

size_t FrozenSnapshot::GetTombstoneBytes() const {
  size_t bytes = 0;
  for (const Run& run : runs | std::views::values) bytes += run.tombstones().memory_bytes();
  return bytes;
}

FrozenSnapshot BuildFrozenSnapshot(const KeyRange& range, StampInterval stamps, const RunMap& runs,
                                   const Generations& generations) {
  FrozenSnapshot snapshot{range, stamps};
  GenerationView view = generations.BuildView(range, stamps.first, GetRun(runs, kLeafRunId));
  AddRun(view.leaves, snapshot, std::move(view.tombstones));
  for (const Run& slice : view.slices) AddRun(slice, snapshot);
  for (const auto& [id, run] : runs) {
    if (id != kLeafRunId) AddRun(run, snapshot);
  }
  return snapshot;
}

ExtentList FrozenSnapshots::ApplyEdit(const RunEdit& edit, const RunMap& runs,
                                      const Generations& generations) {
  if (!edit.frozen_stamps.IsEmpty()) {
    Insert(BuildFrozenSnapshot(edit.range, edit.frozen_stamps, runs, generations));
  }
  if (edit.compacted_stamps.IsEmpty()) return Remove(edit.range, edit.released_stamps);
  ExtentList removed = Remove(edit.range, edit.compacted_stamps);
  FrozenSnapshot snapshot{edit.range, edit.compacted_stamps};
  AddRun(Run(edit.compacted_extents), snapshot);
  Insert(std::move(snapshot));
  return removed;
}

void FrozenSnapshots::Insert(FrozenSnapshot snapshot) {
  const auto get_end = [](const FrozenSnapshot& other) { return other.stamps.end; };
  const auto position = std::ranges::upper_bound(snapshots_, snapshot.stamps.end, {}, get_end);
  snapshots_.insert(position, std::move(snapshot));
}

ExtentList FrozenSnapshots::Remove(const KeyRange& removed_range, StampInterval stamps) {
  ExtentList removed;
  if (stamps.IsEmpty()) return removed;
  for (FrozenSnapshot& snapshot : std::exchange(snapshots_, {})) {
    if (!snapshot.range.Overlaps(removed_range) || !stamps.Contains(snapshot.stamps)) {
      snapshots_.push_back(std::move(snapshot));
      continue;
    }
    for (const Run& run : snapshot.runs | std::views::values) removed.append_range(run.extents());
    for (const KeyRange& range : RangeSet(snapshot.range).Subtract(RangeSet(removed_range))) {
      FrozenSnapshot& part = snapshots_.emplace_back(range, snapshot.stamps);
      for (const Run& run : snapshot.runs | std::views::values) AddRun(run, part);
    }
  }
  return removed;
}

std::vector<const FrozenSnapshot*> FrozenSnapshots::Select(const KeyRange& range,
                                                           Stamp stamp) const {
  std::vector<const FrozenSnapshot*> selected;
  for (const FrozenSnapshot& snapshot : snapshots_) {
    if (snapshot.stamps.end > stamp && snapshot.range.Overlaps(range)) {
      selected.push_back(&snapshot);
    }
  }
  return selected;
}

std::vector<ServedRange> FrozenSnapshots::DivideRange(const KeyRange& range, Stamp stamp) const {
  std::vector<ServedRange> parts;
  RangeSet remaining_ranges(range);
  for (const FrozenSnapshot* snapshot : Select(range, stamp)) {
    for (const KeyRange& part : remaining_ranges.Intersect(RangeSet(snapshot->range))) {
      parts.push_back({part, snapshot});
    }
    remaining_ranges.Remove(snapshot->range);
  }
  for (const KeyRange& part : remaining_ranges) parts.push_back({part});
  return parts;
}

uint64_t FrozenSnapshots::GetBytes() const {
  uint64_t bytes = 0;
  for (const FrozenSnapshot& snapshot : snapshots_) bytes += snapshot.GetBytes();
  return bytes;
}

size_t FrozenSnapshots::GetIndexBytes() const {
  size_t bytes = 0;
  for (const Run& run : ViewRuns(snapshots_)) {
    bytes += run.tombstones().memory_bytes();
    for (const ExtentPtr& extent : run.extents()) bytes += extent->GetIndexBytes();
  }
  return bytes;
}

size_t FrozenSnapshots::GetTombstoneBytes() const {
  size_t bytes = 0;
  for (const FrozenSnapshot& snapshot : snapshots_) bytes += snapshot.GetTombstoneBytes();
  return bytes;
}

ExtentPtr FrozenSnapshots::FindExtent(size_t index) const {
  for (const Run& run : ViewRuns(snapshots_)) {
    if (index < run.extents().size()) return run.extents()[index];
    index -= run.extents().size();
  }
  return nullptr;
}

}  // namespace buftree::tree
