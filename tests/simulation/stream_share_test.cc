// A gateway divides the memory for results among owners first, and then among their streams.

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using StreamShareTest = ClusterFixture;

// Opens `other_stream_count` idle streams, and one that is subscribed 20 times without a read.
Task<Result<bool>> SubscribeRepeatedly(Gateway& gateway, std::vector<uint64_t> sequences,
                                       uint64_t owner, int other_stream_count) {
  BUFTREE_CO_ASSIGN(const TableInfo table, co_await gateway.GetResultTable(sequences.front()));
  uint64_t stream_id = 0;
  for (int index = 0; index <= other_stream_count; ++index) {
    BUFTREE_CO_ASSIGN(stream_id, co_await gateway.OpenResultStream(table.id, owner));
  }
  for (int index = 0; index < 20; ++index) {
    BUFTREE_CO_RETURN_NOT_OK(co_await gateway.SubscribeToResults(stream_id, sequences));
  }
  co_return true;
}

TEST_F(StreamShareTest, StreamsOfOneOwnerDoNotUseUpTheQuotaOfAnother) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, 1)));
  const std::vector<uint64_t> sequences = {client_->last_sequence()};
  const auto subscribe = [&](uint64_t owner, int other_stream_count) {
    const auto call = [&](Gateway& gateway) {
      return SubscribeRepeatedly(gateway, sequences, owner, other_stream_count);
    };
    return cluster_
        ->RunTask(
            cluster_->CallGateway<bool>(cluster_->GetProcess(Role::kGateway, 0), call, kTimeout))
        .status();
  };
  EXPECT_THAT(subscribe(/*owner=*/3, /*other_stream_count=*/500).message(),
              testing::HasSubstr("subscriptions that its client has not read"));
  EXPECT_EQ(subscribe(/*owner=*/2, /*other_stream_count=*/0), Status::OK());
}

}  // namespace
}  // namespace buftree
