#include "control/horizon.h"

#include <chrono>
#include <utility>
#include <vector>

#include "control/control_log_fixture.h"

namespace buftree {
namespace {

// The tables have the ids 1 and 2.
class TableHorizonTest : public ControlLogTest {
 protected:
  void SetUp() override {
    ControlLogTest::SetUp();
    ASSERT_EQ(CreateTable("other"), Status::OK());
  }

  // The batch has 10 operations.
  uint64_t CommitQueries(uint32_t table_id) {
    wire::ClientRequest request;
    request.mutable_commit_batch()->set_table_id(table_id);
    request.mutable_commit_batch()->set_operation_count(10);
    request.mutable_commit_batch()->set_has_queries(true);
    return ApplyRequest(request).sequence();
  }

  void ConfirmResults(uint64_t sequence) {
    wire::ClientRequest request;
    request.mutable_confirm_results()->add_sequences(sequence);
    ApplyRequest(request);
  }

  void Subscribe(uint64_t sequence) {
    wire::ClientRequest request;
    request.mutable_subscribe()->set_stream_id(next_request_id_);
    request.mutable_subscribe()->set_table_id(state_.FindBatch(sequence)->table_id());
    request.mutable_subscribe()->add_sequences(sequence);
    ASSERT_EQ(GetStatus(ApplyRequest(request)), Status::OK());
  }

  void PlanRound() {
    wire::Command command;
    command.mutable_plan_round()->set_byte_limit(kMiB);
    ApplyCommand(command);
  }

  // Also lets the history expire.
  void ReportProgress(uint64_t answered_round = 0, Duration elapsed_time = Duration(1)) {
    wire::Command command;
    wire::RecordProgress& progress = *command.mutable_record_progress();
    progress.set_elapsed_time(elapsed_time.count());
    progress.set_answered_round(answered_round);
    progress.set_result_retention(Duration::max().count());
    ApplyCommand(command);
  }

  using Gaps = std::vector<std::pair<uint64_t, uint64_t>>;

  // Returns the gaps of the first table that has pins.
  Gaps ScanGaps() {
    PlanRound();
    ReportProgress(0, std::chrono::seconds(1));
    Gaps gaps;
    for (const auto& gap : state_.cluster.table_horizons(0).gaps()) {
      gaps.emplace_back(gap.first_stamp(), gap.end_stamp());
    }
    return gaps;
  }
};

TEST_F(TableHorizonTest, GapsLieBetweenResultsAndExports) {
  const uint64_t stamp = state_.cluster.next_stamp();
  CommitQueries(1);
  ConfirmResults(CommitQueries(1));
  BeginExport(/*owner=*/0);
  CommitQueries(2);
  const uint64_t sequence = CommitQueries(1);
  ConfirmResults(CommitQueries(1));
  EXPECT_EQ(ScanGaps(),
            Gaps({{stamp + 11, stamp + 20}, {stamp + 21, stamp + 30}, {stamp + 41, stamp + 50}}));

  ReloadSnapshot();
  ConfirmResults(sequence);
  ReportProgress();
  EXPECT_TRUE(IsInGap(state_, 1, stamp + 21));
  EXPECT_EQ(ScanGaps(), Gaps({{stamp + 11, stamp + 20}, {stamp + 21, stamp + 50}}));
}

TEST_F(TableHorizonTest, OnlyTheLargestGapsArePublished) {
  for (int count = 0; count < 20; ++count) {
    CommitQueries(1);
    ConfirmResults(CommitQueries(1));
  }
  ConfirmResults(CommitQueries(1));
  const Gaps gaps = ScanGaps();
  ASSERT_EQ(gaps.size(), 8);
  EXPECT_EQ(gaps.back().second - gaps.back().first, 19);
}

TEST_F(TableHorizonTest, EntriesOfVersion4PublishNoGaps) {
  entry_version_ = 4;
  CommitQueries(1);
  ConfirmResults(CommitQueries(1));
  EXPECT_EQ(ScanGaps(), Gaps());
}

TEST_F(TableHorizonTest, ResultsAndExportsHoldOnlyTheirOwnTable) {
  const uint64_t first_stamp = state_.cluster.next_stamp();
  const uint64_t sequence = CommitQueries(1);
  BeginExport(/*owner=*/0);
  ConfirmResults(CommitQueries(2));
  PlanRound();
  ReportProgress();
  EXPECT_EQ(GetTableHorizon(state_, 1), first_stamp);
  EXPECT_EQ(GetTableHorizon(state_, 2), first_stamp + 20);

  ReloadSnapshot();
  ReportProgress();
  EXPECT_EQ(GetTableHorizon(state_, 1), first_stamp);
  ConfirmResults(sequence);
  ReportProgress();
  EXPECT_EQ(GetTableHorizon(state_, 1), first_stamp + 10);
}

TEST_F(TableHorizonTest, EntriesOfVersion2KeepOneHorizon) {
  entry_version_ = 2;
  const uint64_t first_stamp = state_.cluster.next_stamp();
  CommitQueries(1);
  const uint64_t sequence = CommitQueries(2);
  Subscribe(sequence);
  PlanRound();
  ConfirmResults(sequence);
  ReportProgress();
  EXPECT_EQ(GetTableHorizon(state_, 2), first_stamp);
  EXPECT_EQ(state_.cluster.cancelled_queries_size(), 0);
}

TEST_F(TableHorizonTest, CancelledIntervalsAreFewAndEndWithTheirRounds) {
  for (int count = 0; count < 1000; ++count) {
    CommitQueries(1);
    const uint64_t sequence = CommitQueries(2);
    Subscribe(sequence);
    PlanRound();
    ConfirmResults(sequence);
  }
  ASSERT_EQ(state_.cluster.cancelled_queries_size(), 256);
  ReportProgress(state_.cluster.planned_round() - 1);
  ASSERT_EQ(state_.cluster.cancelled_queries_size(), 1);
  EXPECT_EQ(state_.cluster.cancelled_queries(0).first_stamp(), state_.cluster.next_stamp() - 10);
  EXPECT_EQ(state_.cluster.cancelled_queries(0).end_stamp(), state_.cluster.next_stamp());
}

}  // namespace
}  // namespace buftree
