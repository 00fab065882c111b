#pragma once

#include <cstdint>
#include <optional>

#include "base/key_range.h"
#include "base/task.h"
#include "tree/storage/checkpointer.h"
#include "tree/storage/version_store.h"
#include "tree/tree_context.h"

namespace buftree::tree {

// Verifies every stored block about once per scrub interval, and records damage. One fault often
// affects many blocks, so after any damage it verifies all of them without a pause, in key order
// from the damaged key. It reads damaged blocks again at growing intervals, because a read error
// may pass. It also records the checksums of the extents that have no write number.
class Scrubber {
 public:
  // Checks that the data file is neither truncated nor outdated. Blocks.
  // `needs_verification` is that of the recovered Checkpoint.
  Scrubber(TreeContext& context, VersionStore& store, Checkpointer& checkpointer,
           bool needs_verification, std::optional<uint64_t> outdated_granule_offset);

  // Verifies the blocks of `range` without a pause, as after damage at the start.
  void RequestVerification(const KeyRange& range);

  // Returns the stored bytes that remain to be verified, or 0 while the only cause is a single
  // damaged extent that was found after the start.
  uint64_t EstimateUnverifiedBytes() const;

 private:
  Task<> MigrateChecksums();
  void MarkUnnumberedExtentsDamaged();
  void CheckDataFile();
  Task<> VerifyPeriodically();
  Task<> VerifyAfterDamage();
  Task<> RetryDamagedRanges();
  // Returns whether it has found damage.
  Task<bool> VerifyRange(KeyRange range, IoPriority priority);

  TreeContext& context_;
  VersionStore& store_;
  Checkpointer& checkpointer_;
  RangeSet unverified_ranges_;
  uint64_t request_count_ = 0;
  // The extents that the running verification has found damaged.
  size_t damaged_extent_count_ = 0;
  bool is_verification_requested_ = false;
  TaskScope scope_;
};

}  // namespace buftree::tree
