#include <chrono>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/background_queue.h"
#include "coordinator/status/status_builder.h"
#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class LoadSheddingTest : public testing::Test {
 protected:
  Task<> RunRequest(Caller caller, std::string name, size_t byte_count = 0) {
    if ((co_await queue_.WaitForTurn(std::move(caller), byte_count)).ok()) events_.push_back(name);
  }

  Task<> RequestStatus() {
    const Time request_time = runtime_.GetTime();
    const Bytes document = co_await status_builder_.GetNextDocument(/*node_count=*/1000);
    EXPECT_GE(std::stoll(document->ToString()), request_time.count());
    ++response_count_;
  }

  Simulator simulator_{1};
  SimulatedRuntime runtime_{simulator_};
  BackgroundQueue queue_{runtime_, /*max_waiting_bytes=*/kMiB};
  std::vector<std::string> events_;
  int build_count_ = 0;
  int response_count_ = 0;
  StatusBuilder status_builder_{runtime_, [this] {
                                  ++build_count_;
                                  return std::to_string(runtime_.GetTime().count());
                                }};
  TaskScope scope_{runtime_};
};

TEST_F(LoadSheddingTest, RequestsFollowOtherWorkAndAreDroppedWithTheirCaller) {
  HeldRequests requests(runtime_);
  runtime_.Post([&] {
    events_.emplace_back("report");
    requests.CancelRequest(2);
  });
  for (const uint64_t call_id : {1, 2, 3}) {
    const Caller caller = requests.AddRequest(call_id, "peer", seconds(10)).value_or(Caller());
    scope_.Spawn(RunRequest(caller, std::to_string(call_id)));
  }
  simulator_.RunFor(seconds(1));
  EXPECT_THAT(events_, testing::ElementsAre("report", "1", "3"));
}

TEST_F(LoadSheddingTest, OldestRequestsRunAtOnceWhenTheWaitingOnesExceedTheirMemory) {
  for (const char* name : {"1", "2", "3", "4"}) scope_.Spawn(RunRequest({}, name, 400 * kKiB));
  EXPECT_THAT(events_, testing::ElementsAre("1", "2"));
  for (int count = 0; count < 10'000; ++count) scope_.Spawn(RunRequest({}, "small"));
  EXPECT_GT(events_.size(), 9'500);
  simulator_.RunFor(seconds(1));
  EXPECT_EQ(events_.size(), 10'004);
}

TEST_F(LoadSheddingTest, StatusRequestsShareBuildsThatAreNewerThanThey) {
  for (int request = 0; request < 400; ++request) {
    scope_.Spawn(RequestStatus());
    simulator_.RunFor(milliseconds(10));
  }
  simulator_.RunFor(seconds(1));
  EXPECT_EQ(response_count_, 400);
  EXPECT_LE(build_count_, 6);
}

}  // namespace
}  // namespace buftree
