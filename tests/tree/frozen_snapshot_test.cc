// Pinned stamps that the horizon passes, and the frozen snapshots that serve them.

#include <chrono>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"
#include "tree/version_resolver.h"

namespace buftree {
namespace {

constexpr uint64_t kKeyCount = 6000;
constexpr size_t kValueBytes = 100;

TreeOptions MakeScrubbingOptions(size_t thread_count) {
  TreeOptions options = MakeOptions(512 * kKiB, thread_count);
  options.scrub_interval = std::chrono::minutes(30);
  return options;
}

// Starts with merged records, and with a pin that sees exactly those.
class FrozenSnapshotTest : public testing::Test {
 public:
  explicit FrozenSnapshotTest(uint64_t seed = 0)
      : harness(seed, MakeScrubbingOptions(1 + seed % 4)) {
    harness.WriteRecords(0, kKeyCount, kValueBytes);
    harness.Settle();
    compacted_bytes = GetStatistics().leaf_bytes;
    AddPin();
  }

  TreeStatistics GetStatistics() { return harness.tree().GetStatistics(); }
  void AddPin() { pins.insert(harness.next_stamp++); }

  KeyRange DrawRange() {
    const uint64_t number = harness.DrawBelow(kKeyCount);
    return {MakeKey(number), MakeKey(number + 1 + harness.DrawBelow(kKeyCount / 2))};
  }

  // Does what a node does once all updates are durable.
  void ReleaseUnpinnedStamps(const RangeSet& incomplete_ranges = {}) {
    harness.SendRound();
    harness.Checkpoint(std::to_string(++checkpoint_count));
    const Stamp horizon = harness.GetSafeHorizon();
    std::set<Stamp> stamps(pins.begin(), pins.lower_bound(horizon));
    stamps.insert(horizon);
    std::vector<PinGap> gaps;
    for (auto pin = stamps.begin(); *pin != horizon; ++pin) {
      gaps.push_back({{}, {*pin + 1, *std::next(pin)}});
    }
    harness.tree().SetCompleteStamp(harness.next_stamp, incomplete_ranges);
    harness.tree().AdvanceHorizon(*stamps.begin());
    harness.tree().ReleaseStamps(gaps);
  }

  void AddDenseLookups() {
    for (uint64_t number = 0; number < kKeyCount; number += 10) harness.Lookup(MakeKey(number));
  }

  // Returns the bytes that the sweep has read.
  uint64_t SweepAllKeys() {
    const uint64_t read_bytes = harness.file_system.GetCounters().read_bytes;
    AddDenseLookups();
    harness.AwaitResults();
    return harness.file_system.GetCounters().read_bytes - read_bytes;
  }

  // Some keys return to an earlier value.
  void WriteUpdates(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const uint64_t choice = harness.DrawBelow(8);
      harness.Write(MakeKey(harness.DrawBelow(kKeyCount)),
                    choice == 0 ? std::nullopt
                                : std::optional(harness.MakeValue(choice == 1 ? 0 : kValueBytes)));
    }
  }

  void RunCycles(int cycle_count) {
    for (int cycle = 0; cycle < cycle_count; ++cycle) {
      for (int round = 0; round < 6; ++round) {
        WriteUpdates(kKeyCount / 3);
        ReleaseUnpinnedStamps();
      }
      SweepAllKeys();
    }
    ReleaseUnpinnedStamps();
    harness.simulator.RunFor(std::chrono::seconds(60));
  }

  void ExpectReadersMatchModel() {
    std::set<Stamp> stamps = pins;
    stamps.insert(harness.next_stamp++);
    for (const Stamp stamp : stamps) harness.AddQueryAt(stamp, {});
    harness.AwaitResults();
    for (const Stamp stamp : stamps) {
      harness.ExpectScanMatchesModel({}, stamp);
      harness.ExpectHistoryMatchesModel({}, harness.next_stamp, stamp);
    }
  }

  // Replaces `range` with a copy of its history. Merges run between the halves of the copy.
  void BackfillRange(const KeyRange& range) {
    harness.AwaitResults();
    const std::string history = harness.ScanEntries({range, harness.next_stamp, true}).ValueOrDie();
    harness.tree().DropObsoleteRange(range);
    size_t copied_bytes = 0;
    size_t end_bytes = 0;
    tree::VersionResolver resolver;
    std::string packed;
    for (const Entry entry : EntryRange(history)) {
      // AdvanceHorizon requires this of a backfill.
      if (resolver.ResolveVersion(entry).IsVisibleFrom(pins.empty() ? harness.next_stamp
                                                                    : *pins.begin())) {
        AppendEntry(entry, packed);
      }
      end_bytes += GetPackedSize(entry);
      if (packed.size() < 8 * kKiB && end_bytes < history.size()) continue;
      harness.WaitUntil([&] { return harness.tree().CanAddUpdates(); });
      harness.tree().AddCopies(std::exchange(packed, {}));
      if (std::exchange(copied_bytes, end_bytes) <= history.size() / 2 &&
          end_bytes > history.size() / 2) {
        ReleaseUnpinnedStamps(RangeSet(range));
        harness.simulator.RunFor(std::chrono::seconds(30));
      }
    }
    harness.Checkpoint(std::to_string(++checkpoint_count));
  }

  void LosePower() {
    harness.Kill();
    harness.file_system.LosePower();
    ASSERT_EQ(harness.OpenTree(), Status::OK());
  }

  TreeHarness harness;
  std::set<Stamp> pins;
  uint64_t compacted_bytes = 0;
  uint64_t checkpoint_count = 0;
};

TEST_F(FrozenSnapshotTest, OldPinCostsOneCopyAndNoReadsOfTheSweep) {
  RunCycles(12);
  EXPECT_EQ(GetStatistics().generation_counts.frozen_count, 1);
  EXPECT_EQ(GetStatistics().retained_bytes, compacted_bytes);
  EXPECT_LT(harness.file_system.GetUsedBytes(), compacted_bytes * 5 / 2);
  EXPECT_LT(SweepAllKeys(), compacted_bytes * 3 / 2);
  EXPECT_EQ(GetStatistics().generation_counts.frozen_read_count, 0);
  LosePower();
  ExpectReadersMatchModel();
}

TEST_F(FrozenSnapshotTest, PinCostsOneCopyAfterABackfill) {
  RunCycles(2);
  BackfillRange({});
  RunCycles(2);
  EXPECT_LT(GetStatistics().retained_bytes, compacted_bytes * 5 / 4);
  ExpectReadersMatchModel();
  const uint64_t retained_bytes = GetStatistics().retained_bytes;
  LosePower();
  EXPECT_EQ(GetStatistics().retained_bytes, retained_bytes);
  ExpectReadersMatchModel();
}

TEST_F(FrozenSnapshotTest, FewUpdatesFreezeNothing) {
  WriteUpdates(kKeyCount / 20);
  ReleaseUnpinnedStamps();
  EXPECT_EQ(GetStatistics().generation_counts.frozen_count, 0);
}

TEST_F(FrozenSnapshotTest, DiskWithoutSpaceForACopyFreezesNothing) {
  WriteUpdates(kKeyCount);
  harness.SendUpdates();
  harness.simulator.RunFor(std::chrono::seconds(60));
  harness.file_system.SetCapacity(harness.file_system.GetUsedBytes() + compacted_bytes);
  harness.simulator.RunFor(std::chrono::seconds(2));
  ReleaseUnpinnedStamps();
  EXPECT_EQ(GetStatistics().generation_counts.frozen_count, 0);
  harness.file_system.SetCapacity(kGiB);
  harness.simulator.RunFor(std::chrono::seconds(2));
  ReleaseUnpinnedStamps();
  EXPECT_EQ(GetStatistics().generation_counts.frozen_count, 1);
}

TEST_F(FrozenSnapshotTest, SpaceReturnsWithEachPin) {
  RunCycles(2);
  AddPin();
  RunCycles(2);
  EXPECT_GT(GetStatistics().retained_bytes, compacted_bytes * 3 / 2);
  const Stamp released_stamp = pins.extract(*pins.rbegin()).value();
  RunCycles(0);
  EXPECT_EQ(GetStatistics().retained_bytes, compacted_bytes);
  EXPECT_TRUE(harness.ScanEntries({{}, released_stamp}).status().IsInvalid());
  pins.clear();
  RunCycles(0);
  EXPECT_LT(harness.file_system.GetUsedBytes(), compacted_bytes * 3 / 2);
  LosePower();
  EXPECT_EQ(GetStatistics().retained_bytes, 0);
}

TEST_F(FrozenSnapshotTest, HistoryHasAnUnchangedRecordOnce) {
  for (int cycle = 0; cycle < 8; ++cycle) harness.WriteRecords(0, kKeyCount / 4, kValueBytes);
  RunCycles(0);
  ASSERT_EQ(GetStatistics().generation_counts.frozen_count, 1);
  const ScanRequest request{{MakeKey(kKeyCount / 2)}, harness.next_stamp, true};
  EXPECT_EQ(TreeHarness::ToRows(harness.ScanEntries(request).ValueOrDie()).size(), kKeyCount / 2);
}

TEST_F(FrozenSnapshotTest, ScrubberFindsDamageInASnapshot) {
  RunCycles(2);
  for (int count = 0; count < 20; ++count) harness.file_system.FlipRandomBit("tree-data");
  harness.simulator.RunFor(std::chrono::minutes(45));
  const RangeSet damaged_ranges = harness.tree().GetDamagedRanges();
  ASSERT_FALSE(damaged_ranges.IsEmpty());
  // A reader would fail at any damage that the scrubber has missed.
  for (const KeyRange& range : damaged_ranges) harness.DropRange(range);
  ExpectReadersMatchModel();
}

constexpr uint64_t kFirstRangeDeletionSeed = 8;
constexpr uint64_t kFirstMaskSeed = 12;

class FrozenSnapshotPropertyTest : public FrozenSnapshotTest,
                                   public testing::WithParamInterface<uint64_t> {
 public:
  FrozenSnapshotPropertyTest() : FrozenSnapshotTest(GetParam()) {}

  KeyMask DrawMask() {
    RangeSet keys;
    for (uint64_t number = 0; number < kKeyCount; number += kKeyCount / 16) {
      if (harness.DrawBelow(3) != 0)
        keys.Add({MakeKey(number), MakeKey(number + (kKeyCount / 20))});
    }
    return std::make_shared<const RangeSet>(std::move(keys));
  }
};

TEST_P(FrozenSnapshotPropertyTest, ServesEveryPinAcrossBackfillsAndCrashes) {
  int frozen_read_step_count = 0;
  for (int step = 0; step < 40 && !HasFailure(); ++step) {
    WriteUpdates(harness.DrawBelow(kKeyCount));
    if (GetParam() >= kFirstRangeDeletionSeed) {
      const KeyMask mask = GetParam() >= kFirstMaskSeed ? DrawMask() : nullptr;
      harness.DeleteRange(DrawRange(), std::nullopt, mask);
      harness.DeleteRange(DrawRange(), harness.DrawBelow(256), mask);
      WriteUpdates(harness.DrawBelow(kKeyCount / 10));
    }
    if (harness.DrawBelow(3) == 0) AddPin();
    WriteUpdates(harness.DrawBelow(kKeyCount / 10));
    // These are still waiting when a snapshot is frozen.
    if (harness.DrawBelow(2) == 0) AddDenseLookups();
    ReleaseUnpinnedStamps();
    for (const Stamp pin : pins) {
      if (harness.DrawBelow(2) == 0)
        harness.AddQueryAt(pin, DrawRange(), 1 + harness.DrawBelow(500));
    }
    const uint64_t choice = harness.DrawBelow(8);
    if (choice < 2) harness.SendUrgentRound();
    if (choice == 2) AddDenseLookups();
    harness.SendRound();
    if (choice == 3) LosePower();
    if (choice == 4 || choice == 5) BackfillRange(DrawRange());
    harness.AwaitResults();
    if (!pins.empty() && harness.DrawBelow(4) == 0) {
      pins.erase(std::next(pins.begin(), static_cast<ptrdiff_t>(harness.DrawBelow(pins.size()))));
    }
    if (step % 4 == 3) ExpectReadersMatchModel();
    frozen_read_step_count += GetStatistics().generation_counts.frozen_read_count != 0 ? 1 : 0;
  }
  EXPECT_GT(frozen_read_step_count, 0);
  EXPECT_EQ(harness.crash_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FrozenSnapshotPropertyTest,
                         testing::Range<uint64_t>(0, kFirstMaskSeed + 4));

}  // namespace
}  // namespace buftree
