#pragma once

#include <optional>
#include <set>

#include "base/runtime.h"
#include "control/calls.pb.h"
#include "control/control_state.h"
#include "coordinator/coordinator_options.h"

namespace buftree {

// Decides when a control log that was read from the store alone is known not to be an old copy.
//
// Every acknowledged batch has left a position of the log on replication_factor hosts, and a node
// halts a log that lacks its position. The log is thus verified once fewer hosts than that have a
// node that has not shown its position. It is also verified by a process that has followed it since
// before the coordinators started.
//
// An old copy does not show which nodes became active later. A store that is known to be a copy
// therefore waits for every node that it has not removed, also for a drained or replaced one. No
// running process verifies it, since that may have been paused or cut off since before the copy.
//
// A store that shows no sign of a restore is accepted after a timeout, so that a cluster of which
// many hosts stay down still serves the keys of the others.
class LogVerifier {
 public:
  LogVerifier(const ControlState& state, const CoordinatorOptions& options)
      : state_(state), options_(options) {}

  // Returns nothing if no verification is needed. Omits the nodes without which the cluster has
  // already gone on, so that earlier faults do not add up.
  std::optional<wire::LogVerification> PlanVerification() const;

  void StartTerm(Time now);
  // A refused registration counts too, so that an empty directory stands in for a lost one.
  void RecordCommand(const wire::Command& command);
  void RecordReport(const wire::ProcessReport& report);

  // Returns whether a verification is pending, and has enough evidence.
  bool CanCompleteVerification(Time now) const;
  // Returns whether the requests that need a verified log wait. On a restored store they do so only
  // as long as running nodes take to report, and are then refused.
  bool DelaysRequests(Time now) const;

 private:
  bool HasEnoughWitnesses(const wire::LogVerification& verification,
                          const std::set<NodeId>& witnesses) const;

  const ControlState& state_;
  const CoordinatorOptions& options_;
  Time term_start_time_{};
  // The nodes whose positions the log contains.
  std::set<NodeId> witnesses_;
  bool has_surviving_process_ = false;
};

}  // namespace buftree
