// Added nodes that reach the cluster, but that no other process can call.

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

}  // namespace
}  // namespace buftree
