#include "round/result_transfer.h"

#include <chrono>
#include <map>
#include <ranges>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulated_network.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;
using Results = wire::DeliverResults;

constexpr uint64_t kFullStreamId = 2;

class ResultTransferTest : public testing::Test {
 protected:
  ResultTransferTest() {
    receiver_rpc_.Serve<Results>([this](Message<Results> request) {
      ++call_count_;
      return ServeDeliveries(runtime_, std::move(request),
                             [this](StreamRows rows) { return AcceptRows(std::move(rows)); });
    });
  }
  ~ResultTransferTest() override { runtime_.Kill(); }

  Task<DeliveryOutcome> AcceptRows(StreamRows rows) {
    if (rows.stream_id == kFullStreamId) co_return Results::OUTCOME_FULL;
    for (const Bytes& payload : rows.payloads) received_[rows.stream_id] += ViewBytes(payload);
    co_return Results::OUTCOME_ACCEPTED;
  }

  Task<> SendRows(uint64_t stream_id, std::vector<std::string> contents, Duration max_wait,
                  std::string peer = "receiver") {
    StreamRows rows{.stream_id = stream_id};
    for (std::string& content : contents) rows.payloads.push_back(MakeBytes(std::move(content)));
    std::vector<std::string> route = {std::move(peer)};
    const DeliveryOutcome outcome =
        co_await sender_.SendRows(std::move(route), std::move(rows), max_wait);
    outcomes_[stream_id] = outcome;
  }

  Simulator simulator_{1};
  SimulatedNetwork network_{simulator_};
  SimulatedRuntime runtime_{simulator_};
  std::unique_ptr<Transport> sender_transport_ = network_.CreateTransport(runtime_, "sender");
  std::unique_ptr<Transport> receiver_transport_ = network_.CreateTransport(runtime_, "receiver");
  Rpc sender_rpc_{runtime_, *sender_transport_};
  Rpc receiver_rpc_{runtime_, *receiver_transport_};
  ControlState state_;
  ResultSender sender_{sender_rpc_, state_, {1s, 2s}};
  int call_count_ = 0;
  std::map<uint64_t, std::string> received_;
  std::map<uint64_t, DeliveryOutcome> outcomes_;
  TaskScope scope_{runtime_};
};

TEST_F(ResultTransferTest, StreamsOfOneRouteShareACallAndKeepTheirOutcomes) {
  scope_.Spawn(SendRows(1, {"a", "b"}, 1s));
  simulator_.RunFor(500ms);
  scope_.Spawn(SendRows(kFullStreamId, {"c"}, 1s));
  scope_.Spawn(SendRows(3, {}, 1s));
  scope_.Spawn(SendRows(4, {"d"}, 1s));
  scope_.Spawn(SendRows(5, {"e"}, 1s, "absent"));
  simulator_.RunFor(600ms);
  EXPECT_EQ(call_count_, 1);
  EXPECT_THAT(received_, ElementsAre(Pair(1, "ab"), Pair(4, "d")));
  simulator_.RunFor(3s);
  EXPECT_THAT(outcomes_,
              ElementsAre(Pair(1, Results::OUTCOME_ACCEPTED), Pair(2, Results::OUTCOME_FULL),
                          Pair(3, Results::OUTCOME_ACCEPTED), Pair(4, Results::OUTCOME_ACCEPTED),
                          Pair(5, Results::OUTCOME_UNREACHABLE)));
}

TEST_F(ResultTransferTest, RowsWithoutAWaitGoAlone) {
  scope_.Spawn(SendRows(1, {"a"}, 1s));
  scope_.Spawn(SendRows(3, {"b"}, 0s));
  simulator_.RunFor(10ms);
  EXPECT_THAT(received_, ElementsAre(Pair(3, "b")));
  sender_.FlushRows();
  simulator_.RunFor(10ms);
  EXPECT_THAT(received_, ElementsAre(Pair(1, "a"), Pair(3, "b")));
}

TEST_F(ResultTransferTest, RowsOfOneCallbackShareACallDespiteFlushes) {
  for (uint64_t stream_id = 10; stream_id < 20; ++stream_id) {
    scope_.Spawn(SendRows(stream_id, {"a"}, 1s));
    sender_.FlushRows();
  }
  simulator_.RunFor(10ms);
  EXPECT_EQ(received_.size(), 10);
  EXPECT_EQ(call_count_, 1);
}

TEST_F(ResultTransferTest, LargeCallStartsAtOnceAndLaterRowsTakeTheNext) {
  scope_.Spawn(SendRows(1, {"a"}, 1s));
  scope_.Spawn(SendRows(3, {std::string(kMiB, 'b')}, 1s));
  scope_.Spawn(SendRows(4, {"c"}, 1s));
  simulator_.RunFor(10ms);
  EXPECT_THAT(std::views::keys(received_) | std::ranges::to<std::vector>(), ElementsAre(1, 3));
  simulator_.RunFor(1s);
  EXPECT_EQ(received_[4], "c");
  EXPECT_EQ(call_count_, 2);
}

TEST_F(ResultTransferTest, PartWithMissingPayloadsIsRefused) {
  Results request;
  request.add_parts()->set_payload_count(1);
  EXPECT_TRUE(
      IsCorruption(simulator_.RunTask(scope_, sender_rpc_.Call("receiver", request, 1s)).status()));
}

}  // namespace
}  // namespace buftree
