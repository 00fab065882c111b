// A disk that hangs or cannot be read, and a paused node, delay results only briefly. All durations
// are virtual.

#include <chrono>
#include <string>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class FailedDiskTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kFailedNode = 1;

  void StartLoadedCluster(const ClusterShape& shape = MakeShape()) {
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    WaitForRepair();
  }

  // Overwrites some keys and reads all. Returns the time until the result is complete.
  Duration MeasureBatch() {
    const Time start_time = cluster_->simulator().GetTime();
    Batch batch = MakeInserts(0, kKeyCount / 10);
    batch.append_range(MakeBatch(Operation::Type::kLookup, 0, kKeyCount));
    EXPECT_TRUE(Submit(batch));
    FetchResults();
    return cluster_->simulator().GetTime() - start_time;
  }

  // Checks that the failed node is replaced, and that the log is truncated meanwhile.
  void ExpectReplacement(const std::string& fault_name) {
    for (int count = 0; count < 30; ++count) {
      EXPECT_LT(MeasureBatch(), seconds(10));
      RunFor(seconds(1));
    }
    const uint64_t round = GetStatus()["planned_round"];
    const Json status = WaitForStatus([&](const Json& current) {
      return current["underreplicated_shard_count"] == 0 &&
             current["underreplicated_segment_count"] == 0 && current["durable_round"] >= round;
    });
    for (uint32_t id = 0; id < cluster_->shape().node_count; ++id) {
      EXPECT_EQ(status["processes"][id]["state"], id == kFailedNode ? "down" : "up");
      EXPECT_EQ(status["processes"][id]["disk_fault"], id == kFailedNode ? fault_name : "none");
    }
  }

  void WaitUntilAllNodesAreUp() {
    WaitForStatus([&](const Json& status) {
      return CountNodes(status, "up") == cluster_->shape().node_count &&
             status["processes"][kFailedNode]["disk_fault"] == "none";
    });
  }
};

TEST_F(FailedDiskTest, NodeWithAHungDiskIsReplacedAndReturns) {
  StartLoadedCluster();
  GetNode(kFailedNode).disk.SetHung(true);
  ExpectReplacement("hung");
  GetNode(kFailedNode).disk.SetHung(false);
  WaitUntilAllNodesAreUp();
  ReadEveryCopy();
}

TEST_F(FailedDiskTest, NodeWithAnUnreadableDiskIsReplacedAndNotRefilled) {
  StartLoadedCluster();
  SimulatedFileSystem& disk = GetNode(kFailedNode).disk;
  disk.SetUnreadable(true);
  ExpectReplacement("unreadable");

  const uint64_t backfilled_bytes = GetNodeCounter(GetStatus(), kFailedNode, "backfilled_bytes");
  for (int count = 0; count < 10; ++count) MeasureBatch();
  RunFor(seconds(10));
  EXPECT_EQ(GetNodeCounter(GetStatus(), kFailedNode, "backfilled_bytes"), backfilled_bytes);
  EXPECT_EQ(GetNodeCounter(GetStatus(), kFailedNode, "stored_bytes"), 0);

  disk.SetUnreadable(false);
  WaitUntilAllNodesAreUp();
  ReadEveryCopy();
}

TEST_F(FailedDiskTest, NodeThatStartsOnAnUnreadableDiskIsReplaced) {
  StartLoadedCluster();
  Process& node = GetNode(kFailedNode);
  cluster_->KillProcess(node);
  node.disk.SetUnreadable(true);
  cluster_->StartProcess(node);
  ExpectReplacement("unreadable");
}

TEST_F(FailedDiskTest, EveryShardKeepsAReplicaWhenAllDisksHang) {
  StartLoadedCluster();
  const uint32_t node_count = cluster_->shape().node_count;
  for (uint32_t id = 0; id < node_count; ++id) {
    GetNode(id).disk.SetHung(true);
    // Stands for a request that is running.
    ASSERT_TRUE(GetNode(id).disk.ListFiles().ok());
  }
  RunFor(seconds(30));
  const Json status = GetStatus();
  EXPECT_EQ(status["processes"][kFailedNode]["disk_fault"], "hung");
  EXPECT_EQ(status["unreachable_shard_count"], 0);
  for (uint32_t id = 0; id < node_count; ++id) GetNode(id).disk.SetHung(false);
  WaitUntilAllNodesAreUp();
  ReadTable();
}

TEST_F(FailedDiskTest, RepairCopiesEverythingButTheDamagedBlocksOfItsSource) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 3;
  StartLoadedCluster(shape);
  RunFor(seconds(30));
  const uint64_t stored_bytes = GetNodeCounter(GetStatus(), 2, "stored_bytes");
  cluster_->KillProcess(GetNode(0));
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(GetNode(kFailedNode).disk.FailReadsOfRandomPage("tree-data"));
  }
  WaitForStatus([](const Json& status) {
    return status["damaged_shard_count"] > 0 &&
           status["underreplicated_shard_count"] == status["damaged_shard_count"];
  });

  // The copies that cannot be made keep no old versions.
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(60));
  EXPECT_LT(GetNodeCounter(GetStatus(), 2, "stored_bytes"), 4 * stored_bytes);

  cluster_->StartProcess(GetNode(0));
  WaitForStatus([](const Json& status) { return status["damaged_shard_count"] == 0; });
  GetNode(kFailedNode).disk.ClearReadFaults();
  ReadEveryCopy();
}

TEST_F(FailedDiskTest, ResultsDoNotWaitForTheTimeoutOfAPausedNode) {
  ClusterShape shape = MakeShape();
  shape.coordinator.node_timeout = seconds(60);
  StartLoadedCluster(shape);
  GetNode(kFailedNode).runtime->Pause();
  EXPECT_LT(MeasureBatch(), seconds(10));
  EXPECT_EQ(GetStatus()["processes"][kFailedNode]["state"], "joining");
  GetNode(kFailedNode).runtime->Resume();
  WaitUntilAllNodesAreUp();
  ReadEveryCopy();
}

}  // namespace
}  // namespace buftree
