#include "base/task.h"

namespace buftree {
namespace {

Task<> RunAndCountDown(Task<> task, size_t& remaining_count, Notifier& finished) {
  co_await task;
  --remaining_count;
  finished.NotifyAll();
}

void ResumeOnce(std::coroutine_handle<>& handle) {
  if (handle) std::exchange(handle, nullptr).resume();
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
  runtime_.Post([waiters = std::exchange(waiters_, {})] {
    for (const Waiter& waiter : waiters) ResumeOnce(*waiter);
  });
}

Task<> Notifier::Wait(Duration timeout) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> caller) const { *handle = caller; }
    std::coroutine_handle<>* handle;
  };
  if (waiters_.size() == waiters_.capacity()) {
    std::erase_if(waiters_, [](const Waiter& waiter) { return !*waiter; });
  }
  const Waiter waiter = waiters_.emplace_back(std::make_shared<std::coroutine_handle<>>());
  if (timeout != kNoTimeout) runtime_.Schedule(timeout, [waiter] { ResumeOnce(*waiter); });
  co_await Awaiter{{}, waiter.get()};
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
