#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/task.h"
#include "control/control_state.h"
#include "net/rpc.h"

namespace buftree {

// Clients avoid a gateway whose error starts with this.
constexpr char kCutOffFromNodesMessage[] = "the gateway cannot use the nodes: ";

// Finds the nodes that report to the coordinator, but with which this gateway cannot exchange
// calls. It probes a node only on request, and then until a probe succeeds.
class NodeProber {
 public:
  NodeProber(Rpc& rpc, const ControlState& state, uint32_t gateway_id);

  // `start_time` is that of the failed call that gave the reason, or else the current time.
  void StartProbing(NodeId node, Time start_time);

  // Takes the nodes for which the coordinator has lately heard of a failed probe. The clients of a
  // gateway that cannot reach them will try this gateway next, so it probes them in advance.
  void RecordSuspectedNodes(std::span<const NodeId> nodes);

  // Omits the nodes for which no probe has failed.
  std::vector<NodeId> ListProbedNodes() const;
  // For a node that may be paused or dead, which no other gateway could use either.
  void ForgetFailures(NodeId node);

  // Returns whether `node` has answered none of this gateway's probes for several seconds.
  bool IsUnreachable(NodeId node) const;
  // Returns the nodes that are unreachable, or that cannot call this gateway.
  size_t CountDisconnectedNodes() const;
  // Returns whether a node is disconnected, and several seconds have passed both since `time` and
  // since the last probe of any node that succeeded.
  bool AreAllProbesFailingSince(Time time) const;
  Time last_success_time() const { return last_success_time_; }

 private:
  struct FailureRun {
    Time start_time{};
    int count = 0;
  };

  struct Link {
    // Probes that failed in either direction, and those that the node did not answer.
    FailureRun failures;
    FailureRun timeouts;
  };

  bool IsPersistent(const FailureRun& run) const;
  Task<> ProbeNode(NodeId node);

  Rpc& rpc_;
  const ControlState& state_;
  const uint32_t gateway_id_;
  // A node is present for as long as its ProbeNode task runs.
  std::map<NodeId, Link> links_;
  // The number of consecutive calls of RecordSuspectedNodes that have named each node.
  std::map<NodeId, size_t> suspicion_counts_;
  Time last_success_time_ = Time::min();
  TaskScope scope_;
};

}  // namespace buftree
