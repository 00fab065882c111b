// Which traffic counts toward a hot range, and for how long.

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

class TrafficCountTest : public PlacedTableFixture {
 protected:
  enum class Levelling : uint8_t { kNone, kSplit, kMove, kSplitAndMove };

  // Returns how many batches in key order get a range striped. Every third one follows a move like
  // those of the levelling.
  std::optional<uint32_t> CountBatchesUntilStriping(Levelling levelling) {
    constexpr uint64_t kBatchSize = 150;
    ClusterShape shape = MakeShape();
    shape.coordinator.hot_range_policy = HotRangePolicy::kStripe;
    shape.coordinator.round_bytes_per_node = 8 * kKiB;
    shape.coordinator.cooling_bytes_per_node = 8 * kMiB;
    shape.coordinator.min_move_bytes = kGiB;
    StartCluster(shape);
    ControlProposer proposer(*cluster_);
    SubmitUntilSaved(MakeInserts(0, kKeyCount));
    WaitForRepair();
    for (uint32_t count = 0; count < 30; ++count) {
      const uint64_t first_index = kKeyCount + (count * kBatchSize);
      if (levelling != Levelling::kNone && count % 3 == 0) {
        KeyRange range = MakeRange(kKeyCount, first_index);
        if (levelling == Levelling::kSplitAndMove) range.lower = range.upper;
        if (levelling != Levelling::kSplit) range.upper = GetTableRange(1).upper;
        const NodeId node = count % 2 * 2;
        if (!range.IsEmpty()) {
          EXPECT_EQ(proposer.Propose(MakeSetReplicas(range, {node, node + 1})), Status::OK());
        }
        WaitForRepair();
      }
      SubmitUntilSaved(MakeInserts(first_index, first_index + kBatchSize));
      if (!GetStatus()["hot_ranges"].empty()) return count + 1;
    }
    return std::nullopt;
  }
};

TEST_F(TrafficCountTest, MovesOfTheLastShardDoNotDelayItsStriping) {
  const uint32_t expected_count = CountBatchesUntilStriping(Levelling::kNone).value();
  for (const auto levelling : {Levelling::kSplit, Levelling::kMove, Levelling::kSplitAndMove}) {
    EXPECT_THAT(CountBatchesUntilStriping(levelling),
                testing::Optional(testing::Le(expected_count + 1)))
        << static_cast<int>(levelling);
  }
}

TEST_F(TrafficCountTest, IdleClusterHasNoBusiestRange) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  EXPECT_FALSE(GetStatus()["busiest_ranges"].empty());
  RunFor(std::chrono::minutes(1));
  EXPECT_THAT(GetStatus()["busiest_ranges"], testing::IsEmpty());
}

}  // namespace
}  // namespace buftree
