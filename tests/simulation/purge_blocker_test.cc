// A purge names each node that cannot finish it, also one that answers calls.

#include <chrono>
#include <string>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::StartsWith;

class PurgeBlockerTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.coordinator.repair_delay = std::chrono::hours(1);
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    WaitForRepair();
  }

  std::vector<std::string> ListBlockers() {
    const Result<std::string> document = cluster_->RunTask(cluster_->CallGateway<std::string>(
        cluster_->PickProcess(Role::kGateway),
        [](Gateway& gateway) { return gateway.BeginPurge(SimulatedClient::kTableName); },
        seconds(30)));
    return Json::parse(document.ValueOrDie())["blockers"];
  }
};

TEST_F(PurgeBlockerTest, NodeWithAHungDiskIsNamedAsDown) {
  GetNode(1).disk.SetHung(true);
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 1; });
  EXPECT_THAT(ListBlockers(), ElementsAre(StartsWith("node 1: down")));
}

TEST_F(PurgeBlockerTest, NodeWithAFullDiskIsNamedAsStalled) {
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  GetNode(1).disk.SetCapacity(0);
  WaitForStatus([](const Json& status) { return status["processes"][1]["stall"] != "none"; });
  EXPECT_THAT(ListBlockers(), ElementsAre(StartsWith("node 1: stalled")));
}

}  // namespace
}  // namespace buftree
