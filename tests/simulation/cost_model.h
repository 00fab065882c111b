#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_set>
#include <vector>

#include "base/work_counters.h"
#include "io/file_system.h"
#include "net/transport.h"
#include "sim_runtime/simulated_machine.h"
#include "sim_runtime/simulator.h"

namespace buftree {

struct CostModelOptions {
  // Data is this many times smaller than in the modelled cluster, and each byte costs this many
  // times as much. See base/data_scale.h.
  size_t data_scale = 32;
  // Each host is a machine with this many cores. The coordinators have one machine with a core
  // each.
  double cores_per_host = 1;
  // If positive, all processes share one machine with this many cores instead.
  double shared_core_count = 0;
  // Whether the coordinators keep their own machine even then.
  bool isolates_coordinators = false;
  // The mean speed of the hosts' cores. At 1, the costs in cost_model.cc apply as they are.
  double speed = 1;
  // The speed of the fastest host over that of the slowest.
  double speed_spread = 1;
  // This many hosts, from the second one on, have `slow_host_speed` times their speed. They are
  // also stopped for half of the time, in random intervals of up to `max_steal_duration`.
  uint32_t slow_host_count = 0;
  // The distance between the indexes of two successive slow hosts.
  uint32_t slow_host_stride = 1;
  // If positive, each of them is slow only for 0.5 to 1.5 times this long, and then a random one.
  Duration slow_duration{};
  double slow_host_speed = 1;
  Duration max_steal_duration{};
  // The intervals depend on nothing else, so that two builds can be compared.
  uint64_t steal_seed = 1;
  // Of each node's disk, each way. 0 is no cap.
  uint64_t disk_bytes_per_second = 0;
};

// What one process has done. Bytes of data are as simulated, not as modelled.
struct ProcessUsage {
  WorkCounts work{};
  double cpu_nanoseconds = 0;
  // Frames that a process sends to itself count nowhere.
  uint64_t sent_frame_count = 0;
  std::map<std::string, uint64_t> call_counts_by_method;
  std::set<std::string> called_addresses;

  uint64_t GetCount(Work kind) const { return work.at(std::to_underlying(kind)); }
};

// Makes simulated processes take CPU time for their frames and their counted work. No cost is
// measured at run time, so a seed still replays exactly. One instance per thread at a time.
class CostModel {
 public:
  // The machines are so fast that costs hardly count until StartCharging.
  CostModel(Simulator& simulator, const CostModelOptions& options, uint32_t host_count);
  CostModel(const CostModel&) = delete;
  CostModel& operator=(const CostModel&) = delete;
  ~CostModel();

  void StartCharging();
  // Exempts the process from all costs, and from its usage, until the next call. Empty: none.
  void SetExemptProcess(const std::string& process);

  // `process` names an account, which all threads, transports and lives of one process share.
  // `host` is absent for a coordinator.
  SimulatedCpu GetCpu(const std::string& process, std::optional<uint32_t> host);
  std::unique_ptr<Transport> MeterTransport(const std::string& process,
                                            std::unique_ptr<Transport> transport);
  // Returns a view of `runtime` whose blocking work completes only when the capped `disk` has
  // served its reads and writes. It is valid until the next call for `process`.
  Runtime& CapDisk(const std::string& process, Runtime& runtime, const FileSystem& disk);

  // Returns the CPU time that the process has taken at the speed of its machine.
  uint64_t GetCpuMicroseconds(const std::string& process) const;
  // Returns the usage since the previous call, by process.
  std::map<std::string, ProcessUsage> TakeUsage();
  // Returns the busy time so far of each machine that runs nodes.
  std::vector<Duration> GetBusyTimes();

 private:
  class CappedDiskRuntime;
  class MeteredTransport;

  // Slows the host at `index`, or the next one that is not slow.
  void SlowHost(size_t index, SeededRandom random);
  // Alternates between stopping and resuming `machine`.
  void StealCpuTime(SimulatedMachine& machine, SeededRandom random, bool is_stopped, Time end_time);
  double TakeCost(ProcessUsage& usage);
  void ChargeFrame(const Frame& frame, uint64_t call_id);
  void RecordControlCall(uint64_t call_id);

  Simulator& simulator_;
  const CostModelOptions options_;
  std::deque<SimulatedMachine> host_machines_;
  std::set<size_t> slow_host_indexes_;
  SimulatedMachine coordinator_machine_;
  std::map<std::string, ProcessUsage> usage_by_process_;
  std::map<std::string, double> cpu_nanoseconds_by_process_;
  std::map<std::string, std::unique_ptr<Runtime>> capped_runtimes_by_process_;
  bool is_charging_ = false;
  const ProcessUsage* exempt_usage_ = nullptr;
  // Of the running callback.
  double frame_nanoseconds_ = 0;
  // The recent calls whose payloads are not data, and the ones before them.
  std::unordered_set<uint64_t> control_call_ids_;
  std::unordered_set<uint64_t> older_control_call_ids_;
};

}  // namespace buftree
