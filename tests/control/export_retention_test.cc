// How long pins and superseded sequence numbers last.

#include <chrono>
#include <vector>

#include "control/control_log_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::minutes;
using std::chrono::seconds;

class ExportRetentionTest : public ControlLogTest {
 protected:
  void RecordProgress(Duration elapsed_time) {
    wire::Command command;
    wire::RecordProgress& progress = *command.mutable_record_progress();
    progress.set_elapsed_time(elapsed_time.count());
    progress.set_insert_limit_bytes(kGiB);
    progress.set_history_retention(Duration(minutes(10)).count());
    ApplyCommand(command);
  }

  void StartTerm(uint64_t term) {
    wire::Command command;
    command.mutable_start_term()->set_term(term);
    ApplyCommand(command);
    command.mutable_complete_fence();
    ApplyCommand(command);
  }

  uint64_t GetPinnedTerm(uint64_t sequence) {
    return state_.exports.extract(BeginExport(0, sequence).request_id()).mapped().term();
  }

  // Commits 200 batches per second, and returns the end stamps by sequence number.
  std::vector<uint64_t> CommitBatches(uint64_t batch_count) {
    std::vector<uint64_t> end_stamps = {1};
    for (uint64_t number = 1; number <= batch_count; ++number) {
      wire::ClientRequest request;
      request.mutable_commit_batch()->set_table_id(1);
      request.mutable_commit_batch()->set_operation_count(number * 7919 % 300);
      EXPECT_EQ(ApplyRequest(request).sequence(), number);
      end_stamps.push_back(end_stamps.back() + request.commit_batch().operation_count());
      RecordProgress(milliseconds(5));
    }
    return end_stamps;
  }

  Result<uint64_t> PinSequence(uint64_t sequence) {
    const wire::Outcome outcome = BeginExport(0, sequence);
    ARROW_RETURN_NOT_OK(GetStatus(outcome));
    return state_.exports.extract(outcome.request_id()).mapped().end_stamp();
  }
};

TEST_F(ExportRetentionTest, EverySequenceOfManySmallBatchesLastsForTheRetention) {
  const std::vector<uint64_t> end_stamps = CommitBatches(60'000);
  ReloadSnapshot();
  EXPECT_LE(state_.history.size(), 16'384);
  for (uint64_t sequence = 0; sequence < end_stamps.size(); ++sequence) {
    ASSERT_EQ(PinSequence(sequence), end_stamps[sequence]) << sequence;
  }
  // The batches took 5 minutes.
  RecordProgress(minutes(6));
  EXPECT_TRUE(PinSequence(11'900).status().IsInvalid());
  EXPECT_EQ(PinSequence(12'000), end_stamps[12'000]);
}

TEST_F(ExportRetentionTest, EntriesOfVersion2KeepOnlyTheLatestSequences) {
  entry_version_ = 2;
  CommitBatches(17'000);
  EXPECT_EQ(state_.history.front().sequence(), 17'001 - 16'384);
}

TEST_F(ExportRetentionTest, PinHasTheTermThatCommittedItsSequenceAfterRecordsAreMerged) {
  constexpr uint64_t kBatchCount = 17'000;
  constexpr uint64_t kBatchesPerTerm = 101;
  for (uint64_t index = 0; index < kBatchCount; ++index) {
    if (index % kBatchesPerTerm == 0) StartTerm(1 + index / kBatchesPerTerm);
    SubmitBatch(0);
    RecordProgress(milliseconds(5));
  }
  ReloadSnapshot();
  ASSERT_LT(state_.history.size(), kBatchCount / 2);
  for (uint64_t index = 0; index < kBatchCount; ++index) {
    ASSERT_EQ(GetPinnedTerm(1 + index), 1 + index / kBatchesPerTerm) << index;
  }
}

TEST_F(ExportRetentionTest, SequenceOfVersion2GetsTheFirstTermOfVersion3) {
  entry_version_ = 2;
  StartTerm(1);
  SubmitBatch(0);
  entry_version_ = 3;
  StartTerm(2);
  StartTerm(3);
  EXPECT_EQ(GetPinnedTerm(1), 2);
}

TEST_F(ExportRetentionTest, PinLastsForItsIdleTimeoutAfterAReadThatDidNotRenewIt) {
  wire::ClientRequest request;
  request.mutable_begin_export()->set_table_name(kTable);
  ASSERT_EQ(GetStatus(ApplyRequest(request)), Status::OK());
  RecordProgress(seconds(60) + minutes(10));
  EXPECT_EQ(state_.exports.size(), 1);
  RecordProgress(seconds(1));
  EXPECT_EQ(state_.exports.size(), 0);
}

}  // namespace
}  // namespace buftree
