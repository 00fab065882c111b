#include "coordinator/health/process_monitor.h"

#include <array>
#include <chrono>
#include <map>
#include <memory>
#include <string>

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
      monitor_.RecordInboundProbe(node, node + 1, /*is_answered=*/true, now_);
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

// Node 0 has a full disk, and shares the only shard with node 1. One stream waits for results.
class FullDiskExclusionTest : public testing::Test {
 protected:
  FullDiskExclusionTest() {
    state_.cluster.set_replication_factor(2);
    state_.batches[1].add_subscriptions()->set_stream_id(1);
    state_.subscribed_sequences = {1};
    for (NodeId node = 0; node < reports_.size(); ++node) {
      state_.nodes[node].set_incarnation(node + 1);
      state_.nodes[node].set_state(wire::NODE_STATE_UP);
      state_.nodes[node].mutable_process()->set_host(std::to_string(node));
      monitor_.RecordInboundProbe(node, node + 1, /*is_answered=*/true, now_);
      reports_[node].set_id(node);
      reports_[node].set_incarnation(node + 1);
      reports_[node].set_has_checkpoint(true);
      reports_[node].set_is_disk_space_low(true);
      SetWritableBytes(node, node == 0 ? 0 : 1);
    }
    reports_[0].set_result_stall(wire::RESULT_STALL_WRITE);
    state_.directory->EditShards({}, [](wire::Shard& shard) {
      shard.add_replicas()->set_node(0);
      shard.add_replicas()->set_node(1);
    });
  }

  void SetWritableBytes(NodeId node, uint64_t byte_count) {
    reports_[node].mutable_reserve_usage()->set_writable_bytes(byte_count);
  }

  // Returns the new state of node 0.
  wire::NodeState SendReports() {
    now_ += seconds(1);
    for (wire::ProcessReport& report : reports_) {
      report.set_report_number(now_.count());
      monitor_.RecordReport(report, now_);
    }
    for (const wire::Command& command : monitor_.DetectStateChanges(now_)) {
      EXPECT_EQ(command.set_node_state().node(), 0);
      state_.nodes[0].set_state(command.set_node_state().state());
    }
    return state_.nodes[0].state();
  }

  ControlState state_;
  CoordinatorOptions options_;
  ProcessMonitor monitor_{state_, options_};
  std::array<wire::ProcessReport, 3> reports_;
  Time now_{};
};

TEST_F(FullDiskExclusionTest, LastsUntilTheDiskHasSpace) {
  EXPECT_EQ(SendReports(), wire::NODE_STATE_JOINING);
  reports_[0].clear_result_stall();
  state_.subscribed_sequences.clear();
  EXPECT_EQ(SendReports(), wire::NODE_STATE_JOINING);
  SetWritableBytes(0, 1);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
}

TEST_F(FullDiskExclusionTest, RequiresAStall) {
  reports_[0].clear_result_stall();
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
}

TEST_F(FullDiskExclusionTest, RequiresAFullDisk) {
  SetWritableBytes(0, 1);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
}

TEST_F(FullDiskExclusionTest, FullOutboxCountsOnlyIfAnotherStreamWaits) {
  reports_[0].set_result_stall(wire::RESULT_STALL_OUTBOX);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
  state_.batches[1].add_subscriptions()->set_stream_id(2);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_JOINING);
}

TEST_F(FullDiskExclusionTest, QueriesDoNotMoveBetweenFullDisks) {
  SetWritableBytes(1, 0);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
  SetWritableBytes(1, 1);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_JOINING);
  SetWritableBytes(1, 0);
  reports_[1].set_result_stall(wire::RESULT_STALL_WRITE);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_JOINING);
  reports_[0].clear_result_stall();
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
}

TEST_F(FullDiskExclusionTest, EndsWhenTheNodeHasTheOnlyReplica) {
  EXPECT_EQ(SendReports(), wire::NODE_STATE_JOINING);
  state_.nodes[1].set_state(wire::NODE_STATE_DOWN);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
}

TEST_F(FullDiskExclusionTest, EndsWhenTheOtherReplicaIsDamaged) {
  EXPECT_EQ(SendReports(), wire::NODE_STATE_JOINING);
  state_.directory->EditShards(
      {}, [](wire::Shard& shard) { FindReplica(shard, 1)->set_is_damaged(true); });
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
}

TEST_F(FullDiskExclusionTest, EndsWithTheLastTable) {
  state_.nodes[2].set_state(wire::NODE_STATE_DOWN);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_JOINING);
  state_.subscribed_sequences.clear();
  EXPECT_EQ(SendReports(), wire::NODE_STATE_JOINING);
  state_.directory->EditShards({}, [](wire::Shard& shard) { shard.clear_replicas(); });
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
  EXPECT_EQ(SendReports(), wire::NODE_STATE_UP);
}

// Four routing groups of two nodes, and 40 full rounds. The first group has the only shard.
class TrailingGroupTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 8;
  static constexpr uint64_t kPlannedRound = 40;

  TrailingGroupTest() {
    state_.cluster.set_group_size(2);
    for (NodeId node = 0; node < kNodeCount; ++node) {
      state_.nodes[node].set_state(wire::NODE_STATE_UP);
      state_.nodes[node].mutable_process()->set_memory_bytes(256 * kMiB);
    }
    state_.directory->EditShards({}, [](wire::Shard& shard) {
      for (const NodeId node : {0, 1}) shard.add_replicas()->set_node(node);
      shard.set_query_node(0);
    });
    for (uint64_t number = 1; number <= kPlannedRound; ++number) {
      const auto round = std::make_shared<Round>();
      round->plan.set_number(number);
      round->plan.set_planned_bytes(number * monitor_.GetRoundBytes());
      state_.rounds.push_back(round);
    }
    state_.cluster.set_planned_round(kPlannedRound);
    state_.cluster.set_planned_bytes(kPlannedRound * monitor_.GetRoundBytes());
    state_.cluster.set_committed_bytes((kPlannedRound + 1) * monitor_.GetRoundBytes());
  }

  // The first `trailing_count` nodes are `lag_round_count` behind, and the others are current.
  bool CanPlanRound(NodeId trailing_count, uint64_t lag_round_count) {
    now_ += seconds(1);
    for (NodeId node = 0; node < kNodeCount; ++node) {
      wire::ProcessReport report;
      report.set_id(node);
      report.set_report_number(now_.count());
      report.set_applied_round(kPlannedRound - (node < trailing_count ? lag_round_count : 0));
      monitor_.RecordReport(report, now_);
    }
    return monitor_.CanPlanRound(monitor_.ComputeProgress().closed_round(), now_);
  }

  ControlState state_;
  CoordinatorOptions options_;
  ProcessMonitor monitor_{state_, options_};
  Time now_{};
};

TEST_F(TrailingGroupTest, FullRoundsArePlannedUpToTheLagLimit) {
  EXPECT_FALSE(CanPlanRound(2, 17));
  EXPECT_TRUE(CanPlanRound(2, 16));
  EXPECT_EQ(monitor_.FindLeadingRound(kPlannedRound - 16), kPlannedRound);
}

TEST_F(TrailingGroupTest, SmallerRoundsWaitForTheWindow) {
  state_.cluster.set_committed_bytes(state_.cluster.committed_bytes() - 1);
  EXPECT_FALSE(CanPlanRound(2, options_.round_window));
  EXPECT_TRUE(CanPlanRound(2, options_.round_window - 1));
}

TEST_F(TrailingGroupTest, WindowAppliesIfManyNodesTrail) {
  EXPECT_FALSE(CanPlanRound(3, options_.round_window));
}

TEST_F(TrailingGroupTest, SilentStarvedNodeIsSubstitutedAfterTheUsualTimeout) {
  state_.cluster.set_replication_factor(2);
  state_.cluster.add_starved_nodes(0);
  for (const bool has_reported : {true, false}) {
    monitor_.StartTerm(now_);
    if (has_reported) {
      ASSERT_TRUE(monitor_.DetectStateChanges(now_ + seconds(1)).empty());
      CanPlanRound(0, 0);
    }
    const Time start_time = now_;
    std::vector<wire::Command> commands;
    while (commands.empty() && now_ < start_time + (2 * options_.node_timeout)) {
      now_ += std::chrono::milliseconds(100);
      for (NodeId node = 1; node < kNodeCount; ++node) {
        wire::ProcessReport report;
        report.set_id(node);
        report.set_report_number(now_.count());
        report.set_applied_round(kPlannedRound);
        monitor_.RecordReport(report, now_);
      }
      commands = monitor_.DetectStateChanges(now_);
    }
    ASSERT_EQ(commands.size(), 1);
    EXPECT_EQ(commands[0].set_node_state().node(), 0);
    EXPECT_EQ(commands[0].set_node_state().state(), wire::NODE_STATE_JOINING);
    EXPECT_GE(now_ - start_time, options_.node_timeout);
  }
}

TEST_F(TrailingGroupTest, StarvedNodeStallsLater) {
  state_.cluster.add_starved_nodes(0);
  state_.cluster.set_closed_round(kPlannedRound);
  monitor_.StartTerm(now_);
  std::map<NodeId, Time> joining_times;
  while (now_ < seconds(25)) {
    CanPlanRound(2, 1);
    for (const wire::Command& command : monitor_.DetectStateChanges(now_)) {
      joining_times.try_emplace(command.set_node_state().node(), now_);
    }
  }
  EXPECT_EQ(joining_times, (std::map<NodeId, Time>{{1, seconds(17)}}));
}

}  // namespace
}  // namespace buftree
