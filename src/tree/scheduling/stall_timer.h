#pragma once

#include <chrono>
#include <optional>

#include "base/runtime.h"

namespace buftree {

// Tells whether queries have waited for one condition for kTimeout without interruption.
class StallTimer {
 public:
  static constexpr Duration kTimeout = std::chrono::seconds(5);

  explicit StallTimer(Runtime& runtime) : runtime_(runtime) {}

  void SetWaiting(bool is_waiting) {
    if (!is_waiting) {
      start_time_.reset();
    } else if (!start_time_) {
      start_time_ = runtime_.GetTime();
    }
  }

  bool IsStalled() const { return start_time_ && runtime_.GetTime() - *start_time_ >= kTimeout; }

 private:
  Runtime& runtime_;
  std::optional<Time> start_time_;
};

}  // namespace buftree
