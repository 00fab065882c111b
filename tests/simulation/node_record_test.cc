// The record of a node is never erased, so an unusual one must not affect the cluster.

#include <limits>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

class NodeRecordTest : public ClusterFixture {
 protected:
  Process& AddNode(uint32_t id, size_t memory_bytes) {
    Process& node = cluster_->AddNode();
    cluster_->KillProcess(node);
    node.id = id;
    node.node_memory_bytes = memory_bytes;
    cluster_->StartProcess(node);
    WaitForUpCount(5);
    return node;
  }

  void WaitForUpCount(size_t node_count) {
    WaitForStatus([&](const Json& status) { return CountNodes(status, "up") == node_count; });
  }

  size_t GetSegmentBytes() {
    RunFor(std::chrono::seconds(1));
    const auto begin_upload = [](Gateway& gateway) -> Task<Result<size_t>> {
      BUFTREE_CO_ASSIGN(const std::vector<TableInfo> tables, co_await gateway.ListTables());
      BUFTREE_CO_ASSIGN(const UploadInfo upload, co_await gateway.BeginUpload(tables.at(0).name));
      BUFTREE_CO_RETURN_NOT_OK(co_await gateway.AbortUpload(upload.id, {}));
      co_return upload.segment_bytes;
    };
    return *cluster_->RunTask(cluster_->CallGateway<size_t>(cluster_->GetProcess(Role::kGateway, 0),
                                                            begin_upload, kTimeout));
  }
};

TEST_F(NodeRecordTest, NodeWithTheHighestIdServesLikeAnyOther) {
  // 2^32 is no multiple of 7, so the last routing group is incomplete.
  for (const uint32_t group_size : {0, 7}) {
    ClusterShape shape = MakeShape();
    shape.coordinator.group_size = group_size;
    StartCluster(shape);
    Process& node = AddNode(std::numeric_limits<uint32_t>::max(), shape.node_memory_bytes);
    // Its replicas move, also to the new node.
    ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(0, NodeMode::kDraining)), Status::OK());
    SubmitMixedBatches(20);
    WaitForRepair();
    ReadTable();
    cluster_->KillProcess(node);
    cluster_->KillProcess(GetActiveCoordinator());
    SubmitMixedBatches(5);
    ReadTable();
    CheckRecordedHistory();
  }
}

TEST_F(NodeRecordTest, MemoryOfARemovedNodeDoesNotLimitSegments) {
  ClusterShape shape = MakeShape();
  shape.node_memory_bytes = 4 * kMiB;
  StartCluster(shape);
  const size_t segment_bytes = GetSegmentBytes();
  Process& node = AddNode(4, kMiB);
  ASSERT_LT(GetSegmentBytes(), segment_bytes);
  cluster_->KillProcess(node);
  WaitForRepair();
  ASSERT_LT(GetSegmentBytes(), segment_bytes);
  ASSERT_EQ(cluster_->RunTask(cluster_->SetNodeMode(4, NodeMode::kRemoved)), Status::OK());
  EXPECT_EQ(GetSegmentBytes(), segment_bytes);
}

}  // namespace
}  // namespace buftree
