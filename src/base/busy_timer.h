#pragma once

#include <cstddef>

#include "base/runtime.h"

namespace buftree {

// Sums the time during which at least one interval is open. Not thread-safe.
class BusyTimer {
 public:
  void BeginInterval(Time now) {
    if (open_count_++ == 0) start_time_ = now;
  }

  void EndInterval(Time now) {
    if (--open_count_ == 0) total_ += now - start_time_;
  }

  Duration GetTotal(Time now) const {
    return open_count_ == 0 ? total_ : total_ + (now - start_time_);
  }

 private:
  size_t open_count_ = 0;
  Time start_time_{0};
  Duration total_{0};
};

}  // namespace buftree
