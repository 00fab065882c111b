#include <chrono>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr size_t kMemoryBytes = 256 * kKiB;
constexpr uint64_t kRecordCount = 8000;

// Flips bits until a scan, or the scrubber, has found one that matters.
void DamageData(TreeHarness& harness, bool uses_scan) {
  while (harness.tree().GetDamagedRanges().IsEmpty()) {
    ASSERT_TRUE(harness.file_system.FlipRandomBit("tree-data"));
    if (uses_scan) {
      const Status status = harness.ScanEntries({{}, harness.next_stamp}).status();
      EXPECT_EQ(IsCorruption(status), !harness.tree().GetDamagedRanges().IsEmpty());
    } else {
      harness.simulator.RunFor(std::chrono::minutes(3));
    }
  }
}

class TreeFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(TreeFaultTest, DamageStaysLocalUntilDropped) {
  TreeOptions options = MakeOptions(kMemoryBytes);
  options.scrub_interval = std::chrono::minutes(2);
  TreeHarness harness(GetParam(), options);
  harness.WriteRecords(0, kRecordCount, 100);
  harness.Settle();
  DamageData(harness, GetParam() % 2 == 0);
  const RangeSet damaged = harness.tree().GetDamagedRanges();

  harness.WriteRecords(0, kRecordCount, 60);
  harness.Settle();
  for (const KeyRange& range : RangeSet(KeyRange{}).Subtract(damaged)) harness.ReadRange(range);
  harness.AwaitResults();
  EXPECT_GT(harness.row_count, kRecordCount * 9 / 10);

  harness.ReadRange({});
  harness.SendRound();
  harness.Settle();
  EXPECT_EQ(harness.GetOpenQueryCount(), 1);
  for (const KeyRange& range : damaged) harness.DropRange(range);
  EXPECT_TRUE(harness.tree().GetDamagedRanges().IsEmpty());
  harness.AwaitResults();
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

TEST_P(TreeFaultTest, SweepsAndMergesNeverUseDamagedBlocks) {
  TreeHarness harness(GetParam(), MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, kRecordCount, 100);
  harness.Checkpoint("loaded");
  for (int count = 0; count < 10; ++count) harness.file_system.FlipRandomBit("tree-data");
  harness.ReadRange({});
  harness.ReadRange({MakeKey(10)}, kRecordCount / 2);
  for (uint64_t number = 0; number < kRecordCount; number += 20) harness.Lookup(MakeKey(number));
  harness.SendRound();
  harness.WriteRecords(0, kRecordCount, 100);
  ASSERT_FALSE(harness.tree().GetDamagedRanges().IsEmpty());
  const Stamp query_stamp = kRecordCount + 1;
  while (harness.GetOpenQueryCount() != 0) {
    for (const KeyRange& range : RangeSet(harness.tree().GetDamagedRanges())) {
      harness.DropRange(range);
    }
    harness.simulator.RunFor(std::chrono::seconds(5));
  }
  const size_t intact_count = harness.model.Read("", std::string(kEndKey), query_stamp).size();
  EXPECT_GT(intact_count, 0);
  EXPECT_GE(harness.row_count, intact_count);
}

TEST_P(TreeFaultTest, FullDiskDelaysUpdatesButNotQueries) {
  TreeHarness harness(GetParam(), MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, kRecordCount, 100);
  harness.file_system.SetCapacity(GetParam() % 2 == 0 ? 0 : harness.file_system.GetUsedBytes());
  while (harness.simulator.RunUntil([&] { return harness.tree().CanAddUpdates(); },
                                    std::chrono::seconds(30))) {
    harness.Write(MakeKey(harness.DrawBelow(kRecordCount)), harness.MakeValue(1000));
    harness.SendUpdates();
  }
  harness.ReadRange({});
  harness.AwaitResults();
  EXPECT_EQ(harness.row_count, kRecordCount);

  harness.file_system.SetCapacity(kGiB);
  harness.WriteRecords(0, 1000, 100);
  harness.Checkpoint("after");
  harness.Kill();
  harness.file_system.LosePower();
  ASSERT_TRUE(harness.OpenTree().ok());
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
  EXPECT_EQ(harness.crash_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreeFaultTest, testing::Range<uint64_t>(0, 6));

TEST(TreeRecoveryTest, CorruptManifestIsReportedOrHarmless) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, 3000, 100);
  harness.Checkpoint("loaded");
  harness.Kill();
  harness.file_system.LosePower();
  const SimulatedFileSystem::Snapshot snapshot = harness.file_system.TakeSnapshot();
  int error_count = 0;
  for (int attempt = 0; attempt < 100; ++attempt) {
    harness.file_system.RestoreSnapshot(snapshot);
    if (attempt == 0) {
      ASSERT_TRUE(harness.file_system.RemoveFile("tree-manifest").ok());
    } else {
      ASSERT_TRUE(harness.file_system.FlipRandomBit("tree-manifest"));
    }
    const uint64_t used_bytes = harness.file_system.GetUsedBytes();
    if (const Status status = harness.OpenTree(); status.ok()) {
      EXPECT_EQ(harness.tree().GetDurableState(), "loaded");
      harness.ExpectScanMatchesModel({}, harness.next_stamp);
    } else {
      EXPECT_TRUE(IsCorruption(status)) << status;
      EXPECT_EQ(harness.file_system.GetUsedBytes(), used_bytes);
      ++error_count;
    }
    harness.Kill();
  }
  EXPECT_GT(error_count, 5);
}

TEST(TreeRecoveryTest, CreationSurvivesPowerLossAtEveryStep) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  for (uint64_t operation_count = 0; operation_count < 12; ++operation_count) {
    harness.Kill();
    harness.file_system.Wipe();
    harness.InterruptAfter(operation_count);
    const Status status = harness.OpenTree();
    EXPECT_EQ(status.ok(), !harness.file_system.IsInterrupted());
    harness.Kill();
    harness.file_system.LosePower();
    ASSERT_TRUE(harness.OpenTree().ok());
  }
}

TEST(TreeRecoveryTest, FailedSyncEndsTheProcess) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, 10, 100);
  harness.file_system.FailNextSync();
  harness.Checkpoint("lost");
  harness.simulator.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(harness.crash_count, 1);
  EXPECT_EQ(harness.tree().GetDurableState(), "");
}

TEST(TreeRecoveryTest, StateAndHorizonBecomeDurableWithoutRequest) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.WriteRecords(0, 10, 100);
  harness.tree().SetCheckpointState("state");
  harness.tree().AdvanceHorizon(5);
  harness.simulator.RunFor(std::chrono::seconds(3));
  harness.Kill();
  harness.file_system.LosePower();
  ASSERT_TRUE(harness.OpenTree().ok());
  EXPECT_EQ(harness.tree().GetDurableState(), "state");
  EXPECT_FALSE(harness.ScanEntries({{}, 4}).ok());
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

TEST(TreeOptionsTest, RejectsTooLittleMemory) {
  Simulator simulator(1);
  SimulatedRuntime runtime(simulator);
  SimulatedFileSystem file_system;
  EXPECT_TRUE(
      BufferTree::Open(runtime, file_system, MakeOptions(kKiB), [] {}).status().IsInvalid());
}

}  // namespace
}  // namespace buftree
