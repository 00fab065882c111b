// A client may subscribe to a batch again at any time, and every completion follows all rows.

#include <chrono>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using RepeatedSubscriptionTest = ClusterFixture;

constexpr int kRepetitionCount = 100;
constexpr int kConcurrentCallCount = 3;

Task<> Subscribe(Gateway& gateway, uint64_t stream_id, uint64_t sequence) {
  EXPECT_EQ(co_await gateway.SubscribeToResults(stream_id, std::vector(1, sequence)), Status::OK());
}

Task<> SubscribeConcurrently(Gateway& gateway, Runtime& runtime, uint64_t stream_id,
                             uint64_t sequence, bool& is_finished) {
  for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
    std::vector<Task<>> calls;
    calls.reserve(kConcurrentCallCount);
    for (int index = 0; index < kConcurrentCallCount; ++index) {
      calls.push_back(Subscribe(gateway, stream_id, sequence));
    }
    co_await AwaitAll(runtime, std::move(calls));
  }
  is_finished = true;
}

// Discards the rows of a batch that is not open, as the Flight server does.
Task<> CountCompletions(Gateway& gateway, uint64_t stream_id, const bool& is_finished,
                        int& completion_count) {
  bool is_open = false;
  bool has_rows = false;
  while (!is_finished || is_open) {
    const auto events = co_await gateway.ReadResults(stream_id, std::chrono::seconds(1));
    if (!events.ok()) break;
    is_open |= !events->subscribed.empty();
    has_rows |= is_open && !events->rows.empty();
    if (events->completed_sequences.empty()) continue;
    EXPECT_TRUE(std::exchange(has_rows, false));
    is_open = false;
    ++completion_count;
  }
}

Task<Result<int>> ReadRepeatedly(Gateway& gateway, Runtime& runtime, uint64_t sequence) {
  BUFTREE_CO_ASSIGN(const TableInfo table, co_await gateway.GetResultTable(sequence));
  BUFTREE_CO_ASSIGN(const uint64_t stream_id, co_await gateway.OpenResultStream(table.id, 0));
  bool is_finished = false;
  int completion_count = 0;
  std::vector<Task<>> tasks;
  tasks.push_back(SubscribeConcurrently(gateway, runtime, stream_id, sequence, is_finished));
  tasks.push_back(CountCompletions(gateway, stream_id, is_finished, completion_count));
  co_await AwaitAll(runtime, std::move(tasks));
  co_return completion_count;
}

TEST_F(RepeatedSubscriptionTest, EachCompletionFollowsItsRows) {
  StartCluster();
  ASSERT_TRUE(Submit(MakeInserts(0, 1)));
  ASSERT_TRUE(Submit(MakeBatch(Operation::Type::kLookup, 0, 1)));
  // Some calls are then applied long after the others have completed.
  cluster_->network().SetConditions(
      {.reorder_probability = 0.05, .max_reorder_delay = std::chrono::milliseconds(400)});
  Process& process = cluster_->GetProcess(Role::kGateway, 0);
  const auto call = [&](Gateway& gateway) {
    return ReadRepeatedly(gateway, *process.runtime, client_->last_sequence());
  };
  const Result<int> count = cluster_->RunTask(cluster_->CallGateway<int>(process, call, kTimeout));
  ASSERT_EQ(count.status(), Status::OK());
  EXPECT_GT(*count, 0);
}

}  // namespace
}  // namespace buftree
