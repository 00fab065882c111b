#pragma once

#include "base/task.h"
#include "tree/tree_context.h"
#include "tree/version_store.h"

namespace buftree::tree {

// Verifies every stored block about once per scrub interval, and records damage. Never returns.
Task<> RunScrubber(TreeContext& context, VersionStore& store);

}  // namespace buftree::tree
