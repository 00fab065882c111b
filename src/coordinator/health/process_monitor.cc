#include "coordinator/health/process_monitor.h"

#include <algorithm>
#include <chrono>
#include <limits>
#include <optional>
#include <ranges>

#include "coordinator/admission/disk_admission.h"
#include "coordinator/sequencing/log_retention.h"
#include "coordinator/sequencing/round_size.h"

namespace buftree {
namespace {

// A node may trail the planned round by this many full rounds before planning waits for it.
constexpr uint64_t kMaxLagRounds = 16;
// A node that trails by no more than this many rounds does not limit the cluster.
constexpr uint64_t kToleratedLagRounds = 2;
// The leading round excludes this fraction of the nodes. A holder can cut a segment down to the
// slices of as many.
constexpr int kTrailingNodeDivisor = 3;
// While a node catches up, new rounds are planned at no more than 3/4 of its pace.
constexpr uint64_t kCatchUpDivisor = 4;
// In units of node_timeout.
constexpr int kStallTimeouts = 5;
constexpr int kStarvedStallTimeouts = 20;
// In one entry of the control log. Any further ones hold the answered round back.
constexpr int kMaxBlockedIntervals = 1024;
// Shorter silences are common on a busy machine, and never move a node's queries.
constexpr Duration kMinPauseDuration = std::chrono::seconds(3);
constexpr Duration kSummaryInterval = std::chrono::milliseconds(500);
// By default the control state may take this fraction of a process's memory.
constexpr uint64_t kControlStateDivisor = 5;
constexpr uint64_t kMinControlStateBytes = 8 * kMiB;

// Returns whether the disk has no more space than the tree may keep for its manifest.
bool HasFullDisk(const wire::ProcessReport& report) {
  return report.has_reserve_usage() && report.reserve_usage().writable_bytes() == 0;
}

// Such a node's durable round advances only over rounds without updates.
bool HasFullManifest(const wire::ProcessReport& report) {
  return HasFullDisk(report) &&
         std::ranges::contains(report.counters(), "is_manifest_full", &wire::Counter::name);
}

bool HasMultipleWaitingStreams(const ControlState& state) {
  std::set<uint64_t> stream_ids;
  for (const uint64_t sequence : state.subscribed_sequences) {
    for (const wire::Subscription& subscription : state.batches.at(sequence).subscriptions()) {
      if (!subscription.is_complete()) stream_ids.insert(subscription.stream_id());
      if (stream_ids.size() > 1) return true;
    }
  }
  return false;
}

}  // namespace

void ProcessMonitor::StartTerm(Time now) {
  start_time_ = last_detection_time_ = now;
  failure_detector_.StartTerm(now);
  restarts_.StartTerm();
  starvation_.StartTerm(now);
}

void ProcessMonitor::RecordReport(wire::ProcessReport report, Time now) {
  // A report from a later control state may rely on entries that this coordinator lacks.
  if (!state_.ContainsPosition(report.position())) return;
  const bool is_coordinator = report.role() == wire::ROLE_COORDINATOR;
  if (!is_coordinator && report.incarnation() != GetIncarnation(report.role(), report.id())) return;

  Process& process = processes_[{report.role(), report.id()}];
  const wire::ProcessReport& previous = process.report;
  if (previous.incarnation() != report.incarnation()) {
    process = {.progress_time = now,
               .apply_time = now,
               .checkpoint_time = now,
               .lag_allowance_bytes = GetLagBytes(report.applied_round()),
               .target_round = state_.cluster.closed_round()};
  } else if (report.report_number() <= previous.report_number()) {
    return;
  } else if (report.applied_round() > previous.applied_round() ||
             report.applied_part_count() > previous.applied_part_count()) {
    const uint64_t applied_bytes = state_.GetPlannedBytes(report.applied_round()) -
                                   state_.GetPlannedBytes(previous.applied_round());
    process.lag_allowance_bytes -=
        std::min(process.lag_allowance_bytes, applied_bytes / kCatchUpDivisor);
    process.progress_time = process.apply_time = now;
  }
  if (report.durable_round() > previous.durable_round() && !HasFullManifest(previous)) {
    process.checkpoint_time = now;
  }
  failure_detector_.RecordReport(report.role(), report.id());
  if (report.counters().empty()) {
    report.mutable_counters()->Swap(process.report.mutable_counters());
    report.mutable_table_usages()->Swap(process.report.mutable_table_usages());
  }
  process.report = std::move(report);
  process.report_time = now;
}

const ProcessMonitor::Process* ProcessMonitor::FindProcess(wire::Role role, uint32_t id) const {
  const auto entry = processes_.find({role, id});
  if (entry == processes_.end()) return nullptr;
  const bool is_current = role == wire::ROLE_COORDINATOR ||
                          entry->second.report.incarnation() == GetIncarnation(role, id);
  return is_current ? &entry->second : nullptr;
}

const wire::ProcessReport* ProcessMonitor::FindReport(wire::Role role, uint32_t id) const {
  const Process* process = FindProcess(role, id);
  return process != nullptr ? &process->report : nullptr;
}

bool ProcessMonitor::IsReporting(wire::Role role, uint32_t id, Time now) const {
  const Process* process = FindProcess(role, id);
  return process != nullptr && now - process->report_time <= options_.node_timeout;
}

bool ProcessMonitor::HasJustReported(NodeId node, Time now) const {
  const Process* process = FindProcess(wire::ROLE_NODE, node);
  return process != nullptr && now - process->report_time <= kMinPauseDuration;
}

void ProcessMonitor::RecordInboundProbe(NodeId node, uint64_t incarnation, bool is_answered,
                                        Time now) {
  if (incarnation != GetIncarnation(wire::ROLE_NODE, node)) return;
  InboundProbe& probe = inbound_probes_[node];
  if (is_answered || probe.incarnation != incarnation) probe = {.incarnation = incarnation};
  if (!is_answered && !probe.failure_time) probe.failure_time = now;
}

const ProcessMonitor::InboundProbe* ProcessMonitor::FindInboundProbe(NodeId node) const {
  const auto probe = inbound_probes_.find(node);
  const bool is_current = probe != inbound_probes_.end() &&
                          probe->second.incarnation == GetIncarnation(wire::ROLE_NODE, node);
  return is_current ? &probe->second : nullptr;
}

bool ProcessMonitor::NeedsInboundProbe(NodeId node) const {
  if (state_.nodes.at(node).state() != wire::NODE_STATE_JOINING) return false;
  const InboundProbe* probe = FindInboundProbe(node);
  return probe == nullptr || probe->failure_time.has_value();
}

bool ProcessMonitor::HasClosedPort(NodeId node) const {
  const InboundProbe* probe = FindInboundProbe(node);
  const Process* process = FindProcess(wire::ROLE_NODE, node);
  return probe != nullptr && process != nullptr && !state_.IsDown(node) &&
         process->report_time > probe->failure_time.value_or(Time::max());
}

bool ProcessMonitor::IsStalledSince(Time time, Duration min_duration) const {
  return last_detection_time_ - std::max(time, start_time_) >
         std::max(kStallTimeouts * failure_detector_.GetNodeTimeout(), min_duration);
}

void ProcessMonitor::RestartIdleTimeouts(Process& process, Time now) const {
  const wire::ProcessReport& report = process.report;
  if (report.applied_round() >= state_.cluster.closed_round()) process.progress_time = now;
  if (report.applied_round() >= state_.cluster.planned_round()) process.apply_time = now;
  if (!HasFullDisk(report) ||
      (report.durable_round() >= report.applied_round() && !HasFullManifest(report))) {
    process.checkpoint_time = now;
  }
}

NodeStall ProcessMonitor::GetStall(NodeId node) const {
  if (restarts_.NeedsReplacement(node) && !state_.IsDown(node)) return NodeStall::kRestarts;
  const Process* process = FindProcess(wire::ROLE_NODE, node);
  if (process == nullptr || state_.IsDown(node)) return NodeStall::kNone;
  if (IsStalledSince(process->apply_time)) return NodeStall::kRounds;
  return IsStalledSince(process->checkpoint_time) ? NodeStall::kCheckpoints : NodeStall::kNone;
}

bool ProcessMonitor::NeedsReplacement(NodeId node) const {
  if (restarts_.NeedsReplacement(node)) return true;
  const Process* process = FindProcess(wire::ROLE_NODE, node);
  return process != nullptr && !state_.IsDown(node) &&
         IsStalledSince(std::min(process->progress_time, process->checkpoint_time),
                        options_.repair_delay);
}

uint64_t ProcessMonitor::GetIncarnation(wire::Role role, uint32_t id) const {
  constexpr uint64_t kUnregistered = std::numeric_limits<uint64_t>::max();
  if (role == wire::ROLE_NODE) {
    const wire::NodeRecord* node = state_.FindNode(id);
    return node != nullptr ? node->incarnation() : kUnregistered;
  }
  const auto gateway = state_.gateways.find(id);
  return gateway != state_.gateways.end() ? gateway->second.incarnation() : kUnregistered;
}

uint64_t ProcessMonitor::GetAppliedRound(NodeId node) const {
  const wire::ProcessReport* report = FindReport(wire::ROLE_NODE, node);
  return report != nullptr ? report->applied_round() : 0;
}

uint64_t ProcessMonitor::GetDeliveredRound(NodeId node) const {
  const wire::DeliveredRounds delivered = GetDeliveredRounds(node);
  uint64_t round = delivered.round();
  for (const wire::StreamFloor& floor : delivered.stream_floors()) {
    round = std::min(round, floor.round());
  }
  return round;
}

wire::DeliveredRounds ProcessMonitor::GetDeliveredRounds(NodeId node) const {
  wire::DeliveredRounds delivered;
  const wire::ProcessReport* report = FindReport(wire::ROLE_NODE, node);
  if (report == nullptr) return delivered;
  delivered.set_round(report->answered_round());
  *delivered.mutable_stream_floors() = report->stream_floors();
  for (const wire::BlockedQueries& queries : report->blocked_queries()) {
    wire::StreamFloor& floor = *delivered.add_stream_floors();
    floor.set_stream_id(queries.stream_id());
    floor.set_round(queries.watermark_round());
  }
  return delivered;
}

uint64_t ProcessMonitor::GetLagBytes(uint64_t applied_round) const {
  return state_.cluster.planned_bytes() - state_.GetPlannedBytes(applied_round);
}

uint64_t ProcessMonitor::GetRoundBytes() const {
  return ComputeRoundBytes(state_, options_.round_bytes_per_node);
}

uint64_t ProcessMonitor::GetLagLimit() const { return kMaxLagRounds * GetRoundBytes(); }

uint64_t ProcessMonitor::ComputeClosedRound() const {
  const auto get_applied_round = [this](NodeId node) -> uint64_t {
    return state_.IsUp(node) ? GetAppliedRound(node) : 0;
  };
  std::optional<uint64_t> lowest_round;
  uint64_t closed_round = 0;
  for (const auto& [node, record] : state_.nodes) {
    if (!state_.IsUp(node)) continue;
    const uint64_t applied_round = GetAppliedRound(node);
    lowest_round = std::min(lowest_round.value_or(applied_round), applied_round);
    closed_round = std::max(closed_round, applied_round);
  }
  if (!lowest_round || options_.awaits_all_nodes) return lowest_round.value_or(0);

  // The scan ends at the first shard that keeps the next round open, and resumes there. It thus
  // passes all shards about twice per closed round, however many entries are built.
  const Directory& directory = *state_.directory;
  for (size_t count = 0; count < directory.size(); ++count, ++open_shard_index_) {
    open_shard_index_ %= directory.size();
    const wire::Shard& shard = directory.GetShard(open_shard_index_);
    uint64_t shard_round = shard.has_query_node() ? 0 : closed_round;
    for (const wire::Replica& replica : shard.replicas()) {
      if (IsComplete(replica))
        shard_round = std::max(shard_round, get_applied_round(replica.node()));
    }
    closed_round = std::min(closed_round, shard_round);
    if (closed_round <= state_.cluster.closed_round()) break;
  }
  return closed_round;
}

bool ProcessMonitor::IsFullWithoutReplicas(const wire::ProcessReport& report) const {
  if (!report.is_disk_space_low() || state_.directory->HasReplicas(report.id())) return false;
  // Without tables no node has replicas, and the creation of one needs nodes that are up.
  return !state_.IsActiveAndNotDown(report.id()) ||
         (report.reserve_usage().writable_bytes() == 0 && !state_.tables.empty());
}

bool ProcessMonitor::IsStalledWithoutReplicas(NodeId node) const {
  return !state_.IsUp(node) && !state_.directory->HasReplicas(node) &&
         IsStalledSince(processes_.at({wire::ROLE_NODE, node}).progress_time);
}

bool ProcessMonitor::IsLoopingWithoutReplicas(NodeId node) const {
  // Without tables no node has replicas, and the creation of one needs nodes that are up.
  return restarts_.NeedsReplacement(node) && !state_.directory->HasReplicas(node) &&
         !state_.tables.empty();
}

uint64_t ProcessMonitor::ComputeDurableRound() const {
  uint64_t durable_round = state_.cluster.planned_round();
  for (const auto& [node, record] : state_.nodes) {
    if (state_.IsDown(node)) {
      // Its reports do not count. One could overtake its registration, which would then look like
      // that of an outdated disk.
      if (NeedsLogWhileDown(state_, node)) return state_.cluster.durable_round();
      continue;
    }
    if (!state_.IsUp(node) && IsLoopingWithoutReplicas(node)) continue;
    const wire::ProcessReport* report = FindReport(wire::ROLE_NODE, node);
    if (report == nullptr) {
      durable_round = 0;
    } else if (IsStalledWithoutReplicas(node)) {
      continue;
    } else if (!state_.IsUp(node) && IsFullWithoutReplicas(*report)) {
      // It may never write a checkpoint, and a restart without one loses no replica. It must still
      // find the rounds that it has not applied.
      durable_round = std::min(durable_round, report->applied_round());
    } else {
      durable_round = std::min(durable_round, report->durable_round());
    }
  }
  return KeepsLogForFormerDirectory(state_, durable_round) ? state_.cluster.durable_round()
                                                           : durable_round;
}

wire::RecordProgress ProcessMonitor::ComputeProgress() const {
  wire::RecordProgress progress;
  progress.set_closed_round(std::max(state_.cluster.closed_round(), ComputeClosedRound()));
  progress.set_durable_round(ComputeDurableRound());
  uint64_t applied_query_round = state_.cluster.planned_round();
  for (const auto& [node, record] : state_.nodes) {
    if (record.state() == wire::NODE_STATE_DOWN) continue;
    applied_query_round =
        std::min(applied_query_round, std::max(GetAppliedRound(node), record.registered_round()));
  }
  progress.set_applied_query_round(applied_query_round);
  progress.set_result_retention(options_.result_retention.count());
  progress.set_history_retention(options_.history_retention.count());
  progress.set_max_data_fragment_count(options_.max_data_fragment_count);
  progress.set_min_fragment_bytes(options_.min_fragment_bytes);
  progress.set_state_limit_bytes(view_limit_bytes_);
  progress.set_coordinator_limit_bytes(control_state_limit_bytes_);
  progress.mutable_starved_nodes()->Assign(starvation_.starved_nodes().begin(),
                                           starvation_.starved_nodes().end());

  if (const auto& nodes = state_.cluster.query_handover().nodes(); !nodes.empty()) {
    progress.set_handover_delivered_round(std::ranges::min(
        nodes | std::views::transform([this](NodeId node) { return GetDeliveredRound(node); })));
  }

  uint64_t answered_round = state_.cluster.planned_round();
  std::map<uint64_t, uint64_t> watermark_rounds;
  for (const auto& [node, record] : state_.nodes) {
    if (!state_.IsUp(node)) continue;
    const wire::ProcessReport* report = FindReport(wire::ROLE_NODE, node);
    answered_round = std::min(answered_round, report != nullptr ? report->answered_round() : 0);
    if (report == nullptr) continue;
    for (const wire::StreamFloor& floor : report->stream_floors()) {
      uint64_t& round =
          watermark_rounds.try_emplace(floor.stream_id(), floor.round()).first->second;
      round = std::min(round, floor.round());
    }
    for (const wire::BlockedQueries& queries : report->blocked_queries()) {
      if (progress.blocked_queries_size() < kMaxBlockedIntervals) {
        *progress.add_blocked_queries() = queries;
      } else {
        answered_round = std::min(answered_round, queries.watermark_round());
      }
    }
  }
  progress.set_answered_round(answered_round);
  for (const auto& [stream_id, round] : watermark_rounds) {
    if (round >= answered_round) continue;
    wire::StreamFloor* floor = progress.add_stream_floors();
    floor->set_stream_id(stream_id);
    floor->set_round(round);
  }
  return progress;
}

uint64_t ProcessMonitor::FindLeadingRound(uint64_t closed_round) const {
  if (state_.cluster.group_size() == 0 || options_.awaits_all_nodes) return closed_round;
  std::vector<uint64_t> rounds;
  for (const NodeId node : std::views::keys(state_.nodes)) {
    if (state_.IsUp(node)) rounds.push_back(GetAppliedRound(node));
  }
  if (rounds.empty()) return closed_round;
  const auto leading = rounds.begin() + std::ssize(rounds) / kTrailingNodeDivisor;
  std::ranges::nth_element(rounds, leading);
  return std::max(*leading, closed_round);
}

bool ProcessMonitor::CanPlanRound(uint64_t closed_round, Time now) const {
  const wire::ClusterRecord& cluster = state_.cluster;
  const uint64_t lag_limit = GetLagLimit();
  // A group that trails pays the latency of each round, so it can catch up only with full ones.
  if (cluster.planned_round() >= closed_round + options_.round_window &&
      (cluster.committed_bytes() - cluster.planned_bytes() < GetRoundBytes() ||
       GetLagBytes(closed_round) > lag_limit ||
       cluster.planned_round() >= FindLeadingRound(closed_round) + options_.round_window)) {
    return false;
  }
  return std::ranges::none_of(state_.nodes, [&](const auto& entry) {
    const Process* process = FindProcess(wire::ROLE_NODE, entry.first);
    if (process == nullptr || state_.IsDown(entry.first)) return false;
    if (!state_.IsUp(entry.first) && now - process->progress_time > options_.node_timeout) {
      return false;
    }
    return GetLagBytes(process->report.applied_round()) > lag_limit + process->lag_allowance_bytes;
  });
}

wire::NodeState ProcessMonitor::ChooseNodeState(NodeId node, uint64_t lag_limit, Time now) {
  if (IsSilentBeyondTimeout(node, lag_limit) && HasAvailableReplicas(node)) {
    return wire::NODE_STATE_JOINING;
  }
  if (FindProcess(wire::ROLE_NODE, node) == nullptr) return state_.nodes.at(node).state();
  Process& process = processes_.at({wire::ROLE_NODE, node});
  RestartIdleTimeouts(process, now);
  // A node with the last copy of some keys may still serve them from memory, until it stalls.
  if (GetDiskFault(node) != wire::DISK_FAULT_NONE &&
      (!state_.IsUp(node) || HasAvailableReplicas(node))) {
    return wire::NODE_STATE_DOWN;
  }
  if (IsPausedTooLong(node) && HasAvailableReplicas(node)) return wire::NODE_STATE_JOINING;
  const uint64_t applied_round = process.report.applied_round();
  const int timeout_count = state_.IsStarved(node) ? kStarvedStallTimeouts : 0;
  if (IsStalledSince(process.progress_time, timeout_count * options_.node_timeout)) {
    process.target_round = state_.cluster.closed_round();
    process.lag_allowance_bytes = GetLagBytes(applied_round);
    return wire::NODE_STATE_JOINING;
  }
  // Without replicas it holds no queries, and a new table may need it.
  if (!state_.directory->HasReplicas(node)) excluded_nodes_.erase(node);
  if (excluded_nodes_.contains(node) || IsFullWithoutReplicas(process.report) ||
      IsLoopingWithoutReplicas(node) || NeedsInboundProbe(node)) {
    return wire::NODE_STATE_JOINING;
  }
  // A node that is up gets new replicas without a backfill, so a restart must not reset it.
  const bool has_caught_up = process.report.has_checkpoint() &&
                             process.report.durable_round() >= state_.cluster.durable_round() &&
                             applied_round >= process.target_round &&
                             GetLagBytes(applied_round) <= lag_limit;
  return has_caught_up ? wire::NODE_STATE_UP : state_.nodes.at(node).state();
}

// Rounds are short while the cluster keeps up, so a lag of a few of them then means nothing.
uint64_t ProcessMonitor::FindDueRound() const {
  const uint64_t backlog_bytes =
      state_.cluster.committed_bytes() - state_.GetPlannedBytes(GetAdmissionLimits().slowest_round);
  const uint64_t planned_round = state_.cluster.planned_round();
  return backlog_bytes > kToleratedLagRounds * GetRoundBytes()
             ? planned_round - std::min(planned_round, kToleratedLagRounds)
             : 0;
}

void ProcessMonitor::SummarizeReports(Time now) {
  std::vector<const wire::ProcessReport*> reports;
  uint64_t memory_bytes = options_.process.memory_bytes;
  result_deadline_ = {};
  for (const auto& [node, record] : state_.nodes) {
    const wire::ProcessReport* report = FindReport(wire::ROLE_NODE, node);
    if (report == nullptr || state_.IsDown(node)) continue;
    reports.push_back(report);
    memory_bytes = std::min(memory_bytes, record.process().memory_bytes());
    result_deadline_ = std::max(result_deadline_, Duration(report->result_deadline()));
  }
  for (const wire::GatewayRecord& gateway : std::views::values(state_.gateways)) {
    if (gateway.is_up()) memory_bytes = std::min(memory_bytes, gateway.process().memory_bytes());
  }
  slow_disks_.Update(reports);
  starvation_.Update(reports, GetRoundBytes(), now);
  slow_cpus_.Update(reports, FindDueRound());
  const auto compute_limit = [&](uint64_t bytes) {
    return options_.control_state_limit_bytes > 0
               ? options_.control_state_limit_bytes
               : std::max(bytes / kControlStateDivisor, kMinControlStateBytes);
  };
  view_limit_bytes_ = compute_limit(memory_bytes);
  // A standby must be able to hold the state too.
  uint64_t coordinator_bytes = options_.process.memory_bytes;
  for (const auto& [key, process] : processes_) {
    if (key.first != wire::ROLE_COORDINATOR) continue;
    coordinator_bytes = std::min(coordinator_bytes, process.report.process().memory_bytes());
  }
  control_state_limit_bytes_ = compute_limit(coordinator_bytes);
  SelectExcludedNodes(reports);
}

void ProcessMonitor::SelectExcludedNodes(const std::vector<const wire::ProcessReport*>& reports) {
  uint64_t healthy_answered_round = state_.cluster.planned_round();
  for (const wire::ProcessReport* report : reports) {
    if (!state_.IsUp(report->id()) || GetDiskCapacity(report->id()) < 1) continue;
    healthy_answered_round = std::min(healthy_answered_round, report->answered_round());
  }
  const std::set<NodeId> previous_nodes = std::exchange(excluded_nodes_, {});
  // These come first, because a slow replica answers sooner than a stalled one.
  for (const wire::ProcessReport* report : reports) {
    if (NeedsFullDiskExclusion(*report, previous_nodes.contains(report->id()))) {
      excluded_nodes_.insert(report->id());
    }
  }
  for (const wire::ProcessReport* report : reports) {
    if (GetDiskCapacity(report->id()) < 1 && IsDelayingResults(*report, healthy_answered_round) &&
        HasAvailableReplicas(report->id())) {
      excluded_nodes_.insert(report->id());
    }
  }
}

bool ProcessMonitor::NeedsFullDiskExclusion(const wire::ProcessReport& report,
                                            bool was_excluded) const {
  if (!HasFullDisk(report)) return false;
  // The exclusion outlasts the stall, which the next large batch would cause again.
  if (state_.subscribed_sequences.empty() && !was_excluded) return false;
  // A single stream that fills the outbox waits only for its own reader.
  const bool is_stalled =
      report.result_stall() == wire::RESULT_STALL_WRITE ||
      (report.result_stall() == wire::RESULT_STALL_OUTBOX && HasMultipleWaitingStreams(state_));
  if (!is_stalled && !was_excluded) return false;
  // Queries do not move to another full disk, nor back to a node that is still stalled.
  return HasAvailableReplicas(report.id(), [&](const wire::Replica& replica) {
    const wire::ProcessReport* other = FindReport(wire::ROLE_NODE, replica.node());
    const bool has_space = other != nullptr && !HasFullDisk(*other);
    return !replica.is_damaged() && (has_space || (was_excluded && is_stalled));
  });
}

bool ProcessMonitor::IsDelayingResults(const wire::ProcessReport& report,
                                       uint64_t healthy_answered_round) const {
  if (!state_.IsUp(report.id())) return report.answered_round() < healthy_answered_round;
  if (state_.subscribed_sequences.empty()) return false;
  const wire::BatchRecord& oldest = state_.batches.at(*state_.subscribed_sequences.begin());
  const uint64_t planned_round = state_.cluster.planned_round();
  return Duration(state_.cluster.time() - oldest.commit_time()) > result_deadline_ &&
         2 * (planned_round - report.answered_round()) >
             3 * (planned_round - healthy_answered_round);
}

double ProcessMonitor::GetCpuCapacity(NodeId node) const {
  return std::min(slow_cpus_.GetCapacity(node), starvation_.GetCapacity(node));
}

bool ProcessMonitor::ShedsQueries(NodeId node) const {
  return GetDiskCapacity(node) < 1 || starvation_.IsOverloaded(node);
}

wire::DiskFault ProcessMonitor::GetDiskFault(NodeId node) const {
  const wire::ProcessReport* report = FindReport(wire::ROLE_NODE, node);
  return report != nullptr ? report->disk_fault() : wire::DISK_FAULT_NONE;
}

bool ProcessMonitor::IsSilentBeyondTimeout(NodeId node, uint64_t lag_limit) const {
  if (!state_.IsStarved(node) ||
      failure_detector_.GetTimeSinceReport(node) <= options_.node_timeout) {
    return false;
  }
  const wire::ProcessReport* report = FindReport(wire::ROLE_NODE, node);
  return state_.subscribed_sequences.empty() || report == nullptr ||
         GetLagBytes(report->applied_round()) > lag_limit;
}

bool ProcessMonitor::IsPausedTooLong(NodeId node) const {
  const Duration silence = failure_detector_.GetTimeSinceReport(node);
  if (silence <= kMinPauseDuration) return false;
  if (!state_.IsUp(node)) return true;
  if (state_.subscribed_sequences.empty()) return false;
  // Repeating the queries takes about as long as results took before the pause. Waiting for that
  // long first costs at most twice as much as the better choice.
  const wire::BatchRecord& oldest = state_.batches.at(*state_.subscribed_sequences.begin());
  const Duration age(state_.cluster.time() - oldest.commit_time());
  return silence > std::min(age - silence, result_deadline_);
}

bool ProcessMonitor::HasAvailableReplicas(
    NodeId node, const std::function<bool(const wire::Replica&)>& is_eligible) const {
  // Nodes that pause together pass kMinPauseDuration up to a report interval apart.
  const auto is_substitute = [&](const wire::Replica& replica) {
    return replica.node() != node && IsComplete(replica) && state_.IsUp(replica.node()) &&
           !excluded_nodes_.contains(replica.node()) &&
           GetDiskFault(replica.node()) == wire::DISK_FAULT_NONE &&
           failure_detector_.GetTimeSinceReport(replica.node()) <= kMinPauseDuration / 2 &&
           (!is_eligible || is_eligible(replica));
  };
  return std::ranges::all_of(state_.directory->shards(), [&](const auto& shard) {
    return FindReplica(*shard, node) == nullptr ||
           std::ranges::any_of(shard->replicas(), is_substitute);
  });
}

AdmissionLimits ProcessMonitor::GetAdmissionLimits() const {
  uint64_t slowest_round = state_.cluster.planned_round();
  std::vector<SustainableRate> rates;
  for (const auto& [node, record] : state_.nodes) {
    if (record.state() != wire::NODE_STATE_UP) continue;
    const wire::ProcessReport* report = FindReport(wire::ROLE_NODE, node);
    slowest_round = std::min(slowest_round, report != nullptr ? report->applied_round() : 0);
    if (report == nullptr || report->usage().sustainable_bytes_per_second() == 0) continue;
    rates.push_back({node, static_cast<double>(report->usage().sustainable_bytes_per_second())});
  }
  return {.round_bytes = GetRoundBytes(),
          .control_state_bytes = control_state_limit_bytes_,
          .view_bytes = view_limit_bytes_,
          .slowest_round = slowest_round,
          .result_deadline = result_deadline_,
          .insert_limit_bytes = ComputeInsertLimit(state_, *this),
          .sustainable_rates = std::move(rates)};
}

std::vector<wire::Command> ProcessMonitor::DetectStateChanges(Time now) {
  if (now >= next_summary_time_) {
    SummarizeReports(now);
    next_summary_time_ = now + kSummaryInterval;
  }
  if (now - std::exchange(last_detection_time_, now) > options_.node_timeout / 2) start_time_ = now;
  const FailureDetector::Failures failures = failure_detector_.DetectFailures(now);
  const uint64_t lag_limit = GetLagLimit();
  std::vector<wire::Command> commands;
  for (const auto& [node, record] : state_.nodes) {
    if (record.state() == wire::NODE_STATE_DOWN) continue;
    const wire::NodeState new_state = std::ranges::binary_search(failures.nodes, node)
                                          ? wire::NODE_STATE_DOWN
                                          : ChooseNodeState(node, lag_limit, now);
    if (new_state == record.state()) continue;
    wire::SetNodeState* command = commands.emplace_back().mutable_set_node_state();
    command->set_node(node);
    command->set_incarnation(record.incarnation());
    command->set_state(new_state);
    if (state_.IsUp(node)) *command->mutable_delivered() = GetDeliveredRounds(node);
  }
  // This comes last: a node must stay joining in an entry whose durable round has ignored it.
  for (const NodeId node : std::views::keys(state_.nodes)) {
    restarts_.Update(node, FindReport(wire::ROLE_NODE, node),
                     std::max(options_.repair_delay, kStallTimeouts * options_.node_timeout), now);
  }
  for (const uint32_t id : failures.gateways) {
    wire::ExpireGateway* command = commands.emplace_back().mutable_expire_gateway();
    command->set_gateway(id);
    command->set_incarnation(state_.gateways.at(id).incarnation());
  }
  return commands;
}

}  // namespace buftree
