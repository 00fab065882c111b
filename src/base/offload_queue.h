#pragma once

#include <cstddef>
#include <deque>
#include <type_traits>
#include <utility>

#include "base/runtime.h"
#include "base/task.h"

namespace buftree {

// Offload for callers whose number has no small bound. Each running job has its own thread, with a
// stack and an allocator cache that the process keeps.
class OffloadQueue {
 public:
  OffloadQueue(Runtime& runtime, size_t max_running_count)
      : runtime_(runtime), free_count_(max_running_count) {}

  // Jobs start in the order of the calls.
  template <typename Work>
  Task<std::invoke_result_t<Work>> RunJob(Work work) {
    if (free_count_ > 0) {
      --free_count_;
    } else {
      co_await AwaitCallback<bool>(
          [this](auto resume) { waiters_.emplace_back([resume] { resume(true); }); });
    }
    auto result = co_await Offload(runtime_, std::move(work));
    if (waiters_.empty()) {
      ++free_count_;
    } else {
      runtime_.Post(std::move(waiters_.front()));
      waiters_.pop_front();
    }
    co_return result;
  }

 private:
  Runtime& runtime_;
  size_t free_count_;
  std::deque<Callback> waiters_;
};

}  // namespace buftree
