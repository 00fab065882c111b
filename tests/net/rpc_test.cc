#include "net/rpc.h"

#include <chrono>
#include <deque>
#include <optional>

#include <gtest/gtest.h>

#include "base/error_reason.h"
#include "sim_runtime/simulated_network.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

constexpr CallTimeouts kTimeouts = {250ms, 2s, 10s};

// A request type without a .proto file. Each `kNumber` is a method of its own.
template <int kNumber>
struct EmptyRequest {
  using Response = EmptyRequest;
  struct Descriptor {
    static std::string_view name() { return kNumber == 0 ? "Fetch" : "Report"; }
  };

  static const Descriptor* descriptor() {
    static const Descriptor instance;
    return &instance;
  }
  static std::string SerializeAsString() { return {}; }
  static bool ParseFromString(const std::string& body) { return body.empty(); }
};
using Fetch = EmptyRequest<0>;
using Report = EmptyRequest<1>;

struct Process {
  Process(Simulator& simulator, SimulatedNetwork& network, const std::string& address)
      : runtime(simulator), transport(network.CreateTransport(runtime, address)) {
    rpc.Serve<Fetch>([this](Message<Fetch> request) { return ServeFetch(std::move(request)); });
  }
  ~Process() { runtime.Kill(); }

  Task<Reply<Fetch>> ServeFetch(Message<Fetch> request) {
    callers.push_back(request.caller);
    co_await Sleep(runtime, delay);
    co_return Message<Fetch>{.payloads = {MakeBytes(transport->GetAddress() + padding)}};
  }

  SimulatedRuntime runtime;
  std::unique_ptr<Transport> transport;
  Rpc rpc{runtime, *transport};
  TaskScope scope{runtime};
  Duration delay{};
  std::string padding;
  std::vector<Caller> callers;
};

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    for (int index = 0; index < 8; ++index) {
      servers_.emplace_back(simulator_, network_, std::to_string(index));
    }
  }

  Task<> RunCall(std::vector<std::string> peers, CallTimeouts timeouts = kTimeouts,
                 std::vector<Bytes> payloads = {}) {
    const auto response =
        co_await client_.rpc.CallAny(std::move(peers), Fetch(), timeouts, std::move(payloads));
    answers_.emplace_back(response.ok() ? ViewBytes(response->payloads.front()) : "error");
  }

  void StartCall(std::vector<std::string> peers) { client_.scope.Spawn(RunCall(std::move(peers))); }

  // Server 0 answers the call after `delay`.
  void StartLargeCall(Duration delay) {
    servers_[0].delay = delay;
    client_.scope.Spawn(RunCall({"0"}, kTimeouts, {MakeBytes(std::string(kMiB, 'x'))}));
    simulator_.RunFor(100ms);
  }

  using Answers = std::vector<std::string>;

  Simulator simulator_{1};
  SimulatedNetwork network_{simulator_};
  Process client_{simulator_, network_, "client"};
  std::deque<Process> servers_;
  Answers answers_;
};

TEST_F(RpcTest, BusyPeerIsAwaitedAndProbedOnceForAllCalls) {
  servers_[0].delay = 8s;
  for (int index = 0; index < 100; ++index) StartCall({"0", "1"});
  simulator_.RunFor(9s);
  EXPECT_EQ(answers_, Answers(100, "0"));
  EXPECT_EQ(servers_[0].callers.size(), 100);
  EXPECT_EQ(client_.rpc.GetCounters().hedge_count, 0);
  EXPECT_LE(client_.rpc.GetCounters().probe_count, 25);
}

TEST_F(RpcTest, OversizedRequestOrResponseFailsAtOnce) {
  servers_[1].padding.assign(kMaxFrameBytes, ' ');
  client_.scope.Spawn(RunCall({"0"}, kTimeouts, {MakeBytes(servers_[1].padding)}));
  StartCall({"1"});
  simulator_.RunFor(100ms);
  EXPECT_EQ(answers_, Answers(2, "error"));
  EXPECT_TRUE(servers_[0].callers.empty());
}

TEST_F(RpcTest, PausedPeerIsSubstitutedUntilItResumes) {
  servers_[0].delay = 1s;
  servers_[0].runtime.Pause();
  StartCall({"0", "1"});
  simulator_.RunFor(260ms);
  EXPECT_EQ(answers_, Answers{"1"});
  EXPECT_TRUE(client_.rpc.IsSuspected<Fetch>("0"));
  EXPECT_FALSE(client_.rpc.IsSuspected<Report>("0"));
  StartCall({"0", "1"});
  simulator_.RunFor(5ms);
  EXPECT_EQ(answers_, Answers(2, "1"));

  servers_[0].runtime.Resume();
  simulator_.RunFor(5ms);
  EXPECT_FALSE(client_.rpc.IsSuspected<Fetch>("0"));
  ASSERT_EQ(servers_[0].callers.size(), 1);
  EXPECT_TRUE(servers_[0].callers[0].HasLeft());
  EXPECT_EQ(servers_[0].rpc.GetCounters().dropped_request_count, 1);
}

TEST_F(RpcTest, PeerThatLagsIsGivenLonger) {
  network_.SetConditions({.min_delay = 50ms, .max_delay = 50ms});
  servers_[0].delay = 5s;
  StartCall({"0", "1"});
  simulator_.RunFor(1s);
  network_.SetConditions({.min_delay = 150ms, .max_delay = 150ms});
  simulator_.RunFor(5s);
  EXPECT_EQ(answers_, Answers{"0"});
  EXPECT_TRUE(servers_[1].callers.empty());
}

TEST_F(RpcTest, PauseOfTheCallerStartsNoSubstitute) {
  servers_[0].delay = 3s;
  StartCall({"0", "1"});
  simulator_.RunUntil([&] { return client_.rpc.GetCounters().probe_count == 1; });
  client_.runtime.Pause();
  simulator_.RunFor(1s);
  client_.runtime.Resume();
  simulator_.RunFor(3s);
  EXPECT_EQ(answers_, Answers{"0"});
  EXPECT_TRUE(servers_[1].callers.empty());
}

TEST_F(RpcTest, SilentPeersBeyondTheBudgetWaitForTheCallTimeout) {
  for (int index = 0; index < 5; ++index) {
    servers_[index].runtime.Pause();
    StartCall({std::to_string(index), "7"});
  }
  simulator_.RunFor(1900ms);
  EXPECT_EQ(answers_, Answers(2, "7"));
  simulator_.RunFor(200ms);
  EXPECT_EQ(answers_, Answers(5, "7"));
}

TEST_F(RpcTest, PeerWithoutProgressIsSubstitutedAfterTheStallTimeout) {
  servers_[0].delay = 1h;
  StartCall({"0", "1"});
  simulator_.RunFor(9900ms);
  EXPECT_TRUE(answers_.empty());
  EXPECT_FALSE(servers_[0].callers.at(0).HasLeft());
  simulator_.RunFor(200ms);
  EXPECT_EQ(answers_, Answers{"1"});
  EXPECT_TRUE(servers_[0].callers.at(0).HasLeft());
  EXPECT_TRUE(client_.rpc.IsSuspected<Fetch>("0"));
}

TEST_F(RpcTest, LargeRequestWaitsWhileEarlierOnesAreAnswered) {
  for (const Duration delay : {8s, 16s, 24s}) StartLargeCall(delay);
  simulator_.RunFor(30s);
  EXPECT_EQ(answers_, Answers(3, "0"));
}

TEST_F(RpcTest, LargeRequestTimesOutWhileOnlyLaterOnesAreAnswered) {
  for (const Duration delay : {16s, 8s}) StartLargeCall(delay);
  simulator_.RunFor(11s);
  EXPECT_EQ(answers_, (Answers{"0", "error"}));
}

TEST_F(RpcTest, HedgeTimeoutOfZeroAsksAllPeersAtOnce) {
  for (Process& server : servers_) server.delay = 1s;
  client_.scope.Spawn(RunCall({"0", "1", "2", "3"}, {0s, 2s, 10s}));
  simulator_.RunFor(1ms);
  EXPECT_EQ(servers_[3].callers.size(), 1);
  simulator_.RunFor(2s);
  EXPECT_EQ(answers_.size(), 1);
}

TEST_F(RpcTest, LostRequestIsSentAgain) {
  network_.SetConditions({.loss_probability = 1, .disconnect_hint_probability = 0});
  StartCall({"0"});
  network_.SetConditions({});
  simulator_.RunFor(200ms);
  EXPECT_EQ(answers_, Answers{"0"});
}

TEST_F(RpcTest, DuplicateOfAHeldRequestIsNotExecuted) {
  network_.SetConditions({.duplication_probability = 1});
  servers_[0].delay = 1s;
  StartCall({"0"});
  simulator_.RunFor(2s);
  EXPECT_EQ(answers_, Answers{"0"});
  EXPECT_EQ(servers_[0].callers.size(), 1);
}

Task<Reply<Report>> RefuseReport(Message<Report> /*request*/) {
  co_return AttachReason(ErrorReason::kRoundBlocked, MakeRefusal("any text"));
}

Task<> SendReport(Rpc* rpc, Status* status) {
  *status = (co_await rpc->Call("0", Report(), 1s)).status();
}

TEST_F(RpcTest, AnErrorKeepsItsReason) {
  servers_.front().rpc.Serve<Report>(RefuseReport);
  Status received;
  client_.scope.Spawn(SendReport(&client_.rpc, &received));
  simulator_.RunFor(1s);
  EXPECT_TRUE(IsRefusal(received));
  EXPECT_EQ(received.message(), "any text");
  EXPECT_EQ(GetReason(received), ErrorReason::kRoundBlocked);
}

}  // namespace
}  // namespace buftree
