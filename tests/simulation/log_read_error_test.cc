// A log segment that cannot be read is reported and copied again, and is not erased before that.

#include <chrono>
#include <string>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

// Node 2 is down, so the last batch is on nodes 0 and 1 and stays in their logs. Node 2 needs it
// for the keys that it shares with either of them.
class LogReadErrorTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 3;
    shape.coordinator.repair_delay = std::chrono::hours(1);
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    WaitForRepair();
    cluster_->KillProcess(GetNode(2));
    RunFor(seconds(5));
    ASSERT_TRUE(Submit(MakeInserts(0, 100)));
    RunFor(seconds(15));
  }

  void FailLogReads() {
    const std::vector<std::string> names = *GetNode(0).disk.ListFiles();
    for (const std::string& name : names) {
      if (name.starts_with("log-")) GetNode(0).disk.FailReads(name);
    }
  }

  // Reads the table with node 0 as the only holder of the last batch.
  void ExpectBatchFromNodeZero() {
    cluster_->KillProcess(GetNode(1));
    cluster_->KillProcess(GetNode(0));
    cluster_->StartProcess(GetNode(0));
    cluster_->StartProcess(GetNode(2));
    RunFor(seconds(20));
    ASSERT_EQ(CountNodes(GetStatus(), "up"), 2);
    ReadTable();
  }
};

TEST_F(LogReadErrorTest, ScrubReportsAndReplacesAnUnreadableSegment) {
  FailLogReads();
  RunFor(seconds(15));
  EXPECT_GT(GetNodeCounter(GetStatus(), 0, "damage_count"), 0);
  ExpectBatchFromNodeZero();
}

TEST_F(LogReadErrorTest, NodeStartsWithAnUnreadableLogAndCopiesIt) {
  cluster_->KillProcess(GetNode(0));
  FailLogReads();
  cluster_->StartProcess(GetNode(0));
  RunFor(seconds(10));
  ASSERT_TRUE(GetNode(0).IsRunning());
  EXPECT_GT(GetNodeCounter(GetStatus(), 0, "damage_count"), 0);
  ExpectBatchFromNodeZero();
}

TEST_F(LogReadErrorTest, UnreadableLastCopyIsKept) {
  cluster_->KillProcess(GetNode(0));
  cluster_->StartProcess(GetNode(0));
  RunFor(seconds(5));
  cluster_->KillProcess(GetNode(1));
  FailLogReads();
  RunFor(seconds(30));
  EXPECT_GT(GetNodeCounter(GetStatus(), 0, "missing_segment_count"), 0);
  cluster_->KillProcess(GetNode(0));
  cluster_->StartProcess(GetNode(0));
  RunFor(seconds(30));
  EXPECT_GT(GetNodeCounter(GetStatus(), 0, "missing_segment_count"), 0);
  GetNode(0).disk.ClearReadFaults();
  ExpectBatchFromNodeZero();
}

}  // namespace
}  // namespace buftree
