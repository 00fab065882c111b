#pragma once

#include <optional>

#include "base/runtime.h"

namespace buftree::tree {

// Tracks the mean update rate of the last few deadlines, which is shorter while the sweep is late.
// Buffers that grow at one rate are merged at another, so only such a mean shows the capacity. Time
// is an input.
class SustainedRate {
 public:
  explicit SustainedRate(Duration result_deadline) : result_deadline_(result_deadline) {}

  // `update_rate` is the mean of the latest cycle, or 0 without a sweep. `cycle_load` is above 1 if
  // the next cycle is late.
  void AddSample(double update_rate, double cycle_load, Time now);

  // In updates per second. 0 before the first sample with updates.
  double rate() const { return rate_; }

 private:
  const Duration result_deadline_;
  double rate_ = 0;
  // The decayed sum of the durations that `rate_` includes, in deadlines.
  double weight_ = 0;
  std::optional<Time> sample_time_;
};

}  // namespace buftree::tree
