#include "rocksdb_flood/flood.h"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <print>
#include <ranges>
#include <span>
#include <vector>

#include <rocksdb/version.h>

#include "bench/clock.h"
#include "rocksdb_flood/executor.h"
#include "rocksdb_flood/store.h"

namespace buftree::rocksdb_flood {
namespace {

constexpr double kProgressIntervalSeconds = 10;

// Totals at the end of a batch. The kernel counts the bytes and the CPU time.
struct Sample {
  double time;
  double operation_count;
  double read_bytes;
  double written_bytes;
  double cpu_seconds;
  double peak_memory_bytes;
  double table_bytes_per_record;
  uint64_t full_compaction_count;
};

Sample TakeSample(const Store& store, uint64_t step) {
  constexpr double kBytesPerBlock = 512;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto get_seconds = [](timeval time) { return time.tv_sec + time.tv_usec / 1e6; };
  return {.time = bench::GetTime(),
          .operation_count = static_cast<double>(step),
          .read_bytes = usage.ru_inblock * kBytesPerBlock,
          .written_bytes = usage.ru_oublock * kBytesPerBlock,
          .cpu_seconds = get_seconds(usage.ru_utime) + get_seconds(usage.ru_stime),
          .peak_memory_bytes = static_cast<double>(usage.ru_maxrss * kKiB),
          .table_bytes_per_record =
              store.CountTableBytes() / (2.0 * store.primary().GetStream().CountRecords(step)),
          .full_compaction_count = store.CountFullCompactions()};
}

// Returns the growth of `numerator` divided by that of `denominator`.
double ComputeSlope(std::span<const Sample> samples, double Sample::* numerator,
                    double Sample::* denominator = &Sample::time) {
  return (samples.back().*numerator - samples.front().*numerator) /
         (samples.back().*denominator - samples.front().*denominator);
}

void PrintProgress(const char* phase, std::span<const Sample> samples, double elapsed_seconds) {
  std::println(stderr,
               "{} {:.0f} s: {:.0f} operations/s, read {:.1f} MB/s, written {:.1f} MB/s, {:.0f} "
               "bytes per record, {} full compactions, peak memory {:.0f} MiB",
               phase, elapsed_seconds, ComputeSlope(samples, &Sample::operation_count),
               ComputeSlope(samples, &Sample::read_bytes) / 1e6,
               ComputeSlope(samples, &Sample::written_bytes) / 1e6,
               samples.back().table_bytes_per_record, samples.back().full_compaction_count,
               samples.back().peak_memory_bytes / kMiB);
}

// Executes batches for at least `seconds`. Returns a sample from before, and one after each batch.
Result<std::vector<Sample>> RunPhase(const char* phase, double seconds, const Options& options,
                                     const Store& store, Executor& executor, uint64_t& step) {
  std::vector<Sample> samples = {TakeSample(store, step)};
  size_t printed_index = 0;
  while (true) {
    ARROW_RETURN_NOT_OK(executor.ExecuteBatch({step, step + options.batch_size}));
    step += options.batch_size;
    const Sample previous = samples.back();
    const Sample& sample = samples.emplace_back(TakeSample(store, step));
    const double elapsed_seconds = sample.time - samples.front().time;
    if (sample.time - samples[printed_index].time >= kProgressIntervalSeconds) {
      PrintProgress(phase, std::span(samples).subspan(printed_index), elapsed_seconds);
      printed_index = samples.size() - 1;
    }
    if (elapsed_seconds >= seconds &&
        (!options.measures_whole_cycles ||
         sample.full_compaction_count > previous.full_compaction_count)) {
      return samples;
    }
  }
}

bench::Report MakeReport(const Options& options, std::span<const Sample> samples,
                         const Outcome& outcome) {
  const double begin_time = samples.front().time;
  const double seconds = samples.back().time - begin_time;
  std::vector<double> delays;
  for (const auto& [start_time, completion_time] : outcome.completed_batches) {
    if (completion_time > begin_time) delays.push_back(completion_time - start_time);
  }
  double longest_batch_seconds = 0;
  double mean_bytes_per_record = 0;
  for (const auto& [previous, sample] : samples | std::views::pairwise) {
    longest_batch_seconds = std::max(longest_batch_seconds, sample.time - previous.time);
    mean_bytes_per_record +=
        sample.table_bytes_per_record * (sample.time - previous.time) / seconds;
  }
  const double delay_p99_seconds = bench::ComputeQuantile(delays, 0.99);
  const auto per_operation = [&](double Sample::* field) {
    return ComputeSlope(samples, field, &Sample::operation_count);
  };
  return {{"rocksdb_version", rocksdb::GetRocksVersionAsString()},
          {"mode", options.mode == Mode::kDeferred ? "deferred" : "per-batch"},
          {"mix", options.mix == bench::Mix::kSteady ? "steady" : "growth"},
          {"node_count", 1},
          {"seed", options.seed},
          {"record_count", options.record_count},
          {"batch_size", options.batch_size},
          {"result_delay_bound_seconds", options.result_delay_bound_seconds},
          {"measured_seconds", seconds},
          {"ops_per_second_per_node", ComputeSlope(samples, &Sample::operation_count)},
          {"result_delay_p50_seconds", bench::ComputeQuantile(delays, 0.5)},
          {"result_delay_p99_seconds", delay_p99_seconds},
          {"longest_ack_gap_seconds", longest_batch_seconds},
          {"is_within_bounds",
           !delays.empty() && delay_p99_seconds <= options.result_delay_bound_seconds},
          {"mismatch_count", outcome.tally.CountMismatches()},
          {"mismatch_examples", outcome.tally.examples},
          {"checked_row_count", outcome.tally.lookup_row_count + outcome.tally.range_row_count},
          {"lookup_count", outcome.lookup_count},
          {"inexact_lookup_count", outcome.inexact_lookup_count},
          {"peak_memory_bytes", samples.back().peak_memory_bytes},
          {"bytes_read_per_operation", per_operation(&Sample::read_bytes)},
          {"bytes_written_per_operation", per_operation(&Sample::written_bytes)},
          {"operations_per_cpu_second", 1 / per_operation(&Sample::cpu_seconds)},
          {"table_bytes_per_record",
           {{"first", samples.front().table_bytes_per_record},
            {"mean", mean_bytes_per_record},
            {"last", samples.back().table_bytes_per_record}}}};
}

}  // namespace

Result<bench::Report> RunFlood(const Options& options) {
  ARROW_ASSIGN_OR_RAISE(const std::unique_ptr<Store> store, Store::Open(options));
  const std::unique_ptr<Executor> executor = options.mode == Mode::kDeferred
                                                 ? MakeDeferredExecutor(*store, options)
                                                 : MakePerBatchExecutor(*store, options);
  const double bound_seconds = options.result_delay_bound_seconds;
  uint64_t step = 0;
  ARROW_RETURN_NOT_OK(RunPhase("warm-up", options.warmup_seconds.value_or(bound_seconds), options,
                               *store, *executor, step));
  ARROW_ASSIGN_OR_RAISE(
      const std::vector<Sample> samples,
      RunPhase("measurement", options.measured_seconds.value_or(3 * bound_seconds), options, *store,
               *executor, step));
  ARROW_ASSIGN_OR_RAISE(const Outcome outcome, executor->Finish());
  return MakeReport(options, samples, outcome);
}

}  // namespace buftree::rocksdb_flood
