#include "control/transitions.h"

#include <utility>

#include "base/error_reason.h"
#include "base/work_counters.h"
#include "control/column_transitions.h"
#include "control/handover_transitions.h"
#include "control/holder_set.h"
#include "control/invariants.h"
#include "control/recovery_transitions.h"
#include "control/revision_fence.h"
#include "control/snapshot_transitions.h"

namespace buftree {
namespace {

constexpr int kMaxRememberedTerms = 1000;

void StartTerm(ControlState& state, const wire::StartTerm& command) {
  wire::ClusterRecord& cluster = state.cluster;
  // Until the creation, a restart of the coordinators may correct their options.
  if (cluster.cluster_id() == 0 || cluster.awaits_creation()) {
    if (cluster.cluster_id() == 0) cluster.set_cluster_id(command.cluster_id());
    cluster.set_replication_factor(command.replication_factor());
    cluster.set_group_size(command.group_size());
    cluster.set_awaits_creation(command.awaits_creation());
    if (command.awaits_creation()) cluster.set_is_halted(true);
  }
  cluster.set_active_coordinator(command.coordinator());
  while (cluster.term_starts_size() >= kMaxRememberedTerms) {
    cluster.mutable_term_starts()->DeleteSubrange(0, 1);
  }
  wire::LogPosition* start = cluster.add_term_starts();
  start->set_index(cluster.index());
  start->set_term(command.term());
  if (state.entry_version < 3) return;
  DeriveFirstSequences(state);
  for (wire::HistoryRecord& record : state.history) {
    if (record.term() == 0) record.set_term(command.term());
  }
  if (state.entry_version >= 4) {
    StartFence(state);
    if (command.follows_upgrade())
      cluster.set_awaits_first_fence_after_upgrade(cluster.awaits_fence());
  } else if (command.has_verification() && !cluster.has_pending_verification()) {
    *cluster.mutable_pending_verification() = command.verification();
  } else if (command.verification().is_store_restored()) {
    cluster.mutable_pending_verification()->set_is_store_restored(true);
  }
}

wire::Outcome ExecuteRequest(ControlState& state, const wire::ClientRequest& request) {
  using Request = wire::ClientRequest;
  // CommitBatch checks this after it has looked for an earlier commit of the batch.
  if (NeedsFencedTerm(request) && !request.has_commit_batch()) {
    if (const Status status = CheckTermIsFenced(state); !status.ok()) return MakeOutcome(status);
  }
  if (const auto status = CheckRevision(state, request)) return MakeOutcome(*status);
  switch (request.request_case()) {
    case Request::kCreateTable:
      return MakeOutcome(CreateTable(state, request.create_table()));
    case Request::kDropTable:
      return MakeOutcome(DropTable(state, request.drop_table()));
    case Request::kAddColumn:
      return AddColumn(state, request.id(), request.add_column());
    case Request::kCreateSnapshot:
      return CreateSnapshot(state, request.id(), request.create_snapshot(), GetRevision(request));
    case Request::kDropSnapshot:
      return MakeOutcome(DropSnapshot(state, request.drop_snapshot(), GetRevision(request)));
    case Request::kOpenSession:
      return OpenSession(state, request.open_session(), request.owner());
    case Request::kCloseSession:
      CloseSession(state, request.close_session());
      break;
    case Request::kForgetExpiredSessions:
      ForgetExpiredSessions(state, request.forget_expired_sessions());
      break;
    case Request::kSetTokenOwners:
      SetTokenOwners(state, request.set_token_owners());
      break;
    case Request::kCommitBatch:
      return CommitBatch(state, request.id(), request.commit_batch());
    case Request::kCommitCopy:
      return MakeOutcome(CommitCopy(state, request.id(), request.commit_copy()));
    case Request::kAbortBatch:
      return MakeOutcome(AbortBatch(state, request.abort_batch()));
    case Request::kSubscribe:
      return MakeOutcome(Subscribe(state, request.subscribe()));
    case Request::kHandOverQueries:
      return MakeOutcome(HandOverQueries(state, request.hand_over_queries()));
    case Request::kDetachStream:
      return MakeOutcome(DetachStream(state, request.detach_stream()));
    case Request::kAttachStream:
      return MakeOutcome(AttachStream(state, request.attach_stream()));
    case Request::kExcludeRanges:
      ExcludeRanges(state, request.exclude_ranges());
      break;
    case Request::kConfirmResults:
      for (const uint64_t sequence : request.confirm_results().sequences()) {
        CloseResults(state, sequence);
      }
      break;
    case Request::kReleasePins:
      return ReleasePins(state, request.release_pins(), GetRevision(request));
    case Request::kBeginExport:
      return BeginExport(state, request.id(), request.begin_export());
    case Request::kRenewExport:
      if (const auto pin = state.exports.find(request.renew_export()); pin != state.exports.end()) {
        pin->second.set_use_time(state.cluster.time());
      }
      break;
    case Request::kEndExport:
      EndExport(state, request.end_export());
      break;
    case Request::kSetNodeMode: {
      const Status status = SetNodeMode(state, request.set_node_mode());
      if (status.ok() && state.entry_version >= 3) {
        state.nodes.at(request.set_node_mode().node()).set_mode_index(state.cluster.index());
      }
      return MakeOutcome(status);
    }
    case Request::REQUEST_NOT_SET:
      break;
  }
  return {};
}

wire::Outcome ExecuteRequestOnce(ControlState& state, const wire::ClientRequest& request) {
  if (const auto earlier = state.outcomes.find(request.id()); earlier != state.outcomes.end()) {
    return earlier->second;
  }
  const bool is_fenced = state.IsFenced(request.id());
  wire::Outcome outcome = is_fenced
                              ? MakeOutcome(AttachReason(
                                    ErrorReason::kGatewayCutOff,
                                    MakeUnknownOutcome("the gateway was cut off from the cluster")))
                              : ExecuteRequest(state, request);
  if (state.entry_version < 5) outcome.clear_error_reason();
  if (is_fenced) return outcome;
  outcome.set_request_id(request.id());
  if (!outcome.is_deferred()) state.outcomes.emplace(request.id(), outcome);
  return outcome;
}

wire::Outcome ApplyCommand(ControlState& state, const wire::Command& command) {
  using Command = wire::Command;
  if (!state.ContainsPosition(command.seen_position())) {
    if (PrecedesRecovery(state, command.seen_position())) return MakeOutcome(MakeObsoleteError());
    state.cluster.set_is_halted(true);
  }
  if (state.cluster.is_halted() && !command.has_start_term() && !command.has_restore_state() &&
      !command.has_complete_creation()) {
    return MakeOutcome(MakeHaltedError(state.cluster.awaits_creation()));
  }
  switch (command.command_case()) {
    case Command::kStartTerm:
      StartTerm(state, command.start_term());
      break;
    case Command::kRegisterNode:
      return MakeOutcome(RegisterNode(state, command.register_node()));
    case Command::kSetNodeState:
      SetNodeState(state, command.set_node_state());
      break;
    case Command::kRegisterGateway:
      return MakeOutcome(RegisterGateway(state, command.register_gateway()));
    case Command::kExpireGateway:
      ExpireGateway(state, command.expire_gateway());
      break;
    case Command::kReleaseRequests:
      ReleaseRequests(state, command.release_requests());
      break;
    case Command::kSetReplicas:
      SetReplicas(state, command.set_replicas());
      break;
    case Command::kChangeLayout:
      ChangeLayout(state, command.change_layout());
      break;
    case Command::kCompleteBackfill:
      CompleteBackfill(state, command.complete_backfill());
      break;
    case Command::kSetBackfillSuspension:
      SetBackfillSuspension(state, command.set_backfill_suspension());
      break;
    case Command::kReportDamage:
      ReportDamage(state, command.report_damage());
      break;
    case Command::kReportLostQueries:
      ReportLostQueries(state, command.report_lost_queries());
      break;
    case Command::kRemoveRetiredReplicas:
      RemoveRetiredReplicas(state, command.remove_retired_replicas());
      break;
    case Command::kReplaceHolder:
      ReplaceHolder(state, command.replace_holder().node());
      break;
    case Command::kRecordProgress:
      RecordProgress(state, command.record_progress());
      break;
    case Command::kRecordDiskShares:
      state.disk_shares = command.record_disk_shares();
      state.disk_shares.set_committed_bytes(state.cluster.committed_bytes());
      break;
    case Command::kPlanRound:
      PlanRound(state, command.plan_round());
      break;
    case Command::kRestoreState:
      return MakeOutcome(RestoreState(state, command.restore_state()));
    case Command::kClientRequest:
      return ExecuteRequestOnce(state, command.client_request());
    case Command::kCompleteCreation:
      return MakeOutcome(CompleteCreation(state, command.complete_creation()));
    case Command::kCompleteFence:
      state.cluster.clear_pending_verification();
      state.cluster.set_awaits_fence(false);
      state.cluster.clear_awaits_first_fence_after_upgrade();
      break;
    case Command::kSetHolderState:
      SetHolderState(state, command.set_holder_state().node(), command.set_holder_state().state());
      break;
    case Command::COMMAND_NOT_SET:
      return MakeOutcome(CheckTermIsFenced(state));
  }
  return {};
}

// Returns whether the lost results of earlier commands can share one scan of the open batches with
// those of `command`.
bool CanDeferRepetition(const ControlState& state, const wire::Command& command) {
  if (state.entry_version >= 7) return !command.has_plan_round() && !command.has_record_progress();
  return state.entry_version > 1 && (command.has_register_node() || command.has_set_node_state());
}

void RequeryRanges(ControlState& state) {
  if (const auto lost = std::exchange(state.lost_results, {})) RepeatQueries(state, *lost);
}

}  // namespace

Result<std::vector<wire::Outcome>> ApplyEntry(ControlState& state, std::string_view entry) {
  wire::ControlEntry parsed;
  if (!parsed.ParseFromString(entry)) return MakeCorruption("malformed control log entry");
  ARROW_RETURN_NOT_OK(CheckControlFormatVersion(parsed.format_version()));
  if (parsed.has_previous_term() && parsed.previous_term() != state.GetPosition().term()) {
    return MakeCorruption("control log entry ", state.cluster.index() + 1,
                          " belongs to another log");
  }
  state.entry_version = parsed.format_version();
  state.changes = {};
  state.cluster.set_index(state.cluster.index() + 1);
  // A halted state may be replaced by an older one.
  const uint64_t previous_horizon = state.cluster.is_halted() ? 0 : state.cluster.horizon();
  std::vector<wire::Outcome> outcomes;
  outcomes.reserve(parsed.commands_size());
  CountWork(Work::kAppliedCommands, parsed.commands_size());
  for (const wire::Command& command : parsed.commands()) {
    if (!CanDeferRepetition(state, command)) RequeryRanges(state);
    outcomes.push_back(ApplyCommand(state, command));
  }
  RequeryRanges(state);
  EnforceInvariants(state, previous_horizon);
  return outcomes;
}

}  // namespace buftree
