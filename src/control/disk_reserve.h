#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/runtime.h"
#include "control/calls.pb.h"

namespace buftree {

// How long deletes wait for disk space. Earlier deletes free theirs once the history has expired,
// after at least 30 s.
constexpr Duration kDeleteSpaceTimeout = std::chrono::seconds(60);

// Returns whether deletes or queries may write `needed_bytes`. They leave the flushes and merges,
// without which no space returns, as much as they have taken: the tombstones on disk, and
// `taken_bytes`. So some are admitted at any fill level, and further ones after a merge.
inline bool FitsInReserve(const wire::ReserveUsage& usage, uint64_t needed_bytes,
                          uint64_t taken_bytes) {
  return usage.writable_bytes() >=
         needed_bytes + std::min(usage.tombstone_bytes() + taken_bytes, usage.max_working_bytes());
}

}  // namespace buftree
