#include "tree/scheduling/generation_limiter.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <vector>

namespace buftree::tree {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(500);

// About twice the reserve at which the node refuses inserts and suspends backfills.
uint64_t ComputeReservedBytes(const DiskSpace& space, size_t memory_bytes) {
  return std::min<uint64_t>(space.capacity_bytes / 5, 16 * memory_bytes);
}

}  // namespace

Task<> RunGenerationLimiter(TreeContext& context, VersionStore& store, Merger& merger) {
  for (;; co_await Sleep(context.runtime, kCheckInterval)) {
    const DiskSpace space = context.file_system.GetDiskSpace().ValueOr(DiskSpace());
    const uint64_t reserved_bytes = ComputeReservedBytes(space, context.options.memory_bytes);
    store.SetSpareBytes(space.available_bytes - std::min(space.available_bytes, reserved_bytes));
    context.is_space_low = space.available_bytes < reserved_bytes;
    if (!context.is_space_low) continue;
    // The latest generation would stay longest. One per interval leaves time to see the effect.
    const std::vector<const Generation*> generations = store.generations().Select({});
    if (generations.empty()) continue;
    const KeyRange range = generations.back()->range;
    merger.CancelMerges(range);
    store.RestoreGenerations(range);
  }
}

}  // namespace buftree::tree
