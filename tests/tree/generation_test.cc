// Merges past the horizon, and the previous generations that they keep.

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "tree/storage/manifest.h"
#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr uint64_t kRecordCount = 6000;
constexpr size_t kValueBytes = 100;

TreeOptions MakeScrubbingOptions() {
  TreeOptions options = MakeOptions(512 * kKiB);
  options.scrub_interval = std::chrono::minutes(30);
  return options;
}

// Starts with merged records. The horizon then stays at `horizon`, as during an export.
class TreeGenerationTest : public testing::Test {
 public:
  TreeGenerationTest() {
    harness.WriteRecords(0, kRecordCount, kValueBytes);
    harness.Settle();
    horizon = harness.next_stamp;
    compacted_bytes = GetStatistics().leaf_bytes;
  }

  TreeStatistics GetStatistics() { return harness.tree().GetStatistics(); }

  // Returns the bytes that the sweep has read.
  uint64_t SweepAllKeys() {
    const uint64_t read_bytes = harness.file_system.GetCounters().read_bytes;
    for (uint64_t number = 0; number < kRecordCount; number += 10) harness.Lookup(MakeKey(number));
    harness.AwaitResults();
    return harness.file_system.GetCounters().read_bytes - read_bytes;
  }

  // Makes the updates durable, and lets a sweep merge them.
  void MergeUpdates(const RangeSet& incomplete_ranges = {}) {
    harness.SendUpdates();
    harness.Checkpoint(std::to_string(harness.next_stamp));
    harness.tree().SetCompleteStamp(harness.next_stamp, incomplete_ranges);
    SweepAllKeys();
  }

  void OverwriteAndMerge(int overwrite_count = 2) {
    SweepAllKeys();
    for (int count = 0; count < overwrite_count; ++count) {
      harness.WriteRecords(0, kRecordCount, kValueBytes);
    }
    MergeUpdates();
  }

  void ExpectEveryStampMatchesModel() {
    for (Stamp stamp = horizon; stamp < harness.next_stamp; stamp += kRecordCount * 2 / 3) {
      harness.AddQueryAt(stamp, {});
      harness.AwaitResults();
      harness.ExpectScanMatchesModel({}, stamp);
      harness.ExpectHistoryMatchesModel({}, harness.next_stamp, stamp);
    }
  }

  TreeHarness harness{1, MakeScrubbingOptions()};
  Stamp horizon = 0;
  uint64_t compacted_bytes = 0;
};

TEST_F(TreeGenerationTest, NewQueriesReadNoOldVersions) {
  // With fewer, the merges for the slice limit can leave a leaf-parent just below the merge ratio.
  OverwriteAndMerge(4);
  EXPECT_GT(GetStatistics().retained_bytes, 4 * compacted_bytes);
  const uint64_t read_count = GetStatistics().generation_counts.read_count;
  EXPECT_LT(SweepAllKeys(), compacted_bytes * 3 / 2);
  EXPECT_EQ(GetStatistics().generation_counts.read_count, read_count);
  ExpectEveryStampMatchesModel();
}

TEST_F(TreeGenerationTest, SpaceReturnsWhenTheHorizonPasses) {
  OverwriteAndMerge();
  ASSERT_GT(GetStatistics().retained_bytes, 0);
  harness.Settle();
  EXPECT_EQ(GetStatistics().retained_bytes, 0);
  EXPECT_LT(harness.file_system.GetUsedBytes(), compacted_bytes * 3 / 2);
  harness.Kill();
  harness.file_system.LosePower();
  ASSERT_TRUE(harness.OpenTree().ok());
  EXPECT_EQ(GetStatistics().retained_bytes, 0);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

TEST_F(TreeGenerationTest, StalledHorizonKeepsAtMostTwoGenerationsOfAKey) {
  size_t max_depth = 0;
  for (int cycle = 0; cycle < 4; ++cycle) {
    OverwriteAndMerge();
    harness.Checkpoint("merged " + std::to_string(cycle));
    harness.Kill();
    const auto generations = tree::Manifest(harness.file_system).Recover().ValueOrDie().generations;
    for (uint64_t number = 0; number < kRecordCount; ++number) {
      max_depth =
          std::max(max_depth, generations.Select({MakeKey(number), MakeKey(number) + '\0'}).size());
    }
    ASSERT_TRUE(harness.OpenTree().ok());
  }
  EXPECT_EQ(max_depth, 2);
  ExpectEveryStampMatchesModel();
}

TEST_F(TreeGenerationTest, ShortSpaceUndoesAndPreventsMerges) {
  OverwriteAndMerge();
  harness.simulator.RunFor(std::chrono::milliseconds(100));
  const uint64_t used_bytes = harness.file_system.GetUsedBytes();
  harness.file_system.SetCapacity(used_bytes * 21 / 20);
  harness.simulator.RunFor(std::chrono::seconds(30));
  EXPECT_GT(GetStatistics().generation_counts.restored_count, 0);
  EXPECT_LT(harness.file_system.GetUsedBytes(), used_bytes - (compacted_bytes / 4));
  harness.file_system.SetCapacity(harness.file_system.GetUsedBytes() * 21 / 20);
  harness.simulator.RunFor(std::chrono::seconds(30));
  EXPECT_EQ(GetStatistics().retained_bytes, 0);
  const uint64_t created_count = GetStatistics().generation_counts.created_count;
  SweepAllKeys();
  EXPECT_EQ(GetStatistics().generation_counts.created_count, created_count);
  ExpectEveryStampMatchesModel();
}

TEST_F(TreeGenerationTest, DropRemovesOldVersionsToo) {
  OverwriteAndMerge();
  const uint64_t retained_bytes = GetStatistics().retained_bytes;
  harness.DropRange({MakeKey(10), MakeKey(kRecordCount * 2 / 3)});
  EXPECT_LT(GetStatistics().retained_bytes, retained_bytes / 2);
  ExpectEveryStampMatchesModel();
}

TEST_F(TreeGenerationTest, BackfillRevivesNoDeletedRecord) {
  const KeyRange range{MakeKey(0), MakeKey(kRecordCount / 4)};
  harness.DropRange(range);
  for (uint64_t number = 0; number < kRecordCount / 4; number += 2) {
    harness.Write(MakeKey(number), std::nullopt);
  }
  for (int cycle = 0; cycle < 4; ++cycle) {
    for (uint64_t number = 0; number < kRecordCount; ++number) {
      if (number % 2 == 1 || !range.Contains(MakeKey(number))) {
        harness.Write(MakeKey(number), harness.MakeValue(2 * kValueBytes));
      }
    }
    MergeUpdates(RangeSet(range));
  }
  EXPECT_GT(GetStatistics().retained_bytes, 0);

  for (uint64_t number = 0; number < kRecordCount / 4; ++number) {
    harness.model.Write(MakeKey(number), number + 1, "copy");
    harness.unsent_updates.push_back({MakeKey(number), "copy", number + 1});
  }
  MergeUpdates(RangeSet(range));
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
  ExpectEveryStampMatchesModel();
}

TEST_F(TreeGenerationTest, ScrubberFindsDamageInAPreviousGeneration) {
  OverwriteAndMerge();
  for (int count = 0; count < 10; ++count) harness.file_system.FlipRandomBit("tree-data");
  harness.simulator.RunFor(std::chrono::minutes(45));
  const RangeSet damaged_ranges = harness.tree().GetDamagedRanges();
  ASSERT_GT(GetStatistics().retained_bytes, compacted_bytes);
  ASSERT_FALSE(damaged_ranges.IsEmpty());
  // A reader would fail at any damage that the scrubber has missed.
  for (const KeyRange& range : damaged_ranges) harness.DropRange(range);
  ExpectEveryStampMatchesModel();
}

}  // namespace
}  // namespace buftree
