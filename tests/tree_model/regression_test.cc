// Thresholds on the flood in virtual time, with a quarter of the standard table and delay bound.

#include <chrono>

#include <gtest/gtest.h>

#include "tree_model/flood_model.h"

namespace buftree::tree_model {
namespace {

constexpr std::chrono::seconds kBound(50);
constexpr ModelOptions kOptions{.node_count = 1, .record_count = 8'000'000, .delay_bound = kBound};

constexpr double kPeakRate = 150'000;

TEST(TreeModelTest, HoldsTheRateWithinBothBounds) {
  FloodModel model(kOptions);
  model.RunPhase(kPeakRate, 4 * kBound);
  const PhaseReport report = model.RunPhase(kPeakRate, 3 * kBound);
  EXPECT_EQ(report.dropped_count, 0);
  EXPECT_LE(report.acknowledgement_p99, 1);
  EXPECT_LE(report.result_delay_p99, kBound.count());
  EXPECT_LE(report.written_bytes / report.acknowledged_rate, 195);
  EXPECT_LE(report.space_ratio, 2.6);
}

TEST(TreeModelTest, HoldsARateThatNeedsNearlyAllOfBothCaps) {
  constexpr double kRate = 190'000;
  FloodModel model(kOptions);
  model.RunPhase(kRate, 3 * kBound);
  const PhaseReport report = model.RunPhase(kRate, 3 * kBound);
  EXPECT_EQ(report.dropped_count, 0);
  EXPECT_LE(report.acknowledgement_p99, 1);
  EXPECT_LE(report.result_delay_p99, kBound.count());
  EXPECT_LE(report.space_ratio, 3);
}

TEST(TreeModelTest, OverloadLowersOnlyTheAdmittedRate) {
  FloodModel model(kOptions);
  model.RunPhase(0.8 * kPeakRate, 2 * kBound);
  const PhaseReport overload = model.RunPhase(1.5 * kPeakRate, 3 * kBound);
  EXPECT_GE(overload.completed_rate, 0.9 * kPeakRate);
  // A pass takes as long as at full size, which is four times the share of this bound.
  EXPECT_LE(overload.result_delay_p99, 1.3 * kBound.count());
  model.RunPhase(0.8 * kPeakRate, kBound);
  const PhaseReport report = model.RunPhase(0.8 * kPeakRate, kBound);
  EXPECT_EQ(report.dropped_count, 0);
  EXPECT_LE(report.acknowledgement_p99, 1);
  EXPECT_LE(report.result_delay_p99, kBound.count());
}

}  // namespace
}  // namespace buftree::tree_model
