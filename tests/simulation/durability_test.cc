// Saved batches survive what happens to disks.

#include <chrono>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class DurabilityTest : public ClusterFixture {};

TEST_F(DurabilityTest, BatchSurvivesPowerLossAndOneLostDiskRightAfterItsAcknowledgement) {
  for (uint32_t lost_node = 0; lost_node < 4; ++lost_node) {
    StartCluster();
    ASSERT_TRUE(Submit(MakeInserts(0, 500)));
    CutAllPower();
    GetNode(lost_node).disk.Wipe();
    StartAllProcesses();
    ReadTable();
    CheckRecordedHistory();
  }
}

TEST_F(DurabilityTest, ThreeCopiesSurviveTwoLostDisks) {
  ClusterShape shape = MakeShape();
  shape.coordinator.replication_factor = 3;
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(5));
  SubmitMixedBatches(5);
  CutAllPower();
  GetNode(0).disk.Wipe();
  GetNode(1).disk.Wipe();
  StartAllProcesses();
  ReadTable();
  ReadEveryCopy();
}

TEST_F(DurabilityTest, FailedSyncEndsTheProcessAndLosesNothing) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  GetNode(1).disk.FailNextSync();
  SubmitMixedBatches(10);
  EXPECT_EQ(GetNode(1).start_count, 2);
  ReadEveryCopy();
}

TEST_F(DurabilityTest, ReplicasAgreeAfterPowerLossAtEachWrite) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  Process& node = GetNode(0);
  for (uint64_t write_count = 0; write_count < 25; ++write_count) {
    node.disk.InterruptAfter(write_count, [&node] { node.runtime->Kill(); });
    while (node.IsRunning()) SubmitUntilSaved(generator_->GenerateBatch(100));
    cluster_->KillProcess(node);
    node.disk.LosePower();
    cluster_->StartProcess(node);
    FetchResults();
  }
  ReadEveryCopy();
}

TEST_F(DurabilityTest, OldDiskIsRefilledBeforeItAnswers) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(3));
  const auto snapshot = GetNode(2).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, kKeyCount / 2)));
  ASSERT_TRUE(Submit(MakeInserts(kKeyCount / 2, kKeyCount)));
  WaitForStatus(
      [](const Json& status) { return status["durable_round"] == status["planned_round"]; });
  cluster_->KillProcess(GetNode(2));
  GetNode(2).disk.RestoreSnapshot(snapshot);
  cluster_->StartProcess(GetNode(2));
  ReadTable();
  ReadEveryCopy();
}

TEST_F(DurabilityTest, ScrubRepairsFlippedBitsThatNoQueryReads) {
  ClusterShape shape = MakeShape();
  shape.tree.scrub_interval = seconds(10);
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(20));
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(GetNode(3).disk.FlipRandomBit("tree-data"));
  RunFor(seconds(40));
  // From here on, each range of node 3 has no other copy at some time.
  cluster_->KillProcess(GetNode(0));
  cluster_->KillProcess(GetNode(1));
  cluster_->KillProcess(GetNode(2));
  for (const uint32_t id : {0, 1}) cluster_->StartProcess(GetNode(id));
  ReadTable();
  cluster_->StartProcess(GetNode(2));
  ReadEveryCopy();
}

TEST_F(DurabilityTest, FlippedBitInTheLogIsReadFromTheOtherHolder) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  WaitForRepair();
  cluster_->KillProcess(GetNode(0));
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount / 4)));
  cluster_->KillProcess(GetNode(1));
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(GetNode(1).disk.FlipRandomBit("log-"));
  StartAllProcesses();
  ReadTable();
  ReadEveryCopy();
}

TEST_F(DurabilityTest, NodeWithCorruptMetadataIsRefilled) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  WaitForRepair();
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.FlipBit("tree-manifest", 0);
  cluster_->StartProcess(GetNode(1));
  ASSERT_THAT(*GetNode(1).disk.ListFiles(), testing::Contains("damaged-tree-data"));
  ReadEveryCopy();
  EXPECT_THAT(*GetNode(1).disk.ListFiles(), testing::Not(testing::Contains("damaged-tree-data")));
}

TEST_F(DurabilityTest, FullDiskRefusesInsertsAndDeletesMakeRoom) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 2;
  shape.coordinator.history_retention = CoordinatorOptions().history_retention;
  StartCluster(shape);
  for (const uint32_t id : {0, 1}) GetNode(id).disk.SetCapacity(24 * kMiB);
  uint64_t end_index = 0;
  // A refusal may pass once the log is truncated, so only a long series shows that disks are full.
  for (int refusal_count = 0; refusal_count < 30; RunFor(seconds(refusal_count > 0 ? 1 : 0))) {
    const bool is_saved = Submit(MakeInserts(end_index, end_index + 1000));
    EXPECT_TRUE(is_saved || end_index > 20'000) << "refusal at end_index " << end_index;
    end_index += is_saved ? 1000 : 0;
    refusal_count = is_saved ? 0 : refusal_count + 1;
    ASSERT_LT(end_index, 200'000);
  }
  EXPECT_GT(end_index, 100'000);
  ReadTable();
  for (uint64_t index = 0; index < end_index; index += 1000) {
    ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, index, index + 1000)));
  }
  WaitForStatus(
      [](const Json& status) { return GetNodeCounter(status, 0, "tree_disk_bytes") < 2 * kMiB; });
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  ReadTable();
}

TEST_F(DurabilityTest, LastCopyIsNotDiscardedWhenItsDiskIsMissing) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  WaitForRepair();
  std::vector<SimulatedFileSystem::Snapshot> snapshots;
  for (uint32_t id = 0; id < 4; ++id) {
    cluster_->KillProcess(GetNode(id));
    GetNode(id).disk.LosePower();
    snapshots.push_back(GetNode(id).disk.TakeSnapshot());
    GetNode(id).disk.Wipe();
  }
  StartAllProcesses();
  RunFor(seconds(30));
  EXPECT_GT(GetStatus()["unreachable_shard_count"], 0);
  EXPECT_FALSE(Submit(MakeBatch(Operation::Type::kLookup, 0, kKeyCount)));
  CutAllPower();
  StartAllProcesses();
  RunFor(seconds(30));
  EXPECT_GT(GetStatus()["unreachable_shard_count"], 0);
  EXPECT_EQ(GetStatus()["is_log_unverified"], true);
  EXPECT_TRUE(IsRefusal(cluster_->RunTask(client_->ExportTable())));

  for (uint32_t id = 0; id < 4; ++id) {
    cluster_->KillProcess(GetNode(id));
    GetNode(id).disk.RestoreSnapshot(snapshots[id]);
  }
  StartAllProcesses();
  ReadTable();
}

TEST_F(DurabilityTest, ClusterHaltsAndDeletesNothingIfTheControlLogLosesEntries) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, 100)));
  const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(3));
  CutAllPower();
  const auto new_contents = std::exchange(cluster_->store().contents(), old_contents);
  StartAllProcesses();
  WaitForStatus([](const Json& status) { return status["is_halted"] == true; });
  RunFor(seconds(30));
  EXPECT_EQ(GetStatus()["sequence"], 1);

  CutAllPower();
  cluster_->store().contents() = new_contents;
  StartAllProcesses();
  ReadTable();
}

}  // namespace
}  // namespace buftree
