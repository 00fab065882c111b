#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "base/task.h"
#include "tree/storage/run_writer.h"
#include "tree/tree_context.h"

namespace buftree::tree {

// Writes extents to the data file in order, while their producer computes the next ones. Used on
// the event loop. It must not be destroyed between StartWrites and the next wait, unless the
// runtime has stopped.
class ExtentOutput {
 public:
  ExtentOutput(TreeContext& context, IoPurpose purpose)
      : context_(context), purpose_(purpose), finished_(context.runtime) {}

  // Starts writing what earlier calls left unwritten, then `extents`.
  // REQUIRES: a wait has followed the previous call.
  void StartWrites(std::vector<EncodedExtent> extents,
                   IoPriority priority = IoPriority::kForeground);

  // Returns true once everything is written, or false if the disk is full.
  Task<bool> AwaitWrites();

  // Returns once everything is written, retrying while the disk is full.
  Task<> AwaitWritesWithRetry();

  // These cover the written extents up to the last one that ends with a whole key.
  // REQUIRES: a wait has followed the last StartWrites.
  size_t GetCompleteCount() const { return complete_count_; }
  ExtentList TakeCompleteExtents();

 private:
  Status WriteExtents(IoPriority priority);

  TreeContext& context_;
  const IoPurpose purpose_;
  Notifier finished_;
  bool is_writing_ = false;
  // The worker owns these while `is_writing_` is set.
  Status status_;
  std::deque<EncodedExtent> unwritten_;
  ExtentList written_;
  size_t complete_count_ = 0;
};

enum class RunKind : uint8_t { kLeaves, kUpdates, kQueries };

// Returns the layout for a new run on disk. Its index is coarser if indexes are short of memory.
RunLayout ChooseRunLayout(const TreeContext& context, RunKind kind);

}  // namespace buftree::tree
