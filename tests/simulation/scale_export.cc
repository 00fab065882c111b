#include "simulation/scale_export.h"

#include <algorithm>
#include <chrono>
#include <deque>
#include <format>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

#include "base/work_counters.h"
#include "block/entry.h"
#include "output/export_shares.h"

namespace buftree {
namespace {

using Role = SimulatedCluster::Role;

struct ExportRun {
  uint64_t export_id = 0;
  std::vector<ExportEndpoint> endpoints;
  // By client.
  std::vector<std::deque<KeyRange>> unread_ranges;
  std::vector<Time> end_times;
  size_t running_thread_count = 0;
  ScaleExportReport report;
};

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

Task<Result<bool>> BeginExport(Gateway& gateway, std::string table, ExportRun& run) {
  BUFTREE_CO_ASSIGN(const ExportInfo info,
                    co_await gateway.BeginExport(std::move(table), std::nullopt, {}, /*owner=*/0));
  run.export_id = info.id;
  BUFTREE_CO_ASSIGN(run.endpoints, co_await gateway.DivideExport(info.id, info.ranges));
  co_return true;
}

Task<> ReadEndpoint(SimulatedCluster::Process& process, ExportRun& run, KeyRange range) {
  while (!range.IsEmpty()) {
    const Result<ExportChunk> chunk = co_await process.gateway->ReadExport(run.export_id, range);
    if (!chunk.ok()) {
      ++run.report.failed_call_count;
      co_await Sleep(*process.runtime, std::chrono::seconds(1));
      continue;
    }
    // Converting and consuming rows costs about as much as building a segment of them.
    run.report.simulated_row_count += co_await Offload(*process.runtime, [&] {
      CountWork(Work::kBuiltBytes, chunk->packed->size());
      uint64_t row_count = 0;
      for (const Entry entry : EntryRange(ViewBytes(chunk->packed))) {
        run.report.mismatch_count += range.Contains(entry.key) ? 0 : 1;
        range.lower.assign(entry.key).push_back('\0');
        ++row_count;
      }
      return row_count;
    });
    range = chunk->remaining_range;
  }
}

Task<> ReadShare(const Simulator& simulator, SimulatedCluster::Process& process,
                 std::shared_ptr<ExportRun> run) {
  for (auto& ranges = run->unread_ranges[process.id]; !ranges.empty();) {
    const Time start_time = process.runtime->GetTime();
    KeyRange range = std::move(ranges.front());
    ranges.pop_front();
    co_await ReadEndpoint(process, *run, std::move(range));
    run->report.longest_endpoint_seconds = std::max(
        run->report.longest_endpoint_seconds, ToSeconds(process.runtime->GetTime() - start_time));
  }
  run->end_times[process.id] = simulator.GetTime();
  --run->running_thread_count;
}

uint64_t SumReadBytes(SimulatedCluster& cluster) {
  uint64_t byte_count = 0;
  for (const auto& process : cluster.processes())
    byte_count += process->disk.GetCounters()
                      .reads_by_purpose[std::to_underlying(IoPurpose::kExport)]
                      .byte_count;
  return byte_count;
}

}  // namespace

ScaleExportReport RunScaleExport(SimulatedCluster& cluster, const std::string& table,
                                 uint32_t client_count, size_t thread_count, Duration timeout) {
  const auto run = std::make_shared<ExportRun>();
  ScaleExportReport& report = run->report;
  const Time start_time = cluster.simulator().GetTime();
  const uint64_t start_read_bytes = SumReadBytes(cluster);
  cluster.cost_model()->TakeUsage();
  const auto begin_export = [run, table](Gateway& gateway) {
    return BeginExport(gateway, table, *run);
  };
  const Result<bool> has_begun = cluster.RunTask(
      cluster.CallGateway<bool>(cluster.GetProcess(Role::kGateway, 0), begin_export, timeout));
  BUFTREE_CHECK(has_begun.ok());

  const std::vector<uint64_t> byte_counts(
      std::from_range, std::views::transform(run->endpoints, &ExportEndpoint::stored_bytes));
  run->unread_ranges.resize(client_count);
  for (const auto& [endpoint, share] :
       std::views::zip(run->endpoints, AssignConsecutiveShares(byte_counts, client_count))) {
    run->unread_ranges[share].push_back(endpoint.range);
  }
  run->end_times.assign(client_count, start_time + timeout);
  run->running_thread_count = client_count * thread_count;
  for (size_t index = 0; index < run->running_thread_count; ++index) {
    SimulatedCluster::Process& process = cluster.GetProcess(Role::kGateway, index % client_count);
    process.runtime->Post([&cluster, &process, run] {
      process.client_calls->Spawn(ReadShare(cluster.simulator(), process, run));
    });
  }
  report.is_finished =
      cluster.simulator().RunUntil([&] { return run->running_thread_count == 0; }, timeout);

  std::vector<Time> end_times = run->end_times;
  std::ranges::sort(end_times);
  report.median_seconds = ToSeconds(end_times[client_count / 2] - start_time);
  report.p90_seconds = ToSeconds(end_times[client_count * 9 / 10] - start_time);
  report.seconds = ToSeconds(cluster.simulator().GetTime() - start_time);
  report.endpoint_count = run->endpoints.size();
  const auto stored_bytes = std::ranges::fold_left(byte_counts, 0.0, std::plus());
  report.read_ratio = static_cast<double>(SumReadBytes(cluster) - start_read_bytes) / stored_bytes;
  if (const auto& costs = *cluster.shape().cost_model; costs.disk_bytes_per_second != 0) {
    report.disk_seconds = stored_bytes * static_cast<double>(costs.data_scale) /
                          cluster.shape().node_count /
                          static_cast<double>(costs.disk_bytes_per_second);
  }
  for (auto& [address, usage] : cluster.cost_model()->TakeUsage()) {
    if (address.starts_with("gateway")) {
      report.read_call_count += usage.call_counts_by_method["ReadRange"];
    }
  }
  return report;
}

std::string FormatScaleExportReport(const ScaleExportReport& report) {
  return std::format(
      "  export    seconds={:.1f}{} median={:.1f} p90={:.1f} disk_seconds={:.1f} "
      "longest_endpoint={:.1f} endpoints={} simulated_rows={} read/stored={:.2f} read_calls={} "
      "failed_calls={} mismatches={}\n",
      report.seconds, report.is_finished ? "" : " TIMED_OUT", report.median_seconds,
      report.p90_seconds, report.disk_seconds, report.longest_endpoint_seconds,
      report.endpoint_count, report.simulated_row_count, report.read_ratio, report.read_call_count,
      report.failed_call_count, report.mismatch_count);
}

}  // namespace buftree
