#pragma once

#include <cstdint>

#include "base/runtime.h"
#include "base/task.h"
#include "control/control_state.h"

namespace buftree {

// Measures how late the event loop runs a periodic timer. Unlike the process's CPU time, that shows
// the waits for a core, also those of a virtual machine. It runs only with the routing level.
class LoopLagMeter {
 public:
  LoopLagMeter(Runtime& runtime, const ControlState& state, Notifier& state_changed);

  uint64_t sample_count() const { return sample_count_; }
  Duration total_lag() const { return total_lag_; }

 private:
  Task<> Run(Runtime& runtime, const ControlState& state, Notifier& state_changed);

  uint64_t sample_count_ = 0;
  Duration total_lag_{};
  TaskScope scope_;
};

}  // namespace buftree
