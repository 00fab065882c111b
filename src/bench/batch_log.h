#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <mutex>
#include <span>
#include <vector>

#include "bench/clock.h"
#include "bench/workload.h"

namespace buftree::bench {

struct BatchTiming {
  static constexpr double kNever = std::numeric_limits<double>::infinity();

  double scheduled_time = 0;
  double acknowledged_time = kNever;
  // When the last row of its result had arrived and was checked.
  double completed_time = kNever;
  uint64_t operation_count = 0;
  uint64_t range_count = 0;
  // A record per insert or overwrite, and a key per delete.
  uint64_t logical_update_bytes = 0;
  int64_t record_count_change = 0;
};

struct FloodProgress {
  uint64_t acknowledged_operation_count = 0;
  uint64_t completed_operation_count = 0;
  // The scheduled times of the oldest batches that are not acknowledged, and not complete.
  double oldest_pending_time = BatchTiming::kNever;
  double oldest_open_time = BatchTiming::kNever;
  // The longest acknowledgement latency since the previous TakeProgress().
  double max_acknowledgement_seconds = 0;
};

// Records when each batch of a flood was scheduled, acknowledged and completed. Thread-safe.
class BatchLog {
 public:
  // Returns the batch's index. REQUIRES: `scheduled_time` does not decrease.
  size_t AddBatch(const BatchPlan& plan, double scheduled_time);
  void MarkAcknowledged(size_t batch_index);
  void MarkCompleted(size_t batch_index);

  FloodProgress TakeProgress();
  std::vector<BatchTiming> CopyTimings() const;

 private:
  mutable std::mutex mutex_;
  std::deque<BatchTiming> timings_;
  size_t first_pending_index_ = 0;
  size_t first_open_index_ = 0;
  FloodProgress progress_;
};

// Returns the sum of `field` over the batches whose `event` time lies in `window`.
template <typename Field>
double SumBatches(std::span<const BatchTiming> batches, double BatchTiming::* event,
                  TimeWindow window, Field BatchTiming::* field) {
  double sum = 0;
  for (const BatchTiming& batch : batches) {
    if (window.Contains(batch.*event)) sum += batch.*field;
  }
  return sum;
}

}  // namespace buftree::bench
