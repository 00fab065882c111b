#pragma once

#include <cstdint>
#include <vector>

namespace buftree::bench {

// Estimates the highest sustainable rate from one overload signal per second.
//
// The rate grows exponentially until the first overload. From then on it is above its own moving
// average while there is no overload, and below it while there is. The cluster's queues then stay
// near the signal's threshold, so its mean throughput is its capacity however late the signal is.
class RateSearch {
 public:
  // Rates are in operations per second. The rate starts at 5 times `min_rate`.
  explicit RateSearch(double min_rate) : min_rate_(min_rate), rate_(5 * min_rate) {}

  // The rate to offer during the next second.
  [[nodiscard]] double rate() const { return rate_; }

  [[nodiscard]] bool HasSeenOverload() const { return average_rate_ > 0; }

  void AddSecond(double acknowledged_operation_count, bool is_overloaded);

  // Returns the mean throughput of the second half of the search, less a margin.
  [[nodiscard]] double EstimateSustainableRate() const;

 private:
  [[nodiscard]] double GetRecentThroughput(size_t second_count) const;

  double min_rate_;
  double rate_;
  // 0 until the first overload.
  double average_rate_ = 0;
  size_t growth_second_count_ = 0;
  std::vector<double> throughputs_;
};

}  // namespace buftree::bench
