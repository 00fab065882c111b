#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "tree/horizon.h"
#include "tree/storage/run.h"

namespace buftree::tree {

// The inputs of a leaf merge past the horizon. Readers below `end_stamp` use them instead of its
// output.
struct Generation {
  KeyRange range;
  Stamp end_stamp = 0;
  // The leaves and slices as they were, clipped to `range`. The ids are those of that time. The
  // range tombstones from `end_stamp` on are left out, since the merge has kept them.
  RunMap runs;
  // Later generations have higher numbers.
  uint64_t number = 0;
};

// The leaves of one key range for some stamp, and the slices that have left its buffers since.
struct GenerationView {
  Run leaves;
  std::vector<Run> slices;
  // Those that have not been merged into `leaves`.
  TombstoneList tombstones;
};

// The previous generations of all key ranges.
//
// Invariants, for each key: a later generation has an `end_stamp` that is at least that of an
// earlier one, and every slice that a leaf merge has taken since the earliest one is in one of
// them.
class Generations {
 public:
  // Keeps the part of `source_ids` within `range`, and leaves `runs` as it is.
  // REQUIRES: `end_stamp` is at least GetEndStamp(range).
  void Add(const KeyRange& range, Stamp end_stamp, const RunMap& runs,
           const std::vector<RunId>& source_ids);

  // These two return the extents that were removed or replaced.
  ExtentList Remove(const KeyRange& range);
  ExtentList Expire(const Horizon& horizon);

  // Returns the generations that overlap `range`, earliest first.
  std::vector<const Generation*> Select(const KeyRange& range) const;

  // Returns the lowest stamp from which a reader of `range` needs no generation; 0 if it has none.
  Stamp GetEndStamp(const KeyRange& range) const;
  // Returns that stamp for each key.
  Horizon GetEndStamps() const;

  // Returns an upper bound of the number of generations of any one key in `range`.
  size_t GetDepth(const KeyRange& range) const;

  // Together with the current slices, the result serves every reader of `range` from
  // `min_read_stamp` on. Its extents may extend beyond `range`.
  GenerationView BuildView(const KeyRange& range, Stamp min_read_stamp,
                           const Run& current_leaves) const;

  uint64_t GetBytes() const { return bytes_; }
  size_t GetTombstoneBytes() const { return tombstone_bytes_; }

  // Enumerates the extents of all generations. Returns null if `index` is past the last.
  ExtentPtr FindExtent(size_t index) const;

 private:
  // Generations that do not overlap, by upper key.
  using Layer = std::map<std::string, Generation>;

  void Insert(Generation generation, Layer& layer);
  // Replaces the generation of `layer` that ends at `upper` with its parts in `kept_ranges`.
  void Clip(Layer& layer, const std::string& upper, const RangeSet& kept_ranges,
            ExtentList& removed);
  // Accounts for a generation that leaves its layer, and appends its extents to `removed`.
  void RecordRemoval(const Generation& generation, ExtentList& removed);

  std::vector<Layer> layers_;
  uint64_t bytes_ = 0;
  size_t tombstone_bytes_ = 0;
  uint64_t last_number_ = 0;
};

// Applies all parts of `edit`. Returns the extents that were removed or replaced.
ExtentList ApplyEdit(const RunEdit& edit, RunMap& runs, Generations& generations);

}  // namespace buftree::tree
