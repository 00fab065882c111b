// A cluster with the routing level at its default group size.

#include <algorithm>
#include <chrono>
#include <ranges>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

class ScaleTest : public ClusterFixture {
 protected:
  void RunWorkload(uint32_t group_size);
};

TEST_F(ScaleTest, NodesTalkToFewPeersAndShareTheTable) { RunWorkload(10); }

// Takes minutes; see docs/internals/scale-simulation.md.
TEST_F(ScaleTest, DISABLED_ThousandNodes) { RunWorkload(32); }

void ScaleTest::RunWorkload(uint32_t group_size) {
  const uint32_t node_count = group_size * group_size;
  ClusterShape shape = MakeShape();
  shape.node_count = node_count;
  // Segments grow with it, so that the first batch is uploaded within the client's timeout.
  shape.node_memory_bytes = std::max<size_t>(kMiB, 10 * kKiB * node_count);
  shape.host_count = node_count / 4;
  shape.gateway_count = node_count / 8;
  shape.coordinator.group_size = group_size;
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, 200 * node_count)));
  SubmitMixedBatches(20);
  const Json status = WaitForRepair();

  uint64_t connection_count = 0;
  for (const uint32_t id : std::views::iota(0U, node_count)) {
    EXPECT_GT(GetNodeCounter(status, id, "stored_bytes"), 0);
    connection_count += GetNodeCounter(status, id, "connection_count");
  }
  // Direct exchange would connect every pair of nodes.
  EXPECT_LT(connection_count / node_count, 6 * group_size);

  KillNodes(0);
  ReadTable();
}

}  // namespace
}  // namespace buftree
