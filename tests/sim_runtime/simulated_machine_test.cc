#include "sim_runtime/simulated_machine.h"

#include <chrono>
#include <utility>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class SimulatedMachineTest : public testing::Test {
 protected:
  SimulatedRuntimeOptions MakeOptions() {
    return {.max_blocking_delay = {},
            .cpu = {&machine_, [this] { return std::exchange(cost_, 0); }}};
  }

  // Returns a callback that records when it runs, and takes `cpu_time`.
  Callback MakeCallback(std::chrono::nanoseconds cpu_time = {}) {
    return [this, cpu_time] {
      milliseconds_.push_back(simulator_.GetTime() / 1ms);
      cost_ = static_cast<double>(cpu_time.count());
    };
  }

  Simulator simulator_{1};
  SimulatedMachine machine_{simulator_, /*core_count=*/2, /*speed=*/1};
  double cost_ = 0;
  std::vector<int64_t> milliseconds_;
};

TEST_F(SimulatedMachineTest, JobsShareTheCoresEqually) {
  for (const double nanoseconds : {10e6, 10e6, 10e6, 30e6}) {
    machine_.RunJob(nanoseconds, MakeCallback());
  }
  simulator_.RunFor(1s);
  EXPECT_THAT(milliseconds_, ElementsAre(20, 20, 20, 40));
  EXPECT_EQ(machine_.GetBusyTime() / 1ms, 30);
}

TEST_F(SimulatedMachineTest, SpeedChangesRunningJobs) {
  machine_.RunJob(10e6, MakeCallback());
  simulator_.RunFor(5ms);
  machine_.SetSpeed(0.5);
  simulator_.RunFor(1s);
  EXPECT_THAT(milliseconds_, ElementsAre(15));
}

TEST_F(SimulatedMachineTest, EventLoopIsOneThreadAndBlockingWorkAnother) {
  SimulatedRuntime runtime(simulator_, MakeOptions());
  runtime.Post(MakeCallback(10ms));
  runtime.Post(MakeCallback(10ms));
  runtime.RunBlocking(MakeCallback(30ms), MakeCallback());
  simulator_.RunFor(1s);
  EXPECT_THAT(milliseconds_, ElementsAre(0, 0, 10, 30));
}

TEST_F(SimulatedMachineTest, PauseAndKillStopABusyEventLoop) {
  SimulatedRuntime runtime(simulator_, MakeOptions());
  for (int index = 0; index < 3; ++index) runtime.Post(MakeCallback(10ms));
  simulator_.RunFor(5ms);
  runtime.Pause();
  simulator_.RunFor(95ms);
  runtime.Resume();
  simulator_.RunFor(5ms);
  runtime.Kill();
  simulator_.RunFor(1s);
  EXPECT_THAT(milliseconds_, ElementsAre(0, 100));
}

}  // namespace
}  // namespace buftree
