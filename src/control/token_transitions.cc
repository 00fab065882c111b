// The tokens that gateways accept, and the release of what a revoked token holds.

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "control/transitions.h"

namespace buftree {
namespace {

void ReleaseOwner(ControlState& state, uint64_t owner) {
  for (wire::TokenOwners& list : std::views::values(state.token_owners)) {
    const auto matches = std::ranges::equal_range(*list.mutable_owners(), owner);
    list.mutable_owners()->erase(matches.begin(), matches.end());
  }
  ReleaseSessions(state, owner);
  std::erase_if(state.exports, [&](const auto& entry) { return entry.second.owner() == owner; });
  for (const uint64_t sequence : std::set(state.open_sequences)) {
    if (state.batches.at(sequence).owner() == owner) CloseResults(state, sequence);
  }
}

}  // namespace

bool IsAcceptedByLiveGateway(const ControlState& state, uint64_t owner) {
  return std::ranges::any_of(std::views::values(state.token_owners), [&](const auto& list) {
    const auto gateway = state.gateways.find(list.gateway());
    return gateway != state.gateways.end() && gateway->second.is_up() &&
           std::ranges::binary_search(list.owners(), owner);
  });
}

void SetTokenOwners(ControlState& state, const wire::TokenOwners& command) {
  const wire::TokenOwners previous = std::exchange(state.token_owners[command.gateway()], command);
  for (const uint64_t owner : previous.owners()) {
    if (!std::ranges::binary_search(command.owners(), owner) &&
        !IsAcceptedByLiveGateway(state, owner)) {
      ReleaseOwner(state, owner);
    }
  }
  CountTokens(state);
}

}  // namespace buftree
