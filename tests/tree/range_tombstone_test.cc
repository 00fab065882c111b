#include "block/range_tombstone.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "tree/passes/tombstone_matcher.h"
#include "tree/storage/generations.h"
#include "tree/storage/range_tombstones.h"
#include "tree/tree_harness.h"

namespace buftree {
namespace {

using namespace std::string_literals;

constexpr uint64_t kRecordCount = 20000;

KeyRange MakeRange(uint64_t begin, uint64_t end) { return {MakeKey(begin), MakeKey(end)}; }

TEST(ColumnBoundTest, SkipsFixedAndVariableColumns) {
  const ColumnBound bound{{2, ColumnBound::kVariableWidth, 1}, "m\0"s};
  EXPECT_TRUE(bound.Matches("\0\0zzz\0zlz\0z"s));
  EXPECT_TRUE(bound.Matches("\0\0\0z\0z"s));
  EXPECT_FALSE(bound.Matches("\0\0a\0am\0"s));
  EXPECT_FALSE(bound.Matches("\0\0a\0ama\0"s));
}

TEST(RangeTombstoneEntryTest, KeepsItsBoundWithAnotherUpperKey) {
  for (RangeTombstone tombstone :
       {RangeTombstone{{"a", "b"}, 7}, RangeTombstone{{"a", "b"}, 7, ColumnBound{{4, 0}, "x"}}}) {
    std::string packed;
    tombstone.AppendTo(packed);
    ASSERT_EQ(ValidateEntries(packed), Status::OK());
    Entry entry = ReadEntry(packed.data());
    EXPECT_EQ(RangeTombstone::FromEntry(entry), tombstone);
    tombstone.range.upper = "longer";
    const std::string value = ReplaceUpperKey(entry, tombstone.range.upper);
    entry.value = value;
    EXPECT_EQ(RangeTombstone::FromEntry(entry), tombstone);
  }
}

TEST(RangeTombstonesTest, JoinsThePartsOfOneTombstone) {
  tree::RangeTombstones tombstones;
  tombstones.Add({{"a", "z"}, 1});
  tombstones.Add({{"c", "e"}, 2});
  tombstones.Remove({"b", "f"});
  EXPECT_EQ(tombstones.Select({}), tree::TombstoneList({{{"a", "b"}, 1}, {{"f", "z"}, 1}}));
  tombstones.Add({{"b", "f"}, 1});
  tombstones.Add({{"a", "z"}, 1});
  EXPECT_EQ(tombstones.Select({}), tree::TombstoneList({{{"a", "z"}, 1}}));
  tombstones.Remove({});
  EXPECT_TRUE(tombstones.IsEmpty());
}

TEST(RangeTombstonesTest, MatchesAModelAfterRandomEdits) {
  constexpr Stamp kStampCount = 40;
  SeededRandom random(1);
  const auto draw_range = [&] {
    const uint64_t begin = random.Generate() % 100;
    return MakeRange(begin, begin + (random.Generate() % 30));
  };
  tree::RangeTombstones tombstones;
  std::vector<RangeSet> model(kStampCount);
  for (int step = 0; step < 2000; ++step) {
    const KeyRange range = draw_range();
    const Stamp stamp = random.Generate() % kStampCount;
    if (step % 8 == 0) {
      tombstones.Remove(range, stamp);
      for (Stamp lower = 0; lower < stamp; ++lower) model[lower].Remove(range);
    } else {
      tombstones.Add({range, stamp});
      model[stamp].Add(range);
    }
    const KeyRange selected_range = draw_range();
    tree::TombstoneList expected;
    for (Stamp lower = 0; lower < stamp; ++lower) {
      for (const KeyRange& part : model[lower].Intersect(RangeSet(selected_range))) {
        expected.push_back({part, lower});
      }
    }
    tree::TombstoneList actual = tree::RangeTombstones(tombstones).Select(selected_range, stamp);
    ASSERT_EQ(tombstones.Select(selected_range, stamp), actual);
    std::ranges::stable_sort(actual, {}, &RangeTombstone::stamp);
    ASSERT_EQ(actual, expected);
  }
}

// Stripe 0 stands for the unstriped key.
std::string MakeStoredKey(uint64_t stripe, uint64_t number) {
  if (stripe == 0) return MakeKey(number);
  return "\x80\0\0\1\0\0\0\1\0"s + static_cast<char>(stripe) + MakeKey(number).substr(4);
}

TEST(RangeTombstonesTest, MasksMatchAModelAfterRandomEdits) {
  constexpr uint64_t kStripeCount = 4;
  constexpr uint64_t kKeyCount = 30;
  constexpr Stamp kStampCount = 20;
  SeededRandom random(1);
  std::vector<std::string> keys;
  keys.reserve(kStripeCount * kKeyCount);
  for (uint64_t index = 0; index < kStripeCount * kKeyCount; ++index) {
    keys.push_back(MakeStoredKey(index / kKeyCount, index % kKeyCount));
  }
  const auto draw_range = [&] {
    const uint64_t begin = random.Generate() % keys.size();
    const uint64_t end = std::min(begin + (random.Generate() % 50), keys.size() - 1);
    return KeyRange{keys[begin], keys[begin < kKeyCount ? std::min(end, kKeyCount - 1) : end]};
  };
  tree::TombstoneList rows;
  for (Stamp stamp = 0; stamp < kStampCount; ++stamp) {
    const uint64_t begin = random.Generate() % kKeyCount;
    rows.push_back({MakeRange(begin, begin + 1 + (random.Generate() % 20)), stamp});
    if (stamp % 3 == 0) rows.back().bound = {{11}, {static_cast<char>(begin + 5)}};
  }
  tree::RangeTombstones tombstones;
  std::vector<RangeSet> model(kStampCount);
  for (int step = 0; step < 1000; ++step) {
    const Stamp stamp = random.Generate() % kStampCount;
    if (step % 3 == 0) {
      const KeyRange range = draw_range();
      tombstones.Remove(range, stamp);
      for (Stamp lower = 0; lower < stamp; ++lower) model[lower].Remove(range);
    } else {
      RangeSet mask(draw_range());
      mask.Add(draw_range());
      model[stamp].Add(mask);
      RangeTombstone tombstone = rows[stamp];
      tombstone.mask = std::make_shared<const RangeSet>(std::move(mask));
      tombstones.Add(std::move(tombstone));
    }
    const KeyRange range = step % 2 == 0 ? KeyRange() : draw_range();
    tree::TombstoneMatcher matcher(tombstones.Select(range));
    for (size_t index = 0; index < keys.size(); ++index) {
      const std::string table_key = MakeKey(index % kKeyCount);
      const auto expected = std::ranges::find_if(rows, [&](const RangeTombstone& row) {
        return row.stamp >= stamp && range.Contains(keys[index]) &&
               model[row.stamp].Contains(keys[index]) && row.range.Contains(table_key) &&
               (!row.bound || row.bound->Matches(table_key));
      });
      ASSERT_EQ(matcher.FindDeletion(keys[index], stamp),
                expected != rows.end() ? std::optional(expected->stamp) : std::nullopt);
    }
  }
  tombstones.Remove({});
  EXPECT_TRUE(tombstones.IsEmpty());
  EXPECT_EQ(tombstones.memory_bytes(), 0);
}

TEST(RangeTombstonesTest, MemoryDoesNotGrowWithTheRangesOfAMask) {
  constexpr Stamp kTombstoneCount = 1000;
  RangeSet keys;
  for (uint64_t stripe = 1; stripe <= 100; ++stripe) {
    keys.Add({MakeStoredKey(stripe, 0), MakeStoredKey(stripe, 1000)});
  }
  tree::RangeTombstones tombstones;
  for (Stamp stamp = 0; stamp < kTombstoneCount; ++stamp) {
    tombstones.Add({MakeRange(0, stamp + 100), stamp, {}, std::make_shared<const RangeSet>(keys)});
  }
  for (uint64_t stripe = 1; stripe <= 20; ++stripe) {
    tombstones.Remove({MakeStoredKey(stripe, 10), MakeStoredKey(stripe, 20)});
  }
  EXPECT_LT(tombstones.memory_bytes(),
            kTombstoneCount * tree::ComputeMemoryBytes({MakeRange(0, 1)}) * 11 / 10);
  EXPECT_EQ(tombstones.Select({}).size(), kTombstoneCount);
}

TEST(TombstoneMatcherTest, FindsTheFirstDeletionAmongOverlappingBounds) {
  constexpr Stamp kStampCount = 300;
  SeededRandom random(1);
  tree::TombstoneList tombstones;
  for (Stamp stamp = 0; stamp < kStampCount; ++stamp) {
    const uint64_t begin = random.Generate() % 3000;
    tombstones.push_back({MakeRange(begin, begin + 1 + (random.Generate() % 500)), stamp});
    if (stamp % 10 == 0) continue;
    const bool is_last_column = stamp % 2 == 0;
    tombstones.back().bound = {{static_cast<uint16_t>(is_last_column ? 11 : 10)},
                               {static_cast<char>(random.Generate() % (is_last_column ? 256 : 8))}};
  }
  tree::TombstoneMatcher matcher(tombstones);
  for (uint64_t number = 0; number < 3600; number += random.Generate() % 3) {
    const std::string key = MakeKey(number);
    const Stamp stamp = random.Generate() % (kStampCount + 1);
    const auto expected = std::ranges::find_if(tombstones, [&](const RangeTombstone& tombstone) {
      return tombstone.stamp >= stamp && tombstone.range.Contains(key) &&
             (!tombstone.bound || tombstone.bound->Matches(key));
    });
    ASSERT_EQ(matcher.FindDeletion(key, stamp),
              expected != tombstones.end() ? std::optional(expected->stamp) : std::nullopt);
  }
}

// Each step takes minutes if its time is quadratic in the number of tombstones.
TEST(OverlappingTombstonesTest, LimitIsReadMergedAndRecoveredBesideAPin) {
  constexpr uint64_t kTombstoneCount = 20000;
  const TreeOptions options = MakeOptions(8 * kMiB);
  tree::TreeLimits limits(options);
  limits.tombstone_bytes = 8 * kMiB;
  TreeHarness harness(1, options, limits);
  harness.WriteRecords(0, kRecordCount, 200);
  harness.Settle();
  const Stamp pin = harness.next_stamp++;
  // Only the last ones delete something, so the model needs no others.
  for (uint64_t index = 0; index < kTombstoneCount; ++index) {
    RangeTombstone tombstone{MakeRange(0, kRecordCount + index), harness.next_stamp++};
    tombstone.bound = {{static_cast<uint16_t>(10 + (index % 2))}, ""};
    harness.unsent_updates.push_back({.tombstone = std::move(tombstone)});
  }
  harness.DeleteRange(MakeRange(0, kRecordCount), 200);
  harness.DeleteRange(MakeRange(100, 1000));
  harness.SendUpdates();
  EXPECT_FALSE(harness.tree().ExceedsTombstoneMemory());

  // Merges that cannot purge the tombstones do not write them to the manifest again.
  harness.Checkpoint("deleted");
  const uint64_t written_bytes = harness.file_system.GetCounters().written_bytes;
  harness.WriteRecords(0, kRecordCount / 2, 200);
  harness.simulator.RunFor(std::chrono::seconds(60));
  EXPECT_LT(harness.file_system.GetCounters().written_bytes - written_bytes,
            2 * harness.tree().EstimateBytes({}));

  harness.Checkpoint("merged");
  harness.Kill();
  ASSERT_EQ(harness.OpenTree(), Status::OK());
  harness.AddQueryAt(pin, {});
  harness.ReadRange({});
  harness.AwaitResults();

  // Their memory returns while the pin holds the horizon, without a frozen snapshot.
  harness.tree().SetCompleteStamp(harness.next_stamp, {});
  harness.simulator.RunFor(std::chrono::seconds(60));
  EXPECT_FALSE(harness.tree().HasRangeTombstones({}, harness.next_stamp));
  harness.ExpectScanMatchesModel({}, pin + kTombstoneCount + 1);
  harness.ExpectScanMatchesModel({}, pin);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

TEST(FrozenTombstonesTest, CopiesCountTowardTheLimitUntilAPassRemovesThem) {
  constexpr uint64_t kTombstoneCount = 1000;
  constexpr uint64_t kPinCount = 4;
  const TreeOptions options = MakeOptions(8 * kMiB);
  tree::TreeLimits limits(options);
  limits.tombstone_bytes = kTombstoneCount * tree::ComputeMemoryBytes({MakeRange(0, 1)}) * 3 / 2;
  TreeHarness harness(1, options, limits);
  harness.WriteRecords(0, kRecordCount, 200);
  harness.Settle();
  for (uint64_t index = 0; index < kTombstoneCount; ++index) {
    harness.DeleteRange(MakeRange(10 * index, (10 * index) + 3));
  }
  std::vector<PinGap> gaps;
  for (uint64_t index = 0; index < kPinCount; ++index) {
    const Stamp first_stamp = ++harness.next_stamp;
    harness.DeleteRange(MakeRange((1000 * index) + 5, 1000 * (index + 1)));
    harness.WriteRecords(0, kRecordCount / 2, 200);
    gaps.push_back({{}, {first_stamp, harness.next_stamp}});
  }
  harness.SendUpdates();
  harness.Checkpoint("deleted");
  harness.tree().SetCompleteStamp(harness.next_stamp, {});
  const auto count_snapshots = [&] {
    return harness.tree().GetStatistics().generation_counts.frozen_count;
  };
  const auto expect_pins_match_model = [&] {
    for (const PinGap& gap : gaps) harness.ExpectScanMatchesModel({}, gap.stamps.first - 1);
    harness.ExpectScanMatchesModel({}, harness.next_stamp);
  };
  ASSERT_FALSE(harness.tree().ExceedsTombstoneMemory());

  harness.tree().ReleaseStamps(gaps);
  EXPECT_EQ(count_snapshots(), 1);
  EXPECT_TRUE(harness.tree().ExceedsTombstoneMemory());

  for (int second = 0; second < 120; ++second) {
    harness.simulator.RunFor(std::chrono::seconds(1));
    harness.tree().ReleaseStamps(gaps);
  }
  EXPECT_EQ(count_snapshots(), kPinCount);
  for (uint64_t index = 0; index < kTombstoneCount; ++index) {
    harness.DeleteRange(MakeRange((10 * index) + 4, (10 * index) + 5));
  }
  harness.SendUpdates();
  EXPECT_FALSE(harness.tree().ExceedsTombstoneMemory());
  expect_pins_match_model();

  harness.Checkpoint("compacted");
  harness.Kill();
  ASSERT_EQ(harness.OpenTree(), Status::OK());
  EXPECT_FALSE(harness.tree().ExceedsTombstoneMemory());
  expect_pins_match_model();
}

TEST(RangeTombstonesTest, GenerationIgnoresThoseThatALaterMergeHasBroughtBack) {
  const RangeTombstone early{{"a", "z"}, 5};
  const RangeTombstone late{{"a", "z"}, 25};
  tree::RunMap runs;
  tree::Generations generations;
  runs[tree::kLeafRunId].AddTombstones({early});
  generations.Add({}, 10, runs, {tree::kLeafRunId});
  // The first merge has purged `early`, and the second one has read the first generation.
  generations.Add({}, 20, {}, {tree::kLeafRunId});
  runs[tree::kLeafRunId].AddTombstones({late});
  const auto list_tombstones = [&](Stamp stamp) {
    return generations.BuildView({}, stamp, runs[tree::kLeafRunId]).tombstones;
  };
  EXPECT_EQ(list_tombstones(9), tree::TombstoneList({late, early}));
  EXPECT_EQ(list_tombstones(10), tree::TombstoneList({late}));
  EXPECT_EQ(list_tombstones(20), tree::TombstoneList({early, late}));
}

class RangeTombstoneTest : public testing::Test {
 protected:
  RangeTombstoneTest() {
    harness_.WriteRecords(0, kRecordCount, 500);
    harness_.Settle();
    loaded_bytes_ = harness_.file_system.GetUsedBytes();
  }

  bool HasTombstones() { return harness_.tree().HasRangeTombstones({}, harness_.next_stamp); }

  void Restart() {
    harness_.Checkpoint(std::to_string(++restart_count_));
    harness_.Kill();
    harness_.file_system.LosePower();
    ASSERT_EQ(harness_.OpenTree(), Status::OK());
  }

  TreeHarness harness_{1, MakeOptions(2 * kMiB)};
  uint64_t loaded_bytes_ = 0;
  int restart_count_ = 0;
};

TEST_F(RangeTombstoneTest, SpaceReturnsOnceTheHorizonHasPassed) {
  // The first recovery divides the leaves anew, which can make a merge due.
  Restart();
  harness_.Settle();
  const Stamp earlier_stamp = harness_.next_stamp;
  harness_.DeleteRange(MakeRange(0, kRecordCount / 2));
  harness_.DeleteRange(MakeRange(0, kRecordCount), 128);
  harness_.SendUpdates();
  const uint64_t written_bytes = harness_.file_system.GetCounters().written_bytes;
  Restart();
  harness_.simulator.RunFor(std::chrono::seconds(60));
  // Merging the tombstones now would write all of the leaves.
  EXPECT_LT(harness_.file_system.GetCounters().written_bytes - written_bytes, loaded_bytes_ / 50);
  harness_.ExpectScanMatchesModel({}, earlier_stamp);
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);

  harness_.Settle();
  EXPECT_FALSE(HasTombstones());
  EXPECT_LT(harness_.file_system.GetUsedBytes(), loaded_bytes_ * 3 / 10);
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

TEST_F(RangeTombstoneTest, SpaceReturnsWhileOtherKeysAreUpdated) {
  harness_.DeleteRange(MakeRange(0, kRecordCount));
  for (int round = 0; round < 200; ++round) {
    harness_.WriteRecords(kRecordCount, kRecordCount + 200, 500);
    harness_.tree().AdvanceHorizon(harness_.next_stamp);
    harness_.simulator.RunFor(std::chrono::milliseconds(100));
  }
  EXPECT_LT(harness_.tree().EstimateBytes(MakeRange(0, kRecordCount)), loaded_bytes_ / 100);
}

TEST_F(RangeTombstoneTest, LaterRecordsSurviveTheLossOfTheirStamps) {
  harness_.DeleteRange(MakeRange(0, kRecordCount));
  harness_.WriteRecords(100, 5000, 100);
  harness_.Settle();
  Restart();
  harness_.ReadRange({});
  harness_.AwaitResults();
  EXPECT_EQ(harness_.row_count, 4900);
}

TEST_F(RangeTombstoneTest, UrgentQueriesSeeItFromItsStampOn) {
  harness_.Lookup(MakeKey(7));
  harness_.DeleteRange(MakeRange(5, 10));
  harness_.Lookup(MakeKey(7));
  harness_.ReadRange(MakeRange(4, 100), 2);
  ASSERT_TRUE(harness_.SendUrgentRound());
  harness_.AwaitResults();
  EXPECT_EQ(harness_.row_count, 3);
}

TEST_F(RangeTombstoneTest, DropRemovesItSoThatCopiesWithoutStampsStay) {
  harness_.DeleteRange(MakeRange(0, 1000));
  harness_.DropRange(MakeRange(0, 500));
  harness_.model.Write(MakeKey(7), 0, "copied");
  harness_.unsent_updates = {{MakeKey(7), "copied", 0}, {MakeKey(700) + "x", "deleted", 0}};
  harness_.SendUpdates();
  Restart();
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

TEST_F(RangeTombstoneTest, IsSetAsideAndRestoredWithItsVersions) {
  harness_.DeleteRange(MakeRange(0, 1000));
  harness_.SendUpdates();
  harness_.tree().QuarantineRange(MakeRange(0, 2000));
  EXPECT_FALSE(HasTombstones());
  Restart();
  harness_.tree().RestoreSetAsideVersions(MakeRange(0, 2000));
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
  harness_.tree().ReleaseSetAsideVersions({});
  EXPECT_FALSE(harness_.tree().HasSetAsideVersions());
}

}  // namespace
}  // namespace buftree
