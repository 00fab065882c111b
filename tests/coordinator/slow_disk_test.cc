#include <algorithm>
#include <chrono>
#include <cmath>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/health/slow_disk_detector.h"
#include "node/disk_speed_meter.h"

namespace buftree {
namespace {

using ::testing::DoubleNear;
using ::testing::Each;
using ::testing::ElementsAre;

// The disks of four nodes, of which the last is the one under test.
class SlowDiskTest : public testing::Test {
 protected:
  struct Disk {
    double speed = 1;
    double offered_bytes_per_second = 10e6;
    double request_bytes = 256e3;
    // Requests take no time while the load is below the disk's speed.
    bool has_token_bucket = false;
    DiskSpeedMeter::Counters counters;
    DiskSpeedMeter meter{{}};
  };

  // A healthy disk has 100 MB/s and a seek of 2 ms.
  static void RunDisk(Disk& disk, double seconds) {
    const double request_seconds = (0.002 + disk.request_bytes / 100e6) / disk.speed;
    const double utilization = disk.offered_bytes_per_second / disk.request_bytes * request_seconds;
    const double busy_seconds = seconds * std::min(utilization, 1.0);
    disk.counters.request_count += std::lround(busy_seconds / request_seconds);
    disk.counters.byte_count +=
        static_cast<uint64_t>(busy_seconds / request_seconds * disk.request_bytes);
    disk.counters.busy_microseconds += static_cast<uint64_t>(
        busy_seconds * (disk.has_token_bucket && utilization < 1 ? 1e5 : 1e6));
  }

  // Returns the nodes' capacities afterwards.
  std::vector<double> RunFor(int seconds) {
    std::vector<wire::ProcessReport> reports(disks_.size());
    for (int second = 0; second < seconds; ++second) {
      now_ += std::chrono::seconds(1);
      std::vector<const wire::ProcessReport*> pointers;
      for (NodeId node = 0; node < disks_.size(); ++node) {
        Disk& disk = disks_[node];
        RunDisk(disk, 1);
        disk.meter.AddSample(disk.counters, now_);
        reports[node].set_id(node);
        *reports[node].mutable_read_speed() = disk.meter.speed();
        pointers.push_back(&reports[node]);
      }
      detector_.Update(pointers);
    }
    std::vector<double> capacities(disks_.size());
    for (NodeId node = 0; node < disks_.size(); ++node)
      capacities[node] = detector_.GetCapacity(node);
    return capacities;
  }

  std::vector<Disk> disks_{4};
  Disk& disk_ = disks_.back();
  SlowDiskDetector detector_;
  Time now_{};
};

TEST_F(SlowDiskTest, FindsASlowDiskKeepsItWithoutLoadAndReleasesItAfterRecovery) {
  EXPECT_THAT(RunFor(60), Each(1));
  disk_.speed = 0.1;
  EXPECT_THAT(RunFor(60), ElementsAre(1, 1, 1, DoubleNear(0.1, 0.06)));
  disk_.offered_bytes_per_second = 1e6;
  EXPECT_THAT(RunFor(600), ElementsAre(1, 1, 1, DoubleNear(0.1, 0.06)));
  disk_.speed = 1;
  EXPECT_THAT(RunFor(600), Each(1));
}

TEST_F(SlowDiskTest, ANewCoordinatorFindsItFromOneReport) {
  disk_.speed = 0.1;
  RunFor(60);
  detector_ = {};
  EXPECT_LT(RunFor(1).back(), 0.2);
}

TEST_F(SlowDiskTest, OtherRequestSizesAreNotSlowness) {
  for (const double request_bytes : {4e3, 4e6}) {
    disk_.request_bytes = request_bytes;
    EXPECT_THAT(RunFor(300), Each(1)) << request_bytes;
  }
}

TEST_F(SlowDiskTest, TheOnlyNodeThatReachesAThrottleIsNotSlow) {
  for (Disk& disk : disks_) disk.has_token_bucket = true;
  disk_.offered_bytes_per_second = 1e9;
  EXPECT_THAT(RunFor(300), Each(1));
}

TEST_F(SlowDiskTest, APauseDuringARequestIsNotSlowness) {
  RunFor(60);
  now_ += std::chrono::seconds(100);
  disk_.counters.busy_microseconds += 100'000'000;
  EXPECT_THAT(RunFor(2), Each(1));
}

}  // namespace
}  // namespace buftree
