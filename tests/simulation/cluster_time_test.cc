// To the only coordinator, its own pause looks like a forward jump of its monotonic clock.

#include <chrono>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using ClusterTimeTest = ClusterFixture;

TEST_F(ClusterTimeTest, JumpOfTheCoordinatorsClockExpiresNoResult) {
  ClusterShape shape = MakeShape();
  shape.coordinator_count = 1;
  shape.coordinator.result_retention = std::chrono::minutes(1);
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, 10)));
  SimulatedRuntime& coordinator = *GetActiveCoordinator().runtime;
  coordinator.Pause();
  RunFor(std::chrono::minutes(2));
  coordinator.Resume();
  RunFor(std::chrono::seconds(5));
  FetchResults();
  EXPECT_EQ(history_.results.size(), 1);
}

}  // namespace
}  // namespace buftree
