// A client learns of a batch only once the control backup has it, and no single holder of that
// backup delays it. See journal/acknowledged-backup.md.

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include <gtest/gtest-spi.h>

#include "node/backup_files.h"
#include "simulation/cluster_fixture.h"
#include "simulation/control_proposer.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class AcknowledgedBackupTest : public ClusterFixture {
 protected:
  void StartClusterWithBatch(uint32_t node_count, uint32_t host_count) {
    ClusterShape shape = MakeShape();
    shape.node_count = node_count;
    shape.host_count = host_count;
    StartCluster(shape);
    SubmitUntilSaved(MakeInserts(0, 100));
    RunFor(seconds(10));
  }

  uint64_t LoseStoreAndRecover() {
    CutAllPower();
    cluster_->store().contents() = {};
    StartAllProcesses();
    return cluster_->RunTask(cluster_->RecoverControlLog(/*allows_missing_hosts=*/false))
        .ValueOrDie()
        .recovery()
        .complete_sequence();
  }

  template <typename T>
  Result<T> CallGateway(std::function<Task<Result<T>>(Gateway&)> call, Duration timeout) {
    return cluster_->RunTask(
        cluster_->CallGateway<T>(cluster_->PickProcess(Role::kGateway), std::move(call), timeout));
  }

  Status CreateTable(const std::string& name, const std::string& schema) {
    const auto create_table = [name, schema](Gateway& gateway) {
      return gateway.CreateTable(name, schema, std::nullopt);
    };
    return CallGateway<TableInfo>(create_table, kTimeout).status();
  }

  Status DropTable(Duration timeout, std::optional<uint64_t> revision = std::nullopt) {
    const auto drop_table = [revision](Gateway& gateway) {
      return AdaptStatus(gateway.DropTable(SimulatedClient::kTableName, revision));
    };
    return CallGateway<bool>(drop_table, timeout).status();
  }

  // A snapshot has a part, and takes a round trip, for every 8 tables.
  void StartClusterWithLargeState(int table_count) {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 3;
    shape.node_memory_bytes = shape.gateway_memory_bytes = 256 * kMiB;
    StartCluster(shape);
    for (int index = 0; index < table_count; ++index) {
      ASSERT_EQ(CreateTable("large" + std::to_string(index), std::string(60 * kKiB, 'x')),
                Status::OK());
    }
  }

  // A batch without operations has no segments, so only the backup can delay it.
  Duration MeasureLongestAcknowledgement(Duration duration) {
    Duration longest{};
    for (const Time end_time = cluster_->simulator().GetTime() + duration;
         cluster_->simulator().GetTime() < end_time;) {
      const Time start_time = cluster_->simulator().GetTime();
      EXPECT_TRUE(Submit({}));
      longest = std::max(longest, cluster_->simulator().GetTime() - start_time);
    }
    return longest;
  }

  // Returns once the log has `batch`, between whose upload and commit `inject_fault` is called. The
  // client keeps trying to learn the outcome.
  void CommitDuringFault(Batch batch, std::function<void()> inject_fault) {
    const uint64_t sequence = client_->last_sequence() + 1;
    client_->set_commit_delay(milliseconds(400));
    cluster_->simulator().Schedule(milliseconds(300), std::move(inject_fault));
    const auto submit = [](SimulatedClient& client, Batch submitted) -> Task<> {
      co_await client.SubmitBatches({std::move(submitted)});
    };
    cluster_->Spawn(submit(*client_, std::move(batch)));
    RunFor(seconds(1));
    ASSERT_EQ(GetStatus()["sequence"], sequence);
  }

  bool OpensSession(const std::string& name) {
    const auto open_session = [name](Gateway& gateway) {
      return gateway.OpenSession(name, /*owner=*/0);
    };
    return CallGateway<SessionInfo>(open_session, seconds(10)).ok();
  }

  void SetDisksHung(bool is_hung) {
    for (uint32_t id = 0; id < cluster_->shape().node_count; ++id)
      GetNode(id).disk.SetHung(is_hung);
  }
};

TEST_F(AcknowledgedBackupTest, RecoveryKeepsTheLastAcknowledgedBatch) {
  for (const int batch_count : {2, 3}) {
    StartClusterWithBatch(3, 3);
    for (int count = 0; count < batch_count; ++count) ASSERT_TRUE(Submit(MakeInserts(100, 200)));
    CutAllPower();
    // The recovery may lack one host.
    GetNode(batch_count - 1).disk.Wipe();
    EXPECT_EQ(LoseStoreAndRecover(), client_->last_sequence());
  }
}

TEST_F(AcknowledgedBackupTest, RecoveryWaitsForTheIntactBackupBesideADamagedOne) {
  for (const bool leaves_headers : {true, false}) {
    StartClusterWithBatch(2, 2);
    for (int count = 0; count < 5; ++count) ASSERT_TRUE(Submit(MakeInserts(100, 200)));
    CutAllPower();
    SimulatedFileSystem& disk = GetNode(0).disk;
    const BackupFiles::Backup backup = BackupFiles::Open(disk).ValueOrDie().stored();
    const std::string name = "control-backup-v1-" + std::to_string(backup.generation % 2);
    const uint64_t offset = backup.file_bytes - (3 * kIoAlignment);
    if (leaves_headers) {
      disk.FlipBit(name, offset);
    } else {
      ASSERT_EQ(disk.OpenFile(name).ValueOrDie()->PunchHole(offset, kMiB), Status::OK());
    }
    cluster_->store().contents() = {};
    StartAllProcesses();
    cluster_->KillProcess(GetNode(1));
    const auto recovery =
        cluster_->RunTask(cluster_->RecoverControlLog(/*allows_missing_hosts=*/false));
    ASSERT_THAT(recovery.status().message(), testing::HasSubstr("2 nodes on 2 hosts"));
    EXPECT_EQ(LoseStoreAndRecover(), client_->last_sequence());
  }
}

// Known issue; see journal/bugs/recovery-uses-damaged-backup.md.
TEST_F(AcknowledgedBackupTest, RecoveryLacksOneHostAfterAPowerLossDuringABackupWrite) {
  StartClusterWithBatch(3, 3);
  CutAllPower();
  // The last record was durable before its end marker.
  SimulatedFileSystem& disk = GetNode(0).disk;
  const BackupFiles::Backup backup = BackupFiles::Open(disk).ValueOrDie().stored();
  const auto file = disk.OpenFile("control-backup-v1-" + std::to_string(backup.generation % 2));
  ASSERT_EQ(file.ValueOrDie()->PunchHole(backup.file_bytes, kIoAlignment), Status::OK());
  GetNode(1).disk.Wipe();
  cluster_->store().contents() = {};
  StartAllProcesses();
  const auto recovery =
      cluster_->RunTask(cluster_->RecoverControlLog(/*allows_missing_hosts=*/false));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(recovery.status(), Status::OK()), "2 nodes on 2 hosts");
}

// Of two commit delays, at least one ends between two periodic backups.
TEST_F(AcknowledgedBackupTest, LogFromBetweenUploadAndCommitHaltsAfterAnImmediatePowerLoss) {
  for (const Duration commit_delay : {milliseconds(100), milliseconds(400)}) {
    StartClusterWithBatch(3, 4);
    ASSERT_TRUE(Submit(MakeInserts(0, 100)));
    SimulatedControlStore::Contents old_contents;
    cluster_->simulator().Schedule(commit_delay,
                                   [&] { old_contents = cluster_->store().contents(); });
    client_->set_commit_delay(commit_delay);
    ASSERT_TRUE(Submit(MakeInserts(100, 200)));
    CutAllPower();
    cluster_->store().contents() = old_contents;
    StartAllProcesses();
    RunFor(seconds(20));
    EXPECT_EQ(GetStatus()["is_halted"], true);
  }
}

TEST_F(AcknowledgedBackupTest, RecoveryKeepsTheLastAcknowledgedDrop) {
  StartClusterWithBatch(3, 3);
  ASSERT_EQ(cluster_->RunTask(client_->DropTable()), Status::OK());
  LoseStoreAndRecover();
  EXPECT_THAT(GetStatus()["tables"], testing::IsEmpty());
}

TEST_F(AcknowledgedBackupTest, RepeatedDropWaitsForTheBackup) {
  for (const bool has_takeover : {false, true}) {
    StartClusterWithBatch(3, 3);
    const uint64_t revision = CallGateway<uint64_t>(&Gateway::GetRevision, kTimeout).ValueOrDie();
    // The nodes still fence a term, but take no backup.
    for (const uint32_t id : {0, 1}) cluster_->network().CloseInboundPort(GetNode(id).address);
    ASSERT_FALSE(DropTable(milliseconds(200)).ok());
    if (has_takeover) cluster_->KillProcess(GetActiveCoordinator());
    EXPECT_FALSE(DropTable(milliseconds(1500), revision).IsInvalid());
    const auto get_table = [](Gateway& gateway) {
      return gateway.GetTable(SimulatedClient::kTableName);
    };
    EXPECT_FALSE(CallGateway<TableInfo>(get_table, milliseconds(500)).status().IsInvalid());
    cluster_->network().Heal();
    EXPECT_TRUE(DropTable(kTimeout).IsInvalid());
    LoseStoreAndRecover();
    EXPECT_THAT(GetStatus()["tables"], testing::IsEmpty());
  }
}

TEST_F(AcknowledgedBackupTest, TablesAreCreatedExportedAndDroppedWhileNoDiskTakesTheBackup) {
  StartClusterWithLargeState(/*table_count=*/0);
  ASSERT_TRUE(Submit(MakeInserts(0, 100)));
  RunFor(seconds(10));
  for (const uint32_t id : {0, 1, 2}) GetNode(id).disk.SetCapacity(0);
  // These outgrow the allocated files.
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(CreateTable("large" + std::to_string(index), std::string(60 * kKiB, 'x')),
              Status::OK());
  }
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
  EXPECT_EQ(DropTable(seconds(1)), Status::OK());
}

TEST_F(AcknowledgedBackupTest, TableIsDroppedWhileNoNodeIsUp) {
  StartClusterWithBatch(2, 2);
  for (const uint32_t host : {0, 1}) KillNodes(host);
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 2; });
  EXPECT_EQ(DropTable(seconds(1)), Status::OK());
}

TEST_F(AcknowledgedBackupTest, NoRequestRevealsABatchBeforeTheBackupHasIt) {
  StartClusterWithBatch(3, 3);
  ControlProposer observer(*cluster_);
  const uint64_t sequence = client_->last_sequence() + 1;
  // The disks hang between the upload and the commit.
  client_->set_commit_delay(milliseconds(400));
  cluster_->simulator().Schedule(milliseconds(300), [this] { SetDisksHung(true); });
  const auto submit = [](SimulatedClient& client) -> Task<> {
    co_await client.SubmitBatches({MakeBatch(Operation::Type::kLookup, 0, 10)});
  };
  cluster_->Spawn(submit(*client_));
  RunFor(seconds(1));
  ASSERT_EQ(observer.state().cluster.last_sequence(), sequence);

  const Duration timeout = milliseconds(500);
  const auto begin_export = [](Gateway& gateway) {
    return gateway.BeginExport(SimulatedClient::kTableName, std::nullopt, {}, /*owner=*/0);
  };
  EXPECT_FALSE(CallGateway<ExportInfo>(begin_export, timeout).ok());
  const auto open_session = [](Gateway& gateway) {
    return gateway.OpenSession("other", /*owner=*/0);
  };
  EXPECT_FALSE(CallGateway<SessionInfo>(open_session, timeout).ok());
  const auto get_table = [sequence](Gateway& gateway) { return gateway.GetResultTable(sequence); };
  EXPECT_FALSE(CallGateway<TableInfo>(get_table, timeout).ok());
  EXPECT_FALSE(history_.batches.contains(sequence));

  SetDisksHung(false);
  RunFor(seconds(1));
  EXPECT_TRUE(history_.batches.contains(sequence));
  FetchResults();
}

TEST_F(AcknowledgedBackupTest, LargeSnapshotsDelayNoAcknowledgement) {
  StartClusterWithLargeState(/*table_count=*/50);
  // The backup is written anew when it is 10 minutes old.
  RunFor(seconds(590));
  cluster_->network().SetConditions({.min_delay = milliseconds(20), .max_delay = milliseconds(20)});
  EXPECT_LT(MeasureLongestAcknowledgement(seconds(15)), milliseconds(300));
  cluster_->network().SetConditions({});
  EXPECT_EQ(LoseStoreAndRecover(), client_->last_sequence());
}

TEST_F(AcknowledgedBackupTest, TakeoverWaitsForNoSnapshot) {
  StartClusterWithLargeState(/*table_count=*/50);
  ASSERT_TRUE(Submit({}));
  RunFor(seconds(5));
  cluster_->network().SetConditions({.min_delay = milliseconds(20), .max_delay = milliseconds(20)});
  cluster_->KillProcess(GetActiveCoordinator());
  std::optional<Time> commit_time;
  cluster_->store().SetObserver([&](const std::string& serialized) {
    wire::ControlEntry entry;
    ASSERT_TRUE(entry.ParseFromString(serialized));
    for (const wire::Command& command : entry.commands()) {
      if (commit_time || !command.client_request().has_commit_batch()) continue;
      commit_time = cluster_->simulator().GetTime();
    }
  });
  ASSERT_TRUE(Submit({}));
  cluster_->store().SetObserver([](const std::string&) {});
  // Two round trips and the reply take 100 ms. The further parts of the snapshot take 200 ms more.
  EXPECT_LT(cluster_->simulator().GetTime() - commit_time.value(), milliseconds(200));
  cluster_->network().SetConditions({});
  EXPECT_EQ(LoseStoreAndRecover(), client_->last_sequence());
}

// The nodes stay up, but the calls to two of the three holders fail for a second.
TEST_F(AcknowledgedBackupTest, FailedCallsDoNotLeaveTheBackupOnOneHost) {
  StartClusterWithBatch(3, 3);
  for (const uint32_t id : {0, 1}) cluster_->network().CloseInboundPort(GetNode(id).address);
  cluster_->simulator().Schedule(seconds(1), [this] { cluster_->network().Heal(); });
  ASSERT_TRUE(Submit({}));
  CutAllPower();
  GetNode(2).disk.Wipe();
  EXPECT_EQ(LoseStoreAndRecover(), client_->last_sequence());
}

TEST_F(AcknowledgedBackupTest, UpdatesAreAcknowledgedOnlyOnceTheSecondOfTwoHostsHasReturned) {
  StartClusterWithBatch(2, 2);
  const uint64_t sequence = client_->last_sequence() + 1;
  CommitDuringFault(MakeInserts(100, 200), [this] { KillNodes(1); });
  RunFor(seconds(60));
  EXPECT_FALSE(history_.batches.contains(sequence));
  EXPECT_TRUE(OpensSession("other"));

  cluster_->StartProcess(GetNode(1));
  RunFor(seconds(30));
  ASSERT_TRUE(history_.batches.contains(sequence));
  CutAllPower();
  GetNode(0).disk.Wipe();
  EXPECT_EQ(LoseStoreAndRecover(), sequence);
}

TEST_F(AcknowledgedBackupTest, RecoveryKeepsARepairThatStatusHasShownAsFinished) {
  StartClusterWithBatch(2, 2);
  KillNodes(1);
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 1; });
  GetNode(1).disk.Wipe();
  cluster_->StartProcess(GetNode(1));
  WaitForStatus(IsFullyReplicated);
  CutAllPower();
  GetNode(0).disk.Wipe();
  LoseStoreAndRecover();
  RunFor(seconds(30));
  const Json status = GetStatus();
  EXPECT_EQ(status["unreachable_shard_count"], 0);
  EXPECT_TRUE(IsFullyReplicated(status));
}

TEST_F(AcknowledgedBackupTest, StatusShowsNoRepairAsFinishedWhileTheBackupLacksIt) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 2;
  shape.coordinator.node_timeout = seconds(60);
  StartCluster(shape);
  SubmitUntilSaved(MakeInserts(0, 100));
  RunFor(seconds(10));
  KillNodes(1);
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 1; });
  GetNode(1).disk.Wipe();
  ControlState state;
  for (const std::string& entry : log_entries_) ASSERT_TRUE(ApplyEntry(state, entry).ok());
  // The source is paused at the entry that completes the last copy.
  cluster_->store().SetObserver([&](const std::string& entry) {
    const bool was_incomplete = state.directory->HasIncompleteReplicas(1);
    ASSERT_TRUE(ApplyEntry(state, entry).ok());
    if (was_incomplete && !state.directory->HasIncompleteReplicas(1)) GetNode(0).runtime->Pause();
  });
  cluster_->StartProcess(GetNode(1));
  const Json status = WaitForStatus([](const Json& current) {
    return CountNodes(current, "up") == 2 && current["backfilling_shard_count"] == 0;
  });
  EXPECT_EQ(status["underreplicated_shard_count"], 1);
  cluster_->store().SetObserver([](const std::string&) {});
  GetNode(0).runtime->Resume();
  WaitForStatus(IsFullyReplicated);
}

TEST_F(AcknowledgedBackupTest, SessionWithAnUnreplicatedBatchNamesTheCauseInTime) {
  StartClusterWithBatch(2, 2);
  CommitDuringFault(MakeInserts(100, 200), [this] { KillNodes(1); });
  RunFor(seconds(10));
  const auto open_session = [](Gateway& gateway) {
    return gateway.OpenSession("session", /*owner=*/0);
  };
  const Status status = CallGateway<SessionInfo>(open_session, seconds(10)).status();
  EXPECT_TRUE(IsUnknownOutcome(status));
  EXPECT_THAT(status.message(), testing::HasSubstr("start the nodes that are down"));
}

// Two hosts of three fence a term.
TEST_F(AcknowledgedBackupTest, TakeoverWithTwoOfThreeCopiesConfirmsOnlyTheReplicatedUpdates) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = shape.coordinator.replication_factor = 3;
  StartCluster(shape);
  SubmitUntilSaved(MakeInserts(0, 100));
  RunFor(seconds(10));
  SimulatedClient other_client(*cluster_, history_, "other");
  ASSERT_EQ(cluster_->RunTask(other_client.SubmitBatches({MakeInserts(0, 100)})), 1);
  ASSERT_TRUE(Submit(MakeInserts(0, 100)));
  const uint64_t sequence = client_->last_sequence() + 1;
  const auto replace_coordinator = [this] {
    Process& active = GetActiveCoordinator();
    cluster_->KillProcess(active);
    RunFor(seconds(2));
    cluster_->StartProcess(active);
  };
  CommitDuringFault(MakeInserts(100, 200), [this] { KillNodes(2); });
  RunFor(seconds(10));
  replace_coordinator();
  RunFor(seconds(30));
  EXPECT_FALSE(history_.batches.contains(sequence));
  EXPECT_TRUE(OpensSession("other"));

  cluster_->StartProcess(GetNode(2));
  ASSERT_TRUE(cluster_->simulator().RunUntil([&] { return history_.batches.contains(sequence); },
                                             kTimeout));
  RunFor(seconds(1));
  KillNodes(2);
  replace_coordinator();
  EXPECT_TRUE(OpensSession("session"));
}

TEST_F(AcknowledgedBackupTest, QueriesAreAcknowledgedWhileOneOfTwoHostsFails) {
  StartClusterWithBatch(2, 2);
  const uint64_t sequence = client_->last_sequence() + 1;
  CommitDuringFault(MakeBatch(Operation::Type::kLookup, 0, 10), [this] { KillNodes(1); });
  RunFor(seconds(10));
  EXPECT_TRUE(history_.batches.contains(sequence));
  FetchResults();
}

// The hung disks keep the control backup of a session's attempt unwritten while the export begins.
TEST_F(AcknowledgedBackupTest, RecoveryAcceptsAnExportThatBeganDuringTheLastBackup) {
  StartClusterWithBatch(2, 2);
  SetDisksHung(true);
  Process& process = cluster_->PickProcess(Role::kGateway);
  const auto open_session = [](Gateway& gateway) {
    return gateway.OpenSession("other", /*owner=*/0);
  };
  ASSERT_EQ(cluster_->RunTask(cluster_->CallGateway<SessionInfo>(process, open_session, kTimeout))
                .status(),
            Status::OK());
  RunFor(milliseconds(1500));
  const auto begin_export = [](Gateway& gateway) {
    return gateway.BeginExport(SimulatedClient::kTableName, std::nullopt, {}, /*owner=*/0);
  };
  const ExportInfo info =
      cluster_->RunTask(cluster_->CallGateway<ExportInfo>(process, begin_export, kTimeout))
          .ValueOrDie();
  SetDisksHung(false);
  // Ends before the next backup, which would include the export.
  RunFor(milliseconds(2));
  ASSERT_EQ(LoseStoreAndRecover(), info.sequence);
  RunFor(seconds(20));
  // Ends the export's sequence number, with which the gateway could compare its snapshot.
  History later_history;
  SimulatedClient later_client(*cluster_, later_history, "later");
  WaitForRepair();
  ASSERT_EQ(cluster_->RunTask(later_client.SubmitBatches({MakeInserts(0, 10)})), 1);
  RunFor(seconds(30));
  const auto check_lineage = [&](Gateway& gateway) {
    return gateway.CheckLineage(SimulatedClient::kTableName, info.sequence, info.lineage,
                                /*owner=*/0);
  };
  const bool is_accepted =
      cluster_->RunTask(cluster_->CallGateway<bool>(process, check_lineage, kTimeout)).ValueOrDie();
  EXPECT_TRUE(is_accepted);
}

enum class HolderFault : uint8_t { kPause, kHungDisk, kFullDisk, kKill };

// The parameters are the number of hosts, which have two nodes each, and the fault.
class FaultyBackupHolderTest
    : public AcknowledgedBackupTest,
      public testing::WithParamInterface<std::tuple<uint32_t, HolderFault>> {};

TEST_P(FaultyBackupHolderTest, DelaysNoAcknowledgement) {
  const auto [host_count, fault] = GetParam();
  for (uint32_t id = 0; id < 2 * host_count; ++id) {
    StartClusterWithBatch(2 * host_count, host_count);
    Process& node = GetNode(id);
    if (fault == HolderFault::kPause) node.runtime->Pause();
    if (fault == HolderFault::kHungDisk) node.disk.SetHung(true);
    if (fault == HolderFault::kFullDisk) node.disk.SetQuota(0);
    if (fault == HolderFault::kKill) cluster_->KillProcess(node);
    EXPECT_LT(MeasureLongestAcknowledgement(seconds(7)), milliseconds(100)) << "node " << id;
  }
}

INSTANTIATE_TEST_SUITE_P(
    HostsAndFaults, FaultyBackupHolderTest,
    testing::Combine(testing::Values(2, 3),
                     testing::Values(HolderFault::kPause, HolderFault::kHungDisk,
                                     HolderFault::kFullDisk, HolderFault::kKill)));

}  // namespace
}  // namespace buftree
