#include "gateway/node_prober.h"

#include <chrono>
#include <vector>

#include <gtest/gtest.h>

#include "control/calls.pb.h"
#include "sim_runtime/simulated_network.h"

namespace buftree {
namespace {

constexpr NodeId kNode = 7;
constexpr char kNodeAddress[] = "node:1";

Task<Reply<wire::ProbeNode>> AnswerProbe() {
  Message<wire::ProbeNode::Response> response;
  response.body.set_reaches_gateway(true);
  co_return response;
}

class NodeProberTest : public testing::Test {
 protected:
  NodeProberTest() {
    state_.nodes[kNode].set_state(wire::NODE_STATE_UP);
    state_.nodes[kNode].mutable_process()->set_address(kNodeAddress);
    node_rpc_.Serve<wire::ProbeNode>([this](const Message<wire::ProbeNode>&) {
      ++probe_count_;
      return AnswerProbe();
    });
  }
  void TearDown() override { runtime_.Kill(); }

  void AddGateways(uint32_t count) {
    for (uint32_t id = 0; id < count; ++id) state_.gateways[id].set_is_up(true);
  }

  // Names the node in `report_count` consecutive responses, and omits it from the next one.
  void SuspectNode(int report_count) {
    for (int report = 0; report < report_count; ++report) {
      prober_.RecordSuspectedNodes(std::vector{kNode});
      simulator_.RunFor(std::chrono::seconds(1));
    }
    prober_.RecordSuspectedNodes({});
  }

  Simulator simulator_{1};
  SimulatedNetwork network_{simulator_};
  SimulatedRuntime runtime_{simulator_};
  std::unique_ptr<Transport> node_transport_ = network_.CreateTransport(runtime_, kNodeAddress);
  std::unique_ptr<Transport> gateway_transport_ = network_.CreateTransport(runtime_, "gateway:1");
  Rpc node_rpc_{runtime_, *node_transport_};
  Rpc gateway_rpc_{runtime_, *gateway_transport_};
  ControlState state_;
  NodeProber prober_{gateway_rpc_, state_, /*gateway_id=*/0};
  int probe_count_ = 0;
};

TEST_F(NodeProberTest, FewGatewaysProbeASuspectedNodeAtOnce) {
  AddGateways(16);
  SuspectNode(1);
  EXPECT_EQ(probe_count_, 1);
  SuspectNode(20);
  EXPECT_EQ(probe_count_, 2);
}

TEST_F(NodeProberTest, ManyGatewaysProbeOnlyAfterALastingSuspicion) {
  AddGateways(250);
  for (int stall = 0; stall < 10; ++stall) SuspectNode(3);
  EXPECT_EQ(probe_count_, 0);
  SuspectNode(20);
  EXPECT_EQ(probe_count_, 1);
}

}  // namespace
}  // namespace buftree
