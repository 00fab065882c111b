#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "base/runtime.h"
#include "base/task.h"
#include "control/control_client.h"
#include "control/control_replica.h"
#include "coordinator/coordinator_options.h"

namespace buftree {

// Follows the active coordinator, and decides when a standby takes over: after silence, or after
// kControlStallTimeout without an entry, but never because answers are slow. Both take longer while
// the standby is short of CPU time, since it would be no faster. See journal/liveness.md.
class StandbyMonitor {
 public:
  StandbyMonitor(Runtime& runtime, ControlReplica& replica, const ControlClient& client,
                 const CoordinatorOptions& options);

  // Returns when the active coordinator has failed. Until its first answer, the silence must last
  // `timeout_count` takeover timeouts, which is positive. Calls `on_answer` after each answer.
  Task<> FollowUntilFailure(int timeout_count, std::function<void()> on_answer);

 private:
  // Staggers `timeout` by the coordinator's id.
  Duration StaggerTimeout(Duration timeout) const;
  Duration GetSilenceTimeout(int timeout_count) const;
  Duration GetSaturatedSilenceTimeout() const;
  Task<> MeasureLoopLag();
  // Returns 1 unless there is a recent measurement.
  double GetSlowdown() const;
  // Does nothing if there is one.
  void MeasureSlowdown();

  Runtime& runtime_;
  ControlReplica& replica_;
  const ControlClient& client_;
  const CoordinatorOptions& options_;
  // Recent delays of this process's timers, with the times at which they ended. Delays descend.
  std::deque<std::pair<Duration, Time>> loop_lags_;
  double slowdown_ = 1;
  Time slowdown_expiry_time_ = Time::min();
  TaskScope scope_;
};

}  // namespace buftree
