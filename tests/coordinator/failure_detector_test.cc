#include "coordinator/health/failure_detector.h"

#include <chrono>
#include <map>
#include <set>
#include <string>
#include <utility>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/control_route.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr Duration kNodeTimeout = seconds(3);
constexpr Duration kStep = milliseconds(200);

// Groups of 10 nodes. Node n is on host n modulo a quarter of the node count.
class FailureDetectorTest : public testing::TestWithParam<uint32_t> {
 protected:
  FailureDetectorTest() {
    state_.cluster.set_replication_factor(2);
    state_.cluster.set_group_size(10);
    for (NodeId node = 0; node < GetParam(); ++node) {
      state_.nodes[node].set_incarnation(node + 1);
      state_.nodes[node].set_state(wire::NODE_STATE_UP);
      state_.nodes[node].mutable_process()->set_host(std::to_string(node % GetHostCount()));
    }
    detector_.StartTerm(now_);
  }

  static uint32_t GetHostCount() { return GetParam() / 4; }

  static std::set<NodeId> GetNodesOfHosts(uint32_t host_count) {
    std::set<NodeId> nodes;
    for (NodeId node = 0; node < GetParam(); ++node) {
      if (node % GetHostCount() < host_count) nodes.insert(node);
    }
    return nodes;
  }

  // Returns the nodes that were declared down, each with the time since the start of the call.
  std::map<NodeId, Duration> RunFor(Duration duration, const std::set<NodeId>& silent_nodes,
                                    Duration step = kStep) {
    std::map<NodeId, Duration> down_times;
    for (Duration elapsed = step; elapsed <= duration; elapsed += step) {
      now_ += step;
      for (const auto& [node, record] : state_.nodes) {
        if (!silent_nodes.contains(node)) detector_.RecordReport(wire::ROLE_NODE, node);
      }
      const FailureDetector::Failures failures = detector_.DetectFailures(now_);
      for (const uint32_t id : failures.gateways) state_.gateways[id].set_is_up(false);
      for (const NodeId node : failures.nodes) {
        state_.nodes[node].set_state(wire::NODE_STATE_DOWN);
        down_times[node] = elapsed;
      }
    }
    return down_times;
  }

  ControlState state_;
  FailureDetector detector_{state_, kNodeTimeout};
  Time now_{};
};

TEST_P(FailureDetectorTest, SilentHostIsDownAfterTheNodeTimeout) {
  const auto down_times = RunFor(seconds(10), GetNodesOfHosts(1));
  EXPECT_EQ(down_times.size(), 4);
  for (const auto& [node, time] : down_times) EXPECT_EQ(time, kNodeTimeout + kStep) << node;
}

// All three gateways are silent. Host 1 has a node that is down and others that are up.
TEST_P(FailureDetectorTest, GatewayOfALostHostExpiresWithItsNodes) {
  for (const auto& [id, host] : {std::pair(0, "0"), {1, "1"}, {2, "without nodes"}}) {
    state_.gateways[id].set_is_up(true);
    state_.gateways[id].mutable_process()->set_host(host);
  }
  std::set<NodeId> silent_nodes = GetNodesOfHosts(1);
  silent_nodes.insert(1 + GetHostCount());
  RunFor(kNodeTimeout + (2 * kStep), silent_nodes);
  EXPECT_FALSE(state_.gateways[0].is_up());
  RunFor(8 * kNodeTimeout, silent_nodes);
  for (const uint32_t id : {1, 2}) EXPECT_TRUE(state_.gateways[id].is_up()) << id;
  RunFor(kNodeTimeout, silent_nodes);
  for (const uint32_t id : {1, 2}) EXPECT_FALSE(state_.gateways[id].is_up()) << id;
}

TEST_P(FailureDetectorTest, StarvedNodeIsDownAfterTenNodeTimeouts) {
  state_.cluster.add_starved_nodes(5);
  EXPECT_THAT(RunFor(10 * kNodeTimeout, {5}), IsEmpty());
  EXPECT_THAT(RunFor(kStep, {5}), ElementsAre(Key(5)));
}

TEST_P(FailureDetectorTest, PauseOfTheCoordinatorIsNoSilence) {
  EXPECT_THAT(RunFor(seconds(60), {5}, /*step=*/seconds(20)), IsEmpty());
  EXPECT_THAT(RunFor(kNodeTimeout, {5}), ElementsAre(Key(5)));
}

TEST_P(FailureDetectorTest, MembersOutliveTheirSilentAggregators) {
  // The whole group is on the aggregators' two hosts, so few hosts are late.
  std::set<NodeId> group;
  for (NodeId node = 0; node < 10; ++node) {
    state_.nodes[node].mutable_process()->set_host(std::to_string(node % 2));
    group.insert(node);
  }
  EXPECT_THAT(RunFor(kNodeTimeout + kStep, group), ElementsAre(Key(0), Key(1)));
  EXPECT_THAT(RunFor(seconds(10), {0, 1}), IsEmpty());
}

TEST_P(FailureDetectorTest, LateReportsOfManyHostsAreNoFailure) {
  // One host reports every 7 s, and the other five not at all.
  for (int cycle = 0; cycle < 4; ++cycle) {
    EXPECT_THAT(RunFor(seconds(7), GetNodesOfHosts(6)), IsEmpty());
    EXPECT_THAT(RunFor(kStep, GetNodesOfHosts(5)), IsEmpty());
  }
  // The last one to catch up is not taken for failed either.
  EXPECT_THAT(RunFor(seconds(1), {3}), IsEmpty());
  EXPECT_THAT(RunFor(seconds(10), {}), IsEmpty());
  EXPECT_EQ(detector_.GetNodeTimeout(), kNodeTimeout);
}

TEST_P(FailureDetectorTest, MassFailureIsDeclaredOneHostAtATime) {
  const std::set<NodeId> silent_nodes = GetNodesOfHosts(6);
  const auto down_times = RunFor(seconds(20), silent_nodes);
  EXPECT_EQ(down_times.size(), silent_nodes.size());
  std::map<Duration, std::set<uint32_t>> hosts_by_time;
  for (const auto& [node, time] : down_times) hosts_by_time[time].insert(node % GetHostCount());
  EXPECT_GT(hosts_by_time.begin()->first, 3 * kNodeTimeout);
  for (const auto& [time, hosts] : hosts_by_time) EXPECT_EQ(hosts.size(), 1);
}

TEST_P(FailureDetectorTest, RegistrationRestartsTheTimeout) {
  EXPECT_THAT(RunFor(seconds(2), {5}), IsEmpty());
  state_.nodes[5].set_incarnation(10'000);
  EXPECT_THAT(RunFor(kNodeTimeout, {5}), IsEmpty());
  EXPECT_THAT(RunFor(kStep, {5}), ElementsAre(Key(5)));
}

TEST_P(FailureDetectorTest, AggregatorsAreOnDifferentHosts) {
  EXPECT_THAT(GetAggregators(state_, 4), ElementsAre(0, 1));
  state_.nodes[1].mutable_process()->set_host("0");
  EXPECT_THAT(GetAggregators(state_, 5), ElementsAre(2, 0));
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, FailureDetectorTest, testing::Values(40, 1000));

}  // namespace
}  // namespace buftree
