#include <algorithm>
#include <cmath>
#include <string_view>
#include <vector>

#include "bench/flood_report.h"

namespace buftree::bench {
namespace {

struct Second {
  uint64_t acknowledged_operation_count = 0;
  uint64_t completed_operation_count = 0;
  double max_ack_seconds = 0;
  double max_result_delay_seconds = 0;
  // The last one in this second, if any.
  const ClusterSample* sample = nullptr;
};

std::string_view GetPhaseName(const FloodRun& run, double time) {
  // A phase that never began has the window [0, 0).
  const auto has_begun = [&](TimeWindow window) {
    return window.begin > 0 && window.begin <= time;
  };
  if (has_begun(run.table_export)) return "export";
  if (has_begun(run.measurement)) return time < run.measurement.end ? "measure" : "last_results";
  if (has_begun(run.warmup)) return "warmup";
  if (has_begun(run.search)) return "search";
  if (!run.steps.empty() && has_begun(run.steps.front().window)) return "step";
  return has_begun(run.drain) ? "drain" : "load";
}

void AddSample(const ClusterSample& sample, Report& line) {
  line["is_ready"] = sample.is_ready;
  for (const auto& [name, value] :
       {std::pair{"backlog_bytes", sample.backlog_bytes},
        {"merge_debt_percent", sample.merge_debt_percent},
        {"backfilling_shard_count", sample.backfilling_shard_count},
        {"underreplicated_shard_count", sample.underreplicated_shard_count},
        {"buffered_bytes", sample.buffered_bytes},
        {"tree_disk_bytes", sample.tree_disk_bytes},
        {"log_disk_bytes", sample.log_disk_bytes},
        {"waiting_query_count", sample.waiting_query_count},
        {"total_read_bytes", sample.usage.read_bytes},
        {"total_written_bytes", sample.usage.written_bytes},
        {"total_sent_bytes", sample.usage.sent_bytes},
        {"total_cpu_microseconds", sample.usage.cpu_microseconds}}) {
    line[name] = std::llround(value);
  }
  line["commit_wait_reason"] = sample.commit_wait_reason;
  if (sample.slowest_node) line["slowest_node"] = *sample.slowest_node;
  if (!sample.node_counters.empty()) line["nodes"] = Report::parse(sample.node_counters);
}

}  // namespace

void WriteTimeline(const FloodRun& run, std::ostream& output) {
  if (run.samples.empty()) return;
  const double start_time = run.samples.front().time;
  std::vector<Second> seconds;
  const auto get_second = [&](double time) -> Second& {
    const auto index = static_cast<size_t>(time - start_time);
    seconds.resize(std::max(seconds.size(), index + 1));
    return seconds[index];
  };
  for (const ClusterSample& sample : run.samples) get_second(sample.time).sample = &sample;
  for (const BatchTiming& batch : run.batches) {
    if (batch.acknowledged_time != BatchTiming::kNever) {
      Second& second = get_second(batch.acknowledged_time);
      second.acknowledged_operation_count += batch.operation_count;
      second.max_ack_seconds =
          std::max(second.max_ack_seconds, batch.acknowledged_time - batch.scheduled_time);
    }
    if (batch.completed_time != BatchTiming::kNever) {
      Second& second = get_second(batch.completed_time);
      second.completed_operation_count += batch.operation_count;
      second.max_result_delay_seconds =
          std::max(second.max_result_delay_seconds, batch.completed_time - batch.scheduled_time);
    }
  }

  for (size_t index = 0; index < seconds.size(); ++index) {
    const Second& second = seconds[index];
    Report line = {{"second", index},
                   {"unix_time", start_time + index + run.unix_time_offset},
                   {"phase", GetPhaseName(run, start_time + index)},
                   {"acknowledged_operation_count", second.acknowledged_operation_count},
                   {"completed_operation_count", second.completed_operation_count},
                   {"max_ack_seconds", second.max_ack_seconds},
                   {"max_result_delay_seconds", second.max_result_delay_seconds}};
    if (second.sample != nullptr) AddSample(*second.sample, line);
    output << line.dump() << '\n';
  }
}

}  // namespace buftree::bench
