#pragma once

#include <cstdint>
#include <vector>

#include "base/key_range.h"
#include "tree/storage/run.h"

namespace buftree::tree {

// Slices that have left the tree but keep their pages, because they may be the last copy of their
// keys. Nothing reads or merges them.
class SetAsideRuns {
 public:
  const std::vector<Run>& runs() const { return runs_; }

  // Applies the part of `edit` that concerns these runs, and returns the extents that were removed
  // or replaced. REQUIRES: `edit` has not been applied to `tree_runs` yet.
  ExtentList ApplyEdit(const RunEdit& edit, const RunMap& tree_runs);

  uint64_t EstimateBytes(const KeyRange& range) const;

 private:
  std::vector<Run> runs_;
};

}  // namespace buftree::tree
