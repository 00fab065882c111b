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

uint64_t GetEndStep(const BatchPlan& plan) {
  return plan.base.step + plan.row_count - plan.hot_row_count;
}

}  // namespace

uint64_t ComputeHotPhase(const Workload& workload, uint64_t batch_size, double rate,
                         uint64_t counter) {
  const uint64_t operation_count = counter * batch_size * workload.options().client_count;
  return static_cast<uint64_t>(operation_count / rate / kHotPhaseSeconds);
}

Result<std::unique_ptr<FloodDriver>> FloodDriver::Start(const Client& client,
                                                        FloodDriverOptions options,
                                                        Workload& workload, BatchLog& log) {
  auto driver = std::make_unique<FloodDriver>(std::move(options), workload, log);
  while (driver->collectors_.size() < driver->options_.result_stream_count) {
    ARROW_ASSIGN_OR_RAISE(driver->collectors_.emplace_back(),
                          ResultCollector::Open(client, driver->options_.table, log));
  }
  for (uint32_t index = 0; index < workload.options().client_count; ++index) {
    if (driver->options_.share.HasClient(index)) driver->client_indexes_.push_back(index);
  }
  const std::vector<StreamStep>& steps = workload.GetNextSteps();
  const StreamStep first =
      steps[steps.size() / workload.options().client_count * driver->client_indexes_.front()];
  driver->stream_progress_ = {first.stream, {first.step, first.step}};
  const std::string& prefix = driver->options_.session_prefix;
  for (const uint32_t index : driver->client_indexes_) {
    const SessionOptions session_options{
        .name = prefix.empty() ? "" : prefix + std::to_string(index),
        .max_pending_batch_count =
            std::max(kTotalPendingCount / driver->client_indexes_.size(), kMinPendingCount),
        .forgets_acknowledged_batches = true};
    ARROW_ASSIGN_OR_RAISE(driver->sessions_.emplace_back(), Session::Open(client, session_options));
  }
  driver->thread_ = std::jthread(std::bind_front(&FloodDriver::SubmitBatches, driver.get()));
  return driver;
}

void FloodDriver::SetRate(double operations_per_second) {
  const std::scoped_lock lock(mutex_);
  interval_seconds_ = options_.batch_size / operations_per_second *
                      workload_.options().client_count / client_indexes_.size();
  next_scheduled_time_ = std::max(last_scheduled_time_ + interval_seconds_, GetTime());
  schedule_changed_.notify_one();
}

double FloodDriver::GetNextScheduledTime() const {
  const std::scoped_lock lock(mutex_);
  return next_scheduled_time_;
}

StreamProgress FloodDriver::GetStreamProgress() const {
  const std::scoped_lock lock(mutex_);
  return stream_progress_;
}

void FloodDriver::SubmitBatches(const std::stop_token& stop_token) {
  const double start_time = GetTime();
  uint64_t batch_count = 0;
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested() && error_.ok()) {
    const double scheduled_time = next_scheduled_time_;
    if (const double remaining = scheduled_time - GetTime(); remaining > 0) {
      schedule_changed_.wait_for(lock, stop_token, Seconds(std::min(remaining, 1.0)),
                                 [&] { return next_scheduled_time_ != scheduled_time; });
      continue;
    }
    const size_t session_index = batch_count % sessions_.size();
    const uint64_t counter = batch_count++ / sessions_.size();
    const uint64_t hot_phase =
        options_.fixed_rate
            ? ComputeHotPhase(workload_, options_.batch_size, *options_.fixed_rate, counter)
            : static_cast<uint64_t>((scheduled_time - start_time) / kHotPhaseSeconds);
    const BatchPlan plan =
        workload_.PlanBatch(client_indexes_[session_index], options_.batch_size, hot_phase);
    const size_t batch_index = log_.AddBatch(plan, scheduled_time);
    if (plan.base.stream == stream_progress_.stream) stream_progress_.steps.end = GetEndStep(plan);
    last_scheduled_time_ = scheduled_time;
    next_scheduled_time_ += interval_seconds_;

    lock.unlock();
    RecordError(sessions_[session_index]->SubmitBatch(
        options_.table, MakeFloodSource(plan),
        std::bind_front(&FloodDriver::HandleOutcome, this, batch_index, plan)));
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
  if (const std::scoped_lock lock(mutex_); plan.base.stream == stream_progress_.stream) {
    stream_progress_.steps.begin = GetEndStep(plan);
  }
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
