// No node erases what may be the last copy of some keys or of a log segment.

#include <chrono>
#include <set>
#include <string>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;
using testing::Contains;
using testing::Not;

// Two nodes, so that each has a copy of every key and every segment.
class LastCopyTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 2;
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    WaitForRepair();
  }

  // Returns the directory that `directory` replaces.
  SimulatedFileSystem::Snapshot RestartOn(uint32_t id,
                                          const SimulatedFileSystem::Snapshot& directory) {
    cluster_->KillProcess(GetNode(id));
    SimulatedFileSystem::Snapshot previous = GetNode(id).disk.TakeSnapshot();
    GetNode(id).disk.RestoreSnapshot(directory);
    cluster_->StartProcess(GetNode(id));
    return previous;
  }

  void WaitForState(uint32_t id, const std::string& state) {
    WaitForStatus([&](const Json& status) { return status["processes"][id]["state"] == state; });
  }

  // Node 1 is then admitted on an empty directory, and can copy nothing.
  void SeparateNodes() {
    cluster_->network().Partition({GetNode(0).address}, {GetNode(1).address});
  }

  void ExpectExportFromNodeOne() {
    RunFor(seconds(20));
    ASSERT_EQ(GetStatus()["unreachable_shard_count"], 0);
    EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
  }

  // `directory` is the last copy, and returns to node 1 after one more empty directory.
  void ExpectReturnOfDirectory(const SimulatedFileSystem::Snapshot& directory) {
    RestartOn(1, {});
    RunFor(seconds(30));
    RestartOn(1, directory);
    ExpectExportFromNodeOne();

    RestartOn(0, {});
    SubmitMixedBatches(5);
    ReadEveryCopy();
  }

  void StartExport() {
    const auto export_table = [](SimulatedClient& client) -> Task<> {
      std::ignore = co_await client.ExportTable();
    };
    cluster_->Spawn(export_table(*client_));
  }

  // The source answers, but takes long for the copy.
  void SlowDownCopies() {
    cluster_->network().SetConditions(
        {.min_delay = std::chrono::milliseconds(50), .max_delay = std::chrono::milliseconds(50)});
  }

  // Returns a directory of node 1 that lacks only rounds which change no record.
  SimulatedFileSystem::Snapshot MakeOutdatedDirectory() {
    RunFor(seconds(10));
    SimulatedFileSystem::Snapshot directory = GetNode(1).disk.TakeSnapshot();
    EXPECT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, kKeyCount, kKeyCount + 1)));
    WaitForStatus(
        [](const Json& status) { return status["durable_round"] == status["planned_round"]; });
    return directory;
  }

  void LoseNodeZeroDuringTheRefill() {
    WaitForStatus([](const Json& status) { return GetSetAsideBytes(status) > 0; });
    cluster_->KillProcess(GetNode(0));
    RunFor(seconds(30));
    ASSERT_GT(GetStatus()["unreachable_shard_count"], 0);
    ASSERT_GT(GetSetAsideBytes(GetStatus()), 0);
  }

  void RestartNodeOne(bool salvages) {
    cluster_->KillProcess(GetNode(1));
    GetNode(1).disk.LosePower();
    GetNode(1).salvages_set_aside_copies = salvages;
    cluster_->StartProcess(GetNode(1));
  }

  static uint64_t GetSetAsideBytes(const Json& status) {
    return GetNodeCounter(status, 1, "set_aside_bytes");
  }

  uint64_t GetFileSize(const std::string& name) {
    const auto file = GetNode(1).disk.OpenFile(name);
    return file.ok() ? *(*file)->GetSize() : 0;
  }
};

TEST_F(LastCopyTest, EmptyDirectoryIsNotAdmittedWhileTheOtherCopyIsDown) {
  cluster_->KillProcess(GetNode(0));
  WaitForState(0, "down");
  const auto directory = RestartOn(1, {});
  RunFor(seconds(30));
  EXPECT_EQ(CountNodes(GetStatus(), "down"), 2);
  RestartOn(1, directory);
  ExpectExportFromNodeOne();
}

TEST_F(LastCopyTest, DirectoryReturnsAfterAnAdmissionThatPrecededTheDetectionOfTheLoss) {
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, kKeyCount / 2)));
  cluster_->KillProcess(GetNode(1));
  WaitForState(1, "down");
  cluster_->KillProcess(GetNode(0));
  const auto directory = RestartOn(1, {});
  RunFor(seconds(30));
  ASSERT_EQ(GetStatus()["processes"][1]["state"], "up");
  ExpectReturnOfDirectory(directory);
}

// The empty directory waits for the detection of node 1's exit. Node 0 is lost before, during and
// after that wait.
TEST_F(LastCopyTest, DirectoryReturnsAfterARestartThatPrecededBothDetections) {
  std::set<std::string> states;
  for (const int delay_milliseconds : {0, 100, 300, 1000, 2000, 3000, 4000}) {
    SCOPED_TRACE(delay_milliseconds);
    SetUp();
    ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, kKeyCount / 2)));
    const auto directory = RestartOn(1, {});
    RunFor(std::chrono::milliseconds(delay_milliseconds));
    cluster_->KillProcess(GetNode(0));
    RunFor(seconds(30));
    states.insert(GetStatus()["processes"][1]["state"].get<std::string>());
    ExpectReturnOfDirectory(directory);
    CheckRecordedHistory();
  }
  EXPECT_THAT(states, Contains("up"));
}

TEST_F(LastCopyTest, DirectoryReturnsAfterTheOtherCopyIsLostDuringTheRefill) {
  SeparateNodes();
  const auto directory = RestartOn(1, {});
  RunFor(seconds(60));
  ASSERT_GT(GetStatus()["backfilling_shard_count"], 0);
  cluster_->KillProcess(GetNode(0));
  RestartOn(1, directory);
  ExpectExportFromNodeOne();
}

TEST_F(LastCopyTest, ReturnedDirectoryReplaysTheBatchesThatItMissedAcrossRestarts) {
  SeparateNodes();
  const auto directory = RestartOn(1, {});
  RunFor(seconds(5));
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, kKeyCount / 2)));
  ASSERT_TRUE(Submit(MakeInserts(kKeyCount / 4, kKeyCount / 3)));
  const auto interim_directory = RestartOn(1, directory);
  RunFor(seconds(5));
  EXPECT_EQ(GetStatus()["backfilling_shard_count"], 0);
  cluster_->KillProcess(GetNode(1));
  cluster_->network().Heal();
  cluster_->StartProcess(GetNode(1));
  ReadEveryCopy();
  EXPECT_EQ(GetNodeCounter(WaitForRepair(), 1, "backfilled_bytes"), 0);

  // Its checkpoint is of a later incarnation than the required one, but it has no keys.
  RestartOn(1, interim_directory);
  ReadEveryCopy();
}

TEST_F(LastCopyTest, OutdatedDirectoryIsKeptUntilAnotherCopyAnswers) {
  const auto old_directory = GetNode(1).disk.TakeSnapshot();
  const uint64_t tree_bytes = GetNodeCounter(GetStatus(), 1, "tree_disk_bytes");
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, 10)));
  WaitForRepair();
  cluster_->KillProcess(GetNode(0));
  RestartOn(1, old_directory);
  RunFor(seconds(30));
  EXPECT_EQ(CountNodes(GetStatus(), "down"), 2);
  EXPECT_GT(GetNode(1).disk.GetUsedBytes(), tree_bytes / 2);
  cluster_->StartProcess(GetNode(0));
  ReadEveryCopy();
}

// The parameter is whether the node's exit is detected before its restart.
class DamagedTreeTest : public LastCopyTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, DamagedTreeTest, testing::Bool());

TEST_P(DamagedTreeTest, IsKeptUntilItsReplacementIsComplete) {
  const uint64_t data_bytes = GetFileSize("tree-data");
  SlowDownCopies();
  for (int count = 0; count < 2; ++count) {
    cluster_->KillProcess(GetNode(1));
    GetNode(1).disk.FlipBit("tree-manifest", 0);
    if (GetParam()) WaitForState(1, "down");
    cluster_->StartProcess(GetNode(1));
    WaitForState(1, "down");
    EXPECT_EQ(GetFileSize("damaged-tree-data"), data_bytes);
    RunFor(seconds(3));
    ASSERT_GT(GetStatus()["backfilling_shard_count"], 0);
    EXPECT_EQ(GetFileSize("damaged-tree-data"), data_bytes);
  }
  WaitForRepair();
  RunFor(seconds(3));
  EXPECT_THAT(*GetNode(1).disk.ListFiles(), Not(Contains(testing::StartsWith("damaged-"))));
  ReadEveryCopy();
}

TEST_F(LastCopyTest, DamagedTreeIsKeptOnADiskThatCannotHoldItsReplacement) {
  const uint64_t data_bytes = GetFileSize("tree-data");
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.FlipBit("tree-manifest", 0);
  const uint64_t used_bytes = GetNode(1).disk.GetUsedBytes();
  GetNode(1).disk.SetCapacity(used_bytes + 200 * kKiB);
  cluster_->StartProcess(GetNode(1));
  RunFor(seconds(60));
  EXPECT_EQ(GetFileSize("damaged-tree-data"), data_bytes);
  EXPECT_EQ(GetNodeCounter(GetStatus(), 1, "has_damaged_tree"), 1);
  GetNode(1).disk.SetCapacity(100 * used_bytes);
  ReadEveryCopy();
  EXPECT_EQ(GetFileSize("damaged-tree-data"), 0);
}

TEST_F(LastCopyTest, OutdatedTreeIsSalvagedAfterTheSourceIsLostDuringTheRefill) {
  RestartOn(1, MakeOutdatedDirectory());
  SlowDownCopies();
  ASSERT_NO_FATAL_FAILURE(LoseNodeZeroDuringTheRefill());
  RestartNodeOne(/*salvages=*/false);
  RunFor(seconds(30));
  ASSERT_GT(GetStatus()["unreachable_shard_count"], 0);

  RestartNodeOne(/*salvages=*/true);
  ExpectExportFromNodeOne();
  EXPECT_EQ(GetSetAsideBytes(GetStatus()), 0);
  GetNode(1).salvages_set_aside_copies = false;
  cluster_->StartProcess(GetNode(0));
  SubmitMixedBatches(5);
  ReadEveryCopy();
  EXPECT_GT(GetNodeCounter(WaitForRepair(), 0, "stored_bytes"), 0);
}

// The old copy has records that the source has deleted. Wherever the salvage is interrupted, both
// replicas end with the same records: those of the source, or more.
TEST_F(LastCopyTest, ReplicasAgreeAfterAnInterruptedSalvage) {
  RunFor(seconds(10));
  const auto directory = GetNode(1).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, kKeyCount / 2)));
  ASSERT_TRUE(Submit(MakeInserts(kKeyCount / 2, kKeyCount)));
  RunFor(seconds(30));
  SlowDownCopies();
  for (const int delay_milliseconds : {600, 900, 1200, 1500, 2000, 3000}) {
    RestartOn(1, directory);
    ASSERT_NO_FATAL_FAILURE(LoseNodeZeroDuringTheRefill());
    RestartNodeOne(/*salvages=*/true);
    RunFor(std::chrono::milliseconds(delay_milliseconds));
    RestartNodeOne(/*salvages=*/false);
    cluster_->StartProcess(GetNode(0));
    WaitForRepair();
    ReadEveryCopy();
    ASSERT_EQ(history_.exports.size(), 2);
    EXPECT_TRUE(history_.exports.begin()->second.records ==
                history_.exports.rbegin()->second.records);
    EXPECT_GE(history_.exports.begin()->second.records.size(), kKeyCount / 2);
    history_.exports.clear();
    WaitForRepair();
  }
}

TEST_F(LastCopyTest, RefillContinuesIfItsSourceReturns) {
  const auto directory = MakeOutdatedDirectory();
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, kKeyCount / 2)));
  RunFor(seconds(30));
  RestartOn(1, directory);
  SlowDownCopies();
  ASSERT_NO_FATAL_FAILURE(LoseNodeZeroDuringTheRefill());
  cluster_->StartProcess(GetNode(0));
  ReadEveryCopy();
  EXPECT_EQ(GetSetAsideBytes(WaitForRepair()), 0);
}

TEST_F(LastCopyTest, DamagedRangeIsSalvagedAfterTheSourceIsLostDuringTheRepair) {
  RunFor(seconds(10));
  SlowDownCopies();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount / 2)));
  GetNode(1).disk.FailReads("tree-data");
  StartExport();
  WaitForStatus([](const Json& status) { return status["backfilling_shard_count"] > 0; });
  SeparateNodes();
  GetNode(1).disk.ClearReadFaults();
  ASSERT_NO_FATAL_FAILURE(LoseNodeZeroDuringTheRefill());
  RestartNodeOne(/*salvages=*/true);
  ExpectExportFromNodeOne();
}

// Node 1 has set a copy with all records aside, and has no space for its refill.
class SuspendedRefillTest : public LastCopyTest {
 protected:
  void SetUp() override {
    LastCopyTest::SetUp();
    const auto directory = MakeOutdatedDirectory();
    cluster_->KillProcess(GetNode(1));
    SimulatedFileSystem& disk = GetNode(1).disk;
    disk.RestoreSnapshot(directory);
    // The reserve is then 4 MiB, of which 3 MiB are free.
    ASSERT_EQ((*disk.CreateFile("filler"))->Allocate(40 * kMiB), Status::OK());
    disk.SetCapacity(disk.GetUsedBytes() + 3 * kMiB);
    cluster_->StartProcess(GetNode(1));
    WaitForSuspension(true);
    ASSERT_GT(GetSetAsideBytes(GetStatus()), 0);
    ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 0, kKeyCount / 2)));
    // Further batches let the horizon pass those tombstones.
    for (int count = 0; count < 6; ++count, RunFor(seconds(10))) {
      ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, kKeyCount, kKeyCount + 1)));
    }
  }

  void WaitForSuspension(bool is_suspended) {
    WaitForStatus([&](const Json& status) {
      return (GetNodeCounter(status, 1, "is_backfill_suspended") == 1) == is_suspended;
    });
    RunFor(seconds(5));
  }

  void ExpectCompleteSalvage() {
    ASSERT_NO_FATAL_FAILURE(LoseNodeZeroDuringTheRefill());
    RestartNodeOne(/*salvages=*/true);
    ExpectExportFromNodeOne();
  }
};

TEST_F(SuspendedRefillTest, SalvageHasTheUpdatesFromBeforeTheResumption) {
  SeparateNodes();
  GetNode(1).disk.SetCapacity(kGiB);
  WaitForSuspension(false);
  ExpectCompleteSalvage();
}

TEST_F(SuspendedRefillTest, SalvageHasTheUpdatesIfTheDiskStaysAtItsReserve) {
  SlowDownCopies();
  ExpectCompleteSalvage();
}

TEST_F(SuspendedRefillTest, RefillResumesWhenItsSourceReturns) {
  ASSERT_NO_FATAL_FAILURE(LoseNodeZeroDuringTheRefill());
  GetNode(1).disk.SetCapacity(kGiB);
  WaitForSuspension(false);
  cluster_->StartProcess(GetNode(0));
  ReadEveryCopy();
  EXPECT_EQ(GetSetAsideBytes(WaitForRepair()), 0);
}

TEST_F(LastCopyTest, TreeWithAnUnreadableManifestIsUsedAgainOnceItIsReadable) {
  cluster_->KillProcess(GetNode(0));
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.FailReads("tree-manifest");
  cluster_->StartProcess(GetNode(1));
  RunFor(seconds(30));
  EXPECT_TRUE(GetNode(1).IsRunning());
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.ClearReadFaults();
  cluster_->StartProcess(GetNode(1));
  ExpectExportFromNodeOne();
}

TEST_F(LastCopyTest, DamagedRangeIsServedOnceItIsReadableAgain) {
  RunFor(seconds(10));
  cluster_->KillProcess(GetNode(0));
  GetNode(1).disk.FailReads("tree-data");
  StartExport();
  WaitForStatus([](const Json& status) { return status["damaged_shard_count"] > 0; });
  GetNode(1).disk.ClearReadFaults();
  RunFor(seconds(60));
  EXPECT_EQ(GetStatus()["damaged_shard_count"], 0);
  ExpectExportFromNodeOne();
}

TEST_F(LastCopyTest, DamagedRangeIsKeptIfTheOtherCopyHasJustBeenLost) {
  cluster_->KillProcess(GetNode(0));
  GetNode(1).disk.FailReads("tree-data");
  // The export reads the blocks before the coordinator has noticed the loss.
  StartExport();
  RunFor(seconds(10));
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.ClearReadFaults();
  cluster_->StartProcess(GetNode(1));
  ExpectExportFromNodeOne();
}

}  // namespace
}  // namespace buftree
