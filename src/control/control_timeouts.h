#pragma once

#include <algorithm>
#include <chrono>

#include "base/runtime.h"
#include "control/control_state.h"
#include "net/rpc.h"

// The timing of control traffic. No timeout depends on the size of the cluster, because each one
// measures silence and not latency; only the rates of periodic work do. The two timeouts that a
// user may set are in coordinator/coordinator_options.h. See journal/liveness.md.

namespace buftree {

// How long a process that is alive may make no progress before it is replaced.
constexpr Duration kControlStallTimeout = std::chrono::seconds(10);

// A call fails soon after a standby has taken over from a silent coordinator.
constexpr CallTimeouts kCoordinatorCallTimeouts = {.hedge = std::chrono::milliseconds(300),
                                                   .call = std::chrono::milliseconds(500),
                                                   .stall = kControlStallTimeout};
// A call fails, and its caller turns to the coordinator, only after both aggregators were silent.
constexpr CallTimeouts kAggregatorCallTimeouts = {.hedge = std::chrono::milliseconds(400),
                                                  .call = std::chrono::milliseconds(1500),
                                                  .stall = kControlStallTimeout};
// For this long after such a failure, calls go on to the coordinator without that wait. Each wait
// makes a group's hosts late for a node timeout, and so extends that timeout. Silent aggregators
// are declared down only in the time that remains until the next wait.
constexpr Duration kAggregatorBypassDuration = std::chrono::seconds(6);
// An aggregator refuses its members once its own calls have failed for this long.
constexpr Duration kAggregatorFailureTimeout = std::chrono::milliseconds(500);

// A probe of the link between a gateway and a node fails on silence, and waits for a busy peer.
constexpr CallTimeouts kLinkProbeTimeouts = {.hedge = std::chrono::seconds(1),
                                             .call = std::chrono::seconds(1),
                                             .stall = 3 * kControlStallTimeout};

// The bounds of the delay before a failed call is repeated.
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);

// The longest time between two reports of a node.
constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);
// An idle coordinator still appends, to advance cluster time and to learn that it was deposed.
constexpr Duration kIdleEntryInterval = std::chrono::milliseconds(500);
// How long a request for the next entry is held if there is none.
constexpr Duration kFollowPollInterval = kIdleEntryInterval + std::chrono::milliseconds(100);
// How long a proposal waits for admission before it is deferred.
constexpr Duration kAdmissionTimeout = kControlStallTimeout / 2;

// Returns the interval of work that every process does for the coordinator, such that the total
// rate is at most that of 250 nodes with `interval`.
inline Duration ScaleInterval(const ControlState& state, Duration interval) {
  return std::max(interval, interval * std::ssize(state.nodes) / 250);
}

// Returns the time between two reports with counters. Gateways and coordinators send no others.
inline Duration GetCounterInterval(const ControlState& state) {
  return std::min<Duration>(ScaleInterval(state, kHeartbeatInterval), std::chrono::seconds(1));
}

// Returns the least time between two entries of the control log, and between two reports of a node.
// Every process handles each of the former, and the coordinator all of the latter.
inline Duration GetControlInterval(const ControlState& state) {
  // With the routing level, an aggregator passes each entry and report to or from its whole group.
  const std::chrono::microseconds time_per_node(state.cluster.group_size() == 0 ? 200 : 400);
  return std::min<Duration>(time_per_node * std::ssize(state.nodes),
                            std::chrono::milliseconds(200));
}

}  // namespace buftree
