#include "gateway/upload_window.h"

#include <chrono>
#include <set>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "node/memory_plan.h"
#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kNodeMemoryBytes = 128 * kMiB;

class UploadWindowTest : public testing::Test {
 protected:
  UploadWindowTest() {
    state_.sessions["a"].set_attempt(1);
    state_.sessions["b"].set_attempt(1);
    SetClusterSize(/*node_count=*/8, /*gateway_count=*/1);
  }

  void SetClusterSize(uint32_t node_count, uint32_t gateway_count) {
    for (uint32_t id = 0; id < node_count; ++id) {
      state_.nodes[id].set_state(wire::NODE_STATE_UP);
      state_.nodes[id].mutable_process()->set_memory_bytes(kNodeMemoryBytes);
    }
    for (uint32_t id = 0; id < gateway_count; ++id) state_.gateways[id].set_incarnation(id + 1);
  }

  Task<> AwaitTurn(BatchId batch_id) {
    waiting_counters_.insert(batch_id.counter);
    co_await window_.WaitForTurn(batch_id);
    waiting_counters_.erase(batch_id.counter);
  }

  void StartUploads(uint64_t first_counter, uint64_t end_counter,
                    const std::string& session = "a") {
    for (uint64_t counter = first_counter; counter < end_counter; ++counter) {
      scope_.Spawn(AwaitTurn({session, 1, counter}));
    }
    simulator_.RunFor(1ms);
  }

  void BeginCommits(uint64_t first_counter, uint64_t end_counter) {
    for (uint64_t counter = first_counter; counter < end_counter; ++counter) {
      window_.BeginCommit({"a", 1, counter}, batch_bytes_);
    }
  }

  void CompleteCommit(uint64_t counter) {
    window_.EndCommit({"a", 1, counter}, batch_bytes_);
    state_.sessions["a"].set_next_counter(counter + 1);
    changed_.NotifyAll();
    simulator_.RunFor(1ms);
  }

  // Commits one batch per `interval` for a client with 32 pending ones, and returns the number of
  // batches that are then stored and not committed.
  uint64_t RunPacedFlood(Duration interval) {
    constexpr uint64_t kPendingCount = 32;
    constexpr uint64_t kCommitCount = 100;
    StartUploads(0, kPendingCount);
    uint64_t stored_count = 0;
    for (uint64_t counter = 0; counter < kCommitCount; ++counter) {
      for (; stored_count < counter + kPendingCount && !waiting_counters_.contains(stored_count);
           ++stored_count) {
        BeginCommits(stored_count, stored_count + 1);
      }
      simulator_.RunFor(interval);
      CompleteCommit(counter);
      StartUploads(counter + kPendingCount, counter + kPendingCount + 1);
    }
    return stored_count - kCommitCount;
  }

  // A quarter of the caches of 8 nodes holds 4 such batches.
  const uint64_t batch_bytes_ = MemoryPlan(kNodeMemoryBytes).segment_cache_bytes / 2;
  Simulator simulator_{1};
  SimulatedRuntime runtime_{simulator_};
  ControlState state_;
  Notifier changed_{runtime_};
  UploadWindow window_{runtime_, state_, changed_};
  std::set<uint64_t> waiting_counters_;
  TaskScope scope_{runtime_};
};

TEST_F(UploadWindowTest, HoldsUploadsOnceWaitingBatchesExceedTheBudget) {
  BeginCommits(0, 6);
  StartUploads(6, 9);
  EXPECT_THAT(waiting_counters_, ElementsAre(6, 7, 8));
  CompleteCommit(0);
  CompleteCommit(1);
  EXPECT_THAT(waiting_counters_, ElementsAre(7, 8));
}

TEST_F(UploadWindowTest, FrequentPacedCommitsKeepTheWaitingBatchesInTheCaches) {
  EXPECT_LE(RunPacedFlood(10ms), 6);
}

TEST_F(UploadWindowTest, GatewaysOfALargeClusterDivideItsCaches) {
  SetClusterSize(/*node_count=*/1000, /*gateway_count=*/250);
  EXPECT_LE(RunPacedFlood(500ms), 4);
}

TEST_F(UploadWindowTest, CommitsWithinTheBudgetLimitNothing) {
  BeginCommits(0, 5);
  simulator_.RunFor(10s);
  StartUploads(5, 100);
  EXPECT_THAT(waiting_counters_, IsEmpty());
}

TEST_F(UploadWindowTest, SessionOfSmallBatchesIsNotHeldBehindAFlood) {
  BeginCommits(0, 20);
  for (uint64_t counter = 0; counter < 20; ++counter) window_.BeginCommit({"b", 1, counter}, 100);
  StartUploads(20, 100, "b");
  EXPECT_THAT(waiting_counters_, IsEmpty());
}

TEST_F(UploadWindowTest, WindowGrowsWhileCommitsDoNotWait) {
  BeginCommits(0, 6);
  for (uint64_t counter = 0; counter < 16; ++counter) {
    if (counter >= 6) BeginCommits(counter, counter + 1);
    CompleteCommit(counter);
  }
  StartUploads(16, 32);
  EXPECT_THAT(waiting_counters_, ElementsAre(31));
}

TEST_F(UploadWindowTest, NewAttemptReleasesTheUploadsOfTheOldOne) {
  BeginCommits(0, 6);
  StartUploads(9, 10);
  EXPECT_THAT(waiting_counters_, ElementsAre(9));
  state_.sessions["a"].set_attempt(2);
  changed_.NotifyAll();
  simulator_.RunFor(1ms);
  EXPECT_THAT(waiting_counters_, IsEmpty());
}

TEST_F(UploadWindowTest, WindowLimitsTheAttemptAfterFailedCommits) {
  BeginCommits(0, 6);
  for (uint64_t counter = 0; counter < 6; ++counter) {
    window_.EndCommit({"a", 1, counter}, batch_bytes_);
  }
  simulator_.RunFor(10s);
  state_.sessions["a"].set_attempt(2);
  for (uint64_t counter = 0; counter < 8; ++counter) scope_.Spawn(AwaitTurn({"a", 2, counter}));
  simulator_.RunFor(1s);
  window_.BeginCommit({"a", 2, 0}, batch_bytes_);
  simulator_.RunFor(10s);
  EXPECT_THAT(waiting_counters_, ElementsAre(6, 7));
}

TEST_F(UploadWindowTest, FailedCommitsLimitUploadsForABoundedTime) {
  BeginCommits(0, 6);
  StartUploads(9, 10);
  for (uint64_t counter = 0; counter < 6; ++counter) {
    window_.EndCommit({"a", 1, counter}, batch_bytes_);
  }
  simulator_.RunFor(4s);
  EXPECT_THAT(waiting_counters_, IsEmpty());
}

}  // namespace
}  // namespace buftree
