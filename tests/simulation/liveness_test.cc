// Slow processes are awaited, and silent ones are replaced, at any size of the cluster.

#include <chrono>
#include <string>
#include <vector>

#include <gtest/gtest-spi.h>

#include "control/calls.pb.h"
#include "control/control_timeouts.h"
#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// A standby, and a peer that takes the place of the active coordinator but has no entries.
class TakeoverTest : public testing::Test {
 protected:
  TakeoverTest() {
    spdlog::set_level(spdlog::level::critical);
    peer_rpc_.Serve<wire::FollowLog>([this](const auto& /*request*/) { return ServeFollowLog(); });
    CoordinatorOptions options;
    options.process.coordinator_addresses = {"standby", "peer"};
    options.measure_cpu_slowdown = [this] { return cpu_slowdown_; };
    standby_ = Coordinator::Start(standby_runtime_, *standby_transport_, store_, options);
  }

  ~TakeoverTest() override {
    standby_runtime_.Kill();
    peer_runtime_.Kill();
  }

  Task<Reply<wire::FollowLog>> ServeFollowLog() {
    co_await Sleep(peer_runtime_, response_delay_);
    co_return Message<wire::FollowLog::Response>();
  }

  bool TakesOverWithin(Duration timeout) {
    return simulator_.RunUntil([this] { return store_.contents().head.index > 0; }, timeout);
  }

  Simulator simulator_{1};
  SimulatedNetwork network_{simulator_};
  SimulatedControlStore store_{simulator_};
  SimulatedRuntime standby_runtime_{simulator_};
  SimulatedRuntime peer_runtime_{simulator_};
  std::unique_ptr<Transport> standby_transport_ =
      network_.CreateTransport(standby_runtime_, "standby");
  std::unique_ptr<Transport> peer_transport_ = network_.CreateTransport(peer_runtime_, "peer");
  Rpc peer_rpc_{peer_runtime_, *peer_transport_};
  Duration response_delay_ = milliseconds(50);
  double cpu_slowdown_ = 1;
  std::unique_ptr<Coordinator> standby_;
};

TEST_F(TakeoverTest, SilentCoordinatorIsReplacedAfterTheTakeoverTimeout) {
  EXPECT_FALSE(TakesOverWithin(seconds(1)));
  peer_runtime_.Pause();
  EXPECT_FALSE(TakesOverWithin(milliseconds(230)));
  EXPECT_TRUE(TakesOverWithin(milliseconds(150)));
}

TEST_F(TakeoverTest, CoordinatorWithoutEntriesIsReplacedAfterTheStallTimeout) {
  EXPECT_FALSE(TakesOverWithin(kControlStallTimeout));
  EXPECT_TRUE(TakesOverWithin(seconds(1)));
}

TEST_F(TakeoverTest, CoordinatorWithoutAnswersIsReplacedAfterTheStallTimeout) {
  response_delay_ = seconds(100);
  EXPECT_FALSE(TakesOverWithin(kControlStallTimeout));
  EXPECT_TRUE(TakesOverWithin(seconds(1)));
}

TEST_F(TakeoverTest, SilenceMayLastLongerWhileTheStandbyLagsToo) {
  EXPECT_FALSE(TakesOverWithin(seconds(1)));
  peer_runtime_.Pause();
  for (int cycle = 0; cycle < 3; ++cycle) {
    standby_runtime_.Pause();
    simulator_.RunFor(milliseconds(250));
    standby_runtime_.Resume();
    EXPECT_FALSE(TakesOverWithin(milliseconds(30)));
  }
  EXPECT_TRUE(TakesOverWithin(seconds(3)));
}

TEST_F(TakeoverTest, StandbyOnSaturatedCoresToleratesSecondsOfSilence) {
  cpu_slowdown_ = 30;
  for (int cycle = 0; cycle < 3; ++cycle) {
    EXPECT_FALSE(TakesOverWithin(seconds(7)));
    peer_runtime_.Pause();
    EXPECT_FALSE(TakesOverWithin(seconds(4)));
    peer_runtime_.Resume();
  }
  EXPECT_FALSE(TakesOverWithin(seconds(7)));
  peer_runtime_.Pause();
  EXPECT_TRUE(TakesOverWithin(seconds(7)));
}

TEST_F(TakeoverTest, StandbyOnSaturatedCoresReplacesAKilledCoordinatorAtOnce) {
  cpu_slowdown_ = 30;
  EXPECT_FALSE(TakesOverWithin(seconds(1)));
  peer_runtime_.Kill();
  peer_transport_.reset();
  EXPECT_TRUE(TakesOverWithin(milliseconds(400)));
}

TEST_F(TakeoverTest, StallTimeoutCountsTheCpuTimeThatTheStandbyWouldHave) {
  cpu_slowdown_ = 10;
  response_delay_ = seconds(1000);
  EXPECT_FALSE(TakesOverWithin(seconds(70)));
  EXPECT_TRUE(TakesOverWithin(seconds(40)));
}

TEST_F(TakeoverTest, StandbyWhoseCoresHaveBecomeFreeReplacesAStalledCoordinator) {
  cpu_slowdown_ = 100;
  EXPECT_FALSE(TakesOverWithin(seconds(60)));
  cpu_slowdown_ = 1;
  EXPECT_TRUE(TakesOverWithin(seconds(15)));
}

TEST_F(TakeoverTest, PauseOfTheStandbyIsNoSilence) {
  for (const Duration pause : {milliseconds(400), milliseconds(2000), milliseconds(20'000)}) {
    EXPECT_FALSE(TakesOverWithin(milliseconds(510)));
    standby_runtime_.Pause();
    simulator_.RunFor(pause);
    standby_runtime_.Resume();
  }
  EXPECT_FALSE(TakesOverWithin(seconds(1)));
}

class StoreOutageTest : public ClusterFixture {};

// Open; see journal/bugs/slow-coordinators-depose-each-other.md.
TEST_F(StoreOutageTest, ShortOutageStartsNoTerm) {
  StartCluster();
  const uint64_t term = GetStatus()["term"];
  cluster_->store().SetFailureProbability(1);
  RunFor(seconds(4));
  cluster_->store().SetFailureProbability(0);
  const uint64_t later_term = GetStatus()["term"];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(later_term, term), "later_term");
}

class UplinkTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 8;
    shape.coordinator.group_size = 8;
    shape.cost_model = {.data_scale = 1};
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    cluster_->store().SetObserver([this](const std::string& serialized) {
      wire::ControlEntry entry;
      ASSERT_TRUE(entry.ParseFromString(serialized));
      for (const wire::Command& command : entry.commands()) {
        if (command.has_set_node_state() &&
            command.set_node_state().state() == wire::NODE_STATE_DOWN) {
          down_nodes_.push_back(command.set_node_state().node());
        }
      }
    });
  }

  std::vector<NodeId> down_nodes_;
};

TEST_F(UplinkTest, MembersOfTwoSilentAggregatorsStayUp) {
  GetNode(0).runtime->Pause();
  GetNode(1).runtime->Pause();
  RunFor(seconds(10));
  EXPECT_THAT(down_nodes_, testing::UnorderedElementsAre(0, 1));
}

TEST_F(UplinkTest, MembersLeaveAnAggregatorThatIsCutOffFromTheCoordinators) {
  for (uint32_t id = 0; id < cluster_->shape().coordinator_count; ++id) {
    cluster_->network().Partition({GetNode(0).address},
                                  {cluster_->GetProcess(Role::kCoordinator, id).address});
  }
  RunFor(seconds(10));
  EXPECT_THAT(down_nodes_, testing::ElementsAre(0));
}

TEST_F(UplinkTest, MemberThatIsCutOffFromItsAggregatorsStaysUp) {
  cluster_->network().SetConditions({.disconnect_hint_probability = 0});
  cluster_->network().Partition({GetNode(5).address}, {GetNode(0).address, GetNode(1).address});
  RunFor(seconds(20));
  EXPECT_THAT(down_nodes_, testing::IsEmpty());
}

TEST_F(UplinkTest, MembersStayWithTheirAggregatorsDuringATakeover) {
  Process& active = GetActiveCoordinator();
  cluster_->cost_model()->TakeUsage();
  active.runtime->Pause();
  RunFor(seconds(2));
  active.runtime->Resume();
  RunFor(seconds(5));
  EXPECT_NE(&GetActiveCoordinator(), &active);
  auto usage = cluster_->cost_model()->TakeUsage();
  for (NodeId node = 2; node < cluster_->shape().node_count; ++node) {
    EXPECT_THAT(usage[GetNode(node).address].called_addresses,
                testing::Each(testing::StartsWith("node")));
  }
  EXPECT_THAT(down_nodes_, testing::IsEmpty());
}

TEST_F(UplinkTest, PauseOfAnyProcessDelaysACommitByLessThanASecond) {
  for (const auto& process : cluster_->processes()) {
    if (process->role == Role::kGateway) continue;
    process->runtime->Pause();
    const Time start_time = cluster_->simulator().GetTime();
    ASSERT_TRUE(Submit(MakeInserts(0, 10)));
    const Duration commit_time = cluster_->simulator().GetTime() - start_time;
    ASSERT_LT(commit_time, seconds(1)) << process->address;
    RunFor(seconds(2) - commit_time);
    process->runtime->Resume();
    RunFor(seconds(4));
  }
  EXPECT_THAT(down_nodes_, testing::IsEmpty());
}

class WaitingCommitTest : public ClusterFixture {
 protected:
  Task<> SubmitInserts() {
    while (true) {
      std::vector<Batch> batches = {MakeInserts(0, 1)};
      co_await client_->SubmitBatches(std::move(batches));
    }
  }
};

TEST_F(WaitingCommitTest, IsNotPolled) {
  ClusterShape shape = MakeShape();
  shape.coordinator.control_state_limit_bytes = 32 * kKiB;
  shape.coordinator.repair_delay = std::chrono::hours(1);
  shape.cost_model = {.data_scale = 1};
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  cluster_->KillProcess(GetNode(0));
  cluster_->Spawn(SubmitInserts());
  WaitForStatus([](const Json& status) { return status["commit_wait_reason"] == "control_state"; });
  RunFor(seconds(5));
  cluster_->cost_model()->TakeUsage();
  RunFor(seconds(30));
  uint64_t proposal_count = 0;
  for (auto& [process, usage] : cluster_->cost_model()->TakeUsage()) {
    proposal_count += usage.call_counts_by_method["Propose"];
  }
  // The client gives up about every 6 s, and then takes a few proposals to start again.
  EXPECT_LT(proposal_count, 50);
}

}  // namespace
}  // namespace buftree
