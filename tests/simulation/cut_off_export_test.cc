// A gateway that is cut off from the coordinators exports the pinned records, or fails.

#include <chrono>
#include <string>
#include <vector>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

class CutOffExportTest : public PlacedTableFixture {
 protected:
  void SetUp() override {
    LoadTable(4);
    BeginExport();
    CutOffFromCoordinators({cluster_->GetProcess(Role::kGateway, 0).address});
  }

  void BeginExport() {
    const Result<ExportInfo> info = CallGateway<ExportInfo>(0, [](Gateway& gateway) {
      return gateway.BeginExport(SimulatedClient::kTableName, std::nullopt, {}, /*owner=*/0);
    });
    ASSERT_TRUE(info.ok()) << info.status();
    export_id_ = info->id;
  }

  std::vector<std::string> ListAddresses(Role role) {
    std::vector<std::string> addresses;
    for (const auto& process : cluster_->processes()) {
      if (process->role == role) addresses.push_back(process->address);
    }
    return addresses;
  }

  void CutOffFromCoordinators(const std::vector<std::string>& addresses) {
    cluster_->network().Partition(addresses, ListAddresses(Role::kCoordinator));
  }

  template <typename T, typename Call>
  Result<T> CallGateway(uint32_t id, Call call) {
    return cluster_->RunTask(
        cluster_->CallGateway<T>(cluster_->GetProcess(Role::kGateway, id), call, kTimeout));
  }

  // Returns Status::Cancelled if the export neither ends nor fails.
  Result<size_t> CountExportedRows(uint32_t gateway_id, KeyRange range = GetTableRange(1)) {
    const Time deadline = cluster_->simulator().GetTime() + std::chrono::seconds(30);
    size_t row_count = 0;
    while (!range.IsEmpty()) {
      if (cluster_->simulator().GetTime() > deadline) return Status::Cancelled("timed out");
      ARROW_ASSIGN_OR_RAISE(const ExportChunk chunk,
                            CallGateway<ExportChunk>(gateway_id, [&](Gateway& gateway) {
                              return gateway.ReadExport(export_id_, range);
                            }));
      for ([[maybe_unused]] const Entry entry : EntryRange(ViewBytes(chunk.packed))) ++row_count;
      range = chunk.remaining_range;
    }
    return row_count;
  }

  void ExpectOnlyTheOtherGatewayToExport() {
    const Result<size_t> row_count = CountExportedRows(0);
    EXPECT_TRUE(IsRefusal(row_count.status()))
        << row_count.status() << ", rows: " << row_count.ValueOr(0);
    EXPECT_EQ(CountExportedRows(1), kKeyCount);
  }

  void ExpectUnreachableBatch() {
    const Status status = CountExportedRows(0).status();
    EXPECT_TRUE(IsRefusal(status)) << status;
    EXPECT_TRUE(status.message().starts_with(
        "no replica of an exported range can be read: an earlier batch is unreachable"))
        << status;
  }

  uint64_t export_id_ = 0;
};

TEST_F(CutOffExportTest, SucceedsWhileNothingChanges) {
  RunFor(std::chrono::seconds(40));
  EXPECT_EQ(CountExportedRows(0), kKeyCount);
}

TEST_F(CutOffExportTest, FailsAfterAStripingAndUnstriping) {
  ChangeLayoutAndSettle(GetTableRange(1), 2, {0, 1, 2, 3});
  SubmitUntilSaved(MakeInserts(kKeyCount, kKeyCount + 100));
  ASSERT_EQ(proposer_->ChangeLayout(GetTableRange(1), 0, {0, 1}), Status::OK());
  RunFor(std::chrono::seconds(30));
  ExpectOnlyTheOtherGatewayToExport();
}

TEST_F(CutOffExportTest, FailsAfterItsRangeHasMoved) {
  MoveRange(GetTableRange(1), {2, 3});
  ExpectOnlyTheOtherGatewayToExport();
}

class ExportWithOneHostTest : public CutOffExportTest {
 protected:
  void SetUp() override { LoadTable(4); }
};

TEST_F(ExportWithOneHostTest, FailsWhileAStripingCannotSaveItsCopy) {
  // Keeps the copy from being saved until the hosts are down.
  cluster_->network().Partition(ListAddresses(Role::kGateway),
                                {GetNode(1).address, GetNode(2).address, GetNode(3).address});
  ASSERT_EQ(proposer_->ChangeLayout(GetTableRange(1), 2, {0, 1, 0, 2}), Status::OK());
  RunFor(std::chrono::seconds(1));
  cluster_->network().Heal();
  for (const uint32_t host : {1, 2, 3}) KillNodes(host);
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 3; });
  BeginExport();
  const Result<size_t> row_count = CountExportedRows(0);
  EXPECT_TRUE(IsRefusal(row_count.status()))
      << row_count.status() << ", rows: " << row_count.ValueOr(0);

  StartAllProcesses();
  WaitForRepair();
  EXPECT_EQ(CountExportedRows(0), kKeyCount);
}

// The replicas are cut off too, and have yet to fetch the last batch from the nodes 4 and 5.
class CutOffReplicasTest : public CutOffExportTest {
 protected:
  static constexpr uint64_t kAddedCount = 100;

  void SetUp() override {
    LoadTable(6);
    ChangeLayoutAndSettle(GetTableRange(1), 2, {0, 1, 2, 3});
    for (const uint32_t id : {0, 1, 2, 3}) cut_off_addresses_.push_back(GetNode(id).address);
    cluster_->network().Partition(cut_off_addresses_, {GetNode(4).address, GetNode(5).address});
    cluster_->network().Partition(cut_off_addresses_, ListAddresses(Role::kGateway));
    SubmitUntilSaved(MakeInserts(kKeyCount, kKeyCount + kAddedCount));
    BeginExport();
    RunFor(std::chrono::milliseconds(500));
    cut_off_addresses_.push_back(cluster_->GetProcess(Role::kGateway, 0).address);
    CutOffFromCoordinators(cut_off_addresses_);
  }

  void ReconnectHolders() {
    RunFor(std::chrono::milliseconds(300));
    cluster_->network().Heal();
    CutOffFromCoordinators(cut_off_addresses_);
  }

  std::vector<std::string> cut_off_addresses_;
};

TEST_F(CutOffReplicasTest, ExportHasTheLastBatch) {
  ReconnectHolders();
  EXPECT_EQ(CountExportedRows(0), kKeyCount + kAddedCount);
}

TEST_F(CutOffReplicasTest, ExportFailsWhileEveryHolderOfTheLastBatchIsDown) {
  for (const uint32_t host : {4, 5}) KillNodes(host);
  cluster_->network().Heal();
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 2; });
  ExpectUnreachableBatch();
  StartAllProcesses();
  EXPECT_EQ(CountExportedRows(0), kKeyCount + kAddedCount);
}

TEST_F(CutOffReplicasTest, ExportOfADroppedTableDoesNotOmitTheLastBatch) {
  const Result<bool> is_dropped = CallGateway<bool>(1, [](Gateway& gateway) {
    return AdaptStatus(gateway.DropTable(SimulatedClient::kTableName, std::nullopt));
  });
  ASSERT_TRUE(is_dropped.ok()) << is_dropped.status();
  ReconnectHolders();
  const Result<size_t> row_count = CountExportedRows(0);
  EXPECT_EQ(row_count.ValueOr(kKeyCount + kAddedCount), kKeyCount + kAddedCount);

  cluster_->network().Heal();
  const Json status = WaitForRepair();
  WaitForStatus([&](const Json& later_status) {
    return CountNodes(later_status, "up") == 6 &&
           later_status["durable_round"] >= status["planned_round"];
  });
}

// Only the nodes 4 and 5 have the last batch, which follows the first export.
class UnreachableBatchExportTest : public CutOffExportTest {
 protected:
  static constexpr uint64_t kAddedCount = 100;

  void SetUp() override {
    LoadTable(6);
    BeginExport();
    cluster_->network().Partition(
        {GetNode(0).address, GetNode(1).address, GetNode(2).address, GetNode(3).address},
        {GetNode(4).address, GetNode(5).address, cluster_->GetProcess(Role::kGateway, 0).address,
         cluster_->GetProcess(Role::kGateway, 1).address});
    SubmitUntilSaved(MakeInserts(kKeyCount, kKeyCount + kAddedCount));
  }

  void KillHolders() {
    for (const uint32_t host : {4, 5}) KillNodes(host);
    cluster_->network().Heal();
    WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 2; });
  }

  void ExpectRefusalUntilHoldersStart() {
    BeginExport();
    ExpectUnreachableBatch();
    StartAllProcesses();
    EXPECT_EQ(CountExportedRows(0), kKeyCount + kAddedCount);
  }
};

TEST_F(UnreachableBatchExportTest, EarlierSnapshotIsExported) {
  KillHolders();
  RunFor(std::chrono::seconds(20));
  EXPECT_EQ(CountExportedRows(0), kKeyCount);
}

TEST_F(UnreachableBatchExportTest, SucceedsWhileOneReplicaReachesTheHolders) {
  cluster_->network().Heal();
  cluster_->network().Partition({GetNode(0).address}, ListAddresses(Role::kNode));
  RunFor(std::chrono::seconds(20));
  BeginExport();
  EXPECT_EQ(CountExportedRows(0, MakeRange(kKeyCount, kKeyCount + kAddedCount)), kAddedCount);
}

TEST_F(UnreachableBatchExportTest, FailsWhileTheRunningHolderLacksTheBatch) {
  KillHolders();
  GetNode(4).disk.Wipe();
  cluster_->StartProcess(GetNode(4));
  ExpectRefusalUntilHoldersStart();
}

TEST_F(UnreachableBatchExportTest, FailsWhileAStripingWaitsForTheBatch) {
  KillHolders();
  ASSERT_EQ(proposer_->ChangeLayout(GetTableRange(1), 2, {0, 1, 2, 3}), Status::OK());
  ExpectRefusalUntilHoldersStart();
}

}  // namespace
}  // namespace buftree
