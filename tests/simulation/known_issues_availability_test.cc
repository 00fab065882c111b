// Open bugs that stop or refuse work; each test has one expected failure.

#include <chrono>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <utility>
#include <vector>

#include <gtest/gtest-spi.h>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;
constexpr Operation::Type kLookup = Operation::Type::kLookup;

class AvailabilityIssueTest : public PlacedTableFixture {
 protected:
  // Added nodes get hosts of their own.
  void StartClusterWithBatch(uint32_t node_count, uint32_t replication_factor) {
    ClusterShape shape = MakeShape();
    shape.node_count = node_count;
    shape.host_count = node_count + 2;
    shape.coordinator.replication_factor = replication_factor;
    StartCluster(shape);
    SubmitUntilSaved(MakeInserts(0, 100));
    RunFor(seconds(5));
  }

  void RestartActiveCoordinator() {
    Process& active = GetActiveCoordinator();
    cluster_->KillProcess(active);
    RunFor(seconds(1));
    cluster_->StartProcess(active);
  }

  bool OpensSession() {
    const auto open = [](Gateway& gateway) { return gateway.OpenSession("new", /*owner=*/0); };
    return cluster_
        ->RunTask(cluster_->CallGateway<SessionInfo>(cluster_->PickProcess(Role::kGateway), open,
                                                     seconds(60)))
        .ok();
  }

  std::vector<std::string> ListNodeAddresses(std::initializer_list<uint32_t> ids) {
    std::vector<std::string> addresses;
    for (const uint32_t id : ids) addresses.push_back(GetNode(id).address);
    return addresses;
  }

  std::vector<std::string> ListGatewayAddresses() {
    return {cluster_->GetProcess(Role::kGateway, 0).address,
            cluster_->GetProcess(Role::kGateway, 1).address};
  }
};

TEST_F(AvailabilityIssueTest, TakeoverServesWhenOneOfTwoHostsIsReplaced) {
  StartClusterWithBatch(2, /*replication_factor=*/2);
  KillNodes(1);
  RestartActiveCoordinator();
  cluster_->AddNode();
  RunFor(seconds(60));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(OpensSession()), "OpensSession");
}

TEST_F(AvailabilityIssueTest, TakeoverServesWithOneOfThreeCopies) {
  StartClusterWithBatch(3, /*replication_factor=*/3);
  for (const uint32_t host : {1, 2}) KillNodes(host);
  RestartActiveCoordinator();
  RunFor(seconds(60));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(OpensSession()), "OpensSession");
}

TEST_F(AvailabilityIssueTest, NewHostsReplaceTwoOfFourWithThreeCopies) {
  StartClusterWithBatch(4, /*replication_factor=*/3);
  for (const uint32_t host : {2, 3}) KillNodes(host);
  cluster_->AddNode();
  cluster_->AddNode();
  RunFor(seconds(60));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(Submit(MakeInserts(100, 200))), "Submit");
}

TEST_F(AvailabilityIssueTest, QueriesOfOtherKeysAreAcceptedWhileTheHoldersOfABatchAreDown) {
  LoadTable(6);
  std::vector<std::string> addresses = ListGatewayAddresses();
  addresses.append_range(ListNodeAddresses({4, 5}));
  cluster_->network().Partition(ListNodeAddresses({0, 1, 2, 3}), addresses);
  ASSERT_TRUE(Submit(MakeInserts(0, 10)));
  for (const uint32_t host : {4, 5}) KillNodes(host);
  cluster_->network().Heal();
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 2; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(Submit(MakeBatch(kLookup, 1000, 1010))), "Submit");
}

TEST_F(AvailabilityIssueTest, OldNodeIsNotAdmittedWhileAReplacementWithItsMachineIdIsDown) {
  StartClusterWithBatch(4, /*replication_factor=*/2);
  Process& old_node = GetNode(1);
  cluster_->KillProcess(old_node);
  Process& replacement = cluster_->AddProcess(Role::kNode, old_node.id);
  replacement.address = "replacement:1";
  cluster_->StartProcess(replacement);
  const auto is_up = [](const Json& status, const Process& process) {
    const Json& entry = status["processes"][process.id];
    return entry["address"] == process.address && entry["state"] == "up";
  };
  WaitForStatus([&](const Json& status) { return is_up(status, replacement); });
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  WaitForRepair();
  RunFor(seconds(10));
  cluster_->KillProcess(replacement);
  cluster_->StartProcess(old_node);
  RunFor(seconds(20));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_up(GetStatus(), old_node)), "old_node");
}

// A client's retry timeout does not end an attempt, so this delay is its lower bound.
TEST_F(AvailabilityIssueTest, FirstRefusalBehindAFirewallTakesLessThanFiveSeconds) {
  StartClusterWithBatch(2, /*replication_factor=*/2);
  cluster_->network().SetConditions({.disconnect_hint_probability = 0});
  cluster_->network().Partition(ListGatewayAddresses(), ListNodeAddresses({0, 1}));
  const Time start_time = cluster_->simulator().GetTime();
  ASSERT_FALSE(Submit(MakeInserts(100, 200)));
  const Duration delay = cluster_->simulator().GetTime() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, seconds(5)), "delay");
}

// Each attempt of a client takes this long, and it makes at least two.
TEST_F(AvailabilityIssueTest, RefusalInALongOutageOfAHostTakesLessThanFiveSeconds) {
  StartClusterWithBatch(2, /*replication_factor=*/2);
  for (uint64_t count = 0; count < 20; ++count) SubmitUntilSaved(MakeInserts(count, count + 1));
  KillNodes(1);
  RunFor(seconds(60));
  const Time start_time = cluster_->simulator().GetTime();
  ASSERT_FALSE(Submit(MakeInserts(100, 200)));
  const Duration delay = cluster_->simulator().GetTime() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, seconds(5)), "delay");
}

}  // namespace
}  // namespace buftree
