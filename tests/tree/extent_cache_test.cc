// Spare memory holds a fixed set of extents, so that readers need less of the disk.

#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

using std::chrono::seconds;

constexpr size_t kMemoryBytes = 8 * kMiB;
constexpr size_t kValueBytes = 1000;

TreeOptions MakeCacheOptions() {
  TreeOptions options = MakeOptions(kMemoryBytes);
  options.scrub_interval = std::chrono::hours(1000);
  return options;
}

tree::TreeLimits MakeLimits(const TreeOptions& options) {
  tree::TreeLimits limits(options);
  limits.min_working_bytes = kMemoryBytes / 4;
  return limits;
}

std::string MakeTableKey(char table_id, uint64_t number) {
  std::string key = MakeKey(number);
  key[3] = table_id;
  return key;
}

class ExtentCacheTest : public testing::Test {
 protected:
  void LoadRecords(uint64_t record_count) {
    harness_.WriteRecords(0, record_count, kValueBytes);
    harness_.Checkpoint(std::to_string(record_count));
    harness_.Settle();
  }

  void Restart() {
    harness_.Kill();
    ASSERT_EQ(harness_.OpenTree(), Status::OK());
  }

  // Returns the bytes that the query reads from the disk.
  uint64_t ReadRange(const KeyRange& range) {
    const uint64_t read_bytes = harness_.file_system.GetCounters().read_bytes;
    harness_.ReadRange(range);
    harness_.AwaitResults();
    return harness_.file_system.GetCounters().read_bytes - read_bytes;
  }

  TreeStatistics GetStatistics() { return harness_.tree().GetStatistics(); }

  TreeHarness harness_{1, MakeCacheOptions(), MakeLimits(MakeCacheOptions())};
};

TEST_F(ExtentCacheTest, TableThatFitsIsNeverRead) {
  LoadRecords(1000);
  EXPECT_EQ(ReadRange({}), 0);
}

TEST_F(ExtentCacheTest, RepeatedLookupsReadOnlyOnceAfterARestart) {
  LoadRecords(2000);
  Restart();
  const auto look_up_keys = [this] {
    const uint64_t read_bytes = harness_.file_system.GetCounters().read_bytes;
    for (uint64_t number = 0; number < 2000; number += 100) harness_.Lookup(MakeKey(number));
    harness_.AwaitResults();
    return harness_.file_system.GetCounters().read_bytes - read_bytes;
  };
  EXPECT_GT(look_up_keys(), 0);
  harness_.simulator.RunFor(seconds(5));
  EXPECT_EQ(look_up_keys(), 0);
}

TEST_F(ExtentCacheTest, EverySweepOfALargerTableSavesTheSizeOfTheCache) {
  LoadRecords(16'000);
  Restart();
  const uint64_t uncached_bytes = ReadRange({});
  for (int cycle = 0; cycle < 3; ++cycle) {
    harness_.simulator.RunFor(seconds(5));
    const uint64_t cached_bytes = GetStatistics().cached_bytes;
    EXPECT_GT(cached_bytes, kMemoryBytes / 3);
    EXPECT_LT(cached_bytes, kMemoryBytes * 3 / 4 * 72 / 100);
    EXPECT_LT(ReadRange({}), uncached_bytes - (cached_bytes * 9 / 10));
  }
}

TEST_F(ExtentCacheTest, SmallTableDisplacesALargeOne) {
  for (uint64_t number = 0; number < 200; ++number) {
    harness_.Write(MakeTableKey(2, number), harness_.MakeValue(kValueBytes));
  }
  LoadRecords(16'000);
  Restart();
  const KeyRange small_table{MakeTableKey(2, 0), MakeTableKey(3, 0)};
  ReadRange({MakeKey(0), MakeKey(16'000)});
  harness_.simulator.RunFor(seconds(5));
  EXPECT_GT(ReadRange(small_table), 0);
  ReadRange({MakeKey(0), MakeKey(16'000)});
  harness_.simulator.RunFor(seconds(5));
  EXPECT_EQ(ReadRange(small_table), 0);
}

TEST_F(ExtentCacheTest, DroppedRangeLeavesTheCache) {
  LoadRecords(1000);
  EXPECT_GT(GetStatistics().cached_bytes, 0);
  harness_.DropRange({});
  harness_.simulator.RunFor(seconds(5));
  EXPECT_EQ(GetStatistics().cached_bytes, 0);
}

TEST(ExtentCacheScrubTest, ScrubberFindsDamageBehindACopy) {
  TreeOptions options = MakeCacheOptions();
  options.scrub_interval = seconds(10);
  TreeHarness harness(1, options, MakeLimits(options));
  harness.WriteRecords(0, 1000, kValueBytes);
  harness.Checkpoint("loaded");
  harness.Settle();
  ASSERT_GE(harness.tree().GetStatistics().cached_bytes, 1000 * kValueBytes);
  harness.file_system.FailReads("tree-data");
  harness.simulator.RunFor(seconds(30));
  EXPECT_FALSE(harness.tree().GetDamagedRanges().IsEmpty());
}

TEST(ExtentCacheLimitTest, SmallBudgetHasNoCache) {
  TreeHarness harness(1, MakeOptions(121 * kMiB));
  harness.WriteRecords(0, 1000, kValueBytes);
  harness.Checkpoint("loaded");
  harness.Settle();
  EXPECT_EQ(harness.tree().GetStatistics().cached_bytes, 0);
}

}  // namespace
}  // namespace buftree
