// A node pays for the open batches whose segments it holds, and not for those of the cluster.

#include <algorithm>
#include <chrono>
#include <vector>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class ControlViewTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kNodeCount = 24;

  struct Sizes {
    uint64_t coordinator_bytes = 0;
    uint64_t view_bytes = 0;
    // The most that a node has.
    uint64_t batch_count = 0;
  };

  void StartLargeCluster(uint32_t group_size) {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = kNodeCount;
    shape.coordinator.group_size = group_size;
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  }

  void AddOpenBatches(uint64_t count) {
    for (uint64_t index = 0; index < count; index += 50) {
      Batch batch = MakeInserts(index, index + 1);
      batch.append_range(MakeBatch(Operation::Type::kLookup, index, index + 20));
      ASSERT_EQ(cluster_->RunTask(client_->SubmitBatches(std::vector(50, batch))), 50);
    }
  }

  Sizes MeasureSizes() {
    WaitForStatus(
        [](const Json& status) { return status["durable_round"] == status["planned_round"]; });
    RunFor(seconds(2));
    const Json status = GetStatus();
    Sizes sizes{status["control_state_bytes"], status["control_view_bytes"]};
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      sizes.batch_count =
          std::max(sizes.batch_count, GetNodeCounter(status, node, "known_batch_count"));
    }
    return sizes;
  }
};

// Each batch has two segments on two holders each, so a node has a sixth of the batches.
TEST_F(ControlViewTest, NodesKeepOnlyTheirShareOfOpenBatches) {
  StartLargeCluster(0);
  uint64_t open_count = 0;
  for (const uint64_t added_count : {200, 600}) {
    AddOpenBatches(added_count);
    open_count += added_count;
    const Sizes sizes = MeasureSizes();
    EXPECT_GT(sizes.coordinator_bytes, open_count * 500);
    EXPECT_LT(sizes.view_bytes, sizes.coordinator_bytes / 3);
    EXPECT_GT(sizes.batch_count, 0);
    EXPECT_LT(sizes.batch_count, open_count / 3);
  }
  FetchResults();
  EXPECT_EQ(history_.results.size(), open_count);
  EXPECT_EQ(MeasureSizes().batch_count, 0);
}

// Each follower gets a snapshot with its own batches, and keeps their segments.
TEST_F(ControlViewTest, OpenBatchesSurviveARestartOfAllFollowers) {
  StartLargeCluster(6);
  AddOpenBatches(200);
  const Sizes before = MeasureSizes();
  // Restarted coordinators have no entries from before the checkpoint.
  CutAllPower();
  StartAllProcesses();
  WaitForRepair();
  EXPECT_EQ(MeasureSizes().batch_count, before.batch_count);
  FetchResults();
  EXPECT_EQ(history_.results.size(), 200);
}

}  // namespace
}  // namespace buftree
