// Orders of control log commands that the simulator is unlikely to produce.

#include <gtest/gtest.h>

#include "block/entry.h"
#include "control/transitions.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {
namespace {

// Node 0 is alive but has been taken to be down, and its new registration is on its way.
class DelayedRegistrationTest : public testing::Test {
 protected:
  DelayedRegistrationTest() {
    state_.cluster.set_replication_factor(2);
    for (const NodeId node : {0, 1}) {
      EXPECT_EQ(RegisterNode(state_, MakeRegistration(node)), Status::OK());
      SetState(node, wire::NODE_STATE_UP);
    }
    EXPECT_EQ(CreateTable(state_, {}), Status::OK());
    SetState(0, wire::NODE_STATE_DOWN);
    wire::PlanRound command;
    command.set_byte_limit(kMiB);
    PlanRound(state_, command);
    registration_ = MakeRegistration(0);
    registration_.set_previous_incarnation(GetIncarnation(0));
    registration_.set_directory_id(state_.nodes.at(0).directory_id());
    registration_.mutable_checkpoint()->set_incarnation(GetIncarnation(0));
    registration_.mutable_checkpoint()->set_counter(1);
  }

  static wire::RegisterNode MakeRegistration(NodeId node) {
    wire::RegisterNode command;
    command.mutable_process()->set_id(node);
    command.mutable_process()->set_host(std::to_string(node));
    return command;
  }

  uint64_t GetIncarnation(NodeId node) const { return state_.nodes.at(node).incarnation(); }

  void SetState(NodeId node, wire::NodeState new_state) {
    wire::SetNodeState command;
    command.set_node(node);
    command.set_incarnation(GetIncarnation(node));
    command.set_state(new_state);
    SetNodeState(state_, command);
  }

  void ExpectRegistrationWithoutReset() {
    ASSERT_EQ(RegisterNode(state_, registration_), Status::OK());
    EXPECT_FALSE(state_.IsDown(0));
    EXPECT_FALSE(state_.nodes.at(0).was_reset());
  }

  ControlState state_;
  wire::RegisterNode registration_;
};

TEST_F(DelayedRegistrationTest, LaterDurableRoundDoesNotResetTheNode) {
  const CoordinatorOptions options;
  ProcessMonitor monitor(state_, options);
  for (const NodeId node : {0, 1}) {
    wire::ProcessReport report;
    report.set_id(node);
    report.set_incarnation(GetIncarnation(node));
    report.set_durable_round(state_.cluster.planned_round());
    monitor.RecordReport(report, {});
  }
  RecordProgress(state_, monitor.ComputeProgress());
  ExpectRegistrationWithoutReset();
}

TEST_F(DelayedRegistrationTest, LaterBackfillDoesNotResetTheNode) {
  wire::CompleteBackfill command;
  *command.mutable_range() = ToWire(GetTableRange(1));
  command.mutable_checkpoint()->set_incarnation(GetIncarnation(0));
  command.mutable_checkpoint()->set_counter(2);
  CompleteBackfill(state_, command);
  ExpectRegistrationWithoutReset();
}

}  // namespace
}  // namespace buftree
