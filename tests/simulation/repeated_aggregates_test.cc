// Aggregates whose parts exceed the gateway's memory take several passes, each for some queries.

#include <chrono>
#include <cstdint>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

class RepeatedAggregatesTest : public PlacedTableFixture {
 protected:
  RepeatedAggregatesTest() {
    LoadTable(4);
    MoveRange(MakeRange(1000, kKeyCount), {2, 3});
    client_->set_selection({.has_aggregates = true});
  }

  // Each window spans both shards, and follows `insert_count` inserts.
  void SubmitWindows(uint64_t window_count, uint64_t insert_count = 0) {
    Batch batch;
    for (uint64_t index = 0; index < window_count; ++index) {
      batch.append_range(MakeInserts(900 + (index % 200), 900 + (index % 200) + insert_count));
      batch.push_back({.type = Operation::Type::kRange,
                       .key = WorkloadGenerator::MakeKey(700 + (index % 300)),
                       .end_key = WorkloadGenerator::MakeKey(kKeyCount),
                       .limit = 100});
    }
    ASSERT_TRUE(Submit(batch));
  }

  // Returns the bytes that the nodes deliver for the outstanding batches.
  uint64_t MeasureInputBytes() {
    const uint64_t previous_bytes = client_->aggregate_input_bytes();
    FetchResults();
    return client_->aggregate_input_bytes() - previous_bytes;
  }
};

TEST_F(RepeatedAggregatesTest, WindowsAcrossShardsRunAtMostThreeTimesOnAverage) {
  SubmitWindows(1);
  const uint64_t window_bytes = MeasureInputBytes();
  ASSERT_EQ(client_->repeated_batch_count(), 0);
  for (const uint64_t insert_count : {0, 2}) {
    SubmitWindows(300, insert_count);
    EXPECT_LE(MeasureInputBytes(), 3 * 300 * window_bytes) << "insert_count " << insert_count;
  }
  EXPECT_GT(client_->repeated_batch_count(), 10);
}

TEST_F(RepeatedAggregatesTest, StatusCountsTheDelayFromTheFirstPass) {
  SubmitWindows(300);
  cluster_->network().SetConditions(
      {.reorder_probability = 1, .max_reorder_delay = std::chrono::milliseconds(50)});
  const Time start_time = cluster_->simulator().GetTime();
  cluster_->Spawn(client_->FetchResults());
  Duration max_delay{};
  Duration elapsed{};
  while (client_->HasOutstandingResults() && elapsed < kTimeout) {
    RunFor(std::chrono::milliseconds(50));
    max_delay = std::max(max_delay, Duration(GetStatus().value("result_delay_microseconds", 0)));
    elapsed = cluster_->simulator().GetTime() - start_time;
  }
  ASSERT_GT(client_->repeated_batch_count(), 5);
  EXPECT_GT(max_delay, elapsed / 2);
}

}  // namespace
}  // namespace buftree
