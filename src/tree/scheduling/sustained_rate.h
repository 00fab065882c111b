#pragma once

#include <limits>
#include <optional>

#include "base/runtime.h"

namespace buftree::tree {

// Tracks the highest update rate at which the sweep has kept its deadline. An overload leaves that
// rate unchanged. It falls only while the sweep is late at that rate or a lower one, which means
// that the node has lost capacity. Time is an input.
class SustainedRate {
 public:
  explicit SustainedRate(Duration result_deadline) : result_deadline_(result_deadline) {}

  // `update_rate` is the mean of the latest cycle. `cycle_load` is above 1 if the next is late.
  void AddSample(double update_rate, double cycle_load, bool has_late_queries, Time now);

  // In updates per second. 0 until a rate has been held for `result_deadline`.
  double rate() const { return rate_; }

 private:
  const Duration result_deadline_;
  double rate_ = 0;
  std::optional<Time> sample_time_;
  // No sample since this time was late, or had a rate below `min_window_rate_`.
  Time window_start_time_{};
  double min_window_rate_ = std::numeric_limits<double>::infinity();
};

}  // namespace buftree::tree
