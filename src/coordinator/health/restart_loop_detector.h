#pragma once

#include <cstdint>
#include <map>

#include "base/runtime.h"
#include "control/calls.pb.h"
#include "control/control_state.h"

namespace buftree {

// Finds the nodes that register again and again without recovering. Every registration restarts the
// timeouts for a node that is silent, down or stalled, so none of them ends for such a node.
//
// A node has recovered once it has a checkpoint of the round of its registration, and has either no
// unfinished backfill or has stayed registered for the timeout.
class RestartLoopDetector {
 public:
  explicit RestartLoopDetector(const ControlState& state) : state_(state) {}

  void StartTerm() { nodes_.clear(); }

  // Call for each node after each entry. `report` is of its current incarnation, or null.
  void Update(NodeId node, const wire::ProcessReport* report, Duration timeout, Time now);

  // Returns whether two consecutive incarnations of `node` have ended without recovering.
  bool IsLooping(NodeId node) const;
  // Returns whether, in addition, the first of them registered at least the timeout ago.
  bool NeedsReplacement(NodeId node) const;

 private:
  struct Registrations {
    uint64_t incarnation = 0;
    // Since the node last recovered.
    int count = 0;
    Time first_time{};
    Time last_time{};
    bool has_passed_timeout = false;
  };

  const ControlState& state_;
  std::map<NodeId, Registrations> nodes_;
};

}  // namespace buftree
