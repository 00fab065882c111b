// A cluster with the routing level at its default group size.

#include <chrono>
#include <ranges>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

constexpr uint32_t kGroupSize = 10;
constexpr uint32_t kNodeCount = kGroupSize * kGroupSize;

class ScaleTest : public ClusterFixture {};

TEST_F(ScaleTest, NodesTalkToFewPeersAndShareTheTable) {
  ClusterShape shape = MakeShape();
  shape.node_count = kNodeCount;
  shape.host_count = kNodeCount / 4;
  shape.gateway_count = kNodeCount / 8;
  shape.coordinator.group_size = kGroupSize;
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, 200 * kNodeCount)));
  SubmitMixedBatches(20);
  const Json status = WaitForRepair();

  uint64_t connection_count = 0;
  for (const uint32_t id : std::views::iota(0U, kNodeCount)) {
    EXPECT_GT(GetNodeCounter(status, id, "stored_bytes"), 0);
    connection_count += GetNodeCounter(status, id, "connection_count");
  }
  // Direct exchange would connect every pair of nodes.
  EXPECT_LT(connection_count / kNodeCount, 6 * kGroupSize);

  KillNodes(0);
  ReadTable();
}

}  // namespace
}  // namespace buftree
