#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <queue>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/runtime.h"
#include "base/task.h"
#include "sim_runtime/random.h"

namespace buftree {

class SimulatedFileSystem;
class SimulatedMachine;
class SimulatedRuntime;

// Virtual time and one event queue for any number of simulated processes. Single-threaded: the
// same seed and the same calls give the same events. It must outlive its runtimes.
class Simulator {
 public:
  explicit Simulator(uint64_t seed);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  Time GetTime() const { return time_; }
  SeededRandom& GetRandom() { return random_; }

  // Runs `callback` after `delay`, outside every process. It may create and destroy processes.
  void Schedule(Duration delay, Callback callback);

  // Runs the events of the next `duration`, and advances the time by exactly that much.
  void RunFor(Duration duration);

  // Runs events until `is_done()` holds. Returns false if `timeout` passes first.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout = std::chrono::hours(1));

  // Spawns `task` in `scope`, runs events until it finishes, and returns its result.
  // REQUIRES: it finishes within `timeout`.
  template <typename T>
  T RunTask(TaskScope& scope, Task<T> task, Duration timeout = std::chrono::hours(1));

  // A hash of the time, process and order of all events so far, and of all traced values.
  uint64_t GetTraceHash() const { return trace_hash_; }
  void AddToTrace(uint64_t value) { trace_hash_ = SeededRandom(trace_hash_ ^ value).Generate(); }
  uint64_t GetEventCount() const { return event_count_; }

 private:
  friend class SimulatedRuntime;

  struct Event {
    Time time;
    uint64_t sequence;
    uint32_t runtime_index;
    uint32_t callback_index;
    // Blocking work has a thread of its own, and does not wait for the event loop.
    bool is_blocking_work = false;

    bool operator>(const Event& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  // Returns false, with the time set to `deadline`, if no event is due by then.
  bool RunNextEvent(Time deadline);

  SeededRandom random_;
  Time time_{0};
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  // Null once the runtime is killed.
  std::vector<SimulatedRuntime*> runtimes_;
  std::unique_ptr<SimulatedRuntime> harness_runtime_;
};

// What makes a process take CPU time. A callback's effects are immediate, and then its thread is
// busy: the event loop runs no further callback, and blocking work does not complete.
struct SimulatedCpu {
  SimulatedMachine* machine = nullptr;
  // Returns the CPU nanoseconds of the callback or blocking work that has just run.
  std::function<double()> take_cost;
};

struct SimulatedRuntimeOptions {
  // RunBlocking waits up to this long before the work, and again before the completion.
  Duration max_blocking_delay = std::chrono::milliseconds(2);
  // With this probability, either wait is up to 100 times as long, so that later work overtakes it.
  double slow_work_probability = 0;
  // Runs outside the process after Runtime::Crash has killed it. If unset, a crash aborts the test.
  std::function<void(const Status& reason)> on_crash;
  // Blocking work that uses this disk while it is hung completes only after the hang.
  const SimulatedFileSystem* disk = nullptr;
  // Without a machine, callbacks and blocking work take no time.
  SimulatedCpu cpu;
};

// One life of one process. To restart a process, call Kill, destroy the objects that use the
// runtime, and create a new runtime.
class SimulatedRuntime final : public Runtime {
 public:
  explicit SimulatedRuntime(Simulator& simulator, SimulatedRuntimeOptions options = {});
  SimulatedRuntime(const SimulatedRuntime&) = delete;
  SimulatedRuntime& operator=(const SimulatedRuntime&) = delete;
  ~SimulatedRuntime() override { Kill(); }

  Time GetTime() const override { return simulator_.GetTime() + clock_offset_; }
  uint64_t GenerateRandom() override { return simulator_.GetRandom().Generate(); }
  void Post(Callback callback) override { Schedule(Duration::zero(), std::move(callback)); }
  void Schedule(Duration delay, Callback callback) override;
  void RunBlocking(Callback work, Callback completion) override;
  void Crash(const Status& reason) override;

  // Holds back all callbacks and blocking work until Resume. The clock keeps running.
  void Pause() { is_paused_ = true; }
  void Resume();

  // Destroys all pending callbacks. No further one runs.
  void Kill();

  bool IsAlive() const { return is_alive_; }
  bool IsPaused() const { return is_paused_; }

 private:
  friend class Simulator;

  uint32_t StoreCallback(Callback callback);
  void ScheduleStored(Duration delay, uint32_t callback_index, bool is_blocking_work = false);
  void RunEvent(const Simulator::Event& event);
  void RunStored(uint32_t callback_index);
  // Runs ready callbacks until they have taken enough CPU time for one job of the machine.
  void RunEventLoop();
  // Calls `resume` with this runtime, unless it is killed first.
  template <typename Continuation>
  void UseCpu(double nanoseconds, Continuation resume);
  void FinishBlockingWork(bool has_used_disk, Callback completion);
  Duration GenerateBlockingDelay();
  uint64_t CountDiskCalls() const;
  void CompleteAfterHang(Callback completion);

  Simulator& simulator_;
  const SimulatedRuntimeOptions options_;
  const uint32_t index_;
  // Every process has its own time origin, as on separate machines.
  const Duration clock_offset_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  std::vector<Callback> callbacks_;
  std::vector<uint32_t> free_callback_indexes_;
  std::vector<Simulator::Event> deferred_events_;
  // Used only with a machine.
  std::deque<uint32_t> ready_callback_indexes_;
  double unpaid_nanoseconds_ = 0;
  bool is_event_loop_busy_ = false;
};

template <typename T>
T Simulator::RunTask(TaskScope& scope, Task<T> task, Duration timeout) {
  using Output = std::optional<std::conditional_t<std::is_void_v<T>, bool, T>>;
  Output result;
  scope.Spawn([](Task<T> inner, Output* output) -> Task<> {
    if constexpr (std::is_void_v<T>) {
      co_await inner;
      output->emplace(true);
    } else {
      output->emplace(co_await inner);
    }
  }(std::move(task), &result));
  const bool finished_before_timeout = RunUntil([&] { return result.has_value(); }, timeout);
  BUFTREE_CHECK(finished_before_timeout && result.has_value());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace buftree
