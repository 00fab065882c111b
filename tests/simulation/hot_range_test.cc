// Hot ranges are spread over the nodes, stay correct under faults, and are gathered again.

#include <algorithm>
#include <chrono>
#include <ranges>

#include "block/entry.h"
#include "coordinator/balancing/move_planner.h"
#include "simulation/cluster_fixture.h"
#include "simulation/control_proposer.h"

namespace buftree {
namespace {

using std::chrono::seconds;

constexpr uint32_t kNodeCount = 8;
constexpr uint64_t kColdKeyCount = 4000;
constexpr uint64_t kBatchSize = 300;

class HotRangeTest : public ClusterFixture {
 protected:
  void StartLoadedCluster(HotRangePolicy policy, uint32_t group_size = 0,
                          uint64_t cooling_bytes_per_node = 256 * kKiB) {
    ClusterShape shape = MakeShape();
    shape.node_count = kNodeCount;
    shape.coordinator.group_size = group_size;
    shape.coordinator.hot_range_policy = policy;
    shape.coordinator.round_bytes_per_node = 8 * kKiB;
    shape.coordinator.cooling_bytes_per_node = cooling_bytes_per_node;
    // Only the traffic moves data.
    shape.coordinator.min_move_bytes = kGiB;
    StartCluster(shape);
    ASSERT_TRUE(Submit(MakeInserts(0, kColdKeyCount)));
  }

  // The keys of one merchant sort directly after the cold key with its index.
  static std::string MakeHotKey(uint64_t merchant, uint64_t time) {
    return WorkloadGenerator::MakeKey(merchant) + "/merchant/" + WorkloadGenerator::MakeKey(time);
  }

  // Half of the operations are on `merchant`, at the times that `get_time` returns.
  void SubmitBatches(int count, uint64_t merchant, const std::function<uint64_t()>& get_time) {
    SeededRandom& random = cluster_->random();
    for (int number = 0; number < count; ++number) {
      Batch batch = MakeInserts(0, kBatchSize);
      for (Operation& operation : batch) {
        const bool is_hot = get_time && random.GenerateBool(0.5);
        const uint64_t index = is_hot ? get_time() : random.GenerateBelow(kColdKeyCount);
        const auto make_key = [&](uint64_t offset) {
          return is_hot ? MakeHotKey(merchant, index + offset)
                        : WorkloadGenerator::MakeKey(index + offset);
        };
        operation.key = make_key(0);
        const uint64_t choice = random.GenerateBelow(100);
        if (choice >= 30) continue;
        operation = {.type = choice < 10 ? Operation::Type::kDelete : Operation::Type::kLookup,
                     .key = operation.key};
        if (choice < 28) continue;
        operation.type = Operation::Type::kRange;
        operation.end_key = make_key(random.GenerateBetween(1, 20));
        if (is_hot) operation.key = MakeHotKey(merchant, index - std::min<uint64_t>(index, 10));
      }
      SubmitUntilSaved(batch);
      if (number % 10 == 9) FetchResults();
    }
    FetchResults();
  }

  void SubmitAppends(int count, uint64_t merchant = 1000) {
    SubmitBatches(count, merchant,
                  [this] { return next_time_++ + cluster_->random().GenerateBelow(20); });
  }

  // Returns the most bytes that one node adds to its tree during `submit`, over the mean.
  double MeasureImbalance(const std::function<void()>& submit) {
    const Json before = WaitForRepair();
    submit();
    const Json after = WaitForRepair();
    std::vector<double> byte_counts;
    for (const uint32_t id : std::views::iota(0U, kNodeCount)) {
      byte_counts.push_back(static_cast<double>(GetNodeCounter(after, id, "applied_bytes") -
                                                GetNodeCounter(before, id, "applied_bytes")));
    }
    return std::ranges::max(byte_counts) * kNodeCount /
           std::ranges::fold_left(byte_counts, 0.0, std::plus());
  }

  void ReadWholeTable() {
    SubmitUntilSaved({{.type = Operation::Type::kRange, .key = "", .end_key = "z"},
                      {.type = Operation::Type::kRange, .key = "", .end_key = "z", .limit = 1500}});
    ReadTable();
  }

  uint64_t next_time_ = 0;
};

TEST_F(HotRangeTest, AppendsOverloadTwoNodesWithoutADefence) {
  StartLoadedCluster(HotRangePolicy::kNone);
  SubmitAppends(20);
  EXPECT_GT(MeasureImbalance([this] { SubmitAppends(30); }), 2);
}

TEST_F(HotRangeTest, StripingWaitsUntilEveryShardHasItsCopies) {
  StartLoadedCluster(HotRangePolicy::kMixed);
  WaitForRepair();
  // The refill cannot finish without node 1.
  Process& node = GetNode(0);
  cluster_->KillProcess(node);
  node.disk.Wipe();
  cluster_->network().Partition({node.address}, {GetNode(1).address});
  cluster_->StartProcess(node);
  RunFor(seconds(10));
  SubmitAppends(20);
  const Json status = GetStatus();
  ASSERT_GT(status["underreplicated_shard_count"], 0);
  EXPECT_THAT(status["hot_ranges"], testing::IsEmpty());

  cluster_->network().Heal();
  WaitForRepair();
  SubmitAppends(40);
  EXPECT_THAT(GetStatus()["hot_ranges"], testing::Not(testing::IsEmpty()));
  ReadWholeTable();
}

TEST_F(HotRangeTest, StatusNamesTheBusiestRangeAndItsNodes) {
  for (const HotRangePolicy policy : {HotRangePolicy::kNone, HotRangePolicy::kMixed}) {
    StartLoadedCluster(policy);
    SubmitAppends(50);
    const Json status = GetStatus();
    const Json& ranges = status["busiest_ranges"];
    ASSERT_THAT(ranges, testing::SizeIs(8));
    EXPECT_EQ(ranges[0]["table"], status["tables"][0]["table"]);
    EXPECT_GT(ranges[0]["traffic_percent"], 3 * ranges[1]["traffic_percent"].get<double>());
    if (policy == HotRangePolicy::kNone) {
      EXPECT_TRUE(ranges[0]["hot_range_id"].is_null());
      EXPECT_THAT(ranges[0]["nodes"], testing::SizeIs(2));
    } else {
      EXPECT_EQ(ranges[0]["hot_range_id"], status["hot_ranges"][0]["id"]);
      EXPECT_EQ(ranges[0]["nodes"], status["hot_ranges"][0]["nodes"]);
    }
  }
}

TEST_F(HotRangeTest, AppendsAreStriped) {
  for (const uint32_t group_size : {0, 4}) {
    StartLoadedCluster(HotRangePolicy::kMixed, group_size);
    SubmitAppends(20);
    EXPECT_THAT(GetStatus()["hot_ranges"], testing::Not(testing::IsEmpty()));
    EXPECT_LT(MeasureImbalance([this] { SubmitAppends(30); }), 1.35);
    ReadWholeTable();
    CheckRecordedHistory();
  }
}

TEST_F(HotRangeTest, AppendsAreStripedInAShardThatSpansTwoTables) {
  ClusterShape shape = MakeShape();
  shape.coordinator.round_bytes_per_node = 8 * kKiB;
  shape.coordinator.cooling_bytes_per_node = 256 * kKiB;
  shape.coordinator.min_move_bytes = kGiB;
  StartCluster(shape);
  ASSERT_TRUE(Submit(MakeInserts(0, kColdKeyCount)));
  SimulatedClient other_client(*cluster_, history_, "other", "other");
  cluster_->RunTask(other_client.CreateTable());
  ControlProposer proposer(*cluster_);
  const KeyRange range = {GetTableRange(1).lower + "z", GetTableRange(2).upper};
  ASSERT_EQ(proposer.Propose(MakeSetReplicas(range, {0, 1})), Status::OK());
  WaitForRepair();
  const Directory& directory = *proposer.state().directory;
  ASSERT_EQ(directory.GetRange(directory.FindShard(range.lower)).upper, range.upper);

  for (int count = 0; count < 10; ++count) {
    Batch batch = MakeInserts(0, kBatchSize);
    for (Operation& operation : batch)
      operation.key = "z" + WorkloadGenerator::MakeKey(next_time_++);
    SubmitUntilSaved(batch);
  }
  EXPECT_THAT(GetStatus()["hot_ranges"], testing::Not(testing::IsEmpty()));
}

TEST_F(HotRangeTest, AppendsToAdjacentMerchantsAreStripedOnceAndEarly) {
  // The default ratio of the cooling period to a round.
  StartLoadedCluster(HotRangePolicy::kMixed, 0, 8 * kMiB);
  const auto submit_batches = [this](int batch_count) {
    for (int count = 0; count < batch_count; ++count) {
      Batch batch = MakeInserts(0, 50);
      for (Operation& operation : batch) {
        operation.key =
            MakeHotKey(1000, next_time_ % 4) + "/" + WorkloadGenerator::MakeKey(next_time_);
        ++next_time_;
      }
      SubmitUntilSaved(batch);
    }
  };
  // As many records as FewBatchesForOneMerchantChangeNothing gives each merchant.
  submit_batches(12);
  EXPECT_THAT(WaitForRepair()["hot_ranges"], testing::SizeIs(1));
  EXPECT_LT(MeasureImbalance([&] { submit_batches(60); }), 1.35);
  EXPECT_THAT(GetStatus()["hot_ranges"], testing::SizeIs(1));
  ReadWholeTable();
}

TEST_F(HotRangeTest, FewBatchesForOneMerchantChangeNothing) {
  // The default ratio of the cooling period to a round.
  StartLoadedCluster(HotRangePolicy::kMixed, 0, 8 * kMiB);
  const auto submit_merchant = [this](int batch_count, uint64_t merchant) {
    for (int count = 0; count < batch_count; ++count) {
      Batch batch = MakeInserts(0, 150);
      for (Operation& operation : batch) operation.key = MakeHotKey(merchant, next_time_++);
      SubmitUntilSaved(batch);
    }
  };
  const Json before = WaitForRepair();
  for (const uint64_t merchant : {500, 1500, 2500}) {
    submit_merchant(4, merchant);
    SubmitBatches(30, 0, nullptr);
  }
  const Json after = WaitForRepair();
  EXPECT_THAT(after["hot_ranges"], testing::IsEmpty());
  EXPECT_EQ(after["shard_count"], before["shard_count"]);
  submit_merchant(16, 3500);
  EXPECT_THAT(GetStatus()["hot_ranges"], testing::Not(testing::IsEmpty()));
}

TEST_F(HotRangeTest, BurstLargerThanItsTableIsSpread) {
  const std::vector<std::vector<uint64_t>> merchant_lists = {
      {1000}, {1000, 1000, 1000, 1001}, {500, 2500}};
  std::vector<double> imbalances;
  imbalances.reserve(merchant_lists.size());
  for (const std::vector<uint64_t>& merchants : merchant_lists) {
    // The default ratio of the cooling period to a round.
    StartLoadedCluster(HotRangePolicy::kMixed, 0, 8 * kMiB);
    SeededRandom& random = cluster_->random();
    Batch burst = MakeInserts(0, 3 * kColdKeyCount);
    for (Operation& operation : burst) {
      const uint64_t merchant = merchants[random.GenerateBelow(merchants.size())];
      operation.key = MakeHotKey(merchant, random.GenerateBelow(100'000));
    }
    imbalances.push_back(MeasureImbalance([&] { SubmitUntilSaved(burst); }));
    ReadWholeTable();
    CheckRecordedHistory();
  }
  EXPECT_THAT(imbalances, testing::Each(testing::Lt(1.2)));
}

TEST_F(HotRangeTest, BurstIsSpreadInAShardThatIsTooLargeToCopy) {
  StartLoadedCluster(HotRangePolicy::kMixed, 0, 8 * kMiB);
  // No prefix separates the keys of the burst from their neighbours.
  SeededRandom& random = cluster_->random();
  for (int count = 0; count < 50; ++count) {
    Batch batch = MakeInserts(0, 100);
    for (Operation& operation : batch) {
      operation.key = WorkloadGenerator::MakeKey(random.GenerateBelow(kColdKeyCount));
      operation.value = random.GenerateString(2000);
    }
    SubmitUntilSaved(batch);
  }
  ControlProposer proposer(*cluster_);
  ASSERT_EQ(proposer.Propose(MakeSetReplicas(GetTableRange(1), {0, 1})), Status::OK());
  Batch burst = MakeInserts(0, 3 * kColdKeyCount);
  for (Operation& operation : burst) {
    operation.key = MakeHotKey(random.GenerateBetween(950, 1050), random.GenerateBelow(100'000));
  }
  EXPECT_LT(MeasureImbalance([&] { SubmitUntilSaved(burst); }), 1.2);
  ReadWholeTable();
}

TEST_F(HotRangeTest, LoadInKeyOrderIsStripedOnce) {
  StartLoadedCluster(HotRangePolicy::kMixed, 0, 4 * kMiB);
  const auto submit_batches = [this](int batch_count) {
    for (int count = 0; count < batch_count; ++count) {
      Batch batch = MakeInserts(0, 150);
      for (Operation& operation : batch) {
        // One merchant has most of the records before the overload is found.
        const uint64_t index = next_time_++;
        const uint64_t merchant = index < 750 ? std::min<uint64_t>(index, 100) : index;
        operation.key = MakeHotKey(kColdKeyCount + merchant, index);
      }
      SubmitUntilSaved(batch);
    }
  };
  submit_batches(7);
  submit_batches(40);
  EXPECT_THAT(GetStatus()["hot_ranges"], testing::SizeIs(1));
  ReadWholeTable();
}

TEST_F(HotRangeTest, StripedIntervalIsSeveralExportEndpoints) {
  StartLoadedCluster(HotRangePolicy::kStripe);
  SubmitAppends(150);
  WaitForRepair();
  const Result<ExportInfo> info = cluster_->RunTask(cluster_->CallGateway<ExportInfo>(
      cluster_->PickProcess(Role::kGateway),
      [](Gateway& gateway) {
        return gateway.BeginExport(SimulatedClient::kTableName, std::nullopt, {}, /*owner=*/0);
      },
      kTimeout));
  ASSERT_TRUE(info.ok());
  const auto endpoints = cluster_->RunTask(cluster_->CallGateway<std::vector<ExportEndpoint>>(
      cluster_->PickProcess(Role::kGateway),
      [&](Gateway& gateway) { return gateway.DivideExport(info->id, info->ranges); }, kTimeout));
  ASSERT_TRUE(endpoints.ok());
  const auto is_hot = [](const KeyRange& range) { return range.lower.contains("/merchant/"); };
  EXPECT_GE(std::ranges::count_if(*endpoints, is_hot, &ExportEndpoint::range), 2);
  ReadWholeTable();
}

// Reads one chunk from `first_key` as each of `owners`, and returns whether each has rows.
Task<Result<std::vector<bool>>> ReadFirstChunks(Gateway& gateway, std::string first_key,
                                                std::vector<uint64_t> owners) {
  std::vector<bool> has_rows;
  for (const uint64_t owner : owners) {
    BUFTREE_CO_ASSIGN(
        const ExportInfo info,
        co_await gateway.BeginExport(SimulatedClient::kTableName, std::nullopt, {}, owner));
    KeyRange range = GetTableRange(info.table.id);
    range.lower += first_key;
    BUFTREE_CO_ASSIGN(const ExportChunk chunk, co_await gateway.ReadExport(info.id, range));
    has_rows.push_back(chunk.packed->size() > 0);
  }
  co_return has_rows;
}

TEST_F(HotRangeTest, ExportsOfOneOwnerLeaveAStripeMergeToAnother) {
  StartLoadedCluster(HotRangePolicy::kStripe);
  SubmitAppends(40);
  // More than one chunk, so that a merge remains after a read.
  const std::string first_key = MakeHotKey(1000, next_time_);
  Batch batch = MakeInserts(0, 400);
  for (Operation& operation : batch) {
    operation.key = MakeHotKey(1000, next_time_++);
    operation.value += cluster_->random().GenerateString(4000);
  }
  SubmitUntilSaved(batch);
  WaitForRepair();
  const auto read_exports = [&](Gateway& gateway) {
    return ReadFirstChunks(gateway, first_key, {3, 3, 3, 2});
  };
  // The gateway has memory for two merges.
  EXPECT_THAT(*cluster_->RunTask(cluster_->CallGateway<std::vector<bool>>(
                  cluster_->PickProcess(Role::kGateway), read_exports, kTimeout)),
              testing::ElementsAre(true, true, false, true));
}

// Reads one chunk of each of two pins as three readers. Returns whether each read has rows.
Task<Result<std::vector<bool>>> ReadPairedChunks(Gateway& gateway, std::string first_key) {
  std::vector<bool> has_rows;
  for (int pin_index = 0; pin_index < 2; ++pin_index) {
    BUFTREE_CO_ASSIGN(const ExportInfo info, co_await gateway.BeginExport(
                                                 SimulatedClient::kTableName, std::nullopt, {}, 0));
    KeyRange range = GetTableRange(info.table.id);
    range.lower += first_key;
    for (uint64_t pair_id = 1; pair_id <= 3; ++pair_id) {
      BUFTREE_CO_ASSIGN(const ExportChunk chunk,
                        co_await gateway.ReadPairedExport(info.id, range, pair_id));
      has_rows.push_back(chunk.packed->size() > 0);
    }
  }
  co_return has_rows;
}

TEST_F(HotRangeTest, ReaderOfChangesGetsBothStripeMergesOrNeither) {
  StartLoadedCluster(HotRangePolicy::kStripe);
  SubmitAppends(40);
  const std::string first_key = MakeHotKey(1000, next_time_);
  Batch batch = MakeInserts(0, 400);
  for (Operation& operation : batch) {
    operation.key = MakeHotKey(1000, next_time_++);
    operation.value += cluster_->random().GenerateString(4000);
  }
  SubmitUntilSaved(batch);
  WaitForRepair();
  const auto read_exports = [&](Gateway& gateway) { return ReadPairedChunks(gateway, first_key); };
  EXPECT_THAT(*cluster_->RunTask(cluster_->CallGateway<std::vector<bool>>(
                  cluster_->PickProcess(Role::kGateway), read_exports, kTimeout)),
              testing::ElementsAre(true, true, false, true, true, false));
}

TEST_F(HotRangeTest, FixedRangeIsSpreadByEveryPolicy) {
  for (const auto policy :
       {HotRangePolicy::kMixed, HotRangePolicy::kStripe, HotRangePolicy::kScatter}) {
    StartLoadedCluster(policy);
    const auto submit = [this] {
      SubmitBatches(30, 1000, [this] { return cluster_->random().GenerateBelow(1000); });
    };
    submit();
    EXPECT_LT(MeasureImbalance(submit), 1.35);
    ReadWholeTable();
    CheckRecordedHistory();
  }
}

TEST_F(HotRangeTest, FixedRangeIsStripedIfItFollowsAnother) {
  StartLoadedCluster(HotRangePolicy::kMixed, 0, 8 * kMiB);
  const auto submit_fixed_range = [this](int batch_count, uint64_t merchant) {
    SeededRandom& random = cluster_->random();
    for (int count = 0; count < batch_count; ++count) {
      Batch batch = MakeInserts(0, kBatchSize);
      for (Operation& operation : batch) {
        operation.key = random.GenerateBool(0.35)
                            ? MakeHotKey(merchant, random.GenerateBelow(300))
                            : WorkloadGenerator::MakeKey(random.GenerateBelow(kColdKeyCount));
      }
      SubmitUntilSaved(batch);
    }
  };
  const Json before = WaitForRepair();
  submit_fixed_range(20, 1000);
  const Json after = WaitForRepair();
  EXPECT_GT(after["shard_count"], before["shard_count"]);
  EXPECT_THAT(after["hot_ranges"], testing::IsEmpty());
  submit_fixed_range(9, 3000);
  EXPECT_THAT(GetStatus()["hot_ranges"], testing::SizeIs(1));
  ReadWholeTable();
}

TEST_F(HotRangeTest, OneHotKeyIsNotStriped) {
  StartLoadedCluster(HotRangePolicy::kStripe);
  SubmitBatches(40, 1000, [] { return 7; });
  EXPECT_THAT(GetStatus()["hot_ranges"], testing::IsEmpty());
  ReadWholeTable();
}

TEST_F(HotRangeTest, DirectoryStaysBoundedWhileTheHotRangeMoves) {
  StartLoadedCluster(HotRangePolicy::kMixed);
  size_t max_range_count = 0;
  constexpr uint64_t kMerchantCount = 24;
  for (uint64_t merchant = 0; merchant < kMerchantCount; ++merchant) {
    SubmitAppends(10, merchant * 1013 % kColdKeyCount);
    RunFor(seconds(5));
    max_range_count = std::max(max_range_count, GetStatus()["hot_ranges"].size());
  }
  EXPECT_GT(max_range_count, 1);
  EXPECT_LT(max_range_count, kMerchantCount * 2 / 3);
  SubmitBatches(70, 0, nullptr);
  const Json status = WaitForStatus([](const Json& other) { return other["hot_ranges"].empty(); });
  EXPECT_LT(status["shard_count"], 24 * kNodeCount);
  ReadWholeTable();
  ReadEveryCopy();
}

TEST_F(HotRangeTest, ColdRangeIsMergedWhileAnOldResultIsUnconfirmed) {
  StartLoadedCluster(HotRangePolicy::kMixed);
  SimulatedClient late_client(*cluster_, history_, "late session");
  ASSERT_EQ(cluster_->RunTask(late_client.SubmitBatches(
                {{{.type = Operation::Type::kRange, .key = "", .end_key = "z"}}})),
            1);
  SubmitAppends(20);
  const auto count_max_stripes = [](const Json& status) {
    int count = 0;
    for (const Json& range : status["hot_ranges"])
      count = std::max<int>(count, range["stripe_count"]);
    return count;
  };
  ASSERT_GT(count_max_stripes(GetStatus()), 1);
  SubmitBatches(70, 0, nullptr);
  WaitForStatus([&](const Json& status) { return count_max_stripes(status) == 1; });
  ReadWholeTable();

  cluster_->RunTask(late_client.FetchResults());
  ASSERT_FALSE(late_client.HasOutstandingResults());
  SubmitBatches(70, 0, nullptr);
  WaitForStatus([](const Json& status) { return status["hot_ranges"].empty(); });
  ReadWholeTable();
}

// An export stands for any pin. It keeps 1,024 changes of its table unsettled.
TEST_F(HotRangeTest, PinnedTableLeavesLayoutChangesForOtherTables) {
  StartLoadedCluster(HotRangePolicy::kMixed);
  SimulatedClient pinned_client(*cluster_, history_, "pinned", "pinned");
  cluster_->RunTask(pinned_client.CreateTable());
  const auto begin_export = [](Gateway& gateway) {
    return gateway.BeginExport("pinned", std::nullopt, {}, /*owner=*/0);
  };
  ASSERT_TRUE(cluster_
                  ->RunTask(cluster_->CallGateway<ExportInfo>(cluster_->PickProcess(Role::kGateway),
                                                              begin_export, kTimeout))
                  .ok());
  ASSERT_TRUE(Submit(MakeInserts(0, 1)));
  ControlProposer proposer(*cluster_);
  std::vector<wire::Command> commands(1024 - 16);
  for (wire::Command& command : commands) {
    wire::ChangeLayout& change = *command.mutable_change_layout();
    *change.mutable_striping()->mutable_range() = ToWire(GetTableRange(2));
    change.mutable_striping()->set_stripe_count(1);
    change.mutable_striping()->set_hashed_bits(88);
    change.add_nodes(0);
    change.add_nodes(1);
  }
  proposer.ProposeAll(commands);
  // These exceed the limit of 512 stripes.
  constexpr uint32_t kStripeCount = 33;
  std::vector<NodeId> nodes(size_t{2} * kStripeCount);
  for (NodeId index = 0; index < nodes.size(); ++index) nodes[index] = index % kNodeCount;
  for (uint64_t index = 0; index < 16; ++index) {
    const std::string lower = GetTableRange(2).lower + WorkloadGenerator::MakeKey(index);
    ASSERT_EQ(proposer.ChangeLayout({lower, lower + "z"}, kStripeCount, nodes), Status::OK());
  }
  RunFor(seconds(5));
  ASSERT_EQ(proposer.state().layout_changes.size(), 1024);
  SubmitAppends(20);
  const uint32_t layout_id = proposer.state().cluster.last_layout_id();
  EXPECT_GT(layout_id, 1024);
  // The striping settles, and is not removed.
  RunFor(seconds(15));
  EXPECT_EQ(proposer.state().layout_changes.size(), 1024);
  EXPECT_EQ(proposer.state().cluster.last_layout_id(), layout_id);
  ReadWholeTable();
}

TEST_F(HotRangeTest, StripesSurviveTheLossOfAHostDuringTheirCopy) {
  StartLoadedCluster(HotRangePolicy::kMixed);
  const auto is_copying = [this] {
    const Json ranges = GetStatus()["hot_ranges"];
    return !ranges.empty() && ranges[0]["state"] == "migrating";
  };
  for (int count = 0; !is_copying(); ++count) {
    ASSERT_LT(count, 50);
    Batch batch = MakeInserts(0, 50);
    for (Operation& operation : batch) operation.key = MakeHotKey(1000, next_time_++);
    SubmitUntilSaved(batch);
  }
  const std::vector<Process*> nodes = KillNodes(1);
  cluster_->KillProcess(cluster_->GetProcess(Role::kGateway, 0));
  for (Process* node : nodes) node->disk.Wipe();
  SubmitAppends(10);
  StartAllProcesses();
  ReadWholeTable();
  ReadEveryCopy();
}

TEST_F(HotRangeTest, DroppedTableLeavesNoStripes) {
  StartLoadedCluster(HotRangePolicy::kMixed);
  for (int count = 0; count < 10; ++count) {
    Batch batch = MakeInserts(0, kBatchSize);
    for (Operation& operation : batch) operation.key = MakeHotKey(1000, next_time_++);
    SubmitUntilSaved(batch);
  }
  ASSERT_THAT(GetStatus()["hot_ranges"], testing::Not(testing::IsEmpty()));
  ASSERT_EQ(cluster_->RunTask(client_->DropTable()), Status::OK());
  const Json status = GetStatus();
  EXPECT_THAT(status["hot_ranges"], testing::IsEmpty());
  EXPECT_EQ(status["shard_count"], 0);
}

}  // namespace
}  // namespace buftree
