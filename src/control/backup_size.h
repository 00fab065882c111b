#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "io/file_system.h"

namespace buftree {

// Returns the size up to which a control backup is extended with entries before a new snapshot
// replaces it. Snapshots are therefore at most a third of the bytes written.
constexpr uint64_t GetMaxBackupBytes(uint64_t snapshot_bytes) {
  return RoundUpToIoAlignment(std::max<uint64_t>(3 * snapshot_bytes, 256 * kKiB));
}

}  // namespace buftree
