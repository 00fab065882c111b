#pragma once

#include <deque>
#include <functional>

#include "base/runtime.h"
#include "base/status.h"
#include "base/task.h"
#include "net/held_requests.h"

namespace buftree {

// Gives requests a lower priority than the event loop's other work. They continue in order, for a
// few milliseconds per pass of the loop, so a flood of them does not delay reports or the log.
class BackgroundQueue {
 public:
  explicit BackgroundQueue(Runtime& runtime) : runtime_(runtime) {}

  // Returns an error if `caller` has left meanwhile. The work up to the task's next suspension
  // counts as its turn.
  Task<Status> WaitForTurn(Caller caller);

 private:
  void RunTimeSlice();

  Runtime& runtime_;
  std::deque<std::function<void(bool)>> continuations_;
  bool is_slice_posted_ = false;
};

}  // namespace buftree
