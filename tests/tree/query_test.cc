#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr size_t kMemoryBytes = 256 * kKiB;

uint64_t GetReadBytes(const TreeHarness& harness) {
  return harness.file_system.GetCounters().read_bytes;
}

TEST(TreeQueryTest, AnswersFromMemoryWithoutDiskAccess) {
  TreeHarness harness(1, MakeOptions(16 * kMiB));
  const IoCounters before = harness.file_system.GetCounters();
  for (uint64_t number = 0; number < 3000; ++number) {
    harness.Write(MakeKey(number % 700), harness.MakeValue(100));
    harness.Lookup(MakeKey(number % 500));
    harness.SendRound();
  }
  harness.AwaitResults();
  EXPECT_EQ(harness.row_count, 3000);
  EXPECT_EQ(harness.file_system.GetCounters().write_count, before.write_count);
  EXPECT_EQ(GetReadBytes(harness), before.read_bytes);
}

TEST(TreeQueryTest, SparseLookupsAndLimitsReadLittle) {
  TreeHarness harness(1, MakeOptions(4 * kMiB));
  harness.WriteRecords(0, 100000, 100);
  harness.Settle();
  const uint64_t before = GetReadBytes(harness);
  for (uint64_t number = 0; number < 100000; number += 20000) harness.Lookup(MakeKey(number));
  harness.ReadRange({MakeKey(5)}, 1);
  harness.ReadRange({}, 3);
  harness.AwaitResults();
  EXPECT_EQ(harness.row_count, 9);
  EXPECT_LT(GetReadBytes(harness) - before, harness.tree().GetStatistics().leaf_bytes / 40);
}

TEST(TreeQueryTest, RangeLargerThanMemoryWaitsForItsReader) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, 20000, 100);
  harness.takes_results = false;
  harness.ReadRange({});
  harness.SendRound();
  // Updates and merges continue while the sweep is paused.
  harness.WriteRecords(0, 20000, 50);
  harness.Settle();
  EXPECT_EQ(harness.tree().GetOldestUnansweredRound(), 1);
  const uint64_t before = GetReadBytes(harness);
  harness.takes_results = true;
  harness.AwaitResults();
  EXPECT_EQ(harness.row_count, 20000);
  EXPECT_GT(GetReadBytes(harness) - before, 4 * kMemoryBytes);
}

TEST(TreeQueryTest, ManyWideOverlappingRanges) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, 2000, 100);
  for (uint64_t index = 0; index < 3000; ++index) {
    harness.ReadRange({}, 2);
    if (index % 20 == 0) harness.ReadRange({MakeKey(index / 10)});
    harness.Write(MakeKey(harness.DrawBelow(5)), harness.MakeValue(8));
  }
  harness.AwaitResults();
  EXPECT_GT(harness.row_count, 250000);
}

TEST(TreeQueryTest, LimitedRangesCrossDeletedKeysInFewPasses) {
  constexpr uint64_t kDeletedCount = 3000;
  TreeHarness harness(1, MakeOptions(kMiB));
  harness.WriteRecords(0, kDeletedCount + 1, 100);
  for (uint64_t number = 0; number < kDeletedCount; ++number) {
    harness.Write(MakeKey(number), std::nullopt);
  }
  harness.SendUpdates();
  // The horizon stays at 0, so no merge removes the tombstones.
  harness.simulator.RunFor(std::chrono::seconds(60));
  const uint64_t stored_bytes = harness.tree().GetStatistics().disk_bytes;
  const uint64_t before = GetReadBytes(harness);
  for (uint64_t index = 0; index < 3000; ++index) {
    harness.ReadRange({MakeKey(kDeletedCount - harness.DrawBelow(kDeletedCount))}, 1);
  }
  harness.AwaitResults();
  EXPECT_EQ(harness.row_count, 3000);
  EXPECT_LT(GetReadBytes(harness) - before, 5 * stored_bytes);
}

TEST(TreeQueryTest, LimitedRangesThatAlternateWithDeletesTakeFewPasses) {
  constexpr uint64_t kDeletedCount = 10000;
  TreeHarness harness(1, MakeOptions(kMiB));
  harness.WriteRecords(0, kDeletedCount + 1, 100);
  const Stamp first_stamp = harness.next_stamp;
  for (uint64_t number = 0; number < kDeletedCount; ++number) {
    harness.Write(MakeKey(number), std::nullopt);
    ++harness.next_stamp;
  }
  harness.SendUpdates();
  harness.simulator.RunFor(std::chrono::seconds(60));
  const uint64_t stored_bytes = harness.tree().GetStatistics().disk_bytes;
  const uint64_t before = GetReadBytes(harness);
  for (Stamp stamp = first_stamp + 1; stamp < harness.next_stamp; stamp += 2) {
    harness.AddQueryAt(stamp, {MakeKey(0)}, 1);
  }
  harness.AwaitResults();
  EXPECT_EQ(harness.row_count, kDeletedCount);
  EXPECT_LT(GetReadBytes(harness) - before, 8 * stored_bytes);
}

TEST(TreeQueryTest, OneKeyWithMoreVersionsThanMemoryHolds) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, 100, 100);
  for (uint64_t index = 0; index < 100000; ++index) {
    harness.Write(MakeKey(50), index % 7 == 0 ? std::nullopt : std::optional(harness.MakeValue(8)));
    if (index % 50 == 0) harness.Lookup(MakeKey(50));
    if (index % 500 == 0) harness.ReadRange({MakeKey(49), MakeKey(52)});
  }
  harness.SendUpdates();
  harness.simulator.RunFor(std::chrono::seconds(60));
  EXPECT_GT(harness.tree().GetStatistics().leaf_bytes, 2 * kMemoryBytes);
  harness.AwaitResults();
  harness.ExpectScanMatchesModel({}, 40000);
  harness.Settle();
  EXPECT_LT(harness.tree().GetStatistics().leaf_bytes, 20000);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

TEST(TreeQueryTest, LargestRecordsAndKeysWorkInSmallMemory) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  for (uint64_t index = 0; index < 600; ++index) {
    const std::string key = MakeKey(index * 7 % 200, kMaxEncodedKeyBytes - 12);
    harness.Write(key, harness.MakeValue(index % 25 == 0 ? kMaxEncodedValueBytes : 10));
    if (index % 5 == 0) harness.Lookup(key);
    if (index % 100 == 0) harness.ReadRange({key}, 50);
    harness.SendRound();
  }
  harness.AwaitResults();
  harness.Settle();
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

TEST(TreeQueryTest, WaitingQueriesSpillToDiskAndReleaseIt) {
  TreeHarness harness(1, MakeOptions(2 * kMiB));
  harness.WriteRecords(0, 5000, 100);
  harness.Settle();
  const uint64_t before = harness.tree().GetStatistics().disk_bytes;
  harness.takes_results = false;
  harness.ReadRange({});
  for (uint64_t index = 0; index < 100000; ++index)
    harness.Lookup(MakeKey(harness.DrawBelow(9000)));
  harness.SendRound();
  EXPECT_GT(harness.tree().GetStatistics().disk_bytes, before);
  EXPECT_GT(harness.tree().GetStatistics().waiting_query_count, 50000);
  harness.takes_results = true;
  harness.AwaitResults();
  harness.Settle();
  EXPECT_EQ(harness.tree().GetStatistics().disk_bytes, before);
}

TEST(TreeQueryTest, QueriesBelowTheHorizonReturnNothing) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, 10, 10);
  harness.tree().AdvanceHorizon(100);
  harness.takes_results = false;
  std::string packed;
  AppendEntry({MakeKey(1), {}, 99, EntryKind::kLookup}, packed);
  harness.tree().AddQueries(7, 0, packed);
  EXPECT_EQ(harness.tree().GetOldestUnansweredRound(), 7);
  harness.WaitUntil([&] { return !harness.tree().GetOldestUnansweredRound(); });
  EXPECT_FALSE(harness.tree().TakeResults());
}

TEST(TreeMergeTest, LateOldVersionDoesNotOutliveItsTombstone) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.Write(MakeKey(1), "old");
  const auto late_updates = std::exchange(harness.unsent_updates, {});
  harness.Write(MakeKey(1), std::nullopt);
  harness.WriteRecords(2, 100, 10);
  harness.Checkpoint("tombstone");
  // The old version is still in memory when the horizon passes the tombstone on disk.
  harness.unsent_updates = late_updates;
  harness.SendUpdates();
  harness.Settle();
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

TEST(TreeQueryTest, QueriesOfASmallTreeDoNotMarkLaterKeysAsSwept) {
  TreeHarness harness(1, MakeOptions(4 * kMiB));
  const auto get_swept_bytes = [&] { return harness.tree().GetStatistics().pacing.swept_bytes; };
  harness.WriteRecords(0, 500, 100);
  harness.Lookup(MakeKey(0));
  harness.AwaitResults();
  harness.WriteRecords(500, 20'000, 100);
  harness.Settle();
  EXPECT_EQ(get_swept_bytes(), 0);
  harness.ReadRange({});
  harness.AwaitResults();
  harness.WaitUntil([&] { return get_swept_bytes() > harness.tree().EstimateBytes({}) / 2; });
}

}  // namespace
}  // namespace buftree
