// Nodes and gateways joining and leaving.

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>
#include <tuple>
#include <vector>

#include "control/copies.h"
#include "control/fragments.h"
#include "control/handover_transitions.h"
#include "control/holder_set.h"
#include "control/process_report.h"
#include "control/transitions.h"

namespace buftree {
namespace {

bool IsOlder(const wire::CheckpointVersion& left, const wire::CheckpointVersion& right) {
  return std::tuple(left.incarnation(), left.counter()) <
         std::tuple(right.incarnation(), right.counter());
}

// Returns whether the registering node can replay from its checkpoint, which is not older than
// `required`.
bool HasUsableCheckpoint(const ControlState& state, const wire::RegisterNode& command,
                         const wire::CheckpointVersion& required) {
  return command.has_checkpoint() && !IsOlder(command.checkpoint(), required) &&
         command.durable_round() >= state.cluster.durable_round();
}

// Returns the keys of which the directory has a complete copy once it has replayed the log.
RangeSet FindRestoredRanges(const ControlState& state, const wire::RegisterNode& command,
                            const wire::FormerDirectory& former) {
  const NodeId node = command.process().id();
  RangeSet ranges =
      FromWire(former.complete_ranges()).Intersect(state.directory->FindReplicaRanges(node));
  const Directory* directory = state.directory.get();
  for (const auto& round : state.rounds) {
    if (round->plan.number() <= command.durable_round() || round->directory.get() == directory) {
      continue;
    }
    directory = round->directory.get();
    ranges = ranges.Intersect(directory->FindReplicaRanges(node));
  }
  return ranges;
}

// What the data directory of a registering node is to the cluster.
struct DirectoryStatus {
  // It is the one that the node used last, and recent enough.
  bool is_current = false;
  // Set if it is a former directory that can be used again.
  std::optional<wire::FormerDirectory> former;
  RangeSet restored_ranges;

  bool IsReset() const { return !is_current && !former; }
};

DirectoryStatus ClassifyDirectory(const ControlState& state, const wire::RegisterNode& command) {
  const wire::NodeRecord* record = state.FindNode(command.process().id());
  if (record == nullptr) return {};
  if (command.directory_id() == record->directory_id()) {
    return {.is_current = HasUsableCheckpoint(state, command, record->required_checkpoint())};
  }
  for (const wire::FormerDirectory& former : record->former_directories()) {
    if (command.directory_id() == former.id() &&
        HasUsableCheckpoint(state, command, former.required_checkpoint())) {
      return {.former = former, .restored_ranges = FindRestoredRanges(state, command, former)};
    }
  }
  return {};
}

// Entries before version 6 have no machine ids.
bool IsOnOtherMachine(const wire::ProcessInfo& left, const wire::ProcessInfo& right) {
  const auto get_machine_id = [](const wire::ProcessInfo& process) {
    return process.machine_id() != 0 ? HashMachineId(process.machine_id())
                                     : process.keyed_machine_id();
  };
  const uint64_t left_id = get_machine_id(left);
  const uint64_t right_id = get_machine_id(right);
  return left.host() != right.host() || (left_id != 0 && right_id != 0 && left_id != right_id);
}

// Returns an error if a new process whose directory is not the current one would evict a running
// node, or discard the copies of a replacement machine.
Status CheckSuccession(const ControlState& state, const wire::NodeRecord& record,
                       const wire::RegisterNode& command, const DirectoryStatus& status) {
  if (status.is_current || command.nonce() == record.nonce()) return Status::OK();
  const wire::ProcessInfo& process = record.process();
  // A directory with a damaged tree has no checkpoint.
  const bool has_data = command.has_checkpoint() || command.forbids_reset();
  if (status.IsReset() && has_data && command.directory_id() != record.directory_id() &&
      IsOnOtherMachine(command.process(), process)) {
    return Status::Invalid("host ", process.host(), " has replaced this machine as node ",
                           process.id(),
                           ", and this data directory is outdated; to use this "
                           "machine again, stop that node and start on an empty directory");
  }
  // The erased directory of a drained node must not count as up when the drain is cancelled.
  const bool is_drained =
      record.mode() != wire::NODE_MODE_ACTIVE && !state.directory->HasReplicas(process.id());
  if (is_drained || state.IsDown(process.id())) return Status::OK();
  return Status::Invalid("the data directory of node ", process.id(),
                         " is not its current one, and is admitted only once process ",
                         process.pid(), " on host ", process.host(), " is down");
}

// Returns an error if giving up the node's replica of `shard` may leave no copy.
Status CheckOtherCopy(const ControlState& state, const wire::Shard& shard, NodeId node,
                      bool is_reset) {
  const bool is_strict = state.entry_version >= 3;
  if (is_strict && !IsComplete(*FindReplica(shard, node))) return Status::OK();
  std::vector<NodeId> others = GetCompleteNodes(shard);
  std::erase(others, node);
  if (others.empty()) {
    return Status::Invalid("node ", node,
                           " held the last copy of some keys, but its data directory is empty or "
                           "outdated; restore the directory, or drop the affected tables");
  }
  if (is_strict && is_reset && state.GetAddresses(others).empty()) {
    return Status::Invalid("the data directory of node ", node, " is empty or outdated, and node ",
                           others.front(),
                           ", which has the other copy of some keys, is down; start that node, "
                           "restore the directory, or drop the affected tables");
  }
  return Status::OK();
}

// Returns an error if registering the node would lose a last copy or put two copies on one host.
Status CheckPlacement(const ControlState& state, const wire::ProcessInfo& process,
                      const DirectoryStatus& status) {
  for (const size_t index : state.directory->FindReplicaShards(process.id())) {
    const wire::Shard& shard = state.directory->GetShard(index);
    const wire::Replica* own_replica = FindReplica(shard, process.id());
    for (const wire::Replica& replica : shard.replicas()) {
      if (&replica != own_replica && !replica.is_retiring() && !own_replica->is_retiring() &&
          state.nodes.at(replica.node()).process().host() == process.host()) {
        return Status::Invalid("node ", process.id(), " cannot move to host ", process.host(),
                               ", where node ", replica.node(), " holds a copy of the same keys");
      }
    }
    if (!status.is_current &&
        !RangeSet(state.directory->GetRange(index)).Subtract(status.restored_ranges).IsEmpty()) {
      ARROW_RETURN_NOT_OK(CheckOtherCopy(state, shard, process.id(), status.IsReset()));
    }
  }
  return Status::OK();
}

// Records what the node's current directory holds, before the one with `next_id` replaces it.
void RememberDirectory(const ControlState& state, wire::NodeRecord& record, uint64_t next_id) {
  auto& formers = *record.mutable_former_directories();
  formers.erase(std::ranges::remove_if(formers,
                                       [&](const wire::FormerDirectory& former) {
                                         return former.id() == next_id ||
                                                former.last_round() < state.cluster.durable_round();
                                       })
                    .begin(),
                formers.end());
  const RangeSet ranges = state.directory->FindRanges(Directory::ReplicaRole::kCompleteReplica,
                                                      {record.process().id()});
  if (ranges.IsEmpty()) return;
  wire::FormerDirectory& former = *formers.Add();
  former.set_id(record.directory_id());
  *former.mutable_required_checkpoint() = record.required_checkpoint();
  *former.mutable_complete_ranges() = ToWire(ranges);
  former.set_last_round(state.cluster.planned_round());
}

// REQUIRES: `record` is still that of a process of a version before 0.3.0.
void RememberLegacyCheckpointRanges(const ControlState& state, wire::NodeRecord& record) {
  wire::LegacyCheckpointRanges& released = *record.mutable_released_directory();
  *released.mutable_required_checkpoint() = record.required_checkpoint();
  released.set_last_incarnation(record.incarnation());
  // A layout change moves records without a backfill, so it raises no required checkpoint.
  if (state.cluster.last_layout_id() != 0) released.set_min_round(state.cluster.durable_round());
  *released.mutable_complete_ranges() = ToWire(state.directory->FindRanges(
      Directory::ReplicaRole::kCompleteReplica, {record.process().id()}));
}

// Makes the node's record and replicas describe the directory that it has registered with.
void ReplaceDirectory(ControlState& state, wire::NodeRecord& record,
                      const DirectoryStatus& status) {
  const NodeId node = record.process().id();
  if (state.entry_version >= 3) {
    const uint64_t id = status.former ? status.former->id() : record.incarnation();
    RememberDirectory(state, record, id);
    record.set_directory_id(id);
  }
  if (status.former) {
    *record.mutable_required_checkpoint() = status.former->required_checkpoint();
  } else {
    record.mutable_required_checkpoint()->set_incarnation(record.incarnation());
    record.mutable_required_checkpoint()->set_counter(0);
  }
  EditShards(state, state.directory->FindReplicaRanges(node).Subtract(status.restored_ranges),
             [&](wire::Shard& shard) {
               // A retiring replica stays too, so that the former directory can replay its updates.
               if (state.entry_version >= 3) {
                 StartBackfill(state, *FindReplica(shard, node));
               } else {
                 DiscardReplica(state, shard, node);
               }
             });
  EditShards(state, status.restored_ranges,
             [&](wire::Shard& shard) { MarkComplete(*FindReplica(shard, node)); });
}

void ChangeNodeState(ControlState& state, NodeId node, wire::NodeState new_state,
                     wire::DeliveredRounds delivered) {
  wire::NodeRecord& record = state.nodes.at(node);
  const bool was_up = record.state() == wire::NODE_STATE_UP;
  record.set_state(new_state);
  if (new_state != wire::NODE_STATE_DOWN) record.clear_is_declared_lost();
  record.set_state_time(state.cluster.time());
  const RangeSet ranges = state.directory->FindReplicaRanges(node);
  EditShards(state, ranges, [](wire::Shard&) {});
  // A node that returns loses no answers, so the open batches need no scan.
  if (!was_up && new_state != wire::NODE_STATE_DOWN && state.entry_version >= 3) return;
  // Even a node without answers may be the last holder of a batch, whose queries the others skip.
  LostResults& lost_results = state.GetLostResults();
  if (!was_up) return;
  if (IsHandingOverQueries(state, node)) {
    delivered.set_round(
        std::max(delivered.round(), state.cluster.query_handover().delivered_round()));
  }
  if (state.entry_version >= 6) {
    lost_results.AddNode(*state.directory, node, delivered);
  } else {
    lost_results.AddRanges(ranges);
  }
}

void EraseFencedOutcomes(ControlState& state, uint64_t incarnation) {
  auto outcome = state.outcomes.lower_bound(incarnation << kRequestCounterBits);
  while (outcome != state.outcomes.end() && outcome->first >> kRequestCounterBits == incarnation) {
    outcome = state.IsFenced(outcome->first) ? state.outcomes.erase(outcome) : std::next(outcome);
  }
}

Status CheckDrain(const ControlState& state, NodeId node) {
  std::set<std::string_view> hosts;
  for (const auto& [other, record] : state.nodes) {
    if (other != node && state.IsActiveAndNotDown(other)) hosts.insert(record.process().host());
  }
  if (hosts.size() >= state.cluster.replication_factor()) return Status::OK();
  return Status::Invalid("without node ", node, " the active nodes are on ", hosts.size(),
                         " hosts, but replication_factor is ", state.cluster.replication_factor());
}

Status CheckRemoval(const ControlState& state, NodeId node) {
  if (!state.IsDown(node)) {
    return MakeRefusal("node ", node, " is running; drain it and stop it before removing it");
  }
  if (state.directory->HasReplicas(node)) {
    return MakeRefusal("node ", node, " still has replicas; try again when the repair is complete");
  }
  return Status::OK();
}

// Returns the holders of `segment` that count as lasting whole copies. Before version 3, several on
// one host did.
std::vector<NodeId> FindLastingHolders(const ControlState& state,
                                       const wire::SegmentRecord& segment) {
  std::vector<NodeId> holders;
  for (const NodeId holder : GetWholeHolders(segment)) {
    if (state.IsActiveAndNotDown(holder) &&
        (state.entry_version < 3 || !state.SharesHost(holder, holders))) {
      holders.push_back(holder);
    }
  }
  return holders;
}

uint64_t AllocateIncarnation(ControlState& state) {
  state.cluster.set_last_incarnation(state.cluster.last_incarnation() + 1);
  return state.cluster.last_incarnation();
}

}  // namespace

Status RegisterNode(ControlState& state, const wire::RegisterNode& command) {
  const NodeId node = command.process().id();
  const wire::NodeRecord* previous = state.FindNode(node);
  if ((previous != nullptr ? previous->incarnation() : 0) != command.previous_incarnation()) {
    return Status::OK();
  }
  const DirectoryStatus status = ClassifyDirectory(state, command);
  if (state.entry_version >= 4 && previous != nullptr) {
    ARROW_RETURN_NOT_OK(CheckSuccession(state, *previous, command, status));
  }
  ARROW_RETURN_NOT_OK(CheckPlacement(state, command.process(), status));
  // Another directory lacks the positions that the node has seen, so it cannot fence the term.
  if (!status.is_current && previous != nullptr && IsInHolderSet(*previous) &&
      state.cluster.awaits_fence()) {
    return Status::Invalid("the data directory of node ", node, " is empty or outdated, and ",
                           kUnfencedTermMessage);
  }
  if (status.IsReset() && command.forbids_reset()) {
    return MakeRefusal("the tree in the data directory of node ", node, " is outdated or damaged");
  }

  wire::NodeRecord& record = state.nodes[node];
  // Processes name their version since 0.3.0.
  if (state.entry_version >= 3 && previous != nullptr && record.process().version().empty() &&
      !command.process().version().empty()) {
    RememberLegacyCheckpointRanges(state, record);
  }
  if (state.entry_version >= 4) {
    RegisterHolder(state, node, command.process().host(), status.is_current);
  }
  *record.mutable_process() = command.process();
  record.set_incarnation(AllocateIncarnation(state));
  record.set_nonce(command.nonce());
  if (record.mode() == wire::NODE_MODE_REMOVED) record.set_mode(wire::NODE_MODE_ACTIVE);
  record.set_registered_round(state.cluster.planned_round());
  record.set_registered_stamp(state.cluster.planned_stamp());
  record.set_was_reset(status.IsReset());
  record.set_holder_change_index(state.cluster.index());
  ChangeNodeState(state, node, wire::NODE_STATE_JOINING, command.delivered());
  EndQueryHandover(state, node);
  if (!status.is_current) ReplaceDirectory(state, record, status);
  // A restarted node reads the blocks again, since a read error may pass.
  EditShards(state, FindDamagedRanges(*state.directory, node),
             [node](wire::Shard& shard) { FindReplica(shard, node)->clear_is_damaged(); });
  return Status::OK();
}

void SetNodeState(ControlState& state, const wire::SetNodeState& command) {
  const wire::NodeRecord* record = state.FindNode(command.node());
  // A node leaves the down state only by registering, which discards its queries.
  if (record != nullptr && record->incarnation() == command.incarnation() &&
      record->state() != wire::NODE_STATE_DOWN && record->state() != command.state()) {
    ChangeNodeState(state, command.node(), command.state(), command.delivered());
  }
}

Status SetNodeMode(ControlState& state, const wire::SetNodeMode& command) {
  const NodeId node = command.node();
  const wire::NodeRecord* record = state.FindNode(node);
  const auto record_loss = [&] {
    state.nodes.at(node).set_is_declared_lost(state.entry_version >= 9 && state.IsDown(node) &&
                                              command.mode() != wire::NODE_MODE_ACTIVE);
  };
  if (record != nullptr && record->mode() == command.mode()) {
    record_loss();
    return Status::OK();
  }
  if (record == nullptr || record->mode() == wire::NODE_MODE_REMOVED) {
    return Status::Invalid("node ", node, " does not exist");
  }
  if (command.mode() == wire::NODE_MODE_DRAINING) ARROW_RETURN_NOT_OK(CheckDrain(state, node));
  if (command.mode() == wire::NODE_MODE_REMOVED) ARROW_RETURN_NOT_OK(CheckRemoval(state, node));
  state.nodes.at(node).set_mode(command.mode());
  record_loss();
  // A drained node may have been erased, and one that is up gets complete replicas without a
  // backfill. Its next registration shows which directory it has.
  if (state.entry_version >= 5 && state.IsActiveAndNotDown(node) && !IsInHolderSet(*record) &&
      !state.directory->HasReplicas(node)) {
    ChangeNodeState(state, node, wire::NODE_STATE_DOWN, /*delivered=*/{});
    if (state.entry_version < 7) state.lost_results.reset();
  }
  return Status::OK();
}

void ReplaceHolder(ControlState& state, NodeId node) {
  const NodeFilter is_lasting = [&](NodeId holder) { return state.IsActiveAndNotDown(holder); };
  uint64_t seed = 0;
  for (auto& [sequence, batch] : state.batches) {
    for (wire::SegmentRecord& segment : *batch.mutable_segments()) {
      if (!state.IsSegmentLive(batch, segment) || !std::ranges::contains(segment.holders(), node)) {
        continue;
      }
      const std::vector<NodeId> lasting_holders = FindLastingHolders(state, segment);
      if (lasting_holders.size() >= state.cluster.replication_factor() ||
          CountMissingCopies(state, segment, is_lasting) == 0 || !CanReadSegment(state, segment)) {
        continue;
      }
      // The old holder stays listed: its copy may be the last one again before the new one exists.
      // Fragments are replaced by whole copies, which need fewer hosts.
      for (const NodeId holder : state.ChooseNodes(lasting_holders, seed++)) {
        if (std::ranges::contains(lasting_holders, holder)) continue;
        segment.add_holders(holder);
        state.changes.rewritten_sequences.insert(sequence);
        state.nodes.at(holder).set_holder_change_index(state.cluster.index());
      }
    }
  }
}

Status RegisterGateway(ControlState& state, const wire::RegisterGateway& command) {
  wire::GatewayRecord& record = state.gateways[command.process().id()];
  if (record.incarnation() != command.previous_incarnation()) return Status::OK();
  if (state.entry_version >= 4 && record.is_up() &&
      IsOnOtherMachine(record.process(), command.process())) {
    return Status::Invalid("gateway ", command.process().id(), " is registered on host ",
                           record.process().host(), ", and has not expired");
  }
  state.gateway_ids_by_incarnation.erase(record.incarnation());
  record.Clear();
  *record.mutable_process() = command.process();
  record.set_incarnation(AllocateIncarnation(state));
  state.gateway_ids_by_incarnation[record.incarnation()] = command.process().id();
  record.set_nonce(command.nonce());
  record.set_is_up(true);
  EraseFencedOutcomes(state, command.previous_incarnation());
  return Status::OK();
}

void ExpireGateway(ControlState& state, const wire::ExpireGateway& command) {
  const auto gateway = state.gateways.find(command.gateway());
  if (gateway == state.gateways.end() || gateway->second.incarnation() != command.incarnation()) {
    return;
  }
  gateway->second.set_is_up(false);
  ReleaseRevokedOwners(state);
  EraseFencedOutcomes(state, command.incarnation());
}

void ReleaseRequests(ControlState& state, const wire::ReleaseRequests& command) {
  const wire::GatewayRecord* gateway = state.FindGateway(command.next_request_id());
  if (gateway == nullptr || command.next_request_id() < gateway->next_request_id()) return;
  // A reordered command must not revive a fenced id.
  google::protobuf::RepeatedField<uint64_t> active_ids;
  for (const uint64_t id : command.active_request_ids()) {
    if (!state.IsFenced(id)) active_ids.Add(id);
  }
  wire::GatewayRecord& record = state.gateways.at(gateway->process().id());
  record.set_next_request_id(command.next_request_id());
  *record.mutable_active_request_ids() = std::move(active_ids);
  EraseFencedOutcomes(state, record.incarnation());
}

}  // namespace buftree
