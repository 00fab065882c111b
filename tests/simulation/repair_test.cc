// The repair of a lost host ends before the retained log has filled the disks.

#include <chrono>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;

// The parameter is the seed.
class RepairTest : public ClusterFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint64_t kRecordCount = 40'000;
  static constexpr uint64_t kBatchSize = 1000;

  // Overwrites the next `batch_count` batches of keys. Returns the number of saved batches.
  size_t SubmitOverwrites(size_t batch_count) {
    std::vector<Batch> batches;
    for (; batches.size() < batch_count; ++next_index_) {
      Batch& batch = batches.emplace_back(MakeInserts(0, kBatchSize));
      for (uint64_t index = 0; index < kBatchSize; ++index) {
        batch[index].key = WorkloadGenerator::MakeKey(index * (kRecordCount / kBatchSize) +
                                                      next_index_ % (kRecordCount / kBatchSize));
      }
    }
    return cluster_->RunTask(client_->SubmitBatches(std::move(batches)));
  }

  uint64_t next_index_ = 0;
};

TEST_P(RepairTest, InsertsAreSlowedSoThatTheRepairHasSpace) {
  ClusterShape shape = MakeShape();
  shape.coordinator.repair_delay = {};
  StartCluster(shape, GetParam());
  for (uint64_t count = 0; count < kRecordCount; count += kBatchSize) {
    ASSERT_EQ(SubmitOverwrites(1), 1);
  }
  WaitForRepair();
  for (uint32_t id = 0; id < shape.node_count; ++id) GetNode(id).disk.SetCapacity(16 * kMiB);
  // A copy takes one round trip per chunk, so the delay slows it more than the inserts.
  cluster_->network().SetConditions({.min_delay = milliseconds(30), .max_delay = milliseconds(30)});
  KillNodes(0);
  WaitForStatus([](const Json& status) { return status["backfilling_shard_count"] > 0; });

  // At their full rate, these batches would fill the disks before the repair ends.
  for (int saved_count = 0; GetStatus()["underreplicated_shard_count"] > 0; saved_count += 4) {
    ASSERT_EQ(SubmitOverwrites(4), 4) << "after " << saved_count << " batches";
  }
  ReadTable();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepairTest, testing::Values(1, 3));

}  // namespace
}  // namespace buftree
