// No result completes while one of its queries is unanswered. The fixture checks every row.

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <initializer_list>

#include "control/holder_set.h"
#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class ResultCompletenessTest : public PlacedTableFixture {
 protected:
  static constexpr uint64_t kHalfKeyCount = kKeyCount / 2;

  // Nothing is repaired or moved by itself, and rounds are small.
  void StartNodes(uint32_t node_count) {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = node_count;
    shape.coordinator.hot_range_policy = HotRangePolicy::kNone;
    shape.coordinator.min_move_bytes = kGiB;
    shape.coordinator.repair_delay = std::chrono::hours(1);
    shape.coordinator.round_bytes_per_node = 2 * kKiB;
    StartCluster(shape);
    proposer_.emplace(*cluster_);
  }

  // The nodes 0 and 1 get the lower half of the keys, and `upper_nodes` the upper half.
  void LoadHalves(const std::vector<NodeId>& upper_nodes) {
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    MoveRange(GetTableRange(1), {0, 1});
    MoveRange(MakeRange(kHalfKeyCount, kKeyCount), upper_nodes);
  }

  static Batch MakeLowerRanges(size_t count) {
    return Batch(count, {.type = Operation::Type::kRange,
                         .key = WorkloadGenerator::MakeKey(0),
                         .end_key = WorkloadGenerator::MakeKey(kHalfKeyCount)});
  }

  const ControlState& state() const { return proposer_->state(); }
  const auto& GetSubscriptions() const {
    return state().batches.at(client_->last_sequence()).subscriptions();
  }

  void RunUntil(const std::function<bool()>& is_expected) {
    ASSERT_TRUE(cluster_->simulator().RunUntil(is_expected, kTimeout));
  }

  void WaitUntilRouted() {
    RunUntil([&] { return !GetSubscriptions().empty() && !NeedsPass(GetSubscriptions()[0]); });
  }

  void KillAndWaitUntilDown(std::initializer_list<NodeId> nodes) {
    for (const NodeId node : nodes) cluster_->KillProcess(GetNode(node));
    RunUntil([&] {
      return std::ranges::all_of(nodes, [&](NodeId node) { return state().IsDown(node); });
    });
  }

  void WaitForResults() {
    RunUntil([&] { return !client_->HasOutstandingResults(); });
  }

  std::optional<SimulatedClient> second_reader_;
};

TEST_F(ResultCompletenessTest, InterruptedPassWaitsForARangeThatBecomesUnreachable) {
  StartNodes(4);
  LoadHalves({2, 3});
  KillAndWaitUntilDown({2});
  Batch batch;
  for (int count = 0; count < 10; ++count) {
    batch.append_range(MakeBatch(Operation::Type::kLookup, 0, kKeyCount));
  }
  SubmitUntilSaved(batch);
  second_reader_.emplace(*client_);
  cluster_->Spawn(client_->FetchResults());
  cluster_->Spawn(second_reader_->FetchResults());
  // The second pass has its keys, and waits behind the first.
  ASSERT_NO_FATAL_FAILURE(RunUntil(
      [&] { return GetSubscriptions().size() == 2 && GetSubscriptions()[1].pass_set() != 0; }));
  ASSERT_EQ(GetSubscriptions()[1].last_round(), 0);
  KillAndWaitUntilDown({3});
  RunFor(seconds(20));
  EXPECT_THAT(history_.results, testing::IsEmpty());
  cluster_->StartProcess(GetNode(3));
  RunUntil([&] { return !history_.results.empty(); });
}

TEST_F(ResultCompletenessTest, AggregatesOfAnEmptyTableFollowItsReplicas) {
  StartNodes(4);
  MoveRange(GetTableRange(1), {0, 1});
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, 100)));
  GetNode(0).runtime->Pause();
  client_->set_selection({.has_aggregates = true});
  cluster_->Spawn(client_->FetchResults());
  WaitUntilRouted();
  ASSERT_EQ(proposer_->Propose(MakeSetReplicas(GetTableRange(1), {2, 3})), Status::OK());
  ASSERT_FALSE(state().directory->HasReplicas(0));
  GetNode(0).runtime->Resume();
  WaitForResults();
  ASSERT_EQ(history_.selected_results.size(), 1);
  EXPECT_EQ(history_.selected_results.begin()->second.second.size(), 100);
}

TEST_F(ResultCompletenessTest, RetiringNodeAnswersWhileItsReplacementsHandOver) {
  constexpr size_t kRangeCount = 40;
  StartNodes(4);
  LoadHalves({0, 1});
  ASSERT_TRUE(Submit(MakeLowerRanges(kRangeCount)));
  ASSERT_EQ(cluster_->RunTask(cluster_->HandOverQueries({2, 3})), Status::OK());
  cluster_->Spawn(client_->FetchResults(/*read_interval=*/milliseconds(200)));
  WaitUntilRouted();
  ASSERT_EQ(proposer_->Propose(MakeSetReplicas(GetTableRange(1), {2, 3})), Status::OK());
  RunUntil([&] { return !state().directory->HasIncompleteReplicas(2); });
  RunUntil([&] { return !state().directory->HasIncompleteReplicas(3); });
  ASSERT_LT(client_->received_row_count(), kRangeCount * kHalfKeyCount / 2);
  WaitForResults();
  RunUntil([&] { return !state().directory->HasReplicas(0); });
}

TEST_F(ResultCompletenessTest, CancelledDrainOfTheLastHolderRepeatsTheQueries) {
  constexpr NodeId kDrainedNode = 2;
  StartNodes(5);
  LoadHalves({0, 1});
  for (uint64_t index = 0; index < 60; ++index) {
    ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, index, index + 1)));
  }
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(kDrainedNode, NodeMode::kDraining)),
            Status::OK());
  RunUntil([&] { return !IsInHolderSet(state().nodes.at(kDrainedNode)); });
  KillAndWaitUntilDown({3, 4});
  GetNode(kDrainedNode).runtime->Pause();
  const auto count_unreadable_batches = [&] {
    return std::ranges::count_if(
        state().batches, [&](const auto& entry) { return !state().CanReadQueries(entry.second); });
  };
  const uint64_t planned_round = state().cluster.planned_round();
  const auto unreadable_count = count_unreadable_batches();
  cluster_->Spawn(client_->FetchResults());
  RunUntil([&] { return state().cluster.planned_round() > planned_round; });
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(kDrainedNode, NodeMode::kActive)),
            Status::OK());
  RunFor(seconds(5));
  ASSERT_GT(count_unreadable_batches(), unreadable_count);
  StartAllProcesses();
  GetNode(kDrainedNode).runtime->Resume();
  WaitForResults();
}

TEST_F(ResultCompletenessTest, ResumedStreamDoesNotWaitForRangesThatItDoesNotRead) {
  StartNodes(4);
  LoadHalves({2, 3});
  KillAndWaitUntilDown({2});
  // Too many for the batch's record to list.
  SubmitUntilSaved(MakeBatch(Operation::Type::kLookup, 0, 100));
  GetNode(3).runtime->Pause();
  cluster_->Spawn(client_->FetchResults());
  WaitUntilRouted();
  RunFor(milliseconds(500));
  const uint32_t gateway_id =
      state().FindGateway(GetSubscriptions()[0].stream_id())->process().id();
  cluster_->RunTask(cluster_->StopGateway(cluster_->GetProcess(Role::kGateway, gateway_id)));
  ASSERT_EQ(state().cluster.moved_streams_size(), 1);
  KillAndWaitUntilDown({3});
  WaitForResults();
}

}  // namespace
}  // namespace buftree
