#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <random>
#include <vector>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>

#include "base/runtime.h"
#include "io/worker_pool.h"

namespace buftree {

// The production Runtime. Construct it first and destroy it last. Before Run, the constructing
// thread counts as the event loop thread.
class AsioRuntime final : public Runtime {
 public:
  AsioRuntime();

  // Makes the calling thread the event loop until Stop. Before it returns, it waits for running
  // blocking work and destroys all pending callbacks. Call it at most once.
  void Run();

  // Makes Run return after the current callback. Thread-safe, and may precede Run.
  void Stop();

  // For sockets and signals, whose handlers run on the event loop.
  asio::io_context& GetContext() { return context_; }

  Time GetTime() const override;
  uint64_t GenerateRandom() override { return random_(); }
  void Post(Callback callback) override;
  void Schedule(Duration delay, Callback callback) override;
  TimerId StartTimer(Duration delay, Callback callback) override;
  void CancelTimer(TimerId id) override { timer_callbacks_.erase(id); }
  void RunBlocking(Callback work, Callback completion) override;
  void Crash(const Status& reason) override;

 private:
  void WaitForWakeup();
  void RunPostedCallbacks();
  void ArmTimer();
  void RunExpiredTimers();

  asio::io_context context_{1};
  asio::steady_timer timer_{context_};
  // An eventfd for posts from other threads. Asio would wake the event loop while it holds a mutex,
  // on which the event loop would then sleep again.
  asio::posix::stream_descriptor wakeup_descriptor_;
  uint64_t wakeup_count_ = 0;
  std::mt19937_64 random_;
  std::atomic<bool> is_stopped_ = false;

  // Callbacks are held here, not by Asio, so that Run can destroy them before their owners.
  std::map<TimerId, Callback> timer_callbacks_;
  uint64_t timer_count_ = 0;
  // When `timer_` expires. A cancellation leaves it armed, which saves a system call.
  Time armed_deadline_ = Time::max();
  std::mutex mutex_;
  // Guarded by `mutex_`.
  std::vector<Callback> posted_callbacks_;
  bool is_run_pending_ = false;  // Whether RunPostedCallbacks will see a new callback.

  WorkerPool workers_;
};

}  // namespace buftree
