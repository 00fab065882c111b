#include "io/asio_runtime.h"

#include <latch>
#include <numeric>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "io/resource_usage.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

TEST(AsioRuntimeTest, RunsPostsFromAnotherThreadInOrder) {
  AsioRuntime runtime;
  std::vector<int> expected(10'000);
  std::ranges::iota(expected, 0);
  std::vector<int> order;
  const std::jthread poster([&] {
    for (const int value : expected) runtime.Post([&, value] { order.push_back(value); });
    runtime.Post([&] { runtime.Stop(); });
  });
  runtime.Run();
  EXPECT_EQ(order, expected);
}

TEST(AsioRuntimeTest, TimerExpiresWhilePostsKeepTheLoopBusy) {
  AsioRuntime runtime;
  std::function<void()> post_again = [&] { runtime.Post(post_again); };
  post_again();
  const Time start_time = runtime.GetTime();
  runtime.Schedule(Duration::max(), [] { FAIL() << "an infinite delay expired"; });
  runtime.Schedule(20ms, [&] { runtime.Stop(); });
  runtime.Run();
  EXPECT_GE(runtime.GetTime() - start_time, 20ms);
}

TEST(AsioRuntimeTest, RunsTheTimersAfterACancelledOne) {
  AsioRuntime runtime;
  const auto resource = std::make_shared<int>();
  runtime.CancelTimer(runtime.StartTimer(1ms, [resource] { FAIL() << "a cancelled timer ran"; }));
  EXPECT_EQ(resource.use_count(), 1);
  TimerId later_timer;
  runtime.Schedule(5ms, [&] {
    runtime.CancelTimer(later_timer);
    runtime.Schedule(10ms, [&] { runtime.Stop(); });
  });
  later_timer = runtime.StartTimer(6ms, [] { FAIL() << "a cancelled timer ran"; });
  runtime.Run();
}

TEST(AsioRuntimeTest, GivesEachBlockingCallItsOwnThread) {
  constexpr int kCallCount = 20;
  AsioRuntime runtime;
  std::latch all_started(kCallCount);
  int completion_count = 0;
  for (int index = 0; index < kCallCount; ++index) {
    runtime.RunBlocking([&] { all_started.arrive_and_wait(); },
                        [&, loop_thread = std::this_thread::get_id()] {
                          EXPECT_EQ(std::this_thread::get_id(), loop_thread);
                          if (++completion_count == kCallCount) runtime.Stop();
                        });
  }
  runtime.Run();
  EXPECT_EQ(completion_count, kCallCount);
}

TEST(AsioRuntimeTest, StopWaitsForRunningWorkAndDestroysPendingCallbacks) {
  AsioRuntime runtime;
  const auto run_count = std::make_shared<int>(0);
  bool is_work_finished = false;
  runtime.Schedule(1h, [run_count] { ++*run_count; });
  runtime.RunBlocking(
      [&] {
        runtime.Stop();
        std::this_thread::sleep_for(20ms);
        is_work_finished = true;
      },
      [run_count] { ++*run_count; });
  runtime.Run();
  EXPECT_TRUE(is_work_finished);
  EXPECT_EQ(*run_count, 0);
  EXPECT_EQ(run_count.use_count(), 1);
}

TEST(AsioRuntimeDeathTest, CrashExitsWithFailure) {
  EXPECT_EXIT(AsioRuntime().Crash(Status::IOError("sync")), testing::ExitedWithCode(1), "");
}

TEST(ResourceUsageTest, CountsTouchedMemory) {
  const ResourceUsage before = MeasureResourceUsage();
  const Bytes memory = MakeBytes(std::string(64 * kMiB, 'x'));
  const ResourceUsage after = MeasureResourceUsage();
  EXPECT_GE(after.memory_bytes, before.memory_bytes + memory->size() / 2);
  EXPECT_GE(after.peak_memory_bytes, after.memory_bytes);
  EXPECT_GT(after.cpu_microseconds, before.cpu_microseconds);
}

}  // namespace
}  // namespace buftree
