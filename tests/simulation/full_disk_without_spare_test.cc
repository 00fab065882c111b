// One full disk in a cluster with as many hosts as copies.

#include <chrono>
#include <cstdint>
#include <optional>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

// The disk of node 0 is full.
class FullDiskWithoutSpareTest : public PlacedTableFixture {
 protected:
  void LoadTableAndFillDisk(uint32_t node_count = 2) {
    LoadTable(node_count);
    GetNode(0).disk.SetCapacity(0);
  }

  static Batch MakeLookups() { return MakeBatch(Operation::Type::kLookup, 0, kKeyCount); }

  // Node 0 cannot spool the queries that it suspends, and so becomes joining.
  void StallResults() {
    Batch batch;
    for (uint64_t index = 0; index < kKeyCount; index += 4) {
      batch.push_back({.type = Operation::Type::kRange,
                       .key = WorkloadGenerator::MakeKey(index),
                       .end_key = WorkloadGenerator::MakeKey(index + 20)});
    }
    ASSERT_TRUE(Submit(batch));
    cluster_->Spawn(client_->FetchResults(/*read_interval=*/seconds(1)));
    WaitForStatus([](const Json& status) { return CountNodes(status, "joining") == 1; });
  }

  // Makes one attempt, unlike SimulatedClient::CreateTable.
  Status CreateOtherTable() {
    const auto create_table = [](Gateway& gateway) {
      return gateway.CreateTable("other", "{}", std::nullopt);
    };
    Process& gateway = cluster_->GetProcess(Role::kGateway, 0);
    return cluster_->RunTask(cluster_->CallGateway<TableInfo>(gateway, create_table, kTimeout))
        .status();
  }

  void WipeNode(uint32_t id) {
    cluster_->KillProcess(GetNode(id));
    GetNode(id).disk.Wipe();
  }

  void RestartNode(uint32_t id) {
    cluster_->KillProcess(GetNode(id));
    cluster_->StartProcess(GetNode(id));
  }
};

TEST_F(FullDiskWithoutSpareTest, LookupsBeyondTheMemoryOfTheNodeAreAnswered) {
  LoadTableAndFillDisk();
  for (int count = 0; count < 40; ++count) {
    ASSERT_TRUE(Submit(MakeLookups()));
    FetchResults();
  }
}

TEST_F(FullDiskWithoutSpareTest, AcknowledgedLookupsSurviveTheLossOfTheOtherHost) {
  LoadTableAndFillDisk();
  int saved_count = 0;
  while (Submit(MakeLookups())) ASSERT_LT(++saved_count, 40);
  EXPECT_GT(saved_count, 0);
  WipeNode(1);
  FetchResults();
}

TEST_F(FullDiskWithoutSpareTest, CopyInMemoryIsWrittenWhenSpaceReturns) {
  LoadTableAndFillDisk();
  ASSERT_TRUE(Submit(MakeLookups()));
  RunFor(seconds(2));
  EXPECT_GT(GetStatus()["underreplicated_segment_count"], 0);
  GetNode(0).disk.SetCapacity(kGiB);
  WaitForRepair();
  WipeNode(1);
  RestartNode(0);
  FetchResults();
}

TEST_F(FullDiskWithoutSpareTest, LookupsNeedOneDiskWithSpace) {
  LoadTableAndFillDisk();
  GetNode(1).disk.SetCapacity(0);
  EXPECT_FALSE(Submit(MakeLookups()));
}

TEST_F(FullDiskWithoutSpareTest, SpareHostTakesTheCopy) {
  LoadTableAndFillDisk(/*node_count=*/3);
  for (int count = 0; count < 6; ++count) ASSERT_TRUE(Submit(MakeLookups()));
  RunFor(seconds(2));
  EXPECT_EQ(GetStatus()["underreplicated_segment_count"], 0);
  FetchResults();
}

TEST_F(FullDiskWithoutSpareTest, TableIsCreatedWithBothCopiesWhileTheNodeIsJoining) {
  LoadTableAndFillDisk();
  StallResults();
  ASSERT_EQ(CreateOtherTable(), Status::OK());
  const Json status = GetStatus();
  EXPECT_EQ(CountNodes(status, "joining"), 1);
  EXPECT_EQ(status["backfilling_shard_count"], 0);

  GetNode(0).disk.SetCapacity(kGiB);
  RestartNode(0);
  WaitForRepair();
  SimulatedClient other_client(*cluster_, history_, "other", "other");
  ASSERT_EQ(cluster_->RunTask(other_client.SubmitBatches({MakeInserts(0, 10)})), 1);
  WipeNode(1);
  RunFor(seconds(5));
  EXPECT_EQ(cluster_->RunTask(other_client.ExportTable()), Status::OK());
}

TEST_F(FullDiskWithoutSpareTest, TableIsCreatedAfterTheLastOneIsDropped) {
  LoadTableAndFillDisk();
  StallResults();
  ASSERT_EQ(cluster_->RunTask(client_->DropTable()), Status::OK());
  EXPECT_EQ(CreateOtherTable(), Status::OK());
}

}  // namespace
}  // namespace buftree
