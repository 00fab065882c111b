// Workers seal batches of updates and of queries, and finish in any order.

#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr size_t kMemoryBytes = 256 * kKiB;

class SealingTest : public testing::TestWithParam<size_t> {};

// Adds deleted records as a backfill does, newest version first, until the process ends. Every call
// ends with a tombstone, whose insert starts the next call.
void CopyDeletedRecords(TreeHarness& harness) {
  constexpr size_t kRecordsPerCall = 12;
  for (uint64_t number = 1; harness.IsAlive();) {
    std::string packed;
    for (size_t count = 0; count < kRecordsPerCall; ++count, ++number) {
      if (number > 1) {
        AppendEntry({MakeKey(number - 1), harness.MakeValue(250), 1, EntryKind::kInsert}, packed);
      }
      AppendEntry({MakeKey(number), "", 2, EntryKind::kDelete}, packed);
    }
    harness.WaitUntil([&] { return harness.tree().CanAddUpdates(); });
    if (!harness.IsAlive()) return;
    harness.tree().AddCopies(packed);
    if (harness.DrawBelow(8) == 0) harness.tree().RequestCheckpoint();
    harness.simulator.RunFor(std::chrono::microseconds(harness.DrawBelow(800)));
  }
}

TEST_P(SealingTest, CrashNeverKeepsACopiedInsertWithoutItsTombstone) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    TreeHarness harness(seed, MakeOptions(kMemoryBytes, GetParam()));
    harness.InterruptAfter(30 + harness.DrawBelow(150));
    CopyDeletedRecords(harness);
    harness.Kill();
    harness.file_system.LosePower();
    ASSERT_TRUE(harness.OpenTree().ok());
    const std::string live_records = harness.ScanEntries({.end_stamp = 3}).ValueOrDie();
    EXPECT_EQ(TreeHarness::ToRows(live_records).size(), 0) << "seed " << seed;
  }
}

TEST_P(SealingTest, QueriesSeeUpdatesAndDropsInBatchesThatAreBeingSealed) {
  constexpr uint64_t kKeyCount = 2000;
  TreeHarness harness(GetParam(), MakeOptions(kMemoryBytes, GetParam()));
  for (int round = 0; round < 40; ++round) {
    for (int count = 0; count < 200; ++count) {
      harness.Write(MakeKey(harness.DrawBelow(kKeyCount)), harness.MakeValue(100));
      harness.Lookup(MakeKey(harness.DrawBelow(kKeyCount)));
    }
    const uint64_t first_number = harness.DrawBelow(kKeyCount);
    harness.DropRange({MakeKey(first_number), MakeKey(first_number + 20)});
  }
  harness.AwaitResults();
  EXPECT_GT(harness.row_count, 0);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

// 0, 1, 2 and 4 sealing workers.
INSTANTIATE_TEST_SUITE_P(ThreadCounts, SealingTest, testing::Values(2, 3, 8, 12));

}  // namespace
}  // namespace buftree
