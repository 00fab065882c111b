#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "tree/horizon.h"
#include "tree/storage/extent.h"
#include "tree/storage/range_tombstones.h"

namespace buftree::tree {

// Extents in entry order. Neighbors overlap only in a key whose entries fill more than one extent.
// Blocks are never modified, so removing keys from a run edits only metadata.
//
// The leaves also hold the range tombstones, which apply to the versions of all runs. So they stay
// with the leaves whose stamps they were not merged into, wherever those are kept.
class Run {
 public:
  Run() = default;
  explicit Run(const ExtentList& extents) { Insert(extents); }

  const ExtentList& extents() const { return extents_; }
  const RangeTombstones& tombstones() const { return tombstones_; }
  bool IsEmpty() const { return extents_.empty() && tombstones_.IsEmpty(); }
  uint64_t GetBytes() const { return end_bytes_.empty() ? 0 : end_bytes_.back(); }
  // Returns Summarize(range).bytes, in logarithmic time.
  uint64_t EstimateBytes(const KeyRange& range) const;

  // Returns the extents that overlap [lower, upper).
  std::span<const ExtentPtr> Select(std::string_view lower, std::string_view upper) const;
  std::span<const ExtentPtr> Select(const KeyRange& range) const {
    return Select(range.lower, range.upper);
  }
  ExtentList Copy(const KeyRange& range) const { return {std::from_range, Select(range)}; }
  // Returns exactly the keys in `range`, with the range tombstones below `tombstone_end_stamp`.
  Run Clip(const KeyRange& range, Stamp tombstone_end_stamp = RangeTombstones::kAllStamps) const;
  ExtentList ClipExtents(const KeyRange& range) const { return Clip(range, 0).extents(); }

  ExtentSummary Summarize(const KeyRange& range) const;
  ExtentSummary Summarize(const RangeSet& ranges) const;

  // Removes the keys in `range`, with the range tombstones below `tombstone_end_stamp`. Returns the
  // extents that were removed or replaced.
  ExtentList Remove(const KeyRange& range, Stamp tombstone_end_stamp = RangeTombstones::kAllStamps);

  // Returns whether `extents` is in order, and the run has no entry between its first and last.
  bool CanInsert(const ExtentList& extents) const;

  // REQUIRES: CanInsert(extents).
  void Insert(const ExtentList& extents);
  void AddTombstones(TombstoneList tombstones);

 private:
  ExtentList::const_iterator FindInsertPosition(const Extent& first) const;
  // Follows a change of the extents from `first_index` on.
  void UpdateEndBytes(size_t first_index, size_t removed_count, size_t added_count);

  ExtentList extents_;
  // For each extent, its bytes and those of all earlier ones.
  std::vector<uint64_t> end_bytes_;
  RangeTombstones tombstones_;
};

using RunId = uint64_t;
using RunMap = std::map<RunId, Run>;

// The run whose extents are the tree's leaves.
constexpr RunId kLeafRunId = 0;

// One atomic change: removes `range` from the source runs, then adds extents to the target run.
struct RunEdit {
  KeyRange range;
  std::vector<RunId> source_ids;
  RunId target_id = kLeafRunId;
  ExtentList added_extents;
  // Whether `range` is also removed from the previous generations.
  bool removes_generations = false;
  // If not 0, the edit changes no run. It keeps `range` of the source runs as a generation.
  Stamp generation_end_stamp = 0;
  // Whether `range` of the source runs is kept in the SetAsideRuns, or removed from them.
  bool sets_sources_aside = false;
  bool releases_set_aside_runs = false;
  // Unless this is empty, `range` gets a frozen snapshot for these readers.
  StampInterval frozen_stamps;
  // `range` is removed from the frozen snapshots whose readers are all among these.
  StampInterval released_stamps;
  // Added to the target run, as the extents are.
  TombstoneList added_tombstones;
  // Unless this is empty, the extents replace `range` of the frozen snapshot for these readers.
  StampInterval compacted_stamps;
  ExtentList compacted_extents;
  // The source runs keep their range tombstones from this stamp on.
  Stamp tombstone_end_stamp = RangeTombstones::kAllStamps;
};

// Erases runs that become empty. Returns the extents that were removed or replaced.
ExtentList ApplyEdit(const RunEdit& edit, RunMap& runs);

// Returns the run `id`, or an empty one.
const Run& GetRun(const RunMap& runs, RunId id);

}  // namespace buftree::tree
