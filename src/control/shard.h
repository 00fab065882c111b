#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <memory>
#include <vector>

#include "base/key_range.h"
#include "control/state.pb.h"

namespace buftree {

using NodeId = uint32_t;
using WireRanges = google::protobuf::RepeatedPtrField<wire::KeyRange>;

KeyRange FromWire(const wire::KeyRange& range);
RangeSet FromWire(const WireRanges& ranges);
wire::KeyRange ToWire(const KeyRange& range);
WireRanges ToWire(const RangeSet& ranges);

inline bool IsComplete(const wire::Replica& replica) { return replica.backfill_round() == 0; }

// The backfill round and stamp of a replica whose node has no disk space for the copy.
constexpr uint64_t kSuspendedBackfill = std::numeric_limits<uint64_t>::max();

inline bool IsSuspended(const wire::Replica& replica) {
  return replica.backfill_round() == kSuspendedBackfill;
}

// Returns null if `node` has no replica of `shard`.
const wire::Replica* FindReplica(const wire::Shard& shard, NodeId node);
wire::Replica* FindReplica(wire::Shard& shard, NodeId node);

// Returns whether no replica of `shard` is backfilling or retiring.
bool IsStable(const wire::Shard& shard);

bool HasDamagedReplica(const wire::Shard& shard);

// Returns the nodes whose replicas are not retiring, in order of preference for queries.
std::vector<NodeId> GetLastingNodes(const wire::Shard& shard);

// Returns the nodes with a complete replica of `shard`, in order of preference for queries.
std::vector<NodeId> GetCompleteNodes(const wire::Shard& shard);

// Returns those that are not damaged, in order of preference for a backfill. The query node's disk
// also serves the sweep, and a retiring replica may be leaving a node that is slow or overloaded.
std::vector<NodeId> GetCopySources(const wire::Shard& shard);

// The nodes with ids in [first, first + count): one node, or one routing group.
struct NodeSpan {
  NodeId first = 0;
  uint32_t count = 1;

  bool Contains(NodeId node) const { return node - first < count; }
};

using ShardPointer = std::shared_ptr<const wire::Shard>;

// What a node may do for the keys of a shard.
enum class ReplicaRole : uint8_t {
  kReplica,          // Receives the updates.
  kCompleteReplica,  // Holds every version.
  kLastingReplica,   // Is not retiring.
  kQueryNode,
};

// A set of roles, as the sum of their GetRoleBit values.
using ReplicaRoles = uint8_t;

constexpr ReplicaRoles GetRoleBit(ReplicaRole replica_role) {
  return 1U << static_cast<uint8_t>(replica_role);
}

// REQUIRES: `replica` belongs to `shard`.
ReplicaRoles GetReplicaRoles(const wire::Shard& shard, const wire::Replica& replica);
// Returns whether one of `nodes` has `replica_role`.
bool HasReplicaRole(const wire::Shard& shard, NodeSpan nodes, ReplicaRole replica_role);

// Returns whether `shard` belongs to a table, but no node can answer its queries.
inline bool IsUnreachable(const wire::Shard& shard) {
  return !shard.replicas().empty() && !shard.has_query_node();
}

bool AreEqual(const wire::Shard& left, const wire::Shard& right);

// The lowest values among the replicas that are being backfilled.
struct BackfillStart {
  uint64_t round = std::numeric_limits<uint64_t>::max();
  uint64_t stamp = std::numeric_limits<uint64_t>::max();

  void Include(const BackfillStart& other) {
    round = std::min(round, other.round);
    stamp = std::min(stamp, other.stamp);
  }
  bool operator==(const BackfillStart&) const = default;
};

BackfillStart GetBackfillStart(const wire::Shard& shard);

}  // namespace buftree
