// An empty control store serves only after the operator has declared it new.

#include <chrono>
#include <utility>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

class ClusterCreationTest : public ClusterFixture {
 protected:
  Status RunInitCommand() { return cluster_->RunTask(cluster_->CreateCluster()); }

  Status ListTables() {
    return cluster_
        ->RunTask(cluster_->CallGateway<std::vector<TableInfo>>(
            cluster_->PickProcess(Role::kGateway), &Gateway::ListTables, seconds(30)))
        .status();
  }
};

TEST_F(ClusterCreationTest, EmptyStoreAndEmptyNodesAreHaltedUntilInit) {
  StartCluster();
  CutAllPower();
  cluster_->store().contents() = {};
  for (const auto& process : cluster_->processes()) process->disk.Wipe();
  StartAllProcesses();
  RunFor(std::chrono::minutes(2));
  EXPECT_THAT(ListTables().message(), HasSubstr("buftree cluster init"));
  EXPECT_EQ(GetStatus()["awaits_init"], true);

  ASSERT_EQ(RunInitCommand(), Status::OK());
  WaitForStatus([](const Json& status) { return status["is_ready"] == true; });
  cluster_->RunTask(client_->CreateTable());
  SubmitMixedBatches(2);
}

TEST_F(ClusterCreationTest, ProcessesThatFollowedAnEmptyStoreJoinOnceTheRealOneReturns) {
  StartCluster();
  SubmitMixedBatches(2);
  CutAllPower();
  const auto contents = std::exchange(cluster_->store().contents(), {});
  GetNode(0).disk.Wipe();
  StartAllProcesses();
  RunFor(seconds(10));
  EXPECT_THAT(ListTables().message(), HasSubstr("buftree cluster init"));

  for (const auto& process : cluster_->processes()) {
    if (process->role == Role::kCoordinator) cluster_->KillProcess(*process);
  }
  cluster_->store().contents() = contents;
  StartAllProcesses();
  RunFor(seconds(10));
  ASSERT_EQ(ListTables(), Status::OK());
  EXPECT_EQ(CountNodes(WaitForRepair(), "up"), cluster_->shape().node_count);
  ReadTable();
}

TEST_F(ClusterCreationTest, InitIsInvalidOnAnExistingCluster) {
  StartCluster();
  SubmitMixedBatches(2);
  const Status status = RunInitCommand();
  EXPECT_TRUE(status.IsInvalid()) << status;
  EXPECT_THAT(status.message(), HasSubstr("already exists"));
  ReadTable();
}

TEST_F(ClusterCreationTest, InitIsInvalidWhileNodesHaveTheDataOfACluster) {
  StartCluster();
  SubmitMixedBatches(2);
  CutAllPower();
  cluster_->store().contents() = {};
  StartAllProcesses();
  RunFor(seconds(10));
  const Status status = RunInitCommand();
  EXPECT_TRUE(status.IsInvalid()) << status;
  EXPECT_THAT(status.message(), HasSubstr("buftree cluster recover"));
  EXPECT_EQ(GetStatus()["is_halted"], true);
}

TEST_F(ClusterCreationTest, InitThatWaitsForTheCoordinatorsIsInvalidBesideRunningNodes) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    StartCluster(MakeShape(), seed);
    SubmitMixedBatches(2);
    for (const auto& process : cluster_->processes()) {
      if (process->role == Role::kCoordinator) cluster_->KillProcess(*process);
    }
    cluster_->store().contents() = {};
    cluster_->simulator().Schedule(seconds(5), [this] { StartAllProcesses(); });
    const Status status = RunInitCommand();
    EXPECT_TRUE(status.IsInvalid()) << status;
    EXPECT_THAT(status.message(), HasSubstr("buftree cluster recover"));
  }
}

}  // namespace
}  // namespace buftree
