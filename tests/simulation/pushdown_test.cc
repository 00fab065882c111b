// Overlapping windows of a hot merchant are exact while nodes fail and run out of memory.

#include <algorithm>
#include <chrono>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kNodeCount = 6;
constexpr uint64_t kColdKeyCount = 3000;

class PushdownTest : public ClusterFixture, public testing::WithParamInterface<HotRangePolicy> {
 protected:
  // Sorts among the cold keys.
  static std::string MakeHotKey(uint64_t time) {
    return WorkloadGenerator::MakeKey(1000) + "/" + WorkloadGenerator::MakeKey(time);
  }

  // Each insert is followed by a window that ends at it, and sometimes by a change of the past.
  Batch MakeTransactions(uint64_t count) {
    SeededRandom& random = cluster_->random();
    Batch batch;
    for (Operation& insert : MakeInserts(0, count)) {
      insert.key = MakeHotKey(++time_);
      batch.push_back(insert);
      const uint64_t length = random.GenerateBelow(random.GenerateBool(0.5) ? 30 : time_);
      Operation window{.type = Operation::Type::kRange,
                       .key = MakeHotKey(time_ - std::min(time_, length + 1)),
                       .end_key = MakeHotKey(time_)};
      if (random.GenerateBool(0.02)) window.key = WorkloadGenerator::MakeKey(0);
      if (!has_aggregates_ || random.GenerateBool(0.1)) window.limit = random.GenerateBelow(20);
      batch.push_back(window);
      if (!random.GenerateBool(0.2)) continue;
      insert.key = MakeHotKey(time_ - std::min(time_, random.GenerateBelow(500)));
      batch.push_back(random.GenerateBool(0.5)
                          ? insert
                          : Operation{.type = Operation::Type::kDelete, .key = insert.key});
    }
    return batch;
  }

  Task<> RestartNode(Process& node) {
    co_await Sleep(cluster_->runtime(), cluster_->random().GenerateDuration({}, milliseconds(100)));
    cluster_->KillProcess(node);
    co_await Sleep(cluster_->runtime(), milliseconds(500));
    cluster_->StartProcess(node);
  }

  uint64_t time_ = 0;
  bool has_aggregates_ = false;
};

TEST_P(PushdownTest, WindowsAreExactAfterFailovers) {
  ClusterShape shape = MakeShape();
  shape.node_count = kNodeCount;
  shape.coordinator.hot_range_policy = GetParam();
  shape.coordinator.round_bytes_per_node = 8 * kKiB;
  shape.coordinator.cooling_bytes_per_node = 256 * kKiB;
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, kColdKeyCount)));
  for (int number = 0; number < 32; ++number) {
    has_aggregates_ = number % 8 < 6;
    client_->set_selection({number % 2 == 0, number % 3 == 0, has_aggregates_});
    for (int count = 0; count < 2; ++count) SubmitUntilSaved(MakeTransactions(150));
    if (number >= 16) cluster_->Spawn(RestartNode(GetNode(number % kNodeCount)));
    FetchResults();
    if (number >= 16) WaitForRepair();
  }
  EXPECT_EQ(GetStatus()["hot_ranges"].empty(), GetParam() == HotRangePolicy::kNone);
  EXPECT_GT(client_->repeated_batch_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Policies, PushdownTest,
                         testing::Values(HotRangePolicy::kNone, HotRangePolicy::kStripe));

}  // namespace
}  // namespace buftree
