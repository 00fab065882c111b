#include "tree/horizon.h"

#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

TEST(HorizonTest, RaiseKeepsTheHigherStampOfEachKey) {
  const Horizon first(10, {{{"d", "f"}, 3}, {{"b", "d"}, 5}});
  const Horizon raised = first.Raise(Horizon(7, {{{"c", "e"}, 4}}));
  EXPECT_EQ(raised,
            Horizon(10, {{{"b", "c"}, 7}, {{"c", "d"}, 5}, {{"d", "e"}, 4}, {{"e", "f"}, 7}}));
  EXPECT_EQ(raised.GetMinStamp({"a", "d"}), 5);
  EXPECT_EQ(raised.GetMaxStamp({"b", "f"}), 7);
  EXPECT_EQ(raised.GetRangesBelow(7, {"a", "dd"}), RangeSet({"c", "dd"}));
  EXPECT_EQ(raised.Raise(Horizon(10)).SelectSteps().size(), 1);
}

TEST(HorizonTest, LeavesShrinkWhenTheHorizonPassesMostOfTheirVersions) {
  TreeHarness harness(1, MakeOptions(512 * kKiB));
  for (int count = 0; count < 40; ++count) harness.WriteRecords(0, 2000, 100);
  harness.simulator.RunFor(std::chrono::seconds(60));
  const uint64_t held_bytes = harness.tree().GetStatistics().disk_bytes;
  harness.tree().AdvanceHorizon(harness.next_stamp - (3 * 2000));
  harness.simulator.RunFor(std::chrono::seconds(60));
  EXPECT_LT(harness.tree().GetStatistics().disk_bytes, held_bytes / 4);

  const uint64_t written_bytes = harness.file_system.GetCounters().written_bytes;
  harness.simulator.RunFor(std::chrono::seconds(60));
  EXPECT_EQ(harness.file_system.GetCounters().written_bytes, written_bytes);
}

// The parameter is the number of records in the range whose horizon is held.
class HeldRangeTest : public testing::TestWithParam<uint64_t> {};

TEST_P(HeldRangeTest, KeepsOldVersionsOfThatRangeOnly) {
  constexpr uint64_t kRecordCount = 1000;
  constexpr size_t kValueBytes = 100;
  const uint64_t first_held = kRecordCount / 2;
  const uint64_t end_held = first_held + GetParam();
  const KeyRange held_range{MakeKey(first_held), MakeKey(end_held) + '\0'};
  TreeHarness harness(1, MakeOptions(4 * kMiB));
  harness.WriteRecords(0, kRecordCount, kValueBytes);
  harness.Settle();
  const uint64_t compacted_bytes = harness.tree().GetStatistics().leaf_bytes;
  const Stamp held_stamp = harness.next_stamp;

  for (int count = 0; count < 30; ++count) {
    harness.WriteRecords(0, count == 0 ? end_held : first_held, kValueBytes);
    harness.WriteRecords(end_held + 1, kRecordCount, kValueBytes);
    harness.Checkpoint(std::to_string(count));
    harness.tree().AdvanceHorizon(Horizon(harness.next_stamp, {{held_range, held_stamp}}));
  }
  harness.simulator.RunFor(std::chrono::seconds(60));
  const TreeStatistics statistics = harness.tree().GetStatistics();
  EXPECT_LT(statistics.leaf_bytes + statistics.buffered_bytes, 3 * compacted_bytes);

  harness.Checkpoint("last");
  harness.Kill();
  ASSERT_TRUE(harness.OpenTree().ok());
  harness.ExpectScanMatchesModel(held_range, held_stamp);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
  EXPECT_TRUE(harness.ScanEntries({{held_range.lower}, held_stamp}).status().IsInvalid());
}

INSTANTIATE_TEST_SUITE_P(RecordCounts, HeldRangeTest, testing::Values(0, 10, 400));

}  // namespace
}  // namespace buftree
