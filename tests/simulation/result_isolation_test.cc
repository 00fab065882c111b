// A result waits only for the nodes and the keys that its queries need.

#include <chrono>
#include <string>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;
constexpr Operation::Type kLookup = Operation::Type::kLookup;

class ResultIsolationTest : public ClusterFixture {
 protected:
  void LoadTable(const ClusterShape& shape) {
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    WaitForRepair();
    RunFor(seconds(10));
  }

  uint64_t GetLastSequence() const { return history_.batches.rbegin()->first; }

  SimulatedClient& CreateSmallTable() {
    small_client_.emplace(*cluster_, history_, "small", "small");
    cluster_->RunTask(small_client_->CreateTable());
    EXPECT_EQ(cluster_->RunTask(small_client_->SubmitBatches({MakeInserts(0, 10)})), 1);
    return *small_client_;
  }

  std::optional<SimulatedClient> small_client_;
};

// A node is paused before the stream subscribes. After 3 s of silence its queries would go to the
// other replica, so the results are counted sooner than that.
class StalledNodeTest : public ResultIsolationTest {
 protected:
  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.coordinator.node_timeout = seconds(30);
    LoadTable(shape);
  }

  // Leaves a batch open that needs every node, and returns its sequence number.
  uint64_t SubmitLargeBatch() {
    EXPECT_TRUE(Submit(MakeBatch(kLookup, 0, kKeyCount)));
    return GetLastSequence();
  }
};

TEST_F(StalledNodeTest, SmallBatchesOfTheSameStreamWaitOnlyForTheirKeys) {
  constexpr size_t kSmallBatchCount = 20;
  const uint64_t large_sequence = SubmitLargeBatch();
  for (uint64_t index = 0; index < kKeyCount; index += kKeyCount / kSmallBatchCount) {
    Batch batch = MakeInserts(index, index + 1);
    batch.append_range(MakeBatch(kLookup, index, index + 2));
    ASSERT_TRUE(Submit(batch));
  }
  GetNode(0).runtime->Pause();
  cluster_->Spawn(client_->FetchResults());
  RunFor(seconds(2));
  EXPECT_FALSE(history_.results.contains(large_sequence));
  EXPECT_GE(history_.results.size(), kSmallBatchCount / 2);
  EXPECT_LT(history_.results.size(), kSmallBatchCount);
  GetNode(0).runtime->Resume();
  RunFor(seconds(10));
  EXPECT_EQ(history_.results.size(), kSmallBatchCount + 1);
}

TEST_F(StalledNodeTest, LargeBatchOfASmallTableWaitsOnlyForItsNode) {
  SimulatedClient& small_client = CreateSmallTable();
  size_t early_count = 0;
  for (uint32_t node = 0; node < cluster_->shape().node_count; ++node) {
    const uint64_t large_sequence = SubmitLargeBatch();
    ASSERT_EQ(cluster_->RunTask(small_client.SubmitBatches({MakeBatch(kLookup, 0, 200)})), 1);
    GetNode(node).runtime->Pause();
    cluster_->Spawn(client_->FetchResults());
    cluster_->Spawn(small_client.FetchResults());
    RunFor(seconds(2));
    early_count += history_.results.contains(GetLastSequence()) ? 1 : 0;
    EXPECT_FALSE(history_.results.contains(large_sequence));
    GetNode(node).runtime->Resume();
    RunFor(seconds(10));
  }
  EXPECT_EQ(early_count, cluster_->shape().node_count - 1);
}

TEST_F(ResultIsolationTest, DamagedLastCopyDelaysOnlyTheBatchesThatNeedIt) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 1;
  shape.coordinator.replication_factor = 1;
  LoadTable(shape);
  ASSERT_TRUE(GetNode(0).disk.FailReadsOfRandomPage("tree-data"));
  ASSERT_TRUE(Submit(MakeBatch(kLookup, 0, kKeyCount)));
  const uint64_t blocked_sequence = GetLastSequence();
  // These are too large to be urgent, and each has a tenth of the keys.
  for (uint64_t index = 0; index < kKeyCount; index += kKeyCount / 10) {
    ASSERT_TRUE(Submit(MakeBatch(kLookup, index, index + (kKeyCount / 10))));
  }
  cluster_->Spawn(client_->FetchResults());
  RunFor(seconds(30));
  EXPECT_FALSE(history_.results.contains(blocked_sequence));
  EXPECT_THAT(history_.results.size(), testing::AnyOf(8, 9));

  GetNode(0).disk.ClearReadFaults();
  RunFor(seconds(60));
  EXPECT_EQ(history_.results.size(), 11);
}

}  // namespace
}  // namespace buftree
