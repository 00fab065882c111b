// With the routing level, a node that replays rounds of large records must not stall the others.

#include <algorithm>
#include <chrono>
#include <tuple>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

// The parameters are the node count and the restarted node. Groups have two nodes.
class RoutedRestartTest : public ClusterFixture,
                          public testing::WithParamInterface<std::tuple<uint32_t, uint32_t>> {
 protected:
  // Two large records exceed a relay's memory, as two of 1 MiB do with `--memory 64MiB`.
  Batch MakeLargeInserts() {
    Batch batch;
    for (int index = 0; index < 40; ++index) {
      const uint64_t key_index = cluster_->random().GenerateBelow(kKeyCount);
      batch.append_range(MakeInserts(key_index, key_index + 1));
      batch.back().value += cluster_->random().GenerateString(index % 8 == 0 ? 19'000 : 400);
    }
    return batch;
  }

  // Returns the longest time from the submission of a batch until its rounds had closed.
  Duration SubmitBatchesFor(Duration duration) {
    Simulator& simulator = cluster_->simulator();
    Duration max_delay{};
    for (const Time end_time = simulator.GetTime() + duration; simulator.GetTime() < end_time;) {
      const Time start_time = simulator.GetTime();
      SubmitUntilSaved(MakeLargeInserts());
      WaitForStatus([](const Json& status) {
        return status["planned_sequence"] == status["sequence"] &&
               status["closed_round"] == status["planned_round"];
      });
      max_delay = std::max(max_delay, simulator.GetTime() - start_time);
      RunFor(200ms);
    }
    return max_delay;
  }
};

TEST_P(RoutedRestartTest, RoundsCloseWhileTheNodeCatchesUp) {
  const auto [node_count, restarted_id] = GetParam();
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = node_count;
  shape.coordinator.group_size = 2;
  shape.coordinator.repair_delay = 1h;
  StartCluster(shape);
  SubmitBatchesFor(1s);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    cluster_->KillProcess(GetNode(restarted_id));
    SubmitBatchesFor(8s);
    cluster_->StartProcess(GetNode(restarted_id));
    EXPECT_LT(SubmitBatchesFor(12s), 2s);
    EXPECT_EQ(CountNodes(GetStatus(), "up"), node_count);
    WaitForRepair();
  }
  ReadTable();
}

INSTANTIATE_TEST_SUITE_P(Nodes, RoutedRestartTest,
                         testing::Values(std::tuple(3, 2), std::tuple(3, 1), std::tuple(4, 3)));

}  // namespace
}  // namespace buftree
