#include "io/asio_runtime.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <utility>

#include <spdlog/spdlog.h>
#include <asio/post.hpp>

#include "base/check.h"
#include "io/deadline.h"

namespace buftree {
namespace {

// Keeps a distant deadline from overflowing the timer's nanosecond count.
constexpr Duration kMaxTimerDelay = std::chrono::hours(1);
// Longer delays are rounded up by at most a sixteenth. That lets many of them share one wake-up.
constexpr Duration kMinCoarseDelay = std::chrono::milliseconds(200);
// Callbacks post further ones. Sockets and timers are polled after this many generations of them.
constexpr int kGenerationsPerPoll = 8;

std::mt19937_64 CreateSeededGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

AsioRuntime::AsioRuntime()
    : wakeup_descriptor_(context_, eventfd(0, EFD_CLOEXEC)), random_(CreateSeededGenerator()) {
  WaitForWakeup();
}

void AsioRuntime::Run() {
  context_.run();
  workers_.Join();
  std::exchange(timer_callbacks_, {}).clear();
  std::unique_lock lock(mutex_);
  const std::vector<Callback> callbacks = std::exchange(posted_callbacks_, {});
  lock.unlock();
}

void AsioRuntime::Stop() {
  is_stopped_ = true;
  context_.stop();
}

Time AsioRuntime::GetTime() const {
  return std::chrono::duration_cast<Time>(std::chrono::steady_clock::now().time_since_epoch());
}

void AsioRuntime::Post(Callback callback) {
  std::unique_lock lock(mutex_);
  posted_callbacks_.push_back(std::move(callback));
  if (std::exchange(is_run_pending_, true)) return;
  lock.unlock();
  if (context_.get_executor().running_in_this_thread()) {
    asio::post(context_, [this] { RunPostedCallbacks(); });
  } else {
    BUFTREE_CHECK(eventfd_write(wakeup_descriptor_.native_handle(), 1) == 0);
  }
}

void AsioRuntime::Schedule(Duration delay, Callback callback) {
  StartTimer(delay, std::move(callback));
}

TimerId AsioRuntime::StartTimer(Duration delay, Callback callback) {
  Time deadline = ComputeDeadline(GetTime(), delay);
  if (delay >= kMinCoarseDelay && delay <= kMaxTimerDelay) {
    const Duration step(std::bit_floor(static_cast<uint64_t>(delay.count()) / 16));
    deadline += step - deadline % step;
  }
  const TimerId id(deadline, ++timer_count_);
  timer_callbacks_.emplace(id, std::move(callback));
  ArmTimer();
  return id;
}

void AsioRuntime::RunBlocking(Callback work, Callback completion) {
  workers_.Submit([this, work = std::move(work), completion = std::move(completion)]() mutable {
    work();
    // The captures of `work` are destroyed on the event loop, where they were created.
    Callback finish = [work = std::move(work), completion = std::move(completion)]() mutable {
      work = nullptr;
      completion();
    };
    return Callback([this, finish = std::move(finish)]() mutable { Post(std::move(finish)); });
  });
}

void AsioRuntime::Crash(const Status& reason) {
  spdlog::critical("exiting after an unrecoverable error: {}", reason.ToString());
  spdlog::default_logger()->flush();
  _exit(EXIT_FAILURE);
}

void AsioRuntime::WaitForWakeup() {
  wakeup_descriptor_.async_read_some(asio::buffer(&wakeup_count_, sizeof wakeup_count_),
                                     [this](const asio::error_code& error, size_t) {
                                       BUFTREE_CHECK(!error);
                                       WaitForWakeup();
                                       RunPostedCallbacks();
                                     });
}

void AsioRuntime::RunPostedCallbacks() {
  std::vector<Callback> callbacks;
  for (int generation = 0; generation < kGenerationsPerPoll; ++generation) {
    std::unique_lock lock(mutex_);
    is_run_pending_ = !posted_callbacks_.empty();
    if (!is_run_pending_) return;
    callbacks.swap(posted_callbacks_);
    lock.unlock();
    for (Callback& callback : callbacks) {
      if (is_stopped_) return;
      std::exchange(callback, nullptr)();
    }
    callbacks.clear();
  }
  asio::post(context_, [this] { RunPostedCallbacks(); });
}

void AsioRuntime::ArmTimer() {
  if (timer_callbacks_.empty() || timer_callbacks_.begin()->first.first >= armed_deadline_) return;
  armed_deadline_ = timer_callbacks_.begin()->first.first;
  timer_.expires_after(std::min(armed_deadline_ - GetTime(), kMaxTimerDelay));
  timer_.async_wait([this](const asio::error_code& error) {
    if (!error) RunExpiredTimers();
  });
}

void AsioRuntime::RunExpiredTimers() {
  const Time now = GetTime();
  // The timers that the callbacks start do not arm `timer_` one by one.
  armed_deadline_ = Time::min();
  while (!is_stopped_ && !timer_callbacks_.empty() &&
         timer_callbacks_.begin()->first.first <= now) {
    timer_callbacks_.extract(timer_callbacks_.begin()).mapped()();
  }
  armed_deadline_ = Time::max();
  ArmTimer();
}

}  // namespace buftree
