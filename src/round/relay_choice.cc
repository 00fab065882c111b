#include "round/relay_choice.h"

#include <algorithm>

namespace buftree {

std::vector<NodeId> ListRelays(const ControlState& state, NodeId node,
                               std::span<const NodeId> starved_nodes) {
  std::vector<NodeId> members = state.GetGroupMembers(node);
  const auto is_starved = [&](NodeId member) {
    return std::ranges::binary_search(starved_nodes, member);
  };
  if (!std::ranges::all_of(members, is_starved)) std::erase_if(members, is_starved);
  return members;
}

size_t FindRelayIndex(const ControlState& state, std::span<const NodeId> members,
                      uint32_t peer_id) {
  const NodeSpan group = state.GetGroup(members.front());
  const size_t position = peer_id % group.count;
  const size_t row = peer_id / group.count;
  // The second choice does not depend on the other members, so their changes open no connections.
  for (const size_t offset : {size_t{0}, 1 + (row % std::max(group.count - 1, 1U))}) {
    const auto relay = static_cast<NodeId>(group.first + ((position + offset) % group.count));
    const auto member = std::ranges::lower_bound(members, relay);
    if (member != members.end() && *member == relay) {
      return static_cast<size_t>(member - members.begin());
    }
  }
  return (position + row) % members.size();
}

std::vector<NodeId> ListRelayCandidates(const ControlState& state, std::span<const NodeId> members,
                                        size_t index) {
  const NodeId relay = members[index];
  if (members.size() == 1) return {relay};
  // The nodes of a host often have consecutive ids. At this distance their substitutes differ.
  const size_t opposite_index = index + (members.size() / 2);
  for (size_t offset = 0; offset < members.size(); ++offset) {
    const NodeId substitute = members[(opposite_index + offset) % members.size()];
    if (!state.SharesHost(substitute, {&relay, 1})) return {relay, substitute};
  }
  return {relay, members[opposite_index % members.size()]};
}

}  // namespace buftree
