#include "bench/burst.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <span>
#include <utility>

#include "bench/batch_builder.h"
#include "bench/clock.h"
#include "bench/result_collector.h"
#include "bench/single_batch.h"

namespace buftree::bench {
namespace {

constexpr uint32_t kStreamId = 65'535;
constexpr uint64_t kQueryCount = 100'000;
// The flood's own buffers also grow meanwhile.
constexpr double kReclaimedFraction = 0.75;
constexpr double kSettleSeconds = 10;

std::unique_ptr<RecordStream> MakeBurstStream(const BurstOptions& options,
                                              const WorkloadOptions& workload, bool is_deleted) {
  const uint64_t layout_seed = ComputeHash(workload.seed, kStreamId);
  return MakeMixedStream(
      {.seed = workload.seed,
       .stream_id = kStreamId,
       .merchant_id_offset = workload.client_count,
       .load_count = options.record_count,
       .mix = Mix::kSteady,
       .is_read_only = true,
       .is_deleted = is_deleted},
      options.mode == BurstMode::kRange
          ? MakeFixedIntervalLayout(layout_seed, ZipfSequence::kRankCount, options.record_count)
          : MakeZipfLayout(layout_seed, options.record_count));
}

// Returns the time of the first sample in which a closed round includes the updates of `sequence`.
std::optional<double> FindAppliedTime(std::span<const ClusterSample> samples, uint64_t sequence) {
  const auto planned = std::ranges::find_if(
      samples, [&](const ClusterSample& sample) { return sample.planned_sequence >= sequence; });
  const auto closed = std::find_if(planned, samples.end(), [&](const ClusterSample& sample) {
    return sample.closed_round >= planned->planned_round;
  });
  return closed == samples.end() ? std::nullopt : std::optional(closed->time);
}

// Commits `source`, then checks that the table agrees with `stream`.
Result<BurstBatch> RunBatch(const Client& client, const std::string& table, BatchSource source,
                            const RecordStream& stream, const StatusMonitor& monitor,
                            CheckTally& tally) {
  const double start_time = GetTime();
  BurstBatch batch;
  ARROW_ASSIGN_OR_RAISE(const uint64_t burst_sequence,
                        CommitBatch(client, table, std::move(source)));
  batch.acknowledged_seconds = GetTime() - start_time;

  const BatchPlan plan{.row_count = kQueryCount, .base = {&stream, 0}};
  BatchLog log;
  ARROW_ASSIGN_OR_RAISE(const auto collector, ResultCollector::Open(client, table, log));
  ARROW_ASSIGN_OR_RAISE(const uint64_t sequence, CommitBatch(client, table, MakeFloodSource(plan)));
  ARROW_RETURN_NOT_OK(collector->CollectResult(sequence, log.AddBatch(plan, GetTime()), plan));
  ARROW_RETURN_NOT_OK(collector->WaitForResults());
  tally.Merge(collector->GetTally());
  batch.checked_seconds = GetTime() - start_time;
  const std::optional<double> applied_time = FindAppliedTime(monitor.CopySamples(), burst_sequence);
  batch.applied_seconds = applied_time ? *applied_time - start_time : batch.checked_seconds;
  batch.snapshot = monitor.GetSnapshot();
  return batch;
}

}  // namespace

Result<BurstRun> RunBurst(const Client& client, const BurstOptions& options,
                          const WorkloadOptions& workload, const StatusMonitor& monitor,
                          const std::stop_token& stop_token) {
  const auto stream = MakeBurstStream(options, workload, false);
  const LoadPlan plan = {{stream.get(), {0, options.record_count}}};
  BurstRun run{.before = monitor.GetSnapshot()};
  ARROW_ASSIGN_OR_RAISE(run.inserts, RunBatch(client, options.table, MakeLoadSource(plan), *stream,
                                              monitor, run.tally));
  run.after = run.inserts.snapshot;
  // In the flood's table, the records would fail the check of a later export.
  if (stop_token.stop_requested() && options.mode == BurstMode::kEmpty) return run;

  const double delete_time = GetTime();
  ARROW_ASSIGN_OR_RAISE(run.deletes,
                        RunBatch(client, options.table, MakeDeleteSource(plan),
                                 *MakeBurstStream(options, workload, true), monitor, run.tally));
  run.after = run.deletes.value().snapshot;

  const double target_bytes = std::lerp(run.inserts.snapshot.sample.tree_disk_bytes,
                                        run.before.sample.tree_disk_bytes, kReclaimedFraction);
  const double deadline = GetTime() + options.reclaim_timeout_seconds;
  do {
    ClusterSnapshot snapshot = monitor.GetSnapshot();
    if (snapshot.sample.tree_disk_bytes < run.after.sample.tree_disk_bytes)
      run.after = std::move(snapshot);
    if (!run.reclaimed_seconds && run.after.sample.tree_disk_bytes <= target_bytes) {
      run.reclaimed_seconds = GetTime() - delete_time;
    }
    if (run.reclaimed_seconds && GetTime() > run.after.sample.time + kSettleSeconds) break;
  } while (GetTime() < deadline && SleepUntil(GetTime() + 0.5, stop_token));
  return run;
}

}  // namespace buftree::bench
