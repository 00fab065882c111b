// Bounds on the bytes that the tree moves.

#include <algorithm>
#include <chrono>
#include <optional>
#include <ranges>

#include <gtest/gtest.h>

#include "tree/storage/manifest.h"
#include "tree/tree_harness.h"
#include "tree/tree_limits.h"

namespace buftree {
namespace {

constexpr size_t kMemoryBytes = 4 * kMiB;
constexpr size_t kValueBytes = 200;

TEST(TreeMovementTest, FlushedRunsAreLargerThanTheMemoryForUpdates) {
  const TreeOptions options{.memory_bytes = kMemoryBytes};
  TreeHarness harness(1, options);
  for (int round = 0; round < 400; ++round) {
    for (int index = 0; index < 100; ++index) {
      harness.Write(MakeKey(harness.DrawBelow(UINT64_MAX)), harness.MakeValue(kValueBytes));
    }
    harness.SendUpdates();
    harness.simulator.RunFor(std::chrono::milliseconds(20));
  }
  harness.Checkpoint("flushed");
  harness.Kill();
  tree::RunMap runs = tree::Manifest(harness.file_system).Recover().ValueOrDie().runs;
  ASSERT_FALSE(runs.contains(tree::kLeafRunId));
  const uint64_t largest_bytes =
      std::ranges::max(runs | std::views::values | std::views::transform(&tree::Run::GetBytes));
  EXPECT_GT(largest_bytes, tree::TreeLimits(options).update_bytes);
}

TEST(TreeMovementTest, AppendsDoNotRewriteEarlierLeaves) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, 5000, kValueBytes);
  harness.Settle();
  const uint64_t leaf_bytes = harness.tree().GetStatistics().leaf_bytes;
  const uint64_t written_bytes = harness.file_system.GetCounters().written_bytes;
  harness.WriteRecords(5000, 5500, kValueBytes);
  harness.Settle();
  EXPECT_EQ(harness.tree().GetStatistics().buffered_bytes, 0);
  EXPECT_LT(harness.file_system.GetCounters().written_bytes - written_bytes, leaf_bytes / 2);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

Task<> DelayCommit(Runtime* runtime) {
  if (runtime != nullptr) co_await Sleep(*runtime, std::chrono::milliseconds(600));
}

TEST(TreeMovementTest, MergeThatOutrunsTheCommitsOnASmallDiskEnds) {
  TreeOptions options = MakeOptions(kMemoryBytes);
  std::optional<SimulatedRuntime> runtime;
  options.commit_barrier = [&] { return DelayCommit(runtime ? &*runtime : nullptr); };
  TreeHarness harness(1, options);
  harness.WriteRecords(0, 15000, kValueBytes);
  harness.Settle();
  // The horizon keeps both versions, so the merge frees nothing in the end.
  harness.WriteRecords(0, 15000, kValueBytes);
  harness.Checkpoint("written");
  runtime.emplace(harness.simulator);
  const uint64_t used_bytes = harness.file_system.GetUsedBytes();
  harness.file_system.SetCapacity(used_bytes + (used_bytes / 4));
  const uint64_t written_bytes = harness.file_system.GetCounters().written_bytes;
  harness.simulator.RunFor(std::chrono::seconds(120));
  EXPECT_LT(harness.file_system.GetCounters().written_bytes - written_bytes, 3 * used_bytes);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
  // It must not outlive the harness's simulator.
  runtime.reset();
}

TEST(TreeMovementTest, ConcurrentPassesReadTheLeavesAboutOnce) {
  TreeHarness harness(1, {.memory_bytes = kMemoryBytes});
  constexpr uint64_t kRecordCount = 60000;
  harness.WriteRecords(0, kRecordCount, kValueBytes);
  harness.Settle();
  harness.Settle();
  const TreeStatistics statistics = harness.tree().GetStatistics();
  ASSERT_GE(statistics.height, 3);
  const uint64_t read_bytes = harness.file_system.GetCounters().read_bytes;
  // Several of the ranges cross the boundary between any two passes.
  for (uint64_t number = 0; number < kRecordCount; number += 20) {
    harness.ReadRange({MakeKey(number), MakeKey(number + 50)});
  }
  harness.AwaitResults();
  EXPECT_LT(harness.file_system.GetCounters().read_bytes - read_bytes,
            statistics.leaf_bytes * 5 / 4);
}

TEST(TreeMovementTest, PassMergesALeafParentWhoseFirstKeysAreNoLongerRead) {
  constexpr uint64_t kRecordCount = 6000;
  constexpr uint64_t kDeletedCount = 1500;
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  const auto look_up_keys = [&](uint64_t begin) {
    for (uint64_t number = begin; number < kRecordCount; number += 5) {
      harness.Lookup(MakeKey(number));
    }
    harness.AwaitResults();
  };
  harness.WriteRecords(0, kRecordCount, kValueBytes);
  harness.Settle();
  ASSERT_EQ(harness.tree().GetStatistics().height, 2);
  look_up_keys(0);
  for (uint64_t number = 0; number < kDeletedCount; ++number) {
    harness.Write(MakeKey(number), std::nullopt);
  }
  // A steady rate of updates prevents the merges of an idle tree.
  for (int step = 0; step < 3 * 45; ++step) {
    const uint64_t begin = kDeletedCount + (step % 45 * 100);
    harness.WriteRecords(begin, begin + 100, kValueBytes);
    harness.simulator.RunFor(std::chrono::milliseconds(20));
  }
  harness.Checkpoint("written");
  harness.tree().AdvanceHorizon(harness.next_stamp);
  ASSERT_GT(harness.tree().GetStatistics().buffered_bytes, kDeletedCount * kValueBytes);
  look_up_keys(kDeletedCount);
  EXPECT_EQ(harness.tree().GetStatistics().buffered_bytes, 0);
}

TEST(TreeMovementTest, RangesOverOneHotKeyNeedFewPasses) {
  TreeHarness harness(1, MakeOptions(256 * kKiB));
  harness.WriteRecords(0, 1000, 100);
  const std::string key = MakeKey(500) + "hot";
  std::string packed;
  const std::string value = EncodeRangeValue({MakeKey(501)});
  constexpr size_t kRangeCount = 5000;
  for (size_t index = 0; index < kRangeCount; ++index) {
    harness.Write(key, harness.MakeValue(100));
    AppendEntry({MakeKey(500) + "h", value, harness.next_stamp++, EntryKind::kRange}, packed);
  }
  harness.SendUpdates();
  harness.simulator.RunFor(std::chrono::seconds(120));
  harness.takes_results = false;
  const uint64_t read_bytes = harness.file_system.GetCounters().read_bytes;
  harness.tree().AddQueries(1, 0, packed, {});
  size_t row_count = 0;
  harness.WaitUntil([&] {
    while (const auto chunk = harness.tree().TakeResults()) {
      for (const Entry row : EntryRange(chunk->packed)) {
        ++row_count;
        EXPECT_EQ(row.value, harness.model.Read(key, MakeKey(501), row.stamp).front().second);
      }
    }
    return !harness.tree().GetOldestUnansweredRound();
  });
  EXPECT_EQ(row_count, kRangeCount);
  // A pass has memory for about 30 of the ranges, so one pass per 30 would read 100 times the tree.
  EXPECT_LT(harness.file_system.GetCounters().read_bytes - read_bytes,
            20 * harness.tree().GetStatistics().disk_bytes);
}

TEST(TreeMovementTest, RangesWithoutMemoryReadAHotKeyOnce) {
  TreeHarness harness(1, MakeOptions(1 * kMiB));
  harness.WriteRecords(0, 1000, 100);
  const std::string key = MakeKey(500) + "hot";
  // The active ranges have memory for about 50.
  for (int index = 0; index < 300; ++index) {
    for (int count = 0; count < 100; ++count) harness.Write(key, harness.MakeValue(100));
    harness.ReadRange({MakeKey(500) + "h" + std::to_string(index % 3), MakeKey(502)});
    harness.Lookup(key);
  }
  harness.SendUpdates();
  harness.simulator.RunFor(std::chrono::seconds(120));
  const uint64_t read_bytes = harness.file_system.GetCounters().read_bytes;
  harness.SendRound();
  harness.AwaitResults();
  EXPECT_EQ(harness.row_count, 3 * 300);
  EXPECT_LT(harness.file_system.GetCounters().read_bytes - read_bytes,
            1.2 * harness.tree().EstimateBytes({}));
}

TEST(TreeMovementTest, LateResultsLowerTheReportedLimitUntilTheyAreTaken) {
  constexpr uint64_t kRecordCount = 20000;
  TreeHarness harness(1, MakeOptions(256 * kKiB));
  harness.WriteRecords(0, kRecordCount, 100);
  harness.Settle();
  // Adds 1,000 updates per second for 10 s, and returns the limit that the tree then reports.
  const auto measure_limit = [&] {
    harness.simulator.RunFor(std::chrono::seconds(2));
    for (int step = 0; step < 1000; ++step) {
      EXPECT_TRUE(harness.tree().CanAddUpdates());
      harness.WriteRecords(0, 10, 1);
      harness.simulator.RunFor(std::chrono::milliseconds(10));
    }
    return harness.tree().GetStatistics().pacing.sweep_limit;
  };

  // The first passes return one row each, and the later ones wait for their results to be taken.
  harness.takes_results = false;
  std::string packed;
  for (uint64_t number = 0; number < kRecordCount; number += 1000) {
    const std::string value = EncodeRangeValue({MakeKey(number + (number < 3000 ? 1 : 1000))});
    AppendEntry({MakeKey(number), value, harness.next_stamp++, EntryKind::kRange}, packed);
  }
  harness.tree().AddQueries(1, 0, packed, std::chrono::seconds(100));
  // The age of the queries alone sets no limit.
  EXPECT_EQ(measure_limit(), std::nullopt);
  harness.simulator.RunFor(std::chrono::seconds(100));
  // The limit is 0.25 updates per record in about 120 s.
  EXPECT_NEAR(measure_limit().value_or(0), 42, 8);

  harness.WaitUntil([&] {
    while (harness.tree().TakeResults()) continue;
    return !harness.tree().GetOldestUnansweredRound();
  });
  EXPECT_EQ(measure_limit(), std::nullopt);
}

}  // namespace
}  // namespace buftree
