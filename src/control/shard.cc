#include "control/shard.h"

#include <algorithm>
#include <tuple>

namespace buftree {

KeyRange FromWire(const wire::KeyRange& range) { return {range.lower(), range.upper()}; }

RangeSet FromWire(const WireRanges& ranges) {
  RangeSet result;
  for (const wire::KeyRange& range : ranges) result.Add(FromWire(range));
  return result;
}

wire::KeyRange ToWire(const KeyRange& range) {
  wire::KeyRange result;
  result.set_lower(range.lower);
  result.set_upper(range.upper);
  return result;
}

WireRanges ToWire(const RangeSet& ranges) {
  WireRanges result;
  for (const KeyRange& range : ranges) result.Add(ToWire(range));
  return result;
}

const wire::Replica* FindReplica(const wire::Shard& shard, NodeId node) {
  const auto replica = std::ranges::find(shard.replicas(), node, &wire::Replica::node);
  return replica == shard.replicas().end() ? nullptr : &*replica;
}

wire::Replica* FindReplica(wire::Shard& shard, NodeId node) {
  const auto replica = std::ranges::find(*shard.mutable_replicas(), node, &wire::Replica::node);
  return replica == shard.mutable_replicas()->end() ? nullptr : &*replica;
}

bool IsStable(const wire::Shard& shard) {
  return std::ranges::all_of(shard.replicas(), [](const wire::Replica& replica) {
    return IsComplete(replica) && !replica.is_retiring();
  });
}

bool HasDamagedReplica(const wire::Shard& shard) {
  return std::ranges::any_of(shard.replicas(), &wire::Replica::is_damaged);
}

std::vector<NodeId> GetLastingNodes(const wire::Shard& shard) {
  std::vector<NodeId> nodes;
  for (const wire::Replica& replica : shard.replicas()) {
    if (!replica.is_retiring()) nodes.push_back(replica.node());
  }
  return nodes;
}

std::vector<NodeId> GetCompleteNodes(const wire::Shard& shard) {
  std::vector<NodeId> nodes;
  for (const wire::Replica& replica : shard.replicas()) {
    if (IsComplete(replica)) nodes.push_back(replica.node());
  }
  return nodes;
}

std::vector<NodeId> GetCopySources(const wire::Shard& shard) {
  std::vector<NodeId> nodes = GetCompleteNodes(shard);
  std::erase_if(nodes, [&](NodeId node) { return FindReplica(shard, node)->is_damaged(); });
  std::ranges::reverse(nodes);
  std::ranges::stable_partition(
      nodes, [&](NodeId node) { return !FindReplica(shard, node)->is_retiring(); });
  return nodes;
}

ReplicaRoles GetReplicaRoles(const wire::Shard& shard, const wire::Replica& replica) {
  ReplicaRoles replica_roles = GetRoleBit(ReplicaRole::kReplica);
  if (IsComplete(replica)) replica_roles |= GetRoleBit(ReplicaRole::kCompleteReplica);
  if (!replica.is_retiring()) replica_roles |= GetRoleBit(ReplicaRole::kLastingReplica);
  if (shard.has_query_node() && shard.query_node() == replica.node()) {
    replica_roles |= GetRoleBit(ReplicaRole::kQueryNode);
  }
  return replica_roles;
}

bool HasReplicaRole(const wire::Shard& shard, NodeSpan nodes, ReplicaRole replica_role) {
  return std::ranges::any_of(shard.replicas(), [&](const wire::Replica& replica) {
    return nodes.Contains(replica.node()) &&
           (GetReplicaRoles(shard, replica) & GetRoleBit(replica_role)) != 0;
  });
}

// Avoids protobuf's slow reflection. A test checks that no field is left out.
bool AreEqual(const wire::Shard& left, const wire::Shard& right) {
  const auto get_fields = [](const wire::Replica& replica) {
    return std::tuple(replica.node(), replica.backfill_round(), replica.backfill_stamp(),
                      replica.is_retiring(), replica.last_query_round(), replica.is_damaged());
  };
  return left.has_query_node() == right.has_query_node() &&
         left.query_node() == right.query_node() &&
         std::ranges::equal(left.replicas(), right.replicas(), {}, get_fields, get_fields) &&
         left.lower() == right.lower();
}

BackfillStart GetBackfillStart(const wire::Shard& shard) {
  BackfillStart start;
  for (const wire::Replica& replica : shard.replicas()) {
    if (!IsComplete(replica)) start.Include({replica.backfill_round(), replica.backfill_stamp()});
  }
  return start;
}

}  // namespace buftree
