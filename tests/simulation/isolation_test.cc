// One client or table does not stop or bloat the others.

#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

class IsolationTest : public ClusterFixture {
 protected:
  // Of the rows of one range over the whole table.
  static constexpr uint64_t kTableBytes = kKeyCount * 180;

  void SetUp() override {
    StartCluster();
    other_client_.emplace(*cluster_, history_, "other", "other");
    cluster_->RunTask(other_client_->CreateTable());
    SubmitUntilSaved(MakeInserts(0, kKeyCount));
  }

  template <typename T>
  Result<T> CallGateway(std::function<Task<Result<T>>(Gateway&)> call) {
    return cluster_->RunTask(
        cluster_->CallGateway<T>(cluster_->GetProcess(Role::kGateway, 0), call, kTimeout));
  }

  uint64_t SubmitWholeTableRanges(size_t range_count) {
    SubmitUntilSaved(
        Batch(range_count, {.type = Operation::Type::kRange, .key = "0", .end_key = "a"}));
    return client_->last_sequence();
  }

  uint64_t OpenStream(uint64_t sequence) {
    const uint64_t stream_id = *CallGateway<uint64_t>(
        [](Gateway& gateway) { return gateway.OpenResultStream(/*table_id=*/1, /*owner=*/0); });
    EXPECT_TRUE(CallGateway<bool>([=](Gateway& gateway) {
                  return AdaptStatus(gateway.SubscribeToResults(stream_id, {sequence}));
                }).ok());
    return stream_id;
  }

  // Returns after `byte_limit` bytes of rows, or after a read without any event.
  uint64_t ReadRows(uint64_t stream_id, uint64_t byte_limit) {
    uint64_t byte_count = 0;
    for (bool has_event = true; has_event && byte_count < byte_limit;) {
      const ResultEvents events = *CallGateway<ResultEvents>(
          [=](Gateway& gateway) { return gateway.ReadResults(stream_id, seconds(10)); });
      for (const Bytes& rows : events.rows) byte_count += rows->size();
      expired_sequences_.append_range(events.expired_sequences);
      has_event =
          !events.rows.empty() || !events.subscribed.empty() || !events.expired_sequences.empty();
    }
    return byte_count;
  }

  // The lookups are too many to be answered ahead of the sweep.
  void ExpectOtherClientGetsResults() {
    Batch batch = MakeInserts(0, 100);
    for (int count = 0; count < 10; ++count) {
      batch.append_range(MakeBatch(Operation::Type::kLookup, 0, kKeyCount));
    }
    ASSERT_EQ(cluster_->RunTask(other_client_->SubmitBatches({batch})), 1);
    cluster_->RunTask(other_client_->FetchResults());
    EXPECT_FALSE(other_client_->HasOutstandingResults());
  }

  uint64_t GetMaxCounter(const std::string& name) {
    // Counters are not in every report.
    RunFor(seconds(2));
    const Json status = GetStatus();
    uint64_t value = 0;
    for (uint32_t id = 0; id < cluster_->shape().node_count; ++id) {
      value = std::max(value, GetNodeCounter(status, id, name));
    }
    return value;
  }

  void ExpectNoWorkRemains() {
    RunFor(seconds(10));
    EXPECT_EQ(GetMaxCounter("waiting_query_count"), 0);
    EXPECT_EQ(GetMaxCounter("spooled_bytes"), 0);
    const Json status = GetStatus();
    EXPECT_EQ(status["answered_round"], status["planned_round"]);
    ExpectOtherClientGetsResults();
  }

  // Overwrites the table 40 times, and returns the bytes of the largest tree.
  uint64_t OverwriteTable() {
    for (int count = 0; count < 40; ++count) SubmitUntilSaved(MakeInserts(0, kKeyCount));
    RunFor(seconds(90));
    return GetMaxCounter("tree_disk_bytes");
  }

  std::optional<SimulatedClient> other_client_;
  std::vector<uint64_t> expired_sequences_;
};

TEST_F(IsolationTest, ConfirmationCancelsTheQueriesOfAnOpenStream) {
  const uint64_t sequence = SubmitWholeTableRanges(3000);
  const uint64_t stream_id = OpenStream(sequence);
  ASSERT_GE(ReadRows(stream_id, kMiB), kMiB);
  cluster_->RunTask(client_->CancelResult());
  EXPECT_LT(ReadRows(stream_id, 30 * kTableBytes), 30 * kTableBytes);
  EXPECT_THAT(expired_sequences_, testing::ElementsAre(sequence));
  ExpectNoWorkRemains();
}

TEST_F(IsolationTest, DroppingTheTableCancelsItsQueries) {
  const uint64_t stream_id = OpenStream(SubmitWholeTableRanges(3000));
  ASSERT_GE(ReadRows(stream_id, kMiB), kMiB);
  ASSERT_EQ(cluster_->RunTask(client_->DropTable()), Status::OK());
  EXPECT_LT(ReadRows(stream_id, 30 * kTableBytes), 30 * kTableBytes);
  ExpectNoWorkRemains();
}

TEST_F(IsolationTest, LossOfTheStreamCancelsItsQueries) {
  ASSERT_GE(ReadRows(OpenStream(SubmitWholeTableRanges(3000)), kMiB), kMiB);
  Process& gateway = cluster_->GetProcess(Role::kGateway, 0);
  cluster_->KillProcess(gateway);
  cluster_->StartProcess(gateway);
  ExpectNoWorkRemains();
}

TEST_F(IsolationTest, StalledReaderStaysWithinItsSpoolQuota) {
  OpenStream(SubmitWholeTableRanges(300));
  RunFor(seconds(30));
  EXPECT_GT(GetMaxCounter("spooled_bytes"), 0);
  EXPECT_LT(GetMaxCounter("spooled_bytes"), cluster_->shape().node_memory_bytes);
  ExpectOtherClientGetsResults();
}

TEST_F(IsolationTest, StalledReaderDoesNotFillSmallDisks) {
  for (uint32_t id = 0; id < cluster_->shape().node_count; ++id) {
    GetNode(id).disk.SetCapacity(GetNode(id).disk.GetUsedBytes() + (4 * kMiB));
  }
  OpenStream(SubmitWholeTableRanges(300));
  RunFor(seconds(30));
  EXPECT_TRUE(Submit(MakeInserts(0, 100)));
  ExpectOtherClientGetsResults();
}

TEST_F(IsolationTest, SlowReaderGetsEveryRowBeyondItsQuota) {
  Batch batch = MakeBatch(Operation::Type::kLookup, 0, kKeyCount);
  for (uint64_t index = 0; index < 30; ++index) {
    batch.push_back({.type = Operation::Type::kRange,
                     .key = WorkloadGenerator::MakeKey(index),
                     .end_key = "a",
                     .limit = index % 2 == 0 ? std::optional(kKeyCount / 2) : std::nullopt});
  }
  SubmitUntilSaved(batch);
  cluster_->Spawn(client_->FetchResults(seconds(1)));
  // The suspended queries must not see these.
  for (int count = 0; count < 3; ++count) {
    RunFor(seconds(5));
    SubmitUntilSaved(MakeInserts(0, kKeyCount));
  }
  ASSERT_TRUE(cluster_->simulator().RunUntil([&] { return !client_->HasOutstandingResults(); },
                                             2 * kTimeout));
  EXPECT_GT(GetMaxCounter("stream_suspension_count"), 0);
}

TEST_F(IsolationTest, FastReaderOfAHugeResultSharesTheSweep) {
  const uint64_t stream_id = OpenStream(SubmitWholeTableRanges(3000));
  uint64_t byte_count = ReadRows(stream_id, kMiB);
  Batch batch;
  for (int count = 0; count < 10; ++count) {
    batch.append_range(MakeBatch(Operation::Type::kLookup, 0, kKeyCount));
  }
  ASSERT_EQ(cluster_->RunTask(other_client_->SubmitBatches({batch})), 1);
  cluster_->Spawn(other_client_->FetchResults());
  while (other_client_->HasOutstandingResults()) {
    ASSERT_LT(byte_count += ReadRows(stream_id, 1), 100 * kTableBytes);
  }
  EXPECT_GE(ReadRows(stream_id, kMiB), kMiB);
}

TEST_F(IsolationTest, PinsOfAnotherTableKeepNoOldVersions) {
  Batch batch = MakeInserts(0, 10);
  batch.append_range(MakeBatch(Operation::Type::kLookup, 0, 10));
  batch.append_range(MakeInserts(0, 10));
  ASSERT_EQ(cluster_->RunTask(other_client_->SubmitBatches({batch})), 1);
  ASSERT_TRUE(CallGateway<ExportInfo>([](Gateway& gateway) {
                return gateway.BeginExport("other", std::nullopt, {}, /*owner=*/0);
              }).ok());
  EXPECT_LT(OverwriteTable(), 3 * kTableBytes);
  cluster_->RunTask(other_client_->FetchResults());
  EXPECT_FALSE(other_client_->HasOutstandingResults());
}

TEST_F(IsolationTest, ReleasedPinsFreeTheirVersionsAndFail) {
  const uint64_t sequence = SubmitWholeTableRanges(1);
  const ExportInfo info = *CallGateway<ExportInfo>([](Gateway& gateway) {
    return gateway.BeginExport(SimulatedClient::kTableName, std::nullopt, {}, /*owner=*/0);
  });
  const auto list_pins = [&] {
    return Json::parse(
        *CallGateway<std::string>([](Gateway& gateway) { return gateway.ListPins(); }))["pins"];
  };
  const auto release_pins = [&](std::optional<std::string> table,
                                std::optional<std::string> session) {
    return *CallGateway<uint64_t>(
        [=](Gateway& gateway) { return gateway.ReleasePins(table, session, std::nullopt); });
  };
  EXPECT_LT(OverwriteTable(), 4 * kTableBytes);
  EXPECT_GT(GetMaxCounter("retained_bytes"), 0);
  const Json pins = list_pins();
  ASSERT_EQ(pins.size(), 2);
  EXPECT_EQ(pins[0]["session"], "session");
  EXPECT_EQ(pins[0]["first_sequence"], sequence);
  EXPECT_EQ(pins[1]["export"], std::to_string(info.id));
  EXPECT_EQ(pins[1]["later_operation_count"], 40 * kKeyCount);

  EXPECT_EQ(release_pins("other", std::nullopt), 0);
  EXPECT_EQ(release_pins(std::nullopt, "other"), 0);
  EXPECT_EQ(release_pins(std::nullopt, "session"), 1);
  EXPECT_EQ(release_pins(SimulatedClient::kTableName, std::nullopt), 1);
  EXPECT_TRUE(list_pins().empty());
  RunFor(seconds(90));
  EXPECT_LT(GetMaxCounter("tree_disk_bytes"), 3 * kTableBytes);
  EXPECT_EQ(GetMaxCounter("retained_bytes"), 0);
  const auto chunk = CallGateway<ExportChunk>(
      [&](Gateway& gateway) { return gateway.ReadExport(info.id, info.ranges.front()); });
  EXPECT_THAT(chunk.status().message(), HasSubstr("released by an operator"));
  const auto table =
      CallGateway<TableInfo>([=](Gateway& gateway) { return gateway.GetResultTable(sequence); });
  EXPECT_THAT(table.status().message(), HasSubstr("released by an operator"));
}

}  // namespace
}  // namespace buftree
