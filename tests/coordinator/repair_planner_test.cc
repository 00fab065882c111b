#include <vector>

#include "coordinator/balancing/move_planner.h"
#include "coordinator/placement_fixture.h"

namespace buftree {
namespace {

class RepairPlannerTest : public PlacementFixture {
 protected:
  RepairPlannerTest() {
    AddNodes(8);
    options_.repair_delay = {};
  }

  // Adds a table with data on `nodes`, and returns its keys.
  KeyRange AddShard(const std::vector<NodeId>& nodes) {
    const uint32_t table_id = AddTable();
    ApplyCommand(MakeSetReplicas(GetTableRange(table_id), nodes));
    state_.tables.at(state_.table_names_by_id.at(table_id)).set_committed_bytes(1);
    return GetTableRange(table_id);
  }

  RepairPlanner MakePlanner() const {
    NodeLoads loads = ComputeNodeLoads(state_, monitor_);
    for (auto& [node, load] : loads) load.is_target = state_.CanTakeData(node);
    return {state_, std::move(loads), options_};
  }
};

TEST_F(RepairPlannerTest, MissingCopyDoesNotWaitForAnotherCopyFromItsSource) {
  const KeyRange lost_range = AddShard({0, 1});
  ApplyCommand(MakeSetReplicas(AddShard({2, 1}), {3, 1}));
  state_.nodes.at(0).set_state(wire::NODE_STATE_DOWN);
  const std::vector<Move> moves = MakePlanner().PlanRepairs();
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].source, 1);
  EXPECT_EQ(moves[0].candidates, std::vector{lost_range});
}

TEST_F(RepairPlannerTest, DrainWaitsUntilEveryShardHasItsCopies) {
  AddShard({2, 3});
  const KeyRange refilled_range = AddShard({0, 1});
  state_.nodes.at(2).set_mode(wire::NODE_MODE_DRAINING);
  EditShards(state_, RangeSet(refilled_range),
             [&](wire::Shard& shard) { StartBackfill(state_, *FindReplica(shard, 0)); });
  RepairPlanner planner = MakePlanner();
  EXPECT_TRUE(planner.PlanRepairs().empty());
  EXPECT_TRUE(planner.is_restoring_copies());

  EditShards(state_, RangeSet(refilled_range),
             [](wire::Shard& shard) { MarkComplete(*FindReplica(shard, 0)); });
  RepairPlanner later_planner = MakePlanner();
  EXPECT_EQ(later_planner.PlanRepairs().size(), 1);
  EXPECT_FALSE(later_planner.is_restoring_copies());
}

TEST_F(RepairPlannerTest, LeavingReplicaWithoutTargetDoesNotBlockTheOtherOne) {
  AddShard({0, 1});
  // Only node 5, which shares its host with node 1, can take data.
  for (const NodeId node : {2, 3, 4, 6, 7}) state_.nodes.at(node).set_state(wire::NODE_STATE_DOWN);
  state_.nodes.at(0).set_state(wire::NODE_STATE_DOWN);
  state_.nodes.at(1).set_mode(wire::NODE_MODE_DRAINING);
  const std::vector<Move> moves = MakePlanner().PlanRepairs();
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].from, 1);
  EXPECT_EQ(moves[0].to, 5);
  EXPECT_EQ(moves[0].candidates.size(), 1);
}

}  // namespace
}  // namespace buftree
