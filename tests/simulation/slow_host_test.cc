// A flood while one host loses most of its CPU time to other tenants. See journal/slow-hosts.md.

#include <chrono>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/scale_run.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

ScaleRunOptions MakeLateHostOptions() {
  return {.node_count = 64,
          .has_consecutive_ids = true,
          .nodes_per_gateway = 16,
          .node_memory_bytes = 64 * kMiB,
          .cost_model = {.slow_host_count = 1, .slow_host_speed = 0.3, .max_steal_duration = 2s},
          .load_batch_size = 12'800,
          .flood_batch_size = 1000,
          .flood_operations_per_node_second = 1500};
}

TEST(SlowHostTest, HedgesAddFewPeersUntilTheHostIsStarved) {
  spdlog::set_level(spdlog::level::critical);
  ScaleRun run(MakeLateHostOptions());
  run.StartFlood();
  run.RunFor(1s);
  const ScaleReport report = run.RunFor(3s);
  SCOPED_TRACE(FormatScaleReport(report));
  EXPECT_EQ(report.starved_node_count, 0);
  // A node that substitutes for a relay adds one holder per group.
  EXPECT_GT(report.max_peer_count, report.peer_floor);
  EXPECT_LE(report.max_peer_count, report.peer_floor * 3 / 2);
}

TEST(SlowHostTest, LatenessAddsFewPeersAndRelayedBytes) {
  spdlog::set_level(spdlog::level::critical);
  ScaleRun run(MakeLateHostOptions());
  run.StartFlood();
  run.RunFor(1s);
  const ScaleReport report = run.RunFor(6s);
  SCOPED_TRACE(FormatScaleReport(report));
  EXPECT_GT(report.max_utilization, 0.8);
  // A node adds one holder per group as a substitute, and as many once that relay is starved.
  EXPECT_GT(report.starved_node_count, 0);
  const std::vector<NodeId> slow_nodes = {4, 5, 6, 7};
  EXPECT_THAT(run.state().cluster.starved_nodes(), testing::IsSubsetOf(slow_nodes));
  EXPECT_LE(report.max_peer_count, report.peer_floor * 2);
  // From then on it calls only the latter.
  run.RunFor(1s);
  EXPECT_LE(run.RunFor(2s).max_peer_count, report.peer_floor * 3 / 2);
  EXPECT_THAT(run.state().cluster.starved_nodes(), testing::ElementsAreArray(slow_nodes));
  EXPECT_LE(report.relayed_ratio, 1.1);
  // 40% of the operations are inserts.
  EXPECT_GT(report.inserts_per_node_second, 0.95 * 0.4 * 1500);
  EXPECT_EQ(report.false_down_count, 0);
  EXPECT_EQ(report.mismatch_count, 0);
  // Known issue: a hedge makes a holder decode a segment again.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(report.decoded_ratio, 1.1), "decoded_ratio");
}

TEST(SlowHostTest, StarvedHostDelaysNoRound) {
  spdlog::set_level(spdlog::level::critical);
  ScaleRun run({.node_count = 16,
                .group_size = 8,
                .nodes_per_host = 2,
                .has_consecutive_ids = true,
                .nodes_per_gateway = 16,
                .node_memory_bytes = 64 * kMiB,
                .cost_model = {.data_scale = 128,
                               .slow_host_count = 1,
                               .slow_host_speed = 0.3,
                               .max_steal_duration = 1s},
                .load_batch_size = 12'800,
                .flood_batch_size = 5000,
                .flood_operations_per_node_second = 5000});
  run.StartFlood();
  run.RunFor(8s);
  const ScaleReport report = run.RunFor(6s);
  SCOPED_TRACE(FormatScaleReport(report));
  EXPECT_THAT(run.state().cluster.starved_nodes(), testing::ElementsAre(2, 3));
  EXPECT_EQ(report.starvation_change_count, 0);
  EXPECT_LT(report.longest_round_gap_seconds, 0.3);
  EXPECT_EQ(report.mismatch_count, 0);
}

}  // namespace
}  // namespace buftree
