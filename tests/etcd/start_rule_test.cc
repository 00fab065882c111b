#include "etcd/start_rule.h"

#include <algorithm>
#include <vector>

#include <gtest/gtest-spi.h>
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

// Known issue: once the original has discarded the index of the copy's last request, no entry is
// left to compare.
TEST(StartRuleTest, CopyIsOfADifferentClusterAfterTheOriginalHasCompactedItsLog) {
  constexpr ClusterIdentity kIdentity{.id = 7, .is_in_every_directory = true};
  const MemberState copy{
      .position = {3, 100}, .identity = kIdentity, .log = {.last_request = {100, 1}}};
  MemberState original{.position = {3, 90'000},
                       .identity = kIdentity,
                       .log = {.last_request = {90'000, 2}, .common_index = 89'000},
                       .compared_entries = {{100, 3}}};
  ASSERT_TRUE(AreOfDifferentClusters(copy, original));
  original.compared_entries.clear();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(AreOfDifferentClusters(copy, original)), "original");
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

constexpr RaftPosition kStale{3, 5};
constexpr RaftPosition kFresh{3, 6};

TEST(StartRuleTest, SoleSurvivorTakesTheFreshestRetainedLog) {
  std::vector<MemberState> states = {
      {.retained_position = kFresh}, {.position = kStale}, {.retained_position = kStale}};
  EXPECT_EQ(FindLogForSoleSurvivor(states, 1, false), 0);
  EXPECT_EQ(FindLogForSoleSurvivor(states, 0, false), std::nullopt);
  states[0] = {};
  EXPECT_EQ(FindLogForSoleSurvivor(states, 1, false), 1);
}

TEST(StartRuleTest, NoSoleSurvivorWhileAnotherMemberCanVote) {
  for (const MemberState& other :
       {MemberState{.position = kStale, .is_failing = true}, MemberState{.is_running = true}}) {
    const std::vector<MemberState> states = {
        {.retained_position = kFresh}, {.position = kFresh}, other};
    EXPECT_EQ(FindLogForSoleSurvivor(states, 1, true), std::nullopt);
  }
}

TEST(StartRuleTest, NoSoleSurvivorIfAWriteMayBeOnlyInLostLogs) {
  const std::vector<MemberState> states = {{}, {.position = kFresh}, {}};
  EXPECT_EQ(FindLogForSoleSurvivor(states, 1, false), std::nullopt);
  EXPECT_EQ(FindLogForSoleSurvivor(states, 1, true), 1);
}

TEST(StartRuleTest, FailureIsSharedOnlyByTwoMembersWithLogs) {
  const MemberState failing{.position = kFresh, .is_failing = true};
  const MemberState intact{.position = kStale};
  EXPECT_EQ(FindSurvivorOfSharedFailure(std::vector{failing, intact, failing}, 0), 1);
  EXPECT_EQ(FindSurvivorOfSharedFailure(std::vector{failing, intact, failing}, 1), std::nullopt);
  for (const MemberState& third : {intact, MemberState{}}) {
    EXPECT_EQ(FindSurvivorOfSharedFailure(std::vector{failing, intact, third}, 0), std::nullopt);
  }
  EXPECT_EQ(FindSurvivorOfSharedFailure(std::vector(3, failing), 0), std::nullopt);
}

TEST(StartRuleTest, AMemberIsForeignOnlyIfTheOthersAgree) {
  const MemberState first{.position = {2, 9}, .identity = {1, true}};
  const MemberState second{.position = {5, 9}, .identity = {2, true}};
  const MemberState upgrading{.position = {2, 9}, .identity = {3, false}};
  const MemberState old_version{.position = {3, 9}};
  const MemberState empty;
  EXPECT_EQ(*FindForeignMember(std::array{first, second, first}), 1);
  EXPECT_EQ(*FindForeignMember(std::array{first, first, old_version}), 2);
  EXPECT_EQ(*FindForeignMember(std::array{first, old_version, old_version}), 0);
  EXPECT_EQ(*FindForeignMember(std::array{first, first, empty}), std::nullopt);
  EXPECT_EQ(*FindForeignMember(std::array{upgrading, upgrading, old_version}), std::nullopt);
  EXPECT_TRUE(FindForeignMember(std::array{first, second, empty}).status().IsInvalid());
  EXPECT_TRUE(FindForeignMember(std::array{first, second, upgrading}).status().IsInvalid());
}

// A member of cluster 1 whose last request is at `index`.
MemberState MakeComparedState(uint64_t term, uint64_t index, uint64_t common_index) {
  return {.position = {term, index},
          .identity = {.id = 1},
          .log = {{index, index}, common_index},
          .compared_entries = {{index, index}}};
}

TEST(ForeignMemberTest, OldLogWithoutOverlapIsForeignOnlyWithALaterTerm) {
  std::vector states = {MakeComparedState(3, 900, 800), MakeComparedState(3, 900, 800),
                        MakeComparedState(3, 100, 90)};
  EXPECT_EQ(*FindForeignMember(states), std::nullopt);
  states[2].position.term = 4;
  EXPECT_EQ(*FindForeignMember(states), 2);
}

TEST(ForeignMemberTest, LogWithoutOverlapAndIdentityIsForeign) {
  std::vector states = {MakeComparedState(3, 900, 0), MakeComparedState(3, 900, 0),
                        MakeComparedState(3, 100, 0)};
  for (MemberState& state : states) state.identity = {};
  EXPECT_EQ(*FindForeignMember(states), 2);
  states[0].compared_entries.push_back(states[2].log.last_request);
  EXPECT_EQ(*FindForeignMember(states), std::nullopt);
}

TEST(ForeignMemberTest, ControlClusterIdIsEvidenceOnlyForALaggingLog) {
  const auto make_state = [](uint64_t term, uint64_t index, uint64_t control_cluster_id) {
    MemberState state = MakeComparedState(term, index, 0);
    state.identity = {};
    state.log.control_cluster_id = control_cluster_id;
    return state;
  };
  const MemberState current = make_state(3, 900, 7);
  const auto find_foreign_member = [&](const MemberState& third) {
    return *FindForeignMember(std::array{current, current, third});
  };
  EXPECT_EQ(find_foreign_member(make_state(3, 100, 7)), std::nullopt);
  EXPECT_EQ(find_foreign_member(make_state(3, 100, 8)), 2);
  EXPECT_EQ(find_foreign_member(make_state(4, 100, 7)), 2);
  EXPECT_EQ(find_foreign_member(make_state(4, 5000, 7)), 2);
}

TEST(ForeignMemberTest, OneMemberKnowsThatEveryDirectoryHasTheIdentity) {
  const std::vector<MemberState> states = {{.position = {3, 900}, .identity = {1, true}},
                                           {.position = {3, 900}, .identity = {1, false}},
                                           {.position = {2, 100}}};
  EXPECT_EQ(*FindForeignMember(states), 2);
}

TEST(ForeignMemberTest, OneOldAndOneLaggingMemberDoNotMakeTheThirdForeign) {
  std::vector states = {MakeComparedState(3, 900, 500), MakeComparedState(3, 500, 400),
                        MakeComparedState(3, 100, 90)};
  EXPECT_FALSE(IsAheadOfAllOthers(states, 0));
  states[0].log.common_index = 501;
  EXPECT_TRUE(IsAheadOfAllOthers(states, 0));
}

}  // namespace
}  // namespace buftree
