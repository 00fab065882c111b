#pragma once

#include <cstddef>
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
  BackgroundQueue(Runtime& runtime, size_t max_waiting_bytes)
      : runtime_(runtime), max_waiting_bytes_(max_waiting_bytes) {}

  // Returns an error if `caller` has left meanwhile. The work up to the task's next suspension
  // counts as its turn. `byte_count` is the memory of a large request's contents. While the waiting
  // requests hold more than `max_waiting_bytes`, the oldest continue at once.
  Task<Status> WaitForTurn(Caller caller, size_t byte_count = 0);

 private:
  struct Request {
    std::function<void(bool)> resume;
    size_t byte_count = 0;
  };

  void RunOldestRequest();
  void RunTimeSlice();

  Runtime& runtime_;
  const size_t max_waiting_bytes_;
  size_t waiting_bytes_ = 0;
  std::deque<Request> requests_;
  bool is_slice_posted_ = false;
};

}  // namespace buftree
