#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "base/key_range.h"
#include "tree/storage/run.h"

namespace buftree::tree {

// Keeps copies of extents in spare memory. A sweep reads in a circle, so replacing the least
// recently used copy would give no hits. A copy is therefore evicted only for one of a better rank,
// or when its extent has left the tree. See docs/internals/tree.md.
class ExtentCache {
 public:
  // Keeps `bytes`, which start at the extent's first page, if they fit the budget. Thread-safe.
  void PinExtent(const ExtentPtr& extent, AlignedBuffer bytes);

  // Ranks the copies, and evicts until `free_bytes` of `budget_bytes` are left for new extents.
  // Returns the extents that readers have missed and that are worth loading, best first. Unless
  // `is_idle`, a merge would soon replace those of large tables, so they are omitted.
  ExtentList UpdateCopies(const RunMap& runs, const RangeSet& swept_ranges, size_t budget_bytes,
                          size_t free_bytes, bool is_idle);

  size_t GetBytes() const;

 private:
  struct Copy {
    std::shared_ptr<const CachedBytes> bytes;
    // The extent until it is found in a run. A merge installs its output some time after writing.
    std::weak_ptr<const Extent> uninstalled_extent;
  };

  mutable std::mutex mutex_;
  // Within a rank, the oldest is first.
  std::vector<Copy> copies_;
  size_t bytes_ = 0;
  size_t budget_bytes_ = 0;
};

}  // namespace buftree::tree
