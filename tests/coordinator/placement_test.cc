// A table's first batches give every node an equal share of the keys that follow.

#include <malloc.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <format>
#include <functional>
#include <random>
#include <ranges>
#include <vector>

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "coordinator/balancing/table_placer.h"
#include "coordinator/placement_fixture.h"

namespace buftree {
namespace {

class PlacementTest : public PlacementFixture {
 protected:
  static constexpr uint64_t kRecordBytes = 128;

  // The fullest node's share over the mean.
  struct Imbalance {
    double stored = 0;
    double queried = 0;
  };

  PlacementTest() { spdlog::set_level(spdlog::level::warn); }

  // Returns a key of one of a million merchants with Zipf frequencies, at an advancing time. It
  // stands for `stride` records.
  std::string MakeZipfKey(uint32_t table_id, uint64_t stride = 1) {
    const double fraction = std::ldexp(static_cast<double>(random_() >> 11), -53);
    const auto rank = std::llround(0.5 * std::pow(2e6, fraction));
    return GetTableRange(table_id).lower + EncodeNumber(rank * 0x9E3779B97F4A7C15) +
           EncodeNumber(1000 * (time_ += stride));
  }

  static std::string EncodeNumber(uint64_t number) {
    std::string bytes;
    for (int shift = 56; shift >= 0; shift -= 8) bytes += static_cast<char>(number >> shift);
    return bytes;
  }

  wire::Propose MakeBatch(uint32_t table_id, uint64_t record_count,
                          const std::vector<std::string>& samples) {
    wire::Propose request;
    request.mutable_command()->mutable_client_request()->set_id(++request_count_);
    auto& commit = *request.mutable_command()->mutable_client_request()->mutable_commit_batch();
    commit.set_table_id(table_id);
    commit.add_segments()->set_packed_bytes(record_count * kRecordBytes);
    request.mutable_key_samples()->Assign(samples.begin(), samples.end());
    request.set_has_dense_samples(true);
    return request;
  }

  // Every `stride`th key of the sorted batch is a sample.
  wire::Propose MakeZipfBatch(uint32_t table_id, uint64_t record_count, size_t stride = 1) {
    std::vector<std::string> keys(record_count);
    std::ranges::generate(keys, [&] { return MakeZipfKey(table_id); });
    if (stride > 1) std::ranges::sort(keys);
    return MakeBatch(table_id, record_count, {std::from_range, keys | std::views::stride(stride)});
  }

  static wire::Propose SetBatchBytes(wire::Propose request, uint64_t byte_count) {
    auto& commit = *request.mutable_command()->mutable_client_request()->mutable_commit_batch();
    commit.mutable_segments(0)->set_packed_bytes(byte_count);
    return request;
  }

  // Its samples are spread evenly over its records.
  wire::Propose MakeSampledBatch(uint32_t table_id, uint64_t record_count, size_t sample_count) {
    std::vector<std::string> keys(sample_count);
    std::ranges::generate(keys, [&] { return MakeZipfKey(table_id, record_count / sample_count); });
    return MakeBatch(table_id, record_count, keys);
  }

  // Returns whether the entry had commands.
  bool ApplyNextEntry(Duration delay) {
    wire::ControlEntry entry;
    placer_.AddCommands(entry, now_ += delay);
    EXPECT_LE(entry.commands_size(), TablePlacer::kShardsPerEntry);
    for (const wire::Command& command : entry.commands()) ApplyCommand(command);
    return !entry.commands().empty();
  }

  void AddCommittedBytes(uint32_t table_id, uint64_t byte_count) {
    wire::TableRecord& table = state_.tables.at(state_.FindTable(table_id)->name());
    table.set_committed_bytes(table.committed_bytes() + byte_count);
  }

  // Applies the batch's placement, and commits it. Returns the number of entries with commands.
  int CommitBatch(const wire::Propose& request) {
    const wire::CommitBatch& commit = request.command().client_request().commit_batch();
    int entry_count = 0;
    for (;; ++entry_count) {
      // A gateway repeats a commit that is deferred.
      if (entry_count == 0 || placer_.DelaysCommits(commit.table_id()))
        placer_.AddBatch(request, now_);
      if (!ApplyNextEntry(std::chrono::seconds(1))) break;
    }
    AddCommittedBytes(commit.table_id(), CountUpdateBytes(commit.segments()));
    return entry_count;
  }

  Imbalance RouteKeys(size_t keys_per_node, const std::function<std::string()>& make_key) {
    std::vector<double> stored_counts(state_.nodes.size());
    std::vector<double> queried_counts(state_.nodes.size());
    const std::shared_ptr<const Layout> layout = state_.GetLayout();
    const Directory& directory = *state_.directory;
    for (size_t count = 0; count < keys_per_node * state_.nodes.size(); ++count) {
      const std::vector<NodeId> nodes = GetLastingNodes(
          directory.GetShard(directory.FindShard(layout->GetStoredKey(make_key()))));
      ++queried_counts[nodes.front()];
      for (const NodeId node : nodes) ++stored_counts[node];
    }
    const auto mean = static_cast<double>(keys_per_node);
    const Imbalance imbalance = {std::ranges::max(stored_counts) / mean / 2,
                                 std::ranges::max(queried_counts) / mean};
    RecordProperty("imbalance", std::format("{:.3f} stored, {:.3f} queried, {} shards",
                                            imbalance.stored, imbalance.queried, directory.size()));
    return imbalance;
  }

  std::mt19937_64 random_{1};
  uint64_t time_ = 0;
  uint64_t request_count_ = 0;
  Time now_{};
  TablePlacer placer_{state_, monitor_, options_};
};

TEST_F(PlacementTest, EightNodesGetEqualShares) {
  AddNodes(8);
  const uint32_t table_id = AddTable();
  EXPECT_EQ(CommitBatch(MakeZipfBatch(table_id, 100'000, 8)), 1);
  const Imbalance imbalance = RouteKeys(50'000, [&] { return MakeZipfKey(table_id); });
  EXPECT_LT(imbalance.stored, 1.025);
  EXPECT_LT(imbalance.queried, 1.025);
}

TEST_F(PlacementTest, LargeClusterIsPlacedAccuratelyInManyEntries) {
  AddNodes(256, 16);
  const uint32_t table_id = AddTable();
  EXPECT_GT(CommitBatch(SetBatchBytes(MakeZipfBatch(table_id, 100'000, 3), 256 * kMiB)), 8);
  const Imbalance imbalance = RouteKeys(2000, [&] { return MakeZipfKey(table_id); });
  EXPECT_LT(imbalance.stored, 1.2);
  EXPECT_LT(imbalance.queried, 1.3);
  EXPECT_LT(state_.directory->size(), 16 * 256);
}

TEST_F(PlacementTest, ThousandNodesArePlacedFromTheFirstBatchesOfManyClients) {
  AddNodes(1000, 32);
  const uint32_t table_id = AddTable();
  // The first of them has a single merchant.
  std::vector<std::string> keys(3000);
  std::ranges::generate(keys, [&] {
    return GetTableRange(table_id).lower + EncodeNumber(7) + EncodeNumber(1000 * ++time_);
  });
  placer_.AddBatch(MakeBatch(table_id, 100'000, keys), now_);
  for (int count = 0; count < 150; ++count) {
    std::ranges::generate(keys, [&] { return MakeZipfKey(table_id, 33); });
    placer_.AddBatch(MakeBatch(table_id, 100'000, keys), now_ += std::chrono::milliseconds(10));
    ASSERT_TRUE(placer_.DelaysCommits(table_id));
  }
  CommitBatch(MakeBatch(table_id, 100'000, keys));
  const Imbalance imbalance = RouteKeys(1000, [&] { return MakeZipfKey(table_id, 100); });
  EXPECT_LT(imbalance.stored, 1.2);
  EXPECT_LT(imbalance.queried, 1.3);

  // A range over 100 records of the largest merchant visits few of its hundreds of stripes.
  const std::string prefix = GetTableRange(table_id).lower + EncodeNumber(0x9E3779B97F4A7C15);
  const wire::Striping* striping = state_.GetLayout()->FindStriping(prefix);
  ASSERT_NE(striping, nullptr);
  EXPECT_GT(striping->stripe_count(), 200);
  EXPECT_THAT(ChooseStripes(*striping, prefix + EncodeNumber(1000 * time_),
                            prefix + EncodeNumber(1000 * (time_ + 1300))),
              testing::Optional(testing::SizeIs(testing::Le(3))));
}

TEST_F(PlacementTest, SamplesForThousandNodesFitTheMemoryOfASmallCoordinator) {
  // Constant under a sanitizer, which has its own allocator.
  const auto measure_heap_bytes = [] {
    const struct mallinfo2 heap = mallinfo2();
    return heap.uordblks + heap.hblkhd;
  };
  options_.process.memory_bytes = 128 * kMiB;
  AddNodes(1000, 32);
  const uint32_t table_id = AddTable();
  const size_t start_bytes = measure_heap_bytes();
  for (int count = 0; count < 20; ++count) {
    placer_.AddBatch(MakeSampledBatch(table_id, 1'000'000, 20'000), now_);
  }
  EXPECT_LT(measure_heap_bytes(), start_bytes + (24 * kMiB));
  CommitBatch(MakeSampledBatch(table_id, 1'000'000, 20'000));
  EXPECT_LT(RouteKeys(1000, [&] { return MakeZipfKey(table_id, 100); }).stored, 1.3);
}

TEST_F(PlacementTest, ThousandNodesArePlacedFromBatchesThatArriveDuringAPlacement) {
  AddNodes(1000, 25);
  const uint32_t table_id = AddTable();
  const auto propose_batches = [&](int batch_count) {
    for (int count = 0; count < batch_count; ++count) {
      placer_.AddBatch(MakeSampledBatch(table_id, 100'000, 3000),
                       now_ += std::chrono::milliseconds(1));
    }
  };
  propose_batches(6);
  ASSERT_TRUE(ApplyNextEntry(std::chrono::seconds(1)));
  propose_batches(250);
  while (placer_.DelaysCommits(table_id)) ApplyNextEntry(std::chrono::milliseconds(50));
  const Imbalance imbalance = RouteKeys(1000, [&] { return MakeZipfKey(table_id, 100); });
  EXPECT_LT(imbalance.stored, 1.2);
  EXPECT_LT(imbalance.queried, 1.3);
}

TEST_F(PlacementTest, DenseSamplesOfAFewClientsDoNotEndTheCollection) {
  AddNodes(1000, 25);
  const uint32_t table_id = AddTable();
  for (int count = 0; count < 90; ++count) {
    placer_.AddBatch(MakeSampledBatch(table_id, 100'000, 6000), now_);
  }
  EXPECT_FALSE(ApplyNextEntry(std::chrono::milliseconds(100)));
  EXPECT_TRUE(ApplyNextEntry(std::chrono::seconds(1)));
}

TEST_F(PlacementTest, TableOfSmallBatchesIsLevelForALaterFlood) {
  AddNodes(64);
  const uint32_t table_id = AddTable();
  for (int count = 0; count < 100; ++count) CommitBatch(MakeZipfBatch(table_id, 200));
  for (int count = 0; count < 8; ++count) CommitBatch(MakeSampledBatch(table_id, 100'000, 6000));
  const Imbalance imbalance = RouteKeys(10'000, [&] { return MakeZipfKey(table_id, 10); });
  EXPECT_LT(imbalance.stored, 1.1);
  EXPECT_LT(imbalance.queried, 1.15);
}

TEST_F(PlacementTest, TakeoverBeforeTheFinalPlacementOnlyPostponesIt) {
  AddNodes(64);
  const uint32_t table_id = AddTable();
  CommitBatch(MakeZipfBatch(table_id, 3000));
  AddCommittedBytes(table_id, 63 * kMiB);
  placer_.Reset();
  for (int count = 0; count < 40; ++count) CommitBatch(MakeSampledBatch(table_id, 20'000, 256));
  EXPECT_LT(RouteKeys(10'000, [&] { return MakeZipfKey(table_id, 10); }).stored, 1.3);
}

TEST_F(PlacementTest, SparselySampledBatchDoesNotThinTheOthers) {
  AddNodes(256, 16);
  const uint32_t table_id = AddTable();
  for (int count = 0; count < 20; ++count) {
    placer_.AddBatch(MakeSampledBatch(table_id, 120'000, count == 1 ? 500 : 5000), now_);
  }
  while (placer_.DelaysCommits(table_id)) ApplyNextEntry(std::chrono::seconds(1));
  EXPECT_LT(RouteKeys(4000, [&] { return MakeZipfKey(table_id, 100); }).stored, 1.15);
}

TEST_F(PlacementTest, PlacementFromFewSamplesIsRepeated) {
  AddNodes(256, 16);
  const uint32_t table_id = AddTable();
  const auto commit_batch = [&] {
    CommitBatch(SetBatchBytes(MakeZipfBatch(table_id, 100'000, 12), 32 * kMiB));
  };
  commit_batch();
  EXPECT_THAT(state_.GetLayout()->stripings(), testing::IsEmpty());
  for (int count = 0; count < 7; ++count) commit_batch();
  EXPECT_THAT(state_.GetLayout()->stripings(), testing::Not(testing::IsEmpty()));
  EXPECT_LT(RouteKeys(2000, [&] { return MakeZipfKey(table_id, 100); }).stored, 1.2);
}

TEST_F(PlacementTest, BurstWithFewSamplesIsStripedAtOnce) {
  AddNodes(256, 16);
  const uint32_t table_id = AddTable();
  std::vector<std::string> keys(10'000);
  std::ranges::generate(keys, [&] { return MakeZipfKey(table_id, 1000); });
  CommitBatch(MakeBatch(table_id, 10'000'000, keys));
  EXPECT_THAT(state_.GetLayout()->stripings(), testing::Not(testing::IsEmpty()));
}

TEST_F(PlacementTest, TableOfSmallBatchesIsPlacedFromAllOfThem) {
  AddNodes(8);
  const uint32_t table_id = AddTable();
  int placement_count = 0;
  for (int count = 0; count < 200; ++count) {
    placement_count += CommitBatch(MakeZipfBatch(table_id, 300)) > 0 ? 1 : 0;
  }
  EXPECT_EQ(placement_count, 2);
  const Imbalance imbalance = RouteKeys(50'000, [&] { return MakeZipfKey(table_id); });
  EXPECT_LT(imbalance.stored, 1.05);
  EXPECT_LT(imbalance.queried, 1.05);
}

TEST_F(PlacementTest, ManySmallTablesTakeFewShards) {
  AddNodes(8);
  constexpr size_t kTableCount = 200;
  for (size_t count = 0; count < kTableCount; ++count) CommitBatch(MakeZipfBatch(AddTable(), 4000));
  EXPECT_LT(state_.directory->size(), kTableCount + 80 * 8);
}

TEST_F(PlacementTest, OpenRoundsOfASortedBurstReachAllNodes) {
  AddNodes(8);
  const uint32_t table_id = AddTable();
  const auto make_key = [&](uint64_t index) {
    return GetTableRange(table_id).lower + EncodeNumber(index);
  };
  constexpr uint64_t kRecordCount = 16'000'000;
  std::vector<std::string> samples;
  for (uint64_t index = 0; index < kRecordCount; index += 1000) samples.push_back(make_key(index));
  CommitBatch(MakeBatch(table_id, kRecordCount, samples));
  uint64_t next_index = 0;
  const size_t keys_per_node = options_.round_window * options_.round_bytes_per_node / kRecordBytes;
  EXPECT_LT(RouteKeys(keys_per_node, [&] { return make_key(next_index++); }).stored, 1.3);
}

}  // namespace
}  // namespace buftree
