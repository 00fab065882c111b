#include "sim_runtime/simulated_network.h"

#include <algorithm>
#include <deque>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

struct Process {
  Process(Simulator& simulator, SimulatedNetwork& network, const std::string& address)
      : runtime(simulator), transport(network.CreateTransport(runtime, address)) {
    transport->SetHandlers({[this](const std::string& peer, Frame frame) {
                              last_sender = peer;
                              headers.push_back(frame.header);
                            },
                            [this](const std::string& peer) { hints.push_back(peer); }});
  }
  ~Process() { runtime.Kill(); }

  SimulatedRuntime runtime;
  std::unique_ptr<Transport> transport;
  std::string last_sender;
  std::vector<std::string> headers;
  std::vector<std::string> hints;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  void Send(Process& sender, const std::string& peer, const std::string& header) {
    sender.transport->Send(peer, {header});
    simulator_.RunFor(1s);
  }

  // Returns what arrives of 1,000 distinct headers that are sent in ascending order.
  std::vector<std::string> SendSequence(const NetworkConditions& conditions) {
    network_.SetConditions(conditions);
    for (int index = 1000; index < 2000; ++index) {
      client_->transport->Send("server", {std::to_string(index)});
    }
    simulator_.RunFor(1s);
    return std::exchange(server_.headers, {});
  }

  Simulator simulator_{1};
  SimulatedNetwork network_{simulator_};
  Process server_{simulator_, network_, "server"};
  std::optional<Process> client_{std::in_place, simulator_, network_, "client"};
};

TEST_F(SimulatedNetworkTest, ReplyReachesOnlyTheProcessThatSentTheRequest) {
  Send(*client_, "server", "request");
  Send(server_, server_.last_sender, "reply");
  EXPECT_THAT(client_->headers, ElementsAre("reply"));
  EXPECT_EQ(client_->last_sender, "server");

  client_.emplace(simulator_, network_, "client");
  simulator_.RunFor(1s);
  EXPECT_THAT(server_.hints, ElementsAre(server_.last_sender));
  Send(server_, server_.last_sender, "late reply");
  EXPECT_TRUE(client_->headers.empty());
}

TEST_F(SimulatedNetworkTest, OneWayPartitionDropsOneDirectionUntilHealed) {
  network_.PartitionOneWay({"client"}, {"server"});
  Send(*client_, "server", "dropped");
  Send(server_, "client", "delivered");
  network_.Heal();
  Send(*client_, "server", "healed");
  EXPECT_THAT(server_.headers, ElementsAre("healed"));
  EXPECT_THAT(client_->headers, ElementsAre("delivered"));
  EXPECT_THAT(client_->hints, ElementsAre("server"));
}

TEST_F(SimulatedNetworkTest, AppliesEachCondition) {
  const std::vector<std::string> reliable = SendSequence({});
  EXPECT_EQ(reliable.size(), 1000);
  EXPECT_TRUE(std::ranges::is_sorted(reliable));
  EXPECT_NEAR(SendSequence({.loss_probability = 0.3}).size(), 700, 60);
  EXPECT_NEAR(SendSequence({.duplication_probability = 0.3}).size(), 1300, 60);
  EXPECT_FALSE(std::ranges::is_sorted(SendSequence({.reorder_probability = 0.3})));
}

// Every process forwards each frame to a random process.
uint64_t RunRandomForwarding(uint64_t seed) {
  constexpr int kProcessCount = 1000;
  Simulator simulator(seed);
  SimulatedNetwork network(
      simulator,
      {.loss_probability = 0.02, .duplication_probability = 0.01, .reorder_probability = 0.1});
  std::deque<Process> processes;
  for (int index = 0; index < kProcessCount; ++index) {
    Process& process = processes.emplace_back(simulator, network, std::to_string(index));
    const auto forward = [&process](const std::string&, Frame frame) {
      process.transport->Send(std::to_string(process.runtime.GenerateRandom() % kProcessCount),
                              std::move(frame));
    };
    process.transport->SetHandlers({.on_frame = forward});
    process.runtime.RunBlocking([] {}, [forward] { forward("", {"frame"}); });
  }
  simulator.RunFor(100ms);
  EXPECT_GT(simulator.GetEventCount(), 10 * kProcessCount);
  return simulator.GetTraceHash();
}

TEST(SimulatorReplayTest, TraceDependsOnlyOnTheSeed) {
  EXPECT_EQ(RunRandomForwarding(7), RunRandomForwarding(7));
  EXPECT_NE(RunRandomForwarding(7), RunRandomForwarding(8));
}

}  // namespace
}  // namespace buftree
