// Open bugs in how work is spread, repeated and reported; each test has one expected failure.

#include <chrono>
#include <cstdint>

#include <gtest/gtest-spi.h>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

class LoadIssueTest : public PlacedTableFixture {
 protected:
  // Returns whether 30 batches in key order get a range striped. With `moves_last_shard`, every
  // fourth one is followed by a move like those of the levelling, which splits that shard.
  bool StripesAppends(bool moves_last_shard) {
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
      if (moves_last_shard && count % 4 == 0) {
        const KeyRange range = {MakeRange(first_index, first_index).lower, GetTableRange(1).upper};
        const NodeId node = count % 8 / 2;
        EXPECT_EQ(proposer.Propose(MakeSetReplicas(range, {node, node + 1})), Status::OK());
        WaitForRepair();
      }
      SubmitUntilSaved(MakeInserts(first_index, first_index + kBatchSize));
      if (!GetStatus()["hot_ranges"].empty()) return true;
    }
    return false;
  }
};

// Each repetition runs all queries of the batch, so the time is quadratic in the windows.
TEST_F(LoadIssueTest, WindowAggregatesAcrossShardsRepeatTheirBatchAtMostOnce) {
  LoadTable(4);
  MoveRange(MakeRange(1000, kKeyCount), {2, 3});
  Batch windows;
  for (uint64_t index = 0; index < 300; ++index) {
    windows.push_back({.type = Operation::Type::kRange,
                       .key = WorkloadGenerator::MakeKey(700 + index),
                       .end_key = WorkloadGenerator::MakeKey(kKeyCount),
                       .limit = 100});
  }
  client_->set_selection({.has_aggregates = true});
  ASSERT_TRUE(Submit(windows));
  FetchResults();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(client_->repeated_batch_count(), 1), "repeated_batch_count");
}

// See journal/bugs/levelling-delays-striping.md.
TEST_F(LoadIssueTest, MovesOfTheLastShardDoNotPreventItsStriping) {
  ASSERT_TRUE(StripesAppends(/*moves_last_shard=*/false));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(StripesAppends(/*moves_last_shard=*/true)), "StripesAppends");
}

TEST_F(LoadIssueTest, IdleClusterHasNoBusiestRange) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(std::chrono::minutes(2));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(GetStatus()["busiest_ranges"].empty()), "busiest_ranges");
}

}  // namespace
}  // namespace buftree
