// Changes to the directory.

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "block/entry.h"
#include "control/copies.h"
#include "control/handover_transitions.h"
#include "control/transitions.h"

namespace buftree {
namespace {

bool CanAnswer(const ControlState& state, const wire::Replica& replica) {
  return IsComplete(replica) && state.IsUp(replica.node());
}

void ChooseQueryNode(const ControlState& state, wire::Shard& shard) {
  const auto can_answer = [&](const wire::Replica& replica) { return CanAnswer(state, replica); };
  auto chosen = std::ranges::find_if(shard.replicas(), [&](const wire::Replica& replica) {
    return can_answer(replica) && !IsHandingOverQueries(state, replica.node());
  });
  if (chosen == shard.replicas().end()) chosen = std::ranges::find_if(shard.replicas(), can_answer);
  if (wire::Replica* previous =
          shard.has_query_node() ? FindReplica(shard, shard.query_node()) : nullptr;
      previous != nullptr &&
      (chosen == shard.replicas().end() || chosen->node() != previous->node())) {
    previous->set_last_query_round(state.cluster.planned_round());
  }
  if (chosen == shard.replicas().end()) {
    shard.clear_query_node();
  } else {
    shard.set_query_node(chosen->node());
  }
}

void EraseReplica(wire::Shard& shard, NodeId node) {
  auto& replicas = *shard.mutable_replicas();
  replicas.erase(std::ranges::find(replicas, node, &wire::Replica::node));
}

// An incomplete replica may stand for the copy in a former data directory, which can be used again
// only for the shards that still list its node.
bool MayHaveCopy(const ControlState& state, const wire::Replica& replica) {
  return IsComplete(replica) ||
         (state.entry_version >= 3 && !state.nodes.at(replica.node()).former_directories().empty());
}

bool IsInEmptyTable(const ControlState& state, const KeyRange& range) {
  return std::ranges::any_of(state.tables, [&](const auto& entry) {
    return entry.second.committed_bytes() == 0 &&
           GetTableRange(entry.second.id()).Intersect(range) == range;
  });
}

uint64_t GetLastQueryRound(const ControlState& state, const wire::Shard& shard,
                           const wire::Replica& replica) {
  const bool is_query_node = shard.has_query_node() && shard.query_node() == replica.node();
  return is_query_node ? state.cluster.planned_round() : replica.last_query_round();
}

// Applies `edit`, and returns the last round that sent queries to a copy that it has removed, or 0.
uint64_t EditReplicas(const ControlState& state, wire::Shard& shard,
                      const std::function<void(wire::Shard&)>& edit) {
  std::vector<std::pair<NodeId, uint64_t>> query_rounds;
  for (const wire::Replica& replica : shard.replicas()) {
    if (!CanAnswer(state, replica)) continue;
    query_rounds.emplace_back(replica.node(), GetLastQueryRound(state, shard, replica));
  }
  edit(shard);
  // No open result reads keys that are no longer stored.
  if (shard.replicas().empty()) return 0;
  uint64_t last_round = 0;
  for (const auto& [node, round] : query_rounds) {
    const wire::Replica* replica = FindReplica(shard, node);
    if (replica == nullptr || !IsComplete(*replica)) last_round = std::max(last_round, round);
  }
  return last_round;
}

// A former data directory that returns then counts as no copy of `range`.
void DiscardFormerCopies(ControlState& state, const KeyRange& range) {
  for (wire::NodeRecord& record : state.nodes | std::views::values) {
    for (wire::FormerDirectory& former : *record.mutable_former_directories()) {
      *former.mutable_complete_ranges() =
          ToWire(FromWire(former.complete_ranges()).Subtract(RangeSet(range)));
    }
  }
}

}  // namespace

bool AcceptsNewReplicas(const ControlState& state, NodeId node) {
  return state.entry_version < 3 || state.nodes.at(node).mode() == wire::NODE_MODE_ACTIVE;
}

bool IsValidReplicaSet(const ControlState& state, std::span<const NodeId> nodes) {
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (state.FindNode(nodes[index]) == nullptr ||
        state.SharesHost(nodes[index], nodes.first(index))) {
      return false;
    }
  }
  return nodes.size() == state.cluster.replication_factor();
}

void EditShards(ControlState& state, const RangeSet& ranges,
                const std::function<void(wire::Shard&)>& edit, uint64_t delivered_round) {
  if (ranges.IsEmpty()) return;
  if (state.directory.use_count() > 1) {
    state.directory = std::make_shared<Directory>(*state.directory);
  }
  for (const KeyRange& range : ranges) {
    uint64_t lost_round = 0;
    state.directory->EditShards(range, [&](wire::Shard& shard) {
      lost_round = std::max(lost_round, EditReplicas(state, shard, edit));
      ChooseQueryNode(state, shard);
    });
    if (state.entry_version >= 7 && lost_round > delivered_round) {
      state.GetLostResults().AddRanges(RangeSet(range), delivered_round + 1, lost_round);
    }
  }
  state.cluster.set_has_directory_change(true);
}

void StartBackfill(const ControlState& state, wire::Replica& replica) {
  replica.set_backfill_round(state.cluster.planned_round() + 1);
  replica.set_backfill_stamp(state.cluster.planned_stamp());
  replica.clear_is_damaged();
}

void MarkComplete(wire::Replica& replica) {
  replica.clear_backfill_round();
  replica.clear_backfill_stamp();
}

void DiscardReplica(const ControlState& state, wire::Shard& shard, NodeId node) {
  wire::Replica& replica = *FindReplica(shard, node);
  if (replica.is_retiring()) {
    EraseReplica(shard, node);
  } else {
    StartBackfill(state, replica);
  }
}

void SetReplicas(ControlState& state, const wire::SetReplicas& command) {
  if (!IsValidReplicaSet(state, command.nodes())) return;
  const KeyRange range = FromWire(command.range());
  // An empty table's replicas are complete at once, provided that each node has a checkpoint.
  const bool is_table_empty = IsInEmptyTable(state, range);
  const bool is_empty = is_table_empty && std::ranges::all_of(command.nodes(), [&](NodeId node) {
                          return IsKnownToHaveCheckpoint(state, node);
                        });
  if (state.entry_version == 1 && is_table_empty && !is_empty) return;
  EditShards(state, RangeSet(range), [&](wire::Shard& shard) {
    if (shard.replicas().empty() && !(is_empty && range == GetTableRange(GetTableId(range.lower))))
      return;
    const auto may_have_replica = [&](NodeId node) {
      return FindReplica(shard, node) != nullptr || AcceptsNewReplicas(state, node);
    };
    if (!std::ranges::all_of(command.nodes(), may_have_replica)) return;
    google::protobuf::RepeatedPtrField<wire::Replica> replicas;
    for (const NodeId node : command.nodes()) {
      wire::Replica& replica = *replicas.Add();
      if (const wire::Replica* existing = FindReplica(shard, node)) {
        replica = *existing;
        replica.set_is_retiring(false);
      } else {
        replica.set_node(node);
        if (!is_empty) StartBackfill(state, replica);
      }
      if (is_empty) MarkComplete(replica);
    }
    for (const wire::Replica& replica : shard.replicas()) {
      if (!is_empty && MayHaveCopy(state, replica) &&
          !std::ranges::contains(command.nodes(), replica.node())) {
        (*replicas.Add() = replica).set_is_retiring(true);
      }
    }
    *shard.mutable_replicas() = std::move(replicas);
  });
}

void CompleteBackfill(ControlState& state, const wire::CompleteBackfill& command) {
  const auto record = state.nodes.find(command.node());
  // The registration of a node that is down may be on its way, with an older checkpoint.
  if (record == state.nodes.end() || (state.entry_version >= 2 && state.IsDown(command.node())) ||
      record->second.incarnation() != command.checkpoint().incarnation()) {
    return;
  }
  wire::CheckpointVersion& required = *record->second.mutable_required_checkpoint();
  if (required.incarnation() != command.checkpoint().incarnation() ||
      required.counter() < command.checkpoint().counter()) {
    required = command.checkpoint();
  }
  bool is_salvaged = false;
  EditShards(state, RangeSet(FromWire(command.range())), [&](wire::Shard& shard) {
    wire::Replica* replica = FindReplica(shard, command.node());
    if (replica != nullptr && replica->backfill_round() == command.backfill_round()) {
      MarkComplete(*replica);
    }
    if (command.is_salvaged() && replica != nullptr && IsComplete(*replica)) {
      is_salvaged = true;
      // An incomplete replica may have a part of the lost source's versions.
      std::vector<NodeId> discarded_nodes;
      for (const wire::Replica& other : shard.replicas()) {
        if (other.node() != command.node() && (IsComplete(other) || command.restarts_backfills())) {
          discarded_nodes.push_back(other.node());
        }
      }
      for (const NodeId node : discarded_nodes) DiscardReplica(state, shard, node);
    }
  });
  if (is_salvaged && state.entry_version >= 7) InvalidatePins(state, command.min_read_stamps());
  if (is_salvaged && state.entry_version >= 9)
    DiscardFormerCopies(state, FromWire(command.range()));
  if (command.is_salvaged()) RepeatQueries(state, RangeSet(FromWire(command.range())));
  if (!record->second.former_directories().empty() &&
      !state.directory->HasIncompleteReplicas(command.node())) {
    record->second.clear_former_directories();
  }
}

void SetBackfillSuspension(ControlState& state, const wire::SetBackfillSuspension& command) {
  const wire::NodeRecord* record = state.FindNode(command.node());
  if (record == nullptr || record->incarnation() != command.incarnation()) return;
  EditShards(state, FromWire(command.ranges()), [&](wire::Shard& shard) {
    wire::Replica* replica = FindReplica(shard, command.node());
    if (replica == nullptr || IsComplete(*replica)) return;
    if (command.is_suspended()) {
      replica->set_backfill_round(kSuspendedBackfill);
      replica->set_backfill_stamp(kSuspendedBackfill);
    } else if (IsSuspended(*replica)) {
      StartBackfill(state, *replica);
    }
  });
}

void ReportDamage(ControlState& state, const wire::ReportDamage& command) {
  const NodeId node = command.node();
  const wire::NodeRecord* record = state.FindNode(node);
  if (record == nullptr || record->incarnation() != command.incarnation()) return;
  RangeSet repairable_ranges;
  for (const KeyRange& range : FromWire(command.ranges())) {
    for (const size_t index : state.directory->FindShards(range)) {
      const wire::Shard& shard = state.directory->GetShard(index);
      const auto is_source = [&](const wire::Replica& replica) {
        return replica.node() != node && CanAnswer(state, replica) && !replica.is_damaged();
      };
      if (FindReplica(shard, node) != nullptr && std::ranges::any_of(shard.replicas(), is_source)) {
        repairable_ranges.Add(state.directory->GetRange(index).Intersect(range));
      }
    }
  }
  EditShards(state, repairable_ranges,
             [&](wire::Shard& shard) { DiscardReplica(state, shard, node); });
  RepeatQueries(state, repairable_ranges);
  EditShards(state, FromWire(command.kept_ranges()), [&](wire::Shard& shard) {
    wire::Replica* replica = FindReplica(shard, node);
    if (replica != nullptr && IsComplete(*replica)) replica->set_is_damaged(true);
  });
  EditShards(state, FromWire(command.readable_ranges()), [&](wire::Shard& shard) {
    if (wire::Replica* replica = FindReplica(shard, node)) replica->clear_is_damaged();
  });
}

bool CanRemoveReplica(const ControlState& state, const wire::Shard& shard, NodeId node,
                      uint64_t delivered_round) {
  const wire::Replica* replica = FindReplica(shard, node);
  if (replica == nullptr || !replica->is_retiring()) return false;
  // When a node leaves the up state, its queries are repeated elsewhere.
  if (state.IsUp(node) && delivered_round < replica->last_query_round()) return false;
  // It keeps the queries while the nodes of all its replacements hand theirs over.
  if (state.entry_version >= 7 && HasReplicaRole(shard, {node}, ReplicaRole::kQueryNode)) {
    return false;
  }
  const bool needs_intact_copies = state.entry_version >= 3 && !replica->is_damaged();
  return std::ranges::all_of(shard.replicas(), [&](const wire::Replica& other) {
    return other.is_retiring() ||
           (CanAnswer(state, other) && !(needs_intact_copies && other.is_damaged()));
  });
}

void RemoveRetiredReplicas(ControlState& state, const wire::RemoveRetiredReplicas& command) {
  const NodeId node = command.node();
  const wire::NodeRecord* record = state.FindNode(node);
  if (record == nullptr || record->incarnation() != command.incarnation()) return;
  RangeSet ranges;
  for (const size_t index : state.directory->FindReplicaShards(node)) {
    state.cluster.set_has_directory_change(true);
    if (CanRemoveReplica(state, state.directory->GetShard(index), node,
                         command.delivered_round())) {
      ranges.Add(state.directory->GetRange(index));
    }
  }
  EditShards(
      state, ranges, [node](wire::Shard& shard) { EraseReplica(shard, node); },
      command.delivered_round());
}

}  // namespace buftree
