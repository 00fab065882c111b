#pragma once

#include <algorithm>
#include <chrono>
#include <limits>

#include "base/runtime.h"

namespace buftree {

constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

// A token bucket that may be overdrawn. It is full when it becomes limited. Time is an input.
class TokenBucket {
 public:
  static constexpr std::chrono::seconds kMaxWaitTime{2};

  bool IsLimited() const { return rate_ != kUnlimitedRate; }
  bool IsAvailable(Time now) const { return !IsLimited() || GetCount(now) > 0; }

  // Negative while the bucket is overdrawn. REQUIRES: IsLimited().
  double GetCount(Time now) const {
    return std::min(count_ + (rate_ * Seconds(now - time_).count()), max_count_);
  }

  // Returns the time until IsAvailable holds, at most kMaxWaitTime. REQUIRES: !IsAvailable(now).
  Duration GetWaitTime(Time now) const {
    const double seconds = rate_ > 0 ? -GetCount(now) / rate_ : kMaxWaitTime.count();
    return Duration(1) +
           std::chrono::ceil<Duration>(std::min<Seconds>(Seconds(seconds), kMaxWaitTime));
  }

  // `rate` is in tokens per second. The bucket holds the tokens of `burst_time`, and at least
  // `min_capacity`.
  void SetRate(double rate, Duration burst_time, Time now, double min_capacity = 0) {
    const double max_count = std::max(rate * Seconds(burst_time).count(), min_capacity);
    count_ = IsLimited() ? GetCount(now) : max_count;
    max_count_ = max_count;
    rate_ = rate;
    time_ = now;
  }

  // REQUIRES: IsLimited().
  void Consume(size_t token_count, Time now) {
    count_ = GetCount(now) - static_cast<double>(token_count);
    time_ = now;
  }

 private:
  using Seconds = std::chrono::duration<double>;

  double rate_ = kUnlimitedRate;
  double max_count_ = 0;
  double count_ = 0;  // At `time_`.
  Time time_{0};
};

}  // namespace buftree
