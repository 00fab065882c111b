#include "coordinator/sequencing/log_verifier.h"

#include <algorithm>
#include <string_view>

namespace buftree {
namespace {

// In units of node_timeout.
constexpr int kVerificationTimeouts = 5;

}  // namespace

std::optional<wire::LogVerification> LogVerifier::PlanVerification() const {
  wire::LogVerification verification;
  verification.set_last_incarnation(state_.cluster.last_incarnation());
  verification.set_is_store_restored(options_.is_store_restored || options_.is_store_copied());
  for (const auto& [node, record] : state_.nodes) {
    const bool has_missed_commit = state_.history.back().commit_time() > record.state_time();
    const bool is_replaced =
        !state_.directory->HasReplicas(node) &&
        Duration(state_.cluster.time() - record.state_time()) >= options_.repair_delay;
    const bool is_drained =
        record.mode() != wire::NODE_MODE_ACTIVE && !state_.directory->HasReplicas(node);
    if (record.mode() != wire::NODE_MODE_REMOVED && !is_drained &&
        !(state_.IsDown(node) && (has_missed_commit || is_replaced))) {
      verification.add_nodes(node);
    }
  }
  if (state_.nodes.empty() || HasEnoughWitnesses(verification, {})) return std::nullopt;
  return verification;
}

void LogVerifier::StartTerm(Time now) {
  term_start_time_ = now;
  witnesses_.clear();
  has_surviving_process_ = false;
}

void LogVerifier::RecordCommand(const wire::Command& command) {
  if (command.has_register_node() && state_.ContainsPosition(command.seen_position())) {
    witnesses_.insert(command.register_node().process().id());
  }
}

void LogVerifier::RecordReport(const wire::ProcessReport& report) {
  // A node has an incarnation only after its registration, which had the position of its disk.
  if (!state_.cluster.has_pending_verification() || report.role() == wire::ROLE_COORDINATOR ||
      report.incarnation() == 0 || !state_.ContainsPosition(report.position())) {
    return;
  }
  if (report.role() == wire::ROLE_NODE) witnesses_.insert(report.id());
  has_surviving_process_ |=
      report.incarnation() <= state_.cluster.pending_verification().last_incarnation();
}

bool LogVerifier::CanCompleteVerification(Time now) const {
  if (!state_.cluster.has_pending_verification()) return false;
  const wire::LogVerification& verification = state_.cluster.pending_verification();
  if (HasEnoughWitnesses(verification, witnesses_)) return true;
  if (options_.is_store_copied()) return false;
  return has_surviving_process_ ||
         (!verification.is_store_restored() &&
          now - term_start_time_ >= kVerificationTimeouts * options_.node_timeout);
}

bool LogVerifier::DelaysRequests(Time now) const {
  return state_.cluster.has_pending_verification() && !state_.cluster.is_halted() &&
         (!state_.cluster.pending_verification().is_store_restored() ||
          now - term_start_time_ < options_.node_timeout);
}

bool LogVerifier::HasEnoughWitnesses(const wire::LogVerification& verification,
                                     const std::set<NodeId>& witnesses) const {
  std::set<std::string_view> missing_hosts;
  for (const NodeId node : verification.nodes()) {
    if (!witnesses.contains(node)) missing_hosts.insert(state_.nodes.at(node).process().host());
  }
  if (!options_.is_store_copied()) {
    return missing_hosts.size() < state_.cluster.replication_factor();
  }
  return missing_hosts.empty() && std::ranges::all_of(state_.nodes, [&](const auto& entry) {
           return witnesses.contains(entry.first) || entry.second.mode() == wire::NODE_MODE_REMOVED;
         });
}

}  // namespace buftree
