#include "control/control_route.h"

#include <algorithm>
#include <utility>

#include "control/control_timeouts.h"

namespace buftree {
namespace {

// The retry delay is at most this fraction of the time for which calls have failed.
constexpr int kRetryDelayDivisor = 4;

}  // namespace

std::vector<NodeId> GetAggregators(const ControlState& state, NodeId node) {
  std::vector<NodeId> nodes;
  const NodeSpan group = state.GetGroup(node);
  for (NodeId member = group.first; group.Contains(member); ++member) {
    if (state.IsDown(member) || state.IsStarved(member)) continue;
    if (nodes.size() < 2) nodes.push_back(member);
    if (!state.SharesHost(member, {nodes.data(), 1})) {
      nodes.back() = member;
      break;
    }
  }
  if (node % 2 == 1) std::ranges::reverse(nodes);
  return nodes;
}

ControlRoute::Targets ControlRoute::ChooseTargets(
    std::vector<std::string> aggregators, const std::vector<std::string>& coordinators) const {
  Targets targets = {.includes_aggregators = !aggregators.empty()};
  targets.includes_coordinators = aggregators.empty() || runtime_.GetTime() < bypass_end_time_;
  targets.peers = std::move(aggregators);
  if (targets.includes_coordinators) targets.peers.append_range(coordinators);
  targets.timeouts =
      targets.includes_coordinators ? kCoordinatorCallTimeouts : kAggregatorCallTimeouts;
  return targets;
}

void ControlRoute::RecordResult(const Targets& targets, bool is_success) {
  if (is_success) {
    was_last_success_direct_ = !targets.includes_aggregators;
    first_failure_time_.reset();
    return;
  }
  const Time now = runtime_.GetTime();
  if (!first_failure_time_) first_failure_time_ = now;
  if (!targets.includes_coordinators) bypass_end_time_ = now + kAggregatorBypassDuration;
}

Duration ControlRoute::ChooseRetryDelay() const {
  const Time now = runtime_.GetTime();
  const Duration delay = std::clamp((now - first_failure_time_.value_or(now)) / kRetryDelayDivisor,
                                    kMinRetryDelay, kMaxRetryDelay);
  return delay - Duration(runtime_.GenerateRandom() % (delay.count() / 2));
}

bool ControlRoute::HasDirectContact() const {
  const Time now = runtime_.GetTime();
  return was_last_success_direct_ &&
         now - first_failure_time_.value_or(now) < kAggregatorFailureTimeout;
}

}  // namespace buftree
