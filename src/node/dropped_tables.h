#pragma once

#include "base/runtime.h"
#include "base/task.h"
#include "node/local_replica.h"

namespace buftree {

// While the disk is low on space, removes dropped tables from the tree ahead of the round that
// drops them. A node whose disk is full may never reach that round otherwise. Never returns.
Task<> RemoveDroppedTables(Runtime& runtime, LocalReplica& local);

}  // namespace buftree
