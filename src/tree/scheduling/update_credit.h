#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "base/runtime.h"
#include "tree/scheduling/scheduler.h"

namespace buftree::tree {

// Admits updates at the scheduler's rate: a token bucket that may be overdrawn. Time is an input.
class UpdateCredit {
 public:
  static constexpr std::chrono::seconds kMaxWaitTime{2};

  bool IsLimited() const { return rate_ != kUnlimitedRate; }
  bool IsAvailable(Time now) const { return !IsLimited() || GetCount(now) > 0; }

  // Returns the time until IsAvailable holds, at most kMaxWaitTime. REQUIRES: !IsAvailable(now).
  Duration GetWaitTime(Time now) const {
    const double seconds = rate_ > 0 ? -GetCount(now) / rate_ : kMaxWaitTime.count();
    return Duration(1) +
           std::chrono::ceil<Duration>(std::min<Seconds>(Seconds(seconds), kMaxWaitTime));
  }

  // Unused credit lasts for `burst_time`.
  void SetRate(double rate, Duration burst_time, Time now) {
    const double max_count = rate * Seconds(burst_time).count();
    count_ = IsLimited() ? GetCount(now) : max_count;
    max_count_ = max_count;
    rate_ = rate;
    time_ = now;
  }

  // REQUIRES: IsLimited().
  void Consume(size_t update_count, Time now) {
    count_ = GetCount(now) - static_cast<double>(update_count);
    time_ = now;
  }

 private:
  using Seconds = std::chrono::duration<double>;

  double GetCount(Time now) const {
    return std::min(count_ + (rate_ * Seconds(now - time_).count()), max_count_);
  }

  double rate_ = kUnlimitedRate;
  double max_count_ = 0;
  double count_ = 0;  // At `time_`.
  Time time_{0};
};

}  // namespace buftree::tree
