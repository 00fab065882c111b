#include "base/task.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class TaskTest : public testing::Test {
 protected:
  ~TaskTest() override { runtime_.Kill(); }

  Task<> SleepAndRecord(Duration delay, int value) {
    co_await Sleep(runtime_, delay);
    values_.push_back(value);
  }

  Task<> WaitAndRecord(Duration timeout, int value) {
    co_await notifier_.Wait(timeout);
    values_.push_back(value);
  }

  Simulator simulator_{1};
  SimulatedRuntime runtime_{simulator_};
  Notifier notifier_{runtime_};
  std::vector<int> values_;
  TaskScope scope_{runtime_};
};

Task<Result<int>> ReturnValue(Result<int> value) { co_return value; }

Task<Result<int>> AddOne(Result<int> input) {
  BUFTREE_CO_ASSIGN(const int value, co_await ReturnValue(input));
  co_return value + 1;
}

Task<> HoldWhileSleeping(Runtime& runtime, std::shared_ptr<int> resource) {
  co_await Sleep(runtime, 1s);
  ++*resource;
}

TEST_F(TaskTest, PropagatesValuesAndErrors) {
  EXPECT_EQ(*simulator_.RunTask(scope_, AddOne(1)), 2);
  EXPECT_TRUE(simulator_.RunTask(scope_, AddOne(Status::Invalid("input"))).status().IsInvalid());
}

TEST_F(TaskTest, OffloadReturnsAMoveOnlyResult) {
  const auto work = [] { return std::make_unique<int>(7); };
  EXPECT_EQ(*simulator_.RunTask(scope_, Offload(runtime_, work)), 7);
}

TEST_F(TaskTest, ScopeReleasesFinishedAndSuspendedTasks) {
  const auto resource = std::make_shared<int>(0);
  {
    TaskScope scope(runtime_);
    scope.Spawn(HoldWhileSleeping(runtime_, resource));
    simulator_.RunFor(2s);
    EXPECT_EQ(resource.use_count(), 1);
    scope.Spawn(HoldWhileSleeping(runtime_, resource));
    EXPECT_EQ(resource.use_count(), 2);
    runtime_.Kill();
  }
  EXPECT_EQ(resource.use_count(), 1);
  EXPECT_EQ(*resource, 1);
}

TEST_F(TaskTest, NotifierResumesEachWaiterOnceFromALaterCallback) {
  scope_.Spawn(WaitAndRecord(1s, 1));
  scope_.Spawn(WaitAndRecord(5s, 2));
  scope_.Spawn(WaitAndRecord(Notifier::kNoTimeout, 3));
  simulator_.RunFor(2s);
  notifier_.NotifyAll();
  scope_.Spawn(WaitAndRecord(Notifier::kNoTimeout, 4));
  EXPECT_THAT(values_, ElementsAre(1));
  simulator_.RunFor(10s);
  EXPECT_THAT(values_, ElementsAre(1, 2, 3));
}

TEST_F(TaskTest, WaitUntilKeepsItsDeadlineAcrossNotifications) {
  bool is_ready = false;
  const auto get_is_ready = [&] { return is_ready; };
  runtime_.Schedule(2s, [&] { notifier_.NotifyAll(); });
  EXPECT_FALSE(simulator_.RunTask(scope_, notifier_.WaitUntil(get_is_ready, 3s)));
  EXPECT_EQ(simulator_.GetTime(), 3s);
  runtime_.Schedule(1s, [&] {
    is_ready = true;
    notifier_.NotifyAll();
  });
  EXPECT_TRUE(simulator_.RunTask(scope_, notifier_.WaitUntil(get_is_ready, 3s)));
  EXPECT_EQ(simulator_.GetTime(), 4s);
}

TEST_F(TaskTest, WaitUntilEvaluatesItsPredicateOncePerNotificationAndAtTheTimeout) {
  int evaluation_count = 0;
  for (const Duration delay : {1s, 2s}) runtime_.Schedule(delay, [&] { notifier_.NotifyAll(); });
  const auto is_fourth = [&] { return ++evaluation_count == 4; };
  EXPECT_TRUE(simulator_.RunTask(scope_, notifier_.WaitUntil(is_fourth, 3s)));
  EXPECT_EQ(simulator_.GetTime(), 3s);
  notifier_.NotifyAll();
  simulator_.RunFor(1s);
  EXPECT_EQ(evaluation_count, 4);
}

TEST_F(TaskTest, AwaitAllRunsTasksConcurrently) {
  std::vector<Task<>> tasks;
  for (const int value : {3, 1, 2}) tasks.push_back(SleepAndRecord(value * 1s, value));
  simulator_.RunTask(scope_, AwaitAll(runtime_, std::move(tasks)));
  simulator_.RunTask(scope_, AwaitAll(runtime_, {}));
  EXPECT_THAT(values_, ElementsAre(1, 2, 3));
  EXPECT_EQ(simulator_.GetTime(), 3s);
}

Task<int> SumWithoutSuspending(int count) {
  int sum = 0;
  for (int index = 0; index < count; ++index) sum += *co_await ReturnValue(1);
  co_return sum;
}

TEST_F(TaskTest, LoopOverTasksThatNeverSuspendDoesNotGrowTheStack) {
  EXPECT_EQ(simulator_.RunTask(scope_, SumWithoutSuspending(1'000'000)), 1'000'000);
}

}  // namespace
}  // namespace buftree
