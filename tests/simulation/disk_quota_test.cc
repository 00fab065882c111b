// A file system quota acts as the size of a node's disk.

#include <chrono>

#include <gtest/gtest-spi.h>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

class DiskQuotaTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kRecordCount = 12'000;

  void StartLoadedCluster(uint32_t node_count, uint64_t record_count) {
    ClusterShape shape = MakeShape();
    shape.node_count = node_count;
    StartCluster(shape);
    InsertRecords(0, record_count);
    RunFor(std::chrono::minutes(1));
    WaitForRepair();
  }

  void InsertRecords(uint64_t first_index, uint64_t end_index) {
    for (uint64_t index = first_index; index < end_index; index += 200) {
      SubmitUntilSaved(MakeInserts(index, index + 200));
      RunFor(std::chrono::milliseconds(300));
    }
  }

  // Another file takes the whole quota for a few seconds, in which the node must write.
  void ExhaustQuotaBriefly(uint64_t quota_bytes) {
    GetNode(1).disk.SetQuota(0);
    SubmitUntilSaved(MakeBatch(Operation::Type::kLookup, 0, 100));
    FetchResults();
    WaitForStatus(
        [](const Json& status) { return GetNodeCounter(status, 1, "available_disk_bytes") == 0; });
    GetNode(1).disk.SetQuota(quota_bytes);
  }

  // Submits one insert per second.
  int CountRefusals(int batch_count) {
    int refusal_count = 0;
    for (int index = 0; index < batch_count; ++index) {
      refusal_count += Submit(MakeInserts(index, index + 1)) ? 0 : 1;
      RunFor(std::chrono::seconds(1));
    }
    return refusal_count;
  }

  void WaitForStoredBytes(uint64_t min_bytes) {
    WaitForStatus([&](const Json& status) {
      return IsFullyReplicated(status) && GetNodeCounter(status, 1, "stored_bytes") >= min_bytes;
    });
  }
};

TEST_F(DiskQuotaTest, InsertsResumeWithLessThanTheMemoryLeftBelowTheQuota) {
  for (const uint32_t node_count : {2, 4}) {
    StartLoadedCluster(node_count, kKeyCount);
    ExhaustQuotaBriefly(GetNode(1).disk.GetUsedBytes() + (cluster_->shape().node_memory_bytes / 2));
    RunFor(std::chrono::seconds(5));
    EXPECT_EQ(CountRefusals(30), 0) << node_count << " nodes";
    ReadEveryCopy();
    CheckRecordedHistory();
  }
}

TEST_F(DiskQuotaTest, NodeKeepsAShareThatFitsItsQuotaUntilThatIsRaised) {
  StartLoadedCluster(4, kRecordCount);
  const uint64_t equal_share_bytes = GetNodeCounter(GetStatus(), 1, "stored_bytes");
  GetNode(1).disk.SetQuota(GetNode(1).disk.GetUsedBytes());
  InsertRecords(kRecordCount, 2 * kRecordCount);
  RunFor(std::chrono::minutes(2));
  EXPECT_EQ(CountRefusals(180), 0);
  const Json status = WaitForRepair();
  EXPECT_EQ(CountNodes(status, "up"), 4);
  EXPECT_LT(GetNodeCounter(status, 1, "stored_bytes"), equal_share_bytes);

  GetNode(1).disk.SetQuota(kGiB);
  WaitForStoredBytes(equal_share_bytes * 3 / 2);
  ReadEveryCopy();
}

// As on a full XFS, writes fail although a few pages count as free.
TEST_F(DiskQuotaTest, FullDiskWithUnusablePagesKeepsItsSize) {
  StartLoadedCluster(4, kRecordCount);
  const uint64_t stored_bytes = GetNodeCounter(GetStatus(), 1, "stored_bytes");
  GetNode(1).disk.SetCapacity(GetNode(1).disk.GetUsedBytes() + (16 * kKiB));
  ExhaustQuotaBriefly(0);
  RunFor(std::chrono::seconds(5));
  GetNode(1).disk.SetCapacity(kGiB);
  GetNode(1).disk.SetQuota(kGiB);
  RunFor(std::chrono::seconds(3));
  const Json status = GetStatus();
  EXPECT_GT(GetNodeCounter(status, 1, "available_disk_bytes"), kGiB / 2);
  EXPECT_EQ(GetNodeCounter(status, 1, "stored_bytes"), stored_bytes);
  EXPECT_EQ(CountRefusals(5), 0);
}

// Known issue; see journal/bugs/quota-refuses-all-inserts.md.
TEST_F(DiskQuotaTest, DiskThatAnotherProgramHasNearlyFilledDoesNotStopInserts) {
  StartLoadedCluster(4, kRecordCount);
  GetNode(1).disk.SetCapacity(GetNode(1).disk.GetUsedBytes() / 100 * 102);
  RunFor(std::chrono::minutes(2));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountRefusals(5), 0), "CountRefusals");
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(1, NodeMode::kDraining)), Status::OK());
  RunFor(std::chrono::minutes(1));
  EXPECT_EQ(CountRefusals(5), 0);
}

}  // namespace
}  // namespace buftree
