// After a start of all processes, the control log may be an old copy.

#include <array>
#include <chrono>
#include <memory>
#include <set>

#include <gtest/gtest-spi.h>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

// Has four nodes on four hosts.
class RestoredLogTest : public ClusterFixture {
 protected:
  void SetUp() override { StartClusterWithBatch(/*is_store_restored=*/true); }

  void StartClusterWithBatch(bool is_store_restored) {
    ClusterShape shape = MakeShape();
    shape.coordinator.is_store_restored = is_store_restored;
    shape.coordinator.is_store_copied = [flag = is_store_copied_] { return *flag; };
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

  void RestartCoordinators() {
    for (const auto& process : cluster_->processes()) {
      if (process->role != Role::kCoordinator) continue;
      cluster_->KillProcess(*process);
      cluster_->StartProcess(*process);
    }
    RunFor(seconds(20));
  }

  Status OpenSession() {
    const auto open = [](Gateway& gateway) { return gateway.OpenSession("new", /*owner=*/0); };
    return cluster_
        ->RunTask(cluster_->CallGateway<SessionInfo>(cluster_->PickProcess(Role::kGateway), open,
                                                     seconds(60)))
        .status();
  }

  void ExpectRefusal() {
    const Status status = OpenSession();
    EXPECT_TRUE(IsRefusal(status)) << status;
    EXPECT_THAT(status.message(), testing::HasSubstr("too few nodes have started"));
  }

  const std::shared_ptr<bool> is_store_copied_ = std::make_shared<bool>(false);
};

TEST_F(RestoredLogTest, OldLogServesNothingAndHaltsOnceALaterNodeStarts) {
  RestoreOldLog();
  RestartWithoutNodes({0, 2});
  const Json backup_index = GetStatus()["control_backup_index"];
  ExpectRefusal();
  // Neither the processes that have started since, nor a further start, verify the log.
  RestartCoordinators();
  ExpectRefusal();
  RestartWithoutNodes({0, 2});
  ExpectRefusal();
  EXPECT_EQ(GetStatus()["control_backup_index"], backup_index);

  StartAllProcesses();
  RunFor(seconds(10));
  EXPECT_EQ(GetStatus()["is_halted"], true);
}

TEST_F(RestoredLogTest, OldLogWithoutSignOfARestoreWaitsForLateNodes) {
  StartClusterWithBatch(/*is_store_restored=*/false);
  RestoreOldLog();
  RestartWithoutNodes({0, 2}, seconds(3));
  const auto start_late_nodes = [](SimulatedCluster& cluster) -> Task<> {
    co_await Sleep(cluster.runtime(), seconds(8));
    for (const uint32_t id : {0, 2}) cluster.StartProcess(cluster.GetProcess(Role::kNode, id));
  };
  cluster_->Spawn(start_late_nodes(*cluster_));
  EXPECT_THAT(OpenSession().message(), testing::HasSubstr("halted"));
}

TEST_F(RestoredLogTest, LogWithoutSignOfARestoreServesWithoutTwoHosts) {
  StartClusterWithBatch(/*is_store_restored=*/false);
  RestartWithoutNodes({0, 2}, seconds(3));
  EXPECT_EQ(OpenSession(), Status::OK());
}

TEST_F(RestoredLogTest, IntactLogServesOnceOnlyOneHostIsMissing) {
  RestartWithoutNodes({0, 2});
  ExpectRefusal();
  cluster_->StartProcess(GetNode(0));
  SubmitUntilSaved(MakeInserts(0, 10));
  ReadTable();
}

TEST_F(RestoredLogTest, DrainedHostDoesNotCountAsMissing) {
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(2, NodeMode::kDraining)), Status::OK());
  WaitForStatus([](const Json& status) { return status["processes"][2]["mode"] == "drained"; });
  RestartWithoutNodes({0, 2});
  EXPECT_EQ(OpenSession(), Status::OK());
}

TEST_F(RestoredLogTest, CopyAwaitsAReplacedNode) {
  KillNodes(0);
  RunFor(seconds(60));
  *is_store_copied_ = true;
  RestartWithoutNodes({0});
  ExpectRefusal();
  GetNode(0).disk.Wipe();
  cluster_->StartProcess(GetNode(0));
  SubmitUntilSaved(MakeInserts(0, 10));
  ReadTable();
}

TEST_F(RestoredLogTest, CopyDoesNotAwaitARemovedNode) {
  KillNodes(0);
  RunFor(seconds(60));
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(0, NodeMode::kRemoved)), Status::OK());
  *is_store_copied_ = true;
  RestartWithoutNodes({0});
  EXPECT_EQ(OpenSession(), Status::OK());
}

TEST_F(RestoredLogTest, ReplacedHostDoesNotCountAsMissing) {
  KillNodes(0);
  RunFor(seconds(60));
  RestartWithoutNodes({0, 2});
  SubmitUntilSaved(MakeInserts(0, 10));
  ReadTable();
}

TEST_F(RestoredLogTest, RunningProcessesVerifyTheLogWithoutTwoHosts) {
  KillNodes(0);
  KillNodes(2);
  RestartCoordinators();
  EXPECT_EQ(OpenSession(), Status::OK());
}

// A running process may have been paused since before the copy was taken.
TEST_F(RestoredLogTest, RunningProcessesDoNotVerifyACopy) {
  KillNodes(0);
  KillNodes(2);
  *is_store_copied_ = true;
  RestartCoordinators();
  ExpectRefusal();
  StartAllProcesses();
  SubmitUntilSaved(MakeInserts(0, 10));
  ReadTable();
}

// Known issue; see journal/bugs/paused-process-verifies-copy.md.
TEST_F(RestoredLogTest, ActiveCoordinatorDoesNotVerifyACopy) {
  KillNodes(0);
  KillNodes(2);
  Process& active = GetActiveCoordinator();
  *is_store_copied_ = true;
  for (const auto& process : cluster_->processes()) {
    if (process->role != Role::kCoordinator || process.get() == &active) continue;
    cluster_->KillProcess(*process);
    cluster_->StartProcess(*process);
  }
  RunFor(seconds(5));
  cluster_->KillProcess(active);
  RunFor(seconds(20));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsRefusal(OpenSession())), "IsRefusal");
}

TEST_F(RestoredLogTest, EmptyDirectoryStandsInForALostOne) {
  CutAllPower();
  GetNode(0).disk.Wipe();
  RestartWithoutNodes({1});
  EXPECT_EQ(OpenSession(), Status::OK());
}

}  // namespace
}  // namespace buftree
