#pragma once

#include "tree/storage/version_store.h"

namespace buftree::tree {

// Estimates from the index what a leaf merge of the leaf-parent `node` gains by applying the range
// tombstones below `purge_stamp`: the leaf bytes that they delete, and an equivalent of their
// memory. It is 0 only if there is no such tombstone.
double EstimateRangeDeletedBytes(const VersionStore& store, const TreeNode& node,
                                 Stamp purge_stamp);

}  // namespace buftree::tree
