#include "base/task.h"

namespace buftree {
namespace {

Task<> RunAndCountDown(Task<> task, size_t& remaining_count, Notifier& finished) {
  co_await task;
  --remaining_count;
  finished.NotifyAll();
}

}  // namespace

void TaskScope::Spawn(Task<> task) {
  const uint64_t id = next_id_++;
  tasks_.emplace(id, RunAndRelease(std::move(task), id)).first->second.handle_.resume();
}

Task<> TaskScope::RunAndRelease(Task<> task, uint64_t id) {
  co_await task;
  runtime_.Post([this, id] { tasks_.erase(id); });
}

Task<> Sleep(Runtime& runtime, Duration delay) {
  co_await AwaitCallback<bool>(
      [&](auto resume) { runtime.Schedule(delay, [resume] { resume(true); }); });
}

void Notifier::NotifyAll() {
  if (waiters_.empty()) return;
  runtime_.Post([this, waiters = std::exchange(waiters_, {})] mutable {
    // A resumed task may destroy the notifier, but not while another one still has to wait.
    for (std::shared_ptr<Waiter>& waiter : waiters) {
      if (!waiter->handle) continue;
      if (waiter->is_ready()) {
        std::exchange(waiter->handle, nullptr).resume();
      } else {
        if (waiters_.empty()) waiters_.reserve(waiters.size());
        AddWaiter(std::move(waiter));
      }
    }
  });
}

void Notifier::AddWaiter(std::shared_ptr<Waiter> waiter) {
  if (waiters_.size() == waiters_.capacity()) {
    std::erase_if(waiters_, [](const auto& other) { return !other->handle; });
  }
  waiters_.push_back(std::move(waiter));
}

Task<> Notifier::Wait(Duration timeout) {
  co_await WaitForPredicate([] { return true; }, timeout);
}

Task<bool> Notifier::WaitForPredicate(std::move_only_function<bool()> is_ready, Duration timeout) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> caller) const { waiter->handle = caller; }
    Waiter* waiter;
  };
  const auto waiter = std::make_shared<Waiter>(nullptr, std::move(is_ready));
  AddWaiter(waiter);
  Runtime& runtime = runtime_;
  std::optional<TimerId> timer;
  if (timeout != kNoTimeout) {
    timer = runtime.StartTimer(timeout, [waiter] {
      if (!waiter->handle) return;
      waiter->has_timed_out = true;
      std::exchange(waiter->handle, nullptr).resume();
    });
  }
  co_await Awaiter{{}, waiter.get()};
  if (waiter->has_timed_out) co_return waiter->is_ready();
  if (timer) runtime.CancelTimer(*timer);
  co_return true;
}

Task<> AwaitAll(Runtime& runtime, std::vector<Task<>> tasks) {
  size_t remaining_count = tasks.size();
  Notifier finished(runtime);
  TaskScope scope(runtime);
  for (Task<>& task : tasks)
    scope.Spawn(RunAndCountDown(std::move(task), remaining_count, finished));
  co_await finished.WaitUntil([&] { return remaining_count == 0; });
  // The scope's release callbacks are already posted, and must run before it is destroyed.
  co_await AwaitCallback<bool>([&](auto resume) { runtime.Post([resume] { resume(true); }); });
}

}  // namespace buftree
