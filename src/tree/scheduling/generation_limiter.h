#pragma once

#include "base/task.h"
#include "tree/passes/merger.h"
#include "tree/storage/version_store.h"
#include "tree/tree_context.h"

namespace buftree::tree {

// Lets previous generations use only disk space that nothing else needs: stops merges past the
// horizon when space is short, and undoes them before the disk fills. Never returns.
Task<> RunGenerationLimiter(TreeContext& context, VersionStore& store, Merger& merger);

}  // namespace buftree::tree
