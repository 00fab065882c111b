// No batch that the cluster accepts takes the space that flushes and merges need.

#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

#include "simulation/cluster_fixture.h"
#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class DiskSpaceTest : public ClusterFixture {
 protected:
  void StartOnSmallDisks(uint32_t node_count, uint64_t capacity_bytes,
                         HotRangePolicy policy = HotRangePolicy::kMixed) {
    capacity_bytes_ = capacity_bytes;
    ClusterShape shape = MakeShape();
    shape.node_count = node_count;
    shape.host_count = 2;
    shape.node_memory_bytes = 4 * kMiB;
    shape.coordinator.history_retention = CoordinatorOptions().history_retention;
    shape.coordinator.hot_range_policy = policy;
    StartCluster(shape);
    for (uint32_t id = 0; id < node_count; ++id) GetNode(id).disk.SetCapacity(capacity_bytes_);
  }

  uint64_t GetMinAvailableBytes() {
    uint64_t byte_count = capacity_bytes_;
    for (uint32_t id = 0; id < cluster_->shape().node_count; ++id) {
      byte_count = std::min(byte_count, GetNode(id).disk.GetDiskSpace()->available_bytes);
    }
    return byte_count;
  }

  Batch MakeLargeInserts(uint64_t first_index, uint64_t end_index) {
    Batch batch = MakeInserts(first_index, end_index);
    for (Operation& operation : batch) operation.value += cluster_->random().GenerateString(4000);
    return batch;
  }

  // Returns the batches that were saved until inserts were refused for 20 s.
  std::vector<Batch> FillWithLongKeys() {
    std::vector<Batch> batches;
    for (int refusal_count = 0; refusal_count < 20; RunFor(seconds(refusal_count > 0 ? 1 : 0))) {
      Batch batch = MakeBatch(Operation::Type::kInsert, 0, 300);
      for (Operation& operation : batch) operation.key = cluster_->random().GenerateString(300);
      const bool is_saved = Submit(batch);
      refusal_count = is_saved ? 0 : refusal_count + 1;
      if (is_saved) batches.push_back(std::move(batch));
    }
    return batches;
  }

  void ExpectService() {
    RunFor(seconds(10));
    ASSERT_GT(GetMinAvailableBytes(), capacity_bytes_ / 25);
    SubmitUntilSaved(MakeBatch(Operation::Type::kLookup, 0, 10));
    FetchResults();
  }

  uint64_t capacity_bytes_ = 0;
};

// A tombstone is as large as its record, so the deletes take more space than the reserve has.
TEST_F(DiskSpaceTest, DeletesWaitForTheSpaceThatEarlierOnesFree) {
  StartOnSmallDisks(2, 64 * kMiB);
  std::vector<Batch> batches = FillWithLongKeys();
  ASSERT_LT(GetMinAvailableBytes(), capacity_bytes_ / 8);

  batches.resize(batches.size() / 5);
  for (Batch& batch : batches) {
    for (Operation& operation : batch) operation.type = Operation::Type::kDelete;
    ASSERT_TRUE(Submit(batch));
    ASSERT_GT(GetMinAvailableBytes(), 0);
  }
  RunFor(seconds(60));
  EXPECT_GT(GetMinAvailableBytes(), capacity_bytes_ / 6);
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

// The larger disks can hold the log of all deletes.
TEST_F(DiskSpaceTest, DeletesWaitForTheSpaceOfTheSmallerDisks) {
  StartOnSmallDisks(4, 24 * kMiB);
  for (const uint32_t id : {2, 3}) GetNode(id).disk.SetCapacity(kGiB);
  std::vector<Batch> batches = FillWithLongKeys();
  ASSERT_LT(GetMinAvailableBytes(), capacity_bytes_ / 8);

  batches.resize(batches.size() / 3);
  for (Batch& batch : batches) {
    for (Operation& operation : batch) operation.type = Operation::Type::kDelete;
    ASSERT_TRUE(Submit(batch));
    ASSERT_GT(GetMinAvailableBytes(), 0);
  }
  RunFor(seconds(60));
  EXPECT_GT(GetMinAvailableBytes(), capacity_bytes_ / 6);
  ExpectService();
}

TEST_F(DiskSpaceTest, LevellingDoesNotFillAnAddedSmallerDisk) {
  StartOnSmallDisks(3, kGiB);
  for (uint64_t index = 0; index < 12'000; index += 100) {
    SubmitUntilSaved(MakeLargeInserts(index, index + 100));
  }
  // An equal share would be about 23 MiB.
  constexpr uint64_t kSmallDiskBytes = 20 * kMiB;
  Process& node = cluster_->AddNode();
  cluster_->KillProcess(node);
  node.disk.SetCapacity(kSmallDiskBytes);
  cluster_->StartProcess(node);

  for (uint64_t index = 0; index < 60; ++index) {
    RunFor(seconds(10));
    ASSERT_TRUE(Submit(MakeInserts(index, index + 1)));
  }
  EXPECT_GT(node.disk.GetUsedBytes(), kSmallDiskBytes / 8);
  EXPECT_LT(node.disk.GetUsedBytes(), kSmallDiskBytes / 2);
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

// Node 2 has no replicas, and cannot write a checkpoint. The parameter tells whether it is drained.
class FullNodeWithoutReplicasTest : public PlacedTableFixture,
                                    public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    LoadTable(4);
    ASSERT_FALSE(proposer_->state().directory->HasReplicas(2));
    GetNode(2).disk.SetCapacity(GetNode(2).disk.GetUsedBytes());
    if (GetParam()) SetMode(NodeMode::kDraining);
    RunFor(seconds(2));
  }

  void SetMode(NodeMode mode) {
    ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(2, mode)), Status::OK());
  }

  void ExpectTruncation() {
    SubmitUntilSaved(MakeInserts(0, 100));
    RunFor(seconds(20));
    const Json status = GetStatus();
    EXPECT_EQ(status["durable_round"], status["planned_round"]);
  }

  void ExpectReturnWithSpace() {
    GetNode(2).disk.SetCapacity(kGiB);
    WaitForStatus([](const Json& status) { return CountNodes(status, "up") == 4; });
    MoveRange(GetTableRange(1), {2, 1});
    cluster_->KillProcess(GetNode(2));
    cluster_->StartProcess(GetNode(2));
    WaitForRepair();
    EXPECT_FALSE(proposer_->state().nodes.at(2).was_reset());
    ReadEveryCopy();
  }
};

TEST_P(FullNodeWithoutReplicasTest, LogIsTruncatedAndTheNodeIsUpOnlyWithANewCheckpoint) {
  ExpectTruncation();
  SetMode(NodeMode::kActive);
  ExpectTruncation();
  EXPECT_FALSE(proposer_->state().CanTakeData(2));
  ExpectReturnWithSpace();
}

TEST_P(FullNodeWithoutReplicasTest, LogIsTruncatedAfterARestartOfTheNode) {
  ExpectTruncation();
  cluster_->KillProcess(GetNode(2));
  cluster_->StartProcess(GetNode(2));
  ExpectTruncation();
  SetMode(NodeMode::kActive);
  ExpectReturnWithSpace();
}

INSTANTIATE_TEST_SUITE_P(Modes, FullNodeWithoutReplicasTest, testing::Bool());

// The parameter tells whether the nodes have more updates to apply than their memory holds.
class FullDiskTest : public DiskSpaceTest, public testing::WithParamInterface<bool> {
 protected:
  void FillDisks() {
    for (const uint32_t id : {0, 1}) GetNode(id).disk.SetCapacity(GetNode(id).disk.GetUsedBytes());
  }
};

TEST_P(FullDiskTest, DropFreesSpace) {
  StartOnSmallDisks(2, 64 * kMiB);
  SimulatedClient small_client(*cluster_, history_, "small", "small");
  SimulatedClient large_client(*cluster_, history_, "large", "large");
  cluster_->RunTask(small_client.CreateTable());
  cluster_->RunTask(large_client.CreateTable());
  ASSERT_EQ(cluster_->RunTask(small_client.SubmitBatches({MakeInserts(0, 10)})), 1);
  ASSERT_EQ(cluster_->RunTask(large_client.SubmitBatches({MakeLargeInserts(0, 2000)})), 1);
  RunFor(seconds(20));
  ASSERT_TRUE(Submit(MakeLargeInserts(0, GetParam() ? 1500 : 1)));
  FillDisks();
  RunFor(seconds(5));
  const Json status = GetStatus();
  ASSERT_EQ(status["closed_round"] < status["planned_round"], GetParam());

  // The first drop frees too little, and the other program takes that too.
  ASSERT_EQ(cluster_->RunTask(small_client.DropTable()), Status::OK());
  RunFor(seconds(5));
  FillDisks();
  ASSERT_EQ(cluster_->RunTask(large_client.DropTable()), Status::OK());
  RunFor(seconds(30));
  EXPECT_GT(GetMinAvailableBytes(), 4 * kMiB);
  ReadTable();
  CutAllPower();
  StartAllProcesses();
  WaitForRepair();
  ReadTable();
}

TEST_F(FullDiskTest, DropFreesTheLogOfItsTable) {
  StartOnSmallDisks(2, 256 * kMiB);
  SimulatedClient client(*cluster_, history_, "dropped", "dropped");
  cluster_->RunTask(client.CreateTable());
  // The flush of the other table's updates needs more space than the dropped one has in the tree.
  ASSERT_TRUE(Submit(MakeLargeInserts(0, 10)));
  ASSERT_EQ(cluster_->RunTask(client.SubmitBatches({MakeLargeInserts(0, 10'000)})), 1);
  FillDisks();
  RunFor(seconds(5));
  ASSERT_EQ(cluster_->RunTask(client.DropTable()), Status::OK());
  RunFor(seconds(30));
  EXPECT_GT(GetMinAvailableBytes(), 32 * kMiB);
  ReadTable();
}

INSTANTIATE_TEST_SUITE_P(Backlogs, FullDiskTest, testing::Bool());

// With two hosts nothing is striped, so keys after all others go to the nodes of the last shard.
// The attempts of a batch count as traffic only once, so they do not get that shard scattered.
TEST_F(DiskSpaceTest, BatchThatExceedsOneDiskIsRefused) {
  StartOnSmallDisks(12, 24 * kMiB);
  ASSERT_TRUE(Submit(MakeLargeInserts(0, 4000)));
  RunFor(seconds(20));
  const Batch batch = MakeLargeInserts(10'000, 18'000);
  for (int try_count = 0; try_count < 5; ++try_count, RunFor(seconds(10))) {
    ASSERT_FALSE(Submit(batch));
  }
  ExpectService();
}

TEST_F(DiskSpaceTest, BatchThatExceedsOneDiskIsRefusedAfterItHasWaitedForAPlacement) {
  StartOnSmallDisks(12, 24 * kMiB, HotRangePolicy::kNone);
  ASSERT_TRUE(Submit(MakeLargeInserts(0, 4000)));
  for (int try_count = 0; try_count < 3; ++try_count) {
    RunFor(seconds(20));
    const std::string index_name = "index" + std::to_string(try_count);
    SimulatedClient index_client(*cluster_, history_, index_name, index_name);
    cluster_->RunTask(index_client.CreateTable());
    Batch batch = MakeLargeInserts(10'000, 16'500);
    for (Operation& operation : MakeInserts(0, kKeyCount)) {
      operation.further_table = index_name;
      batch.push_back(operation);
    }
    ASSERT_FALSE(Submit(batch));
  }
  ExpectService();
}

// The node that is down keeps the log from being truncated, but the others flush their shares.
TEST_F(DiskSpaceTest, TakeoverDelaysNoInsertsThatAreSpreadOverEmptyDisks) {
  ClusterShape shape = MakeShape();
  shape.node_count = 12;
  shape.coordinator.repair_delay = kTimeout;
  StartCluster(shape);
  for (uint32_t id = 0; id < shape.node_count; ++id) GetNode(id).disk.SetCapacity(32 * kMiB);
  ASSERT_TRUE(Submit(MakeLargeInserts(0, 1000)));
  WaitForRepair();
  cluster_->KillProcess(GetNode(0));
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 1; });
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(Submit(MakeLargeInserts(0, 1000)));

  cluster_->KillProcess(GetActiveCoordinator());
  const Time start_time = cluster_->simulator().GetTime();
  SubmitUntilSaved(MakeLargeInserts(0, 1000));
  EXPECT_LT(cluster_->simulator().GetTime() - start_time, seconds(10));
}

TEST_F(DiskSpaceTest, BatchOfThatSizeIsSavedIfItsKeysAreSpread) {
  StartOnSmallDisks(12, 24 * kMiB);
  ASSERT_TRUE(Submit(MakeLargeInserts(0, 4000)));
  RunFor(seconds(20));
  Batch batch = MakeLargeInserts(0, 8000);
  for (size_t index = 0; index < batch.size(); ++index) {
    batch[index].key = WorkloadGenerator::MakeKey(index / 2) + std::to_string(index % 2);
  }
  // The segments of a try that the client has abandoned can cause a refusal.
  for (int try_count = 1; !Submit(batch); ++try_count, RunFor(seconds(10))) ASSERT_LT(try_count, 5);
  ExpectService();
}

}  // namespace
}  // namespace buftree
