#include "coordinator/sequencing/term_fence.h"

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include <gtest/gtest.h>

namespace buftree {
namespace {

constexpr uint64_t kTermStartIndex = 10;

// Each node has a host of its own.
ControlState MakeState(uint32_t replication_factor, const std::vector<wire::HolderState>& states) {
  ControlState state;
  state.cluster.set_replication_factor(replication_factor);
  state.cluster.add_term_starts()->set_index(kTermStartIndex);
  for (NodeId node = 0; node < states.size(); ++node) {
    state.nodes[node].mutable_process()->set_host("host" + std::to_string(node));
    state.nodes[node].set_holder_state(states[node]);
  }
  return state;
}

// Node 0 is a member that has synced the term, and node 1 is a silent member.
bool CanFenceThreeHosts(uint32_t replication_factor, wire::HolderState state_of_node_2,
                        bool is_node_2_rejected) {
  const ControlState state = MakeState(
      replication_factor, {wire::HOLDER_STATE_MEMBER, wire::HOLDER_STATE_MEMBER, state_of_node_2});
  const auto get_fenced_index = [&](NodeId node) {
    return node == 0 || (node == 2 && !is_node_2_rejected) ? kTermStartIndex : 0;
  };
  return CanCompleteFence(state, get_fenced_index,
                          is_node_2_rejected ? std::set<NodeId>{2} : std::set<NodeId>{});
}

TEST(TermFenceTest, ReenteringNodeCountsLikeAMemberWithAnEmptyDirectory) {
  for (const uint32_t factor : {1, 2, 3}) {
    SCOPED_TRACE(factor);
    EXPECT_EQ(CanFenceThreeHosts(factor, wire::HOLDER_STATE_MEMBER, true), factor == 3);
    EXPECT_EQ(CanFenceThreeHosts(factor, wire::HOLDER_STATE_REENTERING, true), factor == 3);
    EXPECT_EQ(CanFenceThreeHosts(factor, wire::HOLDER_STATE_REENTERING, false), factor == 3);
  }
}

TEST(TermFenceTest, NodeThatEntersOrLeavesDoesNotCountForTheMajority) {
  for (const uint32_t factor : {1, 2, 3}) {
    SCOPED_TRACE(factor);
    EXPECT_TRUE(CanFenceThreeHosts(factor, wire::HOLDER_STATE_MEMBER, false));
    EXPECT_FALSE(CanFenceThreeHosts(factor, wire::HOLDER_STATE_ENTERING, false));
    EXPECT_FALSE(CanFenceThreeHosts(factor, wire::HOLDER_STATE_LEAVING, false));
  }
}

TEST(TermFenceTest, SetWithoutMembersIsFencedOnceNoHostIsSilent) {
  const ControlState state = MakeState(2, {wire::HOLDER_STATE_LEAVING, wire::HOLDER_STATE_LEAVING});
  const auto get_fenced_index = [](NodeId node) { return node == 0 ? kTermStartIndex : 0; };
  EXPECT_FALSE(CanCompleteFence(state, get_fenced_index, {}));
  EXPECT_TRUE(CanCompleteFence(state, get_fenced_index, {1}));
}

}  // namespace
}  // namespace buftree
