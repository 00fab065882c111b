// A copy counts only on a host of its own, and on a node that has not left.

#include <chrono>
#include <vector>

#include "block/entry.h"
#include "simulation/cluster_fixture.h"
#include "simulation/control_proposer.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class CopiesTest : public ClusterFixture {
 protected:
  static constexpr Duration kCommitDelay = seconds(100);

  void StartClusterOnHosts(uint32_t node_count, uint32_t host_count) {
    ClusterShape shape = MakeShape();
    shape.node_count = node_count;
    shape.host_count = host_count;
    StartCluster(shape);
  }

  // Stores the segments of a batch on every node. Its commit follows after kCommitDelay.
  void StartSlowUpload() {
    client_->set_commit_delay(kCommitDelay);
    const auto submit = [](CopiesTest& test, Batch batch) -> Task<> {
      test.saved_count_ = co_await test.client_->SubmitBatches({std::move(batch)});
    };
    cluster_->Spawn(submit(*this, MakeInserts(0, kKeyCount)));
    RunFor(seconds(2));
    client_->set_commit_delay({});
  }

  void ExpectRefusalOfSlowUpload() {
    ASSERT_FALSE(saved_count_.has_value());
    ASSERT_TRUE(cluster_->simulator().RunUntil([&] { return saved_count_.has_value(); }, kTimeout));
    ASSERT_EQ(saved_count_, 0);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    ReadTable();
  }

  void SetNodeMode(uint32_t id, NodeMode mode) {
    ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(id, mode)), Status::OK());
  }

  void DrainNode(uint32_t id) {
    SetNodeMode(id, NodeMode::kDraining);
    WaitForStatus(
        [id](const Json& status) { return status["processes"][id]["mode"] == "drained"; });
  }

  void DestroyNode(uint32_t id) {
    cluster_->KillProcess(GetNode(id));
    GetNode(id).disk.Wipe();
  }

  // Returns before the node timeout has passed.
  void DrainStopAndActivateNodes(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) DrainNode(id);
    for (const NodeId id : ids) {
      // Unlike a kill, a pause closes no connection.
      GetNode(id).runtime->Pause();
      SetNodeMode(id, NodeMode::kActive);
    }
  }

  void ExpectRestartWithEmptyDirectories(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) DestroyNode(id);
    for (const NodeId id : ids) cluster_->StartProcess(GetNode(id));
    const Json status = WaitForRepair();
    ASSERT_TRUE(IsFullyReplicated(status));
    ReadTable();
  }

  // Their segments stay in the log until FetchResults.
  void SubmitLookupBatches() {
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    for (uint64_t index = 0; index < 60; ++index) {
      ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, index, index + 1)));
    }
  }

  void ExpectResultsWithoutHost(uint32_t host) {
    KillNodes(host);
    RunFor(seconds(30));
    ASSERT_TRUE(IsFullyReplicated(GetStatus())) << GetStatus();
    FetchResults();
  }

  std::optional<size_t> saved_count_;
};

TEST_F(CopiesTest, CommitIsRefusedAfterItsHoldersWereDrained) {
  StartCluster();
  StartSlowUpload();
  for (const uint32_t id : {0, 1}) {
    DrainNode(id);
    DestroyNode(id);
  }
  ExpectRefusalOfSlowUpload();
}

TEST_F(CopiesTest, CommitIsRefusedWhileADrainedHolderStillRuns) {
  StartCluster();
  StartSlowUpload();
  DrainNode(0);
  ExpectRefusalOfSlowUpload();
}

TEST_F(CopiesTest, CommitIsRefusedAfterAHolderWasLost) {
  StartCluster();
  StartSlowUpload();
  DestroyNode(0);
  WaitForRepair();
  ExpectRefusalOfSlowUpload();
}

TEST_F(CopiesTest, DrainedNodesTakeNoSegmentWhileTheOthersAreSlow) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  for (const uint32_t id : {2, 3}) DrainNode(id);
  for (const uint32_t id : {0, 1}) GetNode(id).runtime->Pause();
  cluster_->simulator().Schedule(seconds(1), [&] {
    for (const uint32_t id : {0, 1}) GetNode(id).runtime->Resume();
  });
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, 10)));
  for (const uint32_t id : {2, 3}) DestroyNode(id);
  ExpectResultsWithoutHost(2);
}

TEST_F(CopiesTest, DrainedNodeStaysDrainedWhileOtherNodesLackCopies) {
  StartCluster();
  DrainNode(3);
  SubmitLookupBatches();
  KillNodes(0);
  const Json status = WaitForStatus(
      [](const Json& current) { return current["underreplicated_segment_count"] > 0; });
  EXPECT_EQ(status["processes"][3]["mode"], "drained");
}

TEST_F(CopiesTest, NewTablesAvoidDrainedNodesThatStoppedBeforeTheirActivation) {
  StartCluster();
  DrainStopAndActivateNodes({2, 3});
  for (const char* name : {"a", "b", "c", "d"}) {
    History history;
    SimulatedClient client(*cluster_, history, name, name);
    cluster_->RunTask(client.CreateTable());
  }
  ExpectRestartWithEmptyDirectories({2, 3});
}

TEST_F(CopiesTest, StripesAvoidDrainedNodesThatStoppedBeforeTheirActivation) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  ControlProposer proposer(*cluster_);
  DrainStopAndActivateNodes({2, 3});
  EXPECT_FALSE(proposer.ChangeLayout(GetTableRange(1), 2, {0, 1, 2, 3}).ok());
  ExpectRestartWithEmptyDirectories({2, 3});
}

TEST_F(CopiesTest, CancelledDrainAndAnotherDrainLeaveSegmentsOnTwoHosts) {
  StartClusterOnHosts(6, 3);
  SubmitLookupBatches();
  DrainNode(0);
  SetNodeMode(0, NodeMode::kActive);
  for (const uint32_t id : {1, 2}) {
    DrainNode(id);
    DestroyNode(id);
  }
  WaitForRepair();
  ExpectResultsWithoutHost(0);
}

// The same state as that of a segment whose holders an earlier release has chosen on one host.
TEST_F(CopiesTest, SegmentsAreRepairedAfterAHolderMovesToTheHostOfTheOther) {
  StartCluster();
  // The table is on the nodes 1 and 2, so node 3 has only segments. It shares those with node 2.
  for (uint64_t index = 0; index < 60; ++index) {
    ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, index, index + 1)));
  }
  cluster_->KillProcess(GetNode(3));
  GetNode(3).host = 2;
  cluster_->StartProcess(GetNode(3));
  ASSERT_EQ(WaitForRepair()["processes"][3]["host"], "host2");
  ExpectResultsWithoutHost(2);
}

}  // namespace
}  // namespace buftree
