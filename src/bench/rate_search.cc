#include "bench/rate_search.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace buftree::bench {
namespace {

constexpr double kGrowthFactor = 1.5;
// The offered rate differs from its moving average by this fraction.
constexpr double kSwing = 0.3;
constexpr double kAverageSeconds = 8;
constexpr size_t kThroughputSeconds = 3;
constexpr double kSustainableFraction = 0.9;

constexpr double kTrialIncrease = 1.12;
constexpr double kTrialReduction = 0.85;
constexpr int kMaxIncreaseCount = 4;
constexpr int kMaxReductionCount = 3;

}  // namespace

double RateSearch::GetRecentThroughput(size_t second_count) const {
  second_count = std::min(second_count, throughputs_.size());
  if (second_count == 0) return 0;
  return std::accumulate(throughputs_.end() - second_count, throughputs_.end(), 0.0) / second_count;
}

void RateSearch::AddSecond(double acknowledged_operation_count, Signals signals) {
  throughputs_.push_back(acknowledged_operation_count);
  if (!HasSeenOverload() && !signals.IsOverloaded()) {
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
  // Late results take kSwing off the average per bound.
  const double late_swing = kSwing * std::min(1.0, kAverageSeconds / result_delay_bound_seconds_);
  const double swing = signals.has_full_queue     ? -kSwing
                       : signals.has_late_results ? -late_swing
                                                  : kSwing;
  rate_ = average_rate_ * (1 + swing);
}

double RateSearch::EstimateSustainableRate() const {
  const size_t regulated_count = throughputs_.size() - growth_second_count_;
  const size_t second_count =
      std::max(std::min(regulated_count, throughputs_.size() / 2), kThroughputSeconds);
  return std::max(min_rate_, kSustainableFraction * GetRecentThroughput(second_count));
}

bool RateTrials::AddTrial(Outcome outcome) {
  if (outcome == Outcome::kOverloaded) {
    if (++reduction_count_ > kMaxReductionCount) return false;
    rate_ = held_rate_ > 0 ? std::exchange(held_rate_, 0) : rate_ * kTrialReduction;
    return true;
  }
  if (outcome == Outcome::kHeld || reduction_count_ > 0 || ++increase_count_ > kMaxIncreaseCount) {
    return false;
  }
  held_rate_ = std::exchange(rate_, rate_ * kTrialIncrease);
  return true;
}

}  // namespace buftree::bench
