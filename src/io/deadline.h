#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace buftree {

// Returns `now + delay` without overflow. A negative `delay` counts as zero.
inline Time ComputeDeadline(Time now, Duration delay) {
  return now + std::clamp(delay, Duration::zero(), Time::max() - now);
}

}  // namespace buftree
