#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/status.h"

namespace buftree {

using Duration = std::chrono::microseconds;
// Monotonic time since an arbitrary origin.
using Time = Duration;
using Callback = std::move_only_function<void()>;
// A deadline and a serial number.
using TimerId = std::pair<Time, uint64_t>;

// The clock, randomness and threads of one process. Protocol logic uses no others, so a simulator
// can run it deterministically.
//
// All callbacks run on one event loop thread, never inside the call that registered them. The
// owner stops the runtime before it destroys the objects that use it. After that no callback and
// no blocking work runs, so callbacks may capture plain pointers to those objects.
//
// Methods are called on the event loop thread unless stated otherwise.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // Thread-safe.
  virtual Time GetTime() const = 0;

  virtual uint64_t GenerateRandom() = 0;

  // Runs `callback` on the event loop, in call order. Thread-safe.
  virtual void Post(Callback callback) = 0;

  // Runs `callback` on the event loop after `delay`.
  virtual void Schedule(Duration delay, Callback callback) = 0;

  // As Schedule, for a timeout that is usually cancelled.
  virtual TimerId StartTimer(Duration delay, Callback callback) {
    Schedule(delay, std::move(callback));
    return {};
  }

  // Saves the wake-up for a timer that is no longer needed. Its callback may still run.
  virtual void CancelTimer(TimerId /*id*/) {}

  // Runs `work` on a worker thread, then `completion` on the event loop. Each call gets a thread
  // at once, so the caller bounds its own concurrency. `work` may block on the file system, but
  // never on other work or on the event loop: a simulator runs it to completion in one step.
  virtual void RunBlocking(Callback work, Callback completion) = 0;

  // Ends the process without clean-up after an error that only recovery from disk can resolve,
  // such as a failed sync. May return, but no further callback runs.
  virtual void Crash(const Status& reason) = 0;
};

}  // namespace buftree
