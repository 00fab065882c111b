// A result waits for an unreachable range only if its queries read that range.

#include <chrono>
#include <string>
#include <vector>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;
constexpr Operation::Type kLookup = Operation::Type::kLookup;

// The keys from index 1000 on depend on the nodes 4 and 5. The batches are too large to list their
// keys in the control state.
class UnreachableRangeTest : public PlacedTableFixture {
 protected:
  void SetUp() override { LoadTable(6); }

  // Returns the sequence number. Node 5 gets no segment, so each keeps a holder.
  uint64_t SubmitLookups(uint64_t first_index, uint64_t end_index) {
    const std::string& address = cluster_->GetProcess(Role::kGateway, 0).address;
    const std::string& other_address = cluster_->GetProcess(Role::kGateway, 1).address;
    cluster_->network().Partition({address, other_address}, {GetNode(5).address});
    EXPECT_TRUE(Submit(MakeBatch(kLookup, first_index, end_index)));
    cluster_->network().Heal();
    return client_->last_sequence();
  }

  void KillLastNodes() {
    for (const uint32_t host : {4, 5}) KillNodes(host);
    WaitForStatus([](const Json& status) { return status["unreachable_shard_count"] > 0; });
  }

  // Returns once the nodes 4 and 5, which alone have `batch`, are down.
  void SubmitAndKillHolders(const Batch& batch) {
    cluster_->network().Partition(
        {GetNode(0).address, GetNode(1).address, GetNode(2).address, GetNode(3).address},
        {GetNode(4).address, GetNode(5).address, cluster_->GetProcess(Role::kGateway, 0).address,
         cluster_->GetProcess(Role::kGateway, 1).address});
    ASSERT_TRUE(Submit(batch));
    for (const uint32_t host : {4, 5}) KillNodes(host);
    cluster_->network().Heal();
    WaitForDownNodes(2);
  }

  void WaitForDownNodes(size_t node_count) {
    WaitForStatus([&](const Json& status) { return CountNodes(status, "down") == node_count; });
  }

  void StartWithEmptyDirectory(NodeId node) {
    GetNode(node).disk.Wipe();
    cluster_->StartProcess(GetNode(node));
  }

  void FetchResultsFor(Duration duration) {
    cluster_->Spawn(client_->FetchResults());
    RunFor(duration);
  }
};

TEST_F(UnreachableRangeTest, EarlierBatchOfReachableKeysIsAnswered) {
  MoveRange(MakeRange(1000, kKeyCount), {4, 5});
  const uint64_t reachable_sequence = SubmitLookups(0, 1000);
  const uint64_t blocked_sequence = SubmitLookups(0, 1001);
  KillLastNodes();
  FetchResultsFor(seconds(20));
  EXPECT_TRUE(history_.results.contains(reachable_sequence));
  EXPECT_FALSE(history_.results.contains(blocked_sequence));
  StartAllProcesses();
  RunFor(seconds(20));
  EXPECT_TRUE(history_.results.contains(blocked_sequence));
}

TEST_F(UnreachableRangeTest, UnreachableStripeDelaysOnlyTheBatchesOfItsInterval) {
  ChangeLayoutAndSettle(MakeRange(1000, kKeyCount), 2, {2, 3, 4, 5});
  const uint64_t earlier_sequence = SubmitLookups(0, 1000);
  const uint64_t blocked_sequence = SubmitLookups(900, 1500);
  KillLastNodes();
  const uint64_t later_sequence = SubmitLookups(0, 1000);
  FetchResultsFor(seconds(20));
  EXPECT_TRUE(history_.results.contains(earlier_sequence));
  EXPECT_TRUE(history_.results.contains(later_sequence));
  EXPECT_FALSE(history_.results.contains(blocked_sequence));
  StartAllProcesses();
  RunFor(seconds(20));
  EXPECT_TRUE(history_.results.contains(blocked_sequence));
}

TEST_F(UnreachableRangeTest, KeysOfAReachableStripeAreServedWhileAnotherStripeIsDown) {
  ChangeLayoutAndSettle(MakeRange(1000, kKeyCount), 2, {2, 3, 4, 5});
  const wire::Striping striping = proposer_->state().GetLayout()->stripings()[0];
  const auto is_reachable = [&](uint64_t index) {
    return ChooseStripe(striping, MakeRange(index, index).lower) == 0;
  };
  Batch lookups;
  for (uint64_t index = 1000; index < kKeyCount; ++index) {
    if (is_reachable(index)) lookups.append_range(MakeBatch(kLookup, index, index + 1));
  }
  const std::vector gateway_addresses = {cluster_->GetProcess(Role::kGateway, 0).address,
                                         cluster_->GetProcess(Role::kGateway, 1).address};
  cluster_->network().Partition(gateway_addresses, {GetNode(5).address});
  ASSERT_TRUE(Submit(lookups));
  cluster_->network().Heal();
  KillLastNodes();
  FetchResults();

  for (uint64_t index = 1000; index < kKeyCount; index += 50) {
    EXPECT_EQ(Submit(MakeInserts(index, index + 1)), is_reachable(index));
    const std::string key = WorkloadGenerator::MakeKey(index);
    EXPECT_EQ(Submit({{.type = Operation::Type::kRange, .key = key, .end_key = key + "z"}}),
              is_reachable(index));
    client_->set_selection({.has_aggregates = index % 100 == 0});
    FetchResults();
  }
  EXPECT_FALSE(Submit({{.type = Operation::Type::kRange, .key = "", .end_key = "z"}}));
  StartAllProcesses();
  ReadTable();
}

TEST_F(UnreachableRangeTest, FormerShardOfAnUnsettledStripingDelaysOnlyItsReaders) {
  MoveRange(MakeRange(1000, kKeyCount), {4, 5});
  // Their open results keep the former shard.
  const uint64_t earlier_sequence = SubmitLookups(0, 1000);
  const uint64_t blocked_sequence = SubmitLookups(0, 1001);
  ASSERT_EQ(proposer_->ChangeLayout(MakeRange(1000, kKeyCount), 2, {0, 1, 2, 3}), Status::OK());
  RunFor(seconds(20));
  KillLastNodes();
  const uint64_t sequence = SubmitLookups(0, kKeyCount);
  FetchResultsFor(seconds(20));
  EXPECT_TRUE(history_.results.contains(sequence));
  EXPECT_TRUE(history_.results.contains(earlier_sequence));
  EXPECT_FALSE(history_.results.contains(blocked_sequence));
}

TEST_F(UnreachableRangeTest, QueriesAreRefusedWhileUnappliedUpdatesAreUnreachable) {
  SubmitAndKillHolders(MakeInserts(0, 10));
  EXPECT_FALSE(Submit(MakeBatch(kLookup, 0, 20)));
  EXPECT_TRUE(Submit(MakeInserts(5, 15)));
  cluster_->StartProcess(GetNode(5));
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 1; });
  EXPECT_TRUE(Submit(MakeBatch(kLookup, 0, 20)));
  ReadTable();
}

TEST_F(UnreachableRangeTest, QueriesAreRefusedWhileTheRunningHolderLacksTheUpdates) {
  SubmitAndKillHolders(MakeInserts(0, 10));
  StartWithEmptyDirectory(4);
  // Includes the time between the node's registration and its first report.
  const Time end_time = cluster_->simulator().GetTime() + seconds(3);
  while (cluster_->simulator().GetTime() < end_time) {
    ASSERT_FALSE(Submit(MakeBatch(kLookup, 0, 20)));
  }
  WaitForDownNodes(1);
  EXPECT_TRUE(Submit(MakeInserts(5, 15)));
  cluster_->StartProcess(GetNode(5));
  WaitForDownNodes(0);
  EXPECT_TRUE(Submit(MakeBatch(kLookup, 0, 20)));
  ReadTable();
}

TEST_F(UnreachableRangeTest, QueriesAreRefusedWhileTheRunningHolderLacksAwaitedQueries) {
  SubmitAndKillHolders(MakeBatch(kLookup, 0, 1000));
  const uint64_t sequence = client_->last_sequence();
  StartWithEmptyDirectory(4);
  WaitForDownNodes(1);
  FetchResultsFor(seconds(1));
  EXPECT_FALSE(Submit(MakeBatch(kLookup, 0, 20)));
  cluster_->StartProcess(GetNode(5));
  RunFor(seconds(20));
  EXPECT_TRUE(history_.results.contains(sequence));
  EXPECT_TRUE(Submit(MakeBatch(kLookup, 0, 20)));
}

TEST_F(UnreachableRangeTest, QueriesAreAnsweredWhileAppliedUpdatesAreUnreachable) {
  // The log is retained while a replica is down.
  KillNodes(1);
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 1; });
  cluster_->network().Partition({GetNode(0).address, GetNode(2).address, GetNode(3).address},
                                {cluster_->GetProcess(Role::kGateway, 0).address,
                                 cluster_->GetProcess(Role::kGateway, 1).address});
  ASSERT_TRUE(Submit(MakeInserts(0, 10)));
  cluster_->network().Heal();
  RunFor(seconds(1));
  for (const uint32_t host : {4, 5}) KillNodes(host);
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 3; });
  EXPECT_TRUE(Submit(MakeBatch(kLookup, 0, 20)));
  FetchResults();
}

}  // namespace
}  // namespace buftree
