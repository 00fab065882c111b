#include "coordinator/sequencing/sequencer.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <tuple>
#include <utility>

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "control/control_timeouts.h"
#include "control/holder_set.h"
#include "control/proposal_samples.h"
#include "control/recovery_transitions.h"
#include "control/sequence_history.h"
#include "control/transitions.h"
#include "coordinator/sequencing/round_size.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;

constexpr Duration kPollInterval = milliseconds(20);
constexpr Duration kProgressEntryInterval = milliseconds(50);
// A longer time between two entries is a jump of the clock, or a pause during which no client could
// use its results, pins or sessions. Neither may expire them.
constexpr Duration kMaxElapsedTime = kControlStallTimeout;

// For this long, requests wait for the fence of a new term. The log refuses them after that.
constexpr Duration kUnfencedRefusalDelay = std::chrono::seconds(15);

// A shorter suspension leaves no time for a takeover, a batch and a restore of the store.
constexpr Duration kMinSuspension = std::chrono::seconds(1);

// After a failure, every open batch is routed again for a small part of the keys. No result is
// complete until then, so this must not take one round per round of the original flood.
constexpr uint64_t kRepeatedQueryFactor = 4;

// Together these keep an entry below the store's limit of 1 MiB. An entry takes no further command
// once it has kMaxProposedBytes, and its proposed commands together have at most kMaxCommandBytes.
// That suffices for a batch of 20,000 segments.
constexpr size_t kMaxProposedBytes = 192 * kKiB;
constexpr size_t kMaxCommandBytes = 704 * kKiB;
constexpr int64_t kMinCheckpointIntervalBytes = 256 * kKiB;
// What the store spends on an entry besides its contents.
constexpr int64_t kEntryOverheadBytes = 128;

const wire::CommitBatch* FindCommit(const wire::Propose& request) {
  const wire::ClientRequest& client_request = request.command().client_request();
  return client_request.has_commit_batch() ? &client_request.commit_batch() : nullptr;
}

// A node's incarnation reaches no disk before it is in the backup, and the backup needs nodes.
bool MayIssueNumber(const wire::Command& command) {
  return command.has_client_request() || command.has_register_gateway();
}

bool ChangesSchema(const wire::ControlEntry& entry, const std::vector<wire::Outcome>& outcomes) {
  for (int index = 0; index < entry.commands_size(); ++index) {
    const wire::ClientRequest& request = entry.commands(index).client_request();
    if ((request.has_create_table() || request.has_drop_table() || request.has_add_column()) &&
        outcomes[index].error_code() == 0) {
      return true;
    }
  }
  return false;
}

// Returns whether `status` may show a repair, a salvage or a drain as finished because of `entry`,
// which `state` has just applied. An operator may then erase the source.
bool ChangesCopies(const ControlState& state, const wire::ControlEntry& entry) {
  return std::ranges::any_of(entry.commands(), [&](const wire::Command& command) {
    return command.has_complete_backfill() || command.has_remove_retired_replicas() ||
           (command.has_replace_holder() && !state.changes.rewritten_sequences.empty()) ||
           (command.has_set_holder_state() &&
            command.set_holder_state().state() == wire::HOLDER_STATE_OUTSIDE);
  });
}

bool WaitsForFence(const ControlState& state, const wire::Command& command) {
  // The coordinator's own empty commands, for `status` or for a halt, never wait.
  if (!command.has_seen_position() || !state.ContainsPosition(command.seen_position()))
    return false;
  return command.command_case() == wire::Command::COMMAND_NOT_SET ||
         NeedsFencedTerm(command.client_request());
}

void LogCommand(const wire::Command& command) {
  if (command.has_set_node_state()) {
    static constexpr std::array kReasons = {"down: it is silent, or its disk has failed",
                                            "joining: it is stalled, paused or slow",
                                            "up: it has caught up"};
    spdlog::info("node {} is {}", command.set_node_state().node(),
                 kReasons.at(command.set_node_state().state()));
  } else if (command.has_expire_gateway()) {
    spdlog::info("gateway {} has expired", command.expire_gateway().gateway());
  }
}

}  // namespace

Sequencer::Sequencer(Rpc& rpc, ControlStore& store, ControlReplica& replica,
                     ProcessMonitor& monitor, const CoordinatorOptions& options)
    : runtime_(rpc.runtime()),
      store_(store),
      replica_(replica),
      state_(replica.state()),
      monitor_(monitor),
      options_(options),
      traffic_(state_, options),
      placer_(state_, monitor, options),
      urgent_tracker_(state_, monitor),
      backup_writer_(rpc, replica, options.node_timeout, [this] { NotifyInput(); }),
      get_fenced_index_([&monitor](NodeId node) -> uint64_t {
        const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, node);
        return report != nullptr ? report->fenced_index() : 0;
      }),
      input_arrived_(runtime_),
      overload_found_(runtime_),
      scope_(runtime_) {}

Task<Status> Sequencer::RunTerm() {
  // The high half counts terms. The low half is random, to tell diverged logs apart.
  const uint64_t term =
      ((state_.GetPosition().term() >> 32) + 1) << 32 | runtime_.GenerateRandom() >> 32;
  wire::ControlEntry first_entry;
  wire::StartTerm* start = first_entry.add_commands()->mutable_start_term();
  start->set_term(term);
  start->set_coordinator(options_.process.id);
  start->set_cluster_id(runtime_.GenerateRandom() | 1);
  start->set_replication_factor(options_.replication_factor);
  start->set_group_size(options_.group_size);
  start->set_awaits_creation(true);
  start->set_follows_upgrade(state_.entry_version < 7);
  Result<bool> is_appended = co_await AppendEntry(std::move(first_entry), term, {});

  is_active_ = is_appended.ValueOr(false);
  if (is_active_) spdlog::info("active from control log entry {}", state_.cluster.index());
  if (is_active_ && state_.cluster.awaits_creation()) {
    spdlog::warn("{}", MakeHaltedError(/*awaits_creation=*/true).message());
  }
  admission_ = {};
  rejected_nodes_.clear();
  resumption_.reset();
  disk_admission_.StartTerm();
  tombstone_admission_.StartTerm();
  placer_.Reset();
  if (is_active_) backup_writer_.StartTerm();
  term_start_time_ = last_entry_time_ = runtime_.GetTime();
  monitor_.StartTerm(runtime_.GetTime());
  for (Time head_check_time{}, pass_time = term_start_time_; is_active_;) {
    has_input_ = false;
    Proposals proposals;
    const Time start_time = runtime_.GetTime();
    const Duration pass_duration = start_time - std::exchange(pass_time, start_time);
    if (const Status status = CheckSuspension(start_time, pass_duration); !status.ok()) {
      is_appended = status;
      is_active_ = false;
      break;
    }
    std::optional<wire::ControlEntry> entry = BuildEntry(proposals);
    if (entry) {
      is_appended = co_await AppendEntry(*std::move(entry), term, std::move(proposals));
      is_active_ = is_appended.ValueOr(false);
    } else if (state_.cluster.is_halted() && start_time >= head_check_time) {
      // A halted coordinator makes no append that would tell it that it was deposed.
      head_check_time = start_time + kIdleEntryInterval;
      const auto head = co_await Offload(runtime_, [this] { return store_.ReadHead(); });
      is_active_ = !head.ok() || *head == GetHead();
    } else {
      co_await input_arrived_.WaitUntil([this] { return has_input_; }, kPollInterval);
    }
    // Only the entry that completes the fence does not wait for the control interval.
    const Time next_time = start_time + GetControlInterval(state_);
    const bool awaits_fence = state_.cluster.awaits_fence() && !state_.cluster.is_halted();
    for (Time now = runtime_.GetTime(); now < next_time; now = runtime_.GetTime()) {
      if (awaits_fence && CanCompleteFence(state_, get_fenced_index_, rejected_nodes_)) break;
      co_await Sleep(runtime_,
                     awaits_fence ? std::min(next_time - now, kPollInterval) : next_time - now);
    }
  }
  backup_writer_.EndTerm();
  for (const auto& proposal : std::exchange(waiting_proposals_, {})) {
    proposal->Finish(Status::IOError("the coordinator was deposed"));
  }
  co_return is_appended.status();
}

// A standby has had time to take over. The store shows that only if it was not restored since. A
// coordinator that was only slow continues, because a new term would add a fence to its work.
Status Sequencer::CheckSuspension(Time now, Duration pass_duration) {
  if (state_.cluster.is_halted()) {
    resumption_.reset();
    return Status::OK();
  }
  if (const Duration idle_duration = now - last_entry_time_;
      idle_duration >= kControlStallTimeout && options_.was_suspended_within(idle_duration)) {
    return Status::IOError("this term has appended no entry for ", idle_duration / milliseconds(1),
                           " ms");
  }
  if (pass_duration >= kMinSuspension && options_.was_suspended_within(pass_duration)) {
    resumption_ = {.time = now, .index = state_.cluster.index() + 1};
  }
  if (!resumption_) return Status::OK();
  const auto has_seen_entry = [this, index = resumption_->index](NodeId node) {
    const wire::ProcessReport* report = monitor_.FindReport(wire::ROLE_NODE, node);
    return report != nullptr && report->position().index() >= index;
  };
  if (ExcludesLaterTerm(state_, has_seen_entry)) {
    resumption_.reset();
  } else if (now - resumption_->time >= kControlStallTimeout) {
    return Status::IOError("too few nodes have reported since this coordinator was suspended");
  }
  return Status::OK();
}

LogHead Sequencer::GetHead() const { return {state_.GetPosition().term(), state_.GetStoreIndex()}; }

Task<Result<bool>> Sequencer::AppendEntry(wire::ControlEntry entry, uint64_t term,
                                          Proposals proposals) {
  entry.set_format_version(kControlFormatVersion);
  const LogHead head = GetHead();
  entry.set_previous_term(head.term);
  std::string serialized = entry.SerializeAsString();
  const Result<bool> is_appended =
      co_await Offload(runtime_, [&] { return store_.CompareAndAppend(head, term, serialized); });

  Result<std::vector<wire::Outcome>> outcomes = Status::IOError("the coordinator was deposed");
  if (is_appended.ValueOr(false)) {
    bytes_until_checkpoint_ -= std::ssize(serialized) + kEntryOverheadBytes;
    const uint64_t previous_sequence = state_.cluster.last_sequence();
    const Bytes contents = MakeBytes(std::move(serialized));
    outcomes = replica_.AppendEntry(contents);
    BUFTREE_CHECK(outcomes.ok());
    backup_writer_.AddEntry(contents, previous_sequence, ChangesSchema(entry, *outcomes),
                            ChangesCopies(state_, entry));
    if (bytes_until_checkpoint_ <= 0 && !is_writing_checkpoint_) scope_.Spawn(WriteCheckpoint());
  }
  for (const auto& proposal : proposals) {
    Result<wire::Outcome> outcome = outcomes.Map(
        [&](const auto& all_outcomes) { return all_outcomes[proposal->command_index.value()]; });
    if (const wire::Command& command = proposal->request.command();
        command.has_register_node() && outcome.ok() && outcome->error_code() != 0) {
      rejected_nodes_.insert(command.register_node().process().id());
    }
    proposal->Finish(std::move(outcome));
  }
  co_return is_appended;
}

std::optional<wire::ControlEntry> Sequencer::BuildEntry(Proposals& included) {
  const Time now = runtime_.GetTime();
  wire::RecordProgress progress = monitor_.ComputeProgress();
  // The directories of the nodes that the fence waits for must not become outdated.
  if (state_.cluster.awaits_fence()) progress.set_durable_round(state_.cluster.durable_round());
  const uint64_t closed_round = progress.closed_round();
  const wire::RecordProgress reported_progress = progress;
  // Results wait for the answered round and the floors; nothing is urgent about the other rounds.
  const bool completes_results = progress.answered_round() != last_progress_.answered_round() ||
                                 !last_progress_.stream_floors().empty();
  const bool has_progress =
      !google::protobuf::util::MessageDifferencer::Equals(progress, last_progress_);
  bool is_needed =
      (has_progress && completes_results) ||
      now - last_entry_time_ >= (has_progress ? kProgressEntryInterval : kIdleEntryInterval);
  urgent_tracker_.AddAnsweredSubscriptions(progress);
  is_needed |= !progress.answered_subscriptions().empty();
  progress.set_elapsed_time(std::min(now - last_entry_time_, kMaxElapsedTime).count());
  const AdmissionLimits admission_limits = monitor_.GetAdmissionLimits();
  progress.set_insert_limit_bytes(admission_limits.insert_limit_bytes);
  if (state_.history.front().end_stamp() < purge_stamp_) {
    progress.set_history_retention(std::min(options_.history_retention, kMinHistoryAge).count());
  }
  progress.set_paces_inserts(admission_.paces_inserts());
  if (auto mark = backup_writer_.UpdateBackups()) {
    *progress.mutable_backup() = *std::move(mark);
    is_needed |= backup_writer_.IsMarkAwaited();
  }

  wire::ControlEntry entry;
  *entry.add_commands()->mutable_record_progress() = std::move(progress);
  if (auto position = backup_writer_.TakeLostPosition()) {
    *entry.add_commands()->mutable_seen_position() = *std::move(position);
  }
  bool is_fenced = false;
  if (!state_.cluster.is_halted()) {
    for (wire::Command& command : monitor_.DetectStateChanges(now)) {
      LogCommand(command);
      *entry.add_commands() = std::move(command);
    }
    is_fenced = !resumption_ && AddFenceCommands(entry);
  }
  admission_.Update(state_, monitor_.FindLeadingRound(closed_round), admission_limits, now);
  disk_admission_.ForgetFlushedShares();
  tombstone_admission_.StartEntry();
  DeferExpiredProposals(now);
  placer_.AddCommands(entry, now);
  for (const auto& proposal : waiting_proposals_) {
    if (proposal->awaits_placement && !placer_.DelaysCommit(*FindCommit(proposal->request))) {
      EvaluateSamples(*proposal);
    }
  }
  if (!waiting_proposals_.empty()) {
    unreachable_segment_ = FindUnreachableSegment(state_, monitor_, closed_round);
  }
  included = TakeProposals(is_fenced);
  for (const auto& proposal : included) {
    proposal->command_index = entry.commands_size();
    *entry.add_commands() = proposal->request.command();
  }
  disk_admission_.AddCommand(entry);
  is_needed |= entry.commands_size() > 1;

  if (now - last_round_time_ >=
          ComputeRoundInterval(state_, monitor_.GetRoundBytes(), admission_.result_delay()) &&
      monitor_.CanPlanRound(closed_round, now) && (!included.empty() || HasWorkToPlan(state_))) {
    wire::PlanRound& plan = *entry.add_commands()->mutable_plan_round();
    plan.set_byte_limit(monitor_.GetRoundBytes());
    plan.set_repeated_byte_limit(kRepeatedQueryFactor * plan.byte_limit());
    last_round_time_ = now;
    is_needed = true;
  }
  if (!is_needed || (state_.cluster.is_halted() && included.empty())) return std::nullopt;
  last_entry_time_ = now;
  last_progress_ = reported_progress;
  return entry;
}

void Sequencer::Proposal::Finish(Result<wire::Outcome> outcome) {
  if (refusal && outcome.ok() && IsRefusal(GetStatus(*outcome))) outcome = MakeOutcome(*refusal);
  result = std::move(outcome);
  finished.NotifyAll();
}

void Sequencer::DeferExpiredProposals(Time now) {
  waiting_proposals_.remove_if([&](const auto& proposal) {
    if (now < proposal->deadline && !proposal->caller.HasLeft()) return false;
    wire::Outcome outcome;
    outcome.set_is_deferred(true);
    proposal->Finish(std::move(outcome));
    return true;
  });
}

bool Sequencer::AddFenceCommands(wire::ControlEntry& entry) const {
  if (state_.cluster.awaits_fence()) {
    if (!CanCompleteFence(state_, get_fenced_index_, rejected_nodes_)) return false;
    spdlog::info("the nodes have fenced the earlier terms after {} ms",
                 (runtime_.GetTime() - term_start_time_) / milliseconds(1));
    entry.add_commands()->mutable_complete_fence();
  }
  const auto has_checkpoint = [this](NodeId node) {
    const wire::ProcessReport* report = monitor_.FindReport(wire::ROLE_NODE, node);
    // A drained node may have been erased since a report from before its activation.
    return report != nullptr && report->position().index() >= state_.nodes.at(node).mode_index() &&
           report->has_checkpoint() && report->fenced_index() != 0 &&
           report->durable_round() >= state_.cluster.durable_round();
  };
  const auto is_replaced = [this](NodeId node) {
    return monitor_.restarts().NeedsReplacement(node);
  };
  for (wire::SetHolderState& change : PlanHolderChanges(state_, get_fenced_index_, has_checkpoint,
                                                        options_.repair_delay, is_replaced)) {
    *entry.add_commands()->mutable_set_holder_state() = std::move(change);
  }
  return true;
}

Sequencer::Proposals Sequencer::TakeProposals(bool is_fenced) {
  Proposals taken;
  std::map<std::string, uint64_t> next_counters;
  size_t byte_count = 0;
  const bool can_issue_numbers = HasReservedNumbers(state_) || state_.cluster.is_halted();
  const bool awaits_fence =
      !is_fenced && !state_.cluster.is_halted() &&
      (resumption_ || runtime_.GetTime() - term_start_time_ < kUnfencedRefusalDelay);
  // A pass may admit the predecessor of a batch that an earlier pass skipped.
  for (bool has_taken = true; has_taken;) {
    has_taken = false;
    for (auto next = waiting_proposals_.begin();
         next != waiting_proposals_.end() && byte_count < kMaxProposedBytes;) {
      const auto proposal = next++;
      wire::Propose& request = (*proposal)->request;
      if (!can_issue_numbers && MayIssueNumber(request.command())) continue;
      if (awaits_fence && WaitsForFence(state_, request.command())) continue;
      if (byte_count != 0 && byte_count + (*proposal)->command_bytes > kMaxCommandBytes) continue;
      const wire::CommitBatch* commit = FindCommit(request);
      if (commit != nullptr && !state_.outcomes.contains(request.command().client_request().id()) &&
          (are_commits_paused_ || traffic_.has_severe_overload() || placer_.DelaysCommit(*commit) ||
           !AdmitProposal(**proposal, next_counters))) {
        continue;
      }
      if (commit != nullptr && commit->has_urgency() && !admission_.AdmitQueriedRanges(*commit)) {
        wire::ClientRequest& client_request = *request.mutable_command()->mutable_client_request();
        client_request.mutable_commit_batch()->mutable_urgency()->clear_queried_ranges();
      }
      byte_count += request.command().ByteSizeLong();
      taken.splice(taken.end(), waiting_proposals_, proposal);
      has_taken = true;
    }
  }
  return taken;
}

bool Sequencer::HasUnanswerableQueries(const wire::CommitBatch& commit) const {
  return commit.has_queries() && unreachable_segment_.has_value();
}

bool Sequencer::AdmitProposal(Proposal& proposal, std::map<std::string, uint64_t>& next_counters) {
  using Decision = DiskAdmission::Decision;
  wire::CommitBatch& commit =
      *proposal.request.mutable_command()->mutable_client_request()->mutable_commit_batch();
  if (HasUnanswerableQueries(commit)) {
    if (unreachable_segment_.value().awaits_report || !AdmitCommit(commit, next_counters)) {
      return false;
    }
    // Only the control log may refuse a batch: it recognizes one that is already saved, ends the
    // session's attempt, and gives a late duplicate of the request the same outcome.
    *commit.add_holders() = unreachable_segment_.value().holder;
    proposal.refusal = unreachable_segment_.value().refusal;
    return true;
  }
  // The check of the disks visits every node, and thousands of inserts can wait for each entry.
  if (commit.has_inserts() && !CanAdmitCommit(commit, next_counters)) return false;
  const auto tombstone_decision = tombstone_admission_.CheckBatch(commit);
  if (tombstone_decision == TombstoneAdmission::Decision::kMustWait) {
    return admission_.Defer("range_deletions");
  }
  const Decision decision = disk_admission_.CheckBatch(proposal.request.command().client_request(),
                                                       proposal.shares, runtime_.GetTime());
  if (decision == Decision::kMustWait) return admission_.Defer("disk_space");
  if (!AdmitCommit(commit, next_counters)) return false;
  if (decision == Decision::kTooLarge) {
    commit.set_exceeds_one_disk(true);
  } else if (tombstone_decision == TombstoneAdmission::Decision::kExceedsMemory) {
    commit.set_exceeds_tombstone_memory(true);
  } else {
    disk_admission_.AddBatch(commit, proposal.shares);
    tombstone_admission_.AddBatch(commit);
  }
  return true;
}

Sequencer::Turn Sequencer::FindTurn(const wire::CommitBatch& commit,
                                    std::map<std::string, uint64_t>& next_counters) const {
  if (commit.id().session().empty()) return Turn::kNow;
  const auto session = state_.sessions.find(commit.id().session());
  if (session == state_.sessions.end() || session->second.attempt() != commit.id().attempt()) {
    return Turn::kPast;
  }
  const uint64_t next_counter =
      next_counters.try_emplace(session->first, session->second.next_counter()).first->second;
  if (commit.id().counter() == next_counter) return Turn::kNow;
  return commit.id().counter() < next_counter ? Turn::kPast : Turn::kLater;
}

bool Sequencer::CanAdmitCommit(const wire::CommitBatch& commit,
                               std::map<std::string, uint64_t>& next_counters) {
  const Turn turn = FindTurn(commit, next_counters);
  return turn == Turn::kPast || (turn == Turn::kNow && admission_.CanAdmitBatch(commit));
}

bool Sequencer::AdmitCommit(const wire::CommitBatch& commit,
                            std::map<std::string, uint64_t>& next_counters) {
  const Turn turn = FindTurn(commit, next_counters);
  if (turn != Turn::kNow) return turn == Turn::kPast;
  if (!HasUnanswerableQueries(commit) && !admission_.AdmitBatch(commit)) return false;
  if (!commit.id().session().empty()) ++next_counters.at(commit.id().session());
  return true;
}

void Sequencer::NotifyInput() {
  has_input_ = true;
  input_arrived_.NotifyAll();
}

Task<bool> Sequencer::WaitForSevereOverload(Duration timeout) {
  return overload_found_.WaitUntil([this] { return traffic_.has_severe_overload(); }, timeout);
}

void Sequencer::SetCommitsPaused(bool is_paused) {
  are_commits_paused_ = is_paused;
  NotifyInput();
}

void Sequencer::EvaluateSamples(Proposal& proposal) {
  wire::Propose& request = proposal.request;
  proposal.awaits_placement = false;
  proposal.shares = disk_admission_.EstimateShares(request);
  traffic_.AddBatch(request, runtime_.GetTime());
  if (traffic_.has_severe_overload()) overload_found_.NotifyAll();
  // Clear() would keep the memory.
  for (auto* samples : {request.mutable_key_samples(), request.mutable_query_samples()}) {
    google::protobuf::RepeatedPtrField<std::string>().Swap(samples);
  }
}

Task<Result<wire::Outcome>> Sequencer::Propose(wire::Propose request, Caller caller) {
  if (!is_active_) co_return Status::IOError("this coordinator is a standby");
  const size_t command_bytes = request.command().ByteSizeLong();
  if (command_bytes > kMaxCommandBytes) {
    co_return MakeOutcome(Status::Invalid("the request takes ", command_bytes,
                                          " bytes; the limit is ", kMaxCommandBytes));
  }
  const auto proposal =
      std::make_shared<Proposal>(std::move(request), std::move(caller),
                                 runtime_.GetTime() + kAdmissionTimeout, Notifier(runtime_));
  proposal->command_bytes = command_bytes;
  if (const wire::CommitBatch* commit = FindCommit(proposal->request)) {
    placer_.AddBatch(proposal->request, runtime_.GetTime());
    proposal->awaits_placement = placer_.DelaysCommit(*commit);
    if (proposal->awaits_placement) {
      // The batches that wait may have far more samples than the coordinator has memory.
      for (const bool selects_queries : {false, true}) {
        ThinSamples(proposal->request, selects_queries, 0);
      }
    } else {
      EvaluateSamples(*proposal);
    }
  }
  waiting_proposals_.push_back(proposal);
  NotifyInput();
  co_await proposal->finished.WaitUntil([&] { return proposal->result.has_value(); });
  co_return std::move(proposal->result).value();
}

Task<Result<wire::Outcome>> Sequencer::Propose(wire::Command command) {
  wire::Propose request;
  *request.mutable_command() = std::move(command);
  return Propose(std::move(request));
}

Task<> Sequencer::ProposeAll(std::vector<wire::Command> commands) {
  const auto propose = [](Sequencer& sequencer, wire::Command command) -> Task<> {
    std::ignore = co_await sequencer.Propose(std::move(command));
  };
  std::vector<Task<>> tasks;
  tasks.reserve(commands.size());
  for (wire::Command& command : commands) tasks.push_back(propose(*this, std::move(command)));
  co_await AwaitAll(runtime_, std::move(tasks));
}

void Sequencer::RecordReport(wire::ProcessReport report) {
  if (state_.ContainsPosition(report.position())) {
    backup_writer_.RequestBackup(report.awaited_backup_index());
  }
  const bool has_answers = is_active_ && !report.answered_items().empty();
  const NodeId node = report.id();
  monitor_.RecordReport(std::move(report), runtime_.GetTime());
  if (has_answers) urgent_tracker_.RecordAnswers(node);
  NotifyInput();
}

Task<> Sequencer::WriteCheckpoint() {
  is_writing_checkpoint_ = true;
  const ControlCheckpoint checkpoint{state_.GetStoreIndex(), state_.SerializeSnapshot()};
  bytes_until_checkpoint_ =
      std::max(kMinCheckpointIntervalBytes, 2 * std::ssize(checkpoint.contents));
  const Status status =
      co_await Offload(runtime_, [&] { return store_.WriteCheckpoint(checkpoint); });
  if (!status.ok()) spdlog::warn("control log checkpoint failed: {}", status.message());
  is_writing_checkpoint_ = false;
}

}  // namespace buftree
