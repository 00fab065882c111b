// Service continues, or is refused, while processes are away.

#include <chrono>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class AvailabilityTest : public ClusterFixture {
 protected:
  Task<> SubmitInBackground(Batch batch, bool& is_saved) {
    while (co_await client_->SubmitBatches({batch}) == 0) {
    }
    is_saved = true;
  }

  std::vector<std::string> ListOtherAddresses(const Process& excluded) {
    std::vector<std::string> addresses;
    for (const auto& process : cluster_->processes()) {
      if (process.get() != &excluded) addresses.push_back(process->address);
    }
    return addresses;
  }
};

TEST_F(AvailabilityTest, EveryProcessHasASubstituteWhileItIsPaused) {
  for (const uint32_t group_size : {0, 3}) {
    ClusterShape shape = MakeShape();
    shape.node_count = 6;
    shape.coordinator.group_size = group_size;
    shape.coordinator.repair_delay = std::chrono::hours(1);
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    for (const auto& process : cluster_->processes()) {
      process->runtime->Pause();
      SubmitMixedBatches(3);
      process->runtime->Resume();
      SubmitMixedBatches(1);
      WaitForStatus([](const Json& status) { return status["is_ready"] == true; });
    }
    CheckRecordedHistory();
  }
}

TEST_F(AvailabilityTest, DeposedCoordinatorServesNoStaleExport) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  Process& deposed = GetActiveCoordinator();
  deposed.runtime->Pause();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  EXPECT_NE(&GetActiveCoordinator(), &deposed);
  deposed.runtime->Resume();
  ReadTable();
}

TEST_F(AvailabilityTest, DeposedCoordinatorServesNoStaleStatus) {
  for (Duration delay{}; delay < milliseconds(500); delay += milliseconds(50)) {
    StartCluster();
    Process& deposed = GetActiveCoordinator();
    const uint64_t deposed_term = GetStatus()["term"];
    Process& stale_gateway = cluster_->GetProcess(Role::kGateway, 0);
    RunFor(delay);
    deposed.runtime->Pause();
    std::vector<std::string> others = ListOtherAddresses(deposed);
    std::erase(others, stale_gateway.address);
    cluster_->network().Partition({deposed.address, stale_gateway.address}, others);
    WaitForStatus([&](const Json& status) { return status["term"] > deposed_term; });

    cluster_->simulator().Schedule(milliseconds(100), [&] { deposed.runtime->Resume(); });
    const Result<std::string> document = cluster_->RunTask(
        cluster_->CallGateway<std::string>(stale_gateway, &Gateway::GetStatus, kTimeout));
    EXPECT_TRUE(!document.ok() || Json::parse(*document)["term"] > deposed_term) << delay;
  }
}

TEST_F(AvailabilityTest, GatewayCutOffWithADeposedCoordinatorDeniesNoAcknowledgedBatch) {
  for (Duration delay{}; delay < milliseconds(500); delay += milliseconds(50)) {
    StartCluster();
    Process& deposed = GetActiveCoordinator();
    Process& stale_gateway = cluster_->GetProcess(Role::kGateway, 0);
    RunFor(delay);
    deposed.runtime->Pause();
    std::vector<std::string> others = ListOtherAddresses(deposed);
    std::erase(others, stale_gateway.address);
    cluster_->network().Partition({deposed.address, stale_gateway.address}, others);
    SubmitUntilSaved(MakeBatch(Operation::Type::kLookup, 0, 1));

    // The coordinator resumes with the gateway's calls already waiting.
    cluster_->simulator().Schedule(milliseconds(100), [&] { deposed.runtime->Resume(); });
    const auto table = cluster_->RunTask(cluster_->CallGateway<TableInfo>(
        stale_gateway, [](Gateway& gateway) { return gateway.GetResultTable(1); }, kTimeout));
    // The coordinator still reaches the store, so it may take over again and know the batch.
    EXPECT_TRUE(table.ok() || IsRefusal(table.status())) << table.status();
  }
}

TEST_F(AvailabilityTest, BatchAppliesOnceWheneverTheCoordinatorDiesDuringItsCommit) {
  StartCluster();
  for (Duration delay{}; delay < milliseconds(30); delay += milliseconds(1)) {
    Process& coordinator = GetActiveCoordinator();
    bool is_saved = false;
    cluster_->Spawn(SubmitInBackground(generator_->GenerateBatch(20), is_saved));
    RunFor(delay);
    cluster_->KillProcess(coordinator);
    ASSERT_TRUE(cluster_->simulator().RunUntil([&] { return is_saved; }, kTimeout));
    cluster_->StartProcess(coordinator);
  }
  EXPECT_EQ(GetStatus()["sequence"], 30);
  ReadTable();
}

TEST_F(AvailabilityTest, OnlyBatchesThatTouchAnUnreachableRangeAreRefused) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  WaitForRepair();
  KillNodes(0);
  KillNodes(1);
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 2; });
  ASSERT_GT(GetStatus()["unreachable_shard_count"], 0);

  EXPECT_FALSE(Submit(MakeInserts(0, kKeyCount)));
  size_t saved_count = 0;
  constexpr size_t kBatchCount = 100;
  for (uint64_t index = 0; index < kKeyCount; index += kKeyCount / kBatchCount) {
    Batch batch = MakeInserts(index, index + 1);
    batch.append_range(MakeBatch(Operation::Type::kLookup, index, index + 2));
    saved_count += Submit(batch) ? 1 : 0;
    FetchResults();
  }
  EXPECT_GT(saved_count, 0);
  EXPECT_LT(saved_count, kBatchCount);
  EXPECT_EQ(history_.results.size(), saved_count);

  StartAllProcesses();
  ReadTable();
}

TEST_F(AvailabilityTest, LostHostIsRepairedOverAllSurvivorsAndAnotherMayThenBeLost) {
  ClusterShape shape = MakeShape();
  shape.node_count = 8;
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, 4 * kKeyCount)));
  const Json before = WaitForRepair();
  // Its queries stay in the log until after both losses.
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, 4 * kKeyCount)));
  KillNodes(0);
  const Json after = WaitForRepair();
  for (const uint32_t id : {1, 2, 3, 5, 6, 7}) {
    EXPECT_GT(GetNodeCounter(after, id, "stored_bytes"),
              GetNodeCounter(before, id, "stored_bytes"));
  }
  KillNodes(1);
  ReadTable();
}

TEST_F(AvailabilityTest, DrainedNodeCanBeStoppedAndRemovedWithoutLosingACopy) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, kKeyCount)));
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(0, NodeMode::kDraining)), Status::OK());
  EXPECT_TRUE(IsRefusal(cluster_->RunTask(cluster_->SetNodeMode(0, NodeMode::kRemoved))));
  WaitForStatus([](const Json& status) { return status["processes"][0]["mode"] == "drained"; });
  KillNodes(0);
  const Json stopped = WaitForStatus([](const Json& status) { return CountNodes(status, "down"); });
  EXPECT_TRUE(IsFullyReplicated(stopped));
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(0, NodeMode::kRemoved)), Status::OK());
  EXPECT_EQ(CountNodes(GetStatus(), "down"), 0);
  EXPECT_EQ(GetStatus()["is_ready"], true);

  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(1, NodeMode::kDraining)), Status::OK());
  EXPECT_TRUE(cluster_->RunTask(cluster_->SetNodeMode(2, NodeMode::kDraining)).IsInvalid());
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(1, NodeMode::kActive)), Status::OK());
  WaitForRepair();
  KillNodes(2);
  ReadTable();
}

TEST_F(AvailabilityTest, StatusShowsFullReplicationOnlyOnceAnotherHostMayBeLost) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, kKeyCount)));
  cluster_->KillProcess(GetActiveCoordinator());
  KillNodes(0);
  WaitForStatus([](const Json& status) {
    return status["underreplicated_shard_count"] == 0 &&
           status["underreplicated_segment_count"] == 0;
  });
  KillNodes(1);
  ReadTable();
}

TEST_F(AvailabilityTest, EmptyTableIsRepairedAfterTwoOfItsThreeHostsAreLost) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 5;
  shape.coordinator.replication_factor = 3;
  StartCluster(shape);
  KillNodes(1);
  KillNodes(2);
  WaitForRepair();
  SubmitMixedBatches(2);
}

TEST_F(AvailabilityTest, DroppingATableWhoseSegmentsAreLostRestoresService) {
  ClusterShape shape = MakeShape();
  shape.coordinator.replication_factor = 1;
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  CutAllPower();
  GetNode(0).disk.Wipe();
  StartAllProcesses();
  RunFor(seconds(10));
  ASSERT_EQ(cluster_->RunTask(client_->DropTable()), Status::OK());
  cluster_->RunTask(client_->CreateTable());
  SubmitMixedBatches(2);
  ReadTable();
}

TEST_F(AvailabilityTest, NodesJoinDuringAPartitionWithoutLosingABatch) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  for (const Process* isolated : {&GetActiveCoordinator(), &GetNode(0)}) {
    const uint32_t new_id = cluster_->AddNode().id;
    WaitForStatus([](const Json& status) { return status["backfilling_shard_count"] > 0; });
    cluster_->network().Partition({isolated->address}, ListOtherAddresses(*isolated));
    SubmitMixedBatches(10);
    RunFor(seconds(15));
    cluster_->network().Heal();
    EXPECT_GT(GetNodeCounter(WaitForRepair(), new_id, "stored_bytes"), 0);
  }
  ReadEveryCopy();
}

TEST_F(AvailabilityTest, DeletesDuringSplitsAndBackfillsStayDeleted) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, 4 * kKeyCount)));
  // Slow links keep each backfill open across many rounds, merges and further splits.
  cluster_->network().SetConditions({.max_delay = milliseconds(30)});
  int overlap_count = 0;
  for (uint64_t index = 0; index < 3 * kKeyCount; index += 100) {
    if (index % kKeyCount == 0) cluster_->AddNode();
    SubmitUntilSaved(MakeBatch(Operation::Type::kDelete, index, index + 90));
    overlap_count += GetStatus()["backfilling_shard_count"] > 0 ? 1 : 0;
  }
  EXPECT_GT(overlap_count, 5);
  ReadEveryCopy();
}

TEST_F(AvailabilityTest, GrowingTableSpreadsOverAllNodes) {
  ClusterShape shape = MakeShape();
  shape.node_count = 8;
  StartCluster(shape);
  for (uint64_t index = 0; index < 4 * kKeyCount; index += 100) {
    ASSERT_TRUE(Submit(MakeInserts(index, index + 100)));
  }
  WaitForStatus([](const Json& status) {
    const auto stored_bytes = std::views::iota(0, 8) | std::views::transform([&](int id) {
                                return GetNodeCounter(status, id, "stored_bytes");
                              });
    return 2 * std::ranges::min(stored_bytes) > std::ranges::max(stored_bytes);
  });
  ReadTable();
}

}  // namespace
}  // namespace buftree
