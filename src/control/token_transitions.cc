// The tokens that gateways accept, and the release of what a revoked token holds.

#include "control/token_transitions.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "control/transitions.h"

namespace buftree {
namespace {

void EraseOwner(google::protobuf::RepeatedField<uint64_t>& owners, uint64_t owner) {
  const auto matches = std::ranges::equal_range(owners, owner);
  owners.erase(matches.begin(), matches.end());
}

void ReleaseOwner(ControlState& state, uint64_t owner) {
  for (wire::TokenOwners& list : std::views::values(state.token_owners)) {
    EraseOwner(*list.mutable_owners(), owner);
    EraseOwner(*list.mutable_revoked_owners(), owner);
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
  // No command before version 9 has any.
  state.token_owners[command.gateway()].clear_revoked_owners();
  for (const uint64_t owner : command.revoked_owners()) {
    if (!IsAcceptedByLiveGateway(state, owner)) ReleaseOwner(state, owner);
  }
  std::set<uint64_t> owners(std::from_range, previous.owners());
  owners.insert_range(previous.revoked_owners());
  for (const uint64_t owner : owners) {
    if (std::ranges::binary_search(command.owners(), owner)) continue;
    if (!IsAcceptedByLiveGateway(state, owner)) {
      ReleaseOwner(state, owner);
    } else if (state.entry_version >= 4) {
      state.token_owners[command.gateway()].add_revoked_owners(owner);
    }
  }
  // The token is valid again, so the revocation by a gateway that has stopped no longer counts.
  for (const uint64_t owner : command.owners()) {
    if (!std::ranges::binary_search(previous.revoked_owners(), owner)) continue;
    for (wire::TokenOwners& list : std::views::values(state.token_owners)) {
      EraseOwner(*list.mutable_revoked_owners(), owner);
    }
  }
  CountTokens(state);
}

void ReleaseRevokedOwners(ControlState& state) {
  std::set<uint64_t> owners;
  for (const wire::TokenOwners& list : std::views::values(state.token_owners)) {
    owners.insert_range(list.revoked_owners());
  }
  for (const uint64_t owner : owners) {
    if (!IsAcceptedByLiveGateway(state, owner)) ReleaseOwner(state, owner);
  }
  CountTokens(state);
}

}  // namespace buftree
