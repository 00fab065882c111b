#include "sim_runtime/simulator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(SeededRandomTest, MatchesTheSplitMix64ReferenceSequence) {
  SeededRandom random(0);
  EXPECT_EQ(random.Generate(), 0xe220a8397b1dcdaf);
  EXPECT_EQ(random.Generate(), 0x6e789e6aa1b965f4);
}

TEST(SimulatorTest, RunsCallbacksByTimeThenByCallOrder) {
  Simulator simulator(1);
  SimulatedRuntime runtime(simulator);
  const Time start_time = runtime.GetTime();
  std::vector<int> order;
  runtime.Schedule(Duration::max(), [&] { order.push_back(5); });
  runtime.Schedule(2s, [&] { order.push_back(4); });
  runtime.Schedule(1s, [&] { order.push_back(3); });
  runtime.Post([&] { order.push_back(1); });
  runtime.Post([&] { order.push_back(2); });
  EXPECT_TRUE(order.empty());
  simulator.RunFor(3s);
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(runtime.GetTime() - start_time, 3s);
}

TEST(SimulatorTest, PausedProcessResumesInOrder) {
  Simulator simulator(1);
  SimulatedRuntime runtime(simulator);
  std::vector<int> order;
  runtime.Pause();
  runtime.Post([&] { order.push_back(1); });
  runtime.RunBlocking([&] { order.push_back(2); }, [&] { order.push_back(4); });
  simulator.RunFor(1s);
  EXPECT_TRUE(order.empty());
  runtime.Post([&] { order.push_back(3); });
  runtime.Resume();
  simulator.RunFor(1s);
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4));
}

TEST(SimulatorTest, KillDestroysCallbacksWithoutRunningThem) {
  Simulator simulator(1);
  SimulatedRuntime runtime(simulator);
  const auto run_count = std::make_shared<int>(0);
  runtime.Post([run_count] { ++*run_count; });
  runtime.RunBlocking([run_count] { ++*run_count; }, [run_count] { ++*run_count; });
  runtime.Kill();
  runtime.Post([run_count] { ++*run_count; });
  EXPECT_EQ(run_count.use_count(), 1);
  simulator.RunFor(1s);
  EXPECT_EQ(*run_count, 0);
}

TEST(SimulatorTest, CrashHandlerMayDestroyTheRuntime) {
  Simulator simulator(1);
  Status crash_reason;
  std::optional<SimulatedRuntime> runtime;
  runtime.emplace(simulator, SimulatedRuntimeOptions{.on_crash = [&](const Status& reason) {
                    runtime.reset();
                    crash_reason = reason;
                  }});
  runtime->Post([&] { runtime->Crash(Status::IOError("sync")); });
  runtime->Post([] { FAIL() << "a callback ran after the crash"; });
  simulator.RunFor(1s);
  EXPECT_EQ(crash_reason, Status::IOError("sync"));
}

}  // namespace
}  // namespace buftree
