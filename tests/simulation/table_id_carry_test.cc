// The end of table 255 is 00 00 01 00, and the shortest key above all of its keys is 00 00 01.

#include <chrono>
#include <cstdint>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

class TableIdCarryTest : public PlacedTableFixture {
 protected:
  static constexpr uint32_t kTableId = 255;

  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.coordinator.hot_range_policy = HotRangePolicy::kNone;
    shape.coordinator.cooling_bytes_per_node = 64 * kKiB;
    StartCluster(shape);
    proposer_.emplace(*cluster_);
    while (proposer_->state().cluster.last_table_id() < kTableId) {
      ASSERT_EQ(cluster_->RunTask(client_->DropTable()), Status::OK());
      cluster_->RunTask(client_->CreateTable());
    }
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  }

  // Releases up to 0.7.0 have stored such changes.
  void StripeUpToPartialTableId() {
    const KeyRange table = GetTableRange(kTableId);
    ChangeLayoutAndSettle(
        {table.lower + WorkloadGenerator::MakeKey(kKeyCount / 2), table.upper.substr(0, 3)},
        /*stripe_count=*/2, {0, 1, 2, 3});
  }
};

TEST_F(TableIdCarryTest, StripingInsideAnotherOneSettles) {
  ChangeLayoutAndSettle(GetTableRange(kTableId), /*stripe_count=*/2, {0, 1, 2, 3});
  StripeUpToPartialTableId();
  EXPECT_EQ(GetStatus()["hot_ranges"].size(), 2);
  SubmitMixedBatches(3);
  ReadTable();
}

TEST_F(TableIdCarryTest, AggregatesUpToTheEndOfTheTableRunOnce) {
  const KeyRange table = GetTableRange(kTableId);
  MoveRange(table, {0, 1});
  ChangeLayoutAndSettle({table.lower + WorkloadGenerator::MakeKey(100),
                         table.lower + WorkloadGenerator::MakeKey(200)},
                        /*stripe_count=*/2, {2, 3, 3, 2});
  ASSERT_TRUE(Submit({{.type = Operation::Type::kRange,
                       .key = WorkloadGenerator::MakeKey(0),
                       .end_key = SimulatedClient::kTableEnd}}));
  client_->set_selection({.has_aggregates = true});
  // A stripe's part arrives first.
  GetNode(0).runtime->Pause();
  cluster_->Spawn(client_->FetchResults());
  RunFor(std::chrono::seconds(1));
  GetNode(0).runtime->Resume();
  ASSERT_TRUE(
      cluster_->simulator().RunUntil([&] { return !client_->HasOutstandingResults(); }, kTimeout));
  EXPECT_EQ(client_->repeated_batch_count(), 0);
}

TEST_F(TableIdCarryTest, ColdStripingIsRemoved) {
  StripeUpToPartialTableId();
  for (int count = 0; !GetStatus()["hot_ranges"].empty(); ++count) {
    ASSERT_LT(count, 100);
    SubmitUntilSaved(MakeInserts(0, kKeyCount / 2));
    RunFor(std::chrono::seconds(1));
  }
  ReadTable();
}

}  // namespace
}  // namespace buftree
