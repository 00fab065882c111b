// Lasting differences between nodes are levelled, and passing ones are not.

#include <cmath>
#include <numbers>
#include <ranges>
#include <vector>

#include <gmock/gmock.h>

#include "coordinator/balancing/level_planner.h"
#include "coordinator/placement_fixture.h"

namespace buftree {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class LevellingTest : public PlacementFixture {
 protected:
  static constexpr double kNodeBytes = 4.0 * kGiB;
  // Each node stores this much of a round.
  static constexpr uint64_t kRoundBytesPerNode = 8 * kMiB;
  static constexpr int kRoundsPerTurnover = static_cast<int>(kNodeBytes / kRoundBytesPerNode);

  // Each node has a shard in common with its three successors, and all hold kNodeBytes.
  void StartCluster(uint32_t node_count = 8) {
    AddNodes(node_count);
    const std::string prefix = GetTableRange(AddTable()).lower;
    const auto make_key = [&](uint32_t index) { return prefix + std::to_string(100'000 + index); };
    for (uint32_t index = 0; index < 3 * node_count; ++index) {
      ApplyCommand(MakeSetReplicas({make_key(index), make_key(index + 1)},
                                   {index / 3, (index / 3 + 1 + index % 3) % node_count}));
    }
    loads_ = ComputeNodeLoads(state_, monitor_);
    for (auto& [node, load] : loads_) {
      load.is_target = true;
      SetBytes(node, 1, 1);
    }
    AdvanceRound();
  }

  void SetBytes(NodeId node, double stored_factor, double queried_factor,
                double buffered_fraction = 0) {
    wire::NodeUsage& usage = loads_.at(node).usage;
    usage.set_stored_bytes(std::llround(stored_factor * kNodeBytes));
    usage.set_queried_bytes(std::llround(queried_factor * kNodeBytes / 2));
    usage.set_buffered_bytes(std::llround(buffered_fraction * stored_factor * kNodeBytes));
  }

  // Plans a round, which every node applies and reports.
  void AdvanceRound() {
    wire::ClusterRecord& cluster = state_.cluster;
    cluster.set_index(cluster.index() + 1);
    cluster.set_planned_round(cluster.planned_round() + 1);
    cluster.set_closed_round(cluster.planned_round());
    cluster.set_planned_bytes(cluster.planned_bytes() + kRoundBytesPerNode * loads_.size() / 2);
    cluster.set_committed_bytes(cluster.planned_bytes());
    auto round = std::make_shared<Round>();
    round->plan.set_number(cluster.planned_round());
    round->plan.set_planned_bytes(cluster.planned_bytes());
    state_.rounds.push_back(std::move(round));
    for (NodeLoad& load : std::views::values(loads_)) {
      load.usage.set_control_index(cluster.index());
      load.usage.set_applied_round(cluster.planned_round());
      load.durable_round = cluster.planned_round();
    }
  }

  std::vector<Move> PlanMoves(size_t max_count = 2) {
    const NodeLevels levels = estimator_.EstimateLevels(state_, loads_, options_.round_window);
    const LevelPlanner planner(state_, loads_, levels, traffic_, options_);
    std::vector<Move> moves = planner.PlanMoves(Move::Kind::kReplica, max_count, {});
    moves.append_range(planner.PlanMoves(Move::Kind::kQueries, max_count, {}));
    return moves;
  }

  // Merges take each node's bytes 10% above and below its mean, out of phase with the others.
  // Returns the first moves that are planned.
  std::vector<Move> RunFlood(int round_count, double first_node_factor,
                             double first_node_traffic_factor = 1) {
    for (int count = 0; count < round_count; ++count) {
      AdvanceRound();
      for (const NodeId node : std::views::keys(loads_)) {
        const double phase = 3.0 * count / kRoundsPerTurnover + node / 8.0;
        const double factor = (node == 0 ? first_node_factor : 1) *
                              (1 + 0.1 * std::sin(2 * std::numbers::pi * phase));
        SetBytes(node, factor, factor, 0.5);
        wire::NodeUsage& usage = loads_.at(node).usage;
        const double traffic_factor = node == 0 ? first_node_traffic_factor : 1;
        usage.set_applied_bytes(usage.applied_bytes() +
                                std::llround(traffic_factor * kRoundBytesPerNode));
      }
      if (std::vector<Move> moves = PlanMoves(); !moves.empty()) return moves;
    }
    return {};
  }

  NodeLoads loads_;
  LevelEstimator estimator_;
  TrafficMonitor traffic_{state_, options_};
};

TEST_F(LevellingTest, SlowDiskLosesAllQueriesAndGetsNoneBack) {
  StartCluster();
  loads_.at(2).sheds_queries = true;
  for (const wire::Command& command : MoveQueriesOffSlowNodes(state_, loads_))
    ApplyCommand(command);
  EXPECT_TRUE(state_.directory->GetRanges(Directory::ReplicaRole::kQueryNode, {2}).IsEmpty());
  EXPECT_THAT(MoveQueriesOffSlowNodes(state_, loads_), IsEmpty());
  SetBytes(2, 1, 0);
  AdvanceRound();
  EXPECT_THAT(PlanMoves(), IsEmpty());
  loads_.at(2).sheds_queries = false;
  EXPECT_THAT(PlanMoves(), testing::Contains(testing::Field(&Move::to, 2)));
}

TEST_F(LevellingTest, KeysThatAStripingHasReplacedAreNoExcess) {
  StartCluster();
  const std::string prefix = GetTableRange(1).lower;
  ReplicaChooser chooser(state_, loads_);
  ApplyCommand(MakeLayoutChange({prefix + "100006", prefix + "100007"}, 8, 80, 1, chooser).value());
  SetBytes(2, 2, 2);
  SetBytes(3, 2, 1);
  EXPECT_THAT(PlanMoves(), IsEmpty());
  // A node that lacks bytes is still filled.
  SetBytes(7, 0.5, 1);
  EXPECT_THAT(PlanMoves(), testing::Contains(testing::Field(&Move::to, 7)));
  SetBytes(7, 1, 1);
  state_.layout_changes.clear();
  EXPECT_THAT(PlanMoves(), testing::Contains(testing::Field(&Move::from, 2)));
}

TEST_F(LevellingTest, SmallDifferenceInStoredBytesIsHalvedByOneMove) {
  StartCluster();
  SetBytes(2, 1.04, 1);
  EXPECT_THAT(PlanMoves(), IsEmpty());
  SetBytes(5, 0.96, 1);
  const std::vector<Move> moves = PlanMoves();
  ASSERT_THAT(moves, SizeIs(1));
  EXPECT_EQ(moves[0].kind, Move::Kind::kReplica);
  EXPECT_EQ(moves[0].from, 2);
  EXPECT_EQ(moves[0].to, 5);
  EXPECT_NEAR(moves[0].byte_count, 0.04 * kNodeBytes, kMiB);
}

TEST_F(LevellingTest, QueriesMoveToTheLeastLoadedOtherReplica) {
  StartCluster();
  SetBytes(2, 1, 1.05);
  SetBytes(4, 1, 0.99);
  SetBytes(6, 1, 0.98);
  const std::vector<Move> moves = PlanMoves();
  ASSERT_THAT(moves, SizeIs(1));
  EXPECT_EQ(moves[0].kind, Move::Kind::kQueries);
  EXPECT_EQ(moves[0].from, 2);
  EXPECT_EQ(moves[0].to, 4);
}

TEST_F(LevellingTest, SurvivorsShareQueriesBeforeTheRepairDelayAndCopyNothing) {
  StartCluster();
  for (const NodeId node : std::views::keys(loads_)) SetBytes(node, 1, 1, 0.5);
  SetBytes(2, 1, 1.15, 0.5);
  ASSERT_THAT(PlanMoves(), IsEmpty());

  state_.nodes.at(1).set_state(wire::NODE_STATE_DOWN);
  SetBytes(6, 2, 1, 0.5);
  const std::vector<Move> moves = PlanMoves();
  ASSERT_THAT(moves, SizeIs(1));
  EXPECT_EQ(moves[0].kind, Move::Kind::kQueries);
  EXPECT_EQ(moves[0].from, 2);
}

TEST_F(LevellingTest, LostNodeDoesNotAffectNodesWithoutItsShards) {
  StartCluster(16);
  for (const NodeId node : std::views::keys(loads_)) SetBytes(node, 1, 1, 0.5);
  SetBytes(9, 1, 1.15, 0.5);
  state_.nodes.at(1).set_state(wire::NODE_STATE_DOWN);
  EXPECT_THAT(PlanMoves(), IsEmpty());
}

TEST_F(LevellingTest, SlowSweepShedsQueriesAndNoData) {
  StartCluster();
  for (NodeLoad& load : std::views::values(loads_)) load.usage.set_swept_bytes_per_second(1000);
  loads_.at(2).usage.set_swept_bytes_per_second(860);
  CompareSweepSpeeds(state_, loads_);
  ASSERT_THAT(PlanMoves(), IsEmpty());

  loads_.at(2).usage.set_swept_bytes_per_second(425);
  CompareSweepSpeeds(state_, loads_);
  const std::vector<Move> moves = PlanMoves();
  ASSERT_THAT(moves, SizeIs(1));
  EXPECT_EQ(moves[0].kind, Move::Kind::kQueries);
  EXPECT_EQ(moves[0].from, 2);
  // That leaves it half as many bytes as its target.
  EXPECT_NEAR(moves[0].byte_count, kNodeBytes / 2 / 3, 0.01 * kNodeBytes);
}

TEST_F(LevellingTest, MergesUnderASteadyFloodMoveNothing) {
  StartCluster();
  EXPECT_THAT(RunFlood(10 * kRoundsPerTurnover, 1), IsEmpty());
}

TEST_F(LevellingTest, DifferenceSmallerThanThatOfMergesIsFoundUnderAFlood) {
  StartCluster();
  const std::vector<Move> moves = RunFlood(3 * kRoundsPerTurnover, 1.08);
  ASSERT_THAT(moves, testing::Not(IsEmpty()));
  EXPECT_EQ(moves[0].from, 0);
}

TEST_F(LevellingTest, DifferenceThatTheTrafficConfirmsIsMovedAtOnce) {
  StartCluster();
  const std::vector<Move> moves = RunFlood(32, 1.15, 1.15);
  ASSERT_THAT(moves, testing::Not(IsEmpty()));
  EXPECT_EQ(moves[0].from, 0);
}

TEST_F(LevellingTest, DifferenceThatTheTrafficDoesNotConfirmWaitsForTheAverage) {
  StartCluster();
  EXPECT_THAT(RunFlood(32, 1.15), IsEmpty());
}

TEST_F(LevellingTest, LaggingNodeGetsNothing) {
  StartCluster();
  for (int count = 0; count < 100; ++count) AdvanceRound();
  SetBytes(3, 0.5, 0.5);
  loads_.at(3).usage.set_applied_round(state_.cluster.planned_round() - 10);
  EXPECT_THAT(PlanMoves(), IsEmpty());
  AdvanceRound();
  EXPECT_THAT(PlanMoves(), SizeIs(2));
}

TEST_F(LevellingTest, BytesAreComparedAsOfOneRound) {
  StartCluster();
  for (int count = 1; count < 20; ++count) AdvanceRound();
  SetBytes(3, 0.8, 0.8);
  loads_.at(3).usage.set_applied_round(16);
  EXPECT_THAT(PlanMoves(), IsEmpty());
}

TEST_F(LevellingTest, PartOfTheNextRoundIsNoDifference) {
  StartCluster();
  AdvanceRound();
  for (auto& [node, load] : loads_) {
    const double factor = (node == 2 ? 2 : 1) * (kRoundBytesPerNode / kNodeBytes);
    SetBytes(node, factor, factor);
    load.usage.set_applied_round(1);
  }
  EXPECT_THAT(PlanMoves(), IsEmpty());
}

TEST_F(LevellingTest, ReportFromBeforeAMoveDoesNotRepeatIt) {
  StartCluster();
  SetBytes(2, 1, 1.2);
  EXPECT_THAT(PlanMoves(), SizeIs(1));
  state_.cluster.set_index(state_.cluster.index() + 1);
  ++loads_.at(2).replica_role_hash;
  EXPECT_THAT(PlanMoves(), IsEmpty());
}

// A range that the nodes measure as small carries their whole difference back and forth.
TEST_F(LevellingTest, MovesThatOvershootEndUntilTheDataChanges) {
  StartCluster(4);
  EXPECT_THAT(PlanMoves(), IsEmpty());
  int move_count = 0;
  for (; move_count < 20; ++move_count) {
    const NodeId source = move_count % 2;
    SetBytes(source, 1, 1.04);
    SetBytes(1 - source, 1, 0.96);
    for (const NodeId node : {0, 1}) loads_.at(node).replica_role_hash = source + 1;
    // The reports follow the move.
    state_.cluster.set_index(state_.cluster.index() + 1);
    PlanMoves();
    for (const NodeId node : {0, 1})
      loads_.at(node).usage.set_control_index(state_.cluster.index());
    if (PlanMoves().empty()) break;
  }
  EXPECT_EQ(move_count, 4);
  for (int count = 0; count < kRoundsPerTurnover / 10; ++count) AdvanceRound();
  EXPECT_THAT(PlanMoves(), SizeIs(1));
}

TEST_F(LevellingTest, SmallDifferenceWaitsForABurst) {
  StartCluster();
  SetBytes(2, 1.2, 1.2);
  state_.cluster.set_committed_bytes(8 * kGiB);
  EXPECT_THAT(PlanMoves(), IsEmpty());
  SetBytes(2, 2, 2);
  EXPECT_THAT(PlanMoves(), SizeIs(2));
}

TEST_F(LevellingTest, ReplicaLeavesItsGroupOnlyIfTheGroupsDiffer) {
  StartCluster(32);
  state_.cluster.set_group_size(16);
  SetBytes(2, 1.04, 1);
  SetBytes(25, 0.96, 1);
  EXPECT_THAT(PlanMoves(), IsEmpty());
  for (NodeId node = 16; node < 32; ++node) SetBytes(node, 0.9, 1);
  EXPECT_THAT(PlanMoves(), SizeIs(2));
}

TEST_F(LevellingTest, DiskSizesMatterOnlyIfTheyDifferAndOneIsNotAmple) {
  StartCluster();
  const auto compute_capacities = [&](uint64_t first_gib, uint64_t other_gib) {
    for (auto& [node, load] : loads_) {
      load.capacity = 1;
      load.usage.set_device_id(node);
      load.usage.set_file_system_bytes((node == 0 ? first_gib : other_gib) * kGiB);
    }
    LimitCapacitiesByDiskSize(state_, loads_);
    return std::pair(loads_.at(0).capacity, loads_.at(1).capacity);
  };
  EXPECT_EQ(compute_capacities(5, 5), std::pair(1.0, 1.0));
  EXPECT_EQ(compute_capacities(16, 1000), std::pair(1.0, 1.0));
  EXPECT_EQ(compute_capacities(10, 5), std::pair(1.0, 0.5));
  EXPECT_EQ(compute_capacities(8, 1000), std::pair(0.5, 1.0));
  const std::vector<Move> moves = PlanMoves();
  ASSERT_FALSE(moves.empty());
  EXPECT_EQ(moves[0].kind, Move::Kind::kReplica);
  EXPECT_EQ(moves[0].from, 0);
}

TEST_F(LevellingTest, LargeClusterStartsFewMovesFromItsFullestNodes) {
  StartCluster(1000);
  for (const NodeId node : std::views::keys(loads_)) SetBytes(node, 1 + node / 1000.0, 1);
  const std::vector<Move> moves = PlanMoves(2);
  ASSERT_THAT(moves, SizeIs(2));
  EXPECT_EQ(std::pair(moves[0].from, moves[0].to), std::pair(999U, 0U));
  EXPECT_EQ(std::pair(moves[1].from, moves[1].to), std::pair(998U, 1U));
}

}  // namespace
}  // namespace buftree
