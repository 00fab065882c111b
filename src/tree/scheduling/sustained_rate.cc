#include "tree/scheduling/sustained_rate.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace buftree::tree {
namespace {

// The time constant of the mean, in deadlines, is the first value over this power of a load above
// 1. So a cycle that is 10% late hardly changes it, and one that is 50% late replaces the mean.
constexpr double kTimeConstant = 3;
constexpr double kLateExponent = 6;
// A cycle that is on time below this fraction of the mean shows the offer, and not the capacity.
constexpr double kLowOfferFraction = 0.75;

}  // namespace

void SustainedRate::AddSample(double update_rate, double cycle_load, Time now) {
  const double elapsed =
      std::chrono::duration<double>(now - sample_time_.value_or(now)) / result_deadline_;
  sample_time_ = now;
  weight_ *=
      std::exp(-elapsed * std::pow(std::max(cycle_load, 1.0), kLateExponent) / kTimeConstant);
  if (elapsed <= 0 || (cycle_load <= 1 && update_rate <= kLowOfferFraction * rate_)) return;
  weight_ += elapsed;
  rate_ = std::lerp(rate_, update_rate, elapsed / weight_);
}

}  // namespace buftree::tree
