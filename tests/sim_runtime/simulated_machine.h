#pragma once

#include <cstdint>
#include <map>

#include "base/runtime.h"

namespace buftree {

class Simulator;

// Cores that all runnable threads share equally. It must outlive the simulator's last event.
class SimulatedMachine {
 public:
  SimulatedMachine(Simulator& simulator, double core_count, double speed)
      : simulator_(simulator), core_count_(core_count), speed_(speed) {}

  // Runs one thread for `cpu_nanoseconds` at speed 1, and then `completion`, outside every process.
  void RunJob(double cpu_nanoseconds, Callback completion);

  void SetSpeed(double speed);
  double speed() const { return speed_; }
  // A stopped machine gives its threads no CPU time.
  void SetStopped(bool is_stopped);

  // Returns the time for which the cores have been busy, averaged over the cores.
  Duration GetBusyTime();

 private:
  // Returns the CPU nanoseconds that each job receives per microsecond. REQUIRES: there is a job.
  double GetServiceRate() const;
  void AdvanceService();
  void ScheduleCompletion();
  void CompleteJobs();

  Simulator& simulator_;
  const double core_count_;
  double speed_;
  bool is_stopped_ = false;
  // The CPU time that a job would have received by `service_time_` if it had always been runnable.
  double service_nanoseconds_ = 0;
  Time service_time_{0};
  double busy_microseconds_ = 0;
  // Identifies the only scheduled completion that is still valid.
  uint64_t timer_generation_ = 0;
  // By the value of `service_nanoseconds_` at which they end.
  std::multimap<double, Callback> jobs_;
};

}  // namespace buftree
