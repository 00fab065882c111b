// A node pays for the open batches whose segments it holds, and not for those of the cluster.

#include <algorithm>
#include <chrono>
#include <ranges>
#include <vector>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

// Returns once the results of the batches in [first_sequence, last_sequence] are complete, and
// confirms none.
Task<Result<bool>> ReadResults(Gateway& gateway, uint64_t first_sequence, uint64_t last_sequence) {
  BUFTREE_CO_ASSIGN(const TableInfo table, co_await gateway.GetResultTable(first_sequence));
  BUFTREE_CO_ASSIGN(const uint64_t stream_id, co_await gateway.OpenResultStream(table.id, 0));
  const std::vector sequences(std::from_range, std::views::iota(first_sequence, last_sequence + 1));
  BUFTREE_CO_RETURN_NOT_OK(co_await gateway.SubscribeToResults(stream_id, sequences));
  for (size_t count = 0; count < sequences.size();) {
    BUFTREE_CO_ASSIGN(const auto events, co_await gateway.ReadResults(stream_id, seconds(1)));
    count += events.completed_sequences.size();
  }
  co_return true;
}

class ControlViewTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kNodeCount = 24;

  struct Sizes {
    uint64_t coordinator_bytes = 0;
    uint64_t view_bytes = 0;
    // The most that a node has.
    uint64_t batch_count = 0;
  };

  void StartLargeCluster(uint32_t group_size,
                         Duration repair_delay = MakeShape().coordinator.repair_delay) {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = kNodeCount;
    shape.coordinator.group_size = group_size;
    shape.coordinator.repair_delay = repair_delay;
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
    return MeasureCurrentSizes();
  }

  Sizes MeasureCurrentSizes() {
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

// No round is truncated while the node is down.
TEST_F(ControlViewTest, BatchesThatAreRepeatedForALostNodeLeaveTheViews) {
  constexpr uint64_t kOpenCount = 400;
  StartLargeCluster(6, /*repair_delay=*/kTimeout);
  AddOpenBatches(kOpenCount);
  const Sizes before = MeasureSizes();
  cluster_->KillProcess(GetNode(0));
  const uint64_t last_sequence = client_->last_sequence();
  const auto call = [&](Gateway& gateway) {
    return ReadResults(gateway, last_sequence - kOpenCount + 1, last_sequence);
  };
  Process& gateway = cluster_->GetProcess(Role::kGateway, 0);
  ASSERT_EQ(cluster_->RunTask(cluster_->CallGateway<bool>(gateway, call, kTimeout)).status(),
            Status::OK());
  // The lost node's segments have new holders.
  EXPECT_LT(MeasureCurrentSizes().batch_count, before.batch_count * 3 / 2);
  const Json status = GetStatus();
  EXPECT_EQ(CountNodes(status, "down"), 1);
  EXPECT_LT(status["durable_round"], status["planned_round"]);
  FetchResults();
  EXPECT_EQ(history_.results.size(), kOpenCount);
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
