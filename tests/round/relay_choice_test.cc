#include "round/relay_choice.h"

#include <map>
#include <span>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "round/slice_ranges.h"

namespace buftree {
namespace {

using testing::ElementsAre;

// Node n is on the host `hosts[n]`.
std::vector<NodeId> ListCandidates(const std::string& hosts, size_t index) {
  ControlState state;
  std::vector<NodeId> members;
  for (const char host : hosts) {
    members.push_back(members.size());
    state.nodes[members.back()].mutable_process()->set_host(std::string(1, host));
  }
  return ListRelayCandidates(state, members, index);
}

TEST(RelayChoiceTest, NodesOfOneHostHaveDifferentSubstitutesOnOtherHosts) {
  EXPECT_THAT(ListCandidates("aabbcc", 0), ElementsAre(0, 3));
  EXPECT_THAT(ListCandidates("aabbcc", 1), ElementsAre(1, 4));
  EXPECT_THAT(ListCandidates("aabbcc", 5), ElementsAre(5, 2));
}

TEST(RelayChoiceTest, SubstituteSkipsTheHostOfTheRelay) {
  EXPECT_THAT(ListCandidates("abab", 0), ElementsAre(0, 3));
  EXPECT_THAT(ListCandidates("abaaaa", 0), ElementsAre(0, 1));
}

TEST(RelayChoiceTest, GroupOnOneHostHasASubstituteUnlessItHasOneMember) {
  EXPECT_THAT(ListCandidates("aaa", 2), ElementsAre(2, 0));
  EXPECT_THAT(ListCandidates("a", 0), ElementsAre(0));
}

TEST(RelayChoiceTest, SegmentsOfStarvedMembersAreSpreadOverAllOthers) {
  constexpr uint32_t kGroupSize = 25;
  constexpr uint32_t kGroupCount = 40;
  ControlState state;
  state.cluster.set_group_size(kGroupSize);
  for (NodeId node = 0; node < kGroupSize; ++node) state.nodes[node].set_state(wire::NODE_STATE_UP);
  const std::vector<NodeId> starved_nodes = {4, 5, 6, 7, 8};
  const std::vector<NodeId> relays = ListRelays(state, 0, starved_nodes);
  const std::vector<NodeId> earlier_relays =
      ListRelays(state, 0, std::span(starved_nodes).first(4));
  std::map<NodeId, uint32_t> holder_counts;
  uint32_t moved_count = 0;
  for (NodeId holder = 0; holder < kGroupCount * kGroupSize; ++holder) {
    const NodeId relay = relays[FindRelayIndex(state, relays, holder)];
    ++holder_counts[relay];
    // Most holders of the other starved members keep their relays.
    if (holder % kGroupSize != 8 &&
        relay != earlier_relays[FindRelayIndex(state, earlier_relays, holder)])
      ++moved_count;
  }
  for (const NodeId node : starved_nodes) EXPECT_FALSE(holder_counts.contains(node));
  for (const auto& [relay, count] : holder_counts) EXPECT_NEAR(count, 50, 5) << relay;
  EXPECT_LE(moved_count, kGroupCount);
}

TEST(RelayChoiceTest, StarvedMembersRelayIfAllOthersAreDown) {
  ControlState state;
  state.cluster.set_group_size(2);
  state.nodes[0].set_state(wire::NODE_STATE_DOWN);
  state.nodes[1].set_state(wire::NODE_STATE_UP);
  EXPECT_THAT(ListRelays(state, 1, std::vector<NodeId>{1}), ElementsAre(1));
}

TEST(HolderChoiceTest, StarvedHolderIsAskedAfterTheOthersThatAreNotDown) {
  ControlState state;
  wire::SegmentRecord segment;
  for (const NodeId node : {3, 2, 1, 0}) {
    state.nodes[node].set_state(node == 3 ? wire::NODE_STATE_DOWN : wire::NODE_STATE_UP);
    segment.add_holders(node);
  }
  Round round;
  EXPECT_THAT(ListHolders(state, round, segment), ElementsAre(2, 1, 0, 3));
  round.plan.add_starved_nodes(2);
  EXPECT_THAT(ListHolders(state, round, segment), ElementsAre(1, 0, 2, 3));
}

}  // namespace
}  // namespace buftree
