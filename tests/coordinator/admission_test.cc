#include "coordinator/admission/admission.h"

#include <chrono>
#include <deque>
#include <vector>

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class AdmissionTest : public testing::Test {
 protected:
  static wire::CommitBatch MakeCommit(uint32_t update_bytes, bool has_queries = false) {
    wire::CommitBatch commit;
    commit.add_segments()->set_packed_bytes(update_bytes);
    commit.set_has_queries(has_queries);
    return commit;
  }

  void Advance(Duration duration) {
    now_ += duration;
    admission_.Update(state_, 0, limits_, now_);
  }

  // Commits batches of 1 MiB as fast as they are admitted, and returns their number.
  int Flood(int second_count, uint64_t applied_bytes_per_second = kGiB) {
    wire::ClusterRecord& cluster = state_.cluster;
    int admitted_count = 0;
    for (int step = 0; step < 10 * second_count; ++step) {
      cluster.set_durable_bytes(std::min(
          cluster.committed_bytes(), cluster.durable_bytes() + (applied_bytes_per_second / 10)));
      for (Advance(milliseconds(100)); admission_.AdmitBatch(MakeCommit(kMiB)); ++admitted_count) {
        cluster.set_committed_bytes(cluster.committed_bytes() + kMiB);
      }
    }
    return admitted_count;
  }

  ControlState state_;
  AdmissionLimits limits_{.round_bytes = 4 * kMiB, .control_state_bytes = kGiB};
  Admission admission_;
  Time now_{};
};

TEST_F(AdmissionTest, ALargeBatchShutsOutOnlyOtherLargeBatches) {
  Advance({});
  ASSERT_TRUE(admission_.AdmitBatch(MakeCommit(kGiB)));
  EXPECT_FALSE(admission_.AdmitBatch(MakeCommit(kGiB)));
  EXPECT_EQ(admission_.GetWaitReason(), "backlog");
  EXPECT_TRUE(admission_.AdmitBatch(MakeCommit(kMiB)));
}

TEST_F(AdmissionTest, OthersCommitAtThreeQuartersOfTheRateAtWhichALargeBatchIsApplied) {
  state_.cluster.set_planned_round(1);
  state_.cluster.set_durable_round(1);
  Advance({});
  ASSERT_TRUE(admission_.AdmitBatch(MakeCommit(kGiB)));
  for (uint64_t step = 0; step < 1000; ++step) {
    state_.cluster.set_committed_bytes(kGiB + (step * 3 * kMiB));
    state_.cluster.set_durable_bytes(step * 4 * kMiB);
    Advance(seconds(1));
    ASSERT_TRUE(admission_.AdmitBatch(MakeCommit(3 * kMiB))) << step;
  }
}

TEST_F(AdmissionTest, BacklogHoldsATenthOfTheDeadlineWithinOneToEightRounds) {
  limits_.result_deadline = seconds(30);
  for (const auto& [applied_mebibytes, expected_mebibytes] :
       {std::pair(5, 15), {2, 6}, {1, 4}, {50, 32}}) {
    Flood(30, applied_mebibytes * kMiB);
    EXPECT_NEAR(admission_.limit_bytes(), expected_mebibytes * kMiB, 0.3 * kMiB);
    EXPECT_NEAR(Flood(10, applied_mebibytes * kMiB), 10 * applied_mebibytes, 1);
  }
}

TEST_F(AdmissionTest, RoundsWithAFixedLatencyStayFullInALargeCluster) {
  for (NodeId node = 0; node < 1000; ++node) state_.nodes[node].set_state(wire::NODE_STATE_UP);
  state_.cluster.set_group_size(25);
  limits_.result_deadline = seconds(90);
  limits_.round_bytes = 64 * kMiB;
  // Where each open round ends in the committed bytes. One closes every 3.5 s, whatever its size.
  std::deque<uint64_t> round_ends(4, 0);
  for (int round = 0; round < 100; ++round) {
    for (int step = 0; step < 35; ++step) {
      for (Advance(milliseconds(100)); admission_.AdmitBatch(MakeCommit(kMiB));) {
        state_.cluster.set_committed_bytes(state_.cluster.committed_bytes() + kMiB);
      }
    }
    state_.cluster.set_durable_bytes(round_ends.front());
    round_ends.pop_front();
    round_ends.push_back(
        std::min(state_.cluster.committed_bytes(), round_ends.back() + limits_.round_bytes));
  }
  EXPECT_EQ(round_ends.back() - round_ends.front(), 3 * limits_.round_bytes);
}

TEST_F(AdmissionTest, IdleTimeDoesNotLowerTheBacklogLimit) {
  limits_.result_deadline = seconds(30);
  for (int index = 0; index < 100; ++index) Advance(seconds(1));
  EXPECT_EQ(admission_.limit_bytes(), 32 * kMiB);
}

TEST_F(AdmissionTest, RepeatedQueriesDoNotRaiseTheBacklogLimit) {
  Advance({});
  state_.batches[1].set_was_routed(true);
  state_.unrouted_sequences.insert(1);
  state_.cluster.set_committed_bytes(33 * kMiB);
  Advance(seconds(1));
  EXPECT_EQ(admission_.limit_bytes(), 32 * kMiB);
}

TEST_F(AdmissionTest, LowestSustainableRatePacesUpdatesAndNotQueries) {
  limits_.result_deadline = seconds(30);
  limits_.sustainable_rates = {{0, 9.0 * kMiB}, {1, 2.0 * kMiB}};
  EXPECT_NEAR(Flood(100), 2 * (100 + 3), 1);
  EXPECT_EQ(admission_.GetWaitReason(), "sweep");
  EXPECT_TRUE(admission_.AdmitBatch(MakeCommit(0, true)));
  limits_.sustainable_rates.pop_back();
  Flood(1);
  EXPECT_NEAR(Flood(10), 90, 1);
}

TEST_F(AdmissionTest, RateFarBelowTheMedianIsRaisedByAtMostAFifth) {
  limits_.result_deadline = seconds(30);
  for (uint32_t node = 0; node < 8; ++node) state_.nodes[node].set_state(wire::NODE_STATE_UP);
  // The nodes that are not listed report no limit.
  const auto measure_rate = [&](const std::vector<double>& mebibytes_per_second) {
    limits_.sustainable_rates.clear();
    for (const double rate : mebibytes_per_second) {
      limits_.sustainable_rates.emplace_back(limits_.sustainable_rates.size(), rate * kMiB);
    }
    Flood(100);
    return Flood(100) / 100.0;
  };
  EXPECT_NEAR(measure_rate({5}), 6, 0.05);
  EXPECT_NEAR(measure_rate({5, 10, 10, 10}), 6, 0.05);
  EXPECT_NEAR(measure_rate({5, 7, 7, 7}), 5.6, 0.05);
  EXPECT_NEAR(measure_rate({5, 5, 5, 5}), 5, 0.05);
}

TEST_F(AdmissionTest, RatesThatDropInTurnAdmitTheirMean) {
  limits_.result_deadline = seconds(100);
  int admitted_count = 0;
  for (uint32_t index = 0; index < 100; ++index) {
    limits_.sustainable_rates = {{index % 2, 4.0 * kMiB}, {1 - (index % 2), 12.0 * kMiB}};
    admitted_count += Flood(1);
  }
  EXPECT_NEAR(admitted_count, 800, 50);
}

TEST_F(AdmissionTest, ShortDropsAmongAThousandNodesDelayNothing) {
  limits_.result_deadline = seconds(90);
  limits_.sustainable_rates = {{0, 8.0 * kMiB}};
  Flood(60);
  int admitted_count = 0;
  // At any time, 50 nodes report a rate near 0, each for 5 s.
  for (uint32_t phase = 0; phase < 20; ++phase) {
    limits_.sustainable_rates.clear();
    for (uint32_t node = 0; node < 1000; ++node) {
      limits_.sustainable_rates.push_back({node, node % 20 == phase ? 1 : 10.0 * kMiB});
    }
    // Another node holds the offer at 80% of the ordinary rate.
    limits_.sustainable_rates[0].bytes_per_second = 8.0 * kMiB;
    admitted_count += Flood(5);
  }
  EXPECT_NEAR(admitted_count, 8 * 100, 2);
}

TEST_F(AdmissionTest, ALargeBatchOverdrawsOnlyTheCreditOfLargeBatches) {
  limits_.result_deadline = seconds(30);
  limits_.sustainable_rates = {{0, 2.0 * kMiB}};
  Advance({});
  ASSERT_TRUE(admission_.AdmitBatch(MakeCommit(kGiB)));
  Advance(seconds(1));
  EXPECT_FALSE(admission_.AdmitBatch(MakeCommit(kGiB)));
  EXPECT_EQ(admission_.GetWaitReason(), "sweep");
  EXPECT_TRUE(admission_.AdmitBatch(MakeCommit(kMiB)));
}

TEST_F(AdmissionTest, ReportsTheAgeOfTheOldestUnansweredRound) {
  for (const uint64_t round : {1, 2}) {
    state_.cluster.set_planned_round(round);
    Advance(seconds(10));
  }
  Advance(seconds(5));
  EXPECT_EQ(admission_.result_delay(), seconds(15));
  state_.cluster.set_answered_round(1);
  Advance({});
  EXPECT_EQ(admission_.result_delay(), seconds(5));
}

TEST_F(AdmissionTest, TheControlStateStopsQueriesFirstAndThenUpdates) {
  limits_.control_state_bytes = kMiB;
  const auto fill_state = [&](bool has_queries) {
    for (Advance(seconds(1)); admission_.AdmitBatch(MakeCommit(1, has_queries));
         Advance(seconds(1))) {
      state_.batches[state_.batches.size()].add_segments();
      ASSERT_LT(state_.batches.size(), 10'000);
    }
  };
  fill_state(true);
  const size_t query_batch_count = state_.batches.size();
  EXPECT_EQ(admission_.GetWaitReason(), "control_state");
  fill_state(false);
  EXPECT_NEAR(state_.batches.size(), query_batch_count / 0.9, 5);
  state_.batches.clear();
  Advance(seconds(1));
  EXPECT_TRUE(admission_.AdmitBatch(MakeCommit(1, true)));
}

}  // namespace
}  // namespace buftree
