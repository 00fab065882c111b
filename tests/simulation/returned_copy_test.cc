// A data directory that returns counts for exactly the keys that it holds.

#include <chrono>

#include "node/checkpoint.pb.h"
#include "simulation/placed_table_fixture.h"
#include "tree/buffer_tree.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class ReturnedCopyTest : public PlacedTableFixture {
 protected:
  void SetUp() override { LoadTable(4); }

  void RestartOn(uint32_t id, const SimulatedFileSystem::Snapshot& directory) {
    cluster_->KillProcess(GetNode(id));
    GetNode(id).disk.RestoreSnapshot(directory);
    cluster_->StartProcess(GetNode(id));
  }

  // Starts node 0 on an outdated `directory`, and loses node 1 during the refill.
  void LoseSourceAndSalvage(const SimulatedFileSystem::Snapshot& directory) {
    // The source answers, but takes long for the copy.
    cluster_->network().SetConditions(
        {.min_delay = std::chrono::milliseconds(50), .max_delay = std::chrono::milliseconds(50)});
    RestartOn(0, directory);
    WaitForStatus(
        [](const Json& status) { return GetNodeCounter(status, 0, "set_aside_bytes") > 0; });
    LoseSourceAndSalvage();
  }

  void LoseSourceAndSalvage() {
    KillNodes(1);
    RunFor(seconds(30));

    cluster_->KillProcess(GetNode(0));
    GetNode(0).salvages_set_aside_copies = true;
    cluster_->StartProcess(GetNode(0));
    RunFor(seconds(30));
  }

  void WaitUntilLayoutIsSettled() {
    ASSERT_TRUE(cluster_->simulator().RunUntil(
        [this] { return proposer_->state().layout_changes.empty(); }, kTimeout));
    RunFor(seconds(20));
  }

  // Returns the directory of node 0 from before the gateways have copied any record.
  SimulatedFileSystem::Snapshot TakeSnapshotDuringLayoutChange(uint32_t stripe_count) {
    for (const uint32_t id : {0, 1})
      cluster_->KillProcess(cluster_->GetProcess(Role::kGateway, id));
    EXPECT_EQ(proposer_->ChangeLayout(upper_half_, stripe_count, {0, 1}), Status::OK());
    RunFor(seconds(5));
    auto directory = GetNode(0).disk.TakeSnapshot();
    for (const uint32_t id : {0, 1})
      cluster_->StartProcess(cluster_->GetProcess(Role::kGateway, id));
    WaitUntilLayoutIsSettled();
    return directory;
  }

  // Returns `directory` with a checkpoint as of 0.3.0, which lists every replica as salvageable.
  static SimulatedFileSystem::Snapshot ConvertToReleasedCheckpoint(
      const SimulatedFileSystem::Snapshot& directory) {
    Simulator simulator(1);
    SimulatedFileSystem disk;
    disk.RestoreSnapshot(directory);
    SimulatedRuntime runtime(simulator);
    TreeOptions options;
    options.memory_bytes = 16 * kMiB;
    const auto tree = BufferTree::Open(runtime, disk, options, [] {}).ValueOrDie();
    wire::NodeCheckpoint checkpoint;
    EXPECT_TRUE(checkpoint.ParseFromString(tree->GetDurableState()));
    *checkpoint.mutable_salvageable_ranges() = ToWire(RangeSet(KeyRange()));
    checkpoint.clear_unsettled_stripings();
    checkpoint.clear_tracks_layout_changes();
    tree->SetCheckpointState(checkpoint.SerializeAsString());
    tree->RequestCheckpoint();
    simulator.RunFor(seconds(1));
    EXPECT_EQ(tree->GetDurableState(), checkpoint.SerializeAsString());
    runtime.Kill();
    return disk.TakeSnapshot();
  }

  void ExpectOnlyLowerHalfIsServed() {
    EXPECT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, kKeyCount / 2)));
    EXPECT_FALSE(Submit(MakeBatch(Operation::Type::kLookup, kKeyCount - 1, kKeyCount)));
    FetchResults();
  }

  const KeyRange upper_half_ = MakeRange(kKeyCount / 2, kKeyCount);
};

TEST_F(ReturnedCopyTest, DirectoryCountsForTheShardsWhoseRepairHasBegun) {
  // No node can copy from node 1.
  cluster_->network().Partition({GetNode(1).address},
                                {GetNode(0).address, GetNode(2).address, GetNode(3).address});
  const auto directory = GetNode(0).disk.TakeSnapshot();
  RestartOn(0, {});
  RunFor(seconds(5));
  KillNodes(0);
  RunFor(seconds(30));
  const Directory& shards = *proposer_->state().directory;
  ASSERT_THAT(GetLastingNodes(shards.GetShard(shards.FindShard(GetTableRange(1).lower))),
              testing::Not(testing::Contains(0)));

  KillNodes(1);
  RestartOn(0, directory);
  RunFor(seconds(20));
  ASSERT_EQ(GetStatus()["unreachable_shard_count"], 0);
  ReadTable();
}

TEST_F(ReturnedCopyTest, SalvageIncludesTheShardsThatWereEmptyInTheOldCopy) {
  MoveRange(MakeRange(2 * kKeyCount, 3 * kKeyCount), {1, 0});
  const auto directory = GetNode(0).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, kKeyCount, kKeyCount + 1)));
  RunFor(seconds(20));
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(directory));
  ASSERT_EQ(GetStatus()["unreachable_shard_count"], 0);
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

TEST_F(ReturnedCopyTest, SalvageOmitsTheKeysThatTheOldCopyNeverHad) {
  const KeyRange moved_range = MakeRange(kKeyCount / 2, kKeyCount);
  MoveRange(moved_range, {2, 1});
  const auto directory = GetNode(0).disk.TakeSnapshot();
  MoveRange(moved_range, {0, 1});
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(directory));
  EXPECT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, kKeyCount / 2)));
  EXPECT_FALSE(Submit(MakeBatch(Operation::Type::kLookup, kKeyCount - 1, kKeyCount)));
  FetchResults();
}

TEST_F(ReturnedCopyTest, SalvageHasTheUpdatesThatWereReplayedAfterTheDamage) {
  cluster_->KillProcess(GetNode(0));
  // Only the last of these rounds has keys of the damaged blocks.
  for (int count = 0; count < 60; ++count, RunFor(std::chrono::milliseconds(50))) {
    SubmitUntilSaved(MakeBatch(Operation::Type::kDelete, 2 * kKeyCount, 2 * kKeyCount + 1));
  }
  SubmitUntilSaved(MakeBatch(Operation::Type::kDelete, 10, 20));
  cluster_->network().SetConditions(
      {.min_delay = std::chrono::milliseconds(50), .max_delay = std::chrono::milliseconds(50)});
  GetNode(0).disk.FailReads("tree-data");
  cluster_->StartProcess(GetNode(0));
  const Json status = WaitForStatus(
      [](const Json& current) { return GetNodeCounter(current, 0, "set_aside_bytes") > 0; });
  ASSERT_LT(GetNodeCounter(status, 0, "applied_round") + 10, status["planned_round"]);
  GetNode(0).disk.ClearReadFaults();
  LoseSourceAndSalvage();
  ASSERT_EQ(GetStatus()["unreachable_shard_count"], 0);
  ReadTable();
}

TEST_F(ReturnedCopyTest, SalvageOmitsAStripeThatWasStillBeingFilled) {
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(TakeSnapshotDuringLayoutChange(/*stripe_count=*/1)));
  ExpectOnlyLowerHalfIsServed();
}

TEST_F(ReturnedCopyTest, SalvageOmitsARangeThatWasStillBeingUnstriped) {
  ChangeLayoutAndSettle(upper_half_, /*stripe_count=*/1, {2, 3});
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(TakeSnapshotDuringLayoutChange(/*stripe_count=*/0)));
  ExpectOnlyLowerHalfIsServed();
}

TEST_F(ReturnedCopyTest, SalvageOmitsTheStripesOfAReleasedCheckpoint) {
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(
      ConvertToReleasedCheckpoint(TakeSnapshotDuringLayoutChange(/*stripe_count=*/1))));
  ExpectOnlyLowerHalfIsServed();
}

TEST_F(ReturnedCopyTest, SalvageOmitsWhatMayHaveBeenUnstripedInAReleasedCheckpoint) {
  ChangeLayoutAndSettle(upper_half_, /*stripe_count=*/1, {2, 3});
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(
      ConvertToReleasedCheckpoint(TakeSnapshotDuringLayoutChange(/*stripe_count=*/0))));
  EXPECT_FALSE(Submit(MakeBatch(Operation::Type::kLookup, kKeyCount / 2, kKeyCount)));
  FetchResults();
}

TEST_F(ReturnedCopyTest, SalvageIncludesAllKeysOnceAReleasedCheckpointHasBeenContinued) {
  ChangeLayoutAndSettle(upper_half_, /*stripe_count=*/1, {2, 3});
  ChangeLayoutAndSettle(upper_half_, /*stripe_count=*/0, {0, 1});
  RestartOn(0, ConvertToReleasedCheckpoint(GetNode(0).disk.TakeSnapshot()));
  WaitForRepair();
  RunFor(seconds(5));
  ASSERT_FALSE(proposer_->state().nodes.at(0).was_reset());
  const auto directory = GetNode(0).disk.TakeSnapshot();
  // Further rounds make that copy outdated.
  SubmitUntilSaved(MakeBatch(Operation::Type::kLookup, 0, 1));
  FetchResults();
  RunFor(seconds(20));
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(directory));
  ASSERT_EQ(GetStatus()["unreachable_shard_count"], 0);
  ReadTable();
}

TEST_F(ReturnedCopyTest, SalvageIncludesAFilledStripeOfAnUnsettledChange) {
  // The unconfirmed result keeps the change from settling.
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, 1)));
  ASSERT_EQ(proposer_->ChangeLayout(upper_half_, /*stripe_count=*/1, {0, 1}), Status::OK());
  RunFor(seconds(20));
  ASSERT_FALSE(proposer_->state().layout_changes.empty());
  const auto directory = GetNode(0).disk.TakeSnapshot();
  FetchResults();
  WaitUntilLayoutIsSettled();
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(directory));
  ASSERT_EQ(GetStatus()["unreachable_shard_count"], 0);
  ReadTable();
}

TEST_F(ReturnedCopyTest, SalvageOmitsARangeWhoseUpdatesWentToStripes) {
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, 1)));
  ASSERT_EQ(proposer_->ChangeLayout(upper_half_, /*stripe_count=*/1, {2, 3}), Status::OK());
  ASSERT_TRUE(Submit(MakeInserts(kKeyCount - 1, kKeyCount)));
  RunFor(seconds(20));
  ASSERT_FALSE(proposer_->state().layout_changes.empty());
  const auto directory = GetNode(0).disk.TakeSnapshot();
  FetchResults();
  WaitUntilLayoutIsSettled();
  ChangeLayoutAndSettle(upper_half_, /*stripe_count=*/0, {0, 1});
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(directory));
  ExpectOnlyLowerHalfIsServed();
}

TEST_F(ReturnedCopyTest, SalvageOmitsARangeThatWasStillBeingMoved) {
  MoveRange(upper_half_, {2, 1});
  cluster_->network().Partition({GetNode(0).address}, {GetNode(1).address, GetNode(2).address});
  ASSERT_EQ(proposer_->Propose(MakeSetReplicas(upper_half_, {0, 1})), Status::OK());
  RunFor(seconds(5));
  const auto directory = GetNode(0).disk.TakeSnapshot();
  cluster_->network().Heal();
  MoveRange(upper_half_, {0, 1});
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndSalvage(directory));
  ExpectOnlyLowerHalfIsServed();
}

TEST_F(ReturnedCopyTest, SalvageOmitsARangeThatOnlyAnotherDirectoryHasReceived) {
  MoveRange(GetTableRange(1), {0, 3});
  MoveRange(upper_half_, {1, 2});
  const auto directory = GetNode(0).disk.TakeSnapshot();
  // The refill from node 3 cannot end, so the former directory stays usable.
  cluster_->network().Partition({GetNode(0).address}, {GetNode(3).address});
  RestartOn(0, {});
  // Unlike a move, a repair does not wait for the refill.
  KillNodes(2);
  RunFor(seconds(5));
  ASSERT_EQ(proposer_->Propose(MakeSetReplicas(upper_half_, {1, 0})), Status::OK());
  RunFor(seconds(20));
  const Directory& shards = *proposer_->state().directory;
  ASSERT_THAT(GetCompleteNodes(shards.GetShard(shards.FindShard(upper_half_.lower))),
              testing::UnorderedElementsAre(0, 1));

  cluster_->network().Partition({GetNode(0).address}, {GetNode(1).address});
  RestartOn(0, directory);
  RunFor(seconds(5));
  ASSERT_FALSE(proposer_->state().nodes.at(0).was_reset());
  cluster_->KillProcess(GetNode(1));
  cluster_->network().Heal();
  LoseSourceAndSalvage();
  ExpectOnlyLowerHalfIsServed();
}

}  // namespace
}  // namespace buftree
