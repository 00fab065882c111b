// How passes divide the keys and their memory.

#include <memory>
#include <ranges>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "tree/passes/merging_cursor.h"
#include "tree/passes/query_join.h"
#include "tree/queries/query_arrivals.h"
#include "tree/storage/run_writer.h"
#include "tree/storage/tree_nodes.h"
#include "tree/tree_harness.h"

namespace buftree::tree {
namespace {

// Leaf-parents have 32 to 128 leaves, and at least 8 at a bound of the swept keys.
const TreeOptions kOptions{.memory_bytes = 128 * kMiB,
                           .disk_bytes_per_second = 32 * kMiB,
                           .disk_requests_per_second = 200};

// Returns leaves with one key each, MakeKey(0) to MakeKey(count - 1).
Run MakeLeaves(uint64_t count) {
  Run leaves;
  for (uint64_t number = 0; number < count; ++number) {
    std::string packed;
    AppendEntry({MakeKey(number), "value"}, packed);
    leaves.Insert(BuildResidentExtents(packed, kKiB));
  }
  return leaves;
}

RangeSet FindDenseRanges(uint64_t begin, uint64_t end, uint64_t step) {
  std::string packed;
  for (uint64_t number = begin; number < end; number += step) {
    StoredQuery{MakeKey(number), 1}.AppendTo(packed);
  }
  const QueryBatch batch{.sources = {BuildResidentExtents(packed, kKiB)}};
  return PlanReads(batch, MakeLeaves(64), TreeLimits(kOptions)).ValueOrDie().dense_ranges;
}

TEST(TreeReadPlanTest, DenseRangesEndAtLongGaps) {
  EXPECT_EQ(FindDenseRanges(3, 60, 2), RangeSet(KeyRange{}));
  EXPECT_EQ(FindDenseRanges(20, 40, 1), RangeSet({MakeKey(20), MakeKey(40)}));
  EXPECT_EQ(FindDenseRanges(0, 40, 1), RangeSet({"", MakeKey(40)}));
  EXPECT_TRUE(FindDenseRanges(20, 24, 1).IsEmpty());
  EXPECT_TRUE(FindDenseRanges(0, 64, 5).IsEmpty());
}

TEST(TreeReadPlanTest, LeafParentsFollowTheSweptRanges) {
  const TreeLimits limits(kOptions);
  const RunMap runs = {{kLeafRunId, MakeLeaves(256)}};
  const RangeSet damaged_ranges;
  RangeSet swept_ranges;
  const Horizon horizon;
  TreeNodes nodes(runs, damaged_ranges, swept_ranges, horizon, limits);
  const auto list_leaf_counts = [&] {
    nodes.Refresh({});
    return nodes.root().children | std::views::transform(&TreeNode::leaf_count) |
           std::ranges::to<std::vector>();
  };
  EXPECT_EQ(list_leaf_counts(), (std::vector<size_t>{64, 64, 64, 64}));
  // The upper bound is too close to the end of its leaf-parent.
  swept_ranges = RangeSet({MakeKey(10), MakeKey(125)});
  EXPECT_EQ(list_leaf_counts(), (std::vector<size_t>{10, 54, 64, 64, 64}));
  EXPECT_EQ(list_leaf_counts(), (std::vector<size_t>{10, 54, 64, 64, 64}));
  swept_ranges = {};
  EXPECT_EQ(list_leaf_counts(), (std::vector<size_t>{64, 64, 64, 64}));
}

TEST(TreeReadPlanTest, AnEarlyRoundEndsBeforeTheRunThatItSharesWithLaterOnes) {
  tree::Run run = MakeLeaves(30);
  const KeyRange lower{"", MakeKey(10)};
  const KeyRange upper{MakeKey(10)};
  // The sweep takes the lower keys between the arrivals of rounds 1 and 2.
  QueryArrivals arrivals;
  arrivals.Add(1, 10, Time(100));
  arrivals.RemoveRange(lower, run);
  arrivals.Add(2, 20, Time(200));
  EXPECT_EQ(arrivals.GetMinRound(), 1);
  EXPECT_EQ(arrivals.GetFirstTime(), Time(100));
  run.Remove(upper);
  arrivals.RemoveRange(upper, run);
  EXPECT_EQ(arrivals.GetMinRound(), 2);
  EXPECT_EQ(arrivals.GetFirstTime(), Time(200));
  run.Remove(lower);
  arrivals.RemoveRange(lower, run);
  EXPECT_TRUE(arrivals.list().empty());
}

TEST(TreeReadPlanTest, CursorsBorrowMemoryForLargerReads) {
  constexpr uint64_t kRunCount = 16;
  constexpr uint64_t kEntryCount = kRunCount * 1000;
  constexpr size_t kShareBytes = 64 * kKiB;
  const TreeLimits limits(kOptions);
  SimulatedFileSystem file_system(1);
  const auto file = std::make_shared<DataFile>(file_system.CreateFile("data").ValueOrDie());
  const auto make_value = [](uint64_t number) {
    SeededRandom random(number);
    std::string value(1000, '\0');
    for (char& byte : value) byte = static_cast<char>(random.Generate());
    return value;
  };
  std::vector<ExtentList> sources(kRunCount);
  for (uint64_t run = 0; run < kRunCount; ++run) {
    RunWriter writer({.block_bytes = 4 * kKiB, .extent_bytes = limits.extent_bytes});
    for (uint64_t number = run; number < kEntryCount; number += kRunCount) {
      writer.Append({MakeKey(number), make_value(number)});
    }
    writer.Finish();
    for (EncodedExtent& extent : writer.TakeExtents()) {
      const AlignedBuffer buffer(extent.contents.size());
      std::ranges::fill(buffer.span(), '\0');
      std::ranges::copy(extent.contents, buffer.data());
      const uint64_t offset = file->Allocate(buffer.size());
      ASSERT_TRUE(file->file().Write(offset, buffer.span(), IoPriority::kForeground).ok());
      sources[run].push_back(std::make_shared<Extent>(std::move(extent.index), file, offset));
    }
  }

  const size_t decoder_bytes = limits.run_block_bytes * 3 / 2;
  MergingCursor cursor(std::move(sources), {}, kRunCount * (kShareBytes + decoder_bytes), limits);
  uint64_t number = 0;
  for (; cursor.LoadEntry(); cursor.Next(), ++number) {
    ASSERT_EQ(cursor.entry(), (Entry{MakeKey(number), make_value(number)}));
    // Each read may be padded to whole pages.
    ASSERT_GE(cursor.context().free_bytes, -static_cast<int64_t>(kRunCount * 2 * kIoAlignment));
  }
  EXPECT_EQ(number, kEntryCount);
  const IoCounters counters = file_system.GetCounters();
  EXPECT_GT(counters.read_bytes / counters.read_count, kShareBytes * 9 / 8);
}

}  // namespace
}  // namespace buftree::tree
