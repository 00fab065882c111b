#include "io/io_queue.h"

#include <map>

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using enum IoPriority;

constexpr IoLimits kHddLimits{.bytes_per_second = 32 * kMiB, .requests_per_second = 200};

struct Client {
  IoPriority priority;
  size_t request_bytes;
  int queue_depth = 1;
};

// Keeps every client's queue full for 100 s of virtual time. Returns their requests per second.
std::vector<double> MeasureRates(const IoLimits& limits, const std::vector<Client>& clients) {
  constexpr auto kDuration = 100s;
  IoQueue queue(limits);
  std::map<uint64_t, size_t> client_indexes;
  const auto add_request = [&](size_t index) {
    client_indexes[queue.AddRequest(clients[index].request_bytes, clients[index].priority)] = index;
  };
  for (size_t index = 0; index < clients.size(); ++index) {
    for (int count = 0; count < clients[index].queue_depth; ++count) add_request(index);
  }
  std::vector<double> rates(clients.size());
  for (IoQueue::Nanoseconds now{0}; now < kDuration;) {
    const IoQueue::NextRequest next = queue.GetNextRequest();
    now = std::max(now, next.earliest_start_time);
    queue.StartNextRequest(now);
    const size_t index = client_indexes.extract(next.id).mapped();
    rates[index] += 1.0 / kDuration.count();
    add_request(index);
  }
  return rates;
}

TEST(IoQueueTest, EnforcesEachCap) {
  EXPECT_NEAR(MeasureRates(kHddLimits, {{kForeground, kMiB}})[0], 32, 0.1);
  EXPECT_NEAR(MeasureRates(kHddLimits, {{kForeground, 4 * kKiB}})[0], 200, 0.2);
  EXPECT_NEAR(MeasureRates({.bytes_per_second = kMiB}, {{kLog, 4 * kKiB}})[0], 256, 3);
  EXPECT_NEAR(MeasureRates({.requests_per_second = 4000}, {{kLog, kMiB}})[0], 4000, 4);
}

TEST(IoQueueTest, BackloggedPrioritiesShareByWeight) {
  const auto rates =
      MeasureRates(kHddLimits, {{kLog, kMiB}, {kForeground, kMiB, 8}, {kBackground, kMiB / 2, 64}});
  EXPECT_NEAR(rates[0], 32.0 * 16 / 21, 0.1);
  EXPECT_NEAR(rates[1], 32.0 * 4 / 21, 0.1);
  EXPECT_NEAR(rates[2] / 2, 32.0 / 21, 0.1);
}

TEST(IoQueueTest, OneRepairRequestAtATimeGetsItsShare) {
  const auto rates = MeasureRates(
      kHddLimits, {{kRepair, 64 * kKiB}, {kForeground, 64 * kKiB, 8}, {kBackground, 64 * kKiB, 8}});
  EXPECT_NEAR(rates[0], 200.0 * 4 / 9, 1);
}

TEST(IoQueueTest, OneSmallMergeRequestAtATimeGetsItsShare) {
  const auto rates = MeasureRates(kHddLimits, {{kMerge, kMiB / 4}, {kForeground, kMiB}});
  EXPECT_NEAR(rates[0] / 4, 32.0 * 12 / 16, 0.1);
}

TEST(IoQueueTest, SmallAndLargeRequestsReachBothCapsTogether) {
  const auto rates = MeasureRates(kHddLimits, {{kLog, 4 * kKiB}, {kForeground, kMiB, 4}});
  EXPECT_NEAR(rates[0] + rates[1], 200, 2);
  EXPECT_NEAR(rates[0] / 256 + rates[1], 32, 0.32);
}

TEST(IoQueueTest, LogRequestPassesALongQueue) {
  IoQueue queue(kHddLimits);
  for (int index = 0; index < 1000; ++index) queue.AddRequest(kMiB, kBackground);
  for (int index = 0; index < 100; ++index) {
    queue.StartNextRequest(queue.GetNextRequest().earliest_start_time);
  }
  const uint64_t id = queue.AddRequest(4 * kKiB, kLog);
  EXPECT_EQ(queue.GetNextRequest().id, id);
}

TEST(IoQueueTest, LongIdleTimeAllowsOnlyASmallBurst) {
  IoQueue queue(kHddLimits);
  int started_count = 0;
  for (queue.AddRequest(kMiB, kLog); queue.GetNextRequest().earliest_start_time <= 1h;
       queue.AddRequest(kMiB, kLog)) {
    queue.StartNextRequest(1h);
    ++started_count;
  }
  EXPECT_EQ(started_count, 2);
}

}  // namespace
}  // namespace buftree
