#include "node/update_share_meter.h"

#include <chrono>

#include <gtest/gtest.h>

namespace buftree {
namespace {

TEST(UpdateShareMeterTest, FollowsTheRecentShareAndKeepsItWhileIdle) {
  UpdateShareMeter meter;
  UpdateShareMeter::Sample sample{.cluster_bytes = 1'000'000};
  const auto add_samples = [&](uint64_t cluster_bytes, uint64_t update_count) {
    for (int index = 0; index < 100; ++index) {
      meter.AddSample(sample);
      sample = {sample.cluster_bytes + cluster_bytes, sample.update_count + update_count,
                sample.time + std::chrono::seconds(1)};
    }
  };
  add_samples(8000, 0);
  EXPECT_EQ(meter.ComputeClusterRate(5), 0);
  add_samples(8000, 10);
  EXPECT_NEAR(meter.ComputeClusterRate(5), 4000, 2);
  add_samples(8000, 20);
  add_samples(0, 0);
  EXPECT_NEAR(meter.ComputeClusterRate(5), 2000, 2);
  EXPECT_EQ(meter.ComputeClusterRate(0), 1);
}

}  // namespace
}  // namespace buftree
