#include "node/stream_throttle.h"

#include <algorithm>
#include <optional>

#include "node/replica_fixture.h"
#include "tree/queries/stored_query.h"

namespace buftree {
namespace {

using std::chrono::seconds;

constexpr uint64_t kRecordCount = 8000;
constexpr uint64_t kStreamId = uint64_t{2} << kRequestCounterBits;
constexpr uint64_t kQueryRound = 2;
constexpr Stamp kQueryStamp = 5;

class StreamThrottleTest : public ReplicaFixture {
 protected:
  void SetUp() override {
    ReplicaFixture::SetUp();
    spool_.emplace(ResultSpool::Open(runtime_, disk_).ValueOrDie());
    repeater_.emplace(runtime_, client_, *local_);
    throttle_.emplace(runtime_, *local_, *spool_, *repeater_);
  }

  // Hands the throttle ranges over all keys, as the tree does when it suspends the stream.
  void SuspendRanges(int range_count) {
    std::string packed;
    for (int count = 0; count < range_count; ++count) {
      tree::StoredQuery{"",     kQueryStamp, true, {kStreamId, kQueryRound}, {kNoLimit, kNoLimit},
                        kEndKey}
          .AppendTo(packed);
    }
    scope_.Spawn(throttle_->KeepQueries(kStreamId, kQueryRound - 1, packed));
  }

  // Returns the round through which the node's report completes the stream's batches.
  uint64_t GetReportedRound() const {
    return std::min(local_->GetAnsweredRound(),
                    throttle_->GetFloorRound(kStreamId).value_or(UINT64_MAX));
  }

  size_t TakeRowsFor(Duration duration) {
    size_t row_count = 0;
    simulator_.RunUntil(
        [&] {
          while (const std::optional<ResultChunk> chunk = local_->tree().TakeResults()) {
            row_count += TreeHarness::ToRows(chunk->packed).size();
          }
          return false;
        },
        duration);
    return row_count;
  }

  ControlClient client_{rpc_, control_, {kAddress}};
  std::optional<ResultSpool> spool_;
  std::optional<QueryRepeater> repeater_;
  std::optional<StreamThrottle> throttle_;
};

TEST_F(StreamThrottleTest, ResumedRangeThatMeetsDamageHoldsItsRoundUntilItsLastRow) {
  AddRecords(0, kRecordCount, /*stamp=*/1);
  FinishRound(kQueryRound + 3, /*end_stamp=*/10);
  simulator_.RunTask(scope_, local_->WriteCheckpoint());
  disk_.FailReads("tree-data", {.offset = 100 * kKiB, .size = kIoAlignment});

  SuspendRanges(1);
  const size_t early_row_count = TakeRowsFor(seconds(5));
  ASSERT_GT(early_row_count, 0);
  ASSERT_FALSE(local_->tree().ListBlockedQueries().empty());
  EXPECT_LT(GetReportedRound(), kQueryRound);

  // Another replica answers for the damaged keys. The rows beyond them have not been taken.
  for (const KeyRange& range : RangeSet(local_->tree().GetDamagedRanges())) {
    local_->tree().QuarantineRange(range);
  }
  simulator_.RunFor(seconds(5));
  ASSERT_TRUE(local_->tree().ListBlockedQueries().empty());
  EXPECT_LT(GetReportedRound(), kQueryRound);

  EXPECT_GT(TakeRowsFor(seconds(5)), kRecordCount / 2);
  EXPECT_GE(GetReportedRound(), kQueryRound);
}

Task<Reply<wire::Propose>> AcceptProposal() { co_return Message<wire::Propose::Response>(); }

TEST_F(StreamThrottleTest, UnreadableQueriesHoldTheirRoundUntilTheyAreRepeated) {
  FinishRound(kQueryRound + 3, /*end_stamp=*/10);
  disk_.FailReads("result-spool");
  SuspendRanges(5000);
  simulator_.RunFor(seconds(5));
  ASSERT_EQ(repeater_->loss_count(), 1);
  EXPECT_LT(GetReportedRound(), kQueryRound);

  wire::Command command;
  rpc_.Serve<wire::Propose>([&](const Message<wire::Propose>& request) {
    command = request.body.command();
    return AcceptProposal();
  });
  simulator_.RunFor(seconds(30));
  EXPECT_EQ(command.report_lost_queries().stream_id(), kStreamId);
  EXPECT_GE(GetReportedRound(), kQueryRound);
  EXPECT_EQ(spool_->byte_count(), 0);
}

}  // namespace
}  // namespace buftree
