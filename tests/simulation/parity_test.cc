// Segments that are stored as fragments survive the same losses as copies.

#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include "block/entry.h"
#include "control/fragments.h"
#include "simulation/cluster_fixture.h"
#include "simulation/control_proposer.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class ParityTest : public ClusterFixture {
 protected:
  void StartClusterOnHosts(uint32_t node_count, uint32_t host_count,
                           uint32_t replication_factor = 2) {
    ClusterShape shape = MakeShape();
    shape.node_count = node_count;
    shape.host_count = host_count;
    shape.coordinator.replication_factor = replication_factor;
    shape.coordinator.max_data_fragment_count = 3;
    shape.coordinator.min_fragment_bytes = 64;
    StartCluster(shape);
  }

  // The lookups stay in the log until FetchResults.
  void SubmitInsertsAndLookups() {
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, kKeyCount)));
  }

  // Returns the first segment of the last batch.
  wire::SegmentRecord GetLastSegment() {
    const ControlProposer follower(*cluster_);
    // Its first snapshot may be old.
    RunFor(std::chrono::milliseconds(200));
    return follower.state().FindBatch(follower.state().cluster.last_sequence())->segments(0);
  }

  void DestroyNode(NodeId id) {
    cluster_->KillProcess(GetNode(id));
    GetNode(id).disk.Wipe();
  }
};

TEST_F(ParityTest, CodeIsAsWideAsTheRunningHostsAllow) {
  StartClusterOnHosts(5, 5);
  uint32_t host = 0;
  for (const uint32_t data_count : {3, 3, 2, 0}) {
    SubmitInsertsAndLookups();
    EXPECT_EQ(GetLastSegment().data_fragment_count(), data_count);
    if (data_count == 0) break;
    DestroyNode(host++);
    WaitForRepair();
  }
  ReadTable();
}

TEST_F(ParityTest, BatchWithTheMostSegmentsIsCommitted) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 8;
  shape.node_memory_bytes = 16 * kMiB;
  shape.coordinator.max_data_fragment_count = 7;
  shape.coordinator.min_fragment_bytes = 1;
  StartCluster(shape);
  const auto upload_batch = [](Gateway& gateway) -> Task<Result<uint64_t>> {
    BUFTREE_CO_ASSIGN(const UploadInfo upload,
                      co_await gateway.BeginUpload(SimulatedClient::kTableName));
    // As with full segments, each size and index takes several bytes.
    constexpr uint64_t kOperationsPerSegment = 40'000;
    const std::string key = GetTableRange(upload.table.id).lower + "key";
    for (uint64_t index = 0; index < kMaxBatchSegments; ++index) {
      std::string packed;
      AppendEntry({key, std::string(200, 'x'), index * kOperationsPerSegment, EntryKind::kInsert},
                  packed);
      Segment segment = BuildSegment(packed, 1);
      BUFTREE_CO_RETURN_NOT_OK(co_await gateway.StoreSegment(upload.id, std::move(segment)));
    }
    co_return co_await gateway.CommitBatch(
        upload.id, {}, {.operation_count = kMaxBatchSegments * kOperationsPerSegment});
  };
  Process& gateway = cluster_->GetProcess(Role::kGateway, 0);
  EXPECT_EQ(
      cluster_->RunTask(cluster_->CallGateway<uint64_t>(gateway, upload_batch, kTimeout)).status(),
      Status::OK());
}

TEST_F(ParityTest, SmallSegmentsAreCopied) {
  ClusterShape shape = MakeShape();
  shape.coordinator.max_data_fragment_count = 3;
  StartCluster(shape);
  SubmitInsertsAndLookups();
  EXPECT_EQ(GetLastSegment().holders_size(), 2);
}

TEST_F(ParityTest, ThreeCopiesTolerateTheLossOfAnyTwoHosts) {
  for (NodeId first = 0; first < 5; ++first) {
    for (NodeId second = 0; second < first; ++second) {
      StartClusterOnHosts(5, 5, /*replication_factor=*/3);
      SubmitInsertsAndLookups();
      ASSERT_EQ(GetLastSegment().fragment_count(), 5);
      DestroyNode(first);
      DestroyNode(second);
      ReadTable();
      CheckRecordedHistory();
    }
  }
}

// Both calls to the empty holders turn to the same spare holder.
TEST_F(ParityTest, TwoHostsThatAreErasedTogetherRebuildTheirFragments) {
  StartClusterOnHosts(5, 5, /*replication_factor=*/3);
  SubmitInsertsAndLookups();
  const wire::SegmentRecord segment = GetLastSegment();
  for (const int index : {1, 2}) DestroyNode(segment.holders(index));
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 2; });
  StartAllProcesses();
  WaitForRepair();
  for (const int index : {0, 3}) DestroyNode(segment.holders(index));
  FetchResults();
}

TEST_F(ParityTest, ErasedNodesRebuildTheirFragmentsInTurn) {
  StartClusterOnHosts(4, 4);
  SubmitInsertsAndLookups();
  for (NodeId id = 0; id < 4; ++id) {
    DestroyNode(id);
    cluster_->StartProcess(GetNode(id));
    WaitForRepair();
  }
  EXPECT_THAT(GetWholeHolders(GetLastSegment()).size(), 0);
  DestroyNode(GetLastSegment().holders(0));
  FetchResults();
}

TEST_F(ParityTest, DrainReplacesFragmentsByCopies) {
  StartClusterOnHosts(4, 4);
  SubmitInsertsAndLookups();
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(0, NodeMode::kDraining)), Status::OK());
  WaitForStatus([](const Json& status) { return status["processes"][0]["mode"] == "drained"; });
  const wire::SegmentRecord segment = GetLastSegment();
  ASSERT_EQ(segment.fragment_count(), 4);
  ASSERT_EQ(GetWholeHolders(segment).size(), 2);
  DestroyNode(0);
  DestroyNode(GetWholeHolders(segment).front());
  FetchResults();
}

// One disk syncs nothing, and another host is lost at the acknowledgement.
TEST_F(ParityTest, AcknowledgementWaitsForEveryFragment) {
  for (const uint32_t node_count : {4, 8}) {
    for (NodeId hung_id = 0; hung_id < node_count; ++hung_id) {
      StartClusterOnHosts(node_count, 4);
      RunFor(seconds(3));
      GetNode(hung_id).disk.SetHung(true);
      ASSERT_TRUE(Submit(MakeInserts(0, 20)));
      for (NodeId id = 0; id < node_count; ++id) {
        cluster_->KillProcess(GetNode(id));
        GetNode(id).disk.LosePower();
        GetNode(id).disk.SetHung(false);
        if (GetNode(id).host != (GetNode(hung_id).host + 1) % 4)
          cluster_->StartProcess(GetNode(id));
      }
      ASSERT_NO_FATAL_FAILURE(ReadTable());
      CheckRecordedHistory();
    }
  }
}

TEST_F(ParityTest, QueriesAreDecodedWhileTheirFirstHolderIsPaused) {
  StartClusterOnHosts(4, 4);
  SubmitInsertsAndLookups();
  const NodeId holder = GetLastSegment().holders(0);
  GetNode(holder).runtime->Pause();
  FetchResults();
  GetNode(holder).runtime->Resume();
}

}  // namespace
}  // namespace buftree
