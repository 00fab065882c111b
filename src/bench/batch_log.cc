#include "bench/batch_log.h"

#include <algorithm>

namespace buftree::bench {

size_t BatchLog::AddBatch(const BatchPlan& plan, double scheduled_time) {
  const uint64_t insert_count = plan.CountOperations(OperationKind::kInsert);
  const uint64_t delete_count = plan.CountOperations(OperationKind::kDelete);
  const uint64_t overwrite_count = plan.CountOperations(OperationKind::kRecentOverwrite) +
                                   plan.CountOperations(OperationKind::kUniformOverwrite);
  const std::scoped_lock lock(mutex_);
  timings_.push_back({.scheduled_time = scheduled_time,
                      .operation_count = plan.row_count,
                      .range_count = plan.CountOperations(OperationKind::kRange),
                      .logical_update_bytes = (insert_count + overwrite_count) * sizeof(Record) +
                                              delete_count * sizeof(Key),
                      .record_count_change = static_cast<int64_t>(insert_count - delete_count)});
  return timings_.size() - 1;
}

void BatchLog::MarkAcknowledged(size_t batch_index) {
  const std::scoped_lock lock(mutex_);
  BatchTiming& timing = timings_[batch_index];
  timing.acknowledged_time = GetTime();
  progress_.acknowledged_operation_count += timing.operation_count;
  progress_.max_acknowledgement_seconds = std::max(
      progress_.max_acknowledgement_seconds, timing.acknowledged_time - timing.scheduled_time);
}

void BatchLog::MarkCompleted(size_t batch_index) {
  const std::scoped_lock lock(mutex_);
  timings_[batch_index].completed_time = GetTime();
  progress_.completed_operation_count += timings_[batch_index].operation_count;
}

FloodProgress BatchLog::TakeProgress() {
  const std::scoped_lock lock(mutex_);
  const auto find_oldest_time = [&](size_t& index, double BatchTiming::* event) {
    while (index < timings_.size() && timings_[index].*event != BatchTiming::kNever) ++index;
    return index < timings_.size() ? timings_[index].scheduled_time : BatchTiming::kNever;
  };
  FloodProgress progress = progress_;
  progress.oldest_pending_time =
      find_oldest_time(first_pending_index_, &BatchTiming::acknowledged_time);
  progress.oldest_open_time = find_oldest_time(first_open_index_, &BatchTiming::completed_time);
  progress_.max_acknowledgement_seconds = 0;
  return progress;
}

std::vector<BatchTiming> BatchLog::CopyTimings() const {
  const std::scoped_lock lock(mutex_);
  return {timings_.begin(), timings_.end()};
}

}  // namespace buftree::bench
