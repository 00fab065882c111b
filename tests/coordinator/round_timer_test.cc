#include "coordinator/sequencing/round_timer.h"

#include <chrono>
#include <map>

#include <gtest/gtest.h>

namespace buftree {
namespace {

using std::chrono::seconds;
using Histogram = RoundTimer::Histogram;

class RoundTimerTest : public testing::Test {
 protected:
  // Nodes 0 to 9 are up, and rounds 1 and 2 are planned at 0 s and 1 s.
  RoundTimerTest() {
    for (NodeId node = 0; node < 10; ++node) state_.nodes[node].set_state(wire::NODE_STATE_UP);
    state_.nodes[10].set_state(wire::NODE_STATE_DOWN);
    for (const int round : {1, 2}) {
      state_.cluster.set_planned_round(round);
      timer_.Update(state_, Time(seconds(round - 1)));
    }
  }

  void ReportRound(NodeId begin_node, NodeId end_node, uint64_t round, int second) {
    for (NodeId node = begin_node; node < end_node; ++node) {
      timer_.RecordAppliedRound(node, round, Time(seconds(second)));
    }
  }

  ControlState state_;
  RoundTimer timer_;
};

TEST_F(RoundTimerTest, MeasuresTheTimeUntilEachPercentageOfTheNodesHasAppliedARound) {
  ReportRound(0, 5, 1, 2);
  // Repeated reports, and those of a node that replays its rounds, do not count.
  ReportRound(0, 5, 0, 3);
  ReportRound(0, 5, 1, 3);
  ReportRound(1, 10, 2, 5);
  ReportRound(0, 1, 2, 11);

  const auto& [half, most, all] = timer_.applied_histograms();
  EXPECT_EQ(half, (Histogram{{seconds(2), 1}, {seconds(4), 1}}));
  EXPECT_EQ(most, (Histogram{{seconds(4), 1}, {seconds(5), 1}}));
  EXPECT_EQ(all, (Histogram{{seconds(5), 1}, {seconds(10), 1}}));
  EXPECT_EQ(timer_.last_node_counts(), (std::map<NodeId, uint64_t>{{0, 1}, {9, 1}}));
}

TEST_F(RoundTimerTest, ForgetsDurableRounds) {
  ReportRound(0, 9, 1, 2);
  state_.cluster.set_durable_round(1);
  timer_.Update(state_, Time(seconds(3)));
  ReportRound(9, 10, 1, 4);

  EXPECT_TRUE(timer_.applied_histograms().back().empty());
  EXPECT_TRUE(timer_.last_node_counts().empty());
}

}  // namespace
}  // namespace buftree
