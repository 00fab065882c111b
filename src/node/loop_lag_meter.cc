#include "node/loop_lag_meter.h"

#include <algorithm>
#include <chrono>

namespace buftree {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(50);

}  // namespace

LoopLagMeter::LoopLagMeter(Runtime& runtime, const ControlState& state, Notifier& state_changed)
    : scope_(runtime) {
  scope_.Spawn(Run(runtime, state, state_changed));
}

Task<> LoopLagMeter::Run(Runtime& runtime, const ControlState& state, Notifier& state_changed) {
  co_await state_changed.WaitUntil([&] { return state.cluster.group_size() != 0; });
  while (true) {
    const Time due_time = runtime.GetTime() + kSampleInterval;
    co_await Sleep(runtime, kSampleInterval);
    total_lag_ += std::max(runtime.GetTime() - due_time, Duration::zero());
    ++sample_count_;
  }
}

}  // namespace buftree
