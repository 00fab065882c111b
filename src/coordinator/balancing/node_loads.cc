#include "coordinator/balancing/node_loads.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include <xxhash.h>

namespace buftree {
namespace {

// A disk of this multiple of a node's stored bytes has ample space for its log and its merges.
constexpr uint64_t kAmpleSpaceFactor = 4;
// Merges take the sweeps of equal nodes down to this fraction of the median speed.
constexpr double kOrdinarySweepSpeedRatio = 0.85;
constexpr double kMinSweepCapacity = 0.25;

}  // namespace

// The hosts of a local cluster are one machine, so the address identifies it.
std::string GetFileSystemId(const wire::NodeRecord& record, const wire::NodeUsage& usage) {
  const std::string& address = record.process().address();
  return usage.has_device_id()
             ? address.substr(0, address.rfind(':') + 1) + std::to_string(usage.device_id())
             : address;
}

void LimitCapacitiesByDiskSize(const ControlState& state, NodeLoads& loads) {
  std::map<std::string, std::vector<NodeLoad*>> loads_by_file_system;
  uint64_t max_stored_bytes = 0;
  for (auto& [node, load] : loads) {
    if (!state.IsActiveAndNotDown(node) || load.usage.file_system_bytes() == 0) continue;
    loads_by_file_system[GetFileSystemId(state.nodes.at(node), load.usage)].push_back(&load);
    max_stored_bytes = std::max(max_stored_bytes, load.usage.stored_bytes());
  }
  std::vector<std::pair<NodeLoad*, uint64_t>> disk_shares;
  uint64_t max_share_bytes = 0;
  for (const std::vector<NodeLoad*>& users : std::views::values(loads_by_file_system)) {
    for (NodeLoad* load : users) {
      disk_shares.emplace_back(load, load->usage.file_system_bytes() / users.size());
      max_share_bytes = std::max(max_share_bytes, disk_shares.back().second);
    }
  }
  // Shares are equal while every disk is ample, and proportional to the sizes once none is.
  const uint64_t ample_bytes = std::min(max_share_bytes, kAmpleSpaceFactor * max_stored_bytes);
  for (const auto& [load, byte_count] : disk_shares) {
    if (byte_count >= ample_bytes) continue;
    load->capacity = std::min(load->capacity,
                              static_cast<double>(byte_count) / static_cast<double>(ample_bytes));
  }
}

void CompareSweepSpeeds(const ControlState& state, NodeLoads& loads) {
  std::vector<std::pair<double, NodeId>> speeds;
  for (const auto& [node, load] : loads) {
    if (!state.IsUp(node) || load.usage.swept_bytes_per_second() == 0) continue;
    speeds.emplace_back(static_cast<double>(load.usage.swept_bytes_per_second()), node);
  }
  if (speeds.empty()) return;
  const auto median = speeds.begin() + std::ssize(speeds) / 2;
  std::ranges::nth_element(speeds, median);
  for (const auto& [speed, node] : speeds) {
    loads.at(node).sweep_capacity =
        std::clamp(speed / (kOrdinarySweepSpeedRatio * median->first), kMinSweepCapacity, 1.0);
  }
}

NodeLoads ComputeNodeLoads(const ControlState& state, const ProcessMonitor& monitor) {
  NodeLoads loads;
  for (const auto& [node, record] : state.nodes) {
    NodeLoad& load = loads[node];
    const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, node);
    load.capacity = std::min(monitor.GetDiskCapacity(node), monitor.GetCpuCapacity(node));
    load.sheds_queries = monitor.ShedsQueries(node);
    load.needs_replacement = monitor.NeedsReplacement(node);
    if (report == nullptr) continue;
    load.is_disk_space_low = report->is_disk_space_low();
    load.is_target = state.CanTakeData(node) && !load.is_disk_space_low && !load.needs_replacement;
    load.usage = report->usage();
    load.durable_round = report->durable_round();
  }
  LimitCapacitiesByDiskSize(state, loads);
  CompareSweepSpeeds(state, loads);
  for (const size_t index : state.directory->FindShards()) {
    const wire::Shard& shard = state.directory->GetShard(index);
    const bool is_stable = IsStable(shard);
    const KeyRange range = state.directory->GetRange(index);
    for (const wire::Replica& replica : shard.replicas()) {
      NodeLoad& load = loads.at(replica.node());
      load.shard_indexes.push_back(index);
      load.is_stable &= is_stable;
      // The hashes of a bound between two shards with equal roles cancel.
      const bool is_query_node = shard.has_query_node() && shard.query_node() == replica.node();
      const uint64_t seed = (replica.is_retiring() ? 2 : 0) + (is_query_node ? 1 : 0);
      load.replica_role_hash ^= XXH3_64bits_withSeed(range.lower.data(), range.lower.size(), seed) ^
                                XXH3_64bits_withSeed(range.upper.data(), range.upper.size(), seed);
      if (IsComplete(replica) || IsSuspended(replica) || state.IsDown(replica.node()) ||
          load.needs_replacement) {
        continue;
      }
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
