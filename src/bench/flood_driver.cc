#include "bench/flood_driver.h"

#include <algorithm>
#include <functional>

#include "bench/batch_builder.h"

namespace buftree::bench {
namespace {

// The clients together may have this many batches pending, and each at least kMinPendingCount.
constexpr size_t kTotalPendingCount = 32;
constexpr size_t kMinPendingCount = 4;
constexpr double kHotPhaseSeconds = 10;

}  // namespace

Result<std::unique_ptr<FloodDriver>> FloodDriver::Start(const Client& client,
                                                        FloodDriverOptions options,
                                                        Workload& workload, BatchLog& log) {
  auto driver = std::make_unique<FloodDriver>(std::move(options), workload, log);
  while (driver->collectors_.size() < driver->options_.result_stream_count) {
    ARROW_ASSIGN_OR_RAISE(driver->collectors_.emplace_back(),
                          ResultCollector::Open(client, driver->options_.table, log));
  }
  const size_t client_count = workload.options().client_count;
  const SessionOptions session_options{
      .max_pending_batch_count = std::max(kTotalPendingCount / client_count, kMinPendingCount),
      .forgets_acknowledged_batches = true};
  while (driver->sessions_.size() < client_count) {
    ARROW_ASSIGN_OR_RAISE(driver->sessions_.emplace_back(), Session::Open(client, session_options));
  }
  driver->thread_ = std::jthread(std::bind_front(&FloodDriver::SubmitBatches, driver.get()));
  return driver;
}

void FloodDriver::SetRate(double operations_per_second) {
  const std::scoped_lock lock(mutex_);
  interval_seconds_ = options_.batch_size / operations_per_second;
  next_scheduled_time_ = std::max(last_scheduled_time_ + interval_seconds_, GetTime());
  schedule_changed_.notify_one();
}

double FloodDriver::GetNextScheduledTime() const {
  const std::scoped_lock lock(mutex_);
  return next_scheduled_time_;
}

void FloodDriver::SubmitBatches(const std::stop_token& stop_token) {
  const double start_time = GetTime();
  size_t client_index = 0;
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested() && error_.ok()) {
    const double scheduled_time = next_scheduled_time_;
    if (const double remaining = scheduled_time - GetTime(); remaining > 0) {
      schedule_changed_.wait_for(lock, stop_token, Seconds(std::min(remaining, 1.0)),
                                 [&] { return next_scheduled_time_ != scheduled_time; });
      continue;
    }
    const auto hot_phase = static_cast<uint64_t>((scheduled_time - start_time) / kHotPhaseSeconds);
    const BatchPlan plan = workload_.PlanBatch(client_index, options_.batch_size, hot_phase);
    const size_t batch_index = log_.AddBatch(plan, scheduled_time);
    last_scheduled_time_ = scheduled_time;
    next_scheduled_time_ += interval_seconds_;

    lock.unlock();
    RecordError(sessions_[client_index]->SubmitBatch(
        options_.table, MakeFloodSource(plan),
        std::bind_front(&FloodDriver::HandleOutcome, this, batch_index, plan)));
    client_index = (client_index + 1) % sessions_.size();
    lock.lock();
  }
}

void FloodDriver::HandleOutcome(size_t batch_index, const BatchPlan& plan,
                                const Result<Acknowledgement>& outcome) {
  if (!outcome.ok()) return RecordError(outcome.status());
  const bool has_queries =
      plan.CountOperations(OperationKind::kLookup) + plan.CountOperations(OperationKind::kRange) >
      0;
  if (outcome->operation_count != plan.row_count || outcome->has_queries != has_queries) {
    return RecordError(Status::IOError("the acknowledgement of sequence ", outcome->sequence,
                                       " does not describe the submitted batch"));
  }
  log_.MarkAcknowledged(batch_index);
  if (!has_queries) return log_.MarkCompleted(batch_index);
  ResultCollector& collector = *collectors_[batch_index % collectors_.size()];
  RecordError(collector.CollectResult(outcome->sequence, batch_index, plan));
}

void FloodDriver::RecordError(const Status& status) {
  const std::scoped_lock lock(mutex_);
  error_ &= status;
}

Status FloodDriver::Finish() {
  Stop();
  thread_.join();
  for (const auto& session : sessions_) RecordError(session->Finish());
  ARROW_RETURN_NOT_OK(GetError());
  for (const auto& collector : collectors_) ARROW_RETURN_NOT_OK(collector->WaitForResults());
  return GetError();
}

Status FloodDriver::GetError() const {
  for (const auto& collector : collectors_) ARROW_RETURN_NOT_OK(collector->GetError());
  const std::scoped_lock lock(mutex_);
  return error_;
}

CheckTally FloodDriver::GetTally() const {
  CheckTally tally;
  for (const auto& collector : collectors_) tally.Merge(collector->GetTally());
  return tally;
}

}  // namespace buftree::bench
