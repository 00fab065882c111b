// A read that returns an I/O error has the effect of one that fails its checksum.

#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr size_t kMemoryBytes = 8 * kMiB;
constexpr uint64_t kRecordCount = 8000;
constexpr size_t kValueBytes = 100;
// One page overlaps at most two granules of 16 KiB. An extent holds twice as many records.
constexpr size_t kMaxDamagedRecordCount = 300;

TreeOptions MakeScrubbingOptions() {
  TreeOptions options = MakeOptions(kMemoryBytes);
  options.scrub_interval = std::chrono::minutes(10);
  return options;
}

class TreeReadErrorTest : public testing::TestWithParam<uint64_t> {
 protected:
  TreeReadErrorTest() {
    harness_.WriteRecords(0, kRecordCount, kValueBytes);
    harness_.Settle();
  }

  // Expects that the damage is small, and that every other key is readable.
  void ExpectDamageCoversOnlyTheFailingPage() {
    const RangeSet damaged_ranges = harness_.tree().GetDamagedRanges();
    size_t damaged_count = 0;
    for (const KeyRange& range : damaged_ranges) {
      damaged_count += harness_.model.Read(range.lower, range.upper, harness_.next_stamp).size();
    }
    EXPECT_GT(damaged_count, 0);
    EXPECT_LE(damaged_count, kMaxDamagedRecordCount);
    for (const KeyRange& range : RangeSet(KeyRange{}).Subtract(damaged_ranges)) {
      harness_.ExpectScanMatchesModel(range, harness_.next_stamp);
    }
    EXPECT_EQ(harness_.crash_count, 0);
  }

  TreeHarness harness_{GetParam(), MakeScrubbingOptions()};
};

TEST_P(TreeReadErrorTest, ScanReportsCorruption) {
  ASSERT_TRUE(harness_.file_system.FailReadsOfRandomPage("tree-data"));
  const Status status = harness_.ScanEntries({{}, harness_.next_stamp}).status();
  EXPECT_TRUE(IsCorruption(status)) << status;
  EXPECT_FALSE(harness_.tree().GetDamagedRanges().IsEmpty());
}

TEST_P(TreeReadErrorTest, BlockedQueriesAreAnsweredOnceTheErrorHasPassed) {
  ASSERT_TRUE(harness_.file_system.FailReadsOfRandomPage("tree-data"));
  for (uint64_t number = 0; number < kRecordCount; ++number) harness_.Lookup(MakeKey(number));
  harness_.ReadRange({});
  harness_.SendRound();
  harness_.simulator.RunFor(std::chrono::hours(1));
  ASSERT_GT(harness_.GetOpenQueryCount(), 0);
  ExpectDamageCoversOnlyTheFailingPage();

  harness_.file_system.ClearReadFaults();
  harness_.simulator.RunFor(std::chrono::minutes(3));
  EXPECT_TRUE(harness_.tree().GetDamagedRanges().IsEmpty());
  EXPECT_EQ(harness_.GetOpenQueryCount(), 0);
}

TEST_P(TreeReadErrorTest, SweepMarksOnlyTheUnreadableKeys) {
  ASSERT_TRUE(harness_.file_system.FailReadsOfRandomPage("tree-data"));
  for (uint64_t number = 0; number < kRecordCount; ++number) harness_.Lookup(MakeKey(number));
  harness_.SendRound();
  harness_.simulator.RunFor(std::chrono::seconds(20));
  ExpectDamageCoversOnlyTheFailingPage();
}

TEST_P(TreeReadErrorTest, ScrubMarksOnlyTheUnreadableKeys) {
  ASSERT_TRUE(harness_.file_system.FailReadsOfRandomPage("tree-data"));
  harness_.simulator.RunFor(std::chrono::minutes(15));
  ExpectDamageCoversOnlyTheFailingPage();
}

TEST_P(TreeReadErrorTest, UnreadableManifestIsCorruptionAndDeletesNothing) {
  harness_.Kill();
  harness_.file_system.CrashProcess();
  const uint64_t used_bytes = harness_.file_system.GetUsedBytes();
  // The header, or the first frame.
  harness_.file_system.FailReads("tree-manifest",
                                 {.offset = GetParam() % 2 * kIoAlignment, .size = 1});
  const Status status = harness_.OpenTree();
  EXPECT_TRUE(IsCorruption(status)) << status;
  EXPECT_EQ(harness_.file_system.GetUsedBytes(), used_bytes);

  harness_.file_system.ClearReadFaults();
  ASSERT_TRUE(harness_.OpenTree().ok());
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

TEST(QuerySpillTest, UnreadableQueriesHoldTheirRoundUntilTheyAreReleased) {
  TreeHarness harness(1, MakeOptions(256 * kKiB));
  BufferTree& tree = harness.tree();
  // Rows that are not taken stop the sweep, so the queries are spilled.
  harness.WriteRecords(0, 100, kValueBytes);
  harness.takes_results = false;
  for (uint64_t round = 1; tree.CanAddQueries(); ++round) {
    std::string packed;
    for (int count = 0; count < 100; ++count) {
      const std::string key = MakeKey(harness.DrawBelow(100));
      AppendEntry({key, {}, harness.next_stamp++, EntryKind::kLookup}, packed);
    }
    tree.AddQueries(round, /*stream_id=*/1, packed);
    harness.simulator.RunFor(std::chrono::milliseconds(100));
  }
  harness.file_system.FailReads("tree-data");
  harness.simulator.RunUntil(
      [&] {
        while (tree.TakeResults()) {
        }
        return false;
      },
      std::chrono::seconds(30));
  ASSERT_EQ(harness.crash_count, 0);
  ASSERT_GT(tree.GetQueryLossCount(), 0);
  tree.ReleaseLostQueries(tree.GetQueryLossCount() - 1);
  EXPECT_NE(tree.GetOldestUnansweredRound(), std::nullopt);
  tree.ReleaseLostQueries(tree.GetQueryLossCount());
  EXPECT_EQ(tree.GetOldestUnansweredRound(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreeReadErrorTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace buftree
