#include "node/range_server.h"

#include <optional>

#include "node/replica_fixture.h"

namespace buftree {
namespace {

constexpr uint64_t kRecordCount = 2000;
constexpr Stamp kEndStamp = 10;

class RangeServerTest : public ReplicaFixture {
 protected:
  using ReplicaFixture::ReplicaFixture;

  // Returns the number of entries in the first `max_call_count` responses to a backfill.
  size_t CountEntries(uint64_t min_round, int max_call_count) {
    wire::ReadRange request;
    *request.mutable_range() = ToWire(KeyRange());
    request.set_end_stamp(kEndStamp);
    request.set_min_round(min_round);
    request.set_includes_history(true);
    request.set_credit_bytes(16 * kKiB);
    size_t entry_count = 0;
    for (int count = 0; count < max_call_count; ++count) {
      const auto response =
          simulator_.RunTask(scope_, rpc_.Call(kAddress, request, std::chrono::seconds(10)))
              .ValueOrDie();
      for ([[maybe_unused]] const Entry entry : EntryRange(ViewBytes(response.payloads.front()))) {
        ++entry_count;
      }
      if (!response.body.has_next_request()) break;
      request = response.body.next_request();
    }
    return entry_count;
  }

  std::optional<RangeServer> server_;
};

TEST_F(RangeServerTest, LaterBackfillDoesNotContinueAnEarlierSnapshot) {
  server_.emplace(rpc_, *local_);
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    AddRecords(2 * index, (2 * index) + 1, /*stamp=*/0);
  }
  FinishRound(1, kEndStamp);
  const size_t read_count = CountEntries(/*min_round=*/1, /*max_call_count=*/1);
  ASSERT_LT(read_count, kRecordCount);
  simulator_.RunFor(std::chrono::seconds(1));

  // The copies of a layout change do not advance the end stamp. This one lies among the keys that
  // the first scan has read ahead.
  AddRecords((2 * read_count) + 1, (2 * read_count) + 2, /*stamp=*/0);
  FinishRound(2, kEndStamp);
  EXPECT_EQ(CountEntries(/*min_round=*/2, /*max_call_count=*/1000), kRecordCount + 1);
}

// The tree's horizon is 0, as after a backfill beside a snapshot.
class PinnedRangeServerTest : public RangeServerTest {
 protected:
  static constexpr Stamp kPinnedStamp = 3;
  static constexpr Stamp kLostStamp = 4;
  static constexpr Stamp kCommonHorizon = 8;

  void PrepareState(ControlState& state) override {
    state.cluster.set_common_horizon(kCommonHorizon);
    for (const Stamp stamp : {kPinnedStamp, kLostStamp}) {
      wire::ExportRecord& pin = state.exports[stamp];
      pin.set_id(stamp);
      pin.set_table_id(GetTableId(MakeKey(0)));
      pin.set_end_stamp(stamp);
      pin.set_is_lost(stamp == kLostStamp);
    }
  }
};

TEST_F(PinnedRangeServerTest, ExportOfAReleasedPinIsRefused) {
  server_.emplace(rpc_, *local_);
  AddRecords(0, 10, /*stamp=*/1);
  FinishRound(1, kEndStamp);
  for (Stamp stamp = 2; stamp <= kEndStamp; ++stamp) {
    wire::ReadRange request;
    *request.mutable_range() = ToWire(KeyRange{MakeKey(0), MakeKey(10)});
    request.set_end_stamp(stamp);
    request.set_credit_bytes(16 * kKiB);
    const Status status =
        simulator_.RunTask(scope_, rpc_.Call(kAddress, request, std::chrono::seconds(10))).status();
    if (stamp == kPinnedStamp || stamp >= kCommonHorizon) {
      EXPECT_EQ(status, Status::OK()) << stamp;
    } else {
      EXPECT_TRUE(IsRefusal(status)) << stamp;
    }
  }
}

class SlowRangeServerTest : public RangeServerTest {
 protected:
  SlowRangeServerTest() : RangeServerTest({.max_blocking_delay = std::chrono::seconds(10)}) {}
};

TEST_F(SlowRangeServerTest, ScanThatYieldsEmptyChunksIsNotRefused) {
  server_.emplace(rpc_, *local_);
  // The snapshot includes none of these records, so each leaf-parent yields an empty chunk.
  AddRecords(0, 100 * kRecordCount, /*stamp=*/kEndStamp);
  FinishRound(1, kEndStamp + 1);
  simulator_.RunFor(std::chrono::hours(1));
  const Time start_time = simulator_.GetTime();
  EXPECT_EQ(CountEntries(/*min_round=*/1, /*max_call_count=*/1000), 0);
  // Longer than kStalledScanTimeout.
  EXPECT_GT(simulator_.GetTime() - start_time, std::chrono::seconds(40));
}

}  // namespace
}  // namespace buftree
