#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/calls.pb.h"
#include "control/control_state.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {

// What one node holds and copies, for decisions about placement.
struct NodeLoad {
  // Its speed or its disk space, whichever is less, as a fraction of an unconstrained node's. Its
  // shares of data and queries follow this.
  double capacity = 1;
  // The speed of its sweep as a fraction of an ordinary node's, at most 1. It limits only its share
  // of queries.
  double sweep_capacity = 1;
  // See ProcessMonitor::ShedsQueries.
  bool sheds_queries = false;
  // Whether it has reported, is up and active, and has disk space.
  bool is_target = false;
  bool is_disk_space_low = false;
  // See ProcessMonitor::NeedsReplacement.
  bool needs_replacement = false;
  wire::NodeUsage usage;
  uint64_t durable_round = 0;
  // Shards that it is copying, and that are being copied from it.
  int incoming_count = 0;
  int outgoing_count = 0;
  // Those of them that lack a copy.
  int incoming_repair_count = 0;
  int outgoing_repair_count = 0;
  // Whether no replica of its shards is backfilling or retiring.
  bool is_stable = true;
  // Changes with the keys that it stores, and with those whose queries it answers.
  uint64_t replica_role_hash = 0;
  // Of the shards of which it has a replica, in the current directory.
  std::vector<size_t> shard_indexes;
};

// Has an element for every node.
using NodeLoads = std::map<NodeId, NodeLoad>;

// Sets `sweep_capacity` from the speeds in `usage`.
void CompareSweepSpeeds(const ControlState& state, NodeLoads& loads);

NodeLoads ComputeNodeLoads(const ControlState& state, const ProcessMonitor& monitor);

// Lowers the capacity of the nodes whose disks are too small for an equal share of the data.
void LimitCapacitiesByDiskSize(const ControlState& state, NodeLoads& loads);

// Returns a value that is equal for the nodes that share a file system.
std::string GetFileSystemId(const wire::NodeRecord& record, const wire::NodeUsage& usage);

// Returns the first node of the routing group of `node`, or 0 without the routing level.
inline NodeId GetGroupId(const ControlState& state, NodeId node) {
  return state.cluster.group_size() == 0 ? 0 : state.GetGroup(node).first;
}

// Returns the node that a backfill of `shard` would read from.
std::optional<NodeId> FindCopySource(const ControlState& state, const wire::Shard& shard);

}  // namespace buftree
