// Other replicas answer the queries of a node whose full disk stalls its results.

#include <chrono>
#include <string>

#include <gtest/gtest-spi.h>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

// Node 0 answers all queries, and node 1 has the other replica.
class FullDiskResultsTest : public PlacedTableFixture {
 protected:
  void SetUp() override { LoadTable(3); }

  void FillDisk(uint32_t id) { GetNode(id).disk.SetCapacity(0); }

  // Returns ranges that exceed the memory of a pass, and grow when they restart at these keys.
  Batch InsertLongKeys() {
    Batch inserts = MakeInserts(0, 200);
    for (Operation& operation : inserts) {
      operation.key = "z" + operation.key + cluster_->random().GenerateString(900);
    }
    SubmitUntilSaved(inserts);
    RunFor(seconds(10));
    return Batch(45, {.type = Operation::Type::kRange, .key = "z", .end_key = "zz", .limit = 3});
  }

  // Returns whether all results of `batch` arrive through one stream.
  bool RunQueries(SimulatedClient& client, const Batch& batch, Duration timeout = kTimeout) {
    EXPECT_EQ(cluster_->RunTask(client.SubmitBatches({batch})), 1);
    cluster_->Spawn(client.FetchResults());
    return cluster_->simulator().RunUntil([&] { return !client.HasOutstandingResults(); }, timeout);
  }

  void ExpectJoiningUntilSpaceReturns() {
    const auto state_time = proposer_->state().nodes.at(0).state_time();
    RunFor(seconds(60));
    EXPECT_EQ(GetStatus()["processes"][0]["state"], "joining");
    EXPECT_EQ(proposer_->state().nodes.at(0).state_time(), state_time);
    GetNode(0).disk.SetCapacity(kGiB);
    WaitForStatus([](const Json& status) { return CountNodes(status, "up") == 3; });
    WaitForRepair();
    ReadTable();
  }
};

TEST_F(FullDiskResultsTest, SuspendedQueriesCannotBeSpooled) {
  FillDisk(0);
  Batch batch;
  for (uint64_t index = 0; index < kKeyCount; index += 4) {
    batch.push_back({.type = Operation::Type::kRange,
                     .key = WorkloadGenerator::MakeKey(index),
                     .end_key = WorkloadGenerator::MakeKey(index + 20)});
  }
  ASSERT_TRUE(RunQueries(*client_, batch));
  ExpectJoiningUntilSpaceReturns();
}

TEST_F(FullDiskResultsTest, ReturnedQueriesCannotBeSpilled) {
  const Batch ranges = InsertLongKeys();
  FillDisk(0);
  ASSERT_TRUE(RunQueries(*client_, ranges));
  ExpectJoiningUntilSpaceReturns();
}

TEST_F(FullDiskResultsTest, DamageCannotBeReported) {
  FillDisk(0);
  GetNode(0).disk.FailReads("tree-data");
  ASSERT_TRUE(RunQueries(*client_, MakeBatch(Operation::Type::kLookup, 0, 100)));
  GetNode(0).disk.ClearReadFaults();
  ExpectJoiningUntilSpaceReturns();
}

TEST_F(FullDiskResultsTest, RowsOfAPausedReaderCannotBeSpooled) {
  FillDisk(0);
  ASSERT_TRUE(Submit(Batch(10, {.type = Operation::Type::kRange, .key = "0", .end_key = "a"})));
  cluster_->Spawn(client_->FetchResults(/*read_interval=*/seconds(50)));
  RunFor(seconds(20));
  EXPECT_EQ(CountNodes(GetStatus(), "up"), 3);
  SimulatedClient other_client(*cluster_, history_, "other");
  EXPECT_TRUE(RunQueries(other_client, MakeBatch(Operation::Type::kLookup, 0, 100), seconds(20)));
  ExpectJoiningUntilSpaceReturns();
}

TEST_F(FullDiskResultsTest, QueriesAreAnsweredWhileBothReplicasAreFull) {
  ASSERT_TRUE(Submit(InsertLongKeys()));
  FillDisk(0);
  FillDisk(1);
  cluster_->Spawn(client_->FetchResults());
  RunFor(seconds(40));
  EXPECT_FALSE(client_->HasOutstandingResults());
}

// Known issue: no node with space can take over. See journal/bugs/full-disk-stalls-results.md.
TEST_F(FullDiskResultsTest, QueriesAreAnsweredWhileAllDisksAreFull) {
  ASSERT_TRUE(Submit(InsertLongKeys()));
  for (const uint32_t id : {0, 1, 2}) FillDisk(id);
  const auto state_time = proposer_->state().nodes.at(0).state_time();
  cluster_->Spawn(client_->FetchResults());
  RunFor(seconds(40));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(client_->HasOutstandingResults()), "HasOutstandingResults");
  EXPECT_EQ(proposer_->state().nodes.at(0).state_time(), state_time);
  GetNode(1).disk.SetCapacity(kGiB);
  EXPECT_TRUE(
      cluster_->simulator().RunUntil([&] { return !client_->HasOutstandingResults(); }, kTimeout));
}

}  // namespace
}  // namespace buftree
