#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "control/control_state.h"
#include "net/rpc.h"

namespace buftree {

// Returns the nodes that talk to the coordinator for the group of `node`: its first two members
// that are not down, on different hosts if possible. Half of the group prefers each.
std::vector<NodeId> GetAggregators(const ControlState& state, NodeId node);

// Chooses the peers and the retry delay for one kind of control call. A process that has
// aggregators calls a coordinator only after they have been silent, or have refused it.
class ControlRoute {
 public:
  struct Targets {
    std::vector<std::string> peers;
    CallTimeouts timeouts;
    bool includes_aggregators = false;
    bool includes_coordinators = false;
  };

  explicit ControlRoute(Runtime& runtime) : runtime_(runtime) {}

  Targets ChooseTargets(std::vector<std::string> aggregators,
                        const std::vector<std::string>& coordinators) const;
  void RecordResult(const Targets& targets, bool is_success);

  // Grows with the time for which calls have failed, and is randomized.
  Duration ChooseRetryDelay() const;
  bool is_failing() const { return first_failure_time_.has_value(); }
  // Returns whether calls reach the coordinator without an aggregator, or did so until just now.
  bool HasDirectContact() const;

 private:
  Runtime& runtime_;
  bool was_last_success_direct_ = false;
  // Of the failures since the last success.
  std::optional<Time> first_failure_time_;
  Time bypass_end_time_ = Time::min();
};

}  // namespace buftree
