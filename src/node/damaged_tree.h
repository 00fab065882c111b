#pragma once

#include "io/file_system.h"

// A tree whose manifest is corrupt or unreadable may hold the last copy of some keys, so its files
// are renamed to "damaged-tree-*" instead of being deleted. All functions block.

namespace buftree {

// Overwrites no tree that was set aside earlier: later ones become "damaged-2-tree-*" and so on.
Status SetTreeAside(FileSystem& file_system);

// Undoes the last SetTreeAside unless the tree that replaced it has a checkpoint, because a read
// error may pass. REQUIRES: no tree is open.
Status RestoreDamagedTree(FileSystem& file_system);

// Gives the log files of format version 1 the same prefix. Only a checkpoint ties those to a
// cluster, and another cluster's would have this one's upload ids. RestoreDamagedTree undoes it.
Status SetVersion1LogAside(FileSystem& file_system);

Result<bool> HasDamagedTree(FileSystem& file_system);
Status RemoveDamagedTrees(FileSystem& file_system);

}  // namespace buftree
