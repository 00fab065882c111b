// Open bugs in how work is spread, repeated and reported; each test has one expected failure.

#include <cstdint>

#include <gtest/gtest-spi.h>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using LoadIssueTest = PlacedTableFixture;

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

}  // namespace
}  // namespace buftree
