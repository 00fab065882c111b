#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "bench/batch_log.h"
#include "bench/burst.h"
#include "bench/check_tally.h"
#include "bench/cluster_sample.h"
#include "bench/host_loss.h"
#include "bench/process_pauser.h"
#include "bench/small_batches.h"
#include "bench/workload.h"

namespace buftree::bench {

inline constexpr double kAcknowledgementBoundSeconds = 1;
// With FloodOptions::tests_overload, the offered rates as multiples of the warm-up's.
inline constexpr double kOverloadFactor = 1.5;
inline constexpr double kRecoveryFactor = 0.8;

struct FloodOptions {
  std::string table;
  // The table outlives the run, and is loaded only if an earlier run has not done so.
  bool keeps_table = false;
  // With several processes, the first monitors the cluster and receives the others' observations.
  ProcessShare share;
  // RunFlood() sets its record_count from records_per_node.
  WorkloadOptions workload;
  uint64_t records_per_node = 32'000'000;
  uint64_t batch_size = 100'000;
  size_t result_stream_count = 4;
  double result_delay_bound_seconds = 200;
  // Operations per second over the whole cluster. If both are unset, a search finds it.
  std::optional<double> rate;
  // The rate as a fraction of the load's records per second, for runs too short for a search.
  std::optional<double> load_rate_fraction;
  double max_drain_seconds = 0;
  double search_seconds = 0;
  double warmup_seconds = 0;
  // Offered in turn before the warm-up, each for step_seconds.
  std::vector<double> step_rates;
  double step_seconds = 0;
  double measured_seconds = 0;
  // Process 0 causes these during the measurement.
  PauseTarget pause_target = PauseTarget::kNone;
  bool loses_host = false;
  BurstOptions burst;
  SmallBatchOptions small_batches;
  // Offers too much during the measurement, and then less for two bounds.
  bool tests_overload = false;
  bool checks_export = false;
  // Receives the export as Parquet files. Several processes check it in memory instead.
  std::filesystem::path export_directory;
};

struct RateStep {
  TimeWindow window;
  double rate = 0;
};

// What one process did itself, where the processes of a flood differ.
struct OwnTimings {
  // From the call that submitted each batch of the load until its acknowledgement.
  std::vector<TimeWindow> load_batches;
  std::vector<BatchTiming> flood_batches;
  // The reading of each endpoint of an export that several processes check.
  std::vector<TimeWindow> export_endpoints;
};

// Everything that one run observed.
struct FloodRun {
  FloodOptions options;
  // GetTime() plus this is Unix time.
  double unix_time_offset = 0;

  // When the flood began.
  uint64_t initial_record_count = 0;

  // Until the last acknowledgement, and from then until the disks were idle.
  TimeWindow load;
  TimeWindow drain;
  bool is_drained = false;
  // Includes every warm-up that ended with a lower rate.
  TimeWindow search;
  std::vector<RateStep> steps;
  TimeWindow warmup;
  TimeWindow measurement;
  // The second bound after an overload.
  TimeWindow recovered;
  double offered_rate = 0;
  // If batches of the measurement were never submitted, how late the first of them was at the end.
  double unsubmitted_lateness_seconds = 0;
  TimeWindow table_export;

  OwnTimings own_timings;
  std::vector<BatchTiming> batches;
  std::vector<ClusterSample> samples;
  ClusterSnapshot before_measurement;
  ClusterSnapshot after_measurement;
  ClusterSnapshot after_run;
  CheckTally tally;
  std::vector<Pause> pauses;
  std::optional<HostLoss> host_loss;
  std::optional<BurstRun> burst;
  std::optional<SmallBatchRun> small_batches;

  // Records per second, including the drain.
  [[nodiscard]] double GetLoadRate() const {
    return load.GetSeconds() > 0 ? options.workload.record_count / (drain.end - load.begin) : 0;
  }
};

}  // namespace buftree::bench
