// Many small tables keep the directory small, so that a repair does not overload the control log.

#include <string>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using SmallTablesTest = ClusterFixture;

TEST_F(SmallTablesTest, EachTakesOneShardAndAWipedNodeIsRefilled) {
  constexpr int kTableCount = 998;
  ClusterShape shape = MakeShape();
  shape.node_memory_bytes = shape.gateway_memory_bytes = 64 * kMiB;
  shape.coordinator.min_move_bytes = CoordinatorOptions().min_move_bytes;
  StartCluster(shape);
  for (int index = 0; index < kTableCount; ++index) {
    const std::string name = "table" + std::to_string(index);
    SimulatedClient client(*cluster_, history_, name, name);
    cluster_->RunTask(client.CreateTable());
    ASSERT_EQ(cluster_->RunTask(client.SubmitBatches({MakeInserts(0, 300)})), 1);
  }
  const Json before = WaitForRepair();
  EXPECT_LE(before["shard_count"], kTableCount + 1);

  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.Wipe();
  cluster_->StartProcess(GetNode(1));
  const Json after = WaitForRepair();
  EXPECT_LE(after["shard_count"], kTableCount + 20);
  EXPECT_EQ(after["term"], before["term"]);
  // A repair takes about one entry per shard of the node, which has half of them.
  EXPECT_LT(after["control_log_index"].get<int>() - before["control_log_index"].get<int>(),
            2 * kTableCount);

  cluster_->KillProcess(GetNode(2));
  for (int index = 0; index < kTableCount; index += 37) {
    SimulatedClient client(*cluster_, history_, "reader", "table" + std::to_string(index));
    EXPECT_EQ(cluster_->RunTask(client.ExportTable()), Status::OK());
  }
}

}  // namespace
}  // namespace buftree
