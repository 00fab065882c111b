#include "node/range_server.h"

#include <optional>

#include "node/replica_fixture.h"

namespace buftree {
namespace {

constexpr uint64_t kRecordCount = 2000;
constexpr Stamp kEndStamp = 10;

class RangeServerTest : public ReplicaFixture {
 protected:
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
  AddRecords(0, kRecordCount, /*stamp=*/0);
  FinishRound(1, kEndStamp);
  ASSERT_LT(CountEntries(/*min_round=*/1, /*max_call_count=*/1), kRecordCount);

  // The copies of a layout change do not advance the end stamp.
  AddRecords(kRecordCount, 2 * kRecordCount, /*stamp=*/0);
  FinishRound(2, kEndStamp);
  EXPECT_EQ(CountEntries(/*min_round=*/2, /*max_call_count=*/1000), 2 * kRecordCount);
}

}  // namespace
}  // namespace buftree
