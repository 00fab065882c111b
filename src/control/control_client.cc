#include "control/control_client.h"

#include <algorithm>

namespace buftree {

std::vector<std::string> ControlClient::GetCoordinators() const {
  std::vector<std::string> addresses = coordinator_addresses_;
  const size_t active_index = replica_.state().cluster.active_coordinator() % addresses.size();
  std::ranges::rotate(addresses, addresses.begin() + static_cast<ptrdiff_t>(active_index));
  return addresses;
}

Task<> ControlClient::FollowLog(std::vector<std::string> aggregators) {
  const auto targets = follow_route_.ChooseTargets(std::move(aggregators), GetCoordinators());
  const Status status =
      co_await replica_.FollowLog(targets.peers, targets.timeouts, kFollowPollInterval);
  if (status.IsNotImplemented() || status.IsCancelled()) rpc_.runtime().Crash(status);
  follow_route_.RecordResult(targets, status.ok());
  // Coordinators that have started on empty directories may return with those of a cluster.
  if (!status.ok() && replica_.state().cluster.awaits_creation()) replica_.DiscardState();
  if (!status.ok()) co_await Sleep(rpc_.runtime(), follow_route_.ChooseRetryDelay());
}

Task<Result<wire::Outcome>> ControlClient::Propose(wire::Propose request) {
  const ControlState& state = replica_.state();
  // A position from the proposer's disk is kept if the local state does not vouch for it. A state
  // that awaits the creation may be discarded during the call, and must not halt another log.
  if (!state.cluster.awaits_creation() &&
      state.ContainsPosition(request.command().seen_position())) {
    *request.mutable_command()->mutable_seen_position() = state.GetPosition();
  }
  auto response = co_await Call(std::move(request));
  if (!response.ok()) {
    co_await Sleep(rpc_.runtime(), GetRetryDelay());
    co_return response.status();
  }
  const auto has_caught_up = [&] { return state.cluster.index() >= response->body.index(); };
  if (!co_await replica_.changed().WaitUntil(has_caught_up, kControlStallTimeout)) {
    co_return Status::IOError("the local control state is behind the coordinator's");
  }
  co_return response->body.outcome();
}

Task<Result<wire::Outcome>> ControlClient::Propose(wire::Command command) {
  wire::Propose request;
  *request.mutable_command() = std::move(command);
  return Propose(std::move(request));
}

Task<Status> ControlClient::Refresh() {
  // Only an append proves that the coordinator has not been deposed.
  BUFTREE_CO_ASSIGN(const wire::Outcome outcome, co_await Propose(wire::Command()));
  co_return outcome.is_deferred() ? Status::IOError("the coordinator is busy") : GetStatus(outcome);
}

}  // namespace buftree
