// Nodes that reach the cluster, but that no other process can call.

#include <algorithm>
#include <chrono>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class ClosedPortTest : public ClusterFixture {};

TEST_F(ClosedPortTest, AddedNodesGetNoDataUntilTheirPortsAreOpen) {
  ClusterShape shape = MakeShape();
  shape.node_count = 2;
  shape.host_count = 5;
  StartCluster(shape);
  for (uint64_t index = 0; index < kKeyCount; index += 100) {
    SubmitUntilSaved(MakeInserts(index, index + 100));
  }
  for (int count = 0; count < 2; ++count) {
    cluster_->network().CloseInboundPort(cluster_->AddNode().address);
  }
  cluster_->AddNode();
  RunFor(seconds(120));

  const Json status = GetStatus();
  EXPECT_EQ(CountNodes(status, "joining"), 2);
  EXPECT_EQ(GetNodeCounter(status, 2, "stored_bytes"), 0);
  EXPECT_EQ(GetNodeCounter(status, 3, "stored_bytes"), 0);
  EXPECT_GT(GetNodeCounter(status, 4, "stored_bytes"), 0);
  ReadTable();

  cluster_->network().Heal();
  WaitForStatus([](const Json& current) {
    return GetNodeCounter(current, 2, "stored_bytes") > 0 &&
           GetNodeCounter(current, 3, "stored_bytes") > 0;
  });
  ReadTable();
}

TEST_F(ClosedPortTest, AddedNodesDelayNoCommit) {
  ClusterShape shape = MakeShape();
  shape.host_count = 16;
  StartCluster(shape);
  SubmitUntilSaved(MakeInserts(0, 100));
  cluster_->network().SetConditions({.disconnect_hint_probability = 0});
  for (int count = 0; count < 12; ++count) {
    cluster_->network().CloseInboundPort(cluster_->AddNode().address);
  }
  WaitForStatus([](const Json& status) { return CountNodes(status, "joining") == 12; });
  for (int count = 0; count < 10; ++count) {
    RunFor(seconds(10));
    const Time start_time = cluster_->runtime().GetTime();
    SubmitUntilSaved(MakeInserts(0, 10));
    // The shortest hedge timeout, in simulated time.
    EXPECT_LT(cluster_->runtime().GetTime() - start_time, std::chrono::milliseconds(250));
  }
}

TEST_F(ClosedPortTest, ReplacedNodeStaysJoiningUntilItsPortIsOpen) {
  StartCluster();
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  cluster_->KillProcess(GetNode(3));
  GetNode(3).disk.Wipe();
  cluster_->network().CloseInboundPort(GetNode(3).address);
  cluster_->StartProcess(GetNode(3));
  RunFor(seconds(60));
  EXPECT_EQ(CountNodes(GetStatus(), "joining"), 1);

  cluster_->network().Heal();
  WaitForStatus([](const Json& status) { return CountNodes(status, "up") == 4; });
  ReadTable();
}

TEST_F(ClosedPortTest, RestartedNodeStaysJoiningWhileItsPortIsClosed) {
  StartCluster();
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  RunFor(seconds(10));
  cluster_->KillProcess(GetNode(3));
  cluster_->network().CloseInboundPort(GetNode(3).address);
  cluster_->StartProcess(GetNode(3));
  RunFor(seconds(60));
  const Json status = GetStatus();
  EXPECT_EQ(CountNodes(status, "joining"), 1);
  EXPECT_EQ(status["processes"][3]["is_port_closed"], true);

  cluster_->network().Heal();
  WaitForStatus([](const Json& current) { return CountNodes(current, "up") == 4; });
}

TEST_F(ClosedPortTest, StatusShowsAPortThatClosesInAnIdleCluster) {
  StartCluster();
  cluster_->network().CloseInboundPort(GetNode(3).address);
  RunFor(seconds(10));
  const Json status = GetStatus();
  for (const int id : {0, 1, 2, 3}) EXPECT_EQ(status["processes"][id]["is_port_closed"], id == 3);

  cluster_->network().Heal();
  RunFor(seconds(10));
  EXPECT_EQ(GetStatus()["processes"][3]["is_port_closed"], false);
}

TEST_F(ClosedPortTest, StatusShowsClosedPortsOfALargeClusterWithinTenSeconds) {
  ClusterShape shape = MakeShape();
  shape.node_count = 48;
  StartCluster(shape);
  for (uint32_t id = 0; id < shape.node_count; id += 8) {
    cluster_->network().CloseInboundPort(GetNode(id).address);
  }
  RunFor(seconds(10));
  EXPECT_EQ(
      std::ranges::count_if(GetStatus()["processes"],
                            [](const Json& entry) { return entry.value("is_port_closed", false); }),
      6);
}

}  // namespace
}  // namespace buftree
