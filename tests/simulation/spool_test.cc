// Rows that wait on a node's disk delay no other stream, and are computed again if they
// cannot be read.

#include <algorithm>
#include <chrono>
#include <deque>
#include <optional>
#include <string>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

Task<Result<uint64_t>> OpenStream(Gateway& gateway, uint64_t sequence) {
  BUFTREE_CO_ASSIGN(const uint64_t stream_id,
                    co_await gateway.OpenResultStream(/*table_id=*/1, /*owner=*/0));
  const std::vector sequences = {sequence};
  BUFTREE_CO_RETURN_NOT_OK(co_await gateway.SubscribeToResults(stream_id, sequences));
  co_return stream_id;
}

Task<> DiscardResults(Gateway& gateway, uint64_t stream_id) {
  Status status;
  while (status.ok()) status = (co_await gateway.ReadResults(stream_id, seconds(1))).status();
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

  // Returns the id of a stream of gateway 0.
  uint64_t OpenPausedStream(size_t range_count) {
    SubmitUntilSaved(MakeRanges(range_count));
    const uint64_t sequence = client_->last_sequence();
    const auto subscribe = [sequence](Gateway& gateway) { return OpenStream(gateway, sequence); };
    Process& gateway = cluster_->GetProcess(Role::kGateway, 0);
    return cluster_->RunTask(cluster_->CallGateway<uint64_t>(gateway, subscribe, kTimeout))
        .ValueOrDie();
  }

  void OpenPausedStreams(int stream_count, size_t range_count) {
    for (int count = 0; count < stream_count; ++count) OpenPausedStream(range_count);
  }

  // The records stay in memory, so that the sweep is faster than the readers.
  void StartWithCachedRecords(size_t node_memory_bytes, size_t gateway_memory_bytes,
                              uint64_t disk_bytes_per_second = 0) {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 2;
    shape.node_memory_bytes = node_memory_bytes;
    shape.gateway_memory_bytes = gateway_memory_bytes;
    shape.tree.flush_interval = std::chrono::hours(1);
    if (disk_bytes_per_second != 0) {
      shape.cost_model = {.data_scale = 1, .disk_bytes_per_second = disk_bytes_per_second};
    }
    StartCluster(shape);
    SubmitUntilSaved(MakeInserts(0, kKeyCount));
    RunFor(seconds(5));
    if (disk_bytes_per_second != 0) cluster_->cost_model()->StartCharging();
  }

  void StartReaders(int stream_count, const Batch& batch, std::optional<Duration> result_deadline,
                    Duration read_interval) {
    for (int index = 0; index < stream_count; ++index) {
      SimulatedClient& reader =
          readers_.emplace_back(*cluster_, history_, "reader" + std::to_string(index));
      reader.set_result_deadline(result_deadline);
      EXPECT_EQ(cluster_->RunTask(reader.SubmitBatches({batch})), 1);
    }
    for (SimulatedClient& reader : readers_) cluster_->Spawn(reader.FetchResults(read_interval));
  }

  bool HaveReadersFinished() const {
    return std::ranges::none_of(readers_, &SimulatedClient::HasOutstandingResults);
  }

  // Returns the mean size of node 0's reads of its spool, once the readers have finished.
  uint64_t MeasureMeanReadBytes() {
    WaitForStatus(
        [](const Json& status) { return GetNodeCounter(status, 0, "spooled_bytes") > kMiB; });
    EXPECT_TRUE(cluster_->simulator().RunUntil([&] { return HaveReadersFinished(); }, kTimeout));
    const Json status = GetStatus();
    return GetNodeCounter(status, 0, "result_spool_read_bytes") /
           GetNodeCounter(status, 0, "result_spool_read_count");
  }

  static uint64_t SumCounters(const Json& status, const std::string& name) {
    return GetNodeCounter(status, 0, name) + GetNodeCounter(status, 1, name);
  }

  std::deque<SimulatedClient> readers_;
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

// With smaller reads, a disk of 8 MiB/s and 200 IOPS returns rows more slowly than it stores them.
constexpr uint64_t kMinMeanReadBytes = 8 * kMiB / 200;

TEST_F(SpoolTest, RowsOfManyStreamsAreReadBackInLargeRequests) {
  StartWithCachedRecords(64 * kMiB, kMiB);
  StartReaders(/*stream_count=*/32, MakeRanges(3), std::nullopt, /*read_interval=*/seconds(2));
  EXPECT_GE(MeasureMeanReadBytes(), kMinMeanReadBytes);
}

TEST_F(SpoolTest, RowsOfHundredsOfStreamsAreReadBackInLargeRequests) {
  StartWithCachedRecords(256 * kMiB, 64 * kMiB);
  // The sweep answers these together, with a few rows for each stream in each step.
  StartReaders(/*stream_count=*/250, MakeBatch(Operation::Type::kLookup, 0, kKeyCount),
               TreeOptions().result_deadline, /*read_interval=*/seconds(2));
  EXPECT_GE(MeasureMeanReadBytes(), kMinMeanReadBytes);
}

TEST_F(SpoolTest, LatencyOfAllStreamsSlowsTheSweepInsteadOfSpoolingRows) {
  StartWithCachedRecords(64 * kMiB, 256 * kMiB);
  StartReaders(/*stream_count=*/32, MakeBatch(Operation::Type::kLookup, 0, kKeyCount),
               TreeOptions().result_deadline, /*read_interval=*/{});
  for (int pause_count = 0; !HaveReadersFinished(); ++pause_count) {
    ASSERT_LT(pause_count, 100);
    for (const uint32_t id : {0, 1}) cluster_->GetProcess(Role::kGateway, id).runtime->Pause();
    RunFor(std::chrono::milliseconds(1500));
    for (const uint32_t id : {0, 1}) cluster_->GetProcess(Role::kGateway, id).runtime->Resume();
    RunFor(std::chrono::milliseconds(1));
  }
  RunFor(seconds(1));
  const Json status = GetStatus();
  EXPECT_GT(SumCounters(status, "result_wait_microseconds"), 1'000'000);
  EXPECT_EQ(SumCounters(status, "result_spool_read_count"), 0);
}

TEST_F(SpoolTest, StatusCountsRowsThatWaitForTheDiskButNotForTheClient) {
  StartWithCachedRecords(64 * kMiB, 64 * kMiB, /*disk_bytes_per_second=*/128 * kKiB);
  const uint64_t stream_id = OpenPausedStream(/*range_count=*/100);
  RunFor(seconds(60));
  ASSERT_GT(SumCounters(GetStatus(), "spooled_bytes"), 2 * kMiB);
  EXPECT_EQ(GetStatus()["result_delay_microseconds"], 0);

  Process& gateway = cluster_->GetProcess(Role::kGateway, 0);
  gateway.runtime->Post(
      [&] { gateway.client_calls->Spawn(DiscardResults(*gateway.gateway, stream_id)); });
  RunFor(seconds(8));
  ASSERT_GT(SumCounters(GetStatus(), "spooled_bytes"), 0);
  EXPECT_GT(GetStatus()["result_delay_microseconds"], 60'000'000);
  WaitForStatus([](const Json& status) { return status["result_delay_microseconds"] == 0; });
  // Unlike the delay, the counters are reported only every 250 ms.
  RunFor(std::chrono::milliseconds(250));
  EXPECT_EQ(SumCounters(GetStatus(), "spooled_bytes"), 0);
}

}  // namespace
}  // namespace buftree
