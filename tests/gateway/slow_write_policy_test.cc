#include "gateway/slow_write_policy.h"

#include <chrono>
#include <deque>
#include <memory>
#include <string>

#include <gtest/gtest.h>

#include "sim_runtime/simulated_network.h"
#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

class SlowWritePolicyTest : public testing::Test {
 protected:
  struct Process {
    explicit Process(std::unique_ptr<Transport> opened, Runtime& runtime, const ControlState& state)
        : transport(std::move(opened)), rpc(runtime, *transport), policy(rpc, state) {}

    std::unique_ptr<Transport> transport;
    Rpc rpc;
    SlowWritePolicy policy;
  };

  SlowWritePolicyTest() {
    for (uint32_t id = 0; id < 30; ++id) {
      const std::string address = "gateway" + std::to_string(id);
      state_.gateways[id].set_is_up(true);
      state_.gateways[id].mutable_process()->set_address(address);
      gateways_.emplace_back(network_.CreateTransport(runtime_, address), runtime_, state_);
    }
  }

  ~SlowWritePolicyTest() override { runtime_.Kill(); }

  bool ContinuesWrite(size_t id) {
    return simulator_.RunTask(scope_, gateways_[id].policy.ShouldContinueWrite(kMiB));
  }

  Simulator simulator_{1};
  SimulatedNetwork network_{simulator_};
  SimulatedRuntime runtime_{simulator_};
  ControlState state_;
  std::deque<Process> gateways_;
  TaskScope scope_{runtime_};
};

TEST_F(SlowWritePolicyTest, FourthSlowGatewayOfManyContinues) {
  gateways_[2].policy.RecordFastWrite(kKiB);
  for (const size_t id : {28, 29, 0}) EXPECT_FALSE(ContinuesWrite(id));
  EXPECT_TRUE(ContinuesWrite(1));
}

TEST_F(SlowWritePolicyTest, SlowGatewaysRefuseWhileAnotherIsKnownToBeFast) {
  gateways_[6].policy.RecordFastWrite(kMiB);
  for (const size_t id : {0, 1, 2, 3, 4}) EXPECT_FALSE(ContinuesWrite(id));
  simulator_.RunFor(std::chrono::minutes(1));
  EXPECT_TRUE(ContinuesWrite(4));
}

}  // namespace
}  // namespace buftree
