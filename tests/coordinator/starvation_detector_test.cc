#include "coordinator/health/starvation_detector.h"

#include <chrono>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/control_route.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId kNodeCount = 64;
constexpr uint32_t kGroupSize = 8;
constexpr uint64_t kRoundBytes = 1000;
constexpr Duration kReportInterval = 500ms;

class StarvationDetectorTest : public testing::Test {
 protected:
  StarvationDetectorTest() : reports_(kNodeCount) {
    state_.cluster.set_group_size(kGroupSize);
    for (NodeId node = 0; node < kNodeCount; ++node) {
      state_.nodes[node].set_state(wire::NODE_STATE_UP);
      state_.nodes[node].mutable_process()->set_host(std::to_string(node / 2));
      reports_[node].set_id(node);
      reports_[node].set_incarnation(1);
    }
    RunFor(1s, {});
  }

  // The nodes that are not in `lags` have `typical_lag`.
  void RunFor(Duration duration, const std::map<NodeId, Duration>& lags,
              Duration typical_lag = 1ms) {
    for (const Time end_time = now_ + duration; now_ < end_time;) {
      now_ += kReportInterval;
      std::vector<const wire::ProcessReport*> reports;
      for (wire::ProcessReport& report : reports_) {
        const Duration lag = lags.contains(report.id()) ? lags.at(report.id()) : typical_lag;
        wire::NodeUsage& usage = *report.mutable_usage();
        usage.set_loop_lag_sample_count(usage.loop_lag_sample_count() + 5);
        usage.set_loop_lag_microseconds(usage.loop_lag_microseconds() + (5 * lag.count()));
        reports.push_back(&report);
      }
      detector_.Update(reports, kRoundBytes, now_);
      const std::vector<NodeId>& nodes = detector_.starved_nodes();
      state_.cluster.mutable_starved_nodes()->Assign(nodes.begin(), nodes.end());
    }
  }

  ControlState state_;
  StarvationDetector detector_{state_};
  std::vector<wire::ProcessReport> reports_;
  Time now_{};
};

TEST_F(StarvationDetectorTest, FindsLastingLagWithinSeconds) {
  RunFor(2s, {{3, 20ms}, {40, 300ms}});
  EXPECT_THAT(detector_.starved_nodes(), ElementsAre(3, 40));
}

TEST_F(StarvationDetectorTest, IgnoresPausesSmallLagsAndGeneralOverload) {
  for (int count = 0; count < 10; ++count) {
    RunFor(kReportInterval, {{3, 2s}});
    RunFor(5s, {});
  }
  RunFor(60s, {{3, 4ms}}, /*typical_lag=*/100us);
  RunFor(60s, {{3, 300ms}}, /*typical_lag=*/100ms);
  EXPECT_THAT(detector_.starved_nodes(), IsEmpty());
}

TEST_F(StarvationDetectorTest, NodeStaysStarvedAfterItsLagHasEnded) {
  RunFor(10s, {{3, 20ms}});
  RunFor(30s, {});
  EXPECT_THAT(detector_.starved_nodes(), ElementsAre(3));
  RunFor(10s, {});
  EXPECT_THAT(detector_.starved_nodes(), IsEmpty());
}

TEST_F(StarvationDetectorTest, SelectsTheWorstHalfOfAGroupUntilAnotherNodeIsMuchWorse) {
  std::map<NodeId, Duration> lags;
  for (NodeId node = 0; node < kGroupSize; ++node) lags[node] = 20ms + (node * 1ms);
  RunFor(10s, lags);
  EXPECT_THAT(detector_.starved_nodes(), ElementsAre(4, 5, 6, 7));
  lags[0] = 40ms;
  lags[1] = 200ms;
  RunFor(60s, lags);
  EXPECT_THAT(detector_.starved_nodes(), ElementsAre(1, 5, 6, 7));
}

TEST_F(StarvationDetectorTest, SelectsAnEighthOfTheCluster) {
  std::map<NodeId, Duration> lags;
  for (NodeId node = 0; node < kNodeCount; node += 3) lags[node] = 50ms;
  RunFor(10s, lags);
  EXPECT_THAT(detector_.starved_nodes(), SizeIs(kNodeCount / 8));
}

TEST_F(StarvationDetectorTest, OnlyAStarvedNodeThatTrailsLosesQueriesAndThenData) {
  for (uint64_t number = 1; number <= 10; ++number) {
    const auto round = std::make_shared<Round>();
    round->plan.set_number(number);
    round->plan.set_planned_bytes(number * kRoundBytes);
    state_.rounds.push_back(round);
  }
  state_.cluster.set_planned_round(10);
  state_.cluster.set_planned_bytes(10 * kRoundBytes);
  for (wire::ProcessReport& report : reports_) report.set_applied_round(10);
  reports_[1].set_applied_round(8);
  reports_[2].set_applied_round(7);
  reports_[3].set_applied_round(1);
  const std::map<NodeId, Duration> lags = {{1, 20ms}, {2, 20ms}};
  RunFor(10s, lags);
  EXPECT_FALSE(detector_.IsOverloaded(2));
  RunFor(50s, lags);
  EXPECT_TRUE(detector_.IsOverloaded(2));
  EXPECT_EQ(detector_.GetCapacity(2), 1);
  RunFor(10s, lags);
  EXPECT_EQ(detector_.GetCapacity(2), 0.5);
  RunFor(10min, lags);
  EXPECT_FALSE(detector_.IsOverloaded(1));
  EXPECT_FALSE(detector_.IsOverloaded(3));
  RunFor(9min, {});
  EXPECT_THAT(detector_.starved_nodes(), ElementsAre(2));
  EXPECT_EQ(detector_.GetCapacity(2), 0.125);
  RunFor(2min, {});
  EXPECT_THAT(detector_.starved_nodes(), IsEmpty());
  EXPECT_FALSE(detector_.IsOverloaded(2));
  EXPECT_EQ(detector_.GetCapacity(2), 1);
}

TEST_F(StarvationDetectorTest, NewTermKeepsTheStarvedNodes) {
  state_.cluster.add_starved_nodes(3);
  detector_.StartTerm(now_);
  RunFor(20s, {});
  EXPECT_THAT(detector_.starved_nodes(), ElementsAre(3));
}

TEST_F(StarvationDetectorTest, StarvedNodeIsNoAggregator) {
  EXPECT_THAT(GetAggregators(state_, 0), ElementsAre(0, 2));
  for (const NodeId node : {0, 1}) state_.cluster.add_starved_nodes(node);
  EXPECT_THAT(GetAggregators(state_, 0), ElementsAre(2, 4));
}

}  // namespace
}  // namespace buftree
