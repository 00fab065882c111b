#include "tree_model/fiber_runtime.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace buftree::tree_model {
namespace {

constexpr size_t kStackBytes = 512 * kKiB;

// makecontext cannot pass a pointer to the fiber's function.
thread_local FiberRuntime* starting_runtime = nullptr;

}  // namespace

void FiberRuntime::RunBlocking(Callback work, Callback completion) {
  auto free_fiber = std::ranges::find_if(fibers_, [](const auto& fiber) { return !fiber->work; });
  if (free_fiber == fibers_.end()) {
    free_fiber = fibers_.insert(free_fiber, std::make_unique<Fiber>());
    Fiber& fiber = **free_fiber;
    fiber.stack.resize(kStackBytes);
    getcontext(&fiber.context);
    fiber.context.uc_stack = {.ss_sp = fiber.stack.data(), .ss_size = kStackBytes};
    makecontext(&fiber.context, RunFiber, 0);
  }
  Fiber& fiber = **free_fiber;
  fiber.work = std::move(work);
  fiber.completion = std::move(completion);
  Post([this, &fiber] { ResumeFiber(fiber); });
}

void FiberRuntime::RunFiber() {
  FiberRuntime& runtime = *starting_runtime;
  Fiber& fiber = *runtime.running_fiber_;
  while (true) {
    fiber.work();
    fiber.work = nullptr;
    runtime.Post(std::move(fiber.completion));
    swapcontext(&fiber.context, &runtime.loop_context_);
  }
}

void FiberRuntime::ResumeFiber(Fiber& fiber) {
  starting_runtime = this;
  running_fiber_ = &fiber;
  swapcontext(&loop_context_, &fiber.context);
  running_fiber_ = nullptr;
}

void FiberRuntime::SuspendFiber(const std::function<void(Callback)>& start) {
  if (running_fiber_ == nullptr || is_stopped_) return;
  Fiber& fiber = *running_fiber_;
  start([this, &fiber] { ResumeFiber(fiber); });
  swapcontext(&fiber.context, &loop_context_);
}

void FiberRuntime::Stop() {
  is_stopped_ = true;
  for (const auto& fiber : fibers_) {
    if (fiber->work) ResumeFiber(*fiber);
  }
}

}  // namespace buftree::tree_model
