// The CPU time of a join follows the sum of its ranges, versions and rows, and not their product.

#include <string>

#include <gtest/gtest.h>

#include "record/cpu_timer.h"
#include "tree/passes/query_join.h"
#include "tree/storage/run_writer.h"
#include "tree/tree_harness.h"

namespace buftree::tree {
namespace {

constexpr uint64_t kSmallCount = 2000;
constexpr uint64_t kScaleFactor = 50;
// A quadratic join takes up to kScaleFactor times as long for each range.
constexpr double kMaxSlowdown = 8;

struct Workload {
  bool has_tombstones;
  bool has_distinct_ends;
};

// Joins `count` ranges with a limit of 1 and ascending stamps. Only the key `count` has a record.
// Returns the CPU time per range.
double MeasureJoin(Workload workload, uint64_t count) {
  const TreeLimits limits(MakeOptions(16 * kGiB));
  std::string versions;
  std::string queries;
  for (uint64_t number = 0; number < count; ++number) {
    if (workload.has_tombstones)
      AppendEntry({MakeKey(number), {}, 1, EntryKind::kDelete}, versions);
    const std::string upper = MakeKey(workload.has_distinct_ends ? number + 1 : count + 1);
    const std::string lower = MakeKey(workload.has_distinct_ends ? 0 : number);
    StoredQuery{lower, number + 2, true, {1, 1}, {1, 1}, upper}.AppendTo(queries);
  }
  AppendEntry({MakeKey(count), "value", 1, EntryKind::kInsert}, versions);
  MergingCursor cursor({BuildResidentExtents(versions, limits.run_block_bytes)}, {}, 0, limits);
  QueryJoin join({.sources = {BuildResidentExtents(queries, limits.run_block_bytes)},
                  .dropped_ranges = {{}},
                  .min_stamp = 0},
                 0, {0, kMaxStamp}, limits);

  size_t row_count = 0;
  const auto take_rows = [&] {
    for (const auto& [stream_id, rows] : join.TakeOutput().rows_by_stream) {
      row_count += TreeHarness::ToRows(rows).size();
    }
  };
  const double start_nanoseconds = GetThreadNanoseconds();
  for (; cursor.IsValid(); join.SkipVersions(cursor)) {
    while (!join.MatchVersion(cursor)) take_rows();
  }
  EXPECT_TRUE(join.FinishQueries(/*has_seen_all_versions=*/true));
  take_rows();
  EXPECT_EQ(row_count, workload.has_distinct_ends ? 0 : count);
  return (GetThreadNanoseconds() - start_nanoseconds) / static_cast<double>(count);
}

void ExpectLinearCost(Workload workload) {
  const double small_cost = MeasureJoin(workload, kSmallCount);
  EXPECT_LT(MeasureJoin(workload, kScaleFactor * kSmallCount), kMaxSlowdown * small_cost);
}

TEST(RangeCostTest, RangesThatStartBeforeOneRecord) { ExpectLinearCost({false, false}); }
TEST(RangeCostTest, RangesThatCrossTombstones) { ExpectLinearCost({true, false}); }
TEST(RangeCostTest, RangesThatEndAmongTombstones) { ExpectLinearCost({true, true}); }

}  // namespace
}  // namespace buftree::tree
