#pragma once

#include <algorithm>
#include <cstddef>

#include "base/bytes.h"
#include "base/data_scale.h"

namespace buftree {

// The division of a node's memory budget.
struct MemoryPlan {
  explicit MemoryPlan(size_t memory_bytes)
      : percent_bytes(ScaleDataBytes(ComputeSharedBytes(memory_bytes)) / 100) {}

  // Deducts code, stacks, workspaces and the control state. Below 64 MiB they do not fit anyway.
  static constexpr size_t ComputeSharedBytes(size_t memory_bytes) {
    constexpr size_t kBaseBytes = 36 * kMiB;
    constexpr size_t kMinSufficientBytes = 64 * kMiB;
    return memory_bytes >= kMinSufficientBytes
               ? memory_bytes - kBaseBytes
               : std::min(memory_bytes / 2, kMinSufficientBytes - kBaseBytes);
  }

  // Returns the part of `control_bytes` that the tree must lend, because it exceeds the room for
  // the control state in the deduction above, and the slack.
  static constexpr size_t ComputeLentBytes(size_t memory_bytes, size_t control_bytes) {
    const size_t free_bytes = (7 * kMiB) + (ComputeSharedBytes(memory_bytes) / 100 * 7);
    return control_bytes - std::min(control_bytes, free_bytes);
  }

  // A hundredth of the rest. What the shares leave is slack for the allocator and the network.
  size_t percent_bytes;
  size_t tree_bytes = 55 * percent_bytes;
  size_t segment_cache_bytes = 8 * percent_bytes;
  size_t log_queue_bytes = 4 * percent_bytes;
  size_t holder_pool_bytes = 7 * percent_bytes;
  size_t relay_pool_bytes = 6 * percent_bytes;
  size_t fetch_bytes = 4 * percent_bytes;
  size_t outbox_bytes = 3 * percent_bytes;
  // Results that a relay forwards. They are in the outboxes of their senders too.
  size_t forwarded_result_bytes = 3 * percent_bytes;
  size_t read_ahead_bytes = 3 * percent_bytes;
  // The size of one transfer to this node, which the tree accepts in one call.
  size_t credit_bytes = std::min(tree_bytes / 64, ScaleDataBytes(kMiB));
};

}  // namespace buftree
