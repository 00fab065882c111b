#pragma once

#include <coroutine>
#include <cstdint>
#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/runtime.h"

namespace buftree {

namespace internal {

template <typename T>
struct TaskResult {
  void return_value(T result) { value.emplace(std::move(result)); }
  T TakeValue() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void TakeValue() {}
};

}  // namespace internal

// A coroutine on the event loop. It starts when it is awaited or spawned. Destroying a Task
// destroys its frame and the tasks that it awaits, which is safe once the runtime has stopped.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  using ValueType = T;

  struct promise_type : internal::TaskResult<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  // A task that finishes without suspending returns here instead of resuming its caller. Otherwise
  // a loop over such tasks would overflow the stack in builds without tail calls.
  bool await_suspend(std::coroutine_handle<> caller) {
    handle_.resume();
    handle_.promise().caller = caller;
    return !handle_.done();
  }
  T await_resume() { return handle_.promise().TakeValue(); }

 private:
  friend class TaskScope;
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns tasks that nothing awaits. Declare it after the members that its tasks use.
class TaskScope {
 public:
  explicit TaskScope(Runtime& runtime) : runtime_(runtime) {}

  // Runs `task` up to its first suspension, and keeps it until it finishes.
  void Spawn(Task<> task);

 private:
  Task<> RunAndRelease(Task<> task, uint64_t id);

  Runtime& runtime_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, Task<>> tasks_;
};

// Awaits a callback-style operation. `start` receives a function that it must call exactly once,
// with a T, from a later event loop callback.
template <typename T, typename Start>
auto AwaitCallback(Start start) {
  struct Awaiter : std::suspend_always {
    explicit Awaiter(Start function) : start(std::move(function)) {}
    void await_suspend(std::coroutine_handle<> caller) {
      start([this, caller](T result) {
        value.emplace(std::move(result));
        caller.resume();
      });
    }
    T await_resume() { return std::move(*value); }

    Start start;
    std::optional<T> value;
  };
  return Awaiter(std::move(start));
}

Task<> Sleep(Runtime& runtime, Duration delay);

// Runs `work` through Runtime::RunBlocking and returns its result.
template <typename Work>
Task<std::invoke_result_t<Work>> Offload(Runtime& runtime, Work work) {
  std::optional<std::invoke_result_t<Work>> result;
  co_await AwaitCallback<bool>([&](auto resume) {
    runtime.RunBlocking([&] { result.emplace(work()); }, [resume] { resume(true); });
  });
  co_return std::move(*result);
}

// A condition variable for tasks.
class Notifier {
 public:
  static constexpr Duration kNoTimeout = Duration::max();

  explicit Notifier(Runtime& runtime) : runtime_(runtime) {}

  // Resumes every waiting task from a later event loop callback.
  void NotifyAll();

  // Returns after the next NotifyAll or after `timeout`.
  Task<> Wait(Duration timeout = kNoTimeout);

  // Returns true once `is_ready()` holds, or false after `timeout`. A notification resumes the task
  // only if the predicate holds.
  template <typename Predicate>
  Task<bool> WaitUntil(Predicate is_ready, Duration timeout = kNoTimeout) {
    if (is_ready()) co_return true;
    if (timeout <= Duration::zero()) co_return false;
    co_return co_await WaitForPredicate([&] { return static_cast<bool>(is_ready()); }, timeout);
  }

 private:
  struct Waiter {
    std::coroutine_handle<> handle;  // Null once the task has been resumed.
    std::move_only_function<bool()> is_ready;
    bool has_timed_out = false;
  };

  Task<bool> WaitForPredicate(std::move_only_function<bool()> is_ready, Duration timeout);
  void AddWaiter(std::shared_ptr<Waiter> waiter);

  Runtime& runtime_;
  std::vector<std::shared_ptr<Waiter>> waiters_;
};

// Runs `tasks` concurrently and returns when all have finished.
Task<> AwaitAll(Runtime& runtime, std::vector<Task<>> tasks);

}  // namespace buftree

// ARROW_RETURN_NOT_OK and ARROW_ASSIGN_OR_RAISE for coroutines.
#define BUFTREE_CO_RETURN_NOT_OK(expression)                         \
  do {                                                               \
    if (::arrow::Status co_status = (expression); !co_status.ok()) { \
      co_return co_status;                                           \
    }                                                                \
  } while (false)

#define BUFTREE_CO_ASSIGN_IMPL(result, target, expression) \
  auto result = (expression);                              \
  if (!(result).ok()) co_return (result).status();         \
  target = std::move(result).ValueUnsafe()

#define BUFTREE_CO_ASSIGN(target, expression) \
  BUFTREE_CO_ASSIGN_IMPL(ARROW_ASSIGN_OR_RAISE_NAME(co_result_, __LINE__), target, expression)
