// What nodes and gateways may ask of the coordinator at once.

#include <algorithm>
#include <chrono>
#include <string>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

class CoordinatorLoadTest : public PlacedTableFixture {};

TEST_F(CoordinatorLoadTest, NodeProposesItsPartOfTheCompletedCopiesAtOnce) {
  constexpr uint32_t kNodeCount = 128;
  LoadTable(kNodeCount);
  ptrdiff_t total_count = 0;
  ptrdiff_t max_count = 0;
  cluster_->store().SetObserver([&](const std::string& serialized) {
    wire::ControlEntry entry;
    ASSERT_TRUE(entry.ParseFromString(serialized));
    const ptrdiff_t count =
        std::ranges::count_if(entry.commands(), &wire::Command::has_complete_backfill);
    total_count += count;
    max_count = std::max(max_count, count);
  });
  // The node finds all its copies at once when it resumes.
  GetNode(2).runtime->Pause();
  for (uint64_t index = 0; index < 60; index += 2) {
    ASSERT_EQ(proposer_->Propose(MakeSetReplicas(MakeRange(index, index + 1), {0, 2})),
              Status::OK());
  }
  GetNode(2).runtime->Resume();
  RunFor(std::chrono::seconds(5));
  cluster_->store().SetObserver([](const std::string&) {});
  EXPECT_GE(total_count, 30);
  EXPECT_LE(max_count, 1024 / kNodeCount);
}

TEST_F(CoordinatorLoadTest, OnlyASuspendedCoordinatorStartsANewTermAfterALongDelay) {
  for (const bool was_suspended : {false, true}) {
    ClusterShape shape = MakeShape();
    shape.coordinator_count = 1;
    shape.coordinator.was_suspended_within = [was_suspended](Duration) { return was_suspended; };
    StartCluster(shape);
    const uint64_t term = GetStatus()["term"];
    Process& coordinator = GetActiveCoordinator();
    coordinator.runtime->Pause();
    RunFor(std::chrono::seconds(15));
    coordinator.runtime->Resume();
    RunFor(std::chrono::seconds(5));
    EXPECT_EQ(GetStatus()["term"], term + (was_suspended ? 1 : 0));
  }
}

// A new term could not be fenced without two hosts.
TEST_F(CoordinatorLoadTest, BrieflySuspendedCoordinatorServesWhileTwoOfFourHostsAreDown) {
  ClusterShape shape = MakeShape();
  shape.coordinator_count = 1;
  shape.node_count = shape.host_count = 4;
  StartCluster(shape);
  RunFor(std::chrono::seconds(5));
  const uint64_t term = GetStatus()["term"];
  Process& coordinator = GetActiveCoordinator();
  for (const uint32_t host : {2, 3}) KillNodes(host);
  coordinator.runtime->Pause();
  RunFor(std::chrono::seconds(3));
  coordinator.runtime->Resume();
  const Time resume_time = cluster_->simulator().GetTime();
  EXPECT_TRUE(Submit({}));
  EXPECT_LT(cluster_->simulator().GetTime() - resume_time, std::chrono::seconds(1));
  RunFor(std::chrono::seconds(15));
  EXPECT_EQ(GetStatus()["term"], term);
}

}  // namespace
}  // namespace buftree
