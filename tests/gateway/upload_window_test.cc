#include "gateway/upload_window.h"

#include <chrono>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kBatchBytes = 8 * kMiB;

class UploadWindowTest : public testing::Test {
 protected:
  UploadWindowTest() { state_.sessions["a"].set_attempt(1); }

  Task<> AwaitTurn(BatchId batch_id) {
    waiting_counters_.insert(batch_id.counter);
    co_await window_.WaitForTurn(batch_id);
    waiting_counters_.erase(batch_id.counter);
  }

  void StartUploads(uint64_t first_counter, uint64_t end_counter) {
    for (uint64_t counter = first_counter; counter < end_counter; ++counter) {
      scope_.Spawn(AwaitTurn({"a", 1, counter}));
    }
    simulator_.RunFor(1ms);
  }

  void CommitBefore(uint64_t next_counter) {
    state_.sessions["a"].set_next_counter(next_counter);
    changed_.NotifyAll();
    simulator_.RunFor(1ms);
  }

  void DelayCommit(uint64_t counter, uint64_t packed_bytes = kBatchBytes) {
    window_.RecordProposal({"a", 1, counter}, packed_bytes);
    simulator_.RunFor(1s);
  }

  Simulator simulator_{1};
  SimulatedRuntime runtime_{simulator_};
  ControlState state_;
  Notifier changed_{runtime_};
  UploadWindow window_{runtime_, state_, changed_};
  std::set<uint64_t> waiting_counters_;
  TaskScope scope_{runtime_};
};

TEST_F(UploadWindowTest, AdmitsTheNextFourBatchesWhileCommitsWait) {
  DelayCommit(0);
  StartUploads(1, 7);
  EXPECT_THAT(waiting_counters_, ElementsAre(4, 5, 6));
  CommitBefore(2);
  EXPECT_THAT(waiting_counters_, ElementsAre(6));
  simulator_.RunFor(2s);
  EXPECT_THAT(waiting_counters_, IsEmpty());
}

TEST_F(UploadWindowTest, SmallBatchesAndWaitsForAPredecessorLimitNothing) {
  DelayCommit(0, 100);
  DelayCommit(1);
  StartUploads(2, 30);
  EXPECT_THAT(waiting_counters_, IsEmpty());
}

TEST_F(UploadWindowTest, NewAttemptReleasesTheUploadsOfTheOldOne) {
  DelayCommit(0);
  StartUploads(9, 10);
  EXPECT_THAT(waiting_counters_, ElementsAre(9));
  state_.sessions["a"].set_attempt(2);
  CommitBefore(0);
  EXPECT_THAT(waiting_counters_, IsEmpty());
}

TEST_F(UploadWindowTest, LostProposalLimitsUploadsForABoundedTime) {
  DelayCommit(0);
  StartUploads(9, 10);
  simulator_.RunFor(33s);
  EXPECT_THAT(waiting_counters_, IsEmpty());
}

}  // namespace
}  // namespace buftree
