#pragma once

#include <ucontext.h>

#include <memory>
#include <vector>

#include "base/runtime.h"
#include "sim_runtime/simulator.h"

namespace buftree::tree_model {

// A runtime in virtual time whose blocking work runs on fibers, so that it can wait for a disk in
// the middle of a step. Single-threaded and deterministic.
class FiberRuntime final : public Runtime {
 public:
  explicit FiberRuntime(Simulator& simulator) : simulator_(simulator) {}

  Time GetTime() const override { return simulator_.GetTime(); }
  uint64_t GenerateRandom() override { return simulator_.GetRandom().Generate(); }
  void Post(Callback callback) override { Schedule({}, std::move(callback)); }
  void Schedule(Duration delay, Callback callback) override {
    simulator_.Schedule(delay, std::move(callback));
  }
  void RunBlocking(Callback work, Callback completion) override;
  void Crash(const Status& reason) override { reason.Abort("the modelled node has crashed"); }

  // Passes `start` a callback, and suspends the calling fiber until an event calls that. Returns at
  // once outside a fiber, and after Stop.
  void SuspendFiber(const std::function<void(Callback)>& start);

  // Runs all started work to its end, without its completions. The simulator must not run again.
  void Stop();

 private:
  struct Fiber {
    ucontext_t context{};
    std::vector<char> stack;
    Callback work;  // Null while the fiber is free.
    Callback completion;
  };

  static void RunFiber();
  void ResumeFiber(Fiber& fiber);

  Simulator& simulator_;
  std::vector<std::unique_ptr<Fiber>> fibers_;
  Fiber* running_fiber_ = nullptr;
  ucontext_t loop_context_{};
  bool is_stopped_ = false;
};

}  // namespace buftree::tree_model
