#include <chrono>
#include <ranges>
#include <string>

#include "control/commands.pb.h"
#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using ReplayMismatchTest = ClusterFixture;

TEST_F(ReplayMismatchTest, NodesStopIfTheReplayedRoundsAreNotTheOnesThatTheyApplied) {
  StartCluster();
  SubmitUntilSaved(MakeInserts(0, 10));
  RunFor(std::chrono::seconds(5));
  WaitForStatus(
      [](const Json& status) { return status["durable_round"] == status["planned_round"]; });
  CutAllPower();

  // The replay gives the batch another effect, as a changed rule would.
  for (std::string& serialized : std::views::values(cluster_->store().contents().entries)) {
    wire::ControlEntry entry;
    ASSERT_TRUE(entry.ParseFromString(serialized));
    for (wire::Command& command : *entry.mutable_commands()) {
      if (!command.client_request().has_commit_batch()) continue;
      command.mutable_client_request()->mutable_commit_batch()->set_operation_count(20);
    }
    serialized = entry.SerializeAsString();
  }
  StartAllProcesses();
  const uint64_t start_count = GetNode(0).start_count;
  // The simulator starts a process again when it exits.
  for (int step = 0; step < 1000 && GetNode(0).start_count == start_count; ++step) {
    RunFor(std::chrono::milliseconds(20));
  }
  EXPECT_GT(GetNode(0).start_count, start_count);
}

}  // namespace
}  // namespace buftree
