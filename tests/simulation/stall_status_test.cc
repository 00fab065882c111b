// The status document names the nodes that report but make no progress.

#include <chrono>
#include <string>
#include <vector>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;
using testing::Each;
using testing::ElementsAre;

class StallStatusTest : public PlacedTableFixture {
 protected:
  std::vector<std::string> ListStalls() {
    std::vector<std::string> stalls;
    const Json status = GetStatus();
    for (const Json& process : status["processes"]) {
      if (process["role"] == "node") stalls.push_back(process.value("stall", ""));
    }
    return stalls;
  }
};

TEST_F(StallStatusTest, NamesTheReplicasOfARoundThatCannotClose) {
  LoadTable(4);
  cluster_->network().Partition({GetNode(0).address, GetNode(1).address},
                                {GetNode(2).address, GetNode(3).address});
  RunFor(seconds(20));
  EXPECT_THAT(ListStalls(), Each("none"));

  // The nodes 2 and 3 are then the only holders that the gateways reach.
  for (const uint32_t id : {0, 1}) {
    cluster_->network().Partition({GetNode(0).address, GetNode(1).address},
                                  {cluster_->GetProcess(Role::kGateway, id).address});
  }
  SubmitUntilSaved(MakeInserts(0, 10));
  RunFor(seconds(20));
  const Json status = GetStatus();
  ASSERT_LT(status["closed_round"], status["planned_round"]);
  ASSERT_EQ(CountNodes(status, "up"), 4);
  EXPECT_THAT(ListStalls(), ElementsAre("rounds", "rounds", "none", "none"));

  cluster_->network().Heal();
  ReadTable();
  EXPECT_THAT(ListStalls(), Each("none"));
}

TEST_F(StallStatusTest, NamesANodeThatCannotCheckpoint) {
  LoadTable(2);
  ASSERT_TRUE(Submit(MakeInserts(0, 10)));
  GetNode(1).disk.SetCapacity(0);
  RunFor(seconds(20));
  EXPECT_THAT(ListStalls(), ElementsAre("none", "checkpoints"));

  GetNode(1).disk.SetCapacity(kGiB);
  RunFor(seconds(5));
  EXPECT_THAT(ListStalls(), Each("none"));
}

}  // namespace
}  // namespace buftree
