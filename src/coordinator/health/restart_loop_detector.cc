#include "coordinator/health/restart_loop_detector.h"

#include <utility>

namespace buftree {
namespace {

// An operator may restart a node twice before it has caught up.
constexpr int kMinLoopRegistrationCount = 3;

}  // namespace

void RestartLoopDetector::Update(NodeId node, const wire::ProcessReport* report, Duration timeout,
                                 Time now) {
  const wire::NodeRecord& record = state_.nodes.at(node);
  Registrations& registrations = nodes_.try_emplace(node, record.incarnation()).first->second;
  if (std::exchange(registrations.incarnation, record.incarnation()) != record.incarnation()) {
    if (++registrations.count == 1) registrations.first_time = now;
    registrations.last_time = now;
  }
  if (registrations.count == 0) return;
  registrations.has_passed_timeout = now - registrations.first_time >= timeout;
  if (report != nullptr && !state_.IsDown(node) && report->has_checkpoint() &&
      report->durable_round() >= record.registered_round() &&
      (now - registrations.last_time >= timeout ||
       !state_.directory->HasIncompleteReplicas(node))) {
    registrations.count = 0;
  }
}

bool RestartLoopDetector::IsLooping(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() && entry->second.count >= kMinLoopRegistrationCount;
}

bool RestartLoopDetector::NeedsReplacement(NodeId node) const {
  return IsLooping(node) && nodes_.at(node).has_passed_timeout;
}

}  // namespace buftree
