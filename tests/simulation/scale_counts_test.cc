// Bounds on counts under the cost model, at two cluster sizes.

#include <chrono>
#include <cstdint>
#include <utility>

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/scale_run.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSmallNodeCount = 16;
constexpr uint32_t kLargeNodeCount = 64;

ScaleRunOptions MakeOptions(uint32_t node_count) {
  spdlog::set_level(spdlog::level::critical);
  return {.node_count = node_count,
          .nodes_per_gateway = 16,
          .node_memory_bytes = 64 * kMiB,
          .load_batch_size = 12'800,
          .flood_batch_size = 5000,
          .flood_operations_per_node_second = 500,
          .burst_records_per_node = 15'000};
}

// Returns the shards that one follower has scanned per second of a flood in which a host restarts.
double MeasureShardScans(uint32_t node_count) {
  ScaleRun run(MakeOptions(node_count));
  run.StartFlood();
  run.RunFor(1s);
  const ScaleReport steady = run.RunFor(2s);
  SCOPED_TRACE(FormatScaleReport(steady));
  // A node looks at a new segment once, and the interval between two searches adds a few.
  EXPECT_LT(steady.scanned_segments_per_entry * static_cast<double>(steady.entry_count),
            1.3 * static_cast<double>(steady.new_segment_count));
  EXPECT_GT(steady.completed_batch_count, 0);

  const ScaleReport restart = run.RunHostRestart(100ms, 2s);
  EXPECT_EQ(steady.mismatch_count + restart.mismatch_count, 0);
  return restart.scanned_shards_per_entry * static_cast<double>(restart.entry_count) /
         restart.seconds;
}

TEST(ScaleCountsTest, FollowersDoNotScanAllShards) {
  // Half of the larger cluster's shards. A follower builds each range set once, and a scan per
  // entry, round or report would exceed this several times.
  constexpr double kMaxScansPerSecond = 12.0 * kLargeNodeCount / 2;
  EXPECT_LT(MeasureShardScans(kSmallNodeCount), kMaxScansPerSecond);
  EXPECT_LT(MeasureShardScans(kLargeNodeCount), kMaxScansPerSecond);
}

TEST(ScaleCountsTest, SameOptionsGiveSameCounts) {
  const auto run_flood = [] {
    ScaleRun run(MakeOptions(kSmallNodeCount));
    run.StartFlood();
    return std::pair(FormatScaleReport(run.RunFor(1s)), run.cluster().simulator().GetTraceHash());
  };
  EXPECT_EQ(run_flood(), run_flood());
}

class OverloadTest : public testing::TestWithParam<uint32_t> {};

TEST_P(OverloadTest, BurstOnSaturatedCoresCreatesNoWork) {
  ScaleRunOptions options = MakeOptions(GetParam());
  options.flood_operations_per_node_second = 100;
  options.cost_model.shared_core_count = 0.012 * options.node_count;
  ScaleRun run(options);
  run.StartFlood();
  const ScaleReport report = run.RunBurst(60s);
  SCOPED_TRACE(FormatScaleReport(report));
  EXPECT_GT(report.mean_utilization, 0.95);
  EXPECT_TRUE(report.is_finished);
  EXPECT_LE(report.relayed_ratio, 1.2);
  EXPECT_LE(report.mean_peer_count, 1.3 * static_cast<double>(report.peer_floor));
  EXPECT_EQ(report.takeover_count, 0);
  EXPECT_EQ(report.false_down_count, 0);
  EXPECT_EQ(report.mismatch_count, 0);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, OverloadTest, testing::Values(36, kLargeNodeCount));

}  // namespace
}  // namespace buftree
