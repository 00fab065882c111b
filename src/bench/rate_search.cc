#include "bench/rate_search.h"

#include <algorithm>
#include <numeric>

namespace buftree::bench {
namespace {

constexpr double kGrowthFactor = 1.5;
// The offered rate differs from its moving average by this fraction.
constexpr double kSwing = 0.3;
constexpr double kAverageSeconds = 8;
constexpr size_t kThroughputSeconds = 3;
constexpr double kSustainableFraction = 0.9;

}  // namespace

double RateSearch::GetRecentThroughput(size_t second_count) const {
  second_count = std::min(second_count, throughputs_.size());
  if (second_count == 0) return 0;
  return std::accumulate(throughputs_.end() - second_count, throughputs_.end(), 0.0) / second_count;
}

void RateSearch::AddSecond(double acknowledged_operation_count, bool is_overloaded) {
  throughputs_.push_back(acknowledged_operation_count);
  if (!HasSeenOverload() && !is_overloaded) {
    ++growth_second_count_;
    rate_ *= kGrowthFactor;
    return;
  }
  if (!HasSeenOverload()) {
    average_rate_ = GetRecentThroughput(kThroughputSeconds);
  } else {
    average_rate_ += (rate_ - average_rate_) / kAverageSeconds;
  }
  average_rate_ = std::max(average_rate_, min_rate_);
  rate_ = average_rate_ * (is_overloaded ? 1 - kSwing : 1 + kSwing);
}

double RateSearch::EstimateSustainableRate() const {
  const size_t regulated_count = throughputs_.size() - growth_second_count_;
  const size_t second_count =
      std::max(std::min(regulated_count, throughputs_.size() / 2), kThroughputSeconds);
  return std::max(min_rate_, kSustainableFraction * GetRecentThroughput(second_count));
}

}  // namespace buftree::bench
