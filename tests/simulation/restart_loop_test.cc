// A node that keeps restarting without a checkpoint is replaced. All durations are virtual.

#include <chrono>
#include <optional>

#include "control/holder_set.h"
#include "simulation/cluster_fixture.h"
#include "simulation/control_proposer.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class RestartLoopTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kFailedNode = 1;

  void SetUp() override {
    StartCluster();
    proposer_.emplace(*cluster_);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    WaitForRepair();
    ASSERT_TRUE(state().directory->HasReplicas(kFailedNode));
  }

  const ControlState& state() const { return proposer_.value().state(); }

  // Each incarnation ends at its first write after its registration, or else after `lifetime`.
  Task<> RunRestartLoop(Duration lifetime, Duration restart_delay) {
    Process& node = GetNode(kFailedNode);
    while (is_looping_) {
      cluster_->KillProcess(node);
      co_await Sleep(cluster_->runtime(), restart_delay);
      const uint64_t incarnation = state().nodes.at(kFailedNode).incarnation();
      cluster_->StartProcess(node);
      while (node.IsRunning() && state().nodes.at(kFailedNode).incarnation() == incarnation) {
        co_await Sleep(cluster_->runtime(), milliseconds(1));
      }
      ++registration_count_;
      node.disk.InterruptAfter(0, [&node] { node.runtime->Kill(); });
      co_await Sleep(cluster_->runtime(), lifetime);
    }
    cluster_->KillProcess(node);
    cluster_->StartProcess(node);
  }

  void ExpectReplacement() {
    for (int count = 0; count < 60; ++count, RunFor(seconds(1))) {
      SubmitUntilSaved(MakeInserts(0, 20));
    }
    const uint64_t round = state().cluster.planned_round();
    RunFor(seconds(20));
    EXPECT_GT(registration_count_, 5);
    EXPECT_FALSE(state().directory->HasReplicas(kFailedNode));
    EXPECT_FALSE(IsInHolderSet(state().nodes.at(kFailedNode)));
    EXPECT_GE(state().cluster.durable_round(), round);
    ReadTable();
  }

  std::optional<ControlProposer> proposer_;
  bool is_looping_ = true;
  int registration_count_ = 0;
};

// The lifetime after a registration, and the delay of a restart.
class RestartPeriodTest : public RestartLoopTest,
                          public testing::WithParamInterface<std::pair<Duration, Duration>> {};

TEST_P(RestartPeriodTest, NodeIsReplacedAndReturnsOnceItsDiskWorks) {
  cluster_->Spawn(RunRestartLoop(GetParam().first, GetParam().second));
  ExpectReplacement();

  is_looping_ = false;
  RunFor(seconds(10));
  WaitForStatus([](const Json& status) {
    return CountNodes(status, "up") == 4 && status["processes"][kFailedNode]["stall"] == "none";
  });
  ReadEveryCopy();
}

// The node never reports; it reports; it is down between its incarnations.
INSTANTIATE_TEST_SUITE_P(Periods, RestartPeriodTest,
                         testing::Values(std::pair(seconds(0), seconds(1)),
                                         std::pair(milliseconds(500), seconds(1)),
                                         std::pair(milliseconds(500), seconds(7))));

TEST_F(RestartLoopTest, DrainedNodeDoesNotRetainTheLog) {
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(kFailedNode, NodeMode::kDraining)),
            Status::OK());
  WaitForStatus(
      [](const Json& status) { return status["processes"][kFailedNode]["mode"] == "drained"; });
  cluster_->Spawn(RunRestartLoop(milliseconds(500), seconds(1)));
  ExpectReplacement();
}

TEST_F(RestartLoopTest, NodeThatWritesACheckpointBetweenItsRestartsIsNotReplaced) {
  for (int count = 0; count < 10; ++count) {
    cluster_->KillProcess(GetNode(kFailedNode));
    cluster_->StartProcess(GetNode(kFailedNode));
    SubmitUntilSaved(MakeInserts(0, 20));
    RunFor(seconds(4));
    ASSERT_EQ(GetStatus()["processes"][kFailedNode]["stall"], "none");
  }
  EXPECT_TRUE(state().directory->HasReplicas(kFailedNode));
}

class RareFlushTest : public ClusterFixture {};

TEST_F(RareFlushTest, NodeThatCatchesUpBetweenItsRestartsIsNotReplaced) {
  ClusterShape shape = MakeShape();
  shape.tree.flush_interval = std::chrono::hours(1);
  StartCluster(shape);
  for (int count = 0; count < 6; ++count) {
    SubmitUntilSaved(MakeInserts(0, 20));
    cluster_->KillProcess(GetNode(1));
    cluster_->StartProcess(GetNode(1));
    RunFor(seconds(4));
    ASSERT_EQ(GetStatus()["processes"][1]["stall"], "none");
  }
}

}  // namespace
}  // namespace buftree
