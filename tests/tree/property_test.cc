#include <algorithm>
#include <chrono>
#include <numeric>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr uint64_t kKeyCount = 20000;
// The workloads of this and all later seeds have range tombstones.
constexpr uint64_t kFirstRangeDeletionSeed = 8;
// And from this one on, patches.
constexpr uint64_t kFirstPatchSeed = 14;

// Seeded operations with hot keys, hot ranges and values of mixed size.
class RandomWorkload {
 public:
  RandomWorkload(TreeHarness& harness, uint64_t seed)
      : harness_(harness),
        key_padding_(seed % 4 == 3 ? 40 : 0),
        deletes_ranges_(seed >= kFirstRangeDeletionSeed),
        has_patches_(seed >= kFirstPatchSeed) {}

  std::string DrawKey() { return MakeKey(DrawNumber(), key_padding_); }
  std::string GetKey(uint64_t number) const { return MakeKey(number, key_padding_); }

  KeyRange DrawRange(uint64_t max_width) {
    const uint64_t number = DrawNumber();
    return {GetKey(number), GetKey(number + harness_.DrawBelow(max_width))};
  }

  void WriteUpdate() {
    const uint64_t choice = harness_.DrawBelow(1000);
    if (deletes_ranges_ && choice < 2) {
      const bool is_wide = harness_.DrawBelow(10) == 0;
      harness_.DeleteRange(DrawRange(is_wide ? kKeyCount / 4 : 100));
      if (harness_.DrawBelow(10) == 0)
        harness_.DeleteRange({GetKey(0), GetKey(kKeyCount)}, harness_.DrawBelow(64));
    } else if (choice < 200) {
      harness_.Write(DrawKey(), std::nullopt);
    } else if (has_patches_ && choice < 500) {
      const uint64_t column_mask = 1 + harness_.DrawBelow(ModelPatch::kEndMask - 1);
      harness_.Patch(DrawKey(), {column_mask, MakeValue(harness_.DrawBelow(300))});
    } else {
      const size_t size = choice == 999 ? harness_.DrawBelow(20000) : harness_.DrawBelow(200);
      harness_.Write(DrawKey(), MakeValue(size));
    }
  }

  void AddOperations(size_t count) {
    const uint64_t query_percent = harness_.DrawBelow(3) * 15;
    for (size_t index = 0; index < count; ++index) {
      const uint64_t choice = harness_.DrawBelow(2000);
      if (harness_.DrawBelow(100) >= query_percent) {
        WriteUpdate();
      } else if (choice == 0) {
        harness_.ReadRange(DrawRange(kKeyCount));
      } else if (choice < 100) {
        harness_.ReadRange(DrawRange(kKeyCount), harness_.DrawBelow(30));
      } else if (choice < 200) {
        harness_.ReadRange(DrawRange(60));
      } else {
        harness_.Lookup(DrawKey());
      }
    }
  }

 private:
  std::string MakeValue(size_t size) {
    return has_patches_ ? ModelPatch::MakeValue(harness_.MakeValue(size))
                        : harness_.MakeValue(size);
  }

  uint64_t DrawNumber() {
    const uint64_t choice = harness_.DrawBelow(20);
    if (choice == 0) return 1000 * harness_.DrawBelow(3);
    if (choice < 4) return ((harness_.next_stamp / 8) + harness_.DrawBelow(100)) % kKeyCount;
    return harness_.DrawBelow(kKeyCount);
  }

  TreeHarness& harness_;
  const size_t key_padding_;
  const bool deletes_ranges_;
  const bool has_patches_;
};

// Returns the greatest height that the tree had.
uint64_t RunMixedRounds(TreeHarness& harness, RandomWorkload& workload, int round_count) {
  uint64_t max_height = 0;
  Stamp horizon = 0;
  for (int round = 0; round < round_count && !testing::Test::HasFailure(); ++round) {
    workload.AddOperations(harness.DrawBelow(1200));
    harness.SendRound();
    // The horizon stands still for long stretches, as it does during an export.
    if (round / 20 % 3 != 1) horizon = std::max(horizon, harness.GetSafeHorizon());
    harness.tree().AdvanceHorizon(horizon);
    const uint64_t choice = harness.DrawBelow(40);
    if (choice == 0) harness.DropRange(workload.DrawRange(kKeyCount / 10));
    if (choice == 1) harness.simulator.RunFor(std::chrono::seconds(harness.DrawBelow(20)));
    if (choice == 2) harness.Checkpoint(std::to_string(round));
    if (choice == 3 && harness.DrawBelow(4) == 0) harness.DiscardQueries();
    if (choice == 4 || choice == 5) {
      harness.ExpectScanMatchesModel(workload.DrawRange(kKeyCount),
                                     horizon + harness.DrawBelow(harness.next_stamp - horizon + 1));
    }
    max_height = std::max(max_height, harness.tree().GetStatistics().height);
  }
  harness.AwaitResults();
  return max_height;
}

class TreePropertyTest : public testing::TestWithParam<uint64_t> {};

TEST_P(TreePropertyTest, MatchesModelWhileGrowingAndShrinking) {
  TreeHarness harness(
      GetParam(), MakeOptions(GetParam() % 2 == 0 ? 256 * kKiB : 96 * kKiB, 1 + (GetParam() % 8)));
  RandomWorkload workload(harness, GetParam());
  EXPECT_GE(RunMixedRounds(harness, workload, 150), 4);
  EXPECT_GT(harness.row_count, 10000);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);

  for (uint64_t number = 0; number < kKeyCount; ++number) {
    harness.Write(workload.GetKey(number), std::nullopt);
  }
  harness.ReadRange({});
  harness.AwaitResults();
  harness.Settle();
  const TreeStatistics statistics = harness.tree().GetStatistics();
  EXPECT_EQ(statistics.height, 2);
  EXPECT_EQ(statistics.leaf_bytes + statistics.buffered_bytes, 0);
  EXPECT_LE(harness.file_system.GetUsedBytes(), 64 * kKiB);
  EXPECT_LE(statistics.disk_bytes, 64 * kKiB);
}

TEST_P(TreePropertyTest, MatchesModelWithACacheAndParallelFlushes) {
  const TreeOptions options = MakeOptions(kMiB, 1 + (GetParam() % 8));
  tree::TreeLimits limits(options);
  limits.min_working_bytes = 768 * kKiB >> (GetParam() % 2);
  limits.flush_count = 3;
  limits.extent_bytes = 8 * kKiB;
  TreeHarness harness(GetParam(), options, limits);
  RandomWorkload workload(harness, GetParam());
  RunMixedRounds(harness, workload, 80);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
  harness.Checkpoint("last");
  EXPECT_GT(harness.tree().GetStatistics().cached_bytes, 0);
  harness.Kill();
  harness.file_system.LosePower();
  ASSERT_EQ(harness.OpenTree(), Status::OK());
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

// The log that a node would replay: each round is a drop or a list of updates.
struct LoggedRound {
  KeyRange dropped_range{"", ""};
  std::vector<TreeHarness::Update> updates;
  Stamp end_stamp = 1;
};

void ApplyRound(TreeHarness& harness, const std::vector<LoggedRound>& log, size_t index) {
  const LoggedRound& round = log[index];
  harness.DropRange(round.dropped_range);
  for (const auto& update : round.updates) harness.ApplyToModel(update);
  harness.unsent_updates = round.updates;
  harness.SendUpdates();
  if (harness.IsAlive()) harness.tree().SetCheckpointState(std::to_string(index));
}

size_t GetDurableIndex(TreeHarness& harness) {
  const std::string& state = harness.tree().GetDurableState();
  return state.empty() ? 0 : std::stoul(state);
}

void RebuildModel(TreeHarness& harness, const std::vector<LoggedRound>& log, size_t last_index) {
  harness.model = {};
  for (const LoggedRound& round : std::span(log).first(last_index + 1)) {
    if (!round.dropped_range.IsEmpty()) {
      harness.model.Drop(round.dropped_range.lower, round.dropped_range.upper);
    }
    for (const auto& update : round.updates) {
      harness.ApplyToModel(update);
    }
  }
}

void AppendRandomRound(TreeHarness& harness, RandomWorkload& workload,
                       std::vector<LoggedRound>& log) {
  LoggedRound& round = log.emplace_back();
  if (harness.DrawBelow(15) == 0) {
    round.dropped_range = workload.DrawRange(kKeyCount / 10);
  } else {
    for (size_t count = harness.DrawBelow(1000); count > 0; --count) workload.WriteUpdate();
  }
  round.updates = std::exchange(harness.unsent_updates, {});
  round.end_stamp = harness.next_stamp;
}

void CrashAndRecover(TreeHarness& harness) {
  harness.Kill();
  if (harness.DrawBelow(4) == 0) {
    harness.file_system.CrashProcess();
  } else {
    harness.file_system.LosePower();
  }
  BUFTREE_CHECK(harness.OpenTree().ok());
}

TEST_P(TreePropertyTest, RecoversDurableStateAfterCrashes) {
  TreeHarness harness(GetParam(), MakeOptions(256 * kKiB, 1 + (GetParam() % 8)));
  RandomWorkload workload(harness, GetParam());
  std::vector<LoggedRound> log(1);
  size_t durable_index = 0;
  for (int life = 0; life < 25 && !HasFailure(); ++life) {
    harness.InterruptAfter(harness.DrawBelow(500));
    for (size_t index = durable_index + 1; harness.IsAlive(); ++index) {
      if (index == log.size()) AppendRandomRound(harness, workload, log);
      ApplyRound(harness, log, index);
      durable_index = GetDurableIndex(harness);
      harness.tree().AdvanceHorizon(log[durable_index].end_stamp);
    }
    CrashAndRecover(harness);
    ASSERT_GE(GetDurableIndex(harness), durable_index);
    durable_index = GetDurableIndex(harness);
    RebuildModel(harness, log, durable_index);
    harness.ExpectScanMatchesModel({}, log[durable_index].end_stamp);
    EXPECT_TRUE(harness.tree().GetDamagedRanges().IsEmpty());
  }
  EXPECT_GT(durable_index, 20);
  EXPECT_EQ(harness.crash_count, 0);
}

// Adds queries and runs scans, at stamps from `min_stamp` to `max_stamp`.
void ReadAtRandomStamps(TreeHarness& harness, RandomWorkload& workload, Stamp min_stamp,
                        Stamp max_stamp) {
  const auto draw_stamp = [&] { return min_stamp + harness.DrawBelow(max_stamp - min_stamp + 1); };
  // A dense query makes the sweep merge.
  if (harness.DrawBelow(4) == 0) harness.AddQueryAt(draw_stamp(), {});
  for (size_t count = harness.DrawBelow(20); count > 0; --count) {
    const std::string key = workload.DrawKey();
    harness.AddQueryAt(draw_stamp(), {key, key + '\0'}, kNoLimit, true);
    harness.AddQueryAt(draw_stamp(), workload.DrawRange(300), 1 + harness.DrawBelow(30));
  }
  harness.SendRound();
  if (!harness.IsAlive()) return;
  const Stamp stamp = draw_stamp();
  const uint64_t choice = harness.DrawBelow(8);
  if (choice == 0) harness.ExpectScanMatchesModel(workload.DrawRange(kKeyCount), stamp);
  if (choice == 1) {
    harness.ExpectHistoryMatchesModel(workload.DrawRange(kKeyCount), max_stamp, stamp);
  }
}

// Reports a nearly full disk for long enough that the tree undoes some merges.
void LimitSpaceBriefly(TreeHarness& harness) {
  harness.file_system.SetCapacity(harness.file_system.GetUsedBytes() +
                                  harness.DrawBelow(256 * kKiB));
  harness.simulator.RunFor(std::chrono::seconds(2));
  harness.file_system.SetCapacity(kGiB);
}

TEST_P(TreePropertyTest, ServesEveryStampAfterMergesPastTheHorizon) {
  TreeHarness harness(GetParam(), MakeOptions(512 * kKiB, 1 + (GetParam() % 8)));
  RandomWorkload workload(harness, GetParam());
  std::vector<LoggedRound> log(1);
  Stamp horizon = 1;
  GenerationCounts counts;
  size_t recovered_generation_count = 0;
  for (int life = 0; life < 6 && !HasFailure(); ++life) {
    harness.InterruptAfter(harness.DrawBelow(3000));
    for (size_t index = GetDurableIndex(harness) + 1; harness.IsAlive(); ++index) {
      if (index == log.size()) AppendRandomRound(harness, workload, log);
      ApplyRound(harness, log, index);
      const Stamp durable_stamp = log[GetDurableIndex(harness)].end_stamp;
      harness.tree().SetCompleteStamp(durable_stamp, {});
      if (harness.DrawBelow(20) == 0) {
        horizon +=
            harness.DrawBelow(std::min(durable_stamp, harness.GetSafeHorizon()) - horizon + 1);
        harness.tree().AdvanceHorizon(horizon);
      }
      const bool is_late = harness.DrawBelow(4) == 0;
      ReadAtRandomStamps(harness, workload, is_late ? horizon : log[index - 1].end_stamp,
                         log[index].end_stamp);
      if (harness.DrawBelow(3) == 0) harness.AwaitResults();
      if (harness.DrawBelow(15) == 0) LimitSpaceBriefly(harness);
    }
    const GenerationCounts life_counts = harness.tree().GetStatistics().generation_counts;
    counts.created_count += life_counts.created_count;
    counts.read_count += life_counts.read_count;
    counts.restored_count += life_counts.restored_count;

    CrashAndRecover(harness);
    recovered_generation_count += harness.tree().GetStatistics().retained_bytes != 0 ? 1 : 0;
    RebuildModel(harness, log, GetDurableIndex(harness));
    const Stamp durable_stamp = log[GetDurableIndex(harness)].end_stamp;
    for (const Stamp stamp : {horizon, std::midpoint(horizon, durable_stamp), durable_stamp}) {
      harness.ExpectScanMatchesModel({}, stamp);
    }
    EXPECT_TRUE(harness.tree().GetDamagedRanges().IsEmpty());
  }
  EXPECT_GT(counts.created_count, 0);
  EXPECT_GT(counts.read_count, 0);
  EXPECT_GT(counts.restored_count, 0);
  EXPECT_GT(recovered_generation_count, 0);
  EXPECT_EQ(harness.crash_count, 0);
}

TEST_P(TreePropertyTest, ServesEachRangeFromItsOwnHorizon) {
  TreeHarness harness(GetParam(), MakeOptions(512 * kKiB, 1 + (GetParam() % 8)));
  RandomWorkload workload(harness, GetParam());
  std::vector<LoggedRound> log(1);
  std::vector<RangeHorizon> steps;
  for (uint64_t lower = 0; lower < kKeyCount;) {
    const uint64_t upper = lower + 1 + harness.DrawBelow(steps.size() % 2 == 0 ? 8000 : 300);
    steps.push_back({{workload.GetKey(lower), workload.GetKey(upper)}, 1});
    lower = upper;
  }
  uint64_t created_count = 0;
  for (int life = 0; life < 6 && !HasFailure(); ++life) {
    harness.InterruptAfter(harness.DrawBelow(3000));
    for (size_t index = GetDurableIndex(harness) + 1; harness.IsAlive(); ++index) {
      if (index == log.size()) AppendRandomRound(harness, workload, log);
      ApplyRound(harness, log, index);
      const Stamp durable_stamp = log[GetDurableIndex(harness)].end_stamp;
      harness.tree().SetCompleteStamp(durable_stamp, {});
      for (const RangeHorizon& step : steps) {
        const Stamp stamp = step.stamp + harness.DrawBelow(log[index].end_stamp - step.stamp + 1);
        if (harness.DrawBelow(3) == 0) harness.AddQueryAt(stamp, step.range);
      }
      harness.AwaitResults();
      if (!harness.IsAlive()) break;
      // Ranges that catch up together share leaf-parents and generations again.
      const bool advances_all = harness.DrawBelow(30) == 0;
      for (RangeHorizon& step : steps) {
        if (advances_all || harness.DrawBelow(10) == 0) step.stamp = durable_stamp;
      }
      harness.tree().AdvanceHorizon(Horizon(1, steps));
      if (harness.DrawBelow(15) == 0) LimitSpaceBriefly(harness);
    }
    created_count += harness.tree().GetStatistics().generation_counts.created_count;
    CrashAndRecover(harness);
    RebuildModel(harness, log, GetDurableIndex(harness));
    for (const RangeHorizon& step : steps) harness.ExpectScanMatchesModel(step.range, step.stamp);
    harness.ExpectScanMatchesModel({}, log[GetDurableIndex(harness)].end_stamp);
  }
  EXPECT_GT(created_count, 0);
  EXPECT_EQ(harness.crash_count, 0);
}

TEST_P(TreePropertyTest, MatchesModelWhenRangesWithoutMemoryCrossDeletedKeys) {
  constexpr uint64_t kUsedKeyCount = 2000;
  const TreeOptions options = MakeOptions(256 * kKiB);
  tree::TreeLimits limits(options);
  limits.active_range_bytes = 1 + (100 * GetParam());
  TreeHarness harness(GetParam(), options, limits);
  const auto draw_range = [&](uint64_t max_width) {
    const uint64_t number = harness.DrawBelow(kUsedKeyCount);
    return KeyRange{MakeKey(number), MakeKey(number + 1 + harness.DrawBelow(max_width))};
  };
  harness.WriteRecords(0, kUsedKeyCount, 100);
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    const Stamp first_stamp = harness.next_stamp;
    harness.tree().AdvanceHorizon(round % 20 == 19 ? harness.GetSafeHorizon() : 0);
    const uint64_t first_number = harness.DrawBelow(kUsedKeyCount);
    for (uint64_t number = first_number; number < first_number + 300; ++number) {
      const bool is_delete = round % 4 != 0 && harness.DrawBelow(50) != 0;
      harness.Write(MakeKey(number),
                    is_delete ? std::nullopt : std::optional(harness.MakeValue(50)));
    }
    if (round % 5 == 0) {
      harness.AddQueryAt(first_stamp + harness.DrawBelow(300), draw_range(kUsedKeyCount), 20);
    }
    for (int index = 0; index < 200; ++index) {
      const uint64_t choice = harness.DrawBelow(20);
      if (choice == 0) harness.Write(draw_range(1).lower, harness.MakeValue(50));
      if (choice == 1) harness.Write(draw_range(1).lower, std::nullopt);
      if (choice < 6) harness.Lookup(draw_range(1).lower);
      if (choice < 10) harness.ReadRange(draw_range(40));
      if (choice >= 10) harness.ReadRange(draw_range(kUsedKeyCount), 1 + harness.DrawBelow(3));
    }
    if (round % 3 == 0) {
      harness.SendUrgentRound();
    } else if (round % 7 == 0) {
      harness.DropRange(draw_range(100));
    }
    if (harness.DrawBelow(2) == 0) {
      harness.AwaitResults();
    } else {
      harness.SendRound();
    }
  }
  harness.AwaitResults();
}

TEST_P(TreePropertyTest, MatchesModelWhenRangesWithoutMemoryAlternateWithDeletes) {
  constexpr uint64_t kUsedKeyCount = 600;
  const TreeOptions options = MakeOptions(256 * kKiB);
  tree::TreeLimits limits(options);
  limits.active_range_bytes = 1 + (600 * GetParam());
  TreeHarness harness(GetParam(), options, limits);
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    harness.WriteRecords(0, kUsedKeyCount, 20);
    const uint64_t first_number = harness.DrawBelow(kUsedKeyCount / 2);
    for (uint64_t count = 1; count < kUsedKeyCount / 2; ++count) {
      const auto draw_key = [&] { return MakeKey(first_number + harness.DrawBelow(count + 5)); };
      harness.Write(MakeKey(first_number + count - 1), std::nullopt);
      const uint64_t choice = harness.DrawBelow(200);
      if (choice < 20) harness.Write(draw_key(), std::nullopt);
      if (choice == 20) harness.Write(draw_key(), harness.MakeValue(20));
      if (choice % 10 == 1) harness.ReadRange({MakeKey(first_number), draw_key()});
      harness.ReadRange({choice % 3 == 0 ? draw_key() : MakeKey(first_number)},
                        1 + harness.DrawBelow(3));
    }
    harness.SendRound();
    if (round % 2 == 0) harness.AwaitResults();
  }
  harness.AwaitResults();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreePropertyTest, testing::Range<uint64_t>(0, kFirstPatchSeed + 6));

TEST(TreeDeterminismTest, EqualSeedsGiveEqualTraces) {
  const auto compute_trace = [] {
    TreeHarness harness(1, MakeOptions(256 * kKiB));
    RandomWorkload workload(harness, 1);
    RunMixedRounds(harness, workload, 30);
    return std::pair(harness.simulator.GetTraceHash(),
                     harness.file_system.GetCounters().written_bytes);
  };
  EXPECT_EQ(compute_trace(), compute_trace());
}

}  // namespace
}  // namespace buftree
