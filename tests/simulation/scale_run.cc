#include "simulation/scale_run.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/data_scale.h"
#include "control/control_client.h"
#include "control/transitions.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Role = SimulatedCluster::Role;

constexpr Duration kSetupTimeout = seconds(120);
constexpr uint64_t kTrickleBytesPerNode = kMiB / 2;
constexpr uint64_t kTrickleBatchCount = 200;

uint32_t GetGroupSize(const ScaleRunOptions& options) {
  return options.group_size.value_or(
      static_cast<uint32_t>(std::ceil(std::sqrt(options.node_count))));
}

uint32_t CountClients(const ScaleRunOptions& options) {
  return std::max(options.node_count / options.nodes_per_client, 1U);
}

// One more gateway, whose id is this count, uploads the burst.
uint32_t CountClientGateways(const ScaleRunOptions& options) {
  return std::max(options.node_count / options.nodes_per_gateway, 1U);
}

ClusterShape MakeShape(const ScaleRunOptions& options) {
  const size_t scale = options.cost_model.data_scale;
  ClusterShape shape{
      .node_count = options.node_count,
      .host_count = std::max(options.node_count / options.nodes_per_host, 2U),
      .consecutive_node_count = options.has_consecutive_ids ? options.nodes_per_host : 1,
      .gateway_count = CountClientGateways(options) + 1,
      .node_memory_bytes = options.node_memory_bytes,
      .gateway_memory_bytes = 256 * kMiB,
      .cost_model = options.cost_model};
  shape.cost_model->steal_seed = options.seed * shape.host_count;
  shape.coordinator.group_size = GetGroupSize(options);
  shape.coordinator.round_bytes_per_node /= scale;
  shape.coordinator.min_move_bytes /= scale;
  shape.coordinator.cooling_bytes_per_node /= scale;
  shape.tree.result_deadline = options.result_deadline;
  return shape;
}

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Returns 0 if `divisor` is 0.
template <typename Dividend, typename Divisor>
double Divide(Dividend dividend, Divisor divisor) {
  return divisor == 0 ? 0 : static_cast<double>(dividend) / static_cast<double>(divisor);
}

double GetQuantileSeconds(std::vector<Duration> times, double fraction) {
  if (times.empty()) return 0;
  std::ranges::sort(times);
  return ToSeconds(times[std::lround(fraction * static_cast<double>(times.size() - 1))]);
}

double ComputeCrossGroupShardFraction(const ControlState& state) {
  const auto is_cross_group = [&](const auto& shard) {
    return !std::ranges::all_of(shard->replicas(), [&](const wire::Replica& replica) {
      return state.GetGroup(shard->replicas(0).node()).Contains(replica.node());
    });
  };
  // No process pays for this scan.
  const WorkCounts counts = thread_work_counts;
  const auto count = std::ranges::count_if(state.directory->shards(), is_cross_group);
  thread_work_counts = counts;
  return Divide(count, state.directory->size());
}

}  // namespace

ScaleRun::ScaleRun(const ScaleRunOptions& options)
    : options_(options),
      cluster_(std::make_unique<SimulatedCluster>(options.seed, MakeShape(options))),
      clients_(*cluster_, CountClients(options), CountClientGateways(options),
               ScaleKeys(options.seed, CountClients(options), options.shares_merchants)) {
  cluster_->store().SetObserver([this](const std::string& entry) { ApplyLogEntry(entry); });
  const auto are_all_up = [&] {
    return std::ranges::all_of(std::views::iota(0U, options.node_count),
                               [&](NodeId node) { return state_.IsUp(node); });
  };
  const bool has_started = RunUntil(are_all_up, kSetupTimeout);
  BUFTREE_CHECK(has_started);
  // Lets the coordinator receive every node's counters before it places the table.
  cluster_->simulator().RunFor(seconds(1));
  FillFloodTable();
  const bool has_applied_batch = RunUntil(
      [&] { return HasClosedRoundsUpTo(state_.cluster.committed_bytes()); }, kSetupTimeout);
  BUFTREE_CHECK(has_applied_batch);
  cluster_->simulator().RunFor(milliseconds(500));
  clients_.StartStatusPolling(milliseconds(std::max(500U, 2 * options.node_count)));
  cluster_->cost_model()->StartCharging();
}

// The clients' tasks end with their gateways.
ScaleRun::~ScaleRun() { cluster_.reset(); }

void ScaleRun::FillFloodTable() {
  clients_.CreateTable(ScaleClients::kFloodTable);
  if (options_.table_start == TableStart::kTrickle) {
    const uint64_t record_count =
        kTrickleBytesPerNode * options_.node_count / ScaleClients::GetRecordBytes();
    clients_.InsertSerially(record_count, record_count / kTrickleBatchCount,
                            /*is_in_key_order=*/false);
  } else if (options_.table_start == TableStart::kKeyOrder) {
    clients_.InsertSerially(options_.sorted_records_per_node * options_.node_count,
                            options_.load_batch_size, /*is_in_key_order=*/true);
  }
  const size_t shard_count = state_.directory->size();
  clients_.InsertFirstBatches(options_.load_batch_size, [&] {
    return options_.table_start != TableStart::kUneven || state_.directory->size() > shard_count;
  });
}

void ScaleRun::StartFlood() {
  clients_.StartFlood(options_.flood_operations_per_node_second * options_.node_count,
                      options_.flood_batch_size, options_.hot_fraction);
}

ScaleReport ScaleRun::RunLoadDrain(Duration timeout) {
  clients_.StopLoad();
  StartPhase();
  return FinishPhase(
      RunUntil([&] { return HasClosedRoundsUpTo(state_.cluster.committed_bytes()); }, timeout));
}

ScaleReport ScaleRun::RunFor(Duration duration) {
  StartPhase();
  cluster_->simulator().RunFor(duration);
  return FinishPhase();
}

ScaleReport ScaleRun::RunBurst(Duration timeout) {
  const uint32_t gateway_id = CountClientGateways(options_);
  cluster_->cost_model()->SetExemptProcess(
      cluster_->GetProcess(Role::kGateway, gateway_id).address);
  StartPhase();
  const uint64_t record_count = options_.burst_records_per_node * options_.node_count;
  clients_.StartBurst(gateway_id, record_count, options_.burst_target);
  const bool is_committed = RunUntil(
      [&] { return log_counts_.max_batch_operation_count >= ScaleDataBytes(record_count); },
      timeout);
  cluster_->cost_model()->SetExemptProcess("");
  if (!is_committed) return FinishPhase(false);

  // Takeovers and false verdicts during the upload count too.
  const LogCounts upload_counts = log_counts_;
  StartPhase();
  log_counts_.takeover_count = upload_counts.takeover_count;
  log_counts_.false_down_count = upload_counts.false_down_count;
  const uint64_t committed_bytes = state_.cluster.committed_bytes();
  return FinishPhase(RunUntil([&] { return HasClosedRoundsUpTo(committed_bytes); }, timeout));
}

ScaleReport ScaleRun::RunPause(PauseTarget target, Duration pause, Duration recovery) {
  NodeId node = options_.node_count / 2;
  const std::vector<NodeId> aggregators = GetAggregators(state_, node);
  if (target == PauseTarget::kAggregator && !aggregators.empty()) {
    node = aggregators.front();
  } else {
    while (std::ranges::contains(GetAggregators(state_, node), node)) ++node;
  }
  SimulatedCluster::Process& process =
      target == PauseTarget::kCoordinator
          ? cluster_->GetProcess(Role::kCoordinator, state_.cluster.active_coordinator())
          : cluster_->GetProcess(Role::kNode, node % options_.node_count);
  StartPhase();
  process.runtime->Pause();
  cluster_->simulator().RunFor(pause);
  process.runtime->Resume();
  cluster_->simulator().RunFor(recovery);
  return FinishPhase();
}

ScaleReport ScaleRun::RunHostRestart(Duration outage, Duration recovery) {
  StartPhase();
  for (const auto& process : cluster_->processes()) {
    if (process->role != Role::kNode || process->host != cluster_->shape().host_count - 1) continue;
    cluster_->KillProcess(*process);
    killed_nodes_.insert(process->id);
  }
  cluster_->simulator().RunFor(outage);
  for (const NodeId node : killed_nodes_) {
    cluster_->StartProcess(cluster_->GetProcess(Role::kNode, node));
  }
  cluster_->simulator().RunFor(recovery);
  killed_nodes_.clear();
  return FinishPhase();
}

ScaleExportReport ScaleRun::RunExport(size_t thread_count, Duration timeout) {
  clients_.StopFlood();
  RunLoadDrain(timeout);
  cluster_->simulator().RunFor(2 * options_.result_deadline);
  return RunScaleExport(*cluster_, ScaleClients::kFloodTable, CountClientGateways(options_),
                        thread_count, timeout);
}

void ScaleRun::ApplyLogEntry(const std::string& entry) {
  // This runs inside the coordinator, which must not pay for it.
  const WorkCounts coordinator_counts = thread_work_counts;
  const uint64_t closed_round = state_.cluster.closed_round();
  const auto starved_nodes = state_.cluster.starved_nodes();
  const bool is_applied = ApplyEntry(state_, entry).ok();
  thread_work_counts = coordinator_counts;
  wire::ControlEntry parsed;
  const bool is_parsed = parsed.ParseFromString(entry);
  BUFTREE_CHECK(is_applied && is_parsed);

  ++log_counts_.entry_count;
  if (!std::ranges::equal(starved_nodes, state_.cluster.starved_nodes())) {
    ++log_counts_.starvation_change_count;
  }
  for (const wire::Command& command : parsed.commands()) {
    if (command.has_start_term()) ++log_counts_.takeover_count;
    const wire::CommitBatch& commit = command.client_request().commit_batch();
    log_counts_.new_segment_count += commit.segments_size();
    log_counts_.max_batch_operation_count =
        std::max(log_counts_.max_batch_operation_count, commit.operation_count());
    if (command.has_change_layout()) ++log_counts_.layout_change_count;
    if (command.has_complete_backfill()) ++log_counts_.move_count;
    if (command.has_set_node_state() && command.set_node_state().state() == wire::NODE_STATE_DOWN &&
        !killed_nodes_.contains(command.set_node_state().node())) {
      ++log_counts_.false_down_count;
    }
  }
  if (state_.cluster.closed_round() == closed_round) return;
  log_counts_.closed_round_count += state_.cluster.closed_round() - closed_round;
  log_counts_.longest_round_gap =
      std::max(log_counts_.longest_round_gap, GetTime() - last_close_time_);
  last_close_time_ = GetTime();
}

void ScaleRun::StartPhase() {
  phase_start_time_ = last_close_time_ = GetTime();
  start_busy_times_ = cluster_->cost_model()->GetBusyTimes();
  log_counts_ = {};
  cluster_->cost_model()->TakeUsage();
  clients_.TakeStatistics();
}

bool ScaleRun::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  for (const Time deadline = GetTime() + timeout; !is_done() && GetTime() < deadline;) {
    cluster_->simulator().RunFor(milliseconds(10));
  }
  return is_done();
}

bool ScaleRun::HasClosedRoundsUpTo(uint64_t committed_bytes) const {
  return state_.GetPlannedBytes(state_.cluster.closed_round()) >= committed_bytes;
}

ScaleReport ScaleRun::FinishPhase(bool is_finished) {
  const ScaleClients::Statistics clients = clients_.TakeStatistics();
  ScaleReport report{
      .is_finished = is_finished,
      .seconds = ToSeconds(GetTime() - phase_start_time_),
      .closed_round_count = log_counts_.closed_round_count,
      .longest_round_gap_seconds =
          ToSeconds(std::max(log_counts_.longest_round_gap, GetTime() - last_close_time_)),
      .acknowledgement_p99_seconds = GetQuantileSeconds(clients.acknowledgement_times, 0.99),
      .acknowledgement_max_seconds = GetQuantileSeconds(clients.acknowledgement_times, 1),
      .result_p99_seconds = GetQuantileSeconds(clients.result_times, 0.99),
      .completed_batch_count = clients.result_times.size(),
      .failed_call_count = clients.failed_call_count,
      .mismatch_count = clients.mismatch_count,
      .cross_group_shard_fraction = ComputeCrossGroupShardFraction(state_),
      .takeover_count = log_counts_.takeover_count,
      .false_down_count = log_counts_.false_down_count,
      .starved_node_count = static_cast<uint64_t>(state_.cluster.starved_nodes_size()),
      .starvation_change_count = log_counts_.starvation_change_count,
      .move_count = log_counts_.move_count,
      .layout_change_count = log_counts_.layout_change_count,
      .entry_count = log_counts_.entry_count,
      .shard_count = state_.directory->size(),
      .batch_count = state_.batches.size(),
      .new_segment_count = log_counts_.new_segment_count,
  };
  const uint32_t group_size = GetGroupSize(options_);
  report.peer_floor = group_size == 0 ? options_.node_count - 1
                                      : group_size - 1 + (options_.node_count - 1) / group_size;
  const std::vector<Duration> busy_times = cluster_->cost_model()->GetBusyTimes();
  for (const auto [end_time, start_time] : std::views::zip(busy_times, start_busy_times_)) {
    const double utilization = Divide(ToSeconds(end_time - start_time), report.seconds);
    report.mean_utilization += Divide(utilization, busy_times.size());
    report.max_utilization = std::max(report.max_utilization, utilization);
  }
  AddUsage(report);
  return report;
}

void ScaleRun::AddUsage(ScaleReport& report) {
  const std::map<std::string, ProcessUsage> usage_by_process = cluster_->cost_model()->TakeUsage();
  const uint32_t node_count = options_.node_count;
  const double node_seconds = node_count * report.seconds;
  const uint64_t node_rounds = node_count * std::max<uint64_t>(report.closed_round_count, 1);
  ProcessUsage followers;
  uint64_t max_update_bytes = 0;
  uint64_t max_query_bytes = 0;
  for (const auto& process : cluster_->processes()) {
    const ProcessUsage& usage = usage_by_process.at(process->address);
    if (process->role == Role::kCoordinator) {
      report.busiest_coordinator_core_count =
          std::max(report.busiest_coordinator_core_count,
                   Divide(usage.cpu_nanoseconds / 1e9, report.seconds));
      continue;
    }
    std::ranges::transform(followers.work, usage.work, followers.work.begin(), std::plus());
    if (process->role != Role::kNode) continue;
    max_update_bytes = std::max(max_update_bytes, usage.GetCount(Work::kAppliedUpdateBytes));
    max_query_bytes = std::max(max_query_bytes, usage.GetCount(Work::kAppliedQueryBytes));
    report.node_core_count += Divide(usage.cpu_nanoseconds / 1e9, node_seconds);
    report.frames_per_node_second += Divide(usage.sent_frame_count, node_seconds);
    for (const auto& [method, count] : usage.call_counts_by_method) {
      report.calls_per_node_round[method] += Divide(count, node_rounds);
    }
    const uint64_t peer_count = std::ranges::count_if(
        usage.called_addresses, [](const std::string& peer) { return peer.starts_with("node"); });
    report.mean_peer_count += Divide(peer_count, node_count);
    report.max_peer_count = std::max(report.max_peer_count, peer_count);
  }

  const uint64_t replica_bytes = followers.GetCount(Work::kAppliedUpdateBytes);
  const uint64_t update_bytes = replica_bytes / state_.cluster.replication_factor();
  const uint64_t applied_bytes = update_bytes + followers.GetCount(Work::kAppliedQueryBytes);
  report.inserts_per_node_second = Divide(
      update_bytes * options_.cost_model.data_scale / ScaleClients::GetRecordBytes(), node_seconds);
  report.relayed_ratio =
      Divide(followers.GetCount(Work::kRelayedBytes), std::max<uint64_t>(applied_bytes, 1));
  report.decoded_ratio =
      Divide(followers.GetCount(Work::kDecodedBytes), std::max<uint64_t>(applied_bytes, 1));
  report.fullest_node_ratio = Divide(max_update_bytes * node_count, replica_bytes);
  report.most_queried_node_ratio =
      Divide(max_query_bytes * node_count, followers.GetCount(Work::kAppliedQueryBytes));
  report.parts_per_node_round = Divide(followers.GetCount(Work::kAppliedParts), node_rounds);
  const uint64_t follower_entries =
      (node_count + cluster_->shape().gateway_count) * report.entry_count;
  report.scanned_shards_per_entry =
      Divide(followers.GetCount(Work::kScannedShards), follower_entries);
  report.scanned_segments_per_entry =
      Divide(followers.GetCount(Work::kScannedSegments), follower_entries);
}

}  // namespace buftree
