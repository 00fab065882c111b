#pragma once

#include "base/task.h"
#include "tree/storage/version_store.h"
#include "tree/tree_context.h"

namespace buftree::tree {

// Divides the tree's memory as its data grows and shrinks. Updates and passes get as much as keeps
// the number of slices low, and the extent cache gets the rest.
class MemoryDivider {
 public:
  MemoryDivider(TreeContext& context, const VersionStore& store);

  // Called once per tick.
  void DivideMemory();

 private:
  Task<> LoadMissedExtents();

  TreeContext& context_;
  const VersionStore& store_;
  // The next one is last.
  ExtentList missed_extents_;
  bool is_loading_ = false;
  TaskScope scope_;
};

}  // namespace buftree::tree
