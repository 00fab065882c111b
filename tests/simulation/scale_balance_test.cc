// Nodes apply equal shares of a flood however its table began, and of a burst wherever it goes.

#include <algorithm>
#include <chrono>

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/scale_run.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

// Of the fullest node's update bytes over the mean.
constexpr double kMaxImbalance = 1.2;

ScaleRunOptions MakeOptions() {
  spdlog::set_level(spdlog::level::critical);
  return {.node_count = 36,
          .nodes_per_gateway = 12,
          .cost_model = {.cores_per_host = 2, .disk_bytes_per_second = 32 * kMiB},
          .sorted_records_per_node = 100'000,
          .load_batch_size = 30'000};
}

void ExpectCorrectRun(const ScaleReport& report) {
  EXPECT_TRUE(report.is_finished);
  EXPECT_EQ(report.failed_call_count, 0);
  EXPECT_EQ(report.mismatch_count, 0);
}

double MeasureFloodImbalance(TableStart table_start, bool shares_merchants) {
  ScaleRunOptions options = MakeOptions();
  // On fewer nodes, the largest merchant hardly needs stripes.
  if (table_start == TableStart::kTrickle) options.node_count = 64;
  options.shares_merchants = shares_merchants;
  options.table_start = table_start;
  options.flood_operations_per_node_second = 30'000;
  ScaleRun run(options);
  run.StartFlood();
  const ScaleReport report = run.RunFor(2s);
  ExpectCorrectRun(report);
  EXPECT_GT(report.completed_batch_count, 0);
  return report.fullest_node_ratio;
}

// Returns the higher imbalance of clients with their own merchants and with shared ones.
double MeasureFloodImbalance(TableStart table_start) {
  return std::max(MeasureFloodImbalance(table_start, /*shares_merchants=*/false),
                  MeasureFloodImbalance(table_start, /*shares_merchants=*/true));
}

// The burst has twice the bytes of the flood's table.
double MeasureBurstImbalance(BurstTarget target) {
  ScaleRunOptions options = MakeOptions();
  options.burst_target = target;
  const ScaleReport report = ScaleRun(options).RunBurst(60s);
  ExpectCorrectRun(report);
  return report.fullest_node_ratio;
}

TEST(FloodBalanceTest, ClientsStartTogether) {
  EXPECT_LT(MeasureFloodImbalance(TableStart::kTogether), kMaxImbalance);
}

TEST(FloodBalanceTest, OneClientStartsEarly) {
  EXPECT_LT(MeasureFloodImbalance(TableStart::kUneven), kMaxImbalance);
}

TEST(FloodBalanceTest, TableBeginsWithSmallBatches) {
  EXPECT_LT(MeasureFloodImbalance(TableStart::kTrickle), kMaxImbalance);
}

TEST(FloodBalanceTest, TableIsLoadedInKeyOrder) {
  EXPECT_LT(MeasureFloodImbalance(TableStart::kKeyOrder), kMaxImbalance);
}

TEST(BurstBalanceTest, BurstIntoEmptyTable) {
  EXPECT_LT(MeasureBurstImbalance(BurstTarget::kEmptyTable), kMaxImbalance);
}

TEST(BurstBalanceTest, BurstIntoTableWithOneShard) {
  EXPECT_LT(MeasureBurstImbalance(BurstTarget::kTinyTable), kMaxImbalance);
}

TEST(BurstBalanceTest, BurstIntoOneRangeOfASmallerTable) {
  EXPECT_LT(MeasureBurstImbalance(BurstTarget::kRange), kMaxImbalance);
}

}  // namespace
}  // namespace buftree
