// The whole control store is lost, and the control state is rebuilt from the backup on the nodes.

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdlib>
#include <list>
#include <ranges>

#include "control/recovery_transitions.h"
#include "coordinator/sequencing/log_recovery.h"
#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;
using Recovery = wire::RecoverControlLog::Response;

constexpr std::array kCoordinators = {"coordinator0:1", "coordinator1:1", "coordinator2:1"};

class ControlRecoveryTest : public ClusterFixture {
 protected:
  void TearDown() override { EXPECT_THAT(CheckHistory(Renumber(history_)), testing::IsEmpty()); }

  void RestartCoordinators() {
    for (const auto& process : cluster_->processes()) {
      if (process->role != Role::kCoordinator) continue;
      cluster_->KillProcess(*process);
      cluster_->StartProcess(*process);
    }
  }

  void LoseStore() {
    cluster_->store().contents() = {};
    RestartCoordinators();
  }

  void EraseHost(uint32_t host) {
    for (Process* node : KillNodes(host)) node->disk.Wipe();
  }

  Result<Recovery> RunRecoverCommand(bool allows_missing_hosts = false) {
    return cluster_->RunTask(cluster_->RecoverControlLog(allows_missing_hosts));
  }

  int CountActiveCoordinators() {
    SimulatedRuntime runtime(cluster_->simulator());
    const auto transport = cluster_->network().CreateTransport(runtime, "operator:2");
    Rpc rpc(runtime, *transport);
    TaskScope scope(runtime);
    const int count = std::ranges::count_if(kCoordinators, [&](const std::string& address) {
      return cluster_->simulator()
          .RunTask(scope, rpc.Call(address, wire::GetStatus(), seconds(5)))
          .ok();
    });
    runtime.Kill();
    return count;
  }

  // Returns `history` after the kept batches, without the gaps in its sequence numbers.
  History Renumber(const History& history) const {
    History renumbered{.violations = history.violations};
    for (const Batch& batch : kept_batches_) {
      renumbered.batches.emplace(renumbered.batches.size() + 1,
                                 SavedBatch{{SimulatedClient::kTableName, 0}, batch});
    }
    const auto add_entries = [this](const auto& entries, auto& output) {
      for (const auto& [sequence, value] : entries)
        output.emplace(sequence - skipped_count_, value);
    };
    add_entries(history.batches, renumbered.batches);
    add_entries(history.results, renumbered.results);
    add_entries(history.exports, renumbered.exports);
    return renumbered;
  }

  // The model keeps the batches that `recovery` calls complete, and a new session takes over.
  // `submitted` are all batches since the previous recovery, in order.
  void AcceptRecovery(const Recovery& recovery, std::vector<Batch> submitted) {
    const uint64_t complete_count = recovery.recovery().complete_sequence() - skipped_count_;
    ASSERT_GE(complete_count, kept_batches_.size());
    ASSERT_LE(complete_count, kept_batches_.size() + submitted.size());
    // No number that a client may have seen is issued again.
    EXPECT_GT(recovery.recovery().reserved_sequence(),
              skipped_count_ + kept_batches_.size() + submitted.size());
    kept_batches_.append_range(std::move(submitted));
    kept_batches_.resize(complete_count);
    skipped_count_ = recovery.recovery().reserved_sequence() - complete_count;
    history_ = {};
    client_.emplace(*cluster_, history_, "session" + std::to_string(skipped_count_));
  }

  std::vector<Batch> ListAcknowledgedBatches() const {
    return std::views::values(history_.batches) | std::views::transform(&SavedBatch::operations) |
           std::ranges::to<std::vector>();
  }

  void Recover(bool allows_missing_hosts = false) {
    const Result<Recovery> recovery = RunRecoverCommand(allows_missing_hosts);
    ASSERT_EQ(recovery.status(), Status::OK());
    AcceptRecovery(*recovery, ListAcknowledgedBatches());
    WaitForRepair();
  }

  template <typename T>
  Status CallGateway(std::function<Task<Result<T>>(Gateway&)> call) {
    Process& gateway = cluster_->PickProcess(Role::kGateway);
    return cluster_->RunTask(cluster_->CallGateway<T>(gateway, std::move(call), seconds(30)))
        .status();
  }

  Status ListTables() { return CallGateway<std::vector<TableInfo>>(&Gateway::ListTables); }
  Status OpenSession(const std::string& name) {
    return CallGateway<SessionInfo>(
        [name](Gateway& gateway) { return gateway.OpenSession(name, /*owner=*/0); });
  }

  std::vector<Batch> kept_batches_;
  uint64_t skipped_count_ = 0;
};

TEST_F(ControlRecoveryTest, IntactLogIsRefused) {
  StartCluster();
  SubmitMixedBatches(5);
  const Status status = RunRecoverCommand(/*allows_missing_hosts=*/true).status();
  EXPECT_TRUE(status.IsInvalid()) << status;
  EXPECT_THAT(status.message(), HasSubstr("intact"));
  SubmitMixedBatches(5);
  ReadTable();
}

TEST_F(ControlRecoveryTest, DeposedHaltedCoordinatorRejoins) {
  StartCluster();
  SubmitMixedBatches(5);
  RunFor(seconds(5));
  for (uint32_t id = 0; id < 3; ++id) {
    cluster_->KillProcess(cluster_->GetProcess(Role::kCoordinator, id));
  }
  cluster_->store().contents() = {};
  // The last coordinator starts an empty log, which the nodes halt. Nobody proposes anything to it.
  Process& last = cluster_->GetProcess(Role::kCoordinator, 2);
  cluster_->StartProcess(last);
  RunFor(seconds(20));
  last.runtime->Pause();
  StartAllProcesses();
  RunFor(seconds(10));
  last.runtime->Resume();
  RunFor(seconds(5));
  EXPECT_EQ(CountActiveCoordinators(), 1);
  Recover();
  WaitForStatus([](const Json& status) {
    return std::ranges::none_of(status["processes"],
                                [](const Json& process) { return process["state"] == "down"; });
  });
  ReadTable();
}

TEST_F(ControlRecoveryTest, UnrecoveredClusterNamesTheCommandAndKeepsItsData) {
  StartCluster();
  SubmitMixedBatches(20);
  const SimulatedControlStore::Contents contents = std::exchange(cluster_->store().contents(), {});
  const auto expect_refusal = [this] {
    RunFor(seconds(40));
    EXPECT_THAT(ListTables().message(), HasSubstr("buftree cluster recover"));
    EXPECT_THAT(OpenSession("new").message(), HasSubstr("buftree cluster recover"));
  };
  expect_refusal();
  RestartCoordinators();
  expect_refusal();
  CutAllPower();
  StartAllProcesses();
  expect_refusal();
  EXPECT_EQ(GetStatus()["is_halted"], true);

  CutAllPower();
  cluster_->store().contents() = contents;
  StartAllProcesses();
  ReadEveryCopy();
}

TEST_F(ControlRecoveryTest, OlderSessionsAndResultsAreUnknown) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, 10)));
  RunFor(seconds(2));
  LoseStore();
  Recover();
  EXPECT_EQ(kept_batches_.size(), 2);
  EXPECT_TRUE(IsUnknownOutcome(OpenSession("session")));
  EXPECT_TRUE(CallGateway<TableInfo>([](Gateway& gateway) {
                return gateway.GetResultTable(2);
              }).IsInvalid());
  EXPECT_THAT(RunRecoverCommand().status().message(), HasSubstr("up to sequence 2"));
  ReadTable();
}

TEST_F(ControlRecoveryTest, TakeoverAfterARecoveryKeepsTheSequencesOfANewTableExportable) {
  StartCluster();
  RunFor(seconds(2));
  LoseStore();
  Recover();
  History other_history;
  SimulatedClient other_client(*cluster_, other_history, "other", "other");
  cluster_->RunTask(other_client.CreateTable());
  ASSERT_EQ(cluster_->RunTask(other_client.SubmitBatches({Batch()})), 1);
  RestartCoordinators();
  WaitForRepair();
  EXPECT_EQ(cluster_->RunTask(other_client.ExportTable(other_client.last_sequence())),
            Status::OK());
}

TEST_F(ControlRecoveryTest, RecoveryWaitsForHostsThatMayHoldANewerBackup) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(2));
  KillNodes(2);
  KillNodes(3);
  LoseStore();
  const Status status = RunRecoverCommand().status();
  EXPECT_TRUE(IsRefusal(status)) << status;
  EXPECT_THAT(status.message(), HasSubstr("2 nodes on 2 hosts are down or empty (ids 2, 3)"));

  const Result<Recovery> recovery = RunRecoverCommand(/*allows_missing_hosts=*/true);
  ASSERT_EQ(recovery.status(), Status::OK());
  EXPECT_THAT(recovery->missing_nodes(), testing::ElementsAre(2, 3));
  AcceptRecovery(*recovery, ListAcknowledgedBatches());
  StartAllProcesses();
  ReadEveryCopy();
}

TEST_F(ControlRecoveryTest, BackupOlderThanATreeIsRefused) {
  StartCluster();
  // A new term has the last nodes hold the backup, whichever registered first.
  RestartCoordinators();
  ASSERT_TRUE(Submit(MakeInserts(0, 100)));
  RunFor(seconds(3));
  const auto old_disk = GetNode(3).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(3));
  CutAllPower();
  for (uint32_t id = 0; id < 3; ++id) {
    for (const std::string& name : GetNode(id).disk.ListFiles().ValueOrDie()) {
      if (name.starts_with("control-backup")) ASSERT_TRUE(GetNode(id).disk.RemoveFile(name).ok());
    }
  }
  GetNode(3).disk.RestoreSnapshot(old_disk);
  cluster_->store().contents() = {};
  StartAllProcesses();
  EXPECT_THAT(RunRecoverCommand().status().message(), HasSubstr("newer than every control backup"));
}

TEST_F(ControlRecoveryTest, DamagedBackupsOfAnIdleClusterAreWrittenAgain) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(60));
  const AlignedBuffer zeros(kIoAlignment);
  std::ranges::fill(zeros.span(), 0);
  for (uint32_t id = 0; id < cluster_->shape().node_count; ++id) {
    for (const std::string& name : GetNode(id).disk.ListFiles().ValueOrDie()) {
      if (!name.starts_with("control-backup")) continue;
      const auto file = GetNode(id).disk.OpenFile(name).ValueOrDie();
      ASSERT_EQ(file->Write(0, zeros.span(), IoPriority::kLog), Status::OK());
    }
  }
  RunFor(std::chrono::minutes(10));
  LoseStore();
  ASSERT_NO_FATAL_FAILURE(Recover());
  ReadTable();
}

TEST_F(ControlRecoveryTest, RecoveryDoesNotWaitForNodesThatAnIdleClusterHasRemoved) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  for (const uint32_t id : {0, 1}) {
    ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(id, NodeMode::kDraining)), Status::OK());
    WaitForStatus(
        [id](const Json& status) { return status["processes"][id]["mode"] == "drained"; });
    KillNodes(id);
  }
  RunFor(seconds(60));
  for (const uint32_t id : {0, 1}) {
    ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(id, NodeMode::kRemoved)), Status::OK());
  }
  RunFor(seconds(2));
  LoseStore();
  const Result<Recovery> recovery = RunRecoverCommand();
  ASSERT_EQ(recovery.status(), Status::OK());
  EXPECT_THAT(recovery->missing_nodes(), testing::IsEmpty());
}

TEST_F(ControlRecoveryTest, NodeOfAnotherClusterDoesNotHaltOneWithTables) {
  StartCluster(MakeShape(), /*seed=*/2);
  const auto other_disk = GetNode(3).disk.TakeSnapshot();
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  cluster_->KillProcess(GetNode(3));
  GetNode(3).disk.RestoreSnapshot(other_disk);
  cluster_->StartProcess(GetNode(3));
  RunFor(seconds(10));
  EXPECT_EQ(GetStatus()["is_halted"], false);
  ReadTable();
}

TEST_F(ControlRecoveryTest, LogIsNotCalledIntactBesideANodeOfAnotherCluster) {
  StartCluster(MakeShape(), /*seed=*/2);
  const auto other_disk = GetNode(3).disk.TakeSnapshot();
  StartCluster();
  cluster_->KillProcess(GetNode(3));
  GetNode(3).disk.RestoreSnapshot(other_disk);
  cluster_->StartProcess(GetNode(3));
  const Status status = RunRecoverCommand().status();
  EXPECT_TRUE(IsRefusal(status)) << status;
  EXPECT_THAT(status.message(), HasSubstr("another cluster"));
  EXPECT_EQ(GetStatus()["foreign_node_count"], 1);
  EraseHost(3);
  StartAllProcesses();
  RunFor(seconds(10));
  EXPECT_EQ(GetStatus()["foreign_node_count"], 0);
}

TEST_F(ControlRecoveryTest, LogIsNotCalledIntactWhileItsNodesAreDown) {
  StartCluster();
  CutAllPower();
  RestartCoordinators();
  const Status status = RunRecoverCommand().status();
  EXPECT_TRUE(IsRefusal(status)) << status;
  StartAllProcesses();
  WaitForRepair();
  EXPECT_THAT(RunRecoverCommand().status().message(), HasSubstr("intact"));
}

TEST_F(ControlRecoveryTest, SecondLossBeforeAnyBackupRepeatsNoNumber) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(2));
  LoseStore();
  const Result<Recovery> recovery = RunRecoverCommand();
  ASSERT_EQ(recovery.status(), Status::OK());
  for (uint32_t host = 0; host < 4; ++host) KillNodes(host);
  RunFor(seconds(5));
  // An attempt from this log would be issued again by a recovery from the same backup.
  EXPECT_FALSE(OpenSession("new").ok());
  CutAllPower();
  cluster_->store().contents() = {};
  StartAllProcesses();
  Recover();
  ReadTable();
}

// The parameter is a seed.
class RandomControlLossTest : public ControlRecoveryTest,
                              public testing::WithParamInterface<uint64_t> {
 protected:
  // One session, so that the order of its unacknowledged batches is known.
  struct Load {
    History history;
    std::optional<SimulatedClient> client;
    std::string session;
    // In order, without the refused ones.
    std::vector<Batch> submitted;
    bool is_stopped = false;
  };

  static ClusterShape GenerateShape(SeededRandom random) {
    ClusterShape shape = MakeShape();
    CoordinatorOptions& coordinator = shape.coordinator;
    coordinator.replication_factor = random.GenerateBool(0.7) ? 2 : 3;
    shape.host_count = coordinator.replication_factor + random.GenerateBelow(3);
    shape.node_count = shape.host_count + random.GenerateBelow(5);
    coordinator.group_size = random.GenerateBool(0.5) ? 0 : random.GenerateBetween(2, 4);
    coordinator.round_bytes_per_node = random.GenerateBetween(2, 16) * kKiB;
    coordinator.repair_delay = seconds(random.GenerateBetween(1, 10));
    coordinator.min_move_bytes = random.GenerateBetween(4, 32) * kKiB;
    coordinator.hot_range_policy = HotRangePolicy::kStripe;
    coordinator.cooling_bytes_per_node = random.GenerateBetween(2, 128) * kKiB;
    shape.tree.flush_interval = milliseconds(random.GenerateBetween(20, 2000));
    return shape;
  }

  Task<> SubmitBatches(Load& load) {
    SeededRandom& random = cluster_->random();
    while (!load.is_stopped) {
      std::vector<Batch> batches(random.GenerateBetween(1, 3));
      for (Batch& batch : batches) {
        batch =
            generator_->GenerateBatch(random.GenerateBool(0.1) ? 4000 : random.GenerateBelow(300));
      }
      const size_t earlier_count = load.submitted.size();
      load.submitted.append_range(batches);
      const size_t acknowledged_count = co_await load.client->SubmitBatches(std::move(batches));
      if (load.is_stopped) break;
      load.submitted.resize(earlier_count + acknowledged_count);
      co_await Sleep(cluster_->runtime(), random.GenerateDuration({}, milliseconds(300)));
    }
  }

  Task<> FetchLoadResults(Load& load) {
    for (; !load.is_stopped; co_await Sleep(cluster_->runtime(), milliseconds(100))) {
      co_await load.client->FetchResults();
    }
  }

  Load& StartLoad() {
    Load& load = loads_.emplace_back();
    load.session = "load" + std::to_string(loads_.size());
    load.client.emplace(*cluster_, load.history, load.session);
    // The session is in every backup from here on.
    EXPECT_EQ(OpenSession(load.session), Status::OK());
    RunFor(seconds(2));
    cluster_->Spawn(SubmitBatches(load));
    cluster_->Spawn(FetchLoadResults(load));
    return load;
  }

  void RunForUpTo(Duration limit) { RunFor(cluster_->random().GenerateDuration({}, limit)); }

  void LoseStoreUnderLoad() {
    SeededRandom& random = cluster_->random();
    std::vector<Batch> submitted = ListAcknowledgedBatches();
    Load& load = StartLoad();
    RunForUpTo(seconds(5));
    const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
    const bool loses_host = random.GenerateBool(0.3);
    if (random.GenerateBool(0.5)) cluster_->AddNode();
    // A repair is under way at the loss.
    if (!loses_host && random.GenerateBool(0.4)) {
      EraseHost(random.GenerateBelow(cluster_->shape().host_count));
      RunForUpTo(seconds(5));
      StartAllProcesses();
    }
    RunFor(seconds(1));
    RunForUpTo(seconds(6));

    // --gtest_output shows what the seeds cover.
    const Json status = GetStatus();
    RecordProperty("backfilling_shard_count", status["backfilling_shard_count"].dump());
    RecordProperty("hot_range_count", std::to_string(status["hot_ranges"].size()));
    RecordProperty("backlog_bytes", status["backlog_bytes"].dump());
    load.is_stopped = true;
    EXPECT_THAT(load.history.violations, testing::IsEmpty());
    // Only processes that keep running notice a rollback before the old log is continued.
    const bool cuts_power = random.GenerateBool(0.3);
    const bool rolls_back = !cuts_power && random.GenerateBool(0.3);
    cluster_->store().contents() = rolls_back ? old_contents : SimulatedControlStore::Contents();
    if (loses_host) EraseHost(random.GenerateBelow(cluster_->shape().host_count));
    RunForUpTo(seconds(2));
    if (cuts_power) CutAllPower();
    if (!rolls_back && random.GenerateBool(0.7)) RestartCoordinators();
    StartAllProcesses();
    RunForUpTo(seconds(10));

    const Result<Recovery> recovery = RunRecoverCommand();
    ASSERT_EQ(recovery.status(), Status::OK());
    const size_t earlier_count = kept_batches_.size() + submitted.size();
    submitted.append_range(load.submitted);
    ASSERT_NO_FATAL_FAILURE(AcceptRecovery(*recovery, std::move(submitted)));
    EXPECT_GE(kept_batches_.size(), earlier_count + load.history.batches.size());

    WaitForStatus([](const Json& current) { return current["is_ready"] == true; });
    WaitForRepair();
    EXPECT_TRUE(IsUnknownOutcome(OpenSession(load.session)));
    EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
    SubmitMixedBatches(3);
    ReadTable();
    ReadEveryCopy();
    WaitForRepair();
    EXPECT_THAT(CheckHistory(Renumber(history_)), testing::IsEmpty());
  }

  std::list<Load> loads_;
};

TEST_P(RandomControlLossTest, BatchesAreWholeUpToTheNamedSequenceAndAbsentAfterIt) {
  StartCluster(GenerateShape(SeededRandom(~GetParam())), GetParam());
  ASSERT_NO_FATAL_FAILURE(LoseStoreUnderLoad());
  if (cluster_->random().GenerateBool(0.3)) LoseStoreUnderLoad();
}

// BUFTREE_RECOVERY_SEEDS sets another number of seeds.
uint64_t GetSeedCount() {
  const char* const text = std::getenv("BUFTREE_RECOVERY_SEEDS");
  return text != nullptr ? std::stoull(text) : 12;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomControlLossTest, testing::Range(uint64_t{0}, GetSeedCount()));

}  // namespace
}  // namespace buftree
