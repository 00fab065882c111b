#include "sim_runtime/simulator.h"

#include <algorithm>

#include "io/deadline.h"
#include "sim_runtime/simulated_file_system.h"
#include "sim_runtime/simulated_machine.h"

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
  if (is_alive_) ScheduleStored(delay, StoreCallback(std::move(callback)));
}

uint32_t SimulatedRuntime::StoreCallback(Callback callback) {
  if (free_callback_indexes_.empty()) {
    free_callback_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const uint32_t callback_index = free_callback_indexes_.back();
  free_callback_indexes_.pop_back();
  callbacks_[callback_index] = std::move(callback);
  return callback_index;
}

void SimulatedRuntime::ScheduleStored(Duration delay, uint32_t callback_index,
                                      bool is_blocking_work) {
  simulator_.events_.push({ComputeDeadline(simulator_.time_, delay), simulator_.next_sequence_++,
                           index_, callback_index, is_blocking_work});
}

template <typename Continuation>
void SimulatedRuntime::UseCpu(double nanoseconds, Continuation resume) {
  options_.cpu.machine->RunJob(nanoseconds, [&simulator = simulator_, index = index_, resume] {
    if (SimulatedRuntime* runtime = simulator.runtimes_[index]) resume(*runtime);
  });
}

void SimulatedRuntime::RunBlocking(Callback work, Callback completion) {
  const Duration delay = GenerateBlockingDelay();
  if (!is_alive_) return;
  auto run_work = [this, work = std::move(work), completion = std::move(completion)]() mutable {
    const uint64_t previous_call_count = CountDiskCalls();
    work();
    const bool has_used_disk = CountDiskCalls() != previous_call_count;
    if (options_.cpu.machine == nullptr || !is_alive_) {
      FinishBlockingWork(has_used_disk, std::move(completion));
      return;
    }
    const uint32_t finish_index =
        StoreCallback([this, has_used_disk, completion = std::move(completion)]() mutable {
          FinishBlockingWork(has_used_disk, std::move(completion));
        });
    UseCpu(options_.cpu.take_cost(), [finish_index](SimulatedRuntime& runtime) {
      runtime.ScheduleStored({}, finish_index, /*is_blocking_work=*/true);
    });
  };
  ScheduleStored(delay, StoreCallback(std::move(run_work)), /*is_blocking_work=*/true);
}

void SimulatedRuntime::FinishBlockingWork(bool has_used_disk, Callback completion) {
  if (has_used_disk) {
    CompleteAfterHang(std::move(completion));
  } else {
    Schedule(GenerateBlockingDelay(), std::move(completion));
  }
}

uint64_t SimulatedRuntime::CountDiskCalls() const {
  return options_.disk == nullptr ? 0 : options_.disk->GetBlockingCallCount();
}

void SimulatedRuntime::CompleteAfterHang(Callback completion) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(50);
  if (!options_.disk->IsHung()) {
    Schedule(GenerateBlockingDelay(), std::move(completion));
    return;
  }
  Schedule(kPollInterval, [this, completion = std::move(completion)]() mutable {
    CompleteAfterHang(std::move(completion));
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
  // Restarts an event loop that was paused with ready callbacks.
  if (!ready_callback_indexes_.empty()) Post([] {});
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
  if (options_.cpu.machine == nullptr || event.is_blocking_work) {
    RunStored(event.callback_index);
    return;
  }
  ready_callback_indexes_.push_back(event.callback_index);
  if (!is_event_loop_busy_) RunEventLoop();
}

void SimulatedRuntime::RunStored(uint32_t callback_index) {
  Callback callback = std::exchange(callbacks_[callback_index], nullptr);
  free_callback_indexes_.push_back(callback_index);
  callback();
}

void SimulatedRuntime::RunEventLoop() {
  // Shorter jobs would only add events.
  constexpr double kMinJobNanoseconds = 100'000;
  is_event_loop_busy_ = false;
  while (is_alive_ && !is_paused_ && !ready_callback_indexes_.empty()) {
    const uint32_t callback_index = ready_callback_indexes_.front();
    ready_callback_indexes_.pop_front();
    RunStored(callback_index);
    unpaid_nanoseconds_ += options_.cpu.take_cost();
    if (unpaid_nanoseconds_ < kMinJobNanoseconds) continue;
    is_event_loop_busy_ = true;
    UseCpu(std::exchange(unpaid_nanoseconds_, 0),
           [](SimulatedRuntime& runtime) { runtime.RunEventLoop(); });
    return;
  }
}

Duration SimulatedRuntime::GenerateBlockingDelay() {
  SeededRandom& random = simulator_.GetRandom();
  const bool is_slow =
      options_.slow_work_probability > 0 && random.GenerateBool(options_.slow_work_probability);
  return random.GenerateDuration({}, options_.max_blocking_delay * (is_slow ? 100 : 1));
}

}  // namespace buftree
