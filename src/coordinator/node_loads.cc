#include "coordinator/node_loads.h"

#include <algorithm>

#include <xxhash.h>

namespace buftree {

NodeLoads ComputeNodeLoads(const ControlState& state, const ProcessMonitor& monitor) {
  NodeLoads loads;
  for (const auto& [node, record] : state.nodes) {
    NodeLoad& load = loads[node];
    const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, node);
    load.capacity = std::min(monitor.GetDiskCapacity(node), monitor.GetCpuCapacity(node));
    if (report == nullptr) continue;
    load.is_disk_space_low = report->is_disk_space_low();
    load.is_target = state.CanTakeData(node) && !load.is_disk_space_low;
    load.usage = report->usage();
    load.durable_round = report->durable_round();
  }
  for (const size_t index : state.directory->FindShards()) {
    const wire::Shard& shard = state.directory->GetShard(index);
    const bool is_stable = IsStable(shard);
    const KeyRange range = state.directory->GetRange(index);
    for (const wire::Replica& replica : shard.replicas()) {
      NodeLoad& load = loads.at(replica.node());
      load.shard_indexes.push_back(index);
      load.is_stable &= is_stable;
      // The hashes of a bound between two shards with equal duties cancel.
      const bool is_query_node = shard.has_query_node() && shard.query_node() == replica.node();
      const uint64_t seed = (replica.is_retiring() ? 2 : 0) + (is_query_node ? 1 : 0);
      load.duty_hash ^= XXH3_64bits_withSeed(range.lower.data(), range.lower.size(), seed) ^
                        XXH3_64bits_withSeed(range.upper.data(), range.upper.size(), seed);
      if (IsComplete(replica) || IsSuspended(replica) || state.IsDown(replica.node())) continue;
      ++load.incoming_count;
      const std::optional<NodeId> source = FindCopySource(state, shard);
      if (!source) continue;
      ++loads.at(*source).outgoing_count;
      if (state.CountMissingCopies(shard) == 0) continue;
      ++load.incoming_repair_count;
      ++loads.at(*source).outgoing_repair_count;
    }
  }
  return loads;
}

std::optional<NodeId> FindCopySource(const ControlState& state, const wire::Shard& shard) {
  for (const NodeId node : GetCopySources(shard)) {
    if (state.IsUp(node)) return node;
  }
  return std::nullopt;
}

}  // namespace buftree
