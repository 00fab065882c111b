#include "base/offload_queue.h"

#include <atomic>
#include <barrier>

#include <gtest/gtest.h>

#include "io/asio_runtime.h"

namespace buftree {
namespace {

constexpr int kJobCount = 60;
constexpr int kMaxRunningCount = 3;

class OffloadQueueTest : public testing::Test {
 protected:
  // The barrier makes as many jobs overlap as the queue allows.
  Task<> RunJob(int index) {
    const int start_rank = co_await queue_.RunJob([this] {
      const int rank = started_count_++;
      EXPECT_LT(rank, finished_count_ + kMaxRunningCount);
      barrier_.arrive_and_wait();
      ++finished_count_;
      return rank;
    });
    EXPECT_EQ(start_rank / kMaxRunningCount, index / kMaxRunningCount);
    if (++returned_count_ == kJobCount) runtime_.Stop();
  }

  AsioRuntime runtime_;
  OffloadQueue queue_{runtime_, kMaxRunningCount};
  std::barrier<> barrier_{kMaxRunningCount};
  std::atomic<int> started_count_ = 0;
  std::atomic<int> finished_count_ = 0;
  int returned_count_ = 0;
  TaskScope scope_{runtime_};
};

TEST_F(OffloadQueueTest, RunsALimitedNumberOfJobsInOrder) {
  for (int index = 0; index < kJobCount; ++index) scope_.Spawn(RunJob(index));
  runtime_.Run();
  EXPECT_EQ(finished_count_, kJobCount);
}

}  // namespace
}  // namespace buftree
