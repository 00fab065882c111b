#include "tree/scheduling/sustained_rate.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace buftree::tree {
namespace {

// A cycle with more than this multiple of the sustained rate is an overload.
constexpr double kOverloadFactor = 1.05;
// In one deadline, the rate falls by this many percent for each percent that the cycle is late.
constexpr double kDecayExponent = 1;

}  // namespace

void SustainedRate::AddSample(double update_rate, double cycle_load, bool has_late_queries,
                              Time now) {
  const bool is_late = cycle_load > 1;
  if (is_late && update_rate <= kOverloadFactor * rate_) {
    const std::chrono::duration<double> elapsed = now - sample_time_.value_or(now);
    rate_ = std::min(rate_, kOverloadFactor * update_rate) /
            std::pow(cycle_load, kDecayExponent * (elapsed / result_deadline_));
  }
  min_window_rate_ = std::min(min_window_rate_, update_rate);
  const bool is_on_time = !is_late && !has_late_queries && sample_time_.has_value();
  sample_time_ = now;
  // A window that cannot raise the rate restarts at once.
  if (is_on_time && min_window_rate_ > rate_ && now - window_start_time_ < result_deadline_) return;
  if (is_on_time) rate_ = std::max(rate_, min_window_rate_);
  window_start_time_ = now;
  min_window_rate_ = update_rate;
}

}  // namespace buftree::tree
