#include "coordinator/process_monitor.h"

#include <chrono>

#include <gtest/gtest.h>

namespace buftree {
namespace {

using std::chrono::seconds;

// Node 2 has a slow disk, and shares the only shard with node 0. Results are late.
class SlowNodeTest : public testing::Test {
 protected:
  static constexpr NodeId kSlowNode = 2;

  SlowNodeTest() {
    state_.cluster.set_replication_factor(2);
    state_.cluster.set_planned_round(100);
    state_.cluster.set_durable_round(100);
    state_.cluster.set_time(Duration(seconds(61)).count());
    state_.batches[1];
    state_.subscribed_sequences = {1};
    for (NodeId node = 0; node <= kSlowNode; ++node) {
      state_.nodes[node].set_incarnation(node + 1);
      state_.nodes[node].set_state(wire::NODE_STATE_UP);
    }
    state_.directory->EditShards({}, [](wire::Shard& shard) {
      shard.add_replicas()->set_node(kSlowNode);
      shard.add_replicas()->set_node(0);
    });
  }

  // The other nodes have answered round 90. Returns the slow node's new state.
  wire::NodeState Report(uint64_t slow_answered_round) {
    now_ += seconds(1);
    for (const auto& [node, record] : state_.nodes) {
      wire::ProcessReport report;
      report.set_id(node);
      report.set_incarnation(record.incarnation());
      report.set_report_number(now_.count());
      report.set_has_checkpoint(true);
      report.set_applied_round(100);
      report.set_durable_round(100);
      report.set_answered_round(node == kSlowNode ? slow_answered_round : 90);
      report.set_result_deadline(Duration(seconds(60)).count());
      report.mutable_read_speed()->set_byte_count(1e8);
      report.mutable_read_speed()->set_request_count(100);
      report.mutable_read_speed()->set_busy_seconds(node == kSlowNode ? 10 : 1);
      monitor_.RecordReport(report, now_);
    }
    for (const wire::Command& command : monitor_.DetectStateChanges(now_)) {
      EXPECT_EQ(command.set_node_state().node(), kSlowNode);
      state_.nodes[kSlowNode].set_state(command.set_node_state().state());
    }
    return state_.nodes[kSlowNode].state();
  }

  ControlState state_;
  CoordinatorOptions options_;
  ProcessMonitor monitor_{state_, options_};
  Time now_{};
};

TEST_F(SlowNodeTest, LosesItsQueriesUntilItHasCaughtUp) {
  EXPECT_EQ(Report(88), wire::NODE_STATE_UP);
  EXPECT_EQ(Report(50), wire::NODE_STATE_JOINING);
  EXPECT_EQ(Report(88), wire::NODE_STATE_JOINING);
  EXPECT_EQ(Report(90), wire::NODE_STATE_UP);
}

TEST_F(SlowNodeTest, KeepsItsQueriesWhileResultsAreOnTime) {
  state_.cluster.set_time(Duration(seconds(59)).count());
  EXPECT_EQ(Report(50), wire::NODE_STATE_UP);
}

TEST_F(SlowNodeTest, ReturnsWhenItHasTheOnlyReplica) {
  EXPECT_EQ(Report(50), wire::NODE_STATE_JOINING);
  state_.nodes[0].set_state(wire::NODE_STATE_DOWN);
  EXPECT_EQ(Report(50), wire::NODE_STATE_UP);
}

}  // namespace
}  // namespace buftree
