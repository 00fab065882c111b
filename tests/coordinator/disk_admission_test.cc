#include "coordinator/admission/disk_admission.h"

#include <chrono>
#include <optional>
#include <string>

#include "coordinator/placement_fixture.h"

namespace buftree {
namespace {

using Decision = DiskAdmission::Decision;

// Four nodes with two copies, so each node's insert limit equals its spare bytes.
class DiskAdmissionTest : public PlacementFixture {
 protected:
  static constexpr uint64_t kSpareBytes = 8000;

  DiskAdmissionTest() {
    AddNodes(4);
    AddTable();
  }

  void ReportDisks(uint64_t device_count) {
    for (auto& [node, record] : state_.nodes) {
      record.mutable_process()->set_id(node);
      record.mutable_process()->set_address("machine:" + std::to_string(node));
      wire::ProcessReport report;
      report.set_role(wire::ROLE_NODE);
      report.set_id(node);
      report.set_incarnation(record.incarnation());
      report.set_report_number(++report_number_);
      report.set_insert_limit_bytes(state_.cluster.durable_bytes() + kSpareBytes);
      report.mutable_usage()->set_device_id(node % device_count);
      report.mutable_reserve_usage()->set_writable_bytes(kSpareBytes);
      monitor_.RecordReport(report, Time());
    }
  }

  static wire::ClientRequest MakeRequest(uint32_t packed_bytes, bool has_inserts) {
    wire::ClientRequest request;
    request.mutable_commit_batch()->set_table_id(1);
    request.mutable_commit_batch()->set_has_inserts(has_inserts);
    request.mutable_commit_batch()->add_segments()->set_packed_bytes(packed_bytes);
    return request;
  }

  uint64_t report_number_ = 0;
};

TEST_F(DiskAdmissionTest, NodesOnOneFileSystemDivideItsSpace) {
  for (const uint64_t device_count : {4, 2, 1}) {
    ReportDisks(device_count);
    EXPECT_EQ(ComputeInsertLimit(state_, monitor_), kSpareBytes / 4 * device_count);
  }
}

TEST_F(DiskAdmissionTest, NodeThatIsDownAddsNoSpace) {
  ReportDisks(4);
  state_.nodes[3].set_state(wire::NODE_STATE_DOWN);
  EXPECT_EQ(ComputeInsertLimit(state_, monitor_), kSpareBytes / 4 * 3);
}

TEST_F(DiskAdmissionTest, SharesOfUnknownNodesCountAgainstTheFullestOne) {
  ReportDisks(4);
  DiskAdmission admission(state_, monitor_);
  const DiskAdmission::Shares unknown = {{DiskAdmission::kAnyNode, kSpareBytes / 4}};
  ASSERT_EQ(admission.CheckShares(unknown), Decision::kFits);
  admission.AddShares(unknown);
  EXPECT_EQ(admission.CheckShares(unknown), Decision::kFits);
  const wire::Shard& shard =
      state_.directory->GetShard(state_.directory->FindShard(GetTableRange(1).lower));
  admission.AddShares({{shard.replicas(0).node(), kSpareBytes / 2}});
  EXPECT_EQ(admission.CheckShares(unknown), Decision::kMustWait);
}

TEST_F(DiskAdmissionTest, SharesOfOneNodeAddUpUntilTheyAreFlushed) {
  ReportDisks(4);
  DiskAdmission admission(state_, monitor_);
  EXPECT_EQ(admission.CheckShares({{0, kSpareBytes}}), Decision::kTooLarge);
  const DiskAdmission::Shares half = {{0, kSpareBytes / 2}};
  ASSERT_EQ(admission.CheckShares(half), Decision::kFits);
  admission.AddShares(half);
  state_.cluster.set_committed_bytes(kSpareBytes / 2);
  admission.ForgetFlushedShares();
  EXPECT_EQ(admission.CheckShares(half), Decision::kMustWait);
  EXPECT_EQ(admission.CheckShares({{1, kSpareBytes / 2}}), Decision::kFits);

  state_.cluster.set_durable_bytes(kSpareBytes / 2);
  ReportDisks(4);
  admission.ForgetFlushedShares();
  EXPECT_EQ(admission.CheckShares(half), Decision::kFits);
}

TEST_F(DiskAdmissionTest, SharesOnOneFileSystemAddUp) {
  const DiskAdmission::Shares shares = {{0, kSpareBytes / 2}, {2, kSpareBytes / 2}};
  ReportDisks(4);
  EXPECT_EQ(DiskAdmission(state_, monitor_).CheckShares(shares), Decision::kFits);
  ReportDisks(2);
  EXPECT_EQ(DiskAdmission(state_, monitor_).CheckShares(shares), Decision::kTooLarge);
}

TEST_F(DiskAdmissionTest, SharesAreCheckedIfTheNextEntryRaisesTheInsertLimit) {
  constexpr uint64_t kBatchBytes = kSpareBytes / 8 * 7;
  const wire::ClientRequest request = MakeRequest(kBatchBytes, /*has_inserts=*/true);
  state_.cluster.set_insert_limit_bytes(kSpareBytes / 2);
  DiskAdmission admission(state_, monitor_);
  ReportDisks(2);
  // The limit stays below the batch, so the transition refuses it.
  EXPECT_EQ(admission.CheckBatch(request, {{0, kBatchBytes}}, Time()), Decision::kFits);

  ReportDisks(4);
  admission.ForgetFlushedShares();
  EXPECT_EQ(admission.CheckBatch(request, {{0, kBatchBytes}}, Time()), Decision::kTooLarge);
  EXPECT_EQ(admission.CheckBatch(request, {{0, kBatchBytes / 2}, {1, kBatchBytes / 2}}, Time()),
            Decision::kFits);
}

TEST_F(DiskAdmissionTest, TakeoverForgetsNoLimitAndNoUnflushedBatch) {
  state_.cluster.set_insert_limit_bytes(kSpareBytes);
  state_.cluster.set_committed_bytes(kSpareBytes / 2);
  DiskAdmission admission(state_, monitor_);
  admission.StartTerm();
  EXPECT_EQ(ComputeInsertLimit(state_, monitor_), kSpareBytes);
  EXPECT_EQ(admission.CheckShares({{0, 1}}), Decision::kMustWait);

  ReportDisks(4);
  admission.ForgetFlushedShares();
  EXPECT_EQ(admission.CheckShares({{0, 1}}), Decision::kFits);
  EXPECT_EQ(admission.CheckShares({{0, kSpareBytes / 2}}), Decision::kMustWait);
  state_.cluster.set_durable_bytes(kSpareBytes / 2);
  ReportDisks(4);
  admission.ForgetFlushedShares();
  EXPECT_EQ(admission.CheckShares({{0, kSpareBytes / 2}}), Decision::kFits);
}

TEST_F(DiskAdmissionTest, TakeoverContinuesWithTheSharesOfEachNode) {
  ReportDisks(4);
  state_.cluster.set_insert_limit_bytes(kSpareBytes);
  DiskAdmission admission(state_, monitor_);
  const wire::ClientRequest request = MakeRequest(kSpareBytes / 4 * 3, /*has_inserts=*/true);
  admission.AddBatch(
      request.commit_batch(),
      {{0, kSpareBytes / 4 * 3}, {1, kSpareBytes / 4}, {2, kSpareBytes / 4}, {3, kSpareBytes / 4}});
  state_.cluster.set_committed_bytes(kSpareBytes / 4 * 3);
  wire::ControlEntry entry;
  entry.set_format_version(kControlFormatVersion);
  admission.AddCommand(entry);
  ASSERT_EQ(ApplyEntry(state_, entry.SerializeAsString()).status(), Status::OK());

  const ControlState loaded_state =
      ControlState::ParseSnapshot(state_.SerializeSnapshot()).ValueOrDie();
  DiskAdmission successor(loaded_state, monitor_);
  successor.StartTerm();
  successor.ForgetFlushedShares();
  EXPECT_EQ(successor.CheckShares({{0, 1}}), Decision::kMustWait);
  EXPECT_EQ(successor.CheckShares({{1, kSpareBytes / 2}}), Decision::kFits);
  EXPECT_EQ(successor.CheckShares({{1, kSpareBytes / 2 + 1}}), Decision::kMustWait);
}

TEST_F(DiskAdmissionTest, OnlyALargeShareWaitsForTheFirstReportOfItsNode) {
  state_.cluster.set_insert_limit_bytes(kSpareBytes);
  DiskAdmission admission(state_, monitor_);
  admission.StartTerm();
  EXPECT_EQ(admission.CheckShares({{0, kSpareBytes / 4 * 3}}), Decision::kFits);
  EXPECT_EQ(admission.CheckShares({{0, kSpareBytes}}), Decision::kMustWait);
}

TEST_F(DiskAdmissionTest, OversizedInsertIsRefusedBesideSteadyInserts) {
  ReportDisks(4);
  state_.cluster.set_insert_limit_bytes(kSpareBytes);
  DiskAdmission admission(state_, monitor_);
  const auto commit_small_batch = [&] {
    admission.AddShares({{0, 100}});
    state_.cluster.set_committed_bytes(state_.cluster.committed_bytes() + 100);
    admission.ForgetFlushedShares();
  };
  const wire::ClientRequest request = MakeRequest(kSpareBytes / 8 * 7, /*has_inserts=*/true);
  const DiskAdmission::Shares shares = {{0, kSpareBytes / 8 * 7}};
  commit_small_batch();
  EXPECT_EQ(admission.CheckBatch(request, shares, Time()), Decision::kMustWait);
  commit_small_batch();
  EXPECT_EQ(admission.CheckBatch(request, shares, Time()), Decision::kMustWait);

  state_.cluster.set_durable_bytes(100);
  ReportDisks(4);
  commit_small_batch();
  EXPECT_EQ(admission.CheckBatch(request, shares, Time()), Decision::kTooLarge);
}

// Each is too small to fill a disk when it arrives, and has no key samples.
TEST_F(DiskAdmissionTest, BatchesThatArriveTogetherAddUp) {
  ReportDisks(4);
  state_.cluster.set_insert_limit_bytes(kSpareBytes);
  DiskAdmission admission(state_, monitor_);
  wire::Propose proposal;
  const wire::ClientRequest& request = *proposal.mutable_command()->mutable_client_request() =
      MakeRequest(kSpareBytes / 5, /*has_inserts=*/true);
  const DiskAdmission::Shares shares = admission.EstimateShares(proposal);
  for (int count = 0; count < 4; ++count) {
    ASSERT_EQ(admission.CheckBatch(request, shares, Time()), Decision::kFits);
    admission.AddBatch(request.commit_batch(), shares);
  }
  EXPECT_EQ(admission.CheckBatch(request, shares, Time()), Decision::kMustWait);
}

TEST_F(DiskAdmissionTest, DeletesWaitForSpaceUntilTheirTimeout) {
  using std::chrono::seconds;
  ReportDisks(4);
  DiskAdmission admission(state_, monitor_);
  const wire::ClientRequest request = MakeRequest(kSpareBytes, /*has_inserts=*/false);
  EXPECT_EQ(admission.CheckBatch(request, {{0, kSpareBytes}}, seconds(1)), Decision::kFits);
  const DiskAdmission::Shares shares = {{0, kSpareBytes + 1}};
  EXPECT_EQ(admission.CheckBatch(request, shares, seconds(1)), Decision::kMustWait);
  EXPECT_EQ(admission.CheckBatch(request, shares, seconds(60)), Decision::kMustWait);
  EXPECT_EQ(admission.CheckBatch(request, shares, seconds(61)), Decision::kTooLarge);
}

}  // namespace
}  // namespace buftree
