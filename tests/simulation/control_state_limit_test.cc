// The control state stays within its limit, and commits resume when it shrinks.

#include <chrono>

#include <gtest/gtest-spi.h>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

class ControlStateLimitTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kLimitBytes = 32 * kKiB;
  static constexpr int kBatchCount = 200;

  void StartLimitedCluster(Duration repair_delay = std::chrono::hours(1), uint32_t node_count = 4) {
    ClusterShape shape = MakeShape();
    shape.node_count = node_count;
    shape.coordinator.control_state_limit_bytes = kLimitBytes;
    shape.coordinator.repair_delay = repair_delay;
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    writer_.emplace(*cluster_, history_, "writer");
  }

  Task<> SubmitInserts() {
    while (saved_count_ < kBatchCount) {
      std::vector<Batch> batches = {MakeInserts(saved_count_, saved_count_ + 1)};
      saved_count_ += co_await writer_->SubmitBatches(std::move(batches));
    }
  }

  // Each batch has as many distinct keys as a commit can list.
  Task<> SubmitLookups(size_t batch_count) {
    Batch batch;
    for (uint64_t index = 0; index < 16; ++index) {
      batch.append_range(MakeBatch(Operation::Type::kLookup, 100 * index, (100 * index) + 1));
    }
    while (saved_count_ < batch_count) {
      std::vector<Batch> batches = {batch};
      saved_count_ += co_await client_->SubmitBatches(std::move(batches));
    }
  }

  Task<> RunLookups() {
    while (saved_count_ < kBatchCount) {
      std::vector<Batch> batches = {MakeBatch(Operation::Type::kLookup, 0, 1)};
      saved_count_ += co_await writer_->SubmitBatches(std::move(batches));
      while (writer_->HasOutstandingResults()) co_await writer_->FetchResults();
    }
  }

  void IsolateNode(uint32_t id) {
    for (uint32_t other_id = 0; other_id < cluster_->shape().node_count; ++other_id) {
      if (other_id == id) continue;
      cluster_->network().Partition({GetNode(id).address}, {GetNode(other_id).address});
    }
  }

  void ExpectCommitsAndTruncation() {
    RunFor(std::chrono::minutes(3));
    EXPECT_EQ(saved_count_, kBatchCount);
    const Json status = GetStatus();
    EXPECT_EQ(status["durable_round"], status["planned_round"]);
    EXPECT_EQ(status["underreplicated_shard_count"], 0);
  }

  void ExpectNodeToReturn(uint32_t id) {
    WaitForStatus([&](const Json& status) {
      return status["is_ready"] == true && GetNodeCounter(status, id, "stored_bytes") > 0;
    });
    ReadEveryCopy();
  }

  std::optional<SimulatedClient> writer_;
  size_t saved_count_ = 0;
};

TEST_F(ControlStateLimitTest, RetainedRoundsHoldCommitsUntilTheNodeReturns) {
  StartLimitedCluster();
  cluster_->KillProcess(GetNode(0));
  cluster_->Spawn(SubmitInserts());
  RunFor(std::chrono::minutes(1));
  const Json status = GetStatus();
  EXPECT_EQ(status["commit_wait_reason"], "control_state");
  EXPECT_LT(status["control_state_bytes"], 2 * kLimitBytes);
  EXPECT_LT(saved_count_, kBatchCount);

  cluster_->StartProcess(GetNode(0));
  WaitForStatus([&](const Json&) { return saved_count_ == kBatchCount; });
  ReadTable();
}

TEST_F(ControlStateLimitTest, NodeWithAFullDiskDoesNotStopCommits) {
  StartLimitedCluster(/*repair_delay=*/std::chrono::seconds(10));
  WaitForRepair();
  GetNode(1).disk.SetCapacity(0);
  cluster_->Spawn(RunLookups());
  ExpectCommitsAndTruncation();
  EXPECT_TRUE(Submit(MakeInserts(0, 100)));
  GetNode(1).disk.SetCapacity(kGiB);
  ExpectNodeToReturn(1);
}

TEST_F(ControlStateLimitTest, FullDiskDoesNotStopCommitsWithoutASpareHost) {
  StartLimitedCluster(/*repair_delay=*/std::chrono::seconds(10), /*node_count=*/2);
  WaitForRepair();
  GetNode(1).disk.SetCapacity(0);
  cluster_->Spawn(RunLookups());
  ExpectCommitsAndTruncation();

  // The node's checkpoint is not outdated, although the log has been truncated.
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.LosePower();
  GetNode(1).disk.SetCapacity(kGiB);
  cluster_->StartProcess(GetNode(1));
  EXPECT_EQ(GetNodeCounter(WaitForRepair(), 1, "backfilled_bytes"), 0);
  ReadEveryCopy();
}

TEST_F(ControlStateLimitTest, RestartsOnAFullDiskDoNotStopCommitsWithoutASpareHost) {
  for (const bool refuses_new_files : {false, true}) {
    StartLimitedCluster(/*repair_delay=*/std::chrono::seconds(10), /*node_count=*/2);
    WaitForRepair();
    GetNode(1).disk.SetCapacity(0);
    if (refuses_new_files) GetNode(1).disk.RefuseNewFiles();
    for (int count = 0; count < 2; ++count) {
      cluster_->KillProcess(GetNode(1));
      cluster_->StartProcess(GetNode(1));
      saved_count_ = 0;
      cluster_->Spawn(RunLookups());
      ExpectCommitsAndTruncation();
    }
    ReadEveryCopy();
    writer_.reset();
  }
}

TEST_F(ControlStateLimitTest, NodeAtItsQuotaDoesNotStopCommits) {
  StartLimitedCluster(/*repair_delay=*/std::chrono::seconds(10));
  WaitForRepair();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  GetNode(1).disk.SetQuota(0);
  cluster_->Spawn(RunLookups());
  ExpectCommitsAndTruncation();
  EXPECT_TRUE(Submit(MakeInserts(0, 100)));
  GetNode(1).disk.SetQuota(kGiB);
  ExpectNodeToReturn(1);
}

// Known issue; see journal/bugs/node-without-checkpoints-stops-commits.md.
TEST_F(ControlStateLimitTest, FullDiskWithUnflushedUpdatesDoesNotStopCommitsWithoutASpareHost) {
  StartLimitedCluster(/*repair_delay=*/std::chrono::seconds(10), /*node_count=*/2);
  WaitForRepair();
  ASSERT_TRUE(Submit(MakeInserts(0, 10)));
  GetNode(1).disk.SetCapacity(0);
  cluster_->Spawn(RunLookups());
  RunFor(std::chrono::minutes(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(saved_count_, kBatchCount), "saved_count_");
  EXPECT_EQ(GetStatus()["commit_wait_reason"], "control_state");
  cluster_->AddNode();
  ExpectCommitsAndTruncation();
}

TEST_F(ControlStateLimitTest, NodeThatReachesNoOtherNodeDoesNotStopCommits) {
  StartLimitedCluster(/*repair_delay=*/std::chrono::seconds(10));
  WaitForRepair();
  IsolateNode(1);
  cluster_->Spawn(SubmitInserts());
  ExpectCommitsAndTruncation();
  cluster_->network().Heal();
  ExpectNodeToReturn(1);
}

TEST_F(ControlStateLimitTest, TwoIsolatedNodesDoNotStopCommits) {
  StartLimitedCluster(/*repair_delay=*/std::chrono::seconds(10), /*node_count=*/5);
  WaitForRepair();
  // They share a host.
  IsolateNode(0);
  IsolateNode(4);
  cluster_->Spawn(SubmitInserts());
  ExpectCommitsAndTruncation();
  ReadTable();
}

TEST_F(ControlStateLimitTest, NodeThatIsIsolatedDuringItsRefillDoesNotStopCommits) {
  StartLimitedCluster(/*repair_delay=*/std::chrono::seconds(10));
  WaitForRepair();
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.Wipe();
  IsolateNode(1);
  cluster_->StartProcess(GetNode(1));
  cluster_->Spawn(SubmitInserts());
  ExpectCommitsAndTruncation();
  ReadTable();
}

TEST_F(ControlStateLimitTest, StalledNodeKeepsItsReplicasDuringTheRepairDelay) {
  StartLimitedCluster();
  WaitForRepair();
  IsolateNode(1);
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  RunFor(std::chrono::minutes(1));
  const Json status = GetStatus();
  EXPECT_EQ(CountNodes(status, "joining"), 1);
  EXPECT_GT(GetNodeCounter(status, 1, "stored_bytes"), 0);
}

TEST_F(ControlStateLimitTest, QueriedRangesOfUnconfirmedBatchesDoNotStopCommits) {
  constexpr size_t kUnconfirmedCount = 25;
  StartLimitedCluster();
  cluster_->Spawn(SubmitLookups(kUnconfirmedCount));
  RunFor(std::chrono::minutes(1));
  ASSERT_EQ(saved_count_, kUnconfirmedCount);
  FetchResults();
}

}  // namespace
}  // namespace buftree
