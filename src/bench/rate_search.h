#pragma once

#include <cstdint>
#include <vector>

namespace buftree::bench {

// Estimates the highest sustainable rate from one overload signal per second.
//
// The rate grows exponentially until the first overload. From then on it is above its own moving
// average while there is no overload, and below it while there is. The cluster's queues then stay
// near the signal's threshold, so its mean throughput is its capacity however late the signal is.
// Late results lower the average slowly instead, since they respond only after a whole sweep.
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

  [[nodiscard]] bool HasSeenOverload() const { return average_rate_ > 0; }

  void AddSecond(double acknowledged_operation_count, Signals signals);

  // Returns the mean throughput of the second half of the search, less a margin.
  [[nodiscard]] double EstimateSustainableRate() const;

 private:
  [[nodiscard]] double GetRecentThroughput(size_t second_count) const;

  double min_rate_;
  double result_delay_bound_seconds_;
  double rate_;
  // 0 until the first overload.
  double average_rate_ = 0;
  size_t growth_second_count_ = 0;
  std::vector<double> throughputs_;
};

// Corrects that estimate by trials at fixed rates. A short search begins with empty buffers,
// exceeds the capacity, and then measures the recovery.
//
// The rate rises while the trials have capacity to spare. After an overload it returns to the last
// rate that was held, or else falls.
class RateTrials {
 public:
  enum class Outcome : uint8_t { kOverloaded, kHeld, kHeldWithSpareCapacity };

  explicit RateTrials(double rate) : rate_(rate) {}

  // The rate of the next trial, and finally that of the last one.
  [[nodiscard]] double rate() const { return rate_; }

  // Returns whether another trial follows.
  bool AddTrial(Outcome outcome);

 private:
  double rate_;
  double held_rate_ = 0;
  int increase_count_ = 0;
  int reduction_count_ = 0;
};

}  // namespace buftree::bench
