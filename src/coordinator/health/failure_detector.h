#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "control/calls.pb.h"
#include "control/control_state.h"

namespace buftree {

// Tells processes that are silent from those whose reports are only late. It does no I/O, and time
// is an input.
//
// Silence is not counted while the coordinator itself lags, or while no aggregator could have
// forwarded a node's report. While many hosts are late at once, the cause is more likely overload
// than failure. One host then fails at a time, after three timeouts, or after ten if late reports
// keep arriving. A starved node also has ten: no round waits for it, and its failure would repeat
// the queries of all open batches.
class FailureDetector {
 public:
  // In ascending order.
  struct Failures {
    std::vector<NodeId> nodes;
    std::vector<uint32_t> gateways;
  };

  FailureDetector(const ControlState& state, Duration node_timeout)
      : state_(state), node_timeout_(node_timeout) {}

  // Forgets all silence: what precedes a takeover says nothing about the other processes.
  void StartTerm(Time now);
  // REQUIRES: the report is from the current incarnation of the process.
  void RecordReport(wire::Role role, uint32_t id);
  // Call several times per node timeout. Omits the processes that are already down.
  Failures DetectFailures(Time now);

  // Returns the silence that counts toward the node's timeout; 0 while many hosts are late.
  Duration GetTimeSinceReport(NodeId node) const;
  // Returns the node timeout that applied in the last DetectFailures.
  Duration GetNodeTimeout() const;

 private:
  struct Process {
    uint64_t incarnation = 0;
    // Since the last report, while the coordinator ran.
    Duration silence_duration{};
    // The part of that in which an aggregator was on time.
    Duration observed_silence_duration{};
  };

  // Adds `step` to the silence of a process, which starts anew with each incarnation.
  static Process& AddSilence(std::map<uint32_t, Process>& processes, uint32_t id,
                             uint64_t incarnation, Duration step);
  bool IsLate(const Process& process) const;
  void UpdateLateHosts(Duration step);
  std::vector<NodeId> FindSilentNodes(Duration step);

  const ControlState& state_;
  const Duration node_timeout_;
  Time last_detection_time_{};
  std::map<uint32_t, Process> nodes_;
  std::map<uint32_t, Process> gateways_;
  // For how much longer each host counts as late.
  std::map<std::string, Duration> late_hosts_;
  bool are_many_hosts_late_ = false;
  // Since a node that was late has reported.
  Duration time_since_late_report_ = Duration::max() / 2;
};

}  // namespace buftree
