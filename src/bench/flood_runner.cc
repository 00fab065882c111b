#include "bench/flood_runner.h"

#include <algorithm>
#include <atomic>
#include <format>
#include <memory>
#include <mutex>
#include <optional>
#include <ranges>
#include <string>
#include <thread>
#include <utility>

#include "bench/batch_builder.h"
#include "bench/export_checker.h"
#include "bench/flood_driver.h"
#include "bench/kept_table.h"
#include "bench/message_types.h"
#include "bench/phase_progress.h"
#include "bench/process_group.h"
#include "bench/rate_search.h"
#include "bench/status_monitor.h"
#include "client/session.h"
#include "console/command.h"
#include "control/sequence_history.h"
#include "output/export_directory.h"
#include "output/export_shares.h"

namespace buftree::bench {
namespace {

constexpr uint64_t kLoadBatchSize = 100'000;
// The load is drained once the nodes write less than this.
constexpr double kIdleBytesPerNodeSecond = 256 * 1024;
// Smaller buffers may stay unmerged for the whole history retention.
constexpr double kMaxRetainedBytesPerNode = 128 * kMiB;
constexpr double kMinRatePerNode = 2000;

// The cluster is overloaded above any of these fractions of its limits and bounds.
constexpr double kMaxBacklogFraction = 0.3;
constexpr double kMaxMergeDebtPercent = 100;
constexpr double kMaxAcknowledgementFraction = 0.8;
constexpr double kMaxResultDelayFraction = 0.95;

// A warm-up below this fraction of the bound does not show how the sweep responds to its rate.
constexpr double kMinTrialBoundFraction = 0.65;

std::string DescribeQueues(const ClusterSample& sample) {
  return std::format("backlog {}, merge debt {:.0f}%",
                     FormatByteSize(static_cast<uint64_t>(sample.backlog_bytes)),
                     sample.merge_debt_percent);
}

class FloodRunner {
 public:
  // `monitor` is null in all processes but the first.
  FloodRunner(const Client& client, FloodRun& run, ProcessGroup& group, StatusMonitor* monitor,
              TableState table_state, Workload workload)
      : client_(client),
        run_(run),
        options_(run.options),
        group_(group),
        monitor_(monitor),
        table_state_(std::move(table_state)),
        workload_(std::move(workload)) {}

  Status RunPhases() {
    if (!table_state_.is_loaded) ARROW_RETURN_NOT_OK(LoadTable());
    if (group_.IsLeader()) WaitUntilDrained();
    ARROW_RETURN_NOT_OK(StartFlood());
    ARROW_RETURN_NOT_OK(OfferStepRates());
    ARROW_RETURN_NOT_OK(FindRateAndWarmUp());
    ARROW_RETURN_NOT_OK(Measure());
    if (options_.tests_overload) ARROW_RETURN_NOT_OK(RecoverFromOverload());
    ARROW_RETURN_NOT_OK(CollectLastResults());
    ARROW_RETURN_NOT_OK(FinishFaults());
    ARROW_RETURN_NOT_OK(GatherObservations());
    if (!options_.checks_export) return Status::OK();
    if (options_.share.count > 1) return CheckExportInGroup();
    ARROW_RETURN_NOT_OK(ExportTable());
    return CheckExport();
  }

  void StoreObservations() {
    if (driver_) run_.tally.Merge(driver_->GetTally());
    run_.own_timings.flood_batches = log_.CopyTimings();
    run_.batches.append_range(run_.own_timings.flood_batches);
    if (monitor_ != nullptr) run_.samples = monitor_->CopySamples();
    run_.after_run = GetSnapshot();
  }

 private:
  // One second of the flood.
  struct Tick {
    double acknowledged_operation_count;
    double oldest_open_time;
    double sweep_cycle_seconds;
    RateSearch::Signals signals;
  };

  ClusterSnapshot GetSnapshot() const {
    return monitor_ != nullptr ? monitor_->GetSnapshot() : ClusterSnapshot();
  }

  Status SaveState() const {
    if (!options_.keeps_table || !group_.IsLeader()) return Status::OK();
    return SaveTableState(client_, options_.table, table_state_);
  }

  Status LoadTable() {
    PhaseProgress progress("load");
    run_.load.begin = GetTime();
    ARROW_ASSIGN_OR_RAISE(
        const auto session,
        Session::Open(client_, {.max_pending_batch_count = 2 * options_.result_stream_count,
                                .forgets_acknowledged_batches = true}));
    double record_count = 0;
    for (const LoadPlan& plan : workload_.PlanLoad(kLoadBatchSize, options_.share)) {
      // Session::Finish() returns the first error among the outcomes.
      const auto record_time = [this, begin = GetTime()](const auto& outcome) {
        const std::scoped_lock lock(load_mutex_);
        if (outcome.ok()) run_.own_timings.load_batches.push_back({begin, GetTime()});
      };
      ARROW_RETURN_NOT_OK(session->SubmitBatch(options_.table, MakeLoadSource(plan), record_time));
      record_count += CountRows(plan) * options_.share.count;
      progress.SetProgress(
          record_count / options_.workload.record_count,
          std::format("{:.0f} records/s, {}", record_count / (GetTime() - run_.load.begin),
                      DescribeQueues(GetSnapshot().sample)));
    }
    ARROW_RETURN_NOT_OK(session->Finish());
    ARROW_RETURN_NOT_OK(group_.Gather("load", true));
    run_.load.end = GetTime();
    table_state_.is_loaded = true;
    return SaveState();
  }

  void WaitUntilDrained() {
    PhaseProgress progress("drain");
    run_.drain.begin = GetTime();
    ClusterSample previous = GetSnapshot().sample;
    while (!run_.is_drained && GetTime() < run_.drain.begin + options_.max_drain_seconds) {
      std::this_thread::sleep_for(Seconds(2));
      const ClusterSnapshot snapshot = GetSnapshot();
      const ClusterSample& sample = snapshot.sample;
      const double idle_bytes =
          kIdleBytesPerNodeSecond * snapshot.node_count * (sample.time - previous.time);
      // The nodes merge a batch only once the sequence numbers before it have expired, and are idle
      // until then. A rate that is derived from the load's duration must not include that wait.
      const bool awaits_history =
          !options_.load_rate_fraction &&
          previous.time < run_.load.end + Seconds(kMinHistoryAge).count() &&
          sample.buffered_bytes > kMaxRetainedBytesPerNode * snapshot.node_count;
      run_.is_drained = !awaits_history && sample.backlog_bytes == 0 &&
                        sample.backfilling_shard_count == 0 &&
                        sample.usage.written_bytes - previous.usage.written_bytes < idle_bytes;
      progress.SetProgress(std::nullopt, std::format("{}, {} shards moving", DescribeQueues(sample),
                                                     sample.backfilling_shard_count));
      previous = sample;
    }
    run_.drain.end = GetTime();
  }

  Status StartFlood() {
    run_.initial_record_count = workload_.CountRecords();
    table_state_.open_run = {options_.workload.hot_mode, options_.batch_size,
                             options_.rate.value_or(0)};
    ++table_state_.run_count;
    ARROW_RETURN_NOT_OK(SaveState());
    const FloodDriverOptions driver_options{
        .table = options_.table,
        .batch_size = options_.batch_size,
        .result_stream_count = options_.result_stream_count,
        .share = options_.share,
        .fixed_rate = options_.rate,
        .session_prefix = options_.keeps_table ? table_state_.GetSessionPrefix() : ""};
    ARROW_ASSIGN_OR_RAISE(driver_, FloodDriver::Start(client_, driver_options, workload_, log_));
    ARROW_RETURN_NOT_OK(group_.WaitForCommonTime("start"));
    // The processes submit in turn.
    if (options_.rate) {
      const double rate = options_.step_rates.empty() ? *options_.rate : options_.step_rates[0];
      std::this_thread::sleep_for(Seconds(options_.share.index * options_.batch_size / rate));
    }
    return Status::OK();
  }

  // Sleeps for a second, or until `window` ends if that is sooner.
  Result<Tick> WaitForTick(PhaseProgress& phase, TimeWindow window) {
    std::this_thread::sleep_for(Seconds(std::min(1.0, window.end - GetTime())));
    ARROW_RETURN_NOT_OK(driver_->GetError());
    const double now = GetTime();
    const FloodProgress progress = log_.TakeProgress();
    const ClusterSample sample = GetSnapshot().sample;
    const double acknowledgement_seconds =
        std::max(progress.max_acknowledgement_seconds, now - progress.oldest_pending_time);
    const double delay_seconds = std::max(0.0, now - progress.oldest_open_time);
    phase.SetProgress(
        (now - window.begin) / window.GetSeconds(),
        std::format("{:.0f} ops/s offered, ack {:.2f} s, delay {:.0f} s, {}, {} mismatches",
                    run_.offered_rate, acknowledgement_seconds, delay_seconds,
                    DescribeQueues(sample), driver_->GetTally().CountMismatches()));
    const uint64_t previous_count =
        std::exchange(acknowledged_operation_count_, progress.acknowledged_operation_count);
    return Tick{
        .acknowledged_operation_count =
            static_cast<double>(acknowledged_operation_count_ - previous_count),
        .oldest_open_time = progress.oldest_open_time,
        .sweep_cycle_seconds = sample.sweep_cycle_seconds,
        .signals = {.has_full_queue =
                        sample.backlog_bytes > kMaxBacklogFraction * sample.backlog_limit_bytes ||
                        sample.merge_debt_percent > kMaxMergeDebtPercent ||
                        sample.commit_wait_reason == "sweep" ||
                        acknowledgement_seconds >
                            kMaxAcknowledgementFraction * kAcknowledgementBoundSeconds,
                    .has_late_results = delay_seconds > kMaxResultDelayFraction *
                                                            options_.result_delay_bound_seconds}};
  }

  void SetRate(double rate) {
    run_.offered_rate = rate;
    driver_->SetRate(rate);
  }

  static TimeWindow StartWindow(double seconds) {
    const double now = GetTime();
    return {now, now + seconds};
  }

  Status OfferStepRates() {
    for (const double rate : options_.step_rates) {
      PhaseProgress phase("step");
      const TimeWindow window = StartWindow(options_.step_seconds);
      run_.steps.push_back({window, rate});
      SetRate(rate);
      while (GetTime() < window.end) ARROW_RETURN_NOT_OK(WaitForTick(phase, window));
    }
    return Status::OK();
  }

  Result<double> SearchRate() {
    PhaseProgress phase("search");
    run_.search = StartWindow(options_.search_seconds);
    RateSearch search(kMinRatePerNode * GetSnapshot().node_count,
                      options_.result_delay_bound_seconds);
    while (GetTime() < run_.search.end ||
           search.regulated_second_count() < options_.search_seconds / 2) {
      // Every tick lasts a whole second.
      run_.search.end = std::max(run_.search.end, GetTime() + 1);
      SetRate(search.rate());
      ARROW_ASSIGN_OR_RAISE(const Tick tick, WaitForTick(phase, run_.search));
      search.AddSecond(tick.acknowledged_operation_count, tick.signals);
    }
    return search.EstimateSustainableRate();
  }

  Result<RateTrials::Outcome> WarmUp(double rate) {
    PhaseProgress phase("warm-up");
    run_.warmup = StartWindow(options_.warmup_seconds);
    SetRate(rate);
    const double half_seconds = options_.warmup_seconds / 2;
    int tick_count = 0;
    int overloaded_count = 0;
    double cycle_seconds_sum = 0;
    while (GetTime() < run_.warmup.end) {
      ARROW_ASSIGN_OR_RAISE(const Tick tick, WaitForTick(phase, run_.warmup));
      if (GetTime() <= run_.warmup.begin + half_seconds) continue;
      ++tick_count;
      overloaded_count += tick.signals.IsOverloaded() ? 1 : 0;
      cycle_seconds_sum += tick.sweep_cycle_seconds;
    }
    RateTrials::Outcome outcome;
    if (tick_count == 0) return outcome;
    outcome.overloaded_time_fraction = static_cast<double>(overloaded_count) / tick_count;
    if (const double bound_seconds = options_.result_delay_bound_seconds;
        options_.warmup_seconds >= kMinTrialBoundFraction * bound_seconds) {
      outcome.cycle_fraction = cycle_seconds_sum / tick_count / bound_seconds;
    }
    return outcome;
  }

  // Offers half of `rate` until no queue is full, for at most one bound. Paced commits drain a
  // queue so slowly that the next trial would count as overloaded at any rate near the peak.
  Status DrainQueues(double rate) {
    PhaseProgress phase("recovery");
    const TimeWindow window = StartWindow(options_.result_delay_bound_seconds);
    SetRate(rate / 2);
    while (GetTime() < window.end) {
      ARROW_ASSIGN_OR_RAISE(const Tick tick, WaitForTick(phase, window));
      if (!tick.signals.has_full_queue) break;
    }
    return Status::OK();
  }

  Status FindRateAndWarmUp() {
    if (options_.rate) return WarmUp(*options_.rate).status();
    if (options_.load_rate_fraction) {
      return WarmUp(*options_.load_rate_fraction * run_.GetLoadRate()).status();
    }
    ARROW_ASSIGN_OR_RAISE(const double rate, SearchRate());
    for (RateTrials trials(rate);;) {
      run_.search.end = GetTime();
      ARROW_ASSIGN_OR_RAISE(const RateTrials::Outcome outcome, WarmUp(trials.rate()));
      if (!trials.AddTrial(outcome)) return Status::OK();
      if (outcome.overloaded_time_fraction > 0) ARROW_RETURN_NOT_OK(DrainQueues(trials.rate()));
    }
  }

  Status Measure() {
    PhaseProgress phase("measure");
    run_.before_measurement = GetSnapshot();
    run_.measurement = {run_.warmup.end, run_.warmup.end + options_.measured_seconds};
    if (options_.loses_host) ARROW_RETURN_NOT_OK(KillActiveHost(client_).Value(&run_.host_loss));
    StartFaults();
    while (GetTime() < run_.measurement.end) {
      // The flood of a single process lasts as long as the burst.
      if (is_bursting_ && options_.share.count == 1) {
        run_.measurement.end = std::max(run_.measurement.end, GetTime() + 2);
      }
      // Setting the rate drops the batches that could not be sent from the schedule.
      if (options_.tests_overload) driver_->SetRate(kOverloadFactor * run_.offered_rate);
      ARROW_RETURN_NOT_OK(WaitForTick(phase, run_.measurement));
    }
    run_.after_measurement = GetSnapshot();
    // Only the flood of a single process waits for the burst.
    if (is_bursting_) fault_threads_.back().request_stop();
    return Status::OK();
  }

  Status RecoverFromOverload() {
    PhaseProgress phase("recovery");
    const double bound_seconds = options_.result_delay_bound_seconds;
    const TimeWindow window{run_.measurement.end, run_.measurement.end + (2 * bound_seconds)};
    run_.recovered = {window.end - bound_seconds, window.end};
    while (GetTime() < window.end) {
      if (GetTime() < run_.recovered.begin) driver_->SetRate(kRecoveryFactor * run_.offered_rate);
      ARROW_RETURN_NOT_OK(WaitForTick(phase, window));
    }
    return Status::OK();
  }

  void StartFaults() {
    if (options_.pause_target != PauseTarget::kNone) {
      fault_threads_.emplace_back(
          [this, window = run_.measurement](const std::stop_token& stop_token) {
            pause_status_ = PauseProcesses(client_, options_.pause_target, options_.workload.seed,
                                           window, stop_token)
                                .Value(&run_.pauses);
          });
    }
    if (options_.small_batches.mode != SmallBatchMode::kNone && group_.IsLeader()) {
      fault_threads_.emplace_back(
          [this, window = run_.measurement](const std::stop_token& stop_token) {
            const auto get_progress = [this] { return driver_->GetStreamProgress(); };
            small_batch_status_ =
                RunSmallBatches(client_, options_.small_batches, get_progress, window, stop_token)
                    .Value(&run_.small_batches);
          });
    }
    if (options_.burst.mode == BurstMode::kNone || !group_.IsLeader()) return;
    is_bursting_ = true;
    fault_threads_.emplace_back([this](const std::stop_token& stop_token) {
      burst_status_ = RunBurst(client_, options_.burst, options_.workload, *monitor_, stop_token)
                          .Value(&run_.burst);
      is_bursting_ = false;
    });
  }

  Status FinishFaults() {
    for (PhaseProgress progress("burst"); is_bursting_; std::this_thread::sleep_for(Seconds(0.2))) {
      progress.SetProgress(
          std::nullopt, "still running after the flood, " + DescribeQueues(GetSnapshot().sample));
    }
    for (std::jthread& thread : fault_threads_) thread.join();
    if (run_.burst) run_.tally.Merge(run_.burst->tally);
    if (run_.small_batches) run_.tally.Merge(run_.small_batches->tally);
    return pause_status_ & burst_status_ & small_batch_status_;
  }

  // The flood goes on until the measured batches are complete, since an idle cluster would answer
  // them sooner.
  Status CollectLastResults() {
    PhaseProgress phase("last results");
    const double measurement_end = std::max(run_.measurement.end, run_.recovered.end);
    const TimeWindow window = StartWindow(1.25 * options_.result_delay_bound_seconds);
    while (GetTime() < window.end) {
      const double next_time = driver_->GetNextScheduledTime();
      ARROW_ASSIGN_OR_RAISE(const Tick tick, WaitForTick(phase, window));
      if (std::min(next_time, tick.oldest_open_time) >= measurement_end) break;
    }
    driver_->Stop();
    if (const double next_time = driver_->GetNextScheduledTime(); next_time < measurement_end) {
      run_.unsubmitted_lateness_seconds = GetTime() - next_time;
    }
    phase.SetProgress(std::nullopt, "the flood has stopped");
    return driver_->Finish();
  }

  Status GatherObservations() {
    ARROW_ASSIGN_OR_RAISE(
        const auto all_observations,
        group_.Gather("observations",
                      ProcessObservations{run_.unix_time_offset, run_.unsubmitted_lateness_seconds,
                                          log_.CopyTimings(), driver_->GetTally(),
                                          workload_.SaveSteps(options_.share)}));
    for (const ProcessObservations& observations : all_observations | std::views::drop(1)) {
      run_.unsubmitted_lateness_seconds =
          std::max(run_.unsubmitted_lateness_seconds, observations.unsubmitted_lateness_seconds);
      const double shift = observations.unix_time_offset - run_.unix_time_offset;
      for (BatchTiming batch : observations.batches) {
        batch.scheduled_time += shift;
        batch.acknowledged_time += shift;
        batch.completed_time += shift;
        run_.batches.push_back(batch);
      }
      run_.tally.Merge(observations.tally);
      workload_.RestoreSteps(observations.next_steps);
    }
    table_state_.next_steps = workload_.SaveSteps();
    table_state_.open_run.reset();
    return SaveState();
  }

  // Each process checks consecutive endpoints of the leader's export.
  Status CheckExportInGroup() {
    ARROW_ASSIGN_OR_RAISE(const auto steps, group_.Broadcast("steps", table_state_.next_steps));
    workload_.RestoreSteps(steps);
    run_.table_export.begin = GetTime();
    std::unique_ptr<TableExport> whole_export;
    std::vector<ExportShare> shares(options_.share.count);
    if (group_.IsLeader()) {
      ARROW_ASSIGN_OR_RAISE(whole_export, TableExport::Begin(client_, options_.table));
      const std::vector<std::string>& tickets = whole_export->pin().tickets;
      const auto share_indexes =
          AssignConsecutiveShares(whole_export->range_bytes(), shares.size());
      for (size_t index = 0; index < tickets.size(); ++index) {
        shares[share_indexes[index]].tickets.push_back(tickets[index]);
      }
      for (ExportShare& share : shares) share.sequence = whole_export->pin().sequence;
    }
    ARROW_ASSIGN_OR_RAISE(const ExportShare share, group_.Scatter("tickets", shares));
    ARROW_ASSIGN_OR_RAISE(
        const CheckedExportPart part,
        CheckExportEndpoints(workload_,
                             *TableExport::Attach(client_, {"", share.sequence, share.tickets}),
                             run_.own_timings.export_endpoints));
    ARROW_ASSIGN_OR_RAISE(const auto parts, group_.Gather("export", part));
    run_.table_export.end = GetTime();
    ExportChecker checker(workload_);
    for (const CheckedExportPart& checked_part : parts) checker.Append(checked_part);
    run_.tally.Merge(group_.IsLeader() ? checker.Finish() : part.tally);
    return Status::OK();
  }

  Status ExportTable() {
    PhaseProgress phase("export");
    const double record_count = workload_.CountRecords();
    const auto report_progress = [&](uint64_t row_count, double /*endpoint_fraction*/) {
      phase.SetProgress(row_count / record_count, std::format("{} rows", row_count));
    };
    run_.table_export.begin = GetTime();
    ARROW_RETURN_NOT_OK(ExportToDirectory(
        client_, options_.table,
        {.directory = options_.export_directory, .report_progress = report_progress}));
    run_.table_export.end = GetTime();
    return Status::OK();
  }

  Status CheckExport() {
    PhaseProgress phase("verify");
    phase.SetProgress(std::nullopt, "reading the export");
    ARROW_ASSIGN_OR_RAISE(const CheckTally tally,
                          CheckExportDirectory(workload_, options_.export_directory));
    run_.tally.Merge(tally);
    return Status::OK();
  }

  const Client& client_;
  FloodRun& run_;
  const FloodOptions& options_;
  ProcessGroup& group_;
  StatusMonitor* monitor_;
  TableState table_state_;
  Workload workload_;
  BatchLog log_;
  // Guards run_.own_timings.load_batches.
  std::mutex load_mutex_;
  std::unique_ptr<FloodDriver> driver_;
  uint64_t acknowledged_operation_count_ = 0;
  std::atomic<bool> is_bursting_ = false;
  Status pause_status_;
  Status burst_status_;
  Status small_batch_status_;
  std::vector<std::jthread> fault_threads_;
};

}  // namespace

Status RunFlood(const Client& client, ProcessGroup& group, const FloodOptions& options,
                FloodRun& run) {
  run.options = options;
  run.unix_time_offset = GetUnixTime() - GetTime();
  std::unique_ptr<StatusMonitor> monitor;
  TableState state;
  if (group.IsLeader()) {
    ARROW_ASSIGN_OR_RAISE(monitor, StatusMonitor::Start(client));
    state.workload = options.workload;
    state.workload.record_count = options.records_per_node * monitor->GetSnapshot().node_count;
    if (options.keeps_table) {
      ARROW_ASSIGN_OR_RAISE(state, OpenKeptTable(client, options.table, state.workload));
    }
  }
  // The options that must be equal in all processes.
  const nlohmann::json settings = {options.share.count,    options.workload.hot_mode,
                                   options.batch_size,     options.rate,
                                   options.warmup_seconds, options.measured_seconds,
                                   options.checks_export,  options.tests_overload,
                                   options.step_rates,     options.step_seconds};
  ARROW_RETURN_NOT_OK(group.Join(settings));
  ARROW_ASSIGN_OR_RAISE(state, group.Broadcast("table", state));
  run.options.workload = state.workload;
  ARROW_ASSIGN_OR_RAISE(Workload workload, Workload::Create(state.workload));
  workload.RestoreSteps(state.next_steps);
  FloodRunner runner(client, run, group, monitor.get(), std::move(state), std::move(workload));
  const Status status = runner.RunPhases();
  runner.StoreObservations();
  return status;
}

}  // namespace buftree::bench
