#include "tree/scheduling/scheduler.h"

#include <chrono>

#include <gtest/gtest.h>

#include "tree/scheduling/sustained_rate.h"
#include "tree/scheduling/sweep_meter.h"

namespace buftree::tree {
namespace {

using std::chrono::seconds;

constexpr double kLeafBytes = 100e6;
constexpr size_t kFirstUnsweptIndex = 10;

// Ten swept leaf-parents, then ten others, with empty buffers.
TreeState MakeState() {
  TreeState state{.result_deadline = seconds(100),
                  .update_bytes = 1e6,
                  .extent_bytes = 1e6,
                  .available_bytes = 1e12,
                  .leaf_bytes = 20 * kLeafBytes,
                  .stored_bytes = 20 * kLeafBytes,
                  .swept_bytes = 10 * kLeafBytes,
                  .record_count = 40e6,
                  .entry_bytes = 50,
                  .merge_speed = 10e6};
  for (size_t index = 0; index < 2 * kFirstUnsweptIndex; ++index) {
    state.nodes.push_back({.is_swept = index < kFirstUnsweptIndex, .leaf_bytes = kLeafBytes});
  }
  return state;
}

void SetRatio(NodeState& node, double ratio) {
  node.weight = node.mergeable_weight = ratio * node.leaf_bytes;
}

// The sweep reads 20 MB/s, and half of the stored bytes.
void SetCycle(TreeState& state, int cycle_seconds) {
  state.sweep = {.cycle_duration = seconds(cycle_seconds),
                 .is_first_cycle = false,
                 .dense_duration = seconds(cycle_seconds),
                 .dense_bytes = 20e6 * cycle_seconds,
                 .update_rate = 200e3,
                 .pass_duration = seconds(5),
                 .pass_end_time = seconds(1000)};
  state.peak_cycle_duration = seconds(cycle_seconds);
  // A pass reads a whole cycle's updates, of which half have arrived on average.
  state.cycle_bytes = state.swept_bytes =
      state.sweep.dense_bytes - (200e3 * 50 * cycle_seconds / 4);
  state.stored_bytes = 2 * state.swept_bytes;
}

TEST(SchedulerTest, SweptKeysWaitForTheSweepAndAreMergedAtALowerRatio) {
  TreeState state = MakeState();
  SetRatio(state.nodes[0], 0.5);
  EXPECT_FALSE(ShouldMergeInPass(state, 0));
  SetRatio(state.nodes[0], 1);
  SetRatio(state.nodes[kFirstUnsweptIndex], 1);
  EXPECT_TRUE(ShouldMergeInPass(state, 0));
  EXPECT_TRUE(PlanJobs(state).merges.empty());

  SetRatio(state.nodes[0], 3);
  SetRatio(state.nodes[kFirstUnsweptIndex], 3);
  const Schedule schedule = PlanJobs(state);
  ASSERT_EQ(schedule.merges.size(), 1);
  EXPECT_EQ(schedule.merges[0].node_index, kFirstUnsweptIndex);
  EXPECT_FALSE(schedule.merges[0].IsOptional());
  EXPECT_EQ(schedule.merge_limit, kUnlimitedRate);
}

TEST(SchedulerTest, EqualBuffersAreMergedBeforeAllAreDue) {
  TreeState state = MakeState();
  for (NodeState& node : state.nodes) SetRatio(node, 0.2);
  EXPECT_TRUE(PlanJobs(state).merges.empty());
  for (NodeState& node : state.nodes) SetRatio(node, 0.45);
  EXPECT_FALSE(PlanJobs(state).merges.empty());
  // One merge puts the others back on schedule.
  SetRatio(state.nodes.back(), 0);
  EXPECT_TRUE(PlanJobs(state).merges.empty());
}

TEST(SchedulerTest, DeletedLeavesAreMergedAtOnce) {
  TreeState state = MakeState();
  SetRatio(state.nodes.back(), 1);
  EXPECT_TRUE(PlanJobs(state).merges.empty());
  state.nodes.back().deleted_bytes = kLeafBytes;
  EXPECT_EQ(PlanJobs(state).merges.size(), 1);
}

TEST(SchedulerTest, ShortDiskSpaceLowersTheRatios) {
  TreeState state = MakeState();
  SetRatio(state.nodes.back(), 0.6);
  EXPECT_TRUE(PlanJobs(state).merges.empty());
  state.available_bytes = state.leaf_bytes / 2;
  EXPECT_EQ(PlanJobs(state).merges.size(), 1);
  // Buffers that grow into the free space do not lower their own ratios.
  state.stored_bytes += state.leaf_bytes / 2;
  EXPECT_TRUE(PlanJobs(state).merges.empty());
}

TEST(SchedulerTest, FullBufferRanksFirstAndBecomesOneRunIfItIsLight) {
  TreeState state = MakeState();
  SetRatio(state.nodes.back(), 5);
  state.nodes[3].fullness = 1;
  const Schedule schedule = PlanJobs(state);
  ASSERT_EQ(schedule.merges.size(), 2);
  EXPECT_EQ(schedule.merges[0].node_index, 3);
  EXPECT_EQ(schedule.merges[0].kind, MergeJob::Kind::kSmallSlicesIntoRun);
}

TEST(SchedulerTest, DebtLowersTheRateGraduallyAndAlwaysHasAMerge) {
  TreeState state = MakeState();
  double previous_rate = kUnlimitedRate;
  int limited_count = 0;
  for (int step = 0; step < 100; ++step) {
    // No sweep may ever come for these.
    for (size_t index = 0; index < kFirstUnsweptIndex; ++index) {
      SetRatio(state.nodes[index], 0.05 * step);
    }
    const Schedule schedule = PlanJobs(state);
    EXPECT_LE(schedule.merge_limit, previous_rate);
    previous_rate = schedule.merge_limit;
    if (schedule.merge_limit == kUnlimitedRate) continue;
    EXPECT_FALSE(schedule.merges.empty());
    limited_count += schedule.merge_limit > 0 ? 1 : 0;
  }
  EXPECT_GT(limited_count, 5);
  EXPECT_EQ(previous_rate, 0);
}

TEST(SchedulerTest, SweepLimitCorrectsTheLatestRateInProportionToTheError) {
  TreeState state = MakeState();
  SetCycle(state, 50);
  EXPECT_EQ(PlanJobs(state).sweep_limit, kUnlimitedRate);
  SetCycle(state, 95);
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 200e3, 1);
  // Buffers that have grown by 5% count before any pass is slower.
  state.cycle_bytes *= 1.05;
  state.stored_bytes *= 1.05;
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 183.7e3, 1e3);
}

TEST(SchedulerTest, LateSweepReportsNearlyTheSustainedRateAndHoldsNoUpdateBack) {
  TreeState state = MakeState();
  SetCycle(state, 114);
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 200e3 / (1.2 * 1.2), 1);
  state.sustained_update_rate = 200e3;
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 176e3, 100);
  EXPECT_EQ(PlanJobs(state).merge_limit, kUnlimitedRate);
}

TEST(SchedulerTest, ShortCycleRaisesTheLimitByHalfOfItsMargin) {
  TreeState state = MakeState();
  SetCycle(state, 76);
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 223.6e3, 100);
}

TEST(SchedulerTest, LateQueriesLowerTheLimitBeforeACycleIsLate) {
  TreeState state = MakeState();
  SetCycle(state, 80);
  EXPECT_GT(PlanJobs(state).sweep_limit, 200e3);
  state.batches = {{state.sweep.pass_end_time - seconds(85), 0.5}};
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 128e3, 1);
}

TEST(SchedulerTest, RepeatedQueriesEndThePausesAndDoNotLowerTheLimit) {
  TreeState state = MakeState();
  SetCycle(state, 60);
  const Time now = state.sweep.pass_end_time;
  state.batches = {{now, 0.5}};
  const Schedule before = PlanJobs(state);
  EXPECT_GT(before.pass_time, now);
  state.batches.front().round_start_time = now - seconds(90);
  const Schedule after = PlanJobs(state);
  EXPECT_LE(after.pass_time, now);
  EXPECT_EQ(after.sweep_limit, before.sweep_limit);
}

TEST(SchedulerTest, MergeDebtLowersTheLimitBeforeACycleIsLate) {
  TreeState state = MakeState();
  SetCycle(state, 95);
  state.nodes[0].fullness = 0.75;
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 200e3, 1);
  // A debt of 0.7 raises the load from 1 to 1.3.
  state.nodes[0].fullness = 1.05;
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 200e3 / (1.3 * 1.3), 1);
  state.sustained_update_rate = 180e3;
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 180e3, 1);
  SetCycle(state, 50);
  EXPECT_EQ(PlanJobs(state).sweep_limit, kUnlimitedRate);
}

TEST(SchedulerTest, KeysThatAreNoLongerQueriedDoNotLimitUpdates) {
  TreeState state = MakeState();
  SetCycle(state, 95);
  state.swept_bytes = state.stored_bytes;
  EXPECT_NEAR(PlanJobs(state).sweep_limit, 200e3, 1);
}

TEST(SchedulerTest, UnreachableDeadlineDoesNotStopUpdates) {
  TreeState state = MakeState();
  SetCycle(state, 1000);
  EXPECT_DOUBLE_EQ(PlanJobs(state).sweep_limit, 0.25 * state.record_count / 1000);
}

TEST(SchedulerTest, SweepSpreadsItsSlackOverItsPasses) {
  TreeState state = MakeState();
  SetCycle(state, 50);
  // Five passes of 5 s remain, with a margin of 7.5 s, and 40 s until 90% of the deadline.
  state.batches = {{state.sweep.pass_end_time - seconds(50), 0.5}};
  EXPECT_NEAR((PlanJobs(state).pass_time - state.sweep.pass_end_time).count(), 1.5e6, 2);
  state.sweep.is_first_cycle = true;
  state.sweep.cycle_duration /= 2;
  state.phase = 0.5;
  EXPECT_NEAR((PlanJobs(state).pass_time - state.sweep.pass_end_time).count(), 0.75e6, 2);
  state.sweep_pass_count = 1;
  EXPECT_EQ(PlanJobs(state).pass_time, Time::max());
}

TEST(SchedulerTest, SweepPausesOnlyIfProbesCostMore) {
  TreeState state = MakeState();
  SetCycle(state, 5);
  state.cheap_query_rate = state.query_rate = 50e3;
  EXPECT_EQ(PlanJobs(state).pass_time, Time());
  state.query_rate = 100e3;
  EXPECT_GT(PlanJobs(state).pass_time, state.sweep.pass_end_time);
  state.stored_bytes = 500e9;
  EXPECT_EQ(PlanJobs(state).pass_time, Time());
}

TEST(SchedulerTest, BusyDiskRaisesTheSweptRatioOnlyBesideAnotherMerge) {
  TreeState state = MakeState();
  SetCycle(state, 90);
  state.batches = {{state.sweep.pass_end_time - seconds(45), 0.5}};
  SetRatio(state.nodes[0], 0.7);
  EXPECT_FALSE(ShouldMergeInPass(state, 0));
  SetRatio(state.nodes[0], 0.9);
  EXPECT_TRUE(ShouldMergeInPass(state, 0));
  state.merge_count = 1;
  SetRatio(state.nodes[0], 2);
  EXPECT_FALSE(ShouldMergeInPass(state, 0));
  SetRatio(state.nodes[0], 2.5);
  EXPECT_TRUE(ShouldMergeInPass(state, 0));
  // The buffer of a leaf-parent with only appends would otherwise grow without a limit.
  state.nodes[0].added_bytes = state.nodes[0].weight / 2;
  EXPECT_TRUE(ShouldMergeInPass(state, 0));
}

TEST(SchedulerTest, FirstCycleAfterALoadRunsOneMergeAtATime) {
  TreeState state = MakeState();
  state.reclaimed_fraction = 0.5;
  state.sweep_pass_count = 1;
  for (NodeState& node : state.nodes) {
    SetRatio(node, 5);
    node.added_bytes = node.weight / 2;
  }
  EXPECT_TRUE(ShouldMergeInPass(state, 0));
  EXPECT_FALSE(PlanJobs(state).merges.empty());
  state.merge_count = 1;
  EXPECT_FALSE(ShouldMergeInPass(state, 0));
  EXPECT_TRUE(PlanJobs(state).merges.empty());
  // A short merge delays no result.
  state.merge_speed *= 100;
  EXPECT_TRUE(ShouldMergeInPass(state, 0));
}

TEST(SchedulerTest, SweepThatIsBehindKeepsOnePassThatOnlyReads) {
  TreeState state = MakeState();
  SetCycle(state, 50);
  state.batches = {{state.sweep.pass_end_time - seconds(80), 0.5}};
  state.sweep_pass_count = 1;
  for (NodeState& node : state.nodes) SetRatio(node, node.is_swept ? 0.7 : 1);
  EXPECT_EQ(PlanJobs(state).pass_time, Time());
  EXPECT_TRUE(PlanJobs(state).is_sweep_late);
  EXPECT_FALSE(PlanJobs(state).merges.empty());
  EXPECT_TRUE(ShouldMergeInPass(state, 0));
  state.merge_count = 1;
  EXPECT_TRUE(PlanJobs(state).merges.empty());
  EXPECT_FALSE(ShouldMergeInPass(state, 0));
}

TEST(SweepMeterTest, MeasuresOneCycleUpToThePresent) {
  SweepMeter meter;
  Time now{0};
  const auto run_pass = [&](const char* lower, int duration_seconds, double dense_bytes) {
    SweepMeter::PassRecord record = meter.BeginPass(lower, now);
    record.dense_bytes = dense_bytes;
    meter.EndPass(record, now += seconds(duration_seconds));
    now += seconds(100);
  };
  run_pass("a", 1, 10);
  run_pass("b", 2, 0);
  meter.EndCycle();
  EXPECT_TRUE(meter.GetState(now).is_first_cycle);
  run_pass("a", 4, 30);
  const SweepState state = meter.GetState(now);
  EXPECT_FALSE(state.is_first_cycle);
  EXPECT_EQ(state.cycle_duration, seconds(6));
  EXPECT_EQ(state.dense_duration, seconds(4));
  EXPECT_EQ(state.dense_bytes, 30);

  meter.BeginPass("b", now);
  EXPECT_EQ(meter.GetState(now + seconds(50)).cycle_duration, seconds(50));
}

TEST(SweepMeterTest, PassesThatEndOutOfOrderCoverEachKeyOnce) {
  SweepMeter meter;
  const auto begin_pass = [&](const char* lower, const char* upper, int start_seconds) {
    SweepMeter::PassRecord record = meter.BeginPass(lower, seconds(start_seconds));
    record.dense_ranges = RangeSet(KeyRange{lower, upper});
    record.dense_bytes = 100;
    return record;
  };
  meter.EndPass(begin_pass("a", "b", 0), seconds(10));
  meter.EndPass(begin_pass("b", "c", 10), seconds(20));
  meter.EndCycle();
  SweepMeter::PassRecord long_pass = begin_pass("a", "b", 20);
  meter.EndPass(begin_pass("b", "c", 20), seconds(28));
  EXPECT_EQ(meter.GetState(seconds(28)).dense_bytes, 200);
  EXPECT_EQ(meter.GetState(seconds(28)).cycle_duration, seconds(20));

  meter.RecordUpdates(600);
  meter.EndPass(std::move(long_pass), seconds(32));
  const SweepState state = meter.GetState(seconds(32));
  EXPECT_EQ(state.dense_bytes, 200);
  EXPECT_EQ(state.cycle_duration, seconds(12));
  EXPECT_DOUBLE_EQ(state.update_rate, 50);
  EXPECT_EQ(meter.CollectDenseRanges(), RangeSet(KeyRange{"a", "c"}));
}

class SustainedRateTest : public testing::Test {
 protected:
  void AddSamples(double update_rate, double cycle_load, int second_count) {
    for (int index = 0; index < second_count; ++index) {
      sustained_.AddSample(update_rate, cycle_load, now_ += seconds(1));
    }
  }

  SustainedRate sustained_{seconds(100)};
  Time now_{};
};

TEST_F(SustainedRateTest, RateCountsFromTheStartOfTheFlood) {
  AddSamples(0, 0, 30);
  AddSamples(1000, 0.9, 10);
  EXPECT_DOUBLE_EQ(sustained_.rate(), 1000);
}

TEST_F(SustainedRateTest, LowOfferDoesNotLowerTheRate) {
  AddSamples(1000, 0.9, 150);
  AddSamples(10, 0.1, 500);
  EXPECT_DOUBLE_EQ(sustained_.rate(), 1000);
}

TEST_F(SustainedRateTest, ShortOverloadHardlyRaisesTheRate) {
  AddSamples(1000, 0.9, 1000);
  AddSamples(1500, 0.9, 50);
  EXPECT_LT(sustained_.rate(), 1100);
}

TEST_F(SustainedRateTest, EarlyOverloadRaisesTheRateOnlyToItsMean) {
  AddSamples(1000, 0.9, 90);
  AddSamples(1500, 0.9, 90);
  EXPECT_LT(sustained_.rate(), 1300);
}

TEST_F(SustainedRateTest, OverloadNeitherLowersTheRateNorLeavesItInflated) {
  AddSamples(1000, 0.9, 150);
  AddSamples(1500, 2, 500);
  EXPECT_GE(sustained_.rate(), 1000);
  AddSamples(1000, 2, 30);
  EXPECT_NEAR(sustained_.rate(), 1000, 10);
}

TEST_F(SustainedRateTest, OneLateCycleHardlyLowersTheRate) {
  AddSamples(1000, 0.9, 1000);
  AddSamples(800, 1.05, 100);
  EXPECT_GT(sustained_.rate(), 920);
}

TEST_F(SustainedRateTest, LostCapacityReplacesTheRateWithinTwoDeadlines) {
  AddSamples(1000, 0.9, 1000);
  AddSamples(500, 1.5, 200);
  EXPECT_NEAR(sustained_.rate(), 500, 5);
}

}  // namespace
}  // namespace buftree::tree
