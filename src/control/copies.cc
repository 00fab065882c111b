#include "control/copies.h"

#include <algorithm>

#include "control/fragments.h"

namespace buftree {
namespace {

// Counts each host at its first element that satisfies `is_counted`.
template <typename Elements, typename GetNode, typename IsCounted>
uint32_t CountDistinctHosts(const ControlState& state, const Elements& elements, GetNode get_node,
                            IsCounted is_counted) {
  uint32_t host_count = 0;
  for (auto element = elements.begin(); element != elements.end(); ++element) {
    if (!is_counted(*element)) continue;
    const NodeId node = std::invoke(get_node, *element);
    const auto is_on_same_host = [&](const auto& other) {
      return state.SharesHost(std::invoke(get_node, other), {&node, 1}) && is_counted(other);
    };
    if (std::none_of(elements.begin(), element, is_on_same_host)) ++host_count;
  }
  return host_count;
}

uint32_t ComputeShortfall(const ControlState& state, uint32_t copy_count) {
  const uint32_t replication_factor = state.cluster.replication_factor();
  return replication_factor - std::min(replication_factor, copy_count);
}

}  // namespace

uint32_t CountHosts(const ControlState& state, std::span<const NodeId> nodes,
                    const NodeFilter& is_counted) {
  return CountDistinctHosts(state, nodes, std::identity(), std::cref(is_counted));
}

uint32_t CountMissingCopies(const ControlState& state, const wire::Shard& shard,
                            const NodeFilter& is_counted) {
  const auto is_copy = [&](const wire::Replica& replica) {
    return IsComplete(replica) && !replica.is_damaged() && is_counted(replica.node());
  };
  return ComputeShortfall(
      state, CountDistinctHosts(state, shard.replicas(), &wire::Replica::node, is_copy));
}

uint32_t CountMissingCopies(const ControlState& state, const wire::SegmentRecord& segment,
                            const NodeFilter& is_counted) {
  // The data fragments are worth one copy, and so is each further fragment.
  const uint32_t host_count = CountHosts(state, GetFragmentHolders(segment), is_counted);
  const uint32_t data_count = std::max(segment.data_fragment_count(), 1U);
  const uint32_t coded_copy_count = host_count < data_count ? 0 : host_count - data_count + 1;
  return ComputeShortfall(
      state, std::max(coded_copy_count, CountHosts(state, GetWholeHolders(segment), is_counted)));
}

bool IsKnownToHaveCheckpoint(const ControlState& state, NodeId node) {
  return state.IsUp(node) ||
         (state.entry_version >= 4 && !state.IsDown(node) &&
          !state.directory->FindRanges(ReplicaRole::kCompleteReplica, {node}).IsEmpty());
}

}  // namespace buftree
