#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "base/status.h"
#include "bench/batch_log.h"
#include "bench/result_collector.h"
#include "bench/small_batches.h"
#include "bench/workload.h"
#include "client/client.h"
#include "client/session.h"

namespace buftree::bench {

struct FloodDriverOptions {
  std::string table;
  uint64_t batch_size;
  // Each stream is checked on its own thread.
  size_t result_stream_count;
  ProcessShare share;
  // If set, the hot phase of a batch follows from its counter, and not from the clock.
  std::optional<double> fixed_rate;
  // If not empty, each client's session is named by this and the client's index.
  std::string session_prefix;
};

// Returns the hot phase of each client's batch with `counter`, in a flood of `rate` operations per
// second over all clients.
uint64_t ComputeHotPhase(const Workload& workload, uint64_t batch_size, double rate,
                         uint64_t counter);

// Submits a workload's batches on a schedule that does not depend on the cluster's progress, to its
// clients' sessions in turn, and checks their results. One thread controls it.
class FloodDriver {
 public:
  // Submits nothing before SetRate(). `workload` and `log` must outlive the driver, which uses
  // `workload` exclusively until Stop().
  static Result<std::unique_ptr<FloodDriver>> Start(const Client& client,
                                                    FloodDriverOptions options, Workload& workload,
                                                    BatchLog& log);

  FloodDriver(FloodDriverOptions options, Workload& workload, BatchLog& log)
      : options_(std::move(options)), workload_(workload), log_(log) {}

  // Restarts the schedule at `operations_per_second` over the clients of all processes, so batches
  // that are late are not made up.
  void SetRate(double operations_per_second);

  // Returns the scheduled time of the first batch that is not in the log.
  double GetNextScheduledTime() const;

  // Describes the base stream of this process's first client. Thread-safe.
  StreamProgress GetStreamProgress() const;

  // Schedules no further batch.
  void Stop() { thread_.request_stop(); }

  // Stops, then waits for every acknowledgement and result.
  Status Finish();

  // Returns the first error of a batch or a result, if any.
  Status GetError() const;
  CheckTally GetTally() const;

 private:
  void SubmitBatches(const std::stop_token& stop_token);
  void HandleOutcome(size_t batch_index, const BatchPlan& plan,
                     const Result<Acknowledgement>& outcome);
  void RecordError(const Status& status);

  const FloodDriverOptions options_;
  Workload& workload_;
  BatchLog& log_;
  std::vector<uint32_t> client_indexes_;

  mutable std::mutex mutex_;
  std::condition_variable_any schedule_changed_;
  double last_scheduled_time_ = 0;
  double next_scheduled_time_ = BatchTiming::kNever;
  double interval_seconds_ = 0;
  StreamProgress stream_progress_;
  Status error_;

  // Each of these calls into the ones before it, so they are destroyed in the reverse order.
  std::vector<std::unique_ptr<ResultCollector>> collectors_;
  std::vector<std::unique_ptr<Session>> sessions_;
  std::jthread thread_;
};

}  // namespace buftree::bench
