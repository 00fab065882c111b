// A layout change that cannot read some of its records stops only the readers of those keys.

#include <chrono>
#include <cstdint>
#include <optional>

#include <gtest/gtest-spi.h>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;
constexpr Operation::Type kLookup = Operation::Type::kLookup;

// The keys from index 1000 on are striped, or unstriped if the parameter is true. Only the nodes 4
// and 5 have the records up to index 1100.
class BlockedLayoutChangeTest : public PlacedTableFixture,
                                public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    LoadTable(6);
    KeyRange stored_range = MakeRange(1000, 1100);
    if (GetParam()) {
      ChangeLayoutAndSettle(MakeRange(1000, kKeyCount), 2, {0, 1, 2, 3});
      stored_range =
          GetStoredRange(proposer_->state().GetLayout()->stripings()[0], 1, stored_range);
    }
    MoveRange(stored_range, {4, 5});
  }

  void ChangeLayout() {
    const KeyRange range = MakeRange(1000, kKeyCount);
    ASSERT_EQ(GetParam() ? proposer_->ChangeLayout(range, 0, {2, 3})
                         : proposer_->ChangeLayout(range, 2, {0, 1, 2, 3}),
              Status::OK());
  }

  void ChangeLayoutOverDamage() {
    for (const uint32_t id : {4, 5}) GetNode(id).disk.FailReads("tree-data");
    ChangeLayout();
  }

  uint64_t SubmitLookups(uint64_t first_index, uint64_t end_index) {
    EXPECT_TRUE(Submit(MakeBatch(kLookup, first_index, end_index)));
    return client_->last_sequence();
  }

  // Returns the first error, which the simulated client would retry.
  Status ExportRange(KeyRange range) {
    Process& process = cluster_->GetProcess(Role::kGateway, 0);
    const auto begin_export = [this](Gateway& gateway) {
      return gateway.BeginExport(client_->table_name(), std::nullopt, {}, /*owner=*/0);
    };
    ARROW_ASSIGN_OR_RAISE(
        const ExportInfo info,
        cluster_->RunTask(cluster_->CallGateway<ExportInfo>(process, begin_export, kTimeout)));
    while (!range.IsEmpty()) {
      const auto read_chunk = [&](Gateway& gateway) { return gateway.ReadExport(info.id, range); };
      ARROW_ASSIGN_OR_RAISE(
          const ExportChunk chunk,
          cluster_->RunTask(cluster_->CallGateway<ExportChunk>(process, read_chunk, kTimeout)));
      range = chunk.remaining_range;
    }
    return Status::OK();
  }

  bool WaitForResult(uint64_t sequence, Duration timeout) {
    return cluster_->simulator().RunUntil([&] { return history_.results.contains(sequence); },
                                          timeout);
  }
};

TEST_P(BlockedLayoutChangeTest, DamagedSourceDelaysNoQueryOfOtherKeys) {
  // No node finds the damage before the gateways can read it.
  cluster_->network().Partition({cluster_->GetProcess(Role::kGateway, 0).address,
                                 cluster_->GetProcess(Role::kGateway, 1).address},
                                {GetNode(4).address, GetNode(5).address});
  ChangeLayoutOverDamage();
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kDelete, 1050, 1150)));
  const uint64_t blocked_sequence = SubmitLookups(1000, 1200);
  const uint64_t outside_sequence = SubmitLookups(0, 1000);
  const uint64_t inside_sequence = SubmitLookups(1100, kKeyCount);
  cluster_->network().Heal();
  cluster_->Spawn(client_->FetchResults());
  EXPECT_TRUE(WaitForResult(outside_sequence, seconds(20)));
  EXPECT_TRUE(WaitForResult(inside_sequence, seconds(1)));
  EXPECT_FALSE(WaitForResult(blocked_sequence, seconds(20)));

  for (const uint32_t id : {4, 5}) GetNode(id).disk.ClearReadFaults();
  EXPECT_TRUE(WaitForResult(blocked_sequence, kTimeout));
  RunFor(seconds(10));
  ReadTable();
  EXPECT_TRUE(cluster_->simulator().RunUntil(
      [this] { return proposer_->state().layout_changes.empty(); }, kTimeout));
}

TEST_P(BlockedLayoutChangeTest, OtherKeysAreServedAndAnExportFails) {
  ChangeLayoutOverDamage();
  RunFor(seconds(20));
  EXPECT_FALSE(Submit(MakeBatch(kLookup, 1000, 1200)));
  ASSERT_TRUE(Submit(MakeInserts(1100, 1200)));
  const auto make_query = [](uint64_t first_index, uint64_t end_index) {
    return Operation{.type = Operation::Type::kRange,
                     .key = WorkloadGenerator::MakeKey(first_index),
                     .end_key = WorkloadGenerator::MakeKey(end_index)};
  };
  for (const bool has_aggregates : {false, true}) {
    client_->set_selection({.has_aggregates = has_aggregates});
    ASSERT_TRUE(Submit({make_query(0, 1000), make_query(1100, kKeyCount + 1)}));
    FetchResults();
  }
  EXPECT_EQ(ExportRange(MakeRange(1100, kKeyCount)), Status::OK());
  EXPECT_THAT(ExportRange(GetTableRange(1)).message(), testing::HasSubstr("damaged"));
}

TEST_P(BlockedLayoutChangeTest, SourceThatIsDownDelaysNoQueryOfOtherKeys) {
  for (const uint32_t host : {4, 5}) KillNodes(host);
  ChangeLayout();
  RunFor(seconds(20));
  EXPECT_FALSE(Submit(MakeBatch(kLookup, 1000, 1200)));
  SubmitLookups(1100, kKeyCount);
  FetchResults();
  StartAllProcesses();
  ReadTable();
}

// Open; see journal/bugs/damaged-source-blocks-layout-change.md.
TEST_P(BlockedLayoutChangeTest, DamagedSourceKeepsNoOldVersionsOfOtherKeys) {
  ChangeLayoutOverDamage();
  const uint64_t first_stamp = proposer_->state().cluster.next_stamp();
  SubmitUntilSaved(MakeInserts(0, 1000));
  RunFor(seconds(60));
  const uint64_t horizon = proposer_->state().cluster.horizon();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(horizon, first_stamp), "horizon");
}

INSTANTIATE_TEST_SUITE_P(Unstripes, BlockedLayoutChangeTest, testing::Bool());

}  // namespace
}  // namespace buftree
