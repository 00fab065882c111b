#include "coordinator/sequencing/round_size.h"

#include <algorithm>
#include <chrono>
#include <limits>
#include <ranges>

#include "node/memory_plan.h"

namespace buftree {
namespace {

// A relay has room for the updates of this many full rounds: the open ones, and their queries.
constexpr uint64_t kRelayedRoundCount = 6;

constexpr Duration kMinIntervalPerNode = std::chrono::microseconds(500);
// A round that is not half full waits for this fraction of the result delay, within these limits.
constexpr int kResultDelayDivisor = 50;
constexpr Duration kMaxIntervalPerNode = std::chrono::milliseconds(2);
constexpr Duration kMaxInterval = std::chrono::milliseconds(750);

}  // namespace

uint64_t ComputeRoundBytes(const ControlState& state, uint64_t max_bytes_per_node) {
  uint64_t live_count = 0;
  uint64_t memory_bytes = std::numeric_limits<uint64_t>::max();
  for (const wire::NodeRecord& node : std::views::values(state.nodes)) {
    if (node.state() == wire::NODE_STATE_DOWN) continue;
    ++live_count;
    memory_bytes = std::min(memory_bytes, node.process().memory_bytes());
  }
  const uint64_t bytes_per_node =
      state.cluster.group_size() == 0
          ? max_bytes_per_node
          : std::min<uint64_t>(max_bytes_per_node / 2,
                               MemoryPlan(memory_bytes).relay_pool_bytes / kRelayedRoundCount);
  return std::max<uint64_t>(bytes_per_node, 1) * std::max<uint64_t>(live_count, 1);
}

Duration ComputeRoundInterval(const ControlState& state, uint64_t round_bytes,
                              Duration result_delay) {
  const auto node_count = std::ssize(state.nodes);
  const Duration min_interval = kMinIntervalPerNode * node_count;
  if (state.cluster.committed_bytes() - state.cluster.planned_bytes() >= round_bytes / 2) {
    return min_interval;
  }
  return std::max(min_interval, std::min({result_delay / kResultDelayDivisor,
                                          kMaxIntervalPerNode * node_count, kMaxInterval}));
}

}  // namespace buftree
