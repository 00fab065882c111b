// Passes that read only the granules which their queries select.

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "tree/storage/run.h"
#include "tree/storage/run_writer.h"
#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr uint64_t kKeyCount = 60'000;
constexpr size_t kValueBytes = 100;
constexpr size_t kMemoryBytes = 4 * kMiB;

// Those of a large tree, at the size of a test.
tree::TreeLimits MakeSparseLimits(const TreeOptions& options) {
  tree::TreeLimits limits(options);
  limits.filter_bytes = kMemoryBytes / 6;
  limits.index_bytes += limits.filter_bytes;
  limits.cheap_query_rate = 1000;
  return limits;
}

// The horizon stays at the end of the load, so later updates remain in slices for long.
class SparsePassTest : public testing::TestWithParam<uint64_t> {
 public:
  SparsePassTest() {
    harness.WriteRecords(0, kKeyCount, kValueBytes);
    harness.Settle();
  }

  // The versions of a few hot keys fill several granules.
  uint64_t DrawNumber() {
    return harness.DrawBelow(20) == 0 ? 1000 * harness.DrawBelow(3)
                                      : harness.DrawBelow(kKeyCount + 100);
  }

  void WriteUpdates(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const bool is_delete = harness.DrawBelow(5) == 0;
      harness.Write(MakeKey(DrawNumber()),
                    is_delete ? std::nullopt : std::optional(harness.MakeValue(kValueBytes)));
    }
    harness.SendUpdates();
  }

  void AddRandomQuery() {
    const uint64_t number = DrawNumber();
    const std::string key = MakeKey(number);
    const Stamp stamp = harness.DrawBelow(4) == 0
                            ? kKeyCount + 1 + harness.DrawBelow(harness.next_stamp - kKeyCount)
                            : harness.next_stamp++;
    const uint64_t choice = harness.DrawBelow(100);
    if (choice == 0) {
      harness.AddQueryAt(stamp, {key, MakeKey(number + 2000)});
    } else if (choice < 10) {
      harness.AddQueryAt(stamp, {key, MakeKey(number + harness.DrawBelow(100))});
    } else if (choice < 20) {
      harness.AddQueryAt(stamp, {key}, 1 + harness.DrawBelow(300));
    } else {
      harness.AddQueryAt(stamp, {key, key + '\0'}, kNoLimit, true);
    }
  }

  void Restart() {
    harness.Checkpoint(std::to_string(harness.next_stamp));
    harness.Kill();
    ASSERT_EQ(harness.OpenTree(), Status::OK());
  }

  const TreeOptions options = MakeOptions(kMemoryBytes, 1 + (2 * GetParam()));
  TreeHarness harness{GetParam(), options, MakeSparseLimits(options)};
};

TEST_P(SparsePassTest, MatchesModel) {
  for (int round = 0; round < 80 && !HasFailure(); ++round) {
    WriteUpdates(harness.DrawBelow(1500));
    for (size_t count = harness.DrawBelow(100); count > 0; --count) AddRandomQuery();
    if (round % 3 == 0) harness.SendUrgentRound();
    if (const uint64_t number = DrawNumber(); round % 10 == 1) {
      harness.DropRange({MakeKey(number), MakeKey(number + 300)});
    }
    harness.AwaitResults();
    if (round % 30 == 29) Restart();
  }
  EXPECT_GT(harness.row_count, 10'000);
}

TEST_P(SparsePassTest, SkippedGranulesHideNoRangeTombstone) {
  for (int round = 0; round < 30 && !HasFailure(); ++round) {
    for (int count = 0; count < 5; ++count) {
      const uint64_t number = DrawNumber();
      harness.DeleteRange({MakeKey(number), MakeKey(number + harness.DrawBelow(kKeyCount / 100))});
    }
    if (round % 10 == 3) harness.DeleteRange({MakeKey(0), MakeKey(kKeyCount)}, 2 * round);
    WriteUpdates(harness.DrawBelow(1500));
    for (size_t count = harness.DrawBelow(100); count > 0; --count) AddRandomQuery();
    if (round % 3 == 0) harness.SendUrgentRound();
    harness.AwaitResults();
    if (round == 20) Restart();
  }
  EXPECT_GT(harness.row_count, 3000);
}

TEST_P(SparsePassTest, LookupsSkipTheSlicesAlsoAfterARestart) {
  constexpr uint64_t kLookupCount = 50;
  WriteUpdates(kKeyCount / 3);
  Restart();
  const uint64_t buffered_bytes = harness.tree().GetStatistics().buffered_bytes;
  ASSERT_GT(buffered_bytes, kKeyCount / 6 * kValueBytes);
  const uint64_t read_count = harness.file_system.GetCounters().read_count;
  for (uint64_t index = 0; index < kLookupCount; ++index) {
    harness.Lookup(MakeKey(index * kKeyCount / kLookupCount) + "absent");
  }
  harness.AwaitResults();
  EXPECT_LE(harness.file_system.GetCounters().read_count - read_count, kLookupCount * 6 / 5);
}

TEST_P(SparsePassTest, ReadErrorInABatchDamagesOnlyItsGranule) {
  ASSERT_TRUE(harness.file_system.FailReadsOfRandomPage("tree-data"));
  for (uint64_t offset = 0; offset < 1000; offset += 20) {
    for (uint64_t number = offset; number < kKeyCount; number += 1000) {
      harness.Lookup(MakeKey(number));
    }
    harness.SendRound();
    harness.simulator.RunFor(std::chrono::seconds(1));
  }
  EXPECT_FALSE(harness.tree().GetDamagedRanges().IsEmpty());
  // A page touches at most two granules, of about 70 records each.
  EXPECT_GE(harness.GetOpenQueryCount(), 1);
  EXPECT_LE(harness.tree().EstimateBytes(*harness.tree().GetDamagedRanges().begin()), 20 * kKiB);
  EXPECT_GE(harness.row_count, (kKeyCount / 20) - 8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SparsePassTest, testing::Range<uint64_t>(0, 3));

TEST(SparseLimitsTest, OnlyLargeTreesOnFastDisksHaveSparsePasses) {
  EXPECT_FALSE(tree::TreeLimits({.memory_bytes = 121 * kMiB}).HasSparsePasses());
  EXPECT_FALSE(
      tree::TreeLimits({.memory_bytes = kGiB, .disk_requests_per_second = 200}).HasSparsePasses());
  EXPECT_TRUE(tree::TreeLimits({.memory_bytes = kGiB}).HasSparsePasses());
}

TEST(RunTotalsTest, EstimateEqualsTheSummaryAfterEdits) {
  SeededRandom random(1);
  std::string packed;
  for (Stamp stamp = 1; stamp < 20'000; ++stamp) {
    AppendEntry({MakeKey(stamp % 3 == 0 ? 500 : stamp % 1000), "value", stamp}, packed);
  }
  tree::Run run(tree::BuildResidentExtents(packed, kKiB));
  const auto draw_range = [&](uint64_t max_width) {
    const uint64_t number = random.GenerateBelow(1000);
    return KeyRange{MakeKey(number), MakeKey(number + random.GenerateBelow(max_width))};
  };
  for (int step = 0; step < 300; ++step) {
    const KeyRange removed_range = draw_range(30);
    const tree::Run part = run.Clip(removed_range);
    run.Remove(removed_range);
    if (step % 10 != 0) run.Insert(part.extents());
    const KeyRange range = draw_range(1000);
    ASSERT_EQ(run.EstimateBytes(range), run.Summarize(range).bytes);
    ASSERT_EQ(run.GetBytes(), run.Summarize(KeyRange{}).bytes);
  }
}

}  // namespace
}  // namespace buftree
