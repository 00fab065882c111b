#include "simulation/scenario.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <functional>
#include <initializer_list>
#include <list>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

#include "block/patch_model.h"
#include "control/holder_set.h"
#include "control/invariants.h"
#include "control/transitions.h"
#include "simulation/copy_checker.h"
#include "simulation/fault_injector.h"
#include "simulation/fence_fault_model.h"
#include "simulation/table_administrator.h"
#include "simulation/view_checker.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kClientCount = 3;
constexpr Duration kFaultDuration = seconds(40);
constexpr Duration kRecoveryTimeout = seconds(300);
constexpr Duration kOperatorDelay = seconds(30);
constexpr Duration kAdmissionDeadline = seconds(15);

template <typename T>
T PickOne(SeededRandom& random, std::initializer_list<T> values) {
  return values.begin()[random.GenerateBelow(values.size())];
}

CoordinatorOptions GenerateCoordinatorOptions(SeededRandom& random) {
  using enum HotRangePolicy;
  CoordinatorOptions options;
  options.replication_factor = random.GenerateBool(0.7) ? 2 : 3;
  options.group_size = random.GenerateBool(0.5) ? 0 : random.GenerateBetween(2, 4);
  options.round_window = random.GenerateBetween(1, 4);
  options.awaits_all_nodes = random.GenerateBool(0.1);
  if (random.GenerateBool(0.9)) options.round_bytes_per_node = random.GenerateBetween(2, 32) * kKiB;
  options.node_timeout = seconds(random.GenerateBetween(1, 3));
  options.repair_delay = seconds(random.GenerateBetween(1, 10));
  if (random.GenerateBool(0.9))
    options.history_retention = milliseconds(random.GenerateBelow(2000));
  if (random.GenerateBool(0.1)) {
    options.control_state_limit_bytes = random.GenerateBetween(32, 128) * kKiB;
  }
  options.min_move_bytes = random.GenerateBetween(4, 32) * kKiB;
  options.hot_range_policy =
      PickOne(random, {kMixed, kMixed, kMixed, kStripe, kStripe, kStripe, kScatter, kNone});
  options.cooling_bytes_per_node = random.GenerateBetween(2, 128) * kKiB;
  return options;
}

TreeOptions GenerateTreeOptions(SeededRandom& random) {
  TreeOptions options;
  options.flush_interval = milliseconds(random.GenerateBetween(100, 5000));
  options.result_deadline = seconds(random.GenerateBetween(1, 5));
  options.scrub_interval = seconds(random.GenerateBetween(10, 100));
  options.thread_count = random.GenerateBetween(1, 8);
  // The caps set the I/O sizes and the number of passes. They do not slow the simulated disk.
  options.disk_bytes_per_second = PickOne<uint64_t>(random, {0, 0, 20 * kMiB, 500 * kMiB});
  options.disk_requests_per_second = PickOne<uint64_t>(random, {0, 0, 0, 0, 100, 20'000});
  return options;
}

ClusterShape GenerateShape(SeededRandom random, bool is_routed,
                           const std::optional<HostLoss>& loss) {
  ClusterShape shape{.coordinator = GenerateCoordinatorOptions(random),
                     .tree = GenerateTreeOptions(random)};
  shape.host_count = shape.coordinator.replication_factor + random.GenerateBelow(3);
  if (loss) {
    shape.coordinator.replication_factor = loss->replication_factor;
    shape.host_count = loss->host_count;
  }
  shape.node_count = shape.host_count + random.GenerateBelow(5);
  shape.gateway_count = random.GenerateBetween(2, 3);
  // The workload fills every buffer of a few MiB, as a flood does those of a production node. The
  // production sizes select other block, extent and transfer sizes.
  if (random.GenerateBool(0.8)) {
    shape.node_memory_bytes = random.GenerateBetween(1, 3) * kMiB;
  } else {
    shape.node_memory_bytes = (64 * kMiB) << random.GenerateBetween(0, 6);
    shape.gateway_memory_bytes = shape.node_memory_bytes;
  }
  shape.slow_work_probability = PickOne(random, {0.0, 0.002, 0.02});
  shape.coordinator.max_data_fragment_count = PickOne<uint32_t>(random, {1, 2, 3, 3});
  shape.coordinator.min_fragment_bytes = PickOne<uint32_t>(random, {64, 64, 1024});
  if (is_routed && shape.coordinator.group_size == 0) {
    shape.coordinator.group_size = random.GenerateBetween(2, 6);
  }
  return shape;
}

class Scenario {
 public:
  Scenario(uint64_t seed, bool has_drains, bool has_readers, bool has_starvation,
           const std::optional<HostLoss>& host_loss = std::nullopt)
      : host_loss_(host_loss),
        has_drains_(has_drains),
        has_readers_(has_readers),
        changes_tables_(seed % 4 >= 2),
        has_selections_(seed % 3 != 1),
        purges_(seed % 5 == 4),
        cluster_(seed, GenerateShape(SeededRandom(~seed), /*is_routed=*/has_starvation, host_loss)),
        random_(cluster_.random()),
        generator_(random_, random_.GenerateBetween(50, 8000), /*deletes_ranges=*/seed % 2 == 1,
                   /*updates_columns=*/seed % 7 < 3),
        injector_(cluster_),
        side_table_count_(PickOne<size_t>(random_, {0, 0, 1, 3, 8, 30})) {
    // One client gives way to the side tables, which keeps the load the same.
    for (int index = side_table_count_ == 0 ? 0 : 1; index < kClientCount; ++index) {
      clients_.emplace_back(cluster_, history_, std::format("client{}", index));
    }
    if (has_drains) injector_.EnableDrains();
    if (has_readers) injector_.EnableQueryFaults();
    if (has_starvation) injector_.EnableStarvation();
    cluster_.store().SetObserver([this](const std::string& entry) { CheckEntry(entry); });
  }

  ScenarioReport Run() {
    cluster_.RunTask(clients_.front().CreateTable());
    for (SimulatedClient& client : clients_) {
      Start(SubmitBatches(client));
      Start(FetchResults(client));
    }
    Start(ExportRepeatedly(clients_.front()));
    Start(CancelRepeatedly(clients_.back()));
    Start(FetchResultsLate());
    if (has_readers_) {
      Start(ReadWithSeveralStreams());
      Start(LoadTablesUnderAggregates());
    }
    if (side_table_count_ > 0) Start(UseSideTables());
    if (changes_tables_) Start(AdministerTable());
    if (purges_) Start(PurgeRepeatedly());
    Start(CountLayoutChanges());
    if (host_loss_) {
      cluster_.simulator().RunFor(kFaultDuration / 2);
      cluster_.RunTask(injector_.LoseHosts(host_loss_->emptied_host_count));
    } else {
      cluster_.RunTask(injector_.Run(kFaultDuration));
    }
    is_stopping_ = true;
    if (WaitForClients()) {
      Start(CheckRecovery());
      WaitForTasks("the cluster did not recover");
      if (purges_) {
        Start(administrator_.PurgeTable([] { return false; }));
        WaitForTasks("a purge that nothing blocks did not complete");
      }
    }

    ScenarioReport report{CheckHistory(history_), cluster_.simulator().GetTraceHash(),
                          injector_.fault_counts()};
    for (const auto& [sequence, batch] : history_.batches) {
      report.counts["operations"] += batch.operations.size() + batch.further_operations.size();
      report.counts["atomic batches"] += batch.further_operations.empty() ? 0 : 1;
      report.counts["range deletions"] +=
          std::ranges::count(batch.operations, Operation::Type::kDeleteRange, &Operation::type);
      report.counts["updates of some columns"] +=
          std::ranges::count(batch.operations, Operation::Type::kUpdate, &Operation::type);
      report.counts["expiries"] +=
          std::ranges::count(batch.operations, Operation::Type::kExpire, &Operation::type);
    }
    for (const auto& [name, count] : history_.drop_counts) report.counts["dropped tables"] += count;
    report.counts["purges"] = administrator_.purge_count();
    report.counts["added columns"] = administrator_.column_count();
    report.counts["changes since snapshots"] = administrator_.change_count();
    report.counts["batches"] = history_.batches.size();
    report.counts["refused batches"] = refused_count_;
    report.counts["results"] = history_.results.size() + history_.selected_results.size();
    report.counts["selected results"] = history_.selected_results.size();
    for (const SimulatedClient& client : clients_) {
      report.counts["repeated aggregates"] += client.repeated_batch_count();
    }
    report.counts["starved nodes"] = starved_nodes_.size();
    report.counts["stripings"] = striping_ids_.size();
    report.counts["unstripings"] = unstriping_ids_.size();
    report.counts.insert_range(event_counts_);
    report.counts["exports"] = history_.exports.size();
    return report;
  }

 private:
  void Start(Task<> task) { cluster_.Spawn(CountTask(std::move(task))); }

  // Processes check only the shards that an entry edits.
  void CheckEntry(const std::string& entry) {
    Status status = ApplyEntry(control_state_, entry).status();
    starved_nodes_.insert_range(control_state_.cluster.starved_nodes());
    LogHolderSet();
    fault_model_.RecordEntry(control_state_, injector_.faults(), cluster_.simulator().GetTime());
    if (fault_model_.HasSpareHost()) injector_.RecordSpareHost();
    status &= CheckAdmissions();
    status &= CheckShards(control_state_);
    status &= copy_checker_.CheckEntry(control_state_);
    status &= view_checker_.CheckEntry(control_state_, entry);
    if (status.ok()) return;
    history_.violations.push_back(
        std::format("control log entry {}: {}", control_state_.cluster.index(), status.message()));
  }

  // The fault model takes its new members from the control state, so a late admission would excuse
  // an outage. The deadline counts while the term is fenced, and all nodes are up and active.
  Status CheckAdmissions() {
    const auto records = std::views::values(control_state_.nodes);
    const auto is_eligible = [](const wire::NodeRecord& record) {
      return record.state() == wire::NODE_STATE_UP && record.mode() == wire::NODE_MODE_ACTIVE;
    };
    const auto is_member = [](const wire::NodeRecord& record) {
      return record.holder_state() == wire::HOLDER_STATE_MEMBER;
    };
    const Time now = cluster_.simulator().GetTime();
    if (control_state_.cluster.awaits_fence() || control_state_.cluster.is_halted() ||
        !std::ranges::all_of(records, is_eligible) || std::ranges::all_of(records, is_member)) {
      admission_start_time_.reset();
      return Status::OK();
    }
    admission_start_time_ = admission_start_time_.value_or(now);
    if (now - *admission_start_time_ < kAdmissionDeadline) return Status::OK();
    return Status::Invalid("a node has been outside the holder set for ",
                           kAdmissionDeadline / seconds(1), " s although all nodes are up");
  }

  void LogHolderSet() {
    if (!spdlog::should_log(spdlog::level::info)) return;
    std::string description = control_state_.cluster.awaits_fence() ? "unfenced" : "fenced";
    for (const auto& [node, record] : control_state_.nodes) {
      if (!IsInHolderSet(record)) continue;
      description += std::format(", node {} on {} is {}", node, record.process().host(),
                                 std::string(wire::HolderState_Name(record.holder_state())));
    }
    if (std::exchange(holder_set_description_, description) == description) return;
    spdlog::info("holder set at {} ms, durable round {}: {}",
                 cluster_.simulator().GetTime() / milliseconds(1),
                 control_state_.cluster.durable_round(), description);
  }

  Task<> CountTask(Task<> task) {
    ++running_count_;
    co_await task;
    --running_count_;
  }

  // The operator acts only if the injected faults are more than a takeover must tolerate.
  bool WaitForClients() {
    const Time deadline = cluster_.simulator().GetTime() + kRecoveryTimeout;
    cluster_.simulator().RunUntil(
        [this] { return running_count_ == 0 && !control_state_.cluster.awaits_fence(); },
        kOperatorDelay);
    if (control_state_.cluster.awaits_fence() && fault_model_.IsExceeded(injector_.faults())) {
      RestoreService();
    }
    Start(injector_.CancelRemainingDrains());
    return WaitForTasks("the clients did not finish", deadline - cluster_.simulator().GetTime());
  }

  bool WaitForTasks(const std::string& violation, Duration timeout = kRecoveryTimeout) {
    if (cluster_.simulator().RunUntil([this] { return running_count_ == 0; }, timeout)) return true;
    // The chosen gateway may be on a destroyed host.
    Result<nlohmann::json> status;
    for (int attempt = 0; attempt < 10 && !status.ok(); ++attempt) {
      status = cluster_.RunTask(cluster_.GetStatus());
    }
    history_.violations.push_back(violation + ": " +
                                  (status.ok() ? status->dump() : status.status().message()));
    return false;
  }

  Task<> Pause(Duration limit) {
    return Sleep(cluster_.runtime(), random_.GenerateDuration({}, limit));
  }

  Task<> SubmitBatches(SimulatedClient& client) {
    ++submitting_count_;
    while (!is_stopping_) {
      std::vector<SimulatedClient::Batch> batches(random_.GenerateBetween(1, 3));
      for (SimulatedClient::Batch& batch : batches) {
        const uint64_t max_count =
            random_.GenerateBool(0.05) ? 3000 : random_.GenerateBetween(1, 300);
        batch = generator_.GenerateBatch(random_.GenerateBelow(max_count + 1));
        // These exceed a stream's share of the sweep, or its spool quota.
        if (!random_.GenerateBool(0.01)) continue;
        batch.insert(batch.end(), random_.GenerateBetween(2, 8),
                     {.type = Operation::Type::kRange,
                      .key = WorkloadGenerator::MakeKey(0),
                      .end_key = "a"});
      }
      client.set_result_deadline(random_.GenerateBool(0.2)
                                     ? std::optional(random_.GenerateDuration({}, seconds(6)))
                                     : std::nullopt);
      if (has_drains_) {
        client.set_commit_delay(random_.GenerateBool(0.3)
                                    ? random_.GenerateDuration({}, seconds(10))
                                    : Duration::zero());
      }
      const size_t acknowledged_count = co_await client.SubmitBatches(batches);
      refused_count_ += batches.size() - acknowledged_count;
      co_await Pause(seconds(1));
    }
    --submitting_count_;
  }

  Task<> FetchResults(SimulatedClient& client) {
    while (submitting_count_ > 0 || client.HasOutstandingResults()) {
      if (has_selections_) {
        client.set_selection(
            {random_.GenerateBool(0.4), random_.GenerateBool(0.4), random_.GenerateBool(0.6)});
      }
      co_await client.FetchResults(random_.GenerateBool(0.9)
                                       ? Duration::zero()
                                       : random_.GenerateDuration({}, milliseconds(300)));
      co_await Pause(random_.GenerateBool(0.9) ? milliseconds(300) : seconds(5));
    }
  }

  // Its pins last long enough for frozen snapshots, and for backfills of those.
  Task<> FetchResultsLate() {
    SimulatedClient& client = side_clients_.emplace_back(cluster_, history_, "late");
    while (!is_stopping_) {
      for (size_t count = random_.GenerateBetween(1, 3); count > 0 && !is_stopping_; --count) {
        co_await client.SubmitBatches({generator_.GenerateBatch(100)});
        co_await Pause(seconds(15));
      }
      co_await client.FetchResults();
    }
    while (client.HasOutstandingResults()) co_await client.FetchResults();
  }

  static SimulatedClient::Batch KeepOperations(SimulatedClient::Batch batch, bool are_queries) {
    std::erase_if(batch, [&](const Operation& other) { return other.IsQuery() != are_queries; });
    return batch;
  }

  Task<> FetchResultsAfterPause(SimulatedClient& client) {
    co_await Pause(milliseconds(100));
    co_await client.FetchResults();
  }

  // The passes take several rounds each, and interrupt each other.
  Task<> ReadWithSeveralStreams() {
    SimulatedClient& client = side_clients_.emplace_back(cluster_, history_, "readers");
    for (; !is_stopping_; co_await Pause(seconds(1))) {
      co_await client.SubmitBatches({KeepOperations(generator_.GenerateBatch(8000), true)});
      std::vector<Task<>> readers;
      while (readers.size() < 3) readers.push_back(FetchResultsAfterPause(client));
      co_await AwaitAll(cluster_.runtime(), std::move(readers));
    }
    while (client.HasOutstandingResults()) co_await client.FetchResults();
  }

  Task<> LoadTable(SimulatedClient& client) {
    co_await client.SubmitBatches({KeepOperations(generator_.GenerateBatch(3000), false)});
  }

  // The first load places a table, while its first node has queries that each need a row.
  Task<> LoadTablesUnderAggregates() {
    for (; !is_stopping_; co_await Pause(seconds(10))) {
      SimulatedClient& client = *co_await CreateSideTable();
      client.set_selection({.has_aggregates = true});
      co_await client.SubmitBatches({KeepOperations(generator_.GenerateBatch(3000), true)});
      std::vector<Task<>> tasks;
      tasks.push_back(FetchResultsAfterPause(client));
      tasks.push_back(LoadTable(client));
      co_await AwaitAll(cluster_.runtime(), std::move(tasks));
      while (client.HasOutstandingResults()) co_await client.FetchResults();
    }
  }

  Task<> CancelRepeatedly(SimulatedClient& client) {
    for (; !is_stopping_; co_await Pause(seconds(5))) co_await client.CancelResult();
  }

  Task<> ExportRepeatedly(SimulatedClient& client) {
    while (!is_stopping_) {
      co_await Pause(seconds(12));
      std::optional<uint64_t> sequence;
      if (random_.GenerateBool(0.3)) {
        sequence =
            history_.batches.size() - std::min(history_.batches.size(), random_.GenerateBelow(5));
      }
      // An export may fail, but it may not be wrong.
      std::ignore = co_await client.ExportTable(sequence);
    }
  }

  Task<> PurgeRepeatedly() {
    for (; !is_stopping_; co_await Pause(seconds(10))) {
      co_await administrator_.PurgeTable([this] { return is_stopping_; });
    }
  }

  Task<> AdministerTable() {
    for (; !is_stopping_; co_await Pause(seconds(25))) {
      if (random_.GenerateBool(0.5)) co_await administrator_.AddColumn();
      co_await administrator_.UpdateBackup();
    }
    co_await administrator_.UpdateBackup();
    co_await administrator_.DropSnapshot();
  }

  // Submits updates of the main table and of that of `side_client`, in either order.
  Task<> SubmitAtomicBatch(SimulatedClient& side_client) {
    const bool is_main_first = random_.GenerateBool(0.5);
    SimulatedClient::Batch batch = generator_.GenerateBatch(random_.GenerateBelow(400));
    std::erase_if(batch, std::mem_fn(&Operation::IsQuery));
    for (Operation& operation : batch | std::views::drop(random_.GenerateBelow(batch.size() + 1))) {
      operation.further_table =
          is_main_first ? side_client.table_name() : SimulatedClient::kTableName;
    }
    co_await (is_main_first ? atomic_client_ : side_client).SubmitBatches({batch});
  }

  Task<SimulatedClient*> CreateSideTable() {
    const std::string name = std::format("side{}", side_clients_.size());
    SimulatedClient& client = side_clients_.emplace_back(cluster_, history_, name, name);
    co_await client.CreateTable();
    co_return &client;
  }

  // Writes, reads, drops and creates again tables beside the main one.
  Task<> UseSideTables() {
    while (side_tables_.size() < side_table_count_ && !is_stopping_) {
      SimulatedClient* client = co_await CreateSideTable();
      side_tables_.push_back(client);
    }
    for (; !is_stopping_; co_await Pause(milliseconds(500))) {
      SimulatedClient*& client = side_tables_[random_.GenerateBelow(side_tables_.size())];
      co_await client->SubmitBatches({generator_.GenerateBatch(random_.GenerateBelow(200))});
      if (changes_tables_ && random_.GenerateBool(0.5)) co_await SubmitAtomicBatch(*client);
      if (random_.GenerateBool(0.8)) co_await client->FetchResults();
      if (random_.GenerateBool(0.05)) std::ignore = co_await client->ExportTable();
      if (random_.GenerateBool(0.9)) continue;
      // A drop with an unknown outcome may still strike its name, which is therefore given up.
      replaced_side_client_ = client;
      if (const Status status = co_await client->DropTable(); status.ok()) {
        co_await client->CreateTable();
      } else {
        client = co_await CreateSideTable();
      }
      replaced_side_client_ = nullptr;
    }
    for (SimulatedClient* client : side_tables_) {
      while (client->HasOutstandingResults()) co_await client->FetchResults();
    }
  }

  Task<> ExportAllTables() {
    std::vector<SimulatedClient*> clients = side_tables_;
    clients.push_back(&clients_.front());
    std::vector<Task<>> exports;
    exports.reserve(clients.size());
    for (SimulatedClient* client : clients) exports.push_back(ExportUntilComplete(*client));
    co_await AwaitAll(cluster_.runtime(), std::move(exports));
  }

  static Task<> ExportUntilComplete(SimulatedClient& client) {
    while (!(co_await client.ExportTable()).ok()) {
    }
  }

  Task<> CountLayoutChanges() {
    for (; !is_stopping_; co_await Sleep(cluster_.runtime(), milliseconds(500))) {
      const auto status = co_await cluster_.GetStatus();
      if (!status.ok()) continue;
      CountTreeEvents(*status);
      for (const auto& range : status->at("hot_ranges")) {
        (range["state"] == "merging" ? unstriping_ids_ : striping_ids_)
            .insert(range["id"].get<uint32_t>());
      }
    }
  }

  // A counter restarts with its process, so the totals are lower bounds.
  void CountTreeEvents(const nlohmann::json& status) {
    for (const auto& process : status.at("processes")) {
      for (const std::string name :
           {"created_generation_count", "generation_read_count", "restored_generation_count",
            "frozen_snapshot_count", "frozen_snapshot_read_count", "stream_suspension_count",
            "answered_urgent_count"}) {
        if (!process.at("counters").contains(name)) continue;
        const uint64_t count = process["counters"][name];
        const uint64_t previous_count = std::exchange(tree_counters_[{process["id"], name}], count);
        event_counts_[name] += count - std::min(count, previous_count);
      }
    }
  }

  // Does what docs/operations.md tells the operator to do if a takeover lacks too many hosts.
  void RestoreService() {
    const InjectedFaults& faults = injector_.faults();
    std::set<uint32_t> faulty_hosts = faults.damaged_hosts;
    if (faults.destroyed_host) faulty_hosts.insert(*faults.destroyed_host);
    if (faulty_hosts.size() < 2 && faults.drained_nodes.empty() &&
        !faults.was_destroyed_without_spare && cluster_.shape().host_count > 2) {
      history_.violations.emplace_back("the loss of one host needs the operator");
    }
    if (cluster_.shape().coordinator.replication_factor == 2 && faults.destroyed_host &&
        faults.damaged_hosts.size() == faults.damaged_hosts.count(*faults.destroyed_host)) {
      ++event_counts_["operator: replaced host"];
      injector_.ReplaceDestroyedHost();
    } else {
      ++event_counts_["operator: recovered control log"];
      RecoverControlLog();
      // Without that host, no batch would get all its copies.
      if (faults.destroyed_host &&
          cluster_.shape().host_count == cluster_.shape().coordinator.replication_factor) {
        injector_.ReplaceDestroyedHost();
      }
    }
  }

  // A recovery ends all sessions, results and exports, so the clients' tasks end too. The
  // acknowledged batches, and the others of the log, must be in the tables afterwards, and each
  // open result must be refused or right.
  void RecoverControlLog() {
    cluster_.CancelTasks();
    running_count_ = 0;
    std::erase(side_tables_, replaced_side_client_);
    for (SimulatedClient& client : clients_) client.ReplaceSession(control_state_);
    for (SimulatedClient& client : side_clients_) client.ReplaceSession(control_state_);
    atomic_client_.ReplaceSession(control_state_);
    for (const wire::TableRecord& table : std::views::values(control_state_.tables)) {
      for (const auto& column : table.added_columns()) history_.batches[column.sequence()];
    }
    const auto response =
        cluster_.RunTask(cluster_.RecoverControlLog(/*allows_missing_hosts=*/true));
    if (!response.ok()) {
      history_.violations.push_back("the recovery failed: " + response.status().message());
      return;
    }
    const wire::RecoveryRecord& recovery = response->recovery();
    history_.skipped_sequences[recovery.complete_sequence()] = recovery.reserved_sequence();
    for (SimulatedClient& client : clients_) Start(FetchDiscardedResults(client));
    for (SimulatedClient& client : side_clients_) Start(FetchDiscardedResults(client));
  }

  Task<> FetchDiscardedResults(SimulatedClient& client) {
    const size_t count = co_await client.FetchDiscardedResults();
    event_counts_["results that were open at a recovery"] += count;
  }

  bool AreRunningNodesMembers() const {
    return std::ranges::all_of(cluster_.processes(), [this](const auto& process) {
      if (process->role != SimulatedCluster::Role::kNode || !process->IsRunning()) return true;
      const wire::NodeRecord* record = control_state_.FindNode(process->id);
      return record != nullptr && record->mode() == wire::NODE_MODE_ACTIVE &&
             record->holder_state() == wire::HOLDER_STATE_MEMBER;
    });
  }

  // Waits for full replication, a truncated log and a complete holder set, then has every replica
  // answer for its keys.
  Task<> CheckRecovery() {
    SimulatedClient& client = clients_.front();
    client.set_commit_delay({});
    while (co_await client.SubmitBatches({generator_.GenerateBatch(100)}) == 0) {
    }
    while (client.HasOutstandingResults()) co_await client.FetchResults();
    for (bool is_recovered = false; !is_recovered; co_await Pause(seconds(1))) {
      const auto status = co_await cluster_.GetStatus();
      is_recovered = status.ok() && IsFullyReplicated(*status) &&
                     status->at("durable_round") == status->at("planned_round") &&
                     AreRunningNodesMembers();
    }
    co_await ExportAllTables();
    // Without one host, the export reads the other copies of that host's ranges.
    if (injector_.has_silent_damage()) co_return;
    const uint32_t host = random_.GenerateBelow(cluster_.shape().host_count);
    for (const auto& process : cluster_.processes()) {
      if (process->role == SimulatedCluster::Role::kNode && process->host == host) {
        cluster_.KillProcess(*process);
      }
    }
    co_await ExportAllTables();
  }

  const std::optional<HostLoss> host_loss_;
  const bool has_drains_;
  const bool has_readers_;
  const bool changes_tables_;
  const bool has_selections_;
  const bool purges_;
  History history_;
  std::list<SimulatedClient> clients_;
  // Each has a table of its own. Those in `side_tables_` are in use.
  std::list<SimulatedClient> side_clients_;
  std::vector<SimulatedClient*> side_tables_;
  // Its table is being dropped and created again.
  SimulatedClient* replaced_side_client_ = nullptr;
  ControlState control_state_;
  std::string holder_set_description_;
  std::optional<Time> admission_start_time_;
  CopyChecker copy_checker_;
  ViewChecker view_checker_;
  bool is_stopping_ = false;
  size_t running_count_ = 0;
  size_t submitting_count_ = 0;
  uint64_t refused_count_ = 0;
  std::map<std::pair<uint32_t, std::string>, uint64_t> tree_counters_;  // By node and name.
  std::map<std::string, uint64_t> event_counts_;
  std::set<uint32_t> striping_ids_;
  std::set<uint32_t> unstriping_ids_;
  std::set<NodeId> starved_nodes_;
  SimulatedCluster cluster_;
  SeededRandom& random_;
  WorkloadGenerator generator_;
  FaultInjector injector_;
  FenceFaultModel fault_model_{cluster_.shape()};
  const size_t side_table_count_;
  SimulatedClient atomic_client_{cluster_, history_, "atomic"};
  TableAdministrator administrator_{cluster_, history_};
};

}  // namespace

std::string WorkloadGenerator::MakeKey(uint64_t index) { return std::format("{:07}", index); }

uint64_t WorkloadGenerator::GenerateKeyIndex() {
  if (random_.GenerateBool(0.5)) return random_.GenerateBelow(key_count_);
  return (operation_number_ / 8 + random_.GenerateBelow(40)) % key_count_;
}

Operation WorkloadGenerator::GenerateRangeDeletion() {
  const uint64_t key_index = GenerateKeyIndex();
  if (random_.GenerateBool(0.2)) {
    // The last two digits of a key are its last column.
    return {.type = Operation::Type::kExpire,
            .end_key = std::format("{:02}", random_.GenerateBelow(40)),
            .column_offset = MakeKey(0).size() - 2};
  }
  const uint64_t max_width = random_.GenerateBool(0.1) ? key_count_ : 50;
  return {.type = Operation::Type::kDeleteRange,
          .key = MakeKey(key_index),
          .end_key = MakeKey(key_index + random_.GenerateBetween(1, max_width))};
}

SimulatedClient::Batch WorkloadGenerator::GenerateBatch(uint64_t operation_count) {
  const double query_probability = random_.GenerateBool(0.3) ? 0 : 0.4;
  const double delete_probability = random_.GenerateBool(0.1) ? 0.9 : 0.25;
  // The updates of one batch assign the same columns.
  const uint64_t column_mask = updates_columns_ ? random_.GenerateBelow(ModelPatch::kEndMask) : 0;
  SimulatedClient::Batch batch(operation_count);
  for (Operation& operation : batch) {
    if (deletes_ranges_ && random_.GenerateBool(0.003)) {
      operation = GenerateRangeDeletion();
      continue;
    }
    const uint64_t key_index = GenerateKeyIndex();
    operation.key = MakeKey(key_index);
    ++operation_number_;
    if (!random_.GenerateBool(query_probability)) {
      if (random_.GenerateBool(delete_probability)) {
        operation.type = Operation::Type::kDelete;
      } else {
        operation.value = std::format("write{} ", operation_number_) +
                          random_.GenerateString(random_.GenerateBelow(300));
        if (updates_columns_) operation.value = ModelPatch::MakeValue(operation.value);
        if (column_mask != 0 && random_.GenerateBool(0.6)) {
          operation.type = Operation::Type::kUpdate;
          operation.column_mask = column_mask;
          // Otherwise always "writ". An 8 or a 9 would set the null bit of selections.
          operation.value.replace(0, ModelPatch::kWidth,
                                  std::format("{:04}", operation_number_ % 8000));
        }
      }
    } else if (random_.GenerateBool(0.9)) {
      operation.type = Operation::Type::kLookup;
    } else {
      operation.type = Operation::Type::kRange;
      const bool is_wide = random_.GenerateBool(0.1);
      operation.end_key =
          MakeKey(key_index + random_.GenerateBetween(1, is_wide ? key_count_ : 30));
      if (random_.GenerateBool(is_wide ? 0.9 : 0.2))
        operation.limit = random_.GenerateBetween(1, 10);
    }
  }
  return batch;
}

ScenarioReport RunScenario(uint64_t seed, bool has_drains, bool has_readers, bool has_starvation) {
  return Scenario(seed, has_drains, has_readers, has_starvation).Run();
}

ScenarioReport RunHostLossScenario(uint64_t seed, const HostLoss& loss) {
  return Scenario(seed, /*has_drains=*/false, /*has_readers=*/false, /*has_starvation=*/false, loss)
      .Run();
}

}  // namespace buftree
