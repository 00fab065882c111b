// A salvaged copy replaces every other copy of its keys, and serves no reader whose versions it
// lacks.

#include <chrono>
#include <optional>
#include <string>
#include <utility>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;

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

// Node 2 starts once on an empty directory. Its real one returns after node 1 has salvaged.
TEST_F(SalvageTest, FormerDirectoryDoesNotReplaceASalvagedCopy) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = shape.coordinator.replication_factor = 3;
  shape.coordinator.min_move_bytes = kGiB;
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  WaitForRepair();
  RunFor(seconds(10));
  const auto outdated_directory = GetNode(1).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(30));

  cluster_->network().Partition({GetNode(0).address}, {GetNode(2).address});
  cluster_->KillProcess(GetNode(2));
  const auto former_directory = GetNode(2).disk.TakeSnapshot();
  GetNode(2).disk.RestoreSnapshot({});
  cluster_->network().SetConditions({.min_delay = milliseconds(50), .max_delay = milliseconds(50)});
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.RestoreSnapshot(outdated_directory);
  for (const uint32_t id : {1, 2}) cluster_->StartProcess(GetNode(id));
  WaitForStatus(
      [](const Json& status) { return GetNodeCounter(status, 1, "set_aside_bytes") > 0; });
  cluster_->KillProcess(GetNode(0));
  cluster_->network().SetConditions({});
  RunFor(seconds(30));
  ASSERT_GT(GetStatus()["unreachable_shard_count"], 0);

  for (const uint32_t id : {1, 2}) cluster_->KillProcess(GetNode(id));
  GetNode(1).salvages_set_aside_copies = true;
  cluster_->StartProcess(GetNode(1));
  RunFor(seconds(30));
  ASSERT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
  const auto salvaged_exports = std::exchange(history_.exports, {});

  GetNode(2).disk.RestoreSnapshot(former_directory);
  cluster_->StartProcess(GetNode(2));
  RunFor(seconds(60));
  cluster_->KillProcess(GetNode(1));
  RunFor(seconds(10));
  ASSERT_EQ(cluster_->RunTask(client_->ExportTable(salvaged_exports.begin()->first)), Status::OK());
  EXPECT_TRUE(history_.exports.begin()->second.records == salvaged_exports.begin()->second.records);
  // The salvaged copy lacks the second batch, which the history check would report.
  history_.exports.clear();
}

TEST_F(SalvageTest, StatusNamesTheFirstMissingBatchOfAnEmptyCopy) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 2;
  StartCluster(shape);
  RunFor(seconds(30));
  const auto outdated_directory = GetNode(1).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeInserts(0, 10 * kKeyCount)));
  RunFor(seconds(30));
  cluster_->network().SetConditions({.min_delay = milliseconds(50), .max_delay = milliseconds(50)});
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.RestoreSnapshot(outdated_directory);
  cluster_->StartProcess(GetNode(1));
  WaitForStatus([](const Json& status) { return status["backfilling_shard_count"] > 0; });
  cluster_->KillProcess(GetNode(0));
  cluster_->network().SetConditions({});
  RunFor(seconds(30));
  ASSERT_GT(GetStatus()["unreachable_shard_count"], 0);
  EXPECT_EQ(GetNodeCounter(GetStatus(), 1, "first_missing_sequence"), 1);

  cluster_->StartProcess(GetNode(0));
  WaitForRepair();
  RunFor(seconds(5));
  EXPECT_EQ(GetNodeCounter(GetStatus(), 1, "first_missing_sequence"), 0);
}

// Node 1 salvages its copy after node 0, the only other node, is lost.
class SalvagedHistoryTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 2;
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    WaitForRepair();
  }

  uint64_t CreateSnapshot(const std::string& name) {
    const auto create_snapshot = [name](Gateway& gateway) {
      return gateway.CreateSnapshot(SimulatedClient::kTableName, name, std::nullopt, std::nullopt);
    };
    return cluster_
        ->RunTask(cluster_->CallGateway<uint64_t>(cluster_->PickProcess(Role::kGateway),
                                                  create_snapshot, seconds(30)))
        .ValueOrDie();
  }

  // The nodes then freeze the earlier pins, and merge past them.
  void OverwriteRecords() {
    for (int count = 0; count < 3; ++count) {
      ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
      RunFor(seconds(60));
    }
  }

  Status ExportTable(std::optional<uint64_t> sequence = std::nullopt) {
    return cluster_->RunTask(client_->ExportTable(sequence));
  }

  void SlowDownCopies() {
    cluster_->network().SetConditions(
        {.min_delay = milliseconds(50), .max_delay = milliseconds(50)});
  }

  void SalvageDamagedCopy() {
    SlowDownCopies();
    cluster_->KillProcess(GetNode(1));
    GetNode(1).disk.FailReads("tree-data");
    cluster_->StartProcess(GetNode(1));
    WaitForStatus([](const Json& status) { return status["backfilling_shard_count"] > 0; });
    cluster_->network().Partition({GetNode(0).address}, {GetNode(1).address});
    GetNode(1).disk.ClearReadFaults();
    SalvageCopy();
  }

  void SalvageCopy(uint32_t id = 1) {
    WaitForStatus(
        [id](const Json& status) { return GetNodeCounter(status, id, "set_aside_bytes") > 0; });
    cluster_->KillProcess(GetNode(1 - id));
    cluster_->network().SetConditions({});
    RunFor(seconds(30));
    ASSERT_GT(GetStatus()["unreachable_shard_count"], 0);
    cluster_->KillProcess(GetNode(id));
    GetNode(id).disk.LosePower();
    GetNode(id).salvages_set_aside_copies = true;
    cluster_->StartProcess(GetNode(id));
    RunFor(seconds(60));
    ASSERT_EQ(GetStatus()["unreachable_shard_count"], 0);
  }

  // The client records the error of its subscription as a violation.
  void ExpectLostResult() {
    cluster_->RunTask(client_->FetchResults());
    EXPECT_THAT(history_.violations, testing::ElementsAre(HasSubstr("a salvage has lost")));
    history_.violations.clear();
  }
};

TEST_F(SalvagedHistoryTest, DamagedCopyFailsOnlyThePinsThatMergesHavePassed) {
  const uint64_t frozen_sequence = CreateSnapshot("frozen");
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, kKeyCount)));
  OverwriteRecords();
  const uint64_t recent_sequence = CreateSnapshot("recent");
  ASSERT_TRUE(Submit(MakeInserts(0, 10)));
  RunFor(seconds(10));
  ASSERT_NO_FATAL_FAILURE(SalvageDamagedCopy());

  EXPECT_THAT(ExportTable(frozen_sequence).message(), HasSubstr("snapshot 'frozen' of table"));
  EXPECT_EQ(ExportTable(recent_sequence), Status::OK());
  EXPECT_EQ(ExportTable(), Status::OK());
  ExpectLostResult();
}

// An export of changes reads the pin of the snapshot itself.
TEST_F(SalvagedHistoryTest, ChangesSinceALostSnapshotFail) {
  CreateSnapshot("frozen");
  OverwriteRecords();
  ASSERT_NO_FATAL_FAILURE(SalvageDamagedCopy());
  Process& process = cluster_->PickProcess(Role::kGateway);
  const auto get_table = [](Gateway& gateway) {
    return gateway.GetTable(SimulatedClient::kTableName);
  };
  const TableInfo table =
      cluster_->RunTask(cluster_->CallGateway<TableInfo>(process, get_table, seconds(30)))
          .ValueOrDie();
  const auto read_snapshot = [table](Gateway& gateway) {
    return gateway.ReadExport(table.snapshots.at("frozen").export_id, GetTableRange(table.id));
  };
  const Status status =
      cluster_->RunTask(cluster_->CallGateway<ExportChunk>(process, read_snapshot, seconds(60)))
          .status();
  EXPECT_TRUE(status.IsInvalid());
  EXPECT_THAT(status.message(), HasSubstr("snapshot 'frozen' of table"));
}

TEST_F(SalvagedHistoryTest, DamagedCopyAnswersARecentBatch) {
  OverwriteRecords();
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, kKeyCount)));
  ASSERT_TRUE(Submit(MakeInserts(0, 10)));
  RunFor(seconds(10));
  ASSERT_NO_FATAL_FAILURE(SalvageDamagedCopy());
  FetchResults();
}

TEST_F(SalvagedHistoryTest, OutdatedCopyFailsEveryEarlierPin) {
  RunFor(seconds(10));
  const auto outdated_directory = GetNode(1).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, kKeyCount)));
  const uint64_t sequence = CreateSnapshot("latest");
  RunFor(seconds(30));
  SlowDownCopies();
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.RestoreSnapshot(outdated_directory);
  cluster_->StartProcess(GetNode(1));
  ASSERT_NO_FATAL_FAILURE(SalvageCopy());

  EXPECT_THAT(ExportTable(sequence).message(), HasSubstr("snapshot 'latest' of table"));
  ExpectLostResult();
  ASSERT_EQ(ExportTable(), Status::OK());
  EXPECT_EQ(history_.exports.begin()->second.records.size(), kKeyCount);
  // The salvaged copy lacks the second batch, which the history check would report.
  history_.exports.clear();
}

TEST_F(SalvagedHistoryTest, OutdatedCopyEndsTheLatestSequenceNumber) {
  RunFor(seconds(10));
  const auto outdated_directory = GetNode(1).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  const uint64_t sequence = client_->last_sequence();
  RunFor(seconds(30));
  SlowDownCopies();
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.RestoreSnapshot(outdated_directory);
  cluster_->StartProcess(GetNode(1));
  ASSERT_NO_FATAL_FAILURE(SalvageCopy());

  EXPECT_THAT(ExportTable(sequence).message(), HasSubstr("a salvaged copy lacks"));
  ASSERT_EQ(ExportTable(), Status::OK());
  EXPECT_GT(history_.exports.begin()->first, sequence);
  // The salvaged copy lacks the second batch, which the history check would report.
  history_.exports.clear();
}

// Node 0 returns, and sets aside the copy that the salvage of node 1 has discarded.
TEST_F(SalvagedHistoryTest, CopyThatASalvageHasDiscardedEndsTheLaterPins) {
  RunFor(seconds(10));
  const auto outdated_directory = GetNode(1).disk.TakeSnapshot();
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(30));
  SlowDownCopies();
  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.RestoreSnapshot(outdated_directory);
  cluster_->StartProcess(GetNode(1));
  ASSERT_NO_FATAL_FAILURE(SalvageCopy());
  const uint64_t sequence = CreateSnapshot("between");

  cluster_->network().Partition({GetNode(0).address}, {GetNode(1).address});
  cluster_->StartProcess(GetNode(0));
  ASSERT_NO_FATAL_FAILURE(SalvageCopy(/*id=*/0));

  EXPECT_THAT(ExportTable(sequence).message(), HasSubstr("snapshot 'between' of table"));
  ASSERT_EQ(ExportTable(), Status::OK());
  EXPECT_GT(history_.exports.begin()->first, sequence);
}

// Node 1 is refilled from node 0. Its outdated copy has the records that batch 2 has deleted.
class OutdatedSalvageTest : public ClusterFixture {
 protected:
  // Each shard then takes several responses to copy.
  static constexpr uint64_t kRecordCount = 10 * kKeyCount;

  void StartRefill(bool has_salvage_option = false) {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 2;
    shape.coordinator.min_move_bytes = kGiB;
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kRecordCount)));
    WaitForRepair();
    RunFor(seconds(10));
    const auto outdated_directory = GetNode(1).disk.TakeSnapshot();
    Batch deletes = MakeBatch(Operation::Type::kDelete, 0, kRecordCount);
    for (size_t index = 0; index < deletes.size(); index += 2) {
      deletes[index] = MakeInserts(index, index + 1).front();
    }
    ASSERT_TRUE(Submit(deletes));
    // The source then purges the tombstones.
    for (int count = 0; count < 3; ++count) {
      RunFor(seconds(60));
      std::erase_if(deletes, [](const Operation& operation) { return operation.value.empty(); });
      ASSERT_TRUE(Submit(deletes));
    }
    RunFor(seconds(60));
    cluster_->network().SetConditions(
        {.min_delay = milliseconds(50), .max_delay = milliseconds(50)});
    cluster_->KillProcess(GetNode(1));
    GetNode(1).disk.RestoreSnapshot(outdated_directory);
    GetNode(1).salvages_set_aside_copies = has_salvage_option;
    cluster_->StartProcess(GetNode(1));
    WaitForStatus([](const Json& status) {
      return GetNodeCounter(status, 1, "backfilled_bytes") > 100 * kKiB;
    });
  }

  void StopSource() {
    cluster_->KillProcess(GetNode(0));
    cluster_->network().SetConditions({});
    RunFor(seconds(30));
  }

  void RestartNode(bool has_salvage_option) {
    cluster_->KillProcess(GetNode(1));
    GetNode(1).disk.LosePower();
    GetNode(1).salvages_set_aside_copies = has_salvage_option;
    cluster_->StartProcess(GetNode(1));
    RunFor(seconds(60));
  }
};

TEST_F(OutdatedSalvageTest, KeysThatTheRefillHasCopiedStayExact) {
  ASSERT_NO_FATAL_FAILURE(StartRefill());
  StopSource();
  const uint64_t copied_bytes = GetNodeCounter(GetStatus(), 1, "backfilled_bytes");
  RestartNode(/*has_salvage_option=*/true);
  ASSERT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
  // Each copied record has less than 200 bytes, and a deleted neighbor.
  const uint64_t absent_count = kRecordCount - history_.exports.begin()->second.records.size();
  EXPECT_GE(absent_count, copied_bytes / 200);
  history_.exports.clear();
}

TEST_F(OutdatedSalvageTest, StatusNamesTheFirstMissingBatchUntilTheCopyIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(StartRefill());
  StopSource();
  EXPECT_EQ(GetNodeCounter(GetStatus(), 1, "first_missing_sequence"), 2);
  RestartNode(/*has_salvage_option=*/false);
  EXPECT_EQ(GetNodeCounter(GetStatus(), 1, "first_missing_sequence"), 2);
  cluster_->StartProcess(GetNode(0));
  WaitForRepair();
  RunFor(seconds(5));
  EXPECT_EQ(GetNodeCounter(GetStatus(), 1, "first_missing_sequence"), 0);
}

TEST_F(OutdatedSalvageTest, OptionThatWasNeverRemovedDiscardsNoCopy) {
  ASSERT_NO_FATAL_FAILURE(StartRefill(/*has_salvage_option=*/true));
  StopSource();
  RestartNode(/*has_salvage_option=*/true);
  cluster_->StartProcess(GetNode(0));
  ReadEveryCopy();
}

TEST_F(OutdatedSalvageTest, OptionActsAgainAfterAStartWithoutIt) {
  ASSERT_NO_FATAL_FAILURE(StartRefill(/*has_salvage_option=*/true));
  StopSource();
  RestartNode(/*has_salvage_option=*/false);
  ASSERT_GT(GetStatus()["unreachable_shard_count"], 0);
  RestartNode(/*has_salvage_option=*/true);
  EXPECT_EQ(GetStatus()["unreachable_shard_count"], 0);
}

}  // namespace
}  // namespace buftree
