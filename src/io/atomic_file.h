#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "io/file_system.h"

namespace buftree {

// Replaces the file `name` durably, and syncs the directory. After a crash the file has either its
// old or its new contents. Uses "<name>.tmp", so calls for one name must not overlap. Blocks.
//
// After a disk-full error the old contents remain. Any other error requires Runtime::Crash.
Status WriteAtomicFile(FileSystem& file_system, const std::string& name, std::string_view contents,
                       IoPriority priority = IoPriority::kForeground);

// Returns the contents that WriteAtomicFile stored, nothing if the file does not exist, or a
// corruption error. After a process crash, they are durable only after SyncDirectory. Blocks.
Result<std::optional<std::string>> ReadAtomicFile(FileSystem& file_system, const std::string& name);

}  // namespace buftree
