// A salvaged copy replaces every other copy of its keys.

#include <chrono>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

using SalvageTest = ClusterFixture;

// The nodes 1 and 2 are refilled from node 0, which is lost when node 2 has a part of a shard.
TEST_F(SalvageTest, PartialCopyFromTheLostSourceIsDiscarded) {
  // Each shard then takes several responses to copy.
  constexpr uint64_t kRecordCount = 10 * kKeyCount;
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = shape.coordinator.replication_factor = 3;
  shape.coordinator.min_move_bytes = kGiB;
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, kRecordCount)));
  WaitForRepair();
  RunFor(seconds(10));
  const auto outdated_directory = GetNode(1).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeInserts(0, kRecordCount)));
  RunFor(seconds(30));

  cluster_->network().SetConditions({.min_delay = milliseconds(50), .max_delay = milliseconds(50)});
  for (const uint32_t id : {1, 2}) {
    cluster_->KillProcess(GetNode(id));
    GetNode(id).disk.RestoreSnapshot(id == 1 ? outdated_directory
                                             : SimulatedFileSystem::Snapshot());
    cluster_->StartProcess(GetNode(id));
  }
  WaitForStatus([](const Json& status) {
    return GetNodeCounter(status, 1, "set_aside_bytes") > 0 &&
           GetNodeCounter(status, 2, "backfilled_bytes") > 0;
  });
  cluster_->KillProcess(GetNode(0));
  cluster_->network().SetConditions({});
  RunFor(seconds(30));
  ASSERT_GT(GetStatus()["unreachable_shard_count"], 0);

  cluster_->KillProcess(GetNode(1));
  GetNode(1).salvages_set_aside_copies = true;
  cluster_->StartProcess(GetNode(1));
  RunFor(seconds(60));
  for (const uint32_t id : {1, 2}) {
    cluster_->KillProcess(GetNode(id));
    RunFor(seconds(10));
    ASSERT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
    cluster_->StartProcess(GetNode(id));
    RunFor(seconds(10));
  }
  ASSERT_EQ(history_.exports.size(), 2);
  EXPECT_EQ(history_.exports.begin()->second.records.size(), kRecordCount);
  EXPECT_TRUE(history_.exports.begin()->second.records ==
              history_.exports.rbegin()->second.records);
  // The salvaged copy lacks the second batch, which the history check would report.
  history_.exports.clear();
}

}  // namespace
}  // namespace buftree
