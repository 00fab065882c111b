#pragma once

#include <cstddef>
#include <optional>
#include <vector>

namespace buftree::bench {

// Estimates the highest sustainable rate from one overload signal per second.
//
// The rate grows exponentially until the first overload. From then on it is above its own moving
// average while there is no overload, and below it while there is. The cluster's queues then stay
// near the signal's threshold, so its mean throughput is its capacity however late the signal is.
// Late results lower the average slowly instead, since they respond only after a whole sweep.
// If the average doubles without another overload, the earlier ones had a cause other than the
// rate, and the exponential growth resumes.
class RateSearch {
 public:
  struct Signals {
    bool has_full_queue = false;
    bool has_late_results = false;

    [[nodiscard]] bool IsOverloaded() const { return has_full_queue || has_late_results; }
  };

  // Rates are in operations per second. The rate starts at 5 times `min_rate`.
  RateSearch(double min_rate, double result_delay_bound_seconds)
      : min_rate_(min_rate),
        result_delay_bound_seconds_(result_delay_bound_seconds),
        rate_(5 * min_rate) {}

  // The rate to offer during the next second.
  [[nodiscard]] double rate() const { return rate_; }

  // The seconds since the exponential growth last ended, or 0 while it lasts.
  [[nodiscard]] size_t regulated_second_count() const { return regulated_second_count_; }

  void AddSecond(double acknowledged_operation_count, Signals signals);

  // Returns the mean throughput of the second half of the search, less a margin.
  [[nodiscard]] double EstimateSustainableRate() const;

 private:
  [[nodiscard]] double GetRecentThroughput(size_t second_count) const;

  double min_rate_;
  double result_delay_bound_seconds_;
  double rate_;
  double average_rate_ = 0;
  // The highest average during any overload.
  double max_overloaded_rate_ = 0;
  size_t regulated_second_count_ = 0;
  std::vector<double> throughputs_;
};

// Corrects that estimate by trials at fixed rates. A short search begins with empty buffers,
// exceeds the capacity, and then measures the recovery.
//
// A trial is too short to overload a cluster that is a few percent above its capacity, but the
// sweep's cycle shows how close it is. The rate rises while that is short, and the last step is
// smaller. After an overload it returns to the last rate that was held, or else falls in steps
// that grow.
class RateTrials {
 public:
  struct Outcome {
    double overloaded_time_fraction = 0;
    // The longest sweep cycle of any node over the result delay bound, if the trial has shown it.
    std::optional<double> cycle_fraction;
  };

  explicit RateTrials(double rate) : rate_(rate) {}

  // The rate of the next trial, and finally that of the last one.
  [[nodiscard]] double rate() const { return rate_; }

  // Returns whether another trial follows.
  bool AddTrial(const Outcome& outcome);

 private:
  double rate_;
  double held_rate_ = 0;
  int increase_count_ = 0;
  size_t reduction_count_ = 0;
};

}  // namespace buftree::bench
