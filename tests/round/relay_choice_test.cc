#include "round/relay_choice.h"

#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace buftree
