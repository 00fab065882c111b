#include "bench/flood_report.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <vector>

namespace buftree::bench {
namespace {

// A trend is rising if its mean grows, from the first to the last third of the measurement, by more
// than these fractions of its scale.
constexpr double kMaxQueueGrowth = 0.1;
constexpr double kMaxSpaceGrowth = 0.05;

constexpr auto kScheduled = &BatchTiming::scheduled_time;
constexpr auto kAcknowledged = &BatchTiming::acknowledged_time;
constexpr auto kCompleted = &BatchTiming::completed_time;
constexpr auto kOperationCount = &BatchTiming::operation_count;

double Divide(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

double ComputeMean(const std::vector<double>& values) {
  return Divide(std::accumulate(values.begin(), values.end(), 0.0), values.size());
}

// Returns the seconds from the scheduled time to `event` of each batch scheduled in `window`.
std::vector<double> GetDelays(const FloodRun& run, double BatchTiming::* event, TimeWindow window) {
  std::vector<double> delays;
  for (const BatchTiming& batch : run.batches) {
    if (window.Contains(batch.*kScheduled)) delays.push_back(batch.*event - batch.*kScheduled);
  }
  return delays;
}

void AddDelays(const FloodRun& run, const std::string& name, double BatchTiming::* event,
               Report& report) {
  const std::vector<double> delays = GetDelays(run, event, run.measurement);
  report[name + "_p50_seconds"] = ComputeQuantile(delays, 0.5);
  report[name + "_p99_seconds"] =
      std::max(ComputeQuantile(delays, 0.99), run.unsubmitted_lateness_seconds);
  report[name + "_max_seconds"] =
      std::max(ComputeQuantile(delays, 1), run.unsubmitted_lateness_seconds);
}

double FindLongestAcknowledgementGap(const FloodRun& run) {
  std::vector<double> times = {run.measurement.begin, run.measurement.end};
  for (const BatchTiming& batch : run.batches) {
    if (run.measurement.Contains(batch.*kAcknowledged)) times.push_back(batch.*kAcknowledged);
  }
  std::ranges::sort(times);
  std::adjacent_difference(times.begin(), times.end(), times.begin());
  return *std::max_element(times.begin() + 1, times.end());
}

// Returns the mean of `field` over the samples in `window`.
double AverageSamples(const FloodRun& run, double ClusterSample::* field, TimeWindow window) {
  std::vector<double> values;
  for (const ClusterSample& sample : run.samples) {
    if (window.Contains(sample.time)) values.push_back(sample.*field);
  }
  return ComputeMean(values);
}

// Returns the mean of `field` in `window` per record and copy.
double AveragePerRecord(const FloodRun& run, double ClusterSample::* field, TimeWindow window) {
  const double record_count =
      run.initial_record_count + SumBatches(run.batches, kAcknowledged,
                                            {0, std::midpoint(window.begin, window.end)},
                                            &BatchTiming::record_count_change);
  return Divide(AverageSamples(run, field, window),
                record_count * run.after_run.replication_factor);
}

Report MakeTrends(const FloodRun& run) {
  const TimeWindow all = run.measurement;
  const double third = all.GetSeconds() / 3;
  Report trends;
  const auto add_trend = [&](const char* name, double max_growth, auto compute_mean) {
    const double first = compute_mean(TimeWindow{all.begin, all.begin + third});
    const double last = compute_mean(TimeWindow{all.end - third, all.end});
    trends[name] = {{"first_third", first},
                    {"last_third", last},
                    {"max_growth", max_growth},
                    {"is_rising", last - first > max_growth}};
  };
  add_trend("backlog_bytes",
            kMaxQueueGrowth * AverageSamples(run, &ClusterSample::backlog_limit_bytes, all),
            std::bind_front(AverageSamples, std::cref(run), &ClusterSample::backlog_bytes));
  const double max_space_growth =
      kMaxSpaceGrowth * AveragePerRecord(run, &ClusterSample::tree_disk_bytes, all);
  add_trend("buffered_bytes_per_record", max_space_growth,
            std::bind_front(AveragePerRecord, std::cref(run), &ClusterSample::buffered_bytes));
  add_trend("disk_bytes_per_record", max_space_growth, [&](TimeWindow window) {
    return AveragePerRecord(run, &ClusterSample::tree_disk_bytes, window) +
           AveragePerRecord(run, &ClusterSample::log_disk_bytes, window);
  });
  add_trend("ack_seconds", kAcknowledgementBoundSeconds / 2,
            [&](TimeWindow window) { return ComputeMean(GetDelays(run, kAcknowledged, window)); });
  add_trend("result_delay_seconds", kMaxQueueGrowth * run.options.result_delay_bound_seconds,
            [&](TimeWindow window) { return ComputeMean(GetDelays(run, kCompleted, window)); });
  return trends;
}

// Adds the rates, delays and verdicts.
void AddPerformance(const FloodRun& run, Report& report) {
  const auto get_rate = [&](double BatchTiming::* event) {
    return SumBatches(run.batches, event, run.measurement, kOperationCount) /
           run.measurement.GetSeconds();
  };
  const Report trends = MakeTrends(run);
  const auto is_rising = [](const Report& trend) { return trend["is_rising"].get<bool>(); };
  const bool keeps_up = run.unsubmitted_lateness_seconds == 0 &&
                        !is_rising(trends["ack_seconds"]) &&
                        !is_rising(trends["result_delay_seconds"]);
  // Results arrive in bursts, one per sweep, so their rate in a window is imprecise. While delays
  // are level it equals the acknowledged rate in the long run.
  double rate = std::min(get_rate(kAcknowledged), run.offered_rate);
  if (!keeps_up) rate = std::min(rate, get_rate(kCompleted));

  report["ops_per_second_per_node"] = Divide(rate, run.after_run.node_count);
  report["ops_per_second"] = rate;
  report["offered_ops_per_second"] = run.offered_rate;
  report["acknowledged_ops_per_second"] = get_rate(kAcknowledged);
  report["completed_ops_per_second"] = get_rate(kCompleted);
  report["measured_batch_count"] = GetDelays(run, kAcknowledged, run.measurement).size();
  AddDelays(run, "ack", kAcknowledged, report);
  AddDelays(run, "result_delay", kCompleted, report);
  report["longest_ack_gap_seconds"] = FindLongestAcknowledgementGap(run);
  report["is_within_bounds"] =
      report["measured_batch_count"] > 0 &&
      report["ack_p99_seconds"] <= kAcknowledgementBoundSeconds &&
      report["result_delay_p99_seconds"] <= run.options.result_delay_bound_seconds;
  report["is_sustained"] = keeps_up && std::ranges::none_of(trends, is_rising);
  report["trends"] = trends;
}

void AddChecks(const FloodRun& run, Report& report) {
  const CheckTally& tally = run.tally;
  report["mismatch_count"] = tally.CountMismatches();
  for (size_t index = 0; index < kMismatchNames.size(); ++index) {
    report["mismatches"][kMismatchNames[index]] = tally.mismatch_counts[index];
  }
  report["mismatch_examples"] = tally.examples;
  const TimeWindow whole_run{0, BatchTiming::kNever};
  report["checked_operation_count"] =
      static_cast<uint64_t>(SumBatches(run.batches, kCompleted, whole_run, kOperationCount));
  report["checked_row_count"] = tally.lookup_row_count + tally.range_row_count;
  report["repeated_row_count"] = tally.repeated_row_count;
  report["rows_per_range"] =
      Divide(tally.range_row_count,
             SumBatches(run.batches, kCompleted, whole_run, &BatchTiming::range_count));
  if (run.options.checks_export) {
    report["exported_row_count"] = tally.exported_row_count;
    report["export_seconds"] = run.table_export.GetSeconds();
  }
}

Report DescribeBalance(const std::vector<double>& values) {
  return {{"max_to_mean", Divide(ComputeQuantile(values, 1), ComputeMean(values))},
          {"by_node", values}};
}

Usage GetUsageDuringMeasurement(const FloodRun& run, const ProcessKey& key) {
  Usage usage = run.after_measurement.processes.at(key).usage;
  const auto& before = run.before_measurement.processes;
  if (before.contains(key)) usage.Add(before.at(key).usage, -1);
  return usage;
}

// Adds what the server processes consumed during the measurement, per completed operation.
void AddUsage(const FloodRun& run, Report& report) {
  const ClusterSnapshot& before = run.before_measurement;
  const ClusterSnapshot& after = run.after_measurement;
  const TimeWindow window{before.sample.time, after.sample.time};
  const double completed_fraction =
      Divide(report["ops_per_second"], report["acknowledged_ops_per_second"]);
  const auto sum_completed = [&](uint64_t BatchTiming::* field) {
    return completed_fraction * SumBatches(run.batches, kAcknowledged, window, field);
  };
  const double operation_count = sum_completed(kOperationCount);
  const double logical_bytes = sum_completed(&BatchTiming::logical_update_bytes);
  Usage total = after.sample.usage;
  total.Add(before.sample.usage, -1);
  report["bytes_read_per_operation"] = Divide(total.read_bytes, operation_count);
  report["bytes_written_per_operation"] = Divide(total.written_bytes, operation_count);
  for (size_t index = 0; index < kIoPurposeNames.size(); ++index) {
    const std::string purpose(kIoPurposeNames[index]);
    report["bytes_per_operation_by_purpose"][purpose] = {
        {"read", Divide(total.read_bytes_by_purpose[index], operation_count)},
        {"written", Divide(total.written_bytes_by_purpose[index], operation_count)}};
  }
  report["bytes_sent_per_operation"] = Divide(total.sent_bytes, operation_count);
  report["bytes_written_per_logical_byte_per_copy"] =
      Divide(total.written_bytes, logical_bytes * after.replication_factor);
  report["operations_per_cpu_second"] = Divide(operation_count, total.cpu_microseconds / 1e6);
  report["tree_height"] = after.sample.tree_height;
  report["tree_bytes_per_record_and_copy"] =
      AveragePerRecord(run, &ClusterSample::tree_disk_bytes, run.measurement);
  const double node_seconds = after.node_count * window.GetSeconds();
  report["disk_per_node"] = {
      {"read_bytes_per_second", Divide(total.read_bytes, node_seconds)},
      {"written_bytes_per_second", Divide(total.written_bytes, node_seconds)},
      {"reads_per_second", Divide(total.read_count, node_seconds)},
      {"writes_per_second", Divide(total.write_count, node_seconds)},
      {"read_busy_fraction", Divide(total.read_busy_microseconds / 1e6, node_seconds)},
      {"write_busy_fraction", Divide(total.write_busy_microseconds / 1e6, node_seconds)}};

  std::map<std::string, double> cpu_seconds_by_role;
  std::map<std::string, std::vector<double>> node_values;
  for (const auto& [key, totals] : after.processes) {
    const Usage usage = GetUsageDuringMeasurement(run, key);
    cpu_seconds_by_role[key.first] += usage.cpu_microseconds / 1e6;
    if (key.first != "node") continue;
    node_values["cpu_seconds"].push_back(usage.cpu_microseconds / 1e6);
    node_values["read_bytes"].push_back(usage.read_bytes);
    node_values["written_bytes"].push_back(usage.written_bytes);
    node_values["stored_bytes"].push_back(totals.stored_bytes);
    node_values["tree_disk_bytes"].push_back(totals.tree_disk_bytes);
  }
  report["cpu_seconds_by_role"] = cpu_seconds_by_role;
  for (const auto& [name, values] : node_values) report["balance"][name] = DescribeBalance(values);
}

// Adds the mean and the maximum over each role's processes, during the measurement.
void AddProcessLoad(const FloodRun& run, Report& report) {
  const ClusterSnapshot& before = run.before_measurement;
  const ClusterSnapshot& after = run.after_measurement;
  const double seconds = after.sample.time - before.sample.time;
  std::map<std::pair<std::string, std::string>, std::vector<double>> values;
  for (const auto& [key, totals] : after.processes) {
    const Usage usage = GetUsageDuringMeasurement(run, key);
    values[{key.first, "cpu_cores"}].push_back(Divide(usage.cpu_microseconds / 1e6, seconds));
    values[{key.first, "sent_bytes_per_second"}].push_back(Divide(usage.sent_bytes, seconds));
    values[{key.first, "connection_count"}].push_back(totals.connection_count);
  }
  for (const auto& [key, role_values] : values) {
    report["load_by_role"][key.first][key.second] = {{"mean", ComputeMean(role_values)},
                                                     {"max", ComputeQuantile(role_values, 1)}};
  }
  report["control_log_entries_per_second"] =
      Divide(after.control_log_index - before.control_log_index, seconds);
  report["takeover_count"] = after.term - before.term;
}

void AddRoundTimes(const FloodRun& run, Report& report) {
  RoundHistogram counts = run.after_measurement.round_counts;
  for (const auto& [bound, count] : run.before_measurement.round_counts) counts[bound] -= count;
  std::vector<double> bounds;
  for (const auto& [bound, count] : counts) bounds.insert(bounds.end(), count, bound / 1e6);
  report["round_count"] = bounds.size();
  report["round_p50_seconds"] = ComputeQuantile(bounds, 0.5);
  report["round_p99_seconds"] = ComputeQuantile(bounds, 0.99);
  report["round_max_seconds"] = ComputeQuantile(bounds, 1);
}

void AddPeakMemory(const FloodRun& run, Report& report) {
  uint64_t peak_bytes = 0;
  std::map<std::string, uint64_t> peak_bytes_by_role;
  for (const auto& [key, totals] : run.after_run.processes) {
    uint64_t& role_bytes = peak_bytes_by_role[key.first];
    role_bytes = std::max(role_bytes, static_cast<uint64_t>(totals.peak_memory_bytes));
    peak_bytes = std::max(peak_bytes, role_bytes);
  }
  report["peak_memory_bytes"] = peak_bytes;
  report["peak_memory_bytes_by_role"] = peak_bytes_by_role;
  report["process_restart_count"] = run.after_run.restart_count;
}

}  // namespace

double ComputeQuantile(std::vector<double> values, double quantile) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[static_cast<size_t>(std::ceil(quantile * values.size())) - 1];
}

Report MakeReport(const FloodRun& run) {
  const FloodOptions& options = run.options;
  Report report = {{"node_count", run.after_run.node_count},
                   {"replication_factor", run.after_run.replication_factor},
                   {"seed", options.workload.seed},
                   {"record_count", options.workload.record_count},
                   {"client_count", options.workload.client_count},
                   {"process_count", options.share.count},
                   {"batch_size", options.batch_size},
                   {"result_delay_bound_seconds", options.result_delay_bound_seconds},
                   {"load_seconds", run.load.GetSeconds()},
                   {"drain_seconds", run.drain.GetSeconds()},
                   {"is_load_drained", run.is_drained},
                   {"load_records_per_second", run.GetLoadRate()},
                   {"search_seconds", run.search.GetSeconds()},
                   {"warmup_seconds", options.warmup_seconds},
                   {"measured_seconds", run.measurement.GetSeconds()}};
  AddPerformance(run, report);
  AddChecks(run, report);
  AddPeakMemory(run, report);
  AddUsage(run, report);
  AddRoundTimes(run, report);
  AddProcessLoad(run, report);
  AddFaults(run, report);
  return report;
}

}  // namespace buftree::bench
