// A node's files count only if they are complete, and belong to this cluster's control log.

#include <chrono>
#include <string>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class DataDirectoryTest : public ClusterFixture {
 protected:
  void StartTwoNodes(uint64_t seed = 1, Duration flush_interval = seconds(1)) {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 2;
    shape.tree.flush_interval = flush_interval;
    StartCluster(shape, seed);
  }

  // Returns the log files of node 1 of another cluster, whose batches were not flushed.
  SimulatedFileSystem::Snapshot MakeForeignLog() {
    StartTwoNodes(/*seed=*/2, /*flush_interval=*/std::chrono::hours(1));
    for (uint64_t index = 0; index < 10; ++index) SubmitUntilSaved(MakeInserts(index, index + 1));
    SimulatedFileSystem::Snapshot files = GetNode(1).disk.TakeSnapshot();
    std::erase_if(files, [](const auto& file) { return !file.first.starts_with("log-"); });
    EXPECT_FALSE(files.empty());
    return files;
  }

  void RestartNodeOne(const SimulatedFileSystem::Snapshot& files) {
    cluster_->KillProcess(GetNode(1));
    GetNode(1).disk.RestoreSnapshot(files);
    cluster_->StartProcess(GetNode(1));
  }
};

TEST_F(DataDirectoryTest, TruncatedTreeIsRefilledBeforeTheClusterIsFullyReplicated) {
  StartTwoNodes();
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  RunFor(seconds(30));
  cluster_->KillProcess(GetNode(1));
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 1; });
  ASSERT_TRUE(GetNode(1).disk.CreateFile("tree-data").ok());
  cluster_->StartProcess(GetNode(1));
  WaitForStatus([](const Json& status) {
    return CountNodes(status, "up") == 2 && IsFullyReplicated(status);
  });
  cluster_->KillProcess(GetNode(0));
  RunFor(seconds(10));
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

TEST_F(DataDirectoryTest, ControlLogThatIsOlderThanAStoredSegmentHalts) {
  StartTwoNodes(/*seed=*/1, /*flush_interval=*/std::chrono::hours(1));
  SubmitUntilSaved(MakeInserts(0, 100));
  RunFor(seconds(5));
  const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
  RunFor(seconds(2));
  SubmitUntilSaved(MakeInserts(100, 200));
  CutAllPower();
  // The control backup may not have the last second of entries.
  for (const uint32_t id : {0, 1}) {
    for (const std::string& name : *GetNode(id).disk.ListFiles()) {
      if (!name.starts_with("control-backup-")) continue;
      ASSERT_EQ(GetNode(id).disk.RemoveFile(name), Status::OK());
    }
  }
  cluster_->store().contents() = old_contents;
  StartAllProcesses();
  RunFor(seconds(10));
  EXPECT_EQ(GetStatus()["is_halted"], true);
}

TEST_F(DataDirectoryTest, NodeWithTheLogOfAnotherClusterDoesNotJoin) {
  const SimulatedFileSystem::Snapshot foreign_log = MakeForeignLog();
  StartTwoNodes();
  RestartNodeOne(foreign_log);
  RunFor(seconds(30));
  EXPECT_EQ(CountNodes(GetStatus(), "down"), 1);
  for (const auto& [name, image] : foreign_log) EXPECT_TRUE(GetNode(1).disk.OpenFile(name).ok());
}

TEST_F(DataDirectoryTest, Version1LogWithoutACheckpointIsNotUsed) {
  // Each name loses its cluster id. The records have the same format in both versions.
  SimulatedFileSystem::Snapshot files;
  for (const auto& [name, image] : MakeForeignLog()) {
    files.emplace("log-v1-updates-" + name.substr(name.size() - 16), image);
  }
  StartTwoNodes();
  RestartNodeOne(files);
  EXPECT_THAT(*GetNode(1).disk.ListFiles(),
              testing::Not(testing::Contains(testing::StartsWith("log-"))));
  for (uint64_t index = 0; index < 10; ++index) SubmitUntilSaved(MakeInserts(index, index + 1));
  ReadEveryCopy();
}

}  // namespace
}  // namespace buftree
