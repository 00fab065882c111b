#include <algorithm>
#include <vector>

#include "bench/flood_report.h"

namespace buftree::bench {
namespace {

// A batch that is scheduled this long before or after a pause may be affected by it.
constexpr double kPauseMarginSeconds = 1;

Report DescribeTrees(const ClusterSnapshot& snapshot) {
  double max_bytes = 0;
  for (const auto& [key, totals] : snapshot.processes)
    max_bytes = std::max(max_bytes, totals.tree_disk_bytes);
  const ClusterSample& sample = snapshot.sample;
  return {{"tree_disk_bytes", sample.tree_disk_bytes},
          {"max_node_tree_disk_bytes", max_bytes},
          {"log_disk_bytes", sample.log_disk_bytes},
          {"tree_height", sample.tree_height}};
}

Report DescribeBurstBatch(const BurstBatch& batch) {
  Report report = {{"acknowledged_seconds", batch.acknowledged_seconds},
                   {"applied_seconds", batch.applied_seconds},
                   {"checked_seconds", batch.checked_seconds}};
  report.update(DescribeTrees(batch.snapshot));
  return report;
}

// The repair lasts from the loss until every shard has all its copies again.
Report DescribeHostLoss(const FloodRun& run, const HostLoss& loss) {
  TimeWindow repair{loss.time, run.measurement.end};
  bool has_begun = false;
  bool is_repaired = false;
  double peak_log_bytes = 0;
  double peak_disk_bytes = 0;
  for (const ClusterSample& sample : run.samples) {
    if (!repair.Contains(sample.time)) continue;
    peak_log_bytes = std::max(peak_log_bytes, sample.log_disk_bytes);
    peak_disk_bytes = std::max(peak_disk_bytes, sample.log_disk_bytes + sample.tree_disk_bytes);
    has_begun |= sample.underreplicated_shard_count > 0;
    if (has_begun && sample.underreplicated_shard_count == 0) {
      is_repaired = true;
      repair.end = sample.time;
    }
  }
  const auto get_rate = [&](double BatchTiming::* event) {
    return SumBatches(run.batches, event, repair, &BatchTiming::operation_count) /
           repair.GetSeconds();
  };
  return {{"host", loss.host},
          {"unix_time", loss.time + run.unix_time_offset},
          {"is_repaired", is_repaired},
          {"repair_seconds", repair.GetSeconds()},
          {"acknowledged_ops_per_second", get_rate(&BatchTiming::acknowledged_time)},
          {"completed_ops_per_second", get_rate(&BatchTiming::completed_time)},
          {"peak_log_disk_bytes", peak_log_bytes},
          {"peak_disk_bytes", peak_disk_bytes}};
}

Report DescribeOverload(const FloodRun& run) {
  using Event = double BatchTiming::*;
  const auto compute_p99 = [&](TimeWindow window, Event begin, Event end) {
    std::vector<double> delays;
    for (const BatchTiming& batch : run.batches) {
      if (window.Contains(batch.*begin)) delays.push_back(batch.*end - batch.*begin);
    }
    return ComputeQuantile(delays, 0.99);
  };
  constexpr Event kScheduled = &BatchTiming::scheduled_time;
  constexpr Event kAcknowledged = &BatchTiming::acknowledged_time;
  constexpr Event kCompleted = &BatchTiming::completed_time;
  return {
      {"offered_ops_per_second", kOverloadFactor * run.offered_rate},
      {"result_after_ack_p99_seconds", compute_p99(run.measurement, kAcknowledged, kCompleted)},
      {"recovered_ack_p99_seconds", compute_p99(run.recovered, kScheduled, kAcknowledged)},
      {"recovered_result_delay_p99_seconds", compute_p99(run.recovered, kScheduled, kCompleted)}};
}

}  // namespace

void AddFaults(const FloodRun& run, Report& report) {
  for (const auto& [name, window] : run.pauses) {
    const TimeWindow affected{window.begin - kPauseMarginSeconds, window.end + kPauseMarginSeconds};
    double max_seconds = 0;
    for (const BatchTiming& batch : run.batches) {
      if (!affected.Contains(batch.scheduled_time)) continue;
      max_seconds = std::max(max_seconds, batch.acknowledged_time - batch.scheduled_time);
    }
    report["pauses"].push_back({{"process", name},
                                {"unix_time", window.begin + run.unix_time_offset},
                                {"ack_max_seconds", max_seconds}});
  }
  if (run.host_loss) report["host_loss"] = DescribeHostLoss(run, *run.host_loss);
  if (run.options.tests_overload) report["overload"] = DescribeOverload(run);
  if (run.small_batches) {
    const std::vector<double>& delays = run.small_batches->delay_seconds;
    report["small_batches"] = {{"count", delays.size()},
                               {"result_delay_p50_seconds", ComputeQuantile(delays, 0.5)},
                               {"result_delay_p99_seconds", ComputeQuantile(delays, 0.99)},
                               {"result_delay_max_seconds", ComputeQuantile(delays, 1)}};
  }
  if (!run.burst) return;
  report["burst"] = {
      {"record_count", run.options.burst.record_count},
      {"before", DescribeTrees(run.burst->before)},
      {"inserts", DescribeBurstBatch(run.burst->inserts)},
      {"deletes", run.burst->deletes.transform(DescribeBurstBatch).value_or(nullptr)},
      {"reclaimed_seconds", run.burst->reclaimed_seconds},
      {"after", DescribeTrees(run.burst->after)}};
}

}  // namespace buftree::bench
