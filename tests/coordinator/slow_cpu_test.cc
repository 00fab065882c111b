#include "coordinator/health/slow_cpu_detector.h"

#include <array>
#include <vector>

#include <gtest/gtest.h>

namespace buftree {
namespace {

class SlowCpuTest : public testing::Test {
 protected:
  static constexpr NodeId kSlowNode = 3;

  // All nodes apply equal bytes for 30 s, with disks that are busy for `disk_utilization` of the
  // time. kSlowNode takes `cpu_factor` times the CPU time, and trails by `lag_round_count`.
  void Run(uint64_t cpu_factor, uint64_t lag_round_count, float disk_utilization) {
    for (int count = 0; count < 60; ++count) {
      ++round_;
      std::vector<const wire::ProcessReport*> pointers;
      for (NodeId node = 0; node < reports_.size(); ++node) {
        wire::ProcessReport& report = reports_.at(node);
        report.set_id(node);
        report.set_incarnation(node + 1);
        report.set_applied_round(round_ - (node == kSlowNode ? lag_round_count : 0));
        wire::NodeUsage& usage = *report.mutable_usage();
        usage.set_stored_bytes(stored_bytes_);
        usage.set_applied_bytes(usage.applied_bytes() + 4'000'000);
        usage.set_cpu_microseconds(usage.cpu_microseconds() +
                                   100'000 * (node == kSlowNode ? cpu_factor : 1));
        report.mutable_write_speed()->set_byte_count(3e8);
        report.mutable_write_speed()->set_busy_seconds(10);
        report.mutable_write_speed()->set_bytes_per_second(disk_utilization * 3e7F);
        pointers.push_back(&report);
      }
      detector_.Update(pointers, round_ - 2);
    }
  }

  std::array<wire::ProcessReport, 6> reports_;
  uint64_t round_ = 100;
  uint64_t stored_bytes_ = 0;
  SlowCpuDetector detector_;
};

TEST_F(SlowCpuTest, LaggingNodeGetsTheShareOfItsSpeedUntilItRecovers) {
  Run(2, 8, 0.4);
  EXPECT_NEAR(detector_.GetCapacity(kSlowNode), 0.5, 0.01);
  EXPECT_EQ(detector_.GetCapacity(0), 1);
  Run(2, 0, 0.4);
  EXPECT_NEAR(detector_.GetCapacity(kSlowNode), 0.5, 0.01);
  Run(1, 0, 0.4);
  Run(1, 0, 0.4);
  EXPECT_EQ(detector_.GetCapacity(kSlowNode), 1);
}

TEST_F(SlowCpuTest, LargeTreeIsSlowOnlyAfterMoreThanAPhaseOfMerges) {
  stored_bytes_ = 4'000'000'000;
  for (int count = 0; count < 10; ++count) Run(1, 0, 0.4);
  Run(2, 8, 0.4);
  EXPECT_EQ(detector_.GetCapacity(kSlowNode), 1);
  for (int count = 0; count < 10; ++count) Run(2, 8, 0.4);
  EXPECT_LT(detector_.GetCapacity(kSlowNode), 0.7);
}

TEST_F(SlowCpuTest, SlowNodeThatKeepsUpKeepsItsShare) {
  Run(2, 1, 0.4);
  EXPECT_EQ(detector_.GetCapacity(kSlowNode), 1);
}

TEST_F(SlowCpuTest, LaggingNodeOfMedianSpeedKeepsItsShare) {
  Run(1, 8, 0.4);
  EXPECT_EQ(detector_.GetCapacity(kSlowNode), 1);
}

TEST_F(SlowCpuTest, SharesAreEqualWhileTheDisksLimitTheCluster) {
  Run(2, 8, 0.8);
  EXPECT_EQ(detector_.GetCapacity(kSlowNode), 1);
  Run(2, 8, 0.4);
  EXPECT_LT(detector_.GetCapacity(kSlowNode), 1);
  Run(2, 0, 0.95);
  EXPECT_EQ(detector_.GetCapacity(kSlowNode), 1);
}

}  // namespace
}  // namespace buftree
