#include "control/control_client.h"

#include <algorithm>

namespace buftree {
namespace {

constexpr Duration kCatchUpTimeout = std::chrono::seconds(2);

}  // namespace

std::vector<std::string> ControlClient::GetCoordinators() const {
  std::vector<std::string> addresses = coordinator_addresses_;
  const size_t active_index = replica_.state().cluster.active_coordinator() % addresses.size();
  std::ranges::rotate(addresses, addresses.begin() + static_cast<ptrdiff_t>(active_index));
  return addresses;
}

Task<Result<wire::Outcome>> ControlClient::Propose(wire::Propose request) {
  const ControlState& state = replica_.state();
  // A position from the proposer's disk is kept if the local state does not vouch for it.
  if (state.ContainsPosition(request.command().seen_position())) {
    *request.mutable_command()->mutable_seen_position() = state.GetPosition();
  }
  auto response = co_await Call(std::move(request));
  if (!response.ok()) {
    co_await Sleep(rpc_.runtime(), kRetryDelay);
    co_return response.status();
  }
  const auto has_caught_up = [&] { return state.cluster.index() >= response->body.index(); };
  if (!co_await replica_.changed().WaitUntil(has_caught_up, kCatchUpTimeout)) {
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
