// The transitions have every query routed again that its node may no longer answer.

#include <string>
#include <vector>

#include "block/entry.h"
#include "control/control_log_fixture.h"

namespace buftree {
namespace {

// The table is on node 0, and a stream has subscribed to a batch of two query segments on node 2.
class LostResultsTest : public ControlLogTest {
 protected:
  static constexpr NodeId kHolder = 2;

  void SetUp() override {
    ControlLogTest::SetUp();
    for (const NodeId node : {0, 1, 2}) {
      wire::NodeRecord& record = state_.nodes[node];
      record.mutable_process()->set_id(node);
      record.mutable_process()->set_host("host" + std::to_string(node));
      record.set_state(wire::NODE_STATE_UP);
    }
    sequence_ = SubmitBatch(/*owner=*/0, {}, /*has_queries=*/true).sequence();
    for (int index = 0; index < 2; ++index) {
      wire::SegmentRecord& segment = *state_.batches.at(sequence_).add_segments();
      segment.set_holds_queries(true);
      segment.set_packed_bytes(1);
      segment.add_holders(kHolder);
    }
    wire::ClientRequest request;
    request.mutable_subscribe()->set_stream_id(next_request_id_++);
    request.mutable_subscribe()->set_table_id(1);
    request.mutable_subscribe()->add_sequences(sequence_);
    ASSERT_EQ(GetStatus(ApplyRequest(request)), Status::OK());
  }

  const wire::Subscription& GetSubscription() const {
    return state_.batches.at(sequence_).subscriptions(0);
  }

  const RangeSet& GetPendingRanges() const {
    return state_.range_pool.GetSet(GetSubscription().pending_set());
  }

  void PlanSegments(uint64_t segment_count) {
    wire::Command command;
    command.mutable_plan_round()->set_byte_limit(segment_count);
    ApplyCommand(command);
  }

  void MoveTable(NodeId node) {
    wire::Command command;
    *command.mutable_set_replicas()->mutable_range() = ToWire(GetTableRange(1));
    command.mutable_set_replicas()->add_nodes(node);
    ApplyCommand(command);
  }

  // Node 1 gets a complete copy, and that of node 0 retires.
  void MoveLoadedTable() {
    state_.tables.at(kTable).set_committed_bytes(1);
    MoveTable(1);
    wire::Command command;
    command.mutable_complete_backfill()->set_node(1);
    *command.mutable_complete_backfill()->mutable_range() = ToWire(GetTableRange(1));
    command.mutable_complete_backfill()->set_backfill_round(state_.cluster.planned_round() + 1);
    ApplyCommand(command);
  }

  void RemoveRetiredReplicas(uint64_t delivered_round) {
    wire::Command command;
    command.mutable_remove_retired_replicas()->set_delivered_round(delivered_round);
    ApplyCommand(command);
  }

  uint64_t sequence_ = 0;
};

TEST_F(LostResultsTest, PassDefersKeysThatHaveBecomeUnreachable) {
  PlanSegments(1);
  wire::Command command;
  command.mutable_set_node_state()->set_state(wire::NODE_STATE_DOWN);
  command.mutable_set_node_state()->mutable_delivered()->set_round(state_.cluster.planned_round());
  ApplyCommand(command);
  PlanSegments(1);
  EXPECT_EQ(state_.rounds.back()->plan.items_size(), 0);
  EXPECT_EQ(GetPendingRanges(), RangeSet(GetTableRange(1)));
  EXPECT_FALSE(HasWorkToPlan(state_));
}

TEST_F(LostResultsTest, MoveOfAnEmptyTableRepeatsItsQueries) {
  PlanSegments(2);
  MoveTable(1);
  ASSERT_FALSE(state_.directory->HasReplicas(0));
  EXPECT_EQ(GetPendingRanges(), RangeSet(GetTableRange(1)));
}

TEST_F(LostResultsTest, RetiringReplicaStaysWhileItIsTheQueryNode) {
  wire::ClientRequest request;
  request.mutable_hand_over_queries()->add_nodes(1);
  ASSERT_EQ(GetStatus(ApplyRequest(request)), Status::OK());
  PlanSegments(2);
  MoveLoadedTable();
  RemoveRetiredReplicas(/*delivered_round=*/0);
  EXPECT_TRUE(state_.directory->HasReplicas(0));
  EXPECT_FALSE(NeedsPass(GetSubscription()));
}

TEST_F(LostResultsTest, RemovalOfAReplicaThatHasDeliveredRepeatsNothing) {
  PlanSegments(2);
  MoveLoadedTable();
  RemoveRetiredReplicas(state_.cluster.planned_round());
  EXPECT_FALSE(state_.directory->HasReplicas(0));
  EXPECT_FALSE(NeedsPass(GetSubscription()));
}

TEST_F(LostResultsTest, CancelledDrainOfTheLastHolderRepeatsTheQueries) {
  state_.nodes.at(kHolder).set_mode(wire::NODE_MODE_DRAINING);
  state_.nodes.at(kHolder).set_holder_state(wire::HOLDER_STATE_OUTSIDE);
  PlanSegments(2);
  wire::ClientRequest request;
  request.mutable_set_node_mode()->set_node(kHolder);
  ASSERT_EQ(GetStatus(ApplyRequest(request)), Status::OK());
  ASSERT_TRUE(state_.IsDown(kHolder));
  EXPECT_EQ(GetPendingRanges(), RangeSet(GetTableRange(1)));
}

TEST_F(LostResultsTest, ReportRepeatsOnlyItsKeysAndRounds) {
  PlanSegments(2);
  const uint64_t round = state_.cluster.planned_round();
  const KeyRange range{GetTableRange(1).lower + "a", GetTableRange(1).lower + "b"};
  wire::Command command;
  wire::ReportLostQueries& report = *command.mutable_report_lost_queries();
  *report.add_ranges() = ToWire(range);
  report.set_first_round(round + 1);
  report.set_last_round(round + 1);
  ApplyCommand(command);
  EXPECT_FALSE(NeedsPass(GetSubscription()));
  report.set_first_round(round);
  ApplyCommand(command);
  EXPECT_EQ(GetPendingRanges(), RangeSet(range));
}

}  // namespace
}  // namespace buftree
