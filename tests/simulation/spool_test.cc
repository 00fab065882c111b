// Rows that wait on a node's disk delay no other stream, and are computed again if they
// cannot be read.

#include <algorithm>
#include <chrono>
#include <deque>
#include <string>

#include <gtest/gtest-spi.h>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

Task<Result<bool>> OpenStream(Gateway& gateway, uint64_t sequence) {
  BUFTREE_CO_ASSIGN(const uint64_t stream_id,
                    co_await gateway.OpenResultStream(/*table_id=*/1, /*owner=*/0));
  co_return co_await AdaptStatus(gateway.SubscribeToResults(stream_id, {sequence}));
}

class SpoolTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 2;
    StartCluster(shape);
    SubmitUntilSaved(MakeInserts(0, kKeyCount));
    WaitForRepair();
  }

  static Batch MakeRanges(size_t range_count) {
    return Batch(range_count, {.type = Operation::Type::kRange, .key = "0", .end_key = "a"});
  }

  void OpenPausedStreams(int stream_count, size_t range_count) {
    for (int count = 0; count < stream_count; ++count) {
      SubmitUntilSaved(MakeRanges(range_count));
      const uint64_t sequence = client_->last_sequence();
      const auto subscribe = [sequence](Gateway& gateway) { return OpenStream(gateway, sequence); };
      ASSERT_TRUE(cluster_
                      ->RunTask(cluster_->CallGateway<bool>(cluster_->GetProcess(Role::kGateway, 0),
                                                            subscribe, kTimeout))
                      .ok());
    }
  }

  static uint64_t SumCounters(const Json& status, const std::string& name) {
    return GetNodeCounter(status, 0, name) + GetNodeCounter(status, 1, name);
  }
};

TEST_F(SpoolTest, UnreadableRowsAreComputedAgain) {
  SubmitUntilSaved(MakeRanges(4));
  cluster_->Spawn(client_->FetchResults(seconds(2)));
  WaitForStatus([](const Json& status) { return SumCounters(status, "spooled_bytes") > 0; });
  for (const uint32_t id : {0, 1}) GetNode(id).disk.FailReads("result-spool", {.failure_count = 3});
  ASSERT_TRUE(
      cluster_->simulator().RunUntil([&] { return !client_->HasOutstandingResults(); }, kTimeout));
  EXPECT_GT(SumCounters(GetStatus(), "damage_count"), 0);
  EXPECT_EQ(GetNode(0).start_count, 1);
  EXPECT_EQ(GetNode(1).start_count, 1);
  WaitForStatus([](const Json& status) { return SumCounters(status, "spooled_bytes") == 0; });
}

TEST_F(SpoolTest, PausedReadersDelayNoOtherStream) {
  ASSERT_NO_FATAL_FAILURE(OpenPausedStreams(/*stream_count=*/12, /*range_count=*/10));
  RunFor(seconds(5));
  SimulatedClient other_client(*cluster_, history_, "other", "other");
  cluster_->RunTask(other_client.CreateTable());
  Batch batch = MakeInserts(0, 100);
  batch.append_range(MakeBatch(Operation::Type::kLookup, 0, kKeyCount));
  ASSERT_EQ(cluster_->RunTask(other_client.SubmitBatches({batch})), 1);
  const Time start_time = cluster_->simulator().GetTime();
  cluster_->RunTask(other_client.FetchResults());
  EXPECT_FALSE(other_client.HasOutstandingResults());
  EXPECT_LT(cluster_->simulator().GetTime() - start_time, seconds(10));
}

TEST_F(SpoolTest, PausedReadersDelayNoReaderOfTheSameKeys) {
  SimulatedClient active_client(*cluster_, history_, "active");
  const auto measure_range_duration = [&] {
    EXPECT_EQ(cluster_->RunTask(active_client.SubmitBatches({MakeRanges(1)})), 1);
    const Time start_time = cluster_->simulator().GetTime();
    cluster_->RunTask(active_client.FetchResults());
    EXPECT_FALSE(active_client.HasOutstandingResults());
    return cluster_->simulator().GetTime() - start_time;
  };
  constexpr Duration kMaxRangeDuration = seconds(10);
  EXPECT_LT(measure_range_duration(), kMaxRangeDuration);
  ASSERT_NO_FATAL_FAILURE(OpenPausedStreams(/*stream_count=*/20, /*range_count=*/1));
  EXPECT_LT(measure_range_duration(), kMaxRangeDuration);
}

// Known issue: each chunk is read back with its own request. See journal/many-machines.md.
TEST_F(SpoolTest, RowsOfManyStreamsAreReadBackInLargeRequests) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 2;
  shape.node_memory_bytes = 64 * kMiB;
  // The records stay in memory, so that the sweep reads nothing.
  shape.tree.flush_interval = std::chrono::hours(1);
  StartCluster(shape);
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  RunFor(seconds(5));
  const IoCounters before = GetNode(0).disk.GetCounters();

  std::deque<SimulatedClient> clients;
  for (int index = 0; index < 32; ++index) {
    SimulatedClient& client =
        clients.emplace_back(*cluster_, history_, "reader" + std::to_string(index));
    ASSERT_EQ(cluster_->RunTask(client.SubmitBatches({MakeRanges(3)})), 1);
  }
  for (SimulatedClient& client : clients) cluster_->Spawn(client.FetchResults(seconds(2)));
  const auto get_spooled_bytes = [](const Json& status) {
    return GetNodeCounter(status, 0, "spooled_bytes");
  };
  WaitForStatus([&](const Json& status) { return get_spooled_bytes(status) > kMiB; });
  ASSERT_TRUE(cluster_->simulator().RunUntil(
      [&] { return std::ranges::none_of(clients, &SimulatedClient::HasOutstandingResults); },
      kTimeout));

  const IoCounters after = GetNode(0).disk.GetCounters();
  const uint64_t mean_read_bytes =
      (after.read_bytes - before.read_bytes) / (after.read_count - before.read_count);
  // With smaller reads, a disk of 8 MiB/s and 200 IOPS returns rows more slowly than it stores
  // them.
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(mean_read_bytes, 8 * kMiB / 200), "mean_read_bytes");
}

}  // namespace
}  // namespace buftree
