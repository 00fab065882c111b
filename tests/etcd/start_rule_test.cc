#include "etcd/start_rule.h"

#include <algorithm>
#include <vector>

#include <gtest/gtest.h>

namespace buftree {
namespace {

constexpr std::array kPositions = {RaftPosition{}, RaftPosition{2, 9}, RaftPosition{3, 5},
                                   RaftPosition{3, 6}};

// Returns every combination of three positions and running flags.
std::vector<std::vector<MemberState>> EnumerateStates() {
  std::vector<std::vector<MemberState>> combinations;
  for (size_t code = 0; code < 8 * 8 * 8; ++code) {
    auto& states = combinations.emplace_back();
    for (const size_t digit : {code % 8, code / 8 % 8, code / 64}) {
      states.push_back({kPositions[digit / 2], digit % 2 == 1});
    }
  }
  return combinations;
}

// All members decide on the same observation, as they do when they start at once.
std::vector<MemberState> StartPermittedMembers(const std::vector<MemberState>& states) {
  std::vector<MemberState> result = states;
  for (size_t id = 0; id < states.size(); ++id) {
    result[id].is_running |= MayStartOnOwnDirectory(states, id);
  }
  return result;
}

int CountRunningStaleMembers(const std::vector<MemberState>& states) {
  const RaftPosition freshest = std::ranges::max(states, {}, &MemberState::position).position;
  return std::ranges::count_if(
      states, [&](const auto& state) { return state.is_running && state.position < freshest; });
}

TEST(StartRuleTest, StaleMembersNeverFormAQuorum) {
  for (const auto& states : EnumerateStates()) {
    if (CountRunningStaleMembers(states) >= 2) continue;
    EXPECT_LT(CountRunningStaleMembers(StartPermittedMembers(states)), 2);
  }
}

TEST(StartRuleTest, AQuorumStartsUnlessExactlyTwoDirectoriesAreEmpty) {
  for (const auto& states : EnumerateStates()) {
    if (std::ranges::count(states, RaftPosition{}, &MemberState::position) == 2) continue;
    EXPECT_GE(std::ranges::count_if(StartPermittedMembers(states), &MemberState::is_running), 2);
  }
}

TEST(StartRuleTest, EmptyDirectoryStartsOnlyIfAllAreEmpty) {
  for (const auto& states : EnumerateStates()) {
    if (states[0].position != RaftPosition{}) continue;
    EXPECT_EQ(MayStartOnOwnDirectory(states, 0),
              std::ranges::count(states, RaftPosition{}, &MemberState::position) == 3);
  }
}

}  // namespace
}  // namespace buftree
