// A repair that does not fit leaves the disk reserve for deletes, and resumes when space returns.

#include <chrono>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class RepairSpaceTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kRecordCount = 20'000;
  static constexpr uint64_t kBatchSize = 500;

  void FillCluster(uint32_t node_count) {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = node_count;
    shape.node_memory_bytes = 4 * kMiB;
    shape.coordinator.min_move_bytes = kMiB;
    StartCluster(shape);
    constexpr uint64_t kBatchCount = kRecordCount / kBatchSize;
    for (uint64_t batch_index = 0; batch_index < kBatchCount; ++batch_index) {
      Batch batch = MakeInserts(0, kBatchSize);
      for (uint64_t index = 0; index < kBatchSize; ++index) {
        batch[index].key = WorkloadGenerator::MakeKey(index * kBatchCount + batch_index);
        batch[index].value += cluster_->random().GenerateString(2000);
      }
      ASSERT_TRUE(Submit(batch));
    }
    RunFor(seconds(20));
    WaitForRepair();
  }

  void LimitFreeSpace(uint32_t id, uint64_t free_bytes) {
    GetNode(id).disk.SetCapacity(GetNode(id).disk.GetUsedBytes() + free_bytes);
  }

  DiskSpace GetDiskSpace(uint32_t id) { return *GetNode(id).disk.GetDiskSpace(); }

  // Loses node 0. Each of the others has space for a part of the copies only.
  void StallRepair() {
    FillCluster(3);
    for (const uint32_t id : {1, 2}) LimitFreeSpace(id, 8 * kMiB);
    KillNodes(0);
    RunFor(seconds(90));
    const Json status = GetStatus();
    EXPECT_GT(status["underreplicated_shard_count"], 0);
    EXPECT_EQ(status["is_disk_space_low"], true);
    for (const uint32_t id : {1, 2}) {
      // The reserve is a tenth. The manifest may take a little of it.
      ASSERT_GT(GetDiskSpace(id).available_bytes, GetDiskSpace(id).capacity_bytes / 11);
    }
  }
};

TEST_F(RepairSpaceTest, DirectoryReturnsAfterItsRefillWasSuspendedAndMovedAway) {
  ASSERT_NO_FATAL_FAILURE(FillCluster(3));
  Process& node = GetNode(0);
  cluster_->KillProcess(node);
  const SimulatedFileSystem::Snapshot directory = node.disk.TakeSnapshot();
  node.disk.Wipe();
  node.disk.SetCapacity(4 * kMiB);
  // Node 2 is the only target for the shards of the nodes 0 and 1, and can copy none of them.
  cluster_->network().Partition({GetNode(1).address}, {GetNode(2).address});
  cluster_->StartProcess(node);
  RunFor(seconds(60));
  ASSERT_EQ(GetNodeCounter(GetStatus(), 0, "is_backfill_suspended"), 1);

  KillNodes(1);
  cluster_->KillProcess(node);
  node.disk.SetCapacity(kGiB);
  node.disk.RestoreSnapshot(directory);
  cluster_->StartProcess(node);
  RunFor(seconds(20));
  ASSERT_EQ(GetStatus()["unreachable_shard_count"], 0);
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

TEST_F(RepairSpaceTest, DeletesCommitAndMakeRoomForTheRepair) {
  ASSERT_NO_FATAL_FAILURE(StallRepair());
  EXPECT_FALSE(Submit(MakeInserts(0, 10)));
  for (uint64_t first_index = 0; first_index < kRecordCount; first_index += 2 * kBatchSize) {
    ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, first_index, first_index + kBatchSize)));
  }
  WaitForRepair();
  SubmitUntilSaved(MakeInserts(0, 10));
  ReadTable();
  cluster_->KillProcess(GetNode(1));
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

TEST_F(RepairSpaceTest, SuspendedRepairSurvivesRestartsAndResumesOnALargerDisk) {
  ASSERT_NO_FATAL_FAILURE(StallRepair());
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, 100)));
  CutAllPower();
  for (const auto& process : cluster_->processes()) {
    if (process.get() != &GetNode(0)) cluster_->StartProcess(*process);
  }
  RunFor(seconds(30));
  ReadTable();
  for (const uint32_t id : {1, 2}) LimitFreeSpace(id, 64 * kMiB);
  WaitForRepair();
  cluster_->KillProcess(GetNode(2));
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

TEST_F(RepairSpaceTest, OutdatedTreeOnAFullDiskIsReplacedRangeByRange) {
  FillCluster(2);
  const auto directory = GetNode(1).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, 100)));
  RunFor(seconds(20));
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.RestoreSnapshot(directory);
  // Only the reserve is free.
  LimitFreeSpace(1, GetNode(1).disk.GetUsedBytes() / 9);
  const uint64_t tree_bytes = GetNodeCounter(GetStatus(), 0, "leaf_bytes");
  cluster_->StartProcess(GetNode(1));
  RunFor(seconds(4));
  WaitForStatus([&](const Json& status) {
    EXPECT_GT(GetNode(1).disk.GetUsedBytes(), tree_bytes / 10 * 9);
    return IsFullyReplicated(status);
  });
  cluster_->KillProcess(GetNode(0));
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

TEST_F(RepairSpaceTest, CopiesThatDoNotFitOnOneNodeGoToTheOthers) {
  FillCluster(4);
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.Wipe();
  LimitFreeSpace(1, 12 * kMiB);
  cluster_->StartProcess(GetNode(1));
  WaitForRepair();
  EXPECT_GT(GetDiskSpace(1).available_bytes, kMiB);
  cluster_->KillProcess(GetNode(0));
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

}  // namespace
}  // namespace buftree
