#pragma once

#include <cstdint>

#include "base/key_range.h"
#include "base/task.h"
#include "tree/tree_context.h"
#include "tree/version_store.h"

namespace buftree::tree {

// Verifies every stored block about once per scrub interval, and records damage. One fault often
// affects many blocks, so after any damage it verifies all of them without a pause, in key order
// from the damaged key.
class Scrubber {
 public:
  // Checks that the data file is neither truncated nor outdated. Blocks.
  Scrubber(TreeContext& context, VersionStore& store);

  // Returns the stored bytes that remain to be verified because of damage.
  uint64_t EstimateUnverifiedBytes() const;

 private:
  void CheckDataFile();
  Task<> VerifyPeriodically();
  Task<> VerifyAfterDamage();
  // Returns whether it has found damage.
  Task<bool> VerifyRange(KeyRange range, IoPriority priority);

  TreeContext& context_;
  VersionStore& store_;
  RangeSet unverified_ranges_;
  TaskScope scope_;
};

}  // namespace buftree::tree
