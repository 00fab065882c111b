#include "gateway/cluster_link.h"

#include <chrono>
#include <memory>

#include <gtest/gtest.h>

#include "sim_runtime/simulated_network.h"
#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

// A gateway's link, and a coordinator that answers probes at once but proposals only after a time.
class ClusterLinkTest : public testing::Test {
 protected:
  ClusterLinkTest() {
    coordinator_rpc_.Serve<wire::Propose>(
        [this](const auto& /*request*/) { return ServePropose(); });
  }

  ~ClusterLinkTest() override {
    gateway_runtime_.Kill();
    coordinator_runtime_.Kill();
  }

  Task<Reply<wire::Propose>> ServePropose() {
    while (simulator_.GetTime() < answer_time_) co_await Sleep(coordinator_runtime_, 1s);
    co_return Message<wire::Propose::Response>();
  }

  Status ExecuteRequest() {
    return simulator_.RunTask(scope_, link_.Execute({}, [] { return false; })).status();
  }

  Simulator simulator_{1};
  const Time start_time_ = simulator_.GetTime();
  Time answer_time_ = Time::max();
  SimulatedNetwork network_{simulator_};
  SimulatedRuntime gateway_runtime_{simulator_};
  SimulatedRuntime coordinator_runtime_{simulator_};
  std::unique_ptr<Transport> gateway_transport_ =
      network_.CreateTransport(gateway_runtime_, "gateway");
  std::unique_ptr<Transport> coordinator_transport_ =
      network_.CreateTransport(coordinator_runtime_, "coordinator");
  Rpc gateway_rpc_{gateway_runtime_, *gateway_transport_};
  Rpc coordinator_rpc_{coordinator_runtime_, *coordinator_transport_};
  ClusterLink link_{gateway_rpc_, {.process = {.coordinator_addresses = {"coordinator"}}}};
  TaskScope scope_{gateway_runtime_};
};

TEST_F(ClusterLinkTest, RequestWaitsForASlowCoordinator) {
  answer_time_ = start_time_ + 45s;
  EXPECT_EQ(ExecuteRequest(), Status::OK());
}

TEST_F(ClusterLinkTest, RequestFailsSoonIfTheCoordinatorIsSilent) {
  coordinator_runtime_.Pause();
  EXPECT_TRUE(IsUnknownOutcome(ExecuteRequest()));
  EXPECT_LT(simulator_.GetTime() - start_time_, 12s);
}

TEST_F(ClusterLinkTest, RequestFailsIfTheCoordinatorNeverAnswers) {
  EXPECT_TRUE(IsUnknownOutcome(ExecuteRequest()));
  EXPECT_LT(simulator_.GetTime() - start_time_, 3min);
}

}  // namespace
}  // namespace buftree
