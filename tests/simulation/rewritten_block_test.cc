// Version 0.3 may have merged outdated blocks of 0.2.0 into extents that pass every verification.

#include <chrono>
#include <string>
#include <tuple>

#include "node/checkpoint.pb.h"
#include "simulation/placed_table_fixture.h"
#include "tree/buffer_tree.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class RewrittenBlockTest : public PlacedTableFixture {
 protected:
  void SetUp() override { LoadTable(2); }

  // Processes name their version since 0.3.0.
  void AddNodeRecordWithoutVersion() {
    wire::Command command;
    wire::ProcessInfo& process = *command.mutable_register_node()->mutable_process();
    process.set_id(cluster_->shape().node_count);
    process.set_host("former");
    process.set_address("former:1");
    process.set_memory_bytes(cluster_->shape().node_memory_bytes);
    ASSERT_EQ(proposer_->Propose(command), Status::OK());
    RunFor(seconds(30));
  }

  // Restarts the nodes on checkpoints as of 0.8.0. Node 0 gets `extra_entries`.
  void UpgradeNodes(const std::string& extra_entries) {
    for (const uint32_t id : {0, 1}) {
      cluster_->KillProcess(GetNode(id));
      Simulator simulator(1);
      SimulatedFileSystem disk;
      disk.RestoreSnapshot(GetNode(id).disk.TakeSnapshot());
      SimulatedRuntime runtime(simulator);
      TreeOptions options;
      options.memory_bytes = 16 * kMiB;
      const auto tree = BufferTree::Open(runtime, disk, options, [] {}).ValueOrDie();
      wire::NodeCheckpoint checkpoint;
      EXPECT_TRUE(checkpoint.ParseFromString(tree->GetDurableState()));
      checkpoint.clear_tracks_rewritten_blocks();
      if (id == 0 && !extra_entries.empty()) tree->AddCopies(extra_entries);
      tree->SetCheckpointState(checkpoint.SerializeAsString());
      tree->RequestCheckpoint();
      simulator.RunFor(seconds(1));
      runtime.Kill();
      GetNode(id).disk.RestoreSnapshot(disk.TakeSnapshot());
    }
    StartAllProcesses();
    RunFor(seconds(20));
  }

  void PinTableAndDeleteRevivedKey() {
    PinTable();
    ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, kKeyCount, kKeyCount + 1)));
    RunFor(seconds(60));
    ASSERT_GT(proposer_->state().cluster.common_horizon(), proposer_->state().cluster.horizon());
  }

  static std::string MakeRevivedRecord() {
    const std::string key = MakeRange(kKeyCount, kKeyCount + 1).lower;
    std::string packed;
    AppendEntry({key, "deleted long ago", 0, EntryKind::kInsert}, packed);
    return packed;
  }
};

TEST_F(RewrittenBlockTest, DifferingCopyIsNotServedUntilOneIsEmptied) {
  AddNodeRecordWithoutVersion();
  UpgradeNodes(MakeRevivedRecord());
  for (const uint32_t id : {0, 1}) {
    EXPECT_GT(GetNodeCounter(GetStatus(), id, "differing_bytes"), 0);
    cluster_->KillProcess(GetNode(id));
    cluster_->StartProcess(GetNode(id));
    RunFor(seconds(20));
  }
  const auto export_table = [](SimulatedClient& client) -> Task<> {
    std::ignore = co_await client.ExportTable();
  };
  cluster_->Spawn(export_table(*client_));
  RunFor(seconds(30));
  cluster_->CancelTasks();
  EXPECT_THAT(history_.exports, testing::IsEmpty());

  cluster_->KillProcess(GetNode(0));
  GetNode(0).disk.Wipe();
  cluster_->StartProcess(GetNode(0));
  RunFor(seconds(60));
  ReadTable();
}

TEST_F(RewrittenBlockTest, OutageOfADrainingNodeReleasesNoDifferingCopy) {
  proposer_.reset();
  LoadTable(3);
  AddNodeRecordWithoutVersion();
  UpgradeNodes(MakeRevivedRecord());
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(1, NodeMode::kDraining)), Status::OK());
  cluster_->KillProcess(GetNode(1));
  cluster_->KillProcess(GetNode(0));
  cluster_->StartProcess(GetNode(0));
  RunFor(seconds(20));
  EXPECT_GT(GetNodeCounter(GetStatus(), 0, "differing_bytes"), 0);

  // A drain of a node that is down gives up its copy.
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(1, NodeMode::kDraining)), Status::OK());
  RunFor(seconds(20));
  EXPECT_EQ(GetNodeCounter(GetStatus(), 0, "uncompared_bytes"), 0);
}

TEST_F(RewrittenBlockTest, DamageReleasesNoDifferingCopy) {
  AddNodeRecordWithoutVersion();
  UpgradeNodes(MakeRevivedRecord());
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.FailReads("tree-data");
  cluster_->StartProcess(GetNode(1));
  RunFor(seconds(60));
  EXPECT_GT(GetNodeCounter(GetStatus(), 0, "differing_bytes"), 0);
}

TEST_F(RewrittenBlockTest, RecordThatOnlyAnOldPinReadsIsCompared) {
  AddNodeRecordWithoutVersion();
  PinTableAndDeleteRevivedKey();
  UpgradeNodes(MakeRevivedRecord());
  EXPECT_GT(GetNodeCounter(GetStatus(), 0, "differing_bytes"), 0);
}

TEST_F(RewrittenBlockTest, EqualCopiesWithAnOldPinAreServed) {
  AddNodeRecordWithoutVersion();
  PinTableAndDeleteRevivedKey();
  UpgradeNodes("");
  EXPECT_EQ(GetNodeCounter(GetStatus(), 0, "uncompared_bytes"), 0);
  ReadTable();
}

TEST_F(RewrittenBlockTest, EqualCopiesAreComparedOnlyOnce) {
  AddNodeRecordWithoutVersion();
  UpgradeNodes("");
  ReadTable();
  for (const uint32_t id : {0, 1}) cluster_->KillProcess(GetNode(id));
  cluster_->StartProcess(GetNode(0));
  RunFor(seconds(20));
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

TEST_F(RewrittenBlockTest, LaterClusterComparesNothing) {
  UpgradeNodes(MakeRevivedRecord());
  EXPECT_EQ(GetNodeCounter(GetStatus(), 0, "uncompared_bytes"), 0);
}

}  // namespace
}  // namespace buftree
