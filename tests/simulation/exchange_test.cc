// What the exchange costs, and that it goes on, while one process lags or is stalled.

#include <chrono>
#include <ranges>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

constexpr uint32_t kNodeCount = 12;

// The parameter is the group size.
class ExchangeTest : public ClusterFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.node_count = kNodeCount;
    shape.host_count = kNodeCount;
    shape.coordinator.group_size = GetParam();
    shape.coordinator.repair_delay = std::chrono::hours(1);
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    WaitForRepair();
  }

  uint64_t SumCounter(const std::string& name) {
    const Json status = GetStatus();
    uint64_t sum = 0;
    for (const uint32_t id : std::views::iota(0U, kNodeCount)) {
      sum += GetNodeCounter(status, id, name);
    }
    return sum;
  }
};

TEST_P(ExchangeTest, HealthyClusterLoadsEachSliceOnce) {
  for (int index = 0; index < 5; ++index) ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  WaitForRepair();
  // Each record is applied by two replicas.
  EXPECT_LE(SumCounter("decoded_bytes"), SumCounter("applied_bytes") / 2);
  EXPECT_LE(SumCounter("relayed_bytes"), SumCounter("applied_bytes"));
}

TEST_P(ExchangeTest, ReplayingNodeHasOnlyItsOwnSlicesRelayed) {
  Process& node = GetNode(kNodeCount - 1);
  cluster_->KillProcess(node);
  for (int index = 0; index < 5; ++index) SubmitUntilSaved(MakeInserts(0, kKeyCount));
  RunFor(seconds(10));
  cluster_->StartProcess(node);
  WaitForRepair();
  // The loads for its group included its slices, so at most those were relayed twice.
  const uint64_t replayed_bytes = GetNodeCounter(GetStatus(), node.id, "applied_bytes");
  EXPECT_GT(replayed_bytes, 0);
  EXPECT_LE(SumCounter("relayed_bytes"), SumCounter("applied_bytes") + 2 * replayed_bytes);
  ReadTable();
}

TEST_P(ExchangeTest, HolderWithAHungDiskIsSubstituted) {
  // The segments wait on the holders' disks, and in no cache, until the node replays them.
  Process& node = GetNode(kNodeCount - 1);
  cluster_->KillProcess(node);
  for (int index = 0; index < 5; ++index) SubmitUntilSaved(MakeInserts(0, kKeyCount));
  RunFor(seconds(10));
  const uint64_t round = GetNodeCounter(GetStatus(), 1, "applied_round");
  GetNode(0).disk.SetHung(true);
  cluster_->StartProcess(node);
  RunFor(seconds(10));
  EXPECT_GE(GetNodeCounter(GetStatus(), node.id, "applied_round"), round);
  GetNode(0).disk.SetHung(false);
  ReadTable();
}

INSTANTIATE_TEST_SUITE_P(GroupSizes, ExchangeTest, testing::Values(0, 4));

}  // namespace
}  // namespace buftree
