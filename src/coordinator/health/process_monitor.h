#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/runtime.h"
#include "control/calls.pb.h"
#include "control/control_state.h"
#include "coordinator/admission/admission.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/health/failure_detector.h"
#include "coordinator/health/restart_loop_detector.h"
#include "coordinator/health/slow_cpu_detector.h"
#include "coordinator/health/slow_disk_detector.h"
#include "coordinator/health/starvation_detector.h"

namespace buftree {

// What a node that still reports or registers has not done for several node timeouts.
enum class NodeStall : uint8_t {
  kNone,
  kRounds,       // It has applied no part of its next round.
  kCheckpoints,  // Its disk is full, and it has made none of its applied rounds durable.
  kRestarts,     // It has not recovered from any of its restarts; see RestartLoopDetector.
};

// What the active coordinator knows from reports, and the decisions that follow: the barrier, the
// durable and answered rounds, and failure detection. It does no I/O, and time is an input.
class ProcessMonitor {
 public:
  ProcessMonitor(const ControlState& state, const CoordinatorOptions& options)
      : state_(state), options_(options), failure_detector_(state, options.node_timeout) {}

  // Restarts all timeouts.
  void StartTerm(Time now);

  void RecordReport(wire::ProcessReport report, Time now);

  // Returns the latest report of the process's current incarnation, or null.
  const wire::ProcessReport* FindReport(wire::Role role, uint32_t id) const;
  // Returns whether the process has reported within node_timeout.
  bool IsReporting(wire::Role role, uint32_t id, Time now) const;
  // The same within a few heartbeats, however long node_timeout is.
  bool HasJustReported(NodeId node, Time now) const;

  void RecordInboundProbe(NodeId node, uint64_t incarnation, bool is_answered, Time now);
  // Returns whether `node` stays joining until it answers a probe.
  bool NeedsInboundProbe(NodeId node) const;
  // Returns whether `node` has reported since its probes began to fail.
  bool HasClosedPort(NodeId node) const;

  NodeStall GetStall(NodeId node) const;
  // Returns whether a stall of `node` has lasted for the repair delay.
  // Its replicas are then moved, like those of a node that is down.
  bool NeedsReplacement(NodeId node) const;
  const RestartLoopDetector& restarts() const { return restarts_; }

  // Returns the round through which `node` has answered its queries and delivered the results.
  uint64_t GetDeliveredRound(NodeId node) const;
  // The same for each stream.
  wire::DeliveredRounds GetDeliveredRounds(NodeId node) const;

  // Omits the fields that change too often to warrant an entry: the time and the insert limit.
  wire::RecordProgress ComputeProgress() const;

  // Returns the round from which the backlog counts. With the routing level that is the one which
  // most nodes have applied, so that the delays of different groups overlap instead of adding up.
  uint64_t FindLeadingRound(uint64_t closed_round) const;
  // Returns whether the window and every node's lag admit another round.
  bool CanPlanRound(uint64_t closed_round, Time now) const;

  // Returns the commands for processes that fell silent, stalled, lost their disk or caught up.
  std::vector<wire::Command> DetectStateChanges(Time now);

  // Returns the byte limit of one round.
  uint64_t GetRoundBytes() const;
  AdmissionLimits GetAdmissionLimits() const;

  wire::DiskFault GetDiskFault(NodeId node) const;
  // Returns the speed of the node's disk as a fraction of the median if it is slow, and else 1.
  double GetDiskCapacity(NodeId node) const { return slow_disks_.GetCapacity(node); }
  // The same for its CPU, if that limits the cluster.
  double GetCpuCapacity(NodeId node) const;
  // Returns whether `node` should get no queries that another replica can answer.
  bool ShedsQueries(NodeId node) const;
  SlowDiskDetector& slow_disks() { return slow_disks_; }

 private:
  struct Process {
    wire::ProcessReport report;
    Time report_time{};
    // When the node last advanced, or was not behind the closed round.
    Time progress_time{};
    // The same for the planned round, which all nodes may be waiting for.
    Time apply_time{};
    // When its durable round last advanced, was its applied round, or its disk was not full.
    Time checkpoint_time{};
    // Lag that is tolerated above the limit while the node catches up.
    uint64_t lag_allowance_bytes = 0;
    // A joining node is up once it has applied this round.
    uint64_t target_round = 0;
  };

  struct InboundProbe {
    uint64_t incarnation = 0;
    // Of the first failure since the last answer.
    std::optional<Time> failure_time;
  };

  // Returns null unless the current incarnation of `node` has been probed.
  const InboundProbe* FindInboundProbe(NodeId node) const;
  const Process* FindProcess(wire::Role role, uint32_t id) const;
  uint64_t GetIncarnation(wire::Role role, uint32_t id) const;
  uint64_t GetAppliedRound(NodeId node) const;
  uint64_t GetLagBytes(uint64_t applied_round) const;
  uint64_t GetLagLimit() const;
  uint64_t ComputeClosedRound() const;
  // Such a node is kept joining, and the log is then truncated without its checkpoints.
  bool IsFullWithoutReplicas(const wire::ProcessReport& report) const;
  // The same, and the log is also truncated beyond its applied round. The node then resets itself.
  bool IsStalledWithoutReplicas(NodeId node) const;
  // The same for a node in a restart loop, whatever it reports.
  bool IsLoopingWithoutReplicas(NodeId node) const;
  uint64_t ComputeDurableRound() const;
  // Returns whether the stall timeout, and `min_duration`, had passed since `time` at the last call
  // of DetectStateChanges.
  bool IsStalledSince(Time time, Duration min_duration = {}) const;
  // Restarts the stall timeouts of the work that `process` does not have to do.
  void RestartIdleTimeouts(Process& process, Time now) const;
  // For a node that has not been silent for the node timeout.
  wire::NodeState ChooseNodeState(NodeId node, uint64_t lag_limit, Time now);
  // Returns the round that a node must have applied not to limit the cluster.
  uint64_t FindDueRound() const;
  void SummarizeReports(Time now);
  void SelectExcludedNodes(const std::vector<const wire::ProcessReport*>& reports);
  bool IsDelayingResults(const wire::ProcessReport& report, uint64_t healthy_answered_round) const;
  // Returns whether the other replicas would probably answer sooner than the silent `node`.
  bool IsPausedTooLong(NodeId node) const;
  // A starved node's longer timeout only saves the repetition of queries. Returns whether it has
  // missed the usual one, and there are no queries, or commits would wait for it.
  bool IsSilentBeyondTimeout(NodeId node, uint64_t lag_limit) const;
  // Returns whether the node should be kept joining because its full disk stalls results.
  bool NeedsFullDiskExclusion(const wire::ProcessReport& report, bool was_excluded) const;
  // If `is_eligible` is set, only the replicas that it accepts count.
  bool HasAvailableReplicas(
      NodeId node, const std::function<bool(const wire::Replica&)>& is_eligible = {}) const;

  const ControlState& state_;
  const CoordinatorOptions& options_;
  FailureDetector failure_detector_;
  RestartLoopDetector restarts_{state_};
  // Stalls count from here: the start of the term, or the end of a pause of the coordinator.
  Time start_time_{};
  Time last_detection_time_{};
  // Where ComputeClosedRound last found a shard that keeps the next round open.
  mutable size_t open_shard_index_ = 0;
  // SummarizeReports() updates these once per interval.
  Time next_summary_time_{};
  SlowDiskDetector slow_disks_;
  SlowCpuDetector slow_cpus_;
  StarvationDetector starvation_{state_};
  Duration result_deadline_{};
  uint64_t control_state_limit_bytes_ = 0;
  uint64_t view_limit_bytes_ = 0;
  // Nodes with a slow or full disk that are kept joining, so that other replicas answer the queries
  // which they hold.
  std::set<NodeId> excluded_nodes_;
  std::map<NodeId, InboundProbe> inbound_probes_;
  std::map<std::pair<wire::Role, uint32_t>, Process> processes_;
};

}  // namespace buftree
