#include "coordinator/sequencing/term_fence.h"

#include <cstdint>
#include <set>
#include <string>

#include <gtest/gtest.h>

namespace buftree {
namespace {

// Of three hosts with one node each, node 0 is a member that has synced the term, and node 1 is a
// silent member.
bool CanFenceThreeHosts(uint32_t replication_factor, wire::HolderState state_of_node_2,
                        bool is_node_2_rejected) {
  constexpr uint64_t kTermStartIndex = 10;
  ControlState state;
  state.cluster.set_replication_factor(replication_factor);
  state.cluster.add_term_starts()->set_index(kTermStartIndex);
  for (const NodeId node : {0, 1, 2}) {
    state.nodes[node].mutable_process()->set_host("host" + std::to_string(node));
    state.nodes[node].set_holder_state(node == 2 ? state_of_node_2 : wire::HOLDER_STATE_MEMBER);
  }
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

}  // namespace
}  // namespace buftree
