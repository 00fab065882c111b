// Urgent requests, and the stamps of queries that wait for damaged keys.

#include <chrono>
#include <set>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kRecordCount = 60'000;
constexpr uint64_t kRequestsPerSecond = 200;

TreeOptions MakeCappedOptions() {
  TreeOptions options = MakeOptions(4 * kMiB);
  options.disk_bytes_per_second = 4 * kMiB;
  options.disk_requests_per_second = kRequestsPerSecond;
  return options;
}

class TreeUrgentTest : public testing::Test {
 protected:
  TreeUrgentTest() {
    harness_.WriteRecords(0, kRecordCount, 100);
    harness_.Settle();
  }

  void AddRandomLookups(int count) {
    while (count-- > 0) harness_.Lookup(MakeKey(harness_.DrawBelow(kRecordCount)));
  }

  // Returns the keys that the damage covers.
  KeyRange DamageOnePage() {
    const RangeSet earlier_ranges = harness_.tree().GetDamagedRanges();
    EXPECT_TRUE(harness_.file_system.FailReadsOfRandomPage("tree-data"));
    for (const KeyRange& range : RangeSet(KeyRange{}).Subtract(earlier_ranges)) {
      std::ignore = harness_.ScanEntries({range, harness_.next_stamp});
    }
    const RangeSet ranges = harness_.tree().GetDamagedRanges().Subtract(earlier_ranges);
    EXPECT_FALSE(ranges.IsEmpty());
    return ranges.IsEmpty() ? KeyRange() : *ranges.begin();
  }

  TreeHarness harness_{1, MakeCappedOptions()};
};

TEST_F(TreeUrgentTest, SuspendedStreamIsLeftToTheSweep) {
  harness_.takes_results = false;
  std::string packed;
  const std::string value = EncodeRangeValue({kEndKey, kNoLimit});
  AppendEntry({MakeKey(0), value, harness_.next_stamp, EntryKind::kRange}, packed);
  BufferTree& tree = harness_.tree();
  ASSERT_TRUE(tree.AddUrgentQueries({1, 1, /*stream_id=*/7, std::chrono::minutes(10)}, packed));
  harness_.simulator.RunFor(std::chrono::seconds(5));
  tree.SetQuerySuspensionPolicy({.suspended_streams = {7}});
  harness_.simulator.RunFor(std::chrono::seconds(5));
  const std::optional<ResultChunk> chunk = tree.TakeResults();
  ASSERT_TRUE(chunk.has_value());
  EXPECT_TRUE(chunk->holds_queries);
}

// Each of the descending ranges returns the same records.
class TreeUrgentOutputTest : public TreeUrgentTest {
 protected:
  static constexpr uint64_t kStreamId = 7;
  static constexpr size_t kRangeCount = 200;
  static constexpr size_t kRangeRecordCount = 300;

  TreeUrgentOutputTest() {
    harness_.takes_results = false;
    harness_.tree().SetPushdowns(
        {{kStreamId, std::make_shared<Pushdown>(Pushdown{.is_descending = true})}});
    std::string packed;
    const std::string value = EncodeRangeValue({MakeKey(kRangeRecordCount), kNoLimit});
    for (size_t index = 0; index < kRangeCount; ++index) {
      AppendEntry({MakeKey(0), value, harness_.next_stamp++, EntryKind::kRange}, packed);
    }
    EXPECT_TRUE(harness_.tree().AddUrgentQueries({1, 1, kStreamId}, packed));
  }

  // Takes a chunk of urgent results and of the sweep's every 50 ms, until all rows have arrived.
  void TakeRows() {
    for (int step = 0; step < 10'000 && rows_.size() < kRangeCount * kRangeRecordCount; ++step) {
      harness_.simulator.RunFor(std::chrono::milliseconds(50));
      if (const std::optional<ResultChunk> chunk = harness_.tree().TakeResults()) AddRows(*chunk);
      if (const std::optional<UrgentResults> results = harness_.tree().TakeUrgentResults()) {
        AddRows(results->rows);
        if (results->answered_id) answered_ids_.push_back(*results->answered_id);
      }
    }
    EXPECT_EQ(rows_.size(), kRangeCount * kRangeRecordCount);
  }

  void AddRows(const ResultChunk& chunk) {
    EXPECT_LT(chunk.packed.size(), 64 * kKiB);
    for (const Entry entry : EntryRange(chunk.packed)) {
      EXPECT_TRUE(rows_.emplace(entry.stamp, entry.key).second);
    }
  }

  std::set<std::pair<Stamp, std::string>> rows_;
  std::vector<uint64_t> answered_ids_;
};

TEST_F(TreeUrgentOutputTest, OverlappingRangesAreAnsweredInChunks) {
  TakeRows();
  EXPECT_THAT(answered_ids_, ElementsAre(1));
}

TEST_F(TreeUrgentOutputTest, LongOutputIsLeftToTheSweepForAnotherRequest) {
  harness_.simulator.RunFor(seconds(1));
  std::string packed;
  AppendEntry({MakeKey(1) + 'x', {}, harness_.next_stamp, EntryKind::kLookup}, packed);
  ASSERT_TRUE(harness_.tree().AddUrgentQueries({2, 1, kStreamId + 1}, packed));
  TakeRows();
  EXPECT_THAT(answered_ids_, ElementsAre(2));
}

TEST(TreeUrgentHotKeyTest, LookupPassesAnyNumberOfLaterVersions) {
  TreeHarness harness(1, MakeCappedOptions());
  harness.Write(MakeKey(1), "first");
  harness.Lookup(MakeKey(1));
  for (int count = 0; count < 40'000; ++count) harness.Write(MakeKey(1), "later");
  ASSERT_TRUE(harness.SendUrgentRound());
  harness.AwaitResults();
  EXPECT_THAT(harness.answered_rounds, ElementsAre(1));
}

TEST_F(TreeUrgentTest, IsAnsweredBeforeAnEarlierSweepEnds) {
  harness_.ReadRange({});
  harness_.SendRound();
  harness_.Write(MakeKey(kRecordCount - 1), "new");
  harness_.Lookup(MakeKey(kRecordCount - 1));
  harness_.ReadRange({MakeKey(kRecordCount - 100)}, 5);
  ASSERT_TRUE(harness_.SendUrgentRound());
  harness_.WaitUntil([&] { return !harness_.answered_rounds.empty(); });
  EXPECT_LT(harness_.row_count, kRecordCount / 2);
  EXPECT_EQ(harness_.tree().GetOldestUnansweredRound(), 1);
  harness_.AwaitResults();
  EXPECT_EQ(harness_.row_count, kRecordCount + 6);
}

TEST_F(TreeUrgentTest, CostlyRequestNeedsATimeoutThatPaysForIt) {
  harness_.ReadRange({});
  EXPECT_FALSE(harness_.SendUrgentRound());
  harness_.ReadRange({});
  EXPECT_FALSE(harness_.SendUrgentRound(seconds(2)));
  harness_.AwaitResults();
  harness_.ReadRange({});
  EXPECT_TRUE(harness_.SendUrgentRound(seconds(600)));
  // The cheap request overtakes it.
  AddRandomLookups(3);
  EXPECT_TRUE(harness_.SendUrgentRound());
  harness_.AwaitResults();
  EXPECT_THAT(harness_.answered_rounds, ElementsAre(5, 4));
}

// The requests are admitted while their records are in memory.
TEST_F(TreeUrgentTest, QueueThatAFlushMakesCostlyIsLeftToTheSweep) {
  constexpr uint64_t kRequestCount = 300;
  // Few enough that no request overruns its estimate by itself.
  constexpr uint64_t kRowCount = 1000;
  harness_.WriteRecords(kRecordCount, kRecordCount + kRowCount, 100);
  harness_.takes_results = false;
  BufferTree& tree = harness_.tree();
  const std::string value = EncodeRangeValue({kEndKey, kNoLimit});
  for (uint64_t id = 1; id <= kRequestCount; ++id) {
    std::string packed;
    AppendEntry({MakeKey(kRecordCount), value, harness_.next_stamp++, EntryKind::kRange}, packed);
    ASSERT_TRUE(tree.AddUrgentQueries({id, id, /*stream_id=*/7}, packed));
  }
  harness_.Checkpoint("flushed");
  uint64_t answered_count = 0;
  uint64_t row_count = 0;
  const auto count_rows = [&](const ResultChunk& chunk) {
    for ([[maybe_unused]] const Entry entry : EntryRange(chunk.packed)) ++row_count;
  };
  harness_.WaitUntil([&] {
    while (const auto chunk = tree.TakeResults()) count_rows(*chunk);
    while (const auto results = tree.TakeUrgentResults()) {
      count_rows(results->rows);
      answered_count += results->answered_id ? 1 : 0;
    }
    return !tree.GetOldestUnansweredRound();
  });
  EXPECT_EQ(row_count, kRequestCount * kRowCount);
  EXPECT_LT(answered_count, kRequestCount / 2);
}

TEST_F(TreeUrgentTest, ManyRequestsKeepToTheirShareAndAdmitCheaperOnes) {
  // The sweep is left idle, so all reads are urgent ones.
  constexpr int kSecondCount = 100;
  const IoCounters before = harness_.file_system.GetCounters();
  const auto add_request = [&](int lookup_count) {
    std::string packed;
    for (int index = 0; index < lookup_count; ++index) {
      // The key is absent, so the harness gets no row.
      const std::string key = MakeKey(harness_.DrawBelow(kRecordCount)) + 'x';
      AppendEntry({key, {}, harness_.next_stamp, EntryKind::kLookup}, packed);
    }
    return harness_.tree().AddUrgentQueries({.round = 1}, packed);
  };
  int refused_count = 0;
  for (int tick = 0; tick < 10 * kSecondCount; ++tick) {
    refused_count += add_request(50) ? 0 : 1;
    if (tick % 10 == 0) ASSERT_TRUE(add_request(1));
    harness_.simulator.RunFor(std::chrono::milliseconds(100));
  }
  EXPECT_GT(refused_count, 500);
  const IoCounters after = harness_.file_system.GetCounters();
  // The bucket starts with 20 s.
  EXPECT_LE(after.read_count - before.read_count, (kSecondCount + 20) * kRequestsPerSecond / 2);
  EXPECT_LE(after.read_bytes - before.read_bytes, (kSecondCount + 20) * 4 * kMiB / 10);
  EXPECT_GT(after.read_bytes - before.read_bytes, kSecondCount * 4 * kMiB / 40);
}

TEST_F(TreeUrgentTest, RequestThatMeetsDamageIsBlockedAlone) {
  const KeyRange damaged = DamageOnePage();
  harness_.ReadRange({{}, damaged.upper}, kNoLimit);
  ASSERT_TRUE(harness_.SendUrgentRound(seconds(600)));
  harness_.Lookup(damaged.upper);
  ASSERT_TRUE(harness_.SendUrgentRound());
  harness_.simulator.RunFor(seconds(120));
  EXPECT_THAT(harness_.answered_rounds, ElementsAre(2));
  EXPECT_EQ(harness_.GetOpenQueryCount(), 1);
  EXPECT_EQ(harness_.tree().GetOldestUnansweredRound(), std::nullopt);
  ASSERT_EQ(harness_.tree().ListBlockedQueries().size(), 1);
  EXPECT_EQ(harness_.tree().ListBlockedQueries().front().min_round, 1);
}

TEST_F(TreeUrgentTest, RepairReleasesOnlyTheStampsOfItsRange) {
  const KeyRange first = DamageOnePage();
  const KeyRange second = DamageOnePage();
  for (int round = 0; round < 100; ++round) {
    harness_.ReadRange(round < 60 ? first : second);
    harness_.SendRound();
    harness_.simulator.RunFor(seconds(1));
  }
  harness_.Lookup(MakeKey(kRecordCount));
  harness_.SendRound();
  harness_.simulator.RunFor(seconds(10));
  EXPECT_EQ(harness_.GetOpenQueryCount(), 100);
  harness_.DropRange(first);
  harness_.simulator.RunFor(seconds(10));
  EXPECT_EQ(harness_.GetOpenQueryCount(), 40);
  harness_.DropRange(second);
  harness_.AwaitResults();
  EXPECT_THAT(harness_.tree().ListBlockedQueries(), IsEmpty());
}

class TreeUrgentPropertyTest : public testing::TestWithParam<uint64_t> {};

TEST_P(TreeUrgentPropertyTest, MatchesModelThroughMergesAndDrops) {
  constexpr uint64_t kKeyCount = 4000;
  TreeHarness harness(GetParam(), MakeOptions((256 * kKiB) << GetParam(), 1 + GetParam()));
  const auto draw_key = [&] {
    return harness.DrawBelow(4) == 0 ? 7 : harness.DrawBelow(kKeyCount);
  };
  const auto draw_range = [&](uint64_t max_width) {
    const uint64_t lower = draw_key();
    return KeyRange{MakeKey(lower), MakeKey(lower + harness.DrawBelow(max_width))};
  };
  for (int round = 0; round < 400 && !HasFailure(); ++round) {
    for (uint64_t count = harness.DrawBelow(300); count > 0; --count) {
      const uint64_t choice = harness.DrawBelow(100);
      if (choice < 4) {
        harness.Lookup(MakeKey(draw_key()));
      } else if (choice < 6) {
        harness.ReadRange(draw_range(choice == 4 ? 50 : kKeyCount),
                          harness.DrawBelow(4) == 0 ? kNoLimit : harness.DrawBelow(20));
      } else {
        harness.Write(MakeKey(draw_key()),
                      choice < 30 ? std::nullopt : std::optional(harness.MakeValue(100)));
      }
    }
    harness.SendUrgentRound(round % 3 == 0 ? std::optional(seconds(harness.DrawBelow(9)))
                                           : std::nullopt);
    harness.tree().AdvanceHorizon(harness.GetSafeHorizon());
    const uint64_t choice = harness.DrawBelow(40);
    if (choice < 2) harness.DropRange(draw_range(kKeyCount / 10));
    if (choice == 2) harness.DiscardQueries();
    if (choice > 30) harness.simulator.RunFor(seconds(1));
  }
  harness.AwaitResults();
  EXPECT_GT(harness.answered_rounds.size(), 50);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreeUrgentPropertyTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace buftree
