// A backfill copies an update of some columns as such, not as the record that it produces.

#include <chrono>
#include <format>
#include <string>

#include "block/patch_model.h"
#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using PatchCopyTest = ClusterFixture;

TEST_F(PatchCopyTest, RefillBesideAPinIsAsLargeAsItsSource) {
  constexpr uint64_t kRecordCount = 50;
  constexpr size_t kValueBytes = 4000;
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 2;
  // The history is what keeps the patches.
  shape.coordinator.history_retention = std::chrono::hours(1);
  StartCluster(shape);
  Batch inserts = MakeBatch(Operation::Type::kInsert, 0, kRecordCount);
  for (Operation& insert : inserts) {
    insert.value = ModelPatch::MakeValue(cluster_->random().GenerateString(kValueBytes));
  }
  ASSERT_TRUE(Submit(inserts));
  for (int index = 0; index < 40; ++index) {
    Batch updates = MakeBatch(Operation::Type::kUpdate, 0, kRecordCount);
    for (Operation& update : updates) {
      update.column_mask = uint64_t{1} << (index % 3);
      update.value = ModelPatch::MakeValue(std::format("{0:04}{0:04}{0:04}", index));
    }
    ASSERT_TRUE(Submit(updates));
    if (index % 10 == 0) {
      ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, kRecordCount)));
    }
  }
  WaitForRepair();

  cluster_->KillProcess(GetNode(1));
  GetNode(1).disk.RestoreSnapshot({});
  cluster_->StartProcess(GetNode(1));
  RunFor(std::chrono::seconds(30));
  const uint64_t copied_bytes = GetNodeCounter(WaitForRepair(), 1, "backfilled_bytes");
  EXPECT_GT(copied_bytes, kRecordCount * kValueBytes);
  EXPECT_LT(copied_bytes, 2 * kRecordCount * kValueBytes);

  cluster_->KillProcess(GetNode(0));
  RunFor(std::chrono::seconds(20));
  FetchResults();
  EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
}

}  // namespace
}  // namespace buftree
