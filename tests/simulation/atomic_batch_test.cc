#include <vector>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

class AtomicBatchTest : public ClusterFixture, public testing::WithParamInterface<bool> {};

// The restarted node replays the batch after the drop. The parameter makes the dropped table the
// batch's first.
TEST_P(AtomicBatchTest, DropOfOneTableKeepsTheUpdatesOfTheOther) {
  StartCluster();
  SimulatedClient dropped_client(*cluster_, history_, "other", "dropped");
  cluster_->RunTask(dropped_client.CreateTable());
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  WaitForRepair();
  const std::vector<Process*> nodes = KillNodes(0);

  Batch batch = MakeInserts(0, kKeyCount);
  for (Operation& operation : MakeInserts(0, kKeyCount)) {
    operation.further_table = GetParam() ? SimulatedClient::kTableName : "dropped";
    batch.push_back(operation);
  }
  SimulatedClient& submitter = GetParam() ? dropped_client : client_.value();
  ASSERT_EQ(cluster_->RunTask(submitter.SubmitBatches({batch})), 1);
  ASSERT_EQ(cluster_->RunTask(dropped_client.DropTable()), Status::OK());

  for (Process* node : nodes) cluster_->StartProcess(*node);
  ReadEveryCopy();
}

INSTANTIATE_TEST_SUITE_P(TableOrder, AtomicBatchTest, testing::Bool());

}  // namespace
}  // namespace buftree
