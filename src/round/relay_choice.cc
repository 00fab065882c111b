#include "round/relay_choice.h"

#include <algorithm>

namespace buftree {

size_t FindRelayIndex(const ControlState& state, std::span<const NodeId> members,
                      const wire::SegmentRecord& segment) {
  const NodeSpan group = state.GetGroup(members.front());
  const NodeId relay = group.first + segment.holders(0) % group.count;
  const auto member = std::ranges::lower_bound(members, relay);
  return member != members.end() && *member == relay ? static_cast<size_t>(member - members.begin())
                                                     : relay % members.size();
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
