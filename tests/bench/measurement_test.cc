#include <algorithm>
#include <cmath>
#include <functional>
#include <sstream>

#include <gtest/gtest.h>

#include "bench/flood_report.h"
#include "bench/rate_search.h"

namespace buftree::bench {
namespace {

// Simulates a cluster that accepts `burst_rate` until its queue is full, and drains `capacity`.
// It also signals overload during the first `false_signal_seconds`.
double SearchQueue(double capacity, double queue_seconds, int search_seconds,
                   int false_signal_seconds = 0) {
  const double burst_rate = 4 * capacity;
  const double queue_limit = queue_seconds * capacity;
  RateSearch search(16'000, 200);
  double queue = 0;
  for (int second = 0; second < search_seconds; ++second) {
    const double accepted = std::min({search.rate(), burst_rate, queue_limit - queue + capacity});
    queue = std::max(0.0, queue + accepted - capacity);
    search.AddSecond(accepted,
                     {.has_full_queue = second < false_signal_seconds || accepted < search.rate() ||
                                        queue > 0.3 * queue_limit});
  }
  return search.EstimateSustainableRate();
}

TEST(RateSearchTest, EndsJustBelowTheCapacityWhateverTheQueueLength) {
  for (const double capacity : {1e5, 4e5, 3e6}) {
    for (const double queue_seconds : {1.0, 10.0, 100.0}) {
      const double fraction = SearchQueue(capacity, queue_seconds, 400) / capacity;
      EXPECT_GT(fraction, 0.8) << capacity << " " << queue_seconds;
      EXPECT_LT(fraction, 1.0) << capacity << " " << queue_seconds;
    }
  }
}

TEST(RateSearchTest, OverloadFarBelowTheCapacityDoesNotLowerTheEstimate) {
  for (const int false_signal_seconds : {1, 5, 10}) {
    const double fraction = SearchQueue(1.3e6, 1, 75, false_signal_seconds) / 1.3e6;
    EXPECT_GT(fraction, 0.8) << false_signal_seconds;
    EXPECT_LT(fraction, 1.0) << false_signal_seconds;
  }
}

TEST(RateSearchTest, OneBoundOfLateResultsDoesNotEndNearTheMinimum) {
  RateSearch search(16'000, 200);
  while (search.rate() < 1e6) search.AddSecond(search.rate(), {});
  search.AddSecond(search.rate(), {.has_late_results = true});
  const double first_rate = search.rate();
  for (int second = 0; second < 200; ++second) {
    search.AddSecond(search.rate(), {.has_late_results = true});
  }
  EXPECT_NEAR(search.rate() / first_rate, 0.75, 0.05);
}

double RunTrials(double first_rate, const std::function<RateTrials::Outcome(double)>& run_trial) {
  RateTrials trials(first_rate);
  while (trials.AddTrial(run_trial(trials.rate()))) {
  }
  return trials.rate();
}

// Returns the last rate of trials on a cluster whose sweeps are short, up to `peak_rate`.
double RunTrialsWithShortCycles(double first_rate, double peak_rate) {
  return RunTrials(first_rate, [&](double rate) {
    return RateTrials::Outcome{rate > peak_rate ? 1.0 : 0.0, 0.1};
  });
}

TEST(RateTrialsTest, EndsAtTheHighestRateThatWasHeld) {
  EXPECT_NEAR(RunTrialsWithShortCycles(100, 135), 125.4, 0.1);
  EXPECT_NEAR(RunTrialsWithShortCycles(100, 98), 95, 0.1);
  EXPECT_NEAR(RunTrialsWithShortCycles(100, 90), 83.6, 0.1);
}

TEST(RateTrialsTest, EndsJustBelowAPeakThatOnlyTheCycleShows) {
  // The cycle takes 72% of the bound at the peak of 100. A trial is overloaded only 15% above it.
  const auto run_trial = [](double rate) {
    return RateTrials::Outcome{rate > 115 ? 1.0 : 0.0, 0.72 * std::pow(rate / 100, 0.7)};
  };
  for (int first_rate = 65; first_rate <= 100; ++first_rate) {
    const double rate = RunTrials(first_rate, run_trial);
    EXPECT_GT(rate, 89) << first_rate;
    EXPECT_LE(rate, 100) << first_rate;
  }
}

TEST(RateTrialsTest, OneLateSecondDoesNotEndTheIncreases) {
  RateTrials trials(100);
  EXPECT_TRUE(trials.AddTrial({.overloaded_time_fraction = 1.0 / 15, .cycle_fraction = 0.6}));
  EXPECT_NEAR(trials.rate(), 112, 0.1);
}

TEST(RateTrialsTest, NumberOfTrialsIsBounded) {
  EXPECT_NEAR(RunTrialsWithShortCycles(100, 1e9), 157.4, 0.1);
  EXPECT_NEAR(RunTrialsWithShortCycles(100, 0), 62.7, 0.1);
  EXPECT_NEAR(RunTrials(100, [](double) { return RateTrials::Outcome{0, 0.9}; }), 95, 0.1);
}

nlohmann::json MakeStatus(int pid, const nlohmann::json& counters) {
  return {{"is_ready", true},
          {"replication_factor", 2},
          {"backlog_bytes", 0},
          {"backlog_limit_bytes", 100},
          {"backfilling_shard_count", 0},
          {"processes", {{{"role", "node"}, {"id", 0}, {"pid", pid}, {"counters", counters}}}}};
}

TEST(StatusAccumulatorTest, AccumulatesAcrossRestartsAndStaleReports) {
  StatusAccumulator accumulator;
  const auto add_report = [&](int pid, int value) {
    const nlohmann::json counters = {
        {"cpu_microseconds", value}, {"written_bytes", 10 * value}, {"peak_memory_bytes", value}};
    EXPECT_TRUE(accumulator.AddStatus(MakeStatus(pid, counters), 0).ok());
    return accumulator.snapshot().sample.usage.written_bytes;
  };
  EXPECT_EQ(add_report(1, 100), 0);
  EXPECT_EQ(add_report(1, 150), 500);
  EXPECT_EQ(add_report(1, 140), 500);
  EXPECT_EQ(add_report(1, 20), 500);
  EXPECT_TRUE(accumulator.AddStatus(MakeStatus(1, nlohmann::json::object()), 0).ok());
  EXPECT_EQ(add_report(2, 150), 500);
  EXPECT_EQ(add_report(2, 90), 1400);
  EXPECT_EQ(add_report(2, 100), 1500);
  EXPECT_EQ(accumulator.snapshot().restart_count, 1);
  EXPECT_EQ(accumulator.snapshot().processes.begin()->second.peak_memory_bytes, 150);
  EXPECT_FALSE(accumulator.AddStatus({{"is_ready", true}}, 0).ok());
}

// Returns 2 nodes that get a batch of 1,000 operations every second, measured from 100 s to 400 s.
FloodRun MakeRun(const std::function<double(double)>& get_completed_time) {
  FloodRun run{.options = {.workload = {.record_count = 1000},
                           .result_delay_bound_seconds = 100,
                           .measured_seconds = 300},
               .initial_record_count = 1000,
               .measurement = {100, 400},
               .offered_rate = 1000,
               .after_run = {.node_count = 2, .replication_factor = 2}};
  for (int second = 1; second < 500; ++second) {
    const double time = second;
    run.batches.push_back({time, time + 0.25, get_completed_time(time), 1000, 10, 50'000, 0});
    run.samples.push_back(
        {.time = time,
         .backlog_limit_bytes = 1000,
         .buffered_bytes = 20'000,
         .tree_disk_bytes = 140'000,
         .usage = {.cpu_microseconds = time * 1e4, .written_bytes = time * 15e4}});
  }
  run.before_measurement = run.after_measurement = run.after_run;
  run.before_measurement.sample = run.samples[99];
  run.after_measurement.sample = run.samples[399];
  return run;
}

FloodRun MakeLevelRun() {
  return MakeRun([](double time) { return (std::floor(time / 80) + 1) * 80; });
}

TEST(FloodReportTest, ReportsTheOfferedRateIfResultsArriveInLevelBursts) {
  const Report report = MakeReport(MakeLevelRun());
  EXPECT_EQ(report["ops_per_second_per_node"], 500);
  EXPECT_EQ(report["ack_p99_seconds"], 0.25);
  EXPECT_EQ(report["result_delay_max_seconds"], 80);
  EXPECT_EQ(report["longest_ack_gap_seconds"], 1);
  EXPECT_EQ(report["bytes_written_per_operation"], 150);
  EXPECT_EQ(report["bytes_written_per_logical_byte_per_copy"], 1.5);
  EXPECT_EQ(report["operations_per_cpu_second"], 100'000);
  EXPECT_EQ(report["is_sustained"], true);
  EXPECT_EQ(report["is_within_bounds"], true);
  EXPECT_NE(FormatReport(report).find("500 operations/s per node"), std::string::npos);
}

TEST(FloodReportTest, CountsOnlyDeliveredBatchesIfResultsFallBehind) {
  const Report report = MakeReport(MakeRun([](double time) { return 2 * time; }));
  EXPECT_EQ(report["ops_per_second"], 500);
  EXPECT_EQ(report["bytes_written_per_operation"], 300);
  EXPECT_EQ(report["operations_per_cpu_second"], 50'000);
  EXPECT_EQ(report["is_sustained"], false);
  EXPECT_EQ(report["is_within_bounds"], false);
}

TEST(FloodReportTest, BatchesThatWereNeverSubmittedCountAsLate) {
  FloodRun run = MakeLevelRun();
  run.unsubmitted_lateness_seconds = 130;
  const Report report = MakeReport(run);
  EXPECT_EQ(report["ack_p99_seconds"], 130);
  EXPECT_EQ(report["is_within_bounds"], false);
}

TEST(FloodReportTest, OverloadHasItsOwnDelaysAndThoseOfTheRecovery) {
  FloodRun run = MakeRun([](double time) { return time + (time < 420 ? 30.25 : 5); });
  run.options.tests_overload = true;
  run.recovered = {450, 490};
  const Report overload = MakeReport(run)["overload"];
  EXPECT_EQ(overload["result_after_ack_p99_seconds"], 30);
  EXPECT_EQ(overload["recovered_ack_p99_seconds"], 0.25);
  EXPECT_EQ(overload["recovered_result_delay_p99_seconds"], 5);
}

TEST(FloodReportTest, GrowingBuffersAreNotSustained) {
  FloodRun run = MakeLevelRun();
  for (ClusterSample& sample : run.samples) sample.buffered_bytes = 100 * sample.time;
  const Report report = MakeReport(run);
  EXPECT_EQ(report["trends"]["buffered_bytes_per_record"]["is_rising"], true);
  EXPECT_EQ(report["is_sustained"], false);
  EXPECT_EQ(report["is_within_bounds"], true);
}

TEST(FloodReportTest, TimelineHoldsEveryOperationOnce) {
  FloodRun run = MakeLevelRun();
  run.batches.back().completed_time = BatchTiming::kNever;
  std::stringstream timeline;
  WriteTimeline(run, timeline);
  uint64_t acknowledged_count = 0;
  uint64_t completed_count = 0;
  for (std::string line; std::getline(timeline, line);) {
    const auto second = nlohmann::json::parse(line);
    acknowledged_count += second.at("acknowledged_operation_count").get<uint64_t>();
    completed_count += second.at("completed_operation_count").get<uint64_t>();
  }
  EXPECT_EQ(acknowledged_count, 499'000);
  EXPECT_EQ(completed_count, 498'000);
}

TEST(FloodReportTest, TimingsAreInUnixTimeAndOmitWhatHasNotEnded) {
  FloodRun run;
  run.unix_time_offset = 1000;
  run.load = {1, 3};
  run.table_export.begin = 9;
  run.steps = {{.window = {4, 6}, .rate = 50}};
  run.own_timings = {.load_batches = {{1, 1.5}},
                     .flood_batches = {{.scheduled_time = 4, .acknowledged_time = 4.2504}},
                     .export_endpoints = {{9, 10}, {}}};
  const auto timings = nlohmann::json::parse(MakeTimings(run).dump());
  EXPECT_EQ(timings.at("phases").dump(), R"({"load":[1001.0,1003.0]})");
  EXPECT_EQ(timings.at("steps").dump(), R"([{"rate":50.0,"window":[1004.0,1006.0]}])");
  EXPECT_EQ(timings.at("load_batches").dump(), "[[1001.0,1001.5]]");
  EXPECT_EQ(timings.at("flood_batches").dump(), "[[1004.0,1004.25,null]]");
  EXPECT_EQ(timings.at("export_endpoints").dump(), "[[1009.0,1010.0]]");
}

}  // namespace
}  // namespace buftree::bench
