// A fault repeats only the queries whose results it has lost, and a planned stop repeats none.

#include <chrono>
#include <cstdint>

#include "control/handover_transitions.h"
#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Node 0 answers for the lower half of the keys, and node 1 for the upper half. Both have all keys.
class HandoverTest : public PlacedTableFixture {
 protected:
  static constexpr uint64_t kHalfKeyCount = kKeyCount / 2;
  static constexpr uint64_t kRangeCount = 8;
  static constexpr uint64_t kRowCount = kRangeCount * kHalfKeyCount;

  void SetUp() override {
    LoadTable(3);
    MoveRange(MakeRange(kHalfKeyCount, kKeyCount), {1, 0});
  }

  // Adds ranges to `batch` for which only node 0 has rows, and returns while it delivers them.
  void StartSlowRead(Batch batch = {}) {
    batch.insert(batch.end(), kRangeCount,
                 {.type = Operation::Type::kRange,
                  .key = WorkloadGenerator::MakeKey(0),
                  .end_key = WorkloadGenerator::MakeKey(kHalfKeyCount)});
    ASSERT_TRUE(Submit(batch));
    cluster_->Spawn(client_->FetchResults(/*read_interval=*/seconds(1)));
    RunFor(seconds(3));
    ASSERT_GT(client_->received_row_count(), 0);
    ASSERT_LT(client_->received_row_count(), kRowCount / 2);
  }

  // Returns the number of rows that the client has received.
  uint64_t FinishRead() {
    EXPECT_TRUE(cluster_->simulator().RunUntil([&] { return !client_->HasOutstandingResults(); },
                                               kTimeout));
    return client_->received_row_count();
  }

  void RestartProcess(Process& process) {
    cluster_->KillProcess(process);
    cluster_->StartProcess(process);
  }

  bool AnswersQueries(NodeId node) {
    return !proposer_->state().directory->FindRanges(ReplicaRole::kQueryNode, {node}).IsEmpty();
  }

  void HandOverQueries(std::vector<uint32_t> nodes) {
    ASSERT_EQ(cluster_->RunTask(cluster_->HandOverQueries(std::move(nodes))), Status::OK());
  }

  void WaitForHandover(NodeId node) {
    WaitForStatus([&](const Json& status) {
      HandOverQueries({node});
      return status["processes"][node]["handover"] == "complete";
    });
  }

  void StopGateways() {
    for (const uint32_t id : {0, 1}) {
      cluster_->RunTask(cluster_->StopGateway(cluster_->GetProcess(Role::kGateway, id)));
    }
  }
};

TEST_F(HandoverTest, CrashRepeatsTheUndeliveredResults) {
  ASSERT_NO_FATAL_FAILURE(StartSlowRead());
  RestartProcess(GetNode(0));
  EXPECT_GT(FinishRead(), kRowCount);
}

TEST_F(HandoverTest, RestartOfTheOtherReplicaRepeatsNothing) {
  ASSERT_NO_FATAL_FAILURE(StartSlowRead());
  RestartProcess(GetNode(1));
  EXPECT_EQ(FinishRead(), kRowCount);
}

TEST_F(HandoverTest, LossOfTheOtherReplicaRepeatsNothing) {
  ASSERT_NO_FATAL_FAILURE(StartSlowRead());
  cluster_->KillProcess(GetNode(1));
  EXPECT_EQ(FinishRead(), kRowCount);
}

TEST_F(HandoverTest, CrashDuringAHandoverRepeatsTheUndeliveredResults) {
  ASSERT_NO_FATAL_FAILURE(StartSlowRead());
  HandOverQueries({0});
  EXPECT_FALSE(AnswersQueries(0));
  EXPECT_EQ(GetStatus()["processes"][0]["handover"], "pending");
  RestartProcess(GetNode(0));
  EXPECT_GT(FinishRead(), kRowCount);
}

TEST_F(HandoverTest, RestartAfterAHandoverRepeatsNothing) {
  ASSERT_NO_FATAL_FAILURE(StartSlowRead());
  WaitForHandover(0);
  RestartProcess(GetNode(0));
  EXPECT_EQ(FinishRead(), kRowCount);
  EXPECT_EQ(WaitForRepair()["processes"][0]["handover"], "none");
  EXPECT_TRUE(AnswersQueries(0));
}

TEST_F(HandoverTest, StopTogetherWithTheCoordinatorRepeatsNothing) {
  ASSERT_NO_FATAL_FAILURE(
      StartSlowRead(MakeBatch(Operation::Type::kLookup, kKeyCount - 1, kKeyCount)));
  WaitForHandover(1);
  cluster_->KillProcess(GetActiveCoordinator());
  cluster_->KillProcess(GetNode(1));
  EXPECT_EQ(FinishRead(), kRowCount + 1);
}

TEST_F(HandoverTest, HandoverExpiresUnlessItIsRenewed) {
  HandOverQueries({0});
  RunFor(kHandoverLifetime - seconds(5));
  EXPECT_FALSE(AnswersQueries(0));
  RunFor(seconds(10));
  EXPECT_TRUE(AnswersQueries(0));
}

TEST_F(HandoverTest, NodeWithoutASubstituteKeepsAnswering) {
  HandOverQueries({0});
  cluster_->KillProcess(GetNode(1));
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 1; });
  EXPECT_TRUE(AnswersQueries(0));
  ReadTable();
}

TEST_F(HandoverTest, UnknownNodeIsInvalid) {
  EXPECT_TRUE(cluster_->RunTask(cluster_->HandOverQueries({0, 99})).IsInvalid());
  EXPECT_TRUE(AnswersQueries(0));
}

TEST_F(HandoverTest, StreamContinuesAcrossRestartsOfAllGateways) {
  ASSERT_NO_FATAL_FAILURE(StartSlowRead());
  for (int count = 0; count < 2; ++count) {
    StopGateways();
    ASSERT_EQ(proposer_->state().cluster.moved_streams_size(), 1);
    RunFor(seconds(10));
    StartAllProcesses();
    RunFor(milliseconds(2500));
  }
  EXPECT_EQ(FinishRead(), kRowCount);
  RunFor(seconds(10));
  EXPECT_EQ(proposer_->state().cluster.moved_streams_size(), 0);
}

TEST_F(HandoverTest, ExpiredStreamIsSubscribedAgain) {
  ASSERT_NO_FATAL_FAILURE(StartSlowRead());
  StopGateways();
  RunFor(kHandoverLifetime + seconds(5));
  EXPECT_EQ(proposer_->state().cluster.moved_streams_size(), 0);
  StartAllProcesses();
  EXPECT_GT(FinishRead(), kRowCount);
}

TEST_F(HandoverTest, TokenResumesOnlyOnceAndOnlyForItsOwnerAndTable) {
  ASSERT_NO_FATAL_FAILURE(StartSlowRead());
  StopGateways();
  ControlState state = *ControlState::ParseSnapshot(proposer_->state().SerializeSnapshot());
  const uint64_t token = state.cluster.moved_streams(0).lease_id();
  const auto attach_stream = [&](uint32_t table_id, uint64_t owner) {
    wire::AttachStream command;
    command.set_previous_lease_id(token);
    command.set_lease_id(token + 1);
    command.set_table_id(table_id);
    command.set_owner(owner);
    return AttachStream(state, command);
  };
  EXPECT_TRUE(attach_stream(/*table_id=*/2, /*owner=*/0).IsInvalid());
  EXPECT_TRUE(attach_stream(/*table_id=*/1, /*owner=*/2).IsInvalid());
  EXPECT_EQ(attach_stream(/*table_id=*/1, /*owner=*/0), Status::OK());
  EXPECT_TRUE(attach_stream(/*table_id=*/1, /*owner=*/0).IsInvalid());
}

}  // namespace
}  // namespace buftree
