#include "sim_runtime/simulated_machine.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "sim_runtime/simulator.h"

namespace buftree {

void SimulatedMachine::RunJob(double cpu_nanoseconds, Callback completion) {
  AdvanceService();
  jobs_.emplace(service_nanoseconds_ + cpu_nanoseconds, std::move(completion));
  ScheduleCompletion();
}

void SimulatedMachine::SetSpeed(double speed) {
  AdvanceService();
  speed_ = speed;
  ScheduleCompletion();
}

void SimulatedMachine::SetStopped(bool is_stopped) {
  AdvanceService();
  is_stopped_ = is_stopped;
  ++timer_generation_;
  ScheduleCompletion();
}

Duration SimulatedMachine::GetBusyTime() {
  AdvanceService();
  return Duration(std::llround(busy_microseconds_));
}

double SimulatedMachine::GetServiceRate() const {
  if (is_stopped_) return 0;
  return 1000 * speed_ * std::min(1.0, core_count_ / static_cast<double>(jobs_.size()));
}

void SimulatedMachine::AdvanceService() {
  const Time now = simulator_.GetTime();
  const auto elapsed = static_cast<double>((now - std::exchange(service_time_, now)).count());
  if (jobs_.empty()) return;
  service_nanoseconds_ += elapsed * GetServiceRate();
  busy_microseconds_ += elapsed * std::min(1.0, static_cast<double>(jobs_.size()) / core_count_);
}

void SimulatedMachine::ScheduleCompletion() {
  if (jobs_.empty() || is_stopped_) return;
  const double remaining_nanoseconds = std::max(jobs_.begin()->first - service_nanoseconds_, 0.0);
  const Duration delay(static_cast<int64_t>(remaining_nanoseconds / GetServiceRate()) + 1);
  simulator_.Schedule(delay, [this, generation = ++timer_generation_] {
    if (generation == timer_generation_) CompleteJobs();
  });
}

void SimulatedMachine::CompleteJobs() {
  AdvanceService();
  while (!jobs_.empty() && jobs_.begin()->first <= service_nanoseconds_) {
    jobs_.extract(jobs_.begin()).mapped()();
  }
  ScheduleCompletion();
}

}  // namespace buftree
