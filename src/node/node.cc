#include "node/node.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <ranges>
#include <string_view>
#include <utility>

#include <spdlog/spdlog.h>

#include "control/control_client.h"
#include "control/control_replica.h"
#include "control/process_report.h"
#include "control/recovery_transitions.h"
#include "control/state_size.h"
#include "node/backfiller.h"
#include "node/backup_holder.h"
#include "node/copy_verifier.h"
#include "node/damage_repairer.h"
#include "node/disk_monitor.h"
#include "node/disk_speed_meter.h"
#include "node/dropped_tables.h"
#include "node/fence_writer.h"
#include "node/local_replica.h"
#include "node/loop_lag_meter.h"
#include "node/query_auditor.h"
#include "node/query_repeater.h"
#include "node/quota_file_system.h"
#include "node/range_measurer.h"
#include "node/range_server.h"
#include "node/replica_comparer.h"
#include "node/result_outbox.h"
#include "node/round_applier.h"
#include "node/segment_holder.h"
#include "node/set_aside_copies.h"
#include "node/table_purger.h"
#include "node/table_usage.h"
#include "node/update_share_meter.h"
#include "node/uplink.h"
#include "round/slice_server.h"

namespace buftree {
namespace {

constexpr Duration kRejectionDelay = std::chrono::seconds(2);
constexpr Duration kUnansweredWarningDelay = std::chrono::seconds(10);

// Omits the purposes without requests, because `status` has every counter of every node.
void AddIoVolumes(wire::ProcessReport& report, const IoVolumes& volumes,
                  std::string_view bytes_name, std::string_view count_name) {
  for (const auto& [purpose, volume] : std::views::zip(kIoPurposeNames, volumes)) {
    if (volume.request_count == 0) continue;
    AddCounter(report, std::format("{}_{}", purpose, bytes_name), volume.byte_count);
    AddCounter(report, std::format("{}_{}", purpose, count_name), volume.request_count);
  }
}

void AddPacingCounters(wire::ProcessReport& report, const PacingStatistics& pacing) {
  for (const auto& [name, limit] : {std::pair("merge_update_limit", pacing.merge_limit),
                                    std::pair("sweep_update_limit", pacing.sweep_limit)}) {
    if (limit) AddCounter(report, name, static_cast<uint64_t>(*limit));
  }
  AddCounter(report, "sweep_cycle_microseconds", pacing.cycle_duration.count());
  AddCounter(report, "swept_bytes", pacing.swept_bytes);
  AddCounter(report, "credit_wait_microseconds", pacing.credit_wait.count());
  AddCounter(report, "result_wait_microseconds", pacing.result_wait.count());
}

void AddFetchCounters(wire::ProcessReport& report, const std::string& prefix,
                      const FetchLatency& latency) {
  AddCounter(report, prefix + "_fetch_count", latency.fetch_count());
  AddCounter(report, prefix + "_fetch_microseconds", latency.total_duration().count());
}

// Returns the id of the cluster that the data directory belongs to, or 0 if no file names one.
Result<uint64_t> IdentifyCluster(const LocalReplica& local, const BackupFiles& backup_files,
                                 const SegmentLog& log) {
  uint64_t cluster_id = local.durable().has_version() ? local.durable().cluster_id()
                                                      : backup_files.stored().cluster_id;
  for (const SegmentOrigin& origin : log.GetRecoveredOrigins()) {
    if (cluster_id == 0) cluster_id = origin.cluster_id;
    if (origin.cluster_id == cluster_id) continue;
    return Status::Invalid(std::format(
        "the data directory has files of cluster {:016x} and log-* files of cluster {:016x}",
        cluster_id, origin.cluster_id));
  }
  return cluster_id;
}

// The parts of a node that exist before its data directory is recovered.
struct Links {
  Links(Runtime& runtime, Transport& transport, FileSystem& disk, const ProcessOptions& options)
      : file_system(disk),
        rpc(runtime, transport),
        control(rpc, wire::ROLE_NODE, options.id),
        client(rpc, control, options.coordinator_addresses) {}

  QuotaFileSystem file_system;
  Rpc rpc;
  ControlReplica control;
  ControlClient client;
};

class NodeProcess final : public Node {
 public:
  NodeProcess(std::unique_ptr<Links> links, FileSystem& file_system, NodeOptions options,
              std::unique_ptr<LocalReplica> local, std::unique_ptr<SegmentLog> log,
              ResultSpool spool, BackupFiles backup_files, uint64_t cluster_id)
      : links_(std::move(links)),
        rpc_(links_->rpc),
        state_(links_->control.state()),
        file_system_(file_system),
        file_system_bytes_(file_system.GetDiskSpace().ValueOr(DiskSpace()).capacity_bytes),
        options_(std::move(options.process)),
        read_meter_({options.tree.disk_bytes_per_second, options.tree.disk_requests_per_second}),
        write_meter_(read_meter_),
        nonce_(rpc_.runtime().GenerateRandom()),
        local_(std::move(local)),
        fence_(rpc_.runtime(), file_system, *local_),
        holder_(rpc_, *local_, fence_, std::move(log)),
        slice_server_(rpc_, links_->control,
                      [this](SegmentId id) { return holder_.ReadSegment(id); },
                      {options_.id, local_->memory().holder_pool_bytes,
                       local_->memory().relay_pool_bytes, local_->memory().credit_bytes}),
        spool_(std::move(spool)),
        repeater_(rpc_.runtime(), links_->client, *local_),
        throttle_(rpc_.runtime(), *local_, spool_, repeater_),
        auditor_(rpc_.runtime(), *local_, repeater_),
        applier_(rpc_, *local_, throttle_, auditor_),
        range_server_(rpc_, *local_, [this] { return applier_.CheckProgress(); }),
        range_measurer_(rpc_, *local_),
        backfiller_(rpc_, links_->client, *local_, applier_),
        verifier_(rpc_, *local_),
        comparer_(rpc_, *local_),
        damage_repairer_(rpc_.runtime(), links_->client, *local_, applier_, verifier_),
        set_aside_copies_(rpc_.runtime(), links_->client, *local_,
                          options.salvages_set_aside_copies),
        disk_monitor_(
            rpc_.runtime(), file_system, [this] { return CountDamage(); }, local_->changed()),
        outbox_(rpc_, *local_, spool_, throttle_, repeater_),
        backup_holder_(rpc_, links_->client, *local_, fence_, file_system, std::move(backup_files),
                       DescribeProcess(options_, rpc_.transport())),
        uplink_(rpc_, links_->control, links_->client, *local_,
                [this](wire::ProcessReport& report, bool includes_counters) {
                  BuildReport(report, includes_counters);
                }),
        scope_(rpc_.runtime()) {
    if (options.device_id) usage_.set_device_id(*options.device_id);
    usage_.set_file_system_bytes(file_system_bytes_);
    scope_.Spawn(WatchRegistration());
    scope_.Spawn(Register());
    scope_.Spawn(WarnWhileUnanswered(cluster_id));
    scope_.Spawn(applier_.Run());
    scope_.Spawn(links_->file_system.RunProbes(rpc_.runtime(), options_.memory_bytes, [this] {
      return local_->tree().GetStatistics().disk_bytes + holder_.log().GetDiskBytes() +
             spool_.byte_count();
    }));
    scope_.Spawn(RemoveDroppedTables(rpc_.runtime(), *local_));
  }

 private:
  // Coordinators ignore the calls of another cluster's node.
  Task<> WarnWhileUnanswered(uint64_t cluster_id) {
    const auto is_answered = [this] { return state_.cluster.index() != 0; };
    for (Duration delay = kUnansweredWarningDelay;
         cluster_id != 0 && !co_await local_->changed().WaitUntil(is_answered, delay); delay *= 2) {
      spdlog::warn(
          "no coordinator of cluster {:016x}, to which the data directory belongs, has answered; "
          "to join another cluster, start on an empty directory",
          cluster_id);
    }
  }

  Task<> WatchRegistration() {
    while (true) {
      co_await links_->control.changed().Wait();
      CheckRegistration();
    }
  }

  void CheckRegistration() {
    const wire::NodeRecord* record = state_.FindNode(options_.id);
    if (record == nullptr || record->incarnation() == local_->incarnation()) return;
    if (record->nonce() == nonce_) {
      local_->AcceptRegistration(*record);
    } else if (local_->incarnation() != 0) {
      rpc_.runtime().Crash(Status::IOError("another process has registered as node ", options_.id));
    }
  }

  bool IsRegistrationObsolete() const {
    return state_.IsDown(options_.id) || local_->applied().round() < state_.cluster.durable_round();
  }

  // Registers at the start, and again whenever the coordinator has taken this node to be down, or
  // has truncated its next round, and its disk works.
  Task<> Register() {
    for (bool has_other_copies = false;;) {
      co_await local_->changed().WaitUntil([this] {
        CheckRegistration();
        return state_.cluster.index() != 0 && !state_.cluster.awaits_creation() &&
               (local_->incarnation() == 0 ||
                (IsRegistrationObsolete() && disk_monitor_.fault() == wire::DISK_FAULT_NONE));
      });
      wire::Command command;
      wire::RegisterNode* registration = command.mutable_register_node();
      *registration->mutable_process() = DescribeProcess(options_, rpc_.transport());
      const wire::NodeRecord* record = state_.FindNode(options_.id);
      registration->set_previous_incarnation(record != nullptr ? record->incarnation() : 0);
      registration->set_nonce(nonce_);
      // After a reset, the checkpoint from before it no longer describes the tree. One of another
      // cluster is from the cluster without tables that a recovery has replaced.
      if (const wire::NodeCheckpoint& checkpoint = local_->durable();
          checkpoint.cluster_id() == state_.cluster.cluster_id() &&
          (local_->incarnation() == 0 || local_->HasCheckpoint())) {
        registration->set_directory_id(checkpoint.directory_id());
        *registration->mutable_checkpoint() = checkpoint.version();
        registration->set_durable_round(checkpoint.round());
        *command.mutable_seen_position() = checkpoint.position();
      }
      RaiseSeenPosition(holder_.GetRecoveredPosition(), command);
      RaiseSeenPosition(fence_.GetPosition(state_.cluster.cluster_id()), command);
      if (const BackupFiles::Backup& backup = backup_holder_.stored_backup();
          backup.cluster_id == state_.cluster.cluster_id()) {
        RaiseSeenPosition(backup.position, command);
      }
      const bool has_data = registration->has_checkpoint() || local_->has_damaged_tree();
      const bool is_replaced =
          has_data && record != nullptr && registration->directory_id() != record->directory_id();
      registration->set_forbids_reset(has_data && !std::exchange(has_other_copies, false));
      const bool awaited_fence = state_.cluster.awaits_fence();
      const auto outcome = co_await links_->client.Propose(std::move(command));
      if (!outcome.ok() || outcome->error_code() == 0) continue;
      // A further attempt could succeed during the next restart of the replacement.
      if (is_replaced && co_await verifier_.IsReplacementRunning()) {
        spdlog::error("another process has replaced node {}; this one does not register",
                      options_.id);
        co_return;
      }
      const bool needs_reset = IsRefusal(GetStatus(*outcome));
      if (needs_reset) {
        has_other_copies = (co_await verifier_.FindUnconfirmedRanges(GetStoredRanges())).IsEmpty();
        if (has_other_copies) continue;
      }
      spdlog::error("registration failed: {}{}", outcome->error_message(),
                    needs_reset ? "; it is kept until another copy of its keys answers" : "");
      co_await local_->changed().WaitUntil(
          [&] { return awaited_fence && !state_.cluster.awaits_fence(); }, kRejectionDelay);
    }
  }

  // A control log that lacks a `position` from this disk would issue upload ids and sequence
  // numbers again, and must halt. A recovery has skipped those numbers.
  void RaiseSeenPosition(const wire::LogPosition& position, wire::Command& command) const {
    if (!PrecedesRecovery(state_, position) && position.index() > command.seen_position().index()) {
      *command.mutable_seen_position() = position;
    }
  }

  // Returns the shards of which the data directory may hold records.
  RangeSet GetStoredRanges() const {
    RangeSet ranges;
    if (local_->has_damaged_tree()) ranges = state_.directory->FindReplicaRanges(options_.id);
    for (const size_t index : state_.directory->FindShards()) {
      const KeyRange range = state_.directory->GetRange(index);
      if (local_->tree().EstimateBytes(range) > 0) ranges.Add(range);
    }
    return ranges;
  }

  uint64_t EstimateBytes(Directory::ReplicaRole replica_role) const {
    uint64_t byte_count = 0;
    for (const KeyRange& range : state_.directory->GetRanges(replica_role, {options_.id})) {
      byte_count += local_->tree().EstimateBytes(range);
    }
    return byte_count;
  }

  uint64_t CountDamage() const {
    return holder_.log().GetDamageCount() + damage_repairer_.damage_count() +
           local_->tree().GetManifestDamageCount() + repeater_.loss_count();
  }

  void MeasureUsage() {
    usage_.set_file_system_bytes(std::min(file_system_bytes_, links_->file_system.limit_bytes()));
    usage_.set_control_index(state_.cluster.index());
    usage_.set_applied_round(local_->applied().round());
    usage_.set_stored_bytes(EstimateBytes(Directory::ReplicaRole::kLastingReplica));
    usage_.set_queried_bytes(EstimateBytes(Directory::ReplicaRole::kQueryNode));
    const BufferTree& tree = local_->tree();
    const uint64_t total_bytes = tree.EstimateBytes({});
    const TreeStatistics statistics = tree.GetStatistics();
    usage_.set_buffered_bytes(total_bytes - std::min(total_bytes, statistics.leaf_bytes));
    update_share_.AddSample({state_.GetPlannedBytes(local_->applied().round()),
                             statistics.pacing.update_count, rpc_.runtime().GetTime()});
    const std::optional<double> limit = statistics.pacing.sweep_limit;
    usage_.set_sustainable_bytes_per_second(limit ? update_share_.ComputeClusterRate(*limit) : 0);
    usage_.set_swept_bytes_per_second(statistics.pacing.swept_bytes_per_second);
    usage_.set_unrepaired_bytes(local_->EstimateUnrepairedBytes());
    usage_.set_backfilled_bytes(backfiller_.backfilled_bytes());
    usage_.set_cpu_microseconds(options_.measure_usage().cpu_microseconds);
    usage_.set_applied_bytes(applier_.applied_bytes());
    usage_.set_loop_lag_sample_count(loop_lag_.sample_count());
    usage_.set_loop_lag_microseconds(loop_lag_.total_lag().count());
  }

  // A view may take a fifth of the memory, but does so only while nodes are down or results late.
  void LendMemoryToControlState() {
    // Measured. Most of a shard's are in the cached range sets of the directory's versions.
    constexpr size_t kBytesPerShard = 2 * kKiB;
    constexpr size_t kBytesPerConnection = 2 * kKiB;
    const size_t control_bytes =
        EstimateStateSize(state_).view_bytes + (kBytesPerShard * state_.directory->size()) +
        (kBytesPerConnection * rpc_.transport().GetCounters().connection_count);
    local_->tree().SetLentBytes(
        ScaleDataBytes(MemoryPlan::ComputeLentBytes(options_.memory_bytes, control_bytes)));
  }

  void MeasureDiskSpeed() {
    const IoCounters io = file_system_.GetCounters();
    const Time now = rpc_.runtime().GetTime();
    read_meter_.AddSample({io.read_bytes, io.read_count, io.read_busy_microseconds}, now);
    write_meter_.AddSample({io.written_bytes, io.write_count, io.write_busy_microseconds}, now);
  }

  void BuildReport(wire::ProcessReport& report, bool includes_counters) {
    if (includes_counters) {
      is_disk_space_low_ = local_->IsDiskSpaceLow();
      insert_limit_bytes_ = local_->ComputeInsertLimit();
      applied_part_count_ = applier_.applied_part_count();
      missing_segments_ = holder_.ListMissingSegments();
      MeasureUsage();
      MeasureDiskSpeed();
      LendMemoryToControlState();
      AddCounters(report);
      AddTableUsages(local_->tree(),
                     state_.directory->GetRanges(ReplicaRole::kQueryNode, {options_.id}), report);
    }
    // The coordinator stops counting a batch once it is durable, so the free space must include it.
    const uint64_t durable_round = local_->GetDurableRound();
    if (std::exchange(measured_durable_round_, durable_round) != durable_round ||
        includes_counters) {
      reserve_usage_ = local_->MeasureReserve(/*counts_tombstones=*/true);
    }
    report.set_role(wire::ROLE_NODE);
    report.set_id(options_.id);
    report.set_incarnation(local_->incarnation());
    report.set_applied_round(local_->applied().round());
    report.set_applied_stamp(local_->applied().end_stamp());
    report.set_exceeds_tombstone_memory(local_->tree().ExceedsTombstoneMemory());
    report.set_durable_round(durable_round);
    report.set_answered_round(local_->GetAnsweredRound());
    report.set_fenced_index(fence_.fenced_index());
    report.set_awaited_backup_index(local_->awaited_backup_index());
    // The node stays joining until the directory knows of the damage that its start has found.
    report.set_has_checkpoint(local_->HasCheckpoint() && !damage_repairer_.has_initial_damage());
    report.set_applied_part_count(applied_part_count_);
    report.set_segments_complete_index(holder_.complete_index());
    *report.mutable_missing_segments() = missing_segments_;
    *report.mutable_usage() = usage_;
    report.set_disk_fault(disk_monitor_.fault());
    report.set_is_disk_space_low(is_disk_space_low_);
    report.set_insert_limit_bytes(insert_limit_bytes_);
    *report.mutable_reserve_usage() = reserve_usage_;
    report.set_result_deadline(local_->result_deadline().count());
    *report.mutable_read_speed() = read_meter_.speed();
    *report.mutable_write_speed() = write_meter_.speed();
    outbox_.AddProgress(report);
    auditor_.VerifyProgress(report);
    report.set_result_stall(FindResultStall(!report.blocked_queries().empty()));
  }

  wire::ResultStall FindResultStall(bool has_blocked_queries) const {
    if (outbox_.IsStalledByQueries() || local_->tree().IsStalledBySpill() ||
        (has_blocked_queries && damage_repairer_.IsStalledByCheckpoint())) {
      return wire::RESULT_STALL_WRITE;
    }
    return outbox_.IsStalledByRows() ? wire::RESULT_STALL_OUTBOX : wire::RESULT_STALL_NONE;
  }

  void AddCounters(wire::ProcessReport& report) const {
    AddProcessCounters(report, options_, rpc_.transport());
    const IoCounters io = file_system_.GetCounters();
    AddCounter(report, "read_bytes", io.read_bytes);
    AddCounter(report, "written_bytes", io.written_bytes);
    AddCounter(report, "read_count", io.read_count);
    AddCounter(report, "write_count", io.write_count);
    AddCounter(report, "read_busy_microseconds", io.read_busy_microseconds);
    AddCounter(report, "write_busy_microseconds", io.write_busy_microseconds);
    AddIoVolumes(report, io.reads_by_purpose, "read_bytes", "read_count");
    AddIoVolumes(report, io.writes_by_purpose, "written_bytes", "write_count");
    AddCounter(report, "available_disk_bytes",
               file_system_.GetDiskSpace().ValueOr(DiskSpace()).available_bytes);
    const TreeStatistics tree = local_->tree().GetStatistics();
    AddCounter(report, "tree_disk_bytes", tree.disk_bytes);
    AddCounter(report, "leaf_bytes", tree.leaf_bytes);
    AddCounter(report, "buffered_bytes", tree.buffered_bytes);
    AddCounter(report, "retained_bytes", tree.retained_bytes);
    AddCounter(report, "cached_bytes", tree.cached_bytes);
    AddCounter(report, "unverified_bytes", tree.unverified_bytes);
    if (tree.is_manifest_full) AddCounter(report, "is_manifest_full", 1);
    AddCounter(report, "created_generation_count", tree.generation_counts.created_count);
    AddCounter(report, "generation_read_count", tree.generation_counts.read_count);
    AddCounter(report, "restored_generation_count", tree.generation_counts.restored_count);
    AddCounter(report, "frozen_snapshot_count", tree.generation_counts.frozen_count);
    AddCounter(report, "frozen_snapshot_read_count", tree.generation_counts.frozen_read_count);
    AddCounter(report, "tree_height", tree.height);
    AddCounter(report, "merge_debt_percent", static_cast<uint64_t>(100 * tree.merge_debt));
    AddPacingCounters(report, tree.pacing);
    const Time now = rpc_.runtime().GetTime();
    AddCounter(report, "round_busy_microseconds", applier_.round_timer().GetTotal(now).count());
    AddCounter(report, "tree_wait_microseconds", applier_.tree_wait_timer().GetTotal(now).count());
    AddFetchCounters(report, "slice", applier_.fetch_latency());
    AddFetchCounters(report, "relay", slice_server_.loader().fetch_latency());
    AddCounter(report, "waiting_query_count", tree.waiting_query_count);
    AddCounter(report, "answered_urgent_count", tree.answered_urgent_count);
    AddCounter(report, "stored_bytes", usage_.stored_bytes());
    AddCounter(report, "queried_bytes", usage_.queried_bytes());
    if (usage_.has_device_id()) AddCounter(report, "device_id", usage_.device_id());
    AddCounter(report, "log_disk_bytes", holder_.log().GetDiskBytes());
    AddCounter(report, "missing_segment_count", holder_.missing_count());
    AddCounter(report, "set_aside_bytes", local_->tree().EstimateSetAsideBytes({}));
    AddCounter(report, "first_missing_sequence", local_->FindFirstMissingSequence());
    AddCounter(report, "uncompared_bytes", comparer_.EstimateUncomparedBytes());
    AddCounter(report, "differing_bytes", comparer_.EstimateDifferingBytes());
    AddCounter(report, "has_damaged_tree", local_->has_damaged_tree() ? 1 : 0);
    AddCounter(report, "damage_count", CountDamage());
    AddCounter(report, "is_backfill_suspended", local_->lacks_space_for_copies() ? 1 : 0);
    AddCounter(report, "spooled_bytes", spool_.byte_count());
    AddCounter(report, "stream_suspension_count", throttle_.suspension_count());
    AddCounter(report, "unrepaired_bytes", usage_.unrepaired_bytes());
    AddCounter(report, "backfilled_bytes", usage_.backfilled_bytes());
    AddCounter(report, "applied_bytes", applier_.applied_bytes());
    AddCounter(report, "decoded_bytes", slice_server_.loader().decoded_bytes());
    AddCounter(report, "relayed_bytes", slice_server_.loader().relayed_bytes());
    AddCounter(report, "hedge_count", rpc_.GetCounters().hedge_count);
    AddCounter(report, "loop_lag_sample_count", usage_.loop_lag_sample_count());
    AddCounter(report, "loop_lag_microseconds", usage_.loop_lag_microseconds());
    AddCounter(report, "known_batch_count", state_.batches.size());
    AddCounter(report, "applied_round", local_->applied().round());
    AddCounter(report, "answered_round", local_->GetAnsweredRound());
    AddCounter(report, "oldest_undelivered_round", outbox_.GetOldestUndeliveredRound());
  }

  const std::unique_ptr<Links> links_;
  Rpc& rpc_;
  const ControlState& state_;
  FileSystem& file_system_;
  const uint64_t file_system_bytes_;
  const ProcessOptions options_;
  DiskSpeedMeter read_meter_;
  DiskSpeedMeter write_meter_;
  const uint64_t nonce_;
  // Measured with the counters.
  UpdateShareMeter update_share_;
  wire::NodeUsage usage_;
  wire::MissingSegments missing_segments_;
  uint64_t insert_limit_bytes_ = 0;
  uint64_t applied_part_count_ = 0;
  bool is_disk_space_low_ = false;
  wire::ReserveUsage reserve_usage_;
  uint64_t measured_durable_round_ = 0;

  const std::unique_ptr<LocalReplica> local_;
  FenceWriter fence_;
  SegmentHolder holder_;
  SliceServer slice_server_;
  ResultSpool spool_;
  QueryRepeater repeater_;
  StreamThrottle throttle_;
  QueryAuditor auditor_;
  RoundApplier applier_;
  RangeServer range_server_;
  RangeMeasurer range_measurer_;
  Backfiller backfiller_;
  CopyVerifier verifier_;
  ReplicaComparer comparer_;
  DamageRepairer damage_repairer_;
  SetAsideCopies set_aside_copies_;
  TablePurger purger_{rpc_, *local_, applier_, holder_.log(), spool_};
  DiskMonitor disk_monitor_;
  LoopLagMeter loop_lag_{rpc_.runtime(), state_, links_->control.changed()};
  ResultOutbox outbox_;
  BackupHolder backup_holder_;
  Uplink uplink_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<Node>> Node::Start(Runtime& runtime, Transport& transport,
                                          FileSystem& file_system, NodeOptions options) {
  auto links = std::make_unique<Links>(runtime, transport, file_system, options.process);
  FileSystem& disk = links->file_system;
  ARROW_ASSIGN_OR_RAISE(auto local, LocalReplica::Open(runtime, disk, links->control, options));
  ARROW_ASSIGN_OR_RAISE(BackupFiles backup_files, BackupFiles::Open(disk));
  ARROW_ASSIGN_OR_RAISE(auto log, SegmentLog::Open(runtime, disk));
  ARROW_ASSIGN_OR_RAISE(const uint64_t cluster_id, IdentifyCluster(*local, backup_files, *log));
  links->rpc.SetClusterId(cluster_id);
  ARROW_ASSIGN_OR_RAISE(ResultSpool spool, ResultSpool::Open(runtime, disk));
  return std::make_unique<NodeProcess>(std::move(links), disk, std::move(options), std::move(local),
                                       std::move(log), std::move(spool), std::move(backup_files),
                                       cluster_id);
}

}  // namespace buftree
