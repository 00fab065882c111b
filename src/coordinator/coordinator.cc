#include "coordinator/coordinator.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <span>
#include <string>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/error_reason.h"
#include "control/control_client.h"
#include "control/control_replica.h"
#include "control/process_report.h"
#include "control/proposal_samples.h"
#include "control/recovery_transitions.h"
#include "control/transitions.h"
#include "coordinator/background_queue.h"
#include "coordinator/balancing/balancer.h"
#include "coordinator/balancing/traffic_balancer.h"
#include "coordinator/health/inbound_prober.h"
#include "coordinator/health/process_monitor.h"
#include "coordinator/sequencing/log_recovery.h"
#include "coordinator/sequencing/round_timer.h"
#include "coordinator/sequencing/sequencer.h"
#include "coordinator/sequencing/standby_monitor.h"
#include "coordinator/status/pin_document.h"
#include "coordinator/status/purge_document.h"
#include "coordinator/status/status_builder.h"
#include "coordinator/status/status_document.h"
#include "net/rpc.h"

namespace buftree {
namespace {

// Longer than the interval between two reports of a gateway.
constexpr Duration kProbeFailureLifetime = std::chrono::seconds(2);

// A deposed coordinator waits this many takeover timeouts, so that two coordinators that reach the
// store but not each other do not depose each other continuously.
constexpr int kDeposedTimeouts = 10;
constexpr Duration kStoreRetryDelay = std::chrono::milliseconds(50);
// Proposals that wait for their turn hold at most this fraction of the memory.
constexpr size_t kQueueMemoryDivisor = 32;

// Returns whether `outcome` tells a client that a batch or a change of a table is saved, or lets it
// read one.
bool ConfirmsTableChanges(wire::ClientRequest::RequestCase request, const wire::Outcome& outcome) {
  using Request = wire::ClientRequest;
  if (outcome.error_code() != 0) {
    // A client that repeats a drop takes the missing table as its success.
    const Status error = GetStatus(outcome);
    return GetReason(error) == ErrorReason::kBatchAlreadySaved ||
           (request == Request::kDropTable && error.IsInvalid());
  }
  static constexpr std::array kRequests = {
      Request::kCommitBatch, Request::kOpenSession, Request::kCreateTable,   Request::kDropTable,
      Request::kAddColumn,   Request::kBeginExport, Request::kCreateSnapshot};
  return !outcome.is_deferred() && std::ranges::contains(kRequests, request);
}

// Returns the session of whose batches the outcome of `request` tells, or an empty name.
std::string GetSessionName(const wire::ClientRequest& request) {
  if (request.has_commit_batch()) return request.commit_batch().id().session();
  return request.has_abort_batch() ? request.abort_batch().session() : request.open_session();
}

class CoordinatorProcess final : public Coordinator {
 public:
  CoordinatorProcess(Runtime& runtime, Transport& transport, ControlStore& store,
                     CoordinatorOptions options)
      : runtime_(runtime),
        store_(store),
        options_(std::move(options)),
        rpc_(runtime, transport),
        replica_(rpc_),
        state_(replica_.state()),
        client_(rpc_, replica_, options_.process.coordinator_addresses),
        monitor_(state_, options_),
        sequencer_(rpc_, store, replica_, monitor_, options_),
        balancer_(rpc_, state_, monitor_, sequencer_, options_),
        traffic_balancer_(runtime, state_, monitor_, sequencer_, balancer_, options_),
        inbound_prober_(rpc_, replica_, monitor_, sequencer_),
        recovery_(rpc_, state_, sequencer_, options_),
        standby_monitor_(runtime, replica_, client_, options_),
        background_queue_(runtime, options_.process.memory_bytes / kQueueMemoryDivisor),
        status_builder_(runtime,
                        [this] {
                          return BuildStatusDocument(
                              state_, monitor_, sequencer_.admission(), sequencer_.traffic(),
                              round_timer_, options_, recovery_.CountForeignNodes(),
                              sequencer_.backup_writer().HasOverdueCopyChange(),
                              runtime_.GetTime());
                        }),
        scope_(runtime) {
    rpc_.CheckOtherClusters([this](uint64_t cluster_id) {
      if (IsFormerRpcClusterId(state_, cluster_id)) return Status::OK();
      return Status::IOError(
          "the coordinators belong to another cluster; if etcd has lost its data, ",
          kRecoveryAdvice);
    });
    rpc_.Serve<wire::RecoverControlLog>([this](Message<wire::RecoverControlLog> request) {
      return ServeRecover(std::move(request.body));
    });
    ServeWhileActive(&CoordinatorProcess::ServeCreate);
    ServeWhileActive(&CoordinatorProcess::ServeOffer);
    ServeWhileActive(&CoordinatorProcess::ServePropose);
    ServeWhileActive(&CoordinatorProcess::ServeFollowLog);
    ServeWhileActive(&CoordinatorProcess::ServeReports);
    ServeWhileActive(&CoordinatorProcess::ServeStatus);
    ServeWhileActive(&CoordinatorProcess::ServePins);
    ServeWhileActive(&CoordinatorProcess::ServePurge);
    ServeWhileActive(&CoordinatorProcess::ServeOpenBatches);
    scope_.Spawn(RunElections());
    scope_.Spawn(SendReports());
    scope_.Spawn(TimeRounds());
    scope_.Spawn(balancer_.Run());
    scope_.Spawn(inbound_prober_.Run());
  }

 private:
  template <typename Request>
  void ServeWhileActive(Task<Reply<Request>> (CoordinatorProcess::*handler)(Message<Request>)) {
    rpc_.Serve<Request>([this, handler](Message<Request> request) {
      return sequencer_.is_active() ? (this->*handler)(std::move(request))
                                    : RejectAsStandby<Request>();
    });
  }

  template <typename Request>
  Task<Reply<Request>> RejectAsStandby() const {
    co_return is_log_lost_ ? MakeLostLogError() : Status::IOError("no coordinator is active");
  }

  Status MakeLostLogError() const {
    return Status::IOError("etcd has lost control log entry ", state_.cluster.index(), "; ",
                           kRecoveryAdvice);
  }

  Task<> RunElections() {
    int timeout_count = 1;
    while (true) {
      // After an unknown outcome, the coordinator that was active tries again at once.
      if (timeout_count > 0) {
        co_await standby_monitor_.FollowUntilFailure(timeout_count, [&] { is_log_lost_ = false; });
      }
      timeout_count = 1;
      if (std::exchange(is_recovery_requested_, false) && is_log_lost_) replica_.DiscardState();
      const uint64_t failed_term = state_.GetPosition().term();
      Status status = co_await ReadLog();
      // The other standby has already taken over.
      if (status.ok() && failed_term != 0 && state_.GetPosition().term() != failed_term &&
          state_.cluster.active_coordinator() != options_.process.id) {
        continue;
      }
      // The release that wrote the log could not read this coordinator's first entry.
      if (status.ok() && state_.entry_version < kControlFormatVersion) {
        status = co_await Offload(runtime_, options_.check_peer_versions);
        if (!status.ok()) {
          spdlog::warn("not taking over the log of an earlier release: {}", status.message());
          timeout_count = kDeposedTimeouts;
          continue;
        }
      }
      if (status.ok()) {
        status = co_await sequencer_.RunTerm();
        // An unknown outcome is resolved by reading the log back and starting another term.
        timeout_count = status.ok() ? kDeposedTimeouts : 0;
      }
      if (status.ok()) {
        spdlog::info("another coordinator is active");
      } else {
        spdlog::warn("the control log is unavailable: {}", status.message());
        co_await Sleep(runtime_, kStoreRetryDelay);
      }
    }
  }

  // Brings the replica to the head of the log in the store.
  Task<Status> ReadLog() {
    BUFTREE_CO_ASSIGN(const LogHead head,
                      co_await Offload(runtime_, [this] { return store_.ReadHead(); }));
    const uint64_t seen_index = state_.GetStoreIndex();
    bool is_continuous = seen_index <= head.index;
    while (is_continuous && state_.GetStoreIndex() < head.index) {
      BUFTREE_CO_ASSIGN(is_continuous, co_await ReadEntries());
    }
    // Later entries were read after the head, and each was checked against its predecessor.
    is_log_lost_ = !is_continuous || (state_.GetStoreIndex() == head.index &&
                                      state_.GetPosition().term() != head.term);
    co_return is_log_lost_ ? MakeLostLogError() : Status::OK();
  }

  // Returns false if what the store holds does not continue the replica's state.
  Task<Result<bool>> ReadEntries() {
    const uint64_t first_index = state_.GetStoreIndex() + 1;
    BUFTREE_CO_ASSIGN(auto entries,
                      co_await Offload(runtime_, [&] { return store_.ReadEntries(first_index); }));
    for (std::string& entry : entries) {
      const Status status = replica_.AppendEntry(MakeBytes(std::move(entry))).status();
      if (IsCorruption(status)) co_return false;
      if (!status.ok()) co_return status;
    }
    if (!entries.empty()) co_return true;
    BUFTREE_CO_ASSIGN(const auto checkpoint,
                      co_await Offload(runtime_, [this] { return store_.ReadCheckpoint(); }));
    if (!checkpoint || checkpoint->index < first_index) {
      co_return Status::IOError("etcd lacks control log entry ", first_index);
    }
    BUFTREE_CO_RETURN_NOT_OK(replica_.LoadSnapshot(checkpoint->contents));
    co_return state_.GetStoreIndex() == checkpoint->index;
  }

  Task<> TimeRounds() {
    while (true) {
      const wire::LogPosition position = state_.GetPosition();
      round_timer_.Update(state_, runtime_.GetTime());
      co_await replica_.changed().WaitUntil(
          [&] { return state_.cluster.index() != position.index(); });
    }
  }

  Task<> SendReports() {
    const uint64_t incarnation = runtime_.GenerateRandom();
    for (uint64_t report_number = 1;; ++report_number) {
      wire::SendReports request;
      wire::ProcessReport& report = *request.add_reports();
      report.set_role(wire::ROLE_COORDINATOR);
      report.set_id(options_.process.id);
      report.set_incarnation(incarnation);
      report.set_report_number(report_number);
      *report.mutable_position() = state_.GetPosition();
      *report.mutable_process() = DescribeProcess(options_.process, rpc_.transport());
      AddProcessCounters(report, options_.process, rpc_.transport());
      const auto reply = co_await client_.Call(std::move(request));
      if (reply.ok() && !reply->payloads.empty() && !sequencer_.is_active()) {
        monitor_.slow_disks().LoadCapacities(ViewBytes(reply->payloads.front()));
      }
      co_await Sleep(runtime_, reply.ok() ? GetCounterInterval(state_) : client_.GetRetryDelay());
    }
  }

  Task<Reply<wire::Propose>> ServePropose(Message<wire::Propose> request) {
    BUFTREE_CO_RETURN_NOT_OK(
        co_await background_queue_.WaitForTurn(request.caller, EstimateSampleBytes(request.body)));
    Message<wire::Propose::Response> response;
    if (request.body.command().has_register_node()) {
      wire::RegisterNode& registration = *request.body.mutable_command()->mutable_register_node();
      const NodeId node = registration.process().id();
      if (state_.IsUp(node) &&
          state_.nodes.at(node).incarnation() == registration.previous_incarnation()) {
        *registration.mutable_delivered() = monitor_.GetDeliveredRounds(node);
      }
    }
    const bool is_refresh = request.body.command().command_case() == wire::Command::COMMAND_NOT_SET;
    const auto request_case = request.body.command().client_request().request_case();
    const std::string session_name = GetSessionName(request.body.command().client_request());
    BUFTREE_CO_ASSIGN(*response.body.mutable_outcome(),
                      co_await sequencer_.Propose(std::move(request.body), request.caller));
    response.body.set_index(state_.cluster.index());
    // A repeated call learns from the schemas that its first attempt has succeeded.
    const bool shows_schema_change = is_refresh && !state_.cluster.awaits_fence() &&
                                     !state_.cluster.is_halted() &&
                                     sequencer_.backup_writer().HasUnsyncedSchemaChange();
    if (shows_schema_change || ConfirmsTableChanges(request_case, response.body.outcome())) {
      const bool confirms_batch = request_case == wire::ClientRequest::kCommitBatch ||
                                  request_case == wire::ClientRequest::kOpenSession;
      BUFTREE_CO_RETURN_NOT_OK(
          co_await sequencer_.backup_writer().WaitForTableChanges(confirms_batch));
      // A session's counter confirms all its earlier batches.
      const uint64_t sequence = response.body.outcome().sequence();
      std::span<const uint64_t> sequences;
      if (const auto session = state_.sessions.find(session_name);
          !session_name.empty() && session != state_.sessions.end()) {
        sequences = session->second.sequences();
        if (sequence != 0) {
          sequences = {sequences.begin(), std::ranges::upper_bound(sequences, sequence)};
        }
      } else if (request_case == wire::ClientRequest::kCommitBatch) {
        sequences = std::span(&sequence, 1);
      }
      const Status status = co_await sequencer_.backup_writer().WaitForReplication(sequences);
      // The gateway repeats a failed call, but passes an outcome on to the client.
      if (IsUnknownOutcome(status)) {
        *response.body.mutable_outcome() = MakeOutcome(status);
        co_return response;
      }
      if (!status.ok()) co_return status;
    }
    // The mark becomes the export's lineage, and the next entry records it.
    if (request_case == wire::ClientRequest::kBeginExport &&
        response.body.outcome().error_code() == 0) {
      const uint64_t synced_index = sequencer_.backup_writer().synced_index();
      while (state_.cluster.backup().position().index() < synced_index &&
             !state_.cluster.is_halted()) {
        BUFTREE_CO_RETURN_NOT_OK((co_await sequencer_.Propose(wire::Command())).status());
      }
      response.body.set_index(state_.cluster.index());
    }
    co_return response;
  }

  Task<Reply<wire::FollowLog>> ServeFollowLog(Message<wire::FollowLog> request) {
    return replica_.ServeFollowLog(std::move(request.body));
  }

  Task<Reply<wire::SendReports>> ServeReports(Message<wire::SendReports> request) {
    const bool is_from_coordinator = std::ranges::contains(
        request.body.reports(), wire::ROLE_COORDINATOR, &wire::ProcessReport::role);
    std::vector<wire::LogPosition> unknown_positions;
    for (wire::ProcessReport& report : *request.body.mutable_reports()) {
      if (IsUnknownPosition(report.position())) unknown_positions.push_back(report.position());
      if (report.role() == wire::ROLE_NODE && state_.IsUp(report.id())) {
        round_timer_.RecordAppliedRound(report.id(), report.applied_round(), runtime_.GetTime());
      }
      sequencer_.RecordReport(std::move(report));
    }
    for (const wire::LogPosition& position : unknown_positions) {
      if (!IsUnknownPosition(position)) continue;
      // Either this coordinator is deposed, and the append fails, or the log has lost entries.
      wire::Command command;
      *command.mutable_seen_position() = position;
      BUFTREE_CO_RETURN_NOT_OK((co_await sequencer_.Propose(std::move(command))).status());
    }
    Message<wire::SendReports::Response> response;
    if (is_from_coordinator) {
      response.payloads.push_back(MakeBytes(monitor_.slow_disks().SerializeCapacities()));
    }
    const Time now = runtime_.GetTime();
    for (const NodeId node : request.body.probed_nodes()) probe_failure_times_[node] = now;
    std::erase_if(probe_failure_times_,
                  [&](const auto& entry) { return now - entry.second > kProbeFailureLifetime; });
    for (const auto& [node, failure_time] : probe_failure_times_) {
      if (monitor_.HasJustReported(node, now)) response.body.add_reporting_nodes(node);
    }
    co_return response;
  }

  bool IsUnknownPosition(const wire::LogPosition& position) const {
    return !state_.cluster.is_halted() && !state_.ContainsPosition(position) &&
           !PrecedesRecovery(state_, position);
  }

  Task<Reply<wire::CreateCluster>> ServeCreate(Message<wire::CreateCluster> request) {
    return recovery_.ServeCreate(std::move(request.body));
  }

  Task<Reply<wire::OfferBackup>> ServeOffer(Message<wire::OfferBackup> request) {
    return recovery_.ServeOffer(std::move(request.body));
  }

  Task<Reply<wire::RecoverControlLog>> ServeRecover(wire::RecoverControlLog request) {
    if (sequencer_.is_active()) return recovery_.ServeRecover(std::move(request));
    // This coordinator then continues whatever the store holds, which the nodes' offers halt.
    is_recovery_requested_ = is_log_lost_;
    return RejectAsStandby<wire::RecoverControlLog>();
  }

  Task<Reply<wire::ListPins>> ServePins(Message<wire::ListPins> request) {
    BUFTREE_CO_RETURN_NOT_OK(co_await background_queue_.WaitForTurn(request.caller));
    Message<wire::ListPins::Response> response;
    response.payloads.push_back(MakeBytes(BuildPinDocument(state_)));
    co_return response;
  }

  Task<Reply<wire::PurgeCluster>> ServePurge(Message<wire::PurgeCluster> request) {
    BUFTREE_CO_RETURN_NOT_OK(co_await background_queue_.WaitForTurn(request.caller));
    sequencer_.ShortenHistory(request.body.purge().end_stamp());
    Message<wire::PurgeCluster::Response> response;
    response.payloads.push_back(
        MakeBytes(co_await PollPurge(rpc_, state_, monitor_, request.body.purge())));
    co_return response;
  }

  Task<Reply<wire::GetOpenBatches>> ServeOpenBatches(Message<wire::GetOpenBatches> request) {
    BUFTREE_CO_RETURN_NOT_OK(co_await background_queue_.WaitForTurn(request.caller));
    if (state_.cluster.index() < request.body.min_index()) {
      co_return Status::IOError("this coordinator lacks entry ", request.body.min_index());
    }
    Message<wire::GetOpenBatches::Response> response;
    response.body.set_last_sequence(state_.cluster.last_sequence());
    for (const uint64_t sequence : request.body.sequences()) {
      const wire::BatchRecord* batch = state_.FindBatch(sequence);
      if (batch == nullptr || !batch->has_open_results()) continue;
      wire::BatchRecord& summary = *response.body.add_batches();
      summary.set_sequence(sequence);
      summary.set_table_id(batch->table_id());
      summary.set_first_stamp(batch->first_stamp());
      summary.set_operation_count(batch->operation_count());
      summary.set_owner(batch->owner());
    }
    // A client can name a batch before its acknowledgement, and every subscription begins here.
    if (std::ranges::any_of(response.body.batches(), [this](const wire::BatchRecord& batch) {
          return batch.sequence() > sequencer_.backup_writer().synced_sequence();
        })) {
      BUFTREE_CO_RETURN_NOT_OK(
          co_await sequencer_.backup_writer().WaitForTableChanges(/*confirms_batch=*/false));
    }
    co_return response;
  }

  Task<Reply<wire::GetStatus>> ServeStatus(Message<wire::GetStatus> request) {
    BUFTREE_CO_RETURN_NOT_OK(co_await background_queue_.WaitForTurn(request.caller));
    // Only an append proves that this coordinator has not been deposed, and its state is current.
    BUFTREE_CO_RETURN_NOT_OK((co_await sequencer_.Propose(wire::Command())).status());
    Message<wire::GetStatus::Response> response;
    response.payloads.push_back(co_await status_builder_.GetNextDocument(state_.nodes.size()));
    // An operator relies on the copies that the document counts, so a recovery must know them.
    BackupWriter& backup_writer = sequencer_.backup_writer();
    if (backup_writer.HasUnsyncedCopyChange() && MayShowCopiesAsFinished(state_, monitor_) &&
        !co_await backup_writer.WaitForCopyChanges()) {
      response.payloads.front() = co_await status_builder_.GetNextDocument(state_.nodes.size());
    }
    if (!sequencer_.is_active()) co_return co_await RejectAsStandby<wire::GetStatus>();
    co_return response;
  }

  Runtime& runtime_;
  ControlStore& store_;
  const CoordinatorOptions options_;
  Rpc rpc_;
  ControlReplica replica_;
  const ControlState& state_;
  ControlClient client_;
  ProcessMonitor monitor_;
  Sequencer sequencer_;
  Balancer balancer_;
  TrafficBalancer traffic_balancer_;
  InboundProber inbound_prober_;
  LogRecovery recovery_;
  RoundTimer round_timer_;
  StandbyMonitor standby_monitor_;
  BackgroundQueue background_queue_;
  StatusBuilder status_builder_;
  // The store lacks entries of the replica's state.
  bool is_log_lost_ = false;
  bool is_recovery_requested_ = false;
  // When a gateway last reported that its probes of the node fail.
  std::map<NodeId, Time> probe_failure_times_;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<Coordinator> Coordinator::Start(Runtime& runtime, Transport& transport,
                                                ControlStore& store, CoordinatorOptions options) {
  return std::make_unique<CoordinatorProcess>(runtime, transport, store, std::move(options));
}

}  // namespace buftree
