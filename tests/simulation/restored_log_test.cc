// The control store may be an old copy, so each term must be fenced on the nodes.

#include <algorithm>
#include <array>
#include <chrono>
#include <set>
#include <tuple>
#include <vector>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;

constexpr char kFenceFileName[] = "control-fence-v1";

// Has one node on each host, by default four.
class RestoredLogTest : public ClusterFixture {
 protected:
  void SetUp() override { StartClusterWithBatch(4); }

  void StartClusterWithBatch(uint32_t node_count, uint32_t replication_factor = 2,
                             ClusterShape shape = MakeShape()) {
    shape.node_count = node_count;
    // Added nodes get hosts of their own.
    shape.host_count = node_count + 2;
    shape.coordinator.replication_factor = replication_factor;
    StartCluster(shape);
    SubmitUntilSaved(MakeInserts(0, 100));
    RunFor(seconds(5));
  }

  // Leaves nodes 1 and 3 without a trace of the batch that the log lacks.
  void RestoreOldLog() {
    CutAllPower();
    const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
    const std::array old_disks = {GetNode(1).disk.TakeSnapshot(), GetNode(3).disk.TakeSnapshot()};
    StartAllProcesses();
    SubmitUntilSaved(MakeInserts(100, 200));
    RunFor(seconds(5));
    CutAllPower();
    GetNode(1).disk.RestoreSnapshot(old_disks[0]);
    GetNode(3).disk.RestoreSnapshot(old_disks[1]);
    cluster_->store().contents() = old_contents;
  }

  void RestartWithoutNodes(const std::set<uint32_t>& stopped_nodes,
                           Duration run_time = seconds(20)) {
    CutAllPower();
    for (const auto& process : cluster_->processes()) {
      if (process->role != Role::kNode || !stopped_nodes.contains(process->host)) {
        cluster_->StartProcess(*process);
      }
    }
    RunFor(run_time);
  }

  void RestartProcesses(Role role, const Process* excluded = nullptr) {
    for (const auto& process : cluster_->processes()) {
      if (process->role != role || process.get() == excluded) continue;
      cluster_->KillProcess(*process);
      cluster_->StartProcess(*process);
    }
  }

  void KillWithActiveCoordinator(const std::set<uint32_t>& hosts) {
    Process& active = GetActiveCoordinator();
    for (const uint32_t host : hosts) KillNodes(host);
    cluster_->KillProcess(active);
    RunFor(seconds(1));
    cluster_->StartProcess(active);
  }

  void DrainNode(uint32_t id) {
    ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(id, NodeMode::kDraining)), Status::OK());
    WaitForStatus(
        [id](const Json& status) { return status["processes"][id]["mode"] == "drained"; });
  }

  Status OpenSession() {
    const auto open = [](Gateway& gateway) { return gateway.OpenSession("new", /*owner=*/0); };
    return cluster_
        ->RunTask(cluster_->CallGateway<SessionInfo>(cluster_->PickProcess(Role::kGateway), open,
                                                     seconds(60)))
        .status();
  }

  Status BeginExport() {
    const auto begin_export = [](Gateway& gateway) {
      return gateway.BeginExport("records", /*sequence=*/{}, /*idle_timeout=*/{}, /*owner=*/0);
    };
    return cluster_
        ->RunTask(cluster_->CallGateway<ExportInfo>(cluster_->PickProcess(Role::kGateway),
                                                    begin_export, seconds(60)))
        .status();
  }

  // Expects a recovery without `lost_nodes` to keep every acknowledged batch.
  void RecoverWithoutNodes(const std::set<uint32_t>& lost_nodes) {
    const auto response = cluster_->RunTask(cluster_->RecoverControlLog(true));
    ASSERT_EQ(response.status(), Status::OK());
    const uint64_t last_sequence = history_.batches.rbegin()->first;
    EXPECT_EQ(response->recovery().complete_sequence(), last_sequence);
    RestartWithoutNodes(lost_nodes);
    client_.emplace(*cluster_, recovered_history_, "recovered");
    ASSERT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
    history_.exports.emplace(last_sequence, recovered_history_.exports.begin()->second);
  }

  void ExpectRefusal() {
    const Status status = OpenSession();
    EXPECT_TRUE(IsRefusal(status)) << status;
    EXPECT_THAT(status.message(), HasSubstr("too few nodes have started"));
  }

  void ExpectService() {
    SubmitUntilSaved(MakeInserts(0, 10));
    ReadTable();
  }

  void ExpectHaltOnceAllNodesStart() {
    StartAllProcesses();
    RunFor(seconds(10));
    EXPECT_EQ(GetStatus()["is_halted"], true);
  }

  // Separate from `history_`, because a recovery skips sequence numbers.
  History recovered_history_;
};

TEST_F(RestoredLogTest, OldLogServesNothingAndHaltsOnceALaterNodeStarts) {
  RestoreOldLog();
  RestartWithoutNodes({0, 2});
  const Json backup_index = GetStatus()["control_backup_index"];
  ExpectRefusal();
  // Neither time, nor the processes that have started since, nor a further start, verify the log.
  RunFor(std::chrono::minutes(10));
  ExpectRefusal();
  RestartProcesses(Role::kCoordinator);
  RunFor(seconds(20));
  ExpectRefusal();
  RestartWithoutNodes({0, 2});
  ExpectRefusal();
  EXPECT_EQ(GetStatus()["control_backup_index"], backup_index);
  ExpectHaltOnceAllNodesStart();
}

TEST_F(RestoredLogTest, RequestOnAnOldLogWaitsForLateNodes) {
  RestoreOldLog();
  RestartWithoutNodes({0, 2}, seconds(3));
  const auto start_late_nodes = [](SimulatedCluster& cluster) -> Task<> {
    co_await Sleep(cluster.runtime(), seconds(8));
    for (const uint32_t id : {0, 2}) cluster.StartProcess(cluster.GetProcess(Role::kNode, id));
  };
  cluster_->Spawn(start_late_nodes(*cluster_));
  EXPECT_THAT(OpenSession().message(), HasSubstr("halted"));
}

TEST_F(RestoredLogTest, EmptyDirectoryCountsAsMissing) {
  RestoreOldLog();
  GetNode(0).disk.Wipe();
  RestartWithoutNodes({2});
  ExpectRefusal();
  ExpectHaltOnceAllNodesStart();
}

TEST_F(RestoredLogTest, EmptyDirectoryOfANodeWithoutReplicasCountsAsMissing) {
  ASSERT_EQ(cluster_->RunTask(client_->DropTable()), Status::OK());
  RunFor(seconds(5));
  CutAllPower();
  GetNode(0).disk.Wipe();
  RestartWithoutNodes({2});
  ExpectRefusal();
}

TEST_F(RestoredLogTest, FenceFileAloneHaltsALogThatLacksItsTerm) {
  RestoreOldLog();
  SimulatedFileSystem::Snapshot files = GetNode(1).disk.TakeSnapshot();
  files.insert_or_assign(kFenceFileName, GetNode(0).disk.TakeSnapshot().at(kFenceFileName));
  GetNode(1).disk.RestoreSnapshot(files);
  RestartWithoutNodes({0, 2});
  EXPECT_EQ(GetStatus()["is_halted"], true);
}

TEST_F(RestoredLogTest, QuerySegmentInMemoryLeavesAPositionInTheFenceFile) {
  StartClusterWithBatch(2);
  GetNode(0).disk.SetCapacity(0);
  const Batch lookups = MakeBatch(Operation::Type::kLookup, 0, kKeyCount);
  // These use up the space that the segment log has allocated.
  for (int count = 0; count < 40; ++count) {
    ASSERT_TRUE(Submit(lookups));
    FetchResults();
  }
  const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
  SimulatedFileSystem::Snapshot files = GetNode(0).disk.TakeSnapshot();
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(Submit(lookups));
  FetchResults();
  CutAllPower();
  // A power loss right after the acknowledgement would precede the next control backup.
  files.insert_or_assign(kFenceFileName, GetNode(0).disk.TakeSnapshot().at(kFenceFileName));
  GetNode(0).disk.RestoreSnapshot(files);
  cluster_->store().contents() = old_contents;
  RestartWithoutNodes({1});
  EXPECT_EQ(GetStatus()["is_halted"], true);
}

// Directories from before 0.4.0 have no fence file.
TEST_F(RestoredLogTest, FullDiskWithoutAFenceFileFencesATerm) {
  CutAllPower();
  SimulatedControlStore::Contents other_contents = cluster_->store().contents();
  SimulatedFileSystem& disk = GetNode(0).disk;
  SimulatedFileSystem::Snapshot files = disk.TakeSnapshot();
  // A control backup would halt the old log too.
  std::erase_if(files, [](const auto& file) { return file.first.starts_with("control-"); });
  disk.RestoreSnapshot(files);
  disk.SetCapacity(0);
  RestartWithoutNodes({2}, seconds(1));
  ASSERT_EQ(OpenSession(), Status::OK());

  CutAllPower();
  for (const auto& file : disk.TakeSnapshot()) {
    if (file.first.starts_with(kFenceFileName)) files.insert(file);
  }
  disk.RestoreSnapshot(files);
  std::swap(cluster_->store().contents(), other_contents);
  RestartWithoutNodes({1, 2, 3});
  EXPECT_EQ(GetStatus()["is_halted"], true);

  CutAllPower();
  cluster_->store().contents() = other_contents;
  disk.SetCapacity(kGiB);
  RestartWithoutNodes({});
  ExpectService();
  EXPECT_THAT(*disk.ListFiles(), testing::Contains(testing::StartsWith(kFenceFileName)).Times(1));
  EXPECT_THAT(*disk.ListFiles(), testing::Contains(kFenceFileName));
}

TEST_F(RestoredLogTest, CopyFromBetweenUploadAndCommitIsHaltedByTheNextBackup) {
  SimulatedControlStore::Contents old_contents;
  const auto copy_store = [](SimulatedCluster& cluster,
                             SimulatedControlStore::Contents& copy) -> Task<> {
    co_await Sleep(cluster.runtime(), seconds(2));
    copy = cluster.store().contents();
  };
  cluster_->Spawn(copy_store(*cluster_, old_contents));
  client_->set_commit_delay(seconds(4));
  ASSERT_TRUE(Submit(MakeInserts(100, 200)));
  RunFor(milliseconds(1200));
  CutAllPower();
  cluster_->store().contents() = old_contents;
  ExpectHaltOnceAllNodesStart();
}

TEST_F(RestoredLogTest, PausedActiveCoordinatorCommitsNothingToAnOldLog) {
  // A coordinator that notices its pause would not even open the session.
  ClusterShape shape = MakeShape();
  shape.coordinator.was_suspended_within = [](Duration) { return false; };
  StartClusterWithBatch(4, /*replication_factor=*/2, shape);
  Process& active = GetActiveCoordinator();
  active.runtime->Pause();
  GetNode(0).runtime->Pause();
  RunFor(milliseconds(100));
  const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
  // The nodes thereby know the incarnations that the old log will issue again.
  RestartProcesses(Role::kGateway);
  RunFor(seconds(2));
  SubmitUntilSaved(MakeInserts(100, 200));

  // The other nodes still answer the gateways, but their reports cannot halt the old log.
  for (const auto& process : cluster_->processes()) {
    if (process->role != Role::kCoordinator) continue;
    if (process.get() != &active) cluster_->KillProcess(*process);
    for (const uint32_t id : {1, 2, 3}) {
      cluster_->network().Partition({GetNode(id).address}, {process->address});
    }
  }
  RestartProcesses(Role::kGateway);
  cluster_->store().contents() = old_contents;
  active.runtime->Resume();
  GetNode(0).runtime->Resume();
  History old_history;
  SimulatedClient old_client(*cluster_, old_history, "old");
  EXPECT_EQ(cluster_->RunTask(old_client.SubmitBatches({MakeInserts(200, 300)})), 0);
  const Json status = GetStatus();
  EXPECT_EQ(status["is_halted"], false);
  EXPECT_EQ(status["sequence"], 1);
}

TEST_F(RestoredLogTest, PausedStandbyDoesNotVerifyAnOldLog) {
  Process& active = GetActiveCoordinator();
  Process& standby = cluster_->GetProcess(Role::kCoordinator, (active.id + 1) % 3);
  const std::array paused_processes = {&standby, &GetNode(1), &GetNode(3)};
  for (Process* process : paused_processes) process->runtime->Pause();
  RunFor(seconds(1));
  const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
  SubmitUntilSaved(Batch());
  RunFor(seconds(5));
  for (const auto& process : cluster_->processes()) {
    if (!std::ranges::contains(paused_processes, process.get())) cluster_->KillProcess(*process);
  }
  cluster_->store().contents() = old_contents;
  for (Process* process : paused_processes) process->runtime->Resume();
  RestartProcesses(Role::kGateway);
  RunFor(seconds(20));
  EXPECT_FALSE(OpenSession().ok());
  ExpectHaltOnceAllNodesStart();
}

TEST_F(RestoredLogTest, OldLogIsHaltedByNodesThatWereReplacedSince) {
  const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
  cluster_->AddNode();
  cluster_->AddNode();
  WaitForRepair();
  for (uint32_t id = 0; id < 4; ++id) DrainNode(id);
  SubmitUntilSaved(MakeInserts(100, 200));
  CutAllPower();
  cluster_->store().contents() = old_contents;
  RestartWithoutNodes({3, 4, 5});
  EXPECT_EQ(GetStatus()["is_halted"], true);
}

TEST_F(RestoredLogTest, TakeoverWithoutTwoHostsWaitsForOneOfThem) {
  KillWithActiveCoordinator({0, 2});
  RunFor(seconds(60));
  ExpectRefusal();
  cluster_->StartProcess(GetNode(0));
  ExpectService();
}

// The other tests expect refusals, and would pass with a fence that refuses too often.
TEST_F(RestoredLogTest, EveryLossThatTheManualToleratesDelaysATermByLessThanThreeSeconds) {
  struct Loss {
    uint32_t replication_factor;
    uint32_t host_count;
    std::set<uint32_t> stopped_hosts;
    std::set<uint32_t> emptied_hosts;
  };
  const std::vector<Loss> losses = {{2, 2, {}, {1}},  {2, 3, {0}, {}},    {2, 3, {}, {2}},
                                    {2, 4, {3}, {}},  {3, 3, {1}, {}},    {3, 3, {}, {0}},
                                    {3, 4, {0}, {3}}, {3, 4, {}, {1, 2}}, {3, 5, {2, 4}, {}}};
  for (const auto& [replication_factor, host_count, stopped_hosts, emptied_hosts] : losses) {
    SCOPED_TRACE(testing::PrintToString(
        std::tie(replication_factor, host_count, stopped_hosts, emptied_hosts)));
    StartClusterWithBatch(host_count, replication_factor);
    CutAllPower();
    for (const uint32_t host : emptied_hosts) GetNode(host).disk.Wipe();
    RestartWithoutNodes(stopped_hosts, seconds(3));
    EXPECT_EQ(GetStatus()["is_log_unverified"], false);
    EXPECT_EQ(OpenSession(), Status::OK());
  }
}

// The random faults destroy no host before this admission.
TEST_F(RestoredLogTest, AddedHostIsASpareOneWithinThreeSeconds) {
  StartClusterWithBatch(2);
  cluster_->AddNode();
  RunFor(seconds(3));
  RestartWithoutNodes({0});
  ExpectService();
}

TEST_F(RestoredLogTest, IntactLogServesOnceOnlyOneHostIsMissing) {
  RestartWithoutNodes({0, 2});
  ExpectRefusal();
  cluster_->StartProcess(GetNode(0));
  ExpectService();
}

TEST_F(RestoredLogTest, RecoveryWithoutTwoHostsKeepsEveryBatchOfTheLog) {
  SubmitUntilSaved(MakeInserts(100, 200));
  RestartWithoutNodes({2, 3});
  EXPECT_THAT(cluster_->RunTask(cluster_->RecoverControlLog(false)).status().message(),
              HasSubstr("--allow-missing-hosts"));
  const auto response = cluster_->RunTask(cluster_->RecoverControlLog(true));
  ASSERT_EQ(response.status(), Status::OK());
  EXPECT_EQ(response->recovery().complete_sequence(), 2);
  EXPECT_THAT(response->missing_nodes(), testing::ElementsAre(2, 3));
  RunFor(seconds(5));
  EXPECT_EQ(OpenSession(), Status::OK());
  StartAllProcesses();
  WaitForStatus([](const Json& status) { return status["is_ready"] == true; });
}

TEST_F(RestoredLogTest, DrainedHostDoesNotCountAsMissing) {
  DrainNode(2);
  RunFor(seconds(1));
  RestartWithoutNodes({0, 2});
  ExpectService();
}

TEST_F(RestoredLogTest, RemovedNodeDoesNotCountAsMissing) {
  // Node 0 has no replicas, and is the spare host of the holder set until it is removed.
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 3;
  shape.coordinator.repair_delay = std::chrono::hours(1);
  StartCluster(shape);
  ASSERT_EQ(cluster_->RunTask(client_->DropTable()), Status::OK());
  KillNodes(0);
  RunFor(seconds(10));
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(0, NodeMode::kRemoved)), Status::OK());
  RunFor(seconds(1));
  CutAllPower();
  GetNode(1).disk.Wipe();
  RestartWithoutNodes({0});
  EXPECT_EQ(OpenSession(), Status::OK());
}

TEST_F(RestoredLogTest, SpareHostWithoutReplicasFencesATermAfterItWasDown) {
  ClusterShape shape = MakeShape();
  shape.node_count = 2;
  shape.host_count = 3;
  shape.coordinator.repair_delay = std::chrono::hours(1);
  // The added node gets no replicas.
  shape.coordinator.min_move_bytes = kGiB;
  StartCluster(shape);
  SubmitUntilSaved(MakeInserts(0, 100));
  RunFor(seconds(5));
  cluster_->AddNode();
  WaitForStatus([](const Json& status) { return status["available_host_count"] == 3; });
  KillNodes(2);
  RunFor(seconds(5));
  SubmitUntilSaved(MakeInserts(100, 200));
  RunFor(seconds(10));
  RestartWithoutNodes({0});
  ASSERT_EQ(OpenSession(), Status::OK());
  ExpectService();
}

TEST_F(RestoredLogTest, ReplacedHostDoesNotCountAsMissing) {
  KillNodes(0);
  RunFor(seconds(60));
  RestartWithoutNodes({0, 2});
  ExpectService();
}

TEST_F(RestoredLogTest, HostsThatAFencedTermHasSeenFailDoNotDelayTheNext) {
  KillNodes(0);
  KillNodes(2);
  RunFor(seconds(5));
  RestartProcesses(Role::kCoordinator);
  EXPECT_EQ(OpenSession(), Status::OK());
}

TEST_F(RestoredLogTest, HostsAreLostOneAfterAnotherWithTheActiveCoordinator) {
  for (const uint32_t host : {0, 1}) {
    KillWithActiveCoordinator({host});
    ExpectService();
    RunFor(seconds(60));
  }
  KillWithActiveCoordinator({2});
  RunFor(seconds(20));
  // Host 2 may have continued alone in a later log.
  ExpectRefusal();
  RecoverWithoutNodes({0, 1, 2});
}

TEST_F(RestoredLogTest, HostsThatStopInTurnRestartWithoutTheLastOne) {
  for (uint32_t host = 0; host < 3; ++host) {
    KillNodes(host);
    RunFor(seconds(4));
  }
  RestartWithoutNodes({3});
  ExpectService();
}

TEST_F(RestoredLogTest, OneOfTwoHostsReturnsWithAnEmptyDirectory) {
  StartClusterWithBatch(2);
  KillWithActiveCoordinator({1});
  GetNode(1).disk.Wipe();
  StartAllProcesses();
  ExpectService();
}

TEST_F(RestoredLogTest, OneOfTwoHostsIsReplacedByARecoveryAfterATakeover) {
  StartClusterWithBatch(2);
  KillWithActiveCoordinator({1});
  cluster_->AddNode();
  RunFor(seconds(60));
  ExpectRefusal();
  RecoverWithoutNodes({1});
  SubmitUntilSaved(MakeInserts(100, 200));
}

TEST_F(RestoredLogTest, OneOfTwoHostsIsReplacedWithoutADrain) {
  for (const uint32_t lost_host : {0, 1}) {
    StartClusterWithBatch(2);
    KillNodes(lost_host);
    cluster_->AddNode();
    RunFor(seconds(60));
    EXPECT_TRUE(Submit(MakeInserts(100, 200)));
    RestartWithoutNodes({lost_host});
    ExpectService();
    CheckRecordedHistory();
  }
}

TEST_F(RestoredLogTest, TwoHostsServeAfterATakeoverWithoutOneOfTheirNodes) {
  ClusterShape shape = MakeShape();
  shape.node_count = 4;
  shape.host_count = 2;
  StartCluster(shape);
  cluster_->KillProcess(GetNode(3));
  RestartProcesses(Role::kCoordinator);
  ExpectService();
}

TEST_F(RestoredLogTest, OldLogServesNoExportFromAHostThatWasDrainedWhileDown) {
  for (const uint32_t lost_host : {0, 1}) {
    StartClusterWithBatch(2);
    const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
    KillNodes(lost_host);
    cluster_->AddNode();
    cluster_->AddNode();
    RunFor(seconds(10));
    ASSERT_NO_FATAL_FAILURE(DrainNode(lost_host));
    ASSERT_NO_FATAL_FAILURE(SubmitUntilSaved(MakeInserts(100, 200)));
    CutAllPower();
    cluster_->store().contents() = old_contents;
    RestartWithoutNodes({1 - lost_host, 2, 3});
    EXPECT_THAT(BeginExport().message(), HasSubstr("too few nodes have started"));
    ExpectHaltOnceAllNodesStart();
  }
}

// Nodes 0 and 1 admit the third host of the later batch while node 2 is down.
TEST_F(RestoredLogTest, OldLogWithThreeCopiesServesNoExportBesideAnEmptyDirectory) {
  for (const bool is_node_1_empty : {false, true}) {
    SCOPED_TRACE(is_node_1_empty);
    StartClusterWithBatch(3, /*replication_factor=*/3);
    const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
    KillNodes(2);
    cluster_->AddNode();
    RunFor(seconds(10));
    ASSERT_NO_FATAL_FAILURE(SubmitUntilSaved(MakeInserts(100, 200)));
    CutAllPower();
    cluster_->store().contents() = old_contents;
    GetNode(0).disk.Wipe();
    if (is_node_1_empty) GetNode(1).disk.Wipe();
    RestartWithoutNodes(is_node_1_empty ? std::set{3U} : std::set{1U, 3U});
    EXPECT_THAT(BeginExport().message(), HasSubstr("too few nodes have started"));
    ExpectHaltOnceAllNodesStart();
  }
}

// The running nodes and the log are the same as in the previous test.
TEST_F(RestoredLogTest, TakeoverWithTwoOfThreeCopiesMissingNeedsARecovery) {
  StartClusterWithBatch(3, /*replication_factor=*/3);
  CutAllPower();
  GetNode(0).disk.Wipe();
  RestartWithoutNodes({1});
  ExpectRefusal();
  RecoverWithoutNodes({1});
}

// Hosts 2 and 3 would fence an old log while one of the others is down, and one is empty.
TEST_F(RestoredLogTest, TwoOfFourHostsWithThreeCopiesAdmitNoOtherHost) {
  StartClusterWithBatch(4, /*replication_factor=*/3);
  KillNodes(2);
  KillNodes(3);
  cluster_->AddNode();
  RunFor(seconds(60));
  ASSERT_EQ(GetStatus()["available_host_count"], 2);
  RestartProcesses(Role::kCoordinator);
  RecoverWithoutNodes({2, 3});
  SubmitUntilSaved(MakeInserts(100, 200));
}

TEST_F(RestoredLogTest, TwoOfFourHostsWithThreeCopiesAreReplacedUnderTheirNames) {
  for (const bool has_takeover : {false, true}) {
    StartClusterWithBatch(4, /*replication_factor=*/3);
    for (const uint32_t host : {2, 3}) {
      KillNodes(host);
      GetNode(host).disk.Wipe();
    }
    if (has_takeover) RestartProcesses(Role::kCoordinator);
    RunFor(seconds(60));
    cluster_->StartProcess(GetNode(2));
    ExpectService();
    CheckRecordedHistory();
  }
}

// The two drained hosts would fence an old log without the third.
TEST_F(RestoredLogTest, DrainsOfTwoOfThreeHostsThatAreDownAdmitNoOtherHost) {
  StartClusterWithBatch(3);
  KillNodes(1);
  KillNodes(2);
  cluster_->AddNode();
  cluster_->AddNode();
  RunFor(seconds(10));
  for (const uint32_t id : {1, 2}) {
    ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(id, NodeMode::kDraining)), Status::OK());
  }
  RunFor(seconds(60));
  EXPECT_EQ(GetStatus()["available_host_count"], 1);
  RestartProcesses(Role::kCoordinator);
  ASSERT_EQ(cluster_->RunTask(cluster_->RecoverControlLog(true)).status(), Status::OK());
  RestartWithoutNodes({1, 2});
  EXPECT_EQ(GetStatus()["available_host_count"], 3);
}

TEST_F(RestoredLogTest, EmptyDirectoryIsAdmittedBesideALostHostWithThreeCopies) {
  StartClusterWithBatch(4, /*replication_factor=*/3);
  KillNodes(2);
  KillNodes(3);
  GetNode(3).disk.Wipe();
  // Several entries pass before the other nodes have synced the change.
  cluster_->network().SetConditions({.min_delay = milliseconds(40), .max_delay = milliseconds(50)});
  cluster_->StartProcess(GetNode(3));
  ExpectService();
}

TEST_F(RestoredLogTest, TakeoverDuringTheReentryOfANodeWaitsForALostHostWithThreeCopies) {
  StartClusterWithBatch(3, /*replication_factor=*/3);
  KillNodes(1);
  KillNodes(2);
  GetNode(2).disk.Wipe();
  RunFor(seconds(5));
  // Node 0 cannot sync the reentry of node 2.
  GetNode(0).disk.SetHung(true);
  cluster_->StartProcess(GetNode(2));
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 1; });
  CutAllPower();
  GetNode(0).disk.SetHung(false);
  RestartWithoutNodes({1});
  // Node 1 is one of two members, so it may have continued alone in a later log.
  ExpectRefusal();
  // An empty directory does not show that it has not.
  GetNode(1).disk.Wipe();
  cluster_->StartProcess(GetNode(1));
  RunFor(seconds(20));
  ExpectRefusal();
  RecoverWithoutNodes({});
}

TEST_F(RestoredLogTest, ErasedDrainedNodeDoesNotCountAsMissing) {
  DrainNode(0);
  CutAllPower();
  GetNode(0).disk.Wipe();
  RestartWithoutNodes({1});
  ExpectService();
}

TEST_F(RestoredLogTest, ErasedNodeDoesNotEnterWithItsLastReport) {
  DrainNode(0);
  KillNodes(0);
  GetNode(0).disk.Wipe();
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(0, NodeMode::kActive)), Status::OK());
  RunFor(seconds(1));
  RestartWithoutNodes({1});
  EXPECT_EQ(OpenSession(), Status::OK());
}

TEST_F(RestoredLogTest, ReplacedNodeWithAFullDiskDoesNotCountAsMissing) {
  GetNode(0).disk.SetCapacity(GetNode(0).disk.GetUsedBytes() / 2);
  for (int count = 0; count < 10; ++count) {
    Submit(MakeInserts(0, kKeyCount));
    RunFor(seconds(20));
  }
  RestartWithoutNodes({2});
  EXPECT_EQ(OpenSession(), Status::OK());
}

TEST_F(RestoredLogTest, OldLogThatHasServedNothingDoesNotHaltTheCurrentOne) {
  CutAllPower();
  SimulatedControlStore::Contents other_contents = cluster_->store().contents();
  RestartWithoutNodes({0}, seconds(1));
  SubmitUntilSaved(MakeInserts(100, 200));
  CutAllPower();
  std::swap(cluster_->store().contents(), other_contents);
  RestartWithoutNodes({1, 2, 3});
  ExpectRefusal();
  CutAllPower();
  cluster_->store().contents() = other_contents;
  RestartWithoutNodes({});
  ASSERT_EQ(GetStatus()["is_halted"], false);
  ExpectService();
}

TEST_F(RestoredLogTest, ClusterOnOneHostServesWithoutOneNodeAtATime) {
  ClusterShape shape = MakeShape();
  shape.host_count = shape.coordinator.replication_factor = 1;
  StartCluster(shape);
  for (const uint32_t id : {0, 1}) {
    cluster_->KillProcess(GetNode(id));
    RestartProcesses(Role::kCoordinator);
    EXPECT_EQ(OpenSession(), Status::OK());
    RunFor(seconds(20));
  }
}

TEST_F(RestoredLogTest, ClusterWithOneCopyServesWithoutOneHostButNotTwo) {
  StartClusterWithBatch(4, /*replication_factor=*/1);
  RestartWithoutNodes({0, 2});
  ExpectRefusal();
  RestartWithoutNodes({0});
  EXPECT_EQ(OpenSession(), Status::OK());
}

}  // namespace
}  // namespace buftree
