// A data directory that returns counts for exactly the keys that it holds.

#include <chrono>

#include "simulation/placed_table_fixture.h"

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
    KillNodes(1);
    RunFor(seconds(30));

    cluster_->KillProcess(GetNode(0));
    GetNode(0).salvages_set_aside_copies = true;
    cluster_->StartProcess(GetNode(0));
    RunFor(seconds(30));
  }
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

}  // namespace
}  // namespace buftree
