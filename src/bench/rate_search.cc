#include "bench/rate_search.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

namespace buftree::bench {
namespace {

constexpr double kGrowthFactor = 1.5;
constexpr double kRegrowthFactor = 2;
// The offered rate differs from its moving average by this fraction.
constexpr double kSwing = 0.3;
constexpr double kAverageSeconds = 8;
constexpr size_t kThroughputSeconds = 3;
// Buffers that are still filling let a short search exceed the capacity by up to 15%.
constexpr double kSustainableFraction = 0.85;

// journal/bugs/quick-run-search.md has the measurements behind these constants.
constexpr double kMaxOverloadedTimeFraction = 0.2;
// The trials aim at a cycle between the first and the last of these fractions of the bound.
constexpr double kMinCycleFraction = 0.67;
constexpr double kTargetCycleFraction = 0.69;
constexpr double kMaxCycleFraction = 0.74;
constexpr double kMaxIncreaseFactor = 1.12;
constexpr int kMaxIncreaseCount = 4;
constexpr std::array kReductionFactors = {0.95, 0.88, 0.75};

}  // namespace

double RateSearch::GetRecentThroughput(size_t second_count) const {
  second_count = std::min(second_count, throughputs_.size());
  if (second_count == 0) return 0;
  return std::accumulate(throughputs_.end() - second_count, throughputs_.end(), 0.0) / second_count;
}

void RateSearch::AddSecond(double acknowledged_operation_count, Signals signals) {
  throughputs_.push_back(acknowledged_operation_count);
  if (!signals.IsOverloaded() && average_rate_ >= kRegrowthFactor * max_overloaded_rate_) {
    regulated_second_count_ = 0;
    rate_ *= kGrowthFactor;
    return;
  }
  if (regulated_second_count_++ == 0) {
    average_rate_ = GetRecentThroughput(kThroughputSeconds);
  } else {
    average_rate_ += (rate_ - average_rate_) / kAverageSeconds;
  }
  average_rate_ = std::max(average_rate_, min_rate_);
  if (signals.IsOverloaded()) max_overloaded_rate_ = std::max(max_overloaded_rate_, average_rate_);
  // Late results take kSwing off the average per bound.
  const double late_swing = kSwing * std::min(1.0, kAverageSeconds / result_delay_bound_seconds_);
  const double swing = signals.has_full_queue     ? -kSwing
                       : signals.has_late_results ? -late_swing
                                                  : kSwing;
  rate_ = average_rate_ * (1 + swing);
}

double RateSearch::EstimateSustainableRate() const {
  const size_t second_count =
      std::max(std::min(regulated_second_count_, throughputs_.size() / 2), kThroughputSeconds);
  return std::max(min_rate_, kSustainableFraction * GetRecentThroughput(second_count));
}

bool RateTrials::AddTrial(const Outcome& outcome) {
  const double cycle_fraction = outcome.cycle_fraction.value_or(kTargetCycleFraction);
  // A long cycle lowers the rate only once, since that of a large table is long at any rate.
  if (outcome.overloaded_time_fraction > kMaxOverloadedTimeFraction ||
      (cycle_fraction > kMaxCycleFraction && reduction_count_ == 0)) {
    if (reduction_count_ == kReductionFactors.size()) return false;
    const double reduced_rate = rate_ * kReductionFactors[reduction_count_++];
    rate_ = held_rate_ > 0 ? std::exchange(held_rate_, 0) : reduced_rate;
    return true;
  }
  if (cycle_fraction >= kMinCycleFraction || reduction_count_ > 0 ||
      ++increase_count_ > kMaxIncreaseCount) {
    return false;
  }
  const double factor = kTargetCycleFraction / cycle_fraction;
  // Near the target, further steps would only follow the noise of the cycle.
  if (factor < kMaxIncreaseFactor) increase_count_ = kMaxIncreaseCount;
  held_rate_ = std::exchange(rate_, rate_ * std::min(factor, kMaxIncreaseFactor));
  return true;
}

}  // namespace buftree::bench
