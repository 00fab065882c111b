#include "sim_runtime/simulator.h"

#include <algorithm>

#include "io/deadline.h"

namespace buftree {

Simulator::Simulator(uint64_t seed)
    : random_(seed), harness_runtime_(std::make_unique<SimulatedRuntime>(*this)) {}

Simulator::~Simulator() { harness_runtime_->Kill(); }

void Simulator::Schedule(Duration delay, Callback callback) {
  harness_runtime_->Schedule(delay, std::move(callback));
}

void Simulator::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool Simulator::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  const Time deadline = ComputeDeadline(time_, timeout);
  while (!is_done()) {
    if (!RunNextEvent(deadline)) return is_done();
  }
  return true;
}

bool Simulator::RunNextEvent(Time deadline) {
  if (events_.empty() || events_.top().time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  // The events of a resumed process keep their original times, which preserves their order.
  time_ = std::max(time_, event.time);
  if (SimulatedRuntime* runtime = runtimes_[event.runtime_index]) {
    ++event_count_;
    AddToTrace(time_.count());
    AddToTrace((event.sequence << 20) ^ event.runtime_index);
    runtime->RunEvent(event);
  }
  return true;
}

SimulatedRuntime::SimulatedRuntime(Simulator& simulator, SimulatedRuntimeOptions options)
    : simulator_(simulator),
      options_(std::move(options)),
      index_(simulator.runtimes_.size()),
      clock_offset_(simulator.GetRandom().GenerateDuration({}, std::chrono::hours(24))) {
  simulator_.runtimes_.push_back(this);
}

void SimulatedRuntime::Schedule(Duration delay, Callback callback) {
  if (!is_alive_) return;
  if (free_callback_indexes_.empty()) {
    free_callback_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const uint32_t callback_index = free_callback_indexes_.back();
  free_callback_indexes_.pop_back();
  callbacks_[callback_index] = std::move(callback);
  simulator_.events_.push({ComputeDeadline(simulator_.time_, delay), simulator_.next_sequence_++,
                           index_, callback_index});
}

void SimulatedRuntime::RunBlocking(Callback work, Callback completion) {
  Schedule(GenerateBlockingDelay(),
           [this, work = std::move(work), completion = std::move(completion)]() mutable {
             work();
             Schedule(GenerateBlockingDelay(), std::move(completion));
           });
}

void SimulatedRuntime::Crash(const Status& reason) {
  if (!is_alive_) return;
  if (!options_.on_crash) reason.Abort("unexpected crash of a simulated process");
  Kill();
  simulator_.Schedule({}, [on_crash = options_.on_crash, reason] { on_crash(reason); });
}

void SimulatedRuntime::Resume() {
  is_paused_ = false;
  for (const auto& event : std::exchange(deferred_events_, {})) simulator_.events_.push(event);
}

void SimulatedRuntime::Kill() {
  is_alive_ = false;
  simulator_.runtimes_[index_] = nullptr;
  std::vector<Callback>().swap(callbacks_);
}

void SimulatedRuntime::RunEvent(const Simulator::Event& event) {
  if (is_paused_) {
    deferred_events_.push_back(event);
    return;
  }
  Callback callback = std::exchange(callbacks_[event.callback_index], nullptr);
  free_callback_indexes_.push_back(event.callback_index);
  callback();
}

Duration SimulatedRuntime::GenerateBlockingDelay() {
  return simulator_.GetRandom().GenerateDuration({}, options_.max_blocking_delay);
}

}  // namespace buftree
