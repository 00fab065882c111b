// A gateway that reaches the coordinators, but not the nodes, and its result streams.

#include "coordinator/balancing/move_planner.h"
#include "gateway/node_prober.h"
#include "simulation/cluster_fixture.h"
#include "simulation/control_proposer.h"

namespace buftree {
namespace {

using std::chrono::seconds;
using testing::StartsWith;

// Returns the sequence number of a batch with one lookup.
Task<Result<uint64_t>> CommitLookup(Gateway& gateway, std::string table_name) {
  BUFTREE_CO_ASSIGN(const UploadInfo upload, co_await gateway.BeginUpload(std::move(table_name)));
  const std::string key = GetTableRange(upload.table.id).lower + WorkloadGenerator::MakeKey(1);
  std::string packed;
  AppendEntry({.key = key, .kind = EntryKind::kLookup}, packed);
  BUFTREE_CO_RETURN_NOT_OK(co_await gateway.StoreSegment(upload.id, BuildSegment(packed, 0)));
  co_return co_await gateway.CommitBatch(upload.id, {},
                                         {.operation_count = 1, .has_queries = true});
}

// Reads until the batch is complete or the stream has ended.
Task<Status> AwaitResults(Gateway& gateway, uint64_t sequence) {
  BUFTREE_CO_ASSIGN(const TableInfo table, co_await gateway.GetResultTable(sequence));
  BUFTREE_CO_ASSIGN(const uint64_t id, co_await gateway.OpenResultStream(table.id, 0));
  BUFTREE_CO_RETURN_NOT_OK(co_await gateway.SubscribeToResults(id, std::vector(1, sequence)));
  while (true) {
    const Result<ResultEvents> events = co_await gateway.ReadResults(id, seconds(1));
    if (events.ok() && events->completed_sequences.empty()) continue;
    co_await gateway.CloseResultStream(id);
    co_return events.status();
  }
}

Task<Result<ExportChunk>> ReadFirstChunk(Gateway& gateway, std::string table_name) {
  BUFTREE_CO_ASSIGN(const ExportInfo info,
                    co_await gateway.BeginExport(std::move(table_name), {}, {}, 0));
  co_return co_await gateway.ReadExport(info.id, info.ranges.front());
}

Task<> ConfirmLater(Gateway& gateway, Runtime& runtime, Duration delay, uint64_t sequence) {
  co_await Sleep(runtime, delay);
  EXPECT_EQ(co_await gateway.ConfirmResults(std::vector(1, sequence)), Status::OK());
}

Task<> TrySubscribe(Gateway& gateway, uint64_t stream_id, std::vector<uint64_t> sequences) {
  std::ignore = co_await gateway.SubscribeToResults(stream_id, std::move(sequences));
}

// Subscribes to a batch, and again together with one that is confirmed after `delay`. Returns
// whether the first batch completes.
Task<Result<bool>> SubscribeBesideConfirmation(Gateway& gateway, Runtime& runtime,
                                               std::string table_name, Duration delay) {
  BUFTREE_CO_ASSIGN(const uint64_t first, co_await CommitLookup(gateway, table_name));
  BUFTREE_CO_ASSIGN(const uint64_t second, co_await CommitLookup(gateway, table_name));
  BUFTREE_CO_ASSIGN(const TableInfo table, co_await gateway.GetResultTable(first));
  BUFTREE_CO_ASSIGN(const uint64_t id, co_await gateway.OpenResultStream(table.id, 0));
  BUFTREE_CO_RETURN_NOT_OK(co_await gateway.SubscribeToResults(id, std::vector(1, first)));
  std::vector<Task<>> tasks;
  tasks.push_back(TrySubscribe(gateway, id, {first, second}));
  tasks.push_back(ConfirmLater(gateway, runtime, delay, second));
  co_await AwaitAll(runtime, std::move(tasks));
  for (int count = 0; count < 30; ++count) {
    BUFTREE_CO_ASSIGN(const ResultEvents events, co_await gateway.ReadResults(id, seconds(1)));
    if (std::ranges::contains(events.completed_sequences, first)) co_return true;
  }
  co_return false;
}

class DisconnectedGatewayTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.coordinator.node_timeout = std::chrono::hours(1);
    StartCluster(shape);
    SubmitUntilSaved(MakeInserts(0, kKeyCount));
    table_name_ = CallGateway<std::vector<TableInfo>>(0, &Gateway::ListTables)->front().name;
  }

  template <typename T, typename Call>
  Result<T> CallGateway(uint32_t id, Call call) {
    return cluster_->RunTask(
        cluster_->CallGateway<T>(cluster_->GetProcess(Role::kGateway, id), call, kTimeout));
  }

  void DisconnectNodes(const std::vector<uint32_t>& nodes) {
    for (const uint32_t node : nodes) {
      cluster_->network().Partition({cluster_->GetProcess(Role::kGateway, 0).address},
                                    {GetNode(node).address});
    }
  }

  Result<uint64_t> SubmitLookup(uint32_t gateway_id) {
    return CallGateway<uint64_t>(
        gateway_id, [&](Gateway& gateway) { return CommitLookup(gateway, table_name_); });
  }

  // Uses gateway 0.
  Status ReadResults(uint64_t sequence) {
    const auto call = [=](Gateway& gateway) {
      return AdaptStatus(AwaitResults(gateway, sequence));
    };
    return CallGateway<bool>(0, call).status();
  }

  void WaitForDisconnectedNodes(uint64_t node_count) {
    WaitForStatus([&](const Json& status) {
      const Json& gateway = status["processes"][cluster_->shape().node_count];
      return gateway["counters"].value("disconnected_node_count", uint64_t{0}) == node_count;
    });
  }

  std::string table_name_;
};

TEST_F(DisconnectedGatewayTest, RefusesBatchesAndIsReportedUntilThePartitionEnds) {
  DisconnectNodes({0, 1, 2});
  EXPECT_TRUE(IsRefusal(SubmitLookup(0).status()));
  WaitForDisconnectedNodes(3);
  EXPECT_THAT(SubmitLookup(0).status().message(), StartsWith(kCutOffFromNodesMessage));
  EXPECT_TRUE(SubmitLookup(1).ok());
  cluster_->network().Heal();
  WaitForDisconnectedNodes(0);
  EXPECT_TRUE(SubmitLookup(0).ok());
}

TEST_F(DisconnectedGatewayTest, GatewaysDetectACommonPartitionConcurrently) {
  for (const auto partition : {&SimulatedNetwork::Partition, &SimulatedNetwork::PartitionOneWay}) {
    (cluster_->network().*partition)({cluster_->GetProcess(Role::kGateway, 0).address,
                                      cluster_->GetProcess(Role::kGateway, 1).address},
                                     {GetNode(0).address, GetNode(1).address, GetNode(2).address});
    const Time start_time = cluster_->runtime().GetTime();
    for (const uint32_t gateway_id : {0, 1}) {
      const Status status = SubmitLookup(gateway_id).status();
      EXPECT_TRUE(IsRefusal(status)) << status;
      EXPECT_THAT(status.message(), StartsWith(kCutOffFromNodesMessage));
    }
    EXPECT_LT(cluster_->runtime().GetTime() - start_time, seconds(10));
    cluster_->network().Heal();
    RunFor(seconds(3));
    for (const uint32_t gateway_id : {0, 1}) EXPECT_TRUE(SubmitLookup(gateway_id).ok());
    RunFor(seconds(30));
  }
}

TEST_F(DisconnectedGatewayTest, GatewaysDetectClosedPortsConcurrently) {
  for (const uint32_t node : {0, 1, 2}) cluster_->network().CloseInboundPort(GetNode(node).address);
  const Time start_time = cluster_->runtime().GetTime();
  for (const uint32_t gateway_id : {0, 1}) {
    const Status status = SubmitLookup(gateway_id).status();
    EXPECT_TRUE(IsRefusal(status)) << status;
  }
  EXPECT_LT(cluster_->runtime().GetTime() - start_time, seconds(10));
}

TEST_F(DisconnectedGatewayTest, EndsAStreamThatNoNodeCanReach) {
  const uint64_t sequence = SubmitLookup(1).ValueOrDie();
  DisconnectNodes({0, 1, 2, 3});
  EXPECT_THAT(ReadResults(sequence).message(), StartsWith(kCutOffFromNodesMessage));
  const auto open_stream = [](Gateway& gateway) { return gateway.OpenResultStream(1, 0); };
  EXPECT_TRUE(IsRefusal(CallGateway<uint64_t>(0, open_stream).status()));
  cluster_->network().Heal();
  WaitForDisconnectedNodes(0);
  EXPECT_EQ(ReadResults(sequence), Status::OK());
}

TEST_F(DisconnectedGatewayTest, ServesStreamsAgainOnceOneNodeReturns) {
  ClusterShape shape = MakeShape();
  shape.coordinator.repair_delay = std::chrono::hours(1);
  StartCluster(shape);
  SubmitUntilSaved(MakeInserts(0, kKeyCount));
  const uint64_t sequence = SubmitLookup(1).ValueOrDie();
  DisconnectNodes({0});
  for (const uint32_t node : {1, 2, 3}) cluster_->KillProcess(GetNode(node));
  EXPECT_THAT(ReadResults(sequence).message(), StartsWith(kCutOffFromNodesMessage));
  WaitForStatus([](const Json& status) { return CountNodes(status, "down") == 3; });
  StartAllProcesses();
  WaitForStatus([](const Json& status) { return CountNodes(status, "up") == 4; });
  RunFor(seconds(5));
  EXPECT_EQ(ReadResults(sequence), Status::OK());
}

TEST_F(DisconnectedGatewayTest, KeepsAStreamWhileTheNodesArePaused) {
  const uint64_t sequence = SubmitLookup(1).ValueOrDie();
  for (uint32_t node = 0; node < cluster_->shape().node_count; ++node) {
    SimulatedRuntime* runtime = GetNode(node).runtime.get();
    runtime->Pause();
    cluster_->runtime().Schedule(seconds(40), [runtime] { runtime->Resume(); });
  }
  EXPECT_EQ(ReadResults(sequence), Status::OK());
}

using SubscriptionTest = DisconnectedGatewayTest;

TEST_F(SubscriptionTest, FailedSubscriptionLeavesTheEarlierOne) {
  Runtime& runtime = *cluster_->GetProcess(Role::kGateway, 0).runtime;
  for (int step = 0; step < 10; ++step) {
    const auto call = [&](Gateway& gateway) {
      return SubscribeBesideConfirmation(gateway, runtime, table_name_,
                                         std::chrono::microseconds(100 * step));
    };
    EXPECT_TRUE(CallGateway<bool>(0, call).ValueOrDie()) << step;
  }
}

TEST_F(DisconnectedGatewayTest, RefusesToExport) {
  DisconnectNodes({0, 1, 2, 3});
  const auto chunk = CallGateway<ExportChunk>(
      0, [&](Gateway& gateway) { return ReadFirstChunk(gateway, table_name_); });
  EXPECT_THAT(chunk.status().message(), StartsWith(kCutOffFromNodesMessage));
}

TEST_F(DisconnectedGatewayTest, RowsOfADisconnectedGroupPassThroughAnotherGroup) {
  for (const std::vector<uint32_t>& last_group : {std::vector<uint32_t>{3}, {2, 3}}) {
    ClusterShape shape = MakeShape();
    shape.coordinator.group_size = last_group.front();
    shape.coordinator.min_move_bytes = kGiB;
    StartCluster(shape);
    ControlProposer proposer(*cluster_);
    SubmitUntilSaved(MakeInserts(0, kKeyCount));
    ASSERT_EQ(proposer.Propose(MakeSetReplicas(GetTableRange(1), {3, 0})), Status::OK());
    WaitForRepair();
    const uint64_t sequence = SubmitLookup(1).ValueOrDie();
    DisconnectNodes(last_group);
    EXPECT_EQ(ReadResults(sequence), Status::OK()) << last_group.size();
  }
}

TEST_F(DisconnectedGatewayTest, ServesDespiteOneBrokenLink) {
  for (uint32_t node = 0; node < cluster_->shape().node_count; ++node) {
    DisconnectNodes({node});
    for (int count = 0; count < 4; ++count) {
      EXPECT_EQ(ReadResults(SubmitLookup(0).ValueOrDie()), Status::OK());
      RunFor(seconds(5));
    }
    cluster_->network().Heal();
    WaitForDisconnectedNodes(0);
  }
}

}  // namespace
}  // namespace buftree
