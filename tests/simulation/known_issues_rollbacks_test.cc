// Open bugs that lose acknowledged changes, and their fixed variants. See
// journal/undetectable-rollbacks.md.

#include <chrono>
#include <cstdint>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include <gtest/gtest-spi.h>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Has one node on each host.
class RollbackIssueTest : public PlacedTableFixture {
 protected:
  void StartClusterWithBatch(uint32_t node_count) {
    ClusterShape shape = MakeShape();
    shape.node_count = node_count;
    shape.host_count = node_count + 1;
    StartCluster(shape);
    SubmitUntilSaved(MakeInserts(0, 100));
    RunFor(seconds(10));
  }

  void StartWithoutNodes(const std::set<uint32_t>& stopped_nodes) {
    for (const auto& process : cluster_->processes()) {
      if (process->role != Role::kNode || !stopped_nodes.contains(process->id)) {
        cluster_->StartProcess(*process);
      }
    }
    RunFor(seconds(20));
  }

  std::vector<SimulatedFileSystem::Snapshot> CopyDisks() {
    std::vector<SimulatedFileSystem::Snapshot> disks;
    disks.reserve(cluster_->shape().node_count);
    for (uint32_t id = 0; id < cluster_->shape().node_count; ++id) {
      disks.push_back(GetNode(id).disk.TakeSnapshot());
    }
    return disks;
  }

  void RestoreDisks(const std::vector<SimulatedFileSystem::Snapshot>& disks) {
    for (uint32_t id = 0; id < disks.size(); ++id) GetNode(id).disk.RestoreSnapshot(disks[id]);
  }

  wire::RecoverControlLog::Response Recover(bool allows_missing_hosts) {
    return cluster_->RunTask(cluster_->RecoverControlLog(allows_missing_hosts)).ValueOrDie();
  }

  // Returns the sequence number of a batch in a new table, which needs no missing node.
  uint64_t SubmitAfterRecovery() {
    WaitForStatus([](const Json& status) { return status["available_host_count"] >= 2; });
    History history;
    SimulatedClient client(*cluster_, history, "recovered", "recovered");
    cluster_->RunTask(client.CreateTable());
    EXPECT_EQ(cluster_->RunTask(client.SubmitBatches({MakeInserts(0, 10)})), 1);
    return client.last_sequence();
  }

  // Returns whether an export succeeds without the batch `sequence`. A halt would be right.
  bool ExportsWithoutBatch(uint64_t sequence) {
    export_history_ = {};
    export_client_.emplace(*cluster_, export_history_, "export");
    const auto export_table = [](SimulatedClient& client) -> Task<> {
      std::ignore = co_await client.ExportTable();
    };
    cluster_->Spawn(export_table(*export_client_));
    cluster_->simulator().RunUntil([&] { return !export_history_.exports.empty(); }, seconds(60));
    cluster_->CancelTasks();
    return !export_history_.exports.empty() && export_history_.exports.begin()->first < sequence;
  }

  void ExpectExportWithoutBatch(uint64_t sequence) {
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(ExportsWithoutBatch(sequence)), "ExportsWithoutBatch");
  }

  // Node 0 is paused too, and the others save a batch meanwhile.
  void ResumeCoordinatorOnOldLog(Duration pause, bool notices_pause = true) {
    ClusterShape shape = MakeShape();
    shape.coordinator.was_suspended_within = [notices_pause](Duration) { return notices_pause; };
    LoadTable(3, shape);
    proposer_.reset();
    Process& active = GetActiveCoordinator();
    active.runtime->Pause();
    GetNode(0).runtime->Pause();
    RunFor(milliseconds(100));
    const auto old_contents = cluster_->store().contents();
    RunFor(pause);
    SubmitUntilSaved(MakeInserts(100, 200));
    for (const auto& process : cluster_->processes()) {
      if (process.get() != &active && process.get() != &GetNode(0)) cluster_->KillProcess(*process);
    }
    cluster_->store().contents() = old_contents;
    active.runtime->Resume();
    GetNode(0).runtime->Resume();
    for (const uint32_t id : {0, 1})
      cluster_->StartProcess(cluster_->GetProcess(Role::kGateway, id));
  }

  History export_history_;
  std::optional<SimulatedClient> export_client_;
};

TEST_F(RollbackIssueTest, OldLogIsNoticedOnHostsThatARecoveryGaveUp) {
  StartClusterWithBatch(3);
  CutAllPower();
  const auto old_contents = cluster_->store().contents();
  StartWithoutNodes({0, 1});
  Recover(/*allows_missing_hosts=*/true);
  cluster_->AddNode();
  const uint64_t sequence = SubmitAfterRecovery();
  CutAllPower();
  cluster_->store().contents() = old_contents;
  StartWithoutNodes({2, 3});
  ExpectExportWithoutBatch(sequence);
}

TEST_F(RollbackIssueTest, OldLogIsNoticedBesideADirectoryOfTheSameTime) {
  StartClusterWithBatch(3);
  CutAllPower();
  const auto old_contents = cluster_->store().contents();
  const auto old_disk = GetNode(0).disk.TakeSnapshot();
  StartWithoutNodes({1});
  SubmitUntilSaved(MakeInserts(100, 200));
  CutAllPower();
  cluster_->store().contents() = old_contents;
  GetNode(0).disk.RestoreSnapshot(old_disk);
  StartWithoutNodes({2});
  ExpectExportWithoutBatch(client_->last_sequence());
}

TEST_F(RollbackIssueTest, OldLogOfTwoHostsIsNoticedBesideAnEmptyDirectory) {
  StartClusterWithBatch(2);
  const auto old_contents = cluster_->store().contents();
  KillNodes(1);
  cluster_->AddNode();
  RunFor(seconds(60));
  SubmitUntilSaved(MakeInserts(100, 200));
  CutAllPower();
  cluster_->store().contents() = old_contents;
  GetNode(0).disk.Wipe();
  StartWithoutNodes({2});
  ExpectExportWithoutBatch(client_->last_sequence());
}

TEST_F(RollbackIssueTest, RollbackOfEveryDiskIsNoticed) {
  StartClusterWithBatch(3);
  const auto old_contents = cluster_->store().contents();
  const auto old_disks = CopyDisks();
  SubmitUntilSaved(MakeInserts(100, 200));
  CutAllPower();
  cluster_->store().contents() = old_contents;
  RestoreDisks(old_disks);
  StartWithoutNodes({});
  ExpectExportWithoutBatch(client_->last_sequence());
}

// See journal/acknowledged-backup.md.
TEST_F(RollbackIssueTest, RecoveryKeepsADropThatWasAcknowledgedWhileOneOfTwoHostsWasDown) {
  StartClusterWithBatch(2);
  KillNodes(1);
  ASSERT_EQ(cluster_->RunTask(client_->DropTable()), Status::OK());
  CutAllPower();
  cluster_->store().contents() = {};
  GetNode(0).disk.Wipe();
  StartWithoutNodes({});
  const uint64_t table_count = Recover(/*allows_missing_hosts=*/false).table_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(table_count, 0), "table_count");
}

TEST_F(RollbackIssueTest, RecoveriesFromDifferentHostsRepeatNoSequenceNumber) {
  StartClusterWithBatch(2);
  CutAllPower();
  cluster_->store().contents() = {};
  StartWithoutNodes({1});
  Recover(/*allows_missing_hosts=*/true);
  cluster_->AddNode();
  const uint64_t issued_sequence = SubmitAfterRecovery();
  CutAllPower();
  cluster_->store().contents() = {};
  StartWithoutNodes({0, 2});
  const uint64_t reserved = Recover(/*allows_missing_hosts=*/true).recovery().reserved_sequence();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(reserved, issued_sequence), "issued_sequence");
}

// Memory that goes back takes the clock with it, so the coordinator notices no pause.
TEST_F(RollbackIssueTest, CoordinatorWhoseMemoryGoesBackWithTheLogExportsNoOldData) {
  ResumeCoordinatorOnOldLog(/*pause=*/seconds(5), /*notices_pause=*/false);
  ExpectExportWithoutBatch(client_->last_sequence());
}

TEST_F(RollbackIssueTest, CoordinatorThatWasPausedBrieflyDuringARestoreExportsNoOldData) {
  for (const Duration pause : {seconds(1), seconds(5)}) {
    ResumeCoordinatorOnOldLog(pause);
    EXPECT_FALSE(ExportsWithoutBatch(client_->last_sequence()));
    EXPECT_EQ(GetStatus()["is_log_unverified"], true);
  }
}

TEST_F(RollbackIssueTest, CoordinatorThatWasPausedDuringARestoreExportsNoOldData) {
  ResumeCoordinatorOnOldLog(/*pause=*/seconds(20));
  EXPECT_FALSE(ExportsWithoutBatch(client_->last_sequence()));
}

TEST_F(RollbackIssueTest, ClusterThatWasCreatedOnUnmountedDisksHaltsOnceTheyAreMounted) {
  StartClusterWithBatch(3);
  CutAllPower();
  const auto disks = CopyDisks();
  cluster_->store().contents() = {};
  for (const auto& process : cluster_->processes()) process->disk.Wipe();
  StartWithoutNodes({});
  ASSERT_EQ(cluster_->RunTask(cluster_->CreateCluster()), Status::OK());
  WaitForStatus([](const Json& status) { return status["is_ready"] == true; });
  cluster_->RunTask(client_->CreateTable());
  cluster_->KillProcess(GetNode(0));
  RestoreDisks({disks[0]});
  StartWithoutNodes({});
  ExpectExportWithoutBatch(client_->last_sequence());
}

TEST_F(RollbackIssueTest, SalvageOfAnOutdatedCopyBringsBackNoDeletedRecord) {
  StartClusterWithBatch(2);
  const auto old_disk = GetNode(1).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, 100)));
  ASSERT_TRUE(Submit(MakeInserts(100, kKeyCount)));
  RunFor(seconds(30));
  // The refill then lasts long enough to lose its source.
  cluster_->network().SetConditions({.min_delay = milliseconds(50), .max_delay = milliseconds(50)});
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.RestoreSnapshot(old_disk);
  cluster_->StartProcess(GetNode(1));
  WaitForStatus(
      [](const Json& status) { return GetNodeCounter(status, 1, "set_aside_bytes") > 0; });
  cluster_->KillProcess(GetNode(0));
  RunFor(seconds(30));
  cluster_->KillProcess(GetNode(1));
  GetNode(1).salvages_set_aside_copies = true;
  cluster_->StartProcess(GetNode(1));
  RunFor(seconds(60));
  ASSERT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
  EXPECT_NONFATAL_FAILURE(CheckRecordedHistory(), "CheckHistory");
  history_.exports.clear();
}

}  // namespace
}  // namespace buftree
