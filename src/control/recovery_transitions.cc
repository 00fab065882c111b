#include "control/recovery_transitions.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <string>
#include <utility>

#include <xxhash.h>

#include "control/holder_set.h"
#include "control/session_transitions.h"
#include "control/transitions.h"

namespace buftree {
namespace {

// A command issues at most one number, and an entry has fewer commands than this.
constexpr uint64_t kMaxNumbersPerEntry = 100'000;
constexpr uint64_t kMaxIncarnation = uint64_t{1} << (64 - kRequestCounterBits);

void MarkProcessesDown(ControlState& state) {
  for (const auto& [node, record] : state.nodes) {
    wire::SetNodeState command;
    command.set_node(node);
    command.set_incarnation(record.incarnation());
    command.set_state(wire::NODE_STATE_DOWN);
    SetNodeState(state, command);
  }
  // No subscription is left.
  state.lost_results.reset();
  for (const auto& [id, record] : state.gateways) {
    wire::ExpireGateway command;
    command.set_gateway(id);
    command.set_incarnation(record.incarnation());
    ExpireGateway(state, command);
  }
}

// An unfinished backfill may hold versions that its source has purged up to a later horizon than
// the backup's, so no reader below the last stamp remains.
void RemoveReaders(ControlState& state) {
  for (const uint64_t sequence : std::set(state.open_sequences)) CloseResults(state, sequence);
  state.exports.clear();
  state.cluster.clear_moved_streams();
  state.history.erase(state.history.begin(), state.history.end() - 1);
}

// The planner takes consecutive sequence numbers, so it must be finished before they are skipped.
void PlanAllBatches(ControlState& state, uint64_t round_bytes) {
  wire::PlanRound command;
  command.set_byte_limit(round_bytes);
  while (HasWorkToPlan(state)) PlanRound(state, command);
}

void SkipReservedNumbers(ControlState& state) {
  wire::ClusterRecord& cluster = state.cluster;
  // DeriveFirstSequences would otherwise take the skipped table ids for dropped tables.
  if (!cluster.has_last_drop_sequence()) cluster.set_last_drop_sequence(0);
  cluster.set_last_sequence(cluster.last_sequence() + kReservedNumberCount);
  cluster.set_planned_sequence(cluster.last_sequence());
  state.history.back().set_sequence(cluster.last_sequence());
  cluster.set_last_incarnation(cluster.last_incarnation() + kReservedNumberCount);
  cluster.set_last_attempt(cluster.last_attempt() + kReservedNumberCount);
  cluster.set_last_table_id(cluster.last_table_id() + kReservedNumberCount);
}

// Makes the current entry of `halted` the entry of `recovered` after a gap. The gap has term 0, so
// the recovered log contains no position that either log had beyond the backup.
void ContinueLog(const ControlState& halted, ControlState& recovered) {
  recovered.entry_version = halted.entry_version;
  wire::ClusterRecord& cluster = recovered.cluster;
  const uint64_t gap_index = cluster.index() + 1;
  cluster.set_index(std::max(gap_index, halted.cluster.index()) + 1);
  cluster.set_store_offset(cluster.index() - halted.GetStoreIndex());
  cluster.set_active_coordinator(halted.cluster.active_coordinator());
  cluster.add_term_starts()->set_index(gap_index);
  wire::LogPosition& start = *cluster.add_term_starts();
  start.set_index(cluster.index());
  start.set_term(halted.GetPosition().term());
  if (recovered.entry_version >= 4) StartFence(recovered);

  wire::RecoveryRecord& recovery = *cluster.mutable_recovery();
  recovery.set_count(std::max(recovery.count(), halted.cluster.recovery().count()) + 1);
  recovery.set_halted_cluster_id(halted.cluster.cluster_id());
}

}  // namespace

uint64_t CountIssuedNumbers(const ControlState& state) {
  const wire::ClusterRecord& cluster = state.cluster;
  return cluster.last_sequence() + cluster.last_incarnation() + cluster.last_attempt() +
         cluster.last_table_id();
}

bool HasReservedNumbers(const ControlState& state) {
  return CountIssuedNumbers(state) + kMaxNumbersPerEntry <=
         state.cluster.backup().issued_count() + kReservedNumberCount;
}

bool PrecedesRecovery(const ControlState& state, const wire::LogPosition& position) {
  return position.index() != 0 && position.recovery_count() < state.cluster.recovery().count();
}

uint64_t GetRpcClusterId(const ControlState& state) {
  return state.cluster.cluster_id() + state.cluster.recovery().count();
}

bool IsFormerRpcClusterId(const ControlState& state, uint64_t rpc_cluster_id) {
  const wire::RecoveryRecord& recovery = state.cluster.recovery();
  return rpc_cluster_id - state.cluster.cluster_id() < recovery.count() ||
         rpc_cluster_id - recovery.halted_cluster_id() < recovery.count();
}

Status MakeHaltedError(bool awaits_creation) {
  if (awaits_creation) {
    return Status::IOError(
        "the cluster is halted because etcd has no control log; for a new cluster, run `buftree "
        "cluster init`; if etcd has lost its data, ",
        kRecoveryAdvice);
  }
  return Status::IOError(
      "the cluster has halted because etcd has lost control log entries that a process has seen; ",
      kRecoveryAdvice);
}

Status MakeObsoleteError() {
  return MakeUnknownOutcome(
      "this process depends on control log entries that a recovery has discarded; a node can join "
      "again only with an empty directory");
}

Status CompleteCreation(ControlState& state, const wire::CompleteCreation& command) {
  wire::ClusterRecord& cluster = state.cluster;
  if (cluster.awaits_creation()) {
    cluster.set_awaits_creation(false);
    cluster.set_is_halted(false);
    cluster.set_creation_request_id(command.request_id());
  }
  if (cluster.creation_request_id() == command.request_id()) return Status::OK();
  return Status::Invalid("the cluster already exists, so nothing was changed");
}

void RecordBackup(ControlState& state, const wire::BackupMark& mark) {
  if (mark.position().index() > state.cluster.backup().position().index() &&
      state.ContainsPosition(mark.position())) {
    *state.cluster.mutable_backup() = mark;
  }
}

Status PrepareRecovery(ControlState& state, uint64_t request_id, uint64_t round_bytes) {
  if (state.cluster.last_incarnation() + 2 * kReservedNumberCount >= kMaxIncarnation) {
    return Status::Invalid("the cluster has too few incarnation numbers left for another recovery");
  }
  // A backup from before version 4 gets its holder set while it still shows which nodes ran.
  StartFence(state);
  RemoveReaders(state);
  ExpireAllSessions(state);
  MarkProcessesDown(state);
  PlanAllBatches(state, round_bytes);
  wire::RecoveryRecord& recovery = *state.cluster.mutable_recovery();
  recovery.set_request_id(request_id);
  recovery.set_complete_sequence(state.cluster.last_sequence());
  SkipReservedNumbers(state);
  recovery.set_reserved_sequence(state.cluster.last_sequence());
  return Status::OK();
}

Status RestoreState(ControlState& state, const wire::RestoreState& command) {
  if (!state.cluster.is_halted()) return MakeRefusal("the control log is not halted");
  std::string& received = *state.cluster.mutable_partial_snapshot();
  received.resize(std::min(received.size(), command.offset()));
  received += command.part();
  if (!command.has_checksum()) return Status::OK();

  const std::string snapshot = std::exchange(received, {});
  if (XXH3_64bits(snapshot.data(), snapshot.size()) != command.checksum()) {
    return MakeRefusal("another recovery has interrupted this one");
  }
  ARROW_ASSIGN_OR_RAISE(ControlState recovered, ControlState::ParseSnapshot(snapshot));
  ContinueLog(state, recovered);
  state = std::move(recovered);
  return Status::OK();
}

}  // namespace buftree
