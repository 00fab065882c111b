#include "coordinator/sequencing/term_fence.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "control/directory.h"
#include "control/holder_set.h"
#include "control/transitions.h"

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

TEST(TermFenceTest, MemberWithAnEmptyDirectoryCountsAsMissing) {
  for (const uint32_t factor : {1, 2, 3}) {
    SCOPED_TRACE(factor);
    EXPECT_FALSE(CanFenceThreeHosts(factor, wire::HOLDER_STATE_MEMBER, true));
  }
}

TEST(TermFenceTest, LaterTermIsExcludedExactlyIfEveryFenceIncludesAWitness) {
  for (uint32_t factor = 1; factor <= 4; ++factor) {
    for (NodeId host_count = std::max(factor, 2U); host_count <= 7; ++host_count) {
      const ControlState state =
          MakeState(factor, std::vector(host_count, wire::HOLDER_STATE_MEMBER));
      for (NodeId witness_count = 0; witness_count <= host_count; ++witness_count) {
        EXPECT_EQ(ExcludesLaterTerm(state, [&](NodeId node) { return node < witness_count; }),
                  witness_count >= std::max(factor, 2U) || 2 * witness_count >= host_count)
            << factor << " " << host_count << " " << witness_count;
      }
    }
  }
}

TEST(TermFenceTest, ReplacedDirectoryExcludesNoLaterTerm) {
  const ControlState state = MakeState(2, {wire::HOLDER_STATE_REENTERING, wire::HOLDER_STATE_MEMBER,
                                           wire::HOLDER_STATE_MEMBER, wire::HOLDER_STATE_MEMBER});
  EXPECT_FALSE(ExcludesLaterTerm(state, [](NodeId node) { return node < 2; }));
}

TEST(TermFenceTest, OneEmptyDirectoryNeverPreventsAFence) {
  for (uint32_t factor = 1; factor <= 5; ++factor) {
    for (size_t host_count = std::max(factor, 2U); host_count <= 7; ++host_count) {
      const ControlState state =
          MakeState(factor, std::vector(host_count, wire::HOLDER_STATE_MEMBER));
      const auto get_fenced_index = [](NodeId node) { return node == 0 ? 0 : kTermStartIndex; };
      EXPECT_TRUE(CanCompleteFence(state, get_fenced_index, {0})) << factor << " " << host_count;
    }
  }
}

TEST(TermFenceTest, TwoEmptyDirectoriesPreventAFenceWithThreeCopiesOnlyOnThreeHosts) {
  for (const size_t host_count : {3, 4, 5}) {
    const ControlState state = MakeState(3, std::vector(host_count, wire::HOLDER_STATE_MEMBER));
    const auto get_fenced_index = [](NodeId node) { return node < 2 ? 0 : kTermStartIndex; };
    EXPECT_EQ(CanCompleteFence(state, get_fenced_index, {0, 1}), host_count > 3);
  }
}

// Under 0.6.0, hosts 0 and 1 could have admitted a fifth host, and saved batches with it.
TEST(TermFenceTest, LogOfAnEarlierReleaseIsNotFencedWithoutTwoOfFourHosts) {
  ControlState state = MakeState(3, std::vector(4, wire::HOLDER_STATE_MEMBER));
  state.cluster.set_cluster_id(1);
  state.cluster.set_fence_index(kTermStartIndex);
  const auto apply_command = [&](const wire::Command& command) {
    wire::ControlEntry entry;
    entry.set_format_version(kControlFormatVersion);
    *entry.add_commands() = command;
    ASSERT_EQ(ApplyEntry(state, entry.SerializeAsString()).status(), Status::OK());
  };
  const auto start_term = [&](bool follows_upgrade) {
    wire::Command command;
    command.mutable_start_term()->set_follows_upgrade(follows_upgrade);
    apply_command(command);
  };
  const auto can_fence_without = [&](NodeId missing_count) {
    return CanCompleteFence(
        state, [&](NodeId node) { return node < missing_count ? 0 : state.cluster.index(); }, {0});
  };
  start_term(true);
  EXPECT_FALSE(can_fence_without(2));
  start_term(false);
  EXPECT_FALSE(can_fence_without(2));
  ASSERT_TRUE(can_fence_without(1));

  wire::Command completion;
  completion.mutable_complete_fence();
  apply_command(completion);
  start_term(false);
  EXPECT_TRUE(can_fence_without(2));
}

TEST(TermFenceTest, TwoOfThreeMembersFenceATermWhileAFourthHostReenters) {
  const ControlState state = MakeState(3, {wire::HOLDER_STATE_REENTERING, wire::HOLDER_STATE_MEMBER,
                                           wire::HOLDER_STATE_MEMBER, wire::HOLDER_STATE_MEMBER});
  const auto get_fenced_index = [](NodeId node) { return node < 2 ? 0 : kTermStartIndex; };
  EXPECT_TRUE(CanCompleteFence(state, get_fenced_index, {0, 1}));
  EXPECT_TRUE(CanCompleteFence(state, get_fenced_index, {1}));
}

// Returns whether the first `synced_count` of `host_count` members suffice to admit a new host.
bool CanAdmitHost(uint32_t replication_factor, size_t host_count, size_t synced_count) {
  std::vector holder_states(host_count, wire::HOLDER_STATE_MEMBER);
  holder_states.push_back(wire::HOLDER_STATE_ENTERING);
  ControlState state = MakeState(replication_factor, holder_states);
  state.cluster.set_last_table_id(1);
  for (auto& [node, record] : state.nodes) {
    record.set_mode(wire::NODE_MODE_ACTIVE);
    record.set_state(wire::NODE_STATE_UP);
    record.set_holder_state_index(kTermStartIndex);
  }
  const auto get_synced_index = [&](NodeId node) {
    return node < synced_count ? kTermStartIndex : 0;
  };
  const auto has_checkpoint = [](NodeId) { return true; };
  return !PlanHolderChanges(state, get_synced_index, has_checkpoint, std::chrono::hours(1)).empty();
}

TEST(TermFenceTest, OneSilentHostNeverPreventsAnAdmission) {
  for (uint32_t factor = 1; factor <= 5; ++factor) {
    for (size_t host_count = std::max(factor, 2U); host_count <= 7; ++host_count) {
      EXPECT_TRUE(CanAdmitHost(factor, host_count, host_count - 1)) << factor << " " << host_count;
    }
  }
}

TEST(TermFenceTest, MissingHostsCannotHaveAdmittedAHostWithThreeOrMoreCopies) {
  size_t fence_count = 0;
  for (uint32_t factor = 3; factor <= 5; ++factor) {
    for (size_t host_count = 2; host_count <= 9; ++host_count) {
      const ControlState state =
          MakeState(factor, std::vector(host_count, wire::HOLDER_STATE_MEMBER));
      for (size_t missing_count = 1; missing_count <= host_count; ++missing_count) {
        const auto get_fenced_index = [&](NodeId node) {
          return node < missing_count ? 0 : kTermStartIndex;
        };
        for (NodeId empty_count = 0; empty_count <= missing_count; ++empty_count) {
          const std::set empty_nodes(std::from_range, std::views::iota(NodeId{0}, empty_count));
          const bool is_fenced = CanCompleteFence(state, get_fenced_index, empty_nodes);
          fence_count += is_fenced ? 1 : 0;
          EXPECT_FALSE(is_fenced && CanAdmitHost(factor, host_count, missing_count))
              << factor << " copies, " << host_count << " hosts, " << missing_count << " missing, "
              << empty_count << " empty";
        }
      }
    }
  }
  EXPECT_GT(fence_count, 0);
}

TEST(TermFenceTest, TermWithTwoCopiesWaitsOnlyForSilentHostsThatCouldHaveContinuedAlone) {
  for (size_t host_count = 2; host_count <= 9; ++host_count) {
    const ControlState state = MakeState(2, std::vector(host_count, wire::HOLDER_STATE_MEMBER));
    for (size_t silent_count = 0; silent_count < host_count; ++silent_count) {
      const auto get_fenced_index = [&](NodeId node) {
        return node < silent_count ? 0 : kTermStartIndex;
      };
      EXPECT_EQ(CanCompleteFence(state, get_fenced_index, {}),
                silent_count < 2 && !CanAdmitHost(2, host_count, silent_count))
          << host_count << " hosts, " << silent_count << " silent";
    }
  }
}

TEST(TermFenceTest, AdmissionWaitsOnlyIfATermCouldServeWithoutTheSyncedHosts) {
  for (uint32_t factor = 2; factor <= 5; ++factor) {
    for (size_t host_count = factor + 1; host_count <= 9; ++host_count) {
      const ControlState state =
          MakeState(factor, std::vector(host_count, wire::HOLDER_STATE_MEMBER));
      for (NodeId synced_count = 1; synced_count < host_count; ++synced_count) {
        const auto get_fenced_index = [&](NodeId node) {
          return node < synced_count ? 0 : kTermStartIndex;
        };
        const std::set empty_nodes(std::from_range, std::views::iota(NodeId{0}, synced_count));
        EXPECT_NE(CanAdmitHost(factor, host_count, synced_count),
                  CanCompleteFence(state, get_fenced_index, empty_nodes))
            << factor << " copies, " << host_count << " hosts, " << synced_count << " synced";
      }
    }
  }
}

TEST(TermFenceTest, NodeThatEntersReentersOrLeavesDoesNotCountForTheMajority) {
  for (const uint32_t factor : {1, 2, 3}) {
    SCOPED_TRACE(factor);
    EXPECT_TRUE(CanFenceThreeHosts(factor, wire::HOLDER_STATE_MEMBER, false));
    EXPECT_FALSE(CanFenceThreeHosts(factor, wire::HOLDER_STATE_ENTERING, false));
    EXPECT_FALSE(CanFenceThreeHosts(factor, wire::HOLDER_STATE_LEAVING, false));
    EXPECT_FALSE(CanFenceThreeHosts(factor, wire::HOLDER_STATE_REENTERING, false));
    EXPECT_FALSE(CanFenceThreeHosts(factor, wire::HOLDER_STATE_REENTERING, true));
  }
}

// In the later log, nodes 0 and 1 are down, and node 2 alone admits nodes 3 and 4. Those three can
// then commit batches, of which nodes 0 and 1 store no position.
TEST(TermFenceTest, OldLogIsNotFencedWithoutTheOnlyMemberThatHasSyncedALaterAdmission) {
  const ControlState old_state = MakeState(
      3, {wire::HOLDER_STATE_REENTERING, wire::HOLDER_STATE_MEMBER, wire::HOLDER_STATE_MEMBER});
  ControlState later_state = MakeState(
      3, {wire::HOLDER_STATE_REENTERING, wire::HOLDER_STATE_MEMBER, wire::HOLDER_STATE_MEMBER,
          wire::HOLDER_STATE_OUTSIDE, wire::HOLDER_STATE_OUTSIDE});
  later_state.cluster.set_last_table_id(1);
  for (auto& [node, record] : later_state.nodes) {
    record.set_mode(wire::NODE_MODE_ACTIVE);
    record.set_state(node < 2 ? wire::NODE_STATE_DOWN : wire::NODE_STATE_UP);
  }
  for (uint64_t index = kTermStartIndex + 1; index <= kTermStartIndex + 3; ++index) {
    const auto get_synced_index = [&](NodeId node) {
      return node < 2 ? kTermStartIndex : index - 1;
    };
    const auto has_checkpoint = [](NodeId) { return true; };
    const auto changes =
        PlanHolderChanges(later_state, get_synced_index, has_checkpoint, std::chrono::hours(1));
    later_state.cluster.set_index(index);
    for (const auto& change : changes) SetHolderState(later_state, change.node(), change.state());
  }
  ASSERT_TRUE(IsAdmittedHolder(later_state.nodes.at(3)));
  ASSERT_TRUE(IsAdmittedHolder(later_state.nodes.at(4)));

  const auto get_fenced_index = [](NodeId node) { return node < 2 ? kTermStartIndex : 0; };
  EXPECT_FALSE(CanCompleteFence(old_state, get_fenced_index, {}));
}

TEST(TermFenceTest, SetWithoutMembersIsFencedOnceNoHostIsSilent) {
  const ControlState state = MakeState(2, {wire::HOLDER_STATE_LEAVING, wire::HOLDER_STATE_LEAVING});
  const auto get_fenced_index = [](NodeId node) { return node == 0 ? kTermStartIndex : 0; };
  EXPECT_FALSE(CanCompleteFence(state, get_fenced_index, {}));
  EXPECT_TRUE(CanCompleteFence(state, get_fenced_index, {1}));
}

}  // namespace
}  // namespace buftree
