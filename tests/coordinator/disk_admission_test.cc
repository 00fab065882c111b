#include "coordinator/disk_admission.h"

#include <optional>
#include <string>

#include "coordinator/placement_fixture.h"

namespace buftree {
namespace {

using Verdict = DiskAdmission::Verdict;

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
      record.mutable_process()->set_address("machine:" + std::to_string(node));
      wire::ProcessReport report;
      report.set_role(wire::ROLE_NODE);
      report.set_id(node);
      report.set_incarnation(record.incarnation());
      report.set_report_number(++report_number_);
      report.set_insert_limit_bytes(state_.cluster.durable_bytes() + kSpareBytes);
      report.mutable_usage()->set_device_id(node % device_count);
      monitor_.RecordReport(report, Time());
    }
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

TEST_F(DiskAdmissionTest, SharesOfOneNodeAddUpUntilTheyAreFlushed) {
  ReportDisks(4);
  DiskAdmission admission(state_, monitor_);
  EXPECT_EQ(admission.CheckShares({{0, kSpareBytes}}), Verdict::kTooLarge);
  const DiskAdmission::Shares half = {{0, kSpareBytes / 2}};
  ASSERT_EQ(admission.CheckShares(half), Verdict::kFits);
  admission.AddShares(half);
  state_.cluster.set_committed_bytes(kSpareBytes / 2);
  admission.ForgetFlushedShares();
  EXPECT_EQ(admission.CheckShares(half), Verdict::kMustWait);
  EXPECT_EQ(admission.CheckShares({{1, kSpareBytes / 2}}), Verdict::kFits);

  state_.cluster.set_durable_bytes(kSpareBytes / 2);
  ReportDisks(4);
  admission.ForgetFlushedShares();
  EXPECT_EQ(admission.CheckShares(half), Verdict::kFits);
}

}  // namespace
}  // namespace buftree
