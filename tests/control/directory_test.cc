#include "control/directory.h"

#include <algorithm>
#include <format>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "control/control_state.h"

namespace buftree {
namespace {

constexpr uint32_t kNodeCount = 12;
constexpr uint32_t kKeyCount = 3000;

std::string MakeKey(uint32_t index) { return std::format("{:06}", index); }
KeyRange MakeRange(uint32_t lower, uint32_t upper) { return {MakeKey(lower), MakeKey(upper)}; }

std::vector<std::string> SerializeShards(const Directory& directory) {
  std::vector<std::string> shards;
  for (const ShardPointer& shard : directory.shards()) shards.push_back(shard->SerializeAsString());
  return shards;
}

template <typename Predicate>
RangeSet ScanRanges(const Directory& directory, Predicate is_selected) {
  RangeSet ranges;
  for (const size_t index : directory.FindShards()) {
    if (is_selected(directory.GetShard(index))) ranges.Add(directory.GetRange(index));
  }
  return ranges;
}

// Compares every index and cache with a scan of all shards.
void CheckIndexes(const Directory& directory, NodeSpan nodes) {
  BackfillStart backfill_start;
  size_t index = 0;
  for (const ShardPointer& shard : directory.shards()) {
    ASSERT_EQ(shard.get(), &directory.GetShard(index));
    ASSERT_EQ(directory.FindShard(shard->lower()), index++);
    backfill_start.Include(GetBackfillStart(*shard));
  }
  ASSERT_EQ(index, directory.size());
  EXPECT_EQ(directory.GetBackfillStart(), backfill_start);
  EXPECT_EQ(directory.GetUnreachableRanges(), ScanRanges(directory, IsUnreachable));
  for (const ReplicaRole replica_role : {ReplicaRole::kReplica, ReplicaRole::kCompleteReplica,
                                         ReplicaRole::kLastingReplica, ReplicaRole::kQueryNode}) {
    const RangeSet expected = ScanRanges(directory, [&](const wire::Shard& shard) {
      return HasReplicaRole(shard, nodes, replica_role);
    });
    EXPECT_EQ(directory.GetRanges(replica_role, nodes), expected);
    EXPECT_EQ(directory.FindRanges(replica_role, nodes), expected);
  }
  const RangeSet replica_ranges = directory.FindReplicaRanges(nodes.first);
  EXPECT_EQ(directory.HasReplicas(nodes.first), !replica_ranges.IsEmpty());
  EXPECT_EQ(directory.HasIncompleteReplicas(nodes.first),
            replica_ranges != directory.FindRanges(ReplicaRole::kCompleteReplica, {nodes.first}));
}

class DirectoryTest : public testing::Test {
 protected:
  uint32_t GenerateBelow(uint32_t limit) { return random_() % limit; }

  NodeSpan GenerateSpan() {
    const uint32_t count = GenerateBelow(2) == 0 ? 1 : 4;
    return {GenerateBelow(kNodeCount / count) * count, count};
  }

  void EditRandomRange(Directory& directory) {
    const uint32_t lower = GenerateBelow(kKeyCount);
    const uint32_t length = 1 + GenerateBelow(GenerateBelow(400) == 0 ? kKeyCount / 2 : 3);
    wire::Shard edited;
    const NodeId first_node = GenerateBelow(kNodeCount);
    for (uint32_t index = 0; index < 2 && length % 7 != 0; ++index) {
      wire::Replica& replica = *edited.add_replicas();
      replica.set_node((first_node + index * (1 + length % 5)) % kNodeCount);
      replica.set_is_retiring(GenerateBelow(20) == 0);
      if (GenerateBelow(20) != 0) continue;
      replica.set_backfill_round(1 + GenerateBelow(1000));
      replica.set_backfill_stamp(GenerateBelow(1000));
    }
    if (!edited.replicas().empty() && GenerateBelow(20) != 0) edited.set_query_node(first_node);
    directory.EditShards(MakeRange(lower, lower + length), [&](wire::Shard& shard) {
      edited.set_lower(shard.lower());
      shard = edited;
    });
  }

  // Each version has up to `max_edit_count` edits more than the one before.
  std::vector<std::shared_ptr<Directory>> GenerateVersions(int count, uint32_t max_edit_count) {
    std::vector versions = {std::make_shared<Directory>()};
    for (int index = 0; index < 1000; ++index) EditRandomRange(*versions.back());
    while (std::ssize(versions) < count) {
      versions.push_back(std::make_shared<Directory>(*versions.back()));
      for (uint32_t index = GenerateBelow(max_edit_count); index > 0; --index) {
        EditRandomRange(*versions.back());
      }
    }
    return versions;
  }

  static ControlState MakeState(const std::vector<std::shared_ptr<Directory>>& versions) {
    ControlState state;
    for (const auto& directory : versions) {
      state.cluster.set_planned_round(state.cluster.planned_round() + 1);
      Round round{.directory = directory};
      round.plan.set_number(state.cluster.planned_round());
      state.rounds.push_back(std::make_shared<Round>(std::move(round)));
    }
    state.directory = versions.back();
    return state;
  }

  // Has 25,000 shards, which differ from their neighbours.
  static std::shared_ptr<Directory> MakeLargeDirectory() {
    auto directory = std::make_shared<Directory>();
    for (uint32_t index = 0; index < 25'000; ++index) AssignShard(*directory, index, index % 1000);
    return directory;
  }

  static void AssignShard(Directory& directory, uint32_t index, NodeId node) {
    directory.EditShards(MakeRange(index, index + 1), [node](wire::Shard& shard) {
      shard.clear_replicas();
      shard.add_replicas()->set_node(node);
      shard.set_query_node(node);
    });
  }

  std::mt19937 random_{1};  // NOLINT(bugprone-random-generator-seed, cert-msc51-cpp)
};

TEST_F(DirectoryTest, IndexesMatchScansAndEditsLeaveEarlierVersionsAlone) {
  std::vector versions = {std::make_shared<Directory>()};
  std::vector<std::vector<std::string>> expected_shards;
  for (int step = 0; step < 60; ++step) {
    expected_shards.push_back(SerializeShards(*versions.back()));
    versions.push_back(std::make_shared<Directory>(*versions.back()));
    for (int index = 0; index < 60; ++index) EditRandomRange(*versions.back());
    CheckIndexes(*versions.back(), GenerateSpan());
    CheckIndexes(*versions[GenerateBelow(versions.size())], GenerateSpan());
  }
  for (size_t index = 0; index < expected_shards.size(); ++index) {
    EXPECT_EQ(SerializeShards(*versions[index]), expected_shards[index]);
  }
}

TEST_F(DirectoryTest, SharedRangesOutliveEditsAndEviction) {
  Directory directory;
  AssignShard(directory, 0, 1);
  const std::shared_ptr<const RangeSet> ranges =
      directory.GetSharedRanges(ReplicaRole::kReplica, {1});
  AssignShard(directory, 5, 1);
  for (int index = 0; index < 100; ++index) CheckIndexes(Directory(directory), {1});
  EXPECT_EQ(*ranges, RangeSet(MakeRange(0, 1)));
}

TEST_F(DirectoryTest, SnapshotRestoresEveryVersion) {
  const auto versions = GenerateVersions(30, 100);
  const std::string snapshot = MakeState(versions).SerializeSnapshot();
  const ControlState state = *ControlState::ParseSnapshot(snapshot);
  for (size_t index = 0; index < versions.size(); ++index) {
    const Directory& restored = *state.FindRound(index + 1)->directory;
    EXPECT_EQ(SerializeShards(restored), SerializeShards(*versions[index]));
    CheckIndexes(restored, GenerateSpan());
  }
  EXPECT_EQ(state.directory, state.rounds.back()->directory);
  EXPECT_EQ(state.SerializeSnapshot(), snapshot);
}

TEST_F(DirectoryTest, SnapshotOfFormatVersion2ListsEveryShardOfEveryVersion) {
  const auto versions = GenerateVersions(5, 100);
  wire::ControlSnapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(MakeState(versions).SerializeSnapshot()));
  snapshot.set_format_version(2);
  snapshot.clear_directories();
  snapshot.clear_shards();
  for (const auto& directory : versions) {
    wire::ControlSnapshot::Directory& output = *snapshot.add_directories();
    for (const ShardPointer& shard : directory->shards()) {
      output.add_shard_indexes(snapshot.shards_size());
      *snapshot.add_shards() = *shard;
    }
  }
  EXPECT_EQ(ControlState::ParseSnapshot(snapshot.SerializeAsString())->SerializeSnapshot(),
            MakeState(versions).SerializeSnapshot());
}

TEST_F(DirectoryTest, SnapshotWithInvalidDeltaIsCorrupt) {
  wire::ControlSnapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(ControlState().SerializeSnapshot()));
  wire::ControlSnapshot::Directory& delta = *snapshot.add_directories();
  delta.set_is_delta(true);
  delta.add_removed_indexes(1);
  EXPECT_TRUE(IsCorruption(ControlState::ParseSnapshot(snapshot.SerializeAsString()).status()));
}

TEST_F(DirectoryTest, VersionsCostFarLessThanTheirShards) {
  std::vector versions = {MakeLargeDirectory()};
  const size_t first_snapshot_bytes = MakeState(versions).SerializeSnapshot().size();
  for (uint32_t index = 0; index < 200; ++index) {
    versions.push_back(std::make_shared<Directory>(*versions.back()));
    AssignShard(*versions.back(), index * 100, 1000);
    EXPECT_LT(versions.back()->EstimateAddedBytes(), 12 * kKiB);
  }
  EXPECT_LT(MakeState(versions).SerializeSnapshot().size(),
            first_snapshot_bytes + 200 * size_t{60});
}

TEST_F(DirectoryTest, SearchesAndEditsVisitFewShards) {
  const std::shared_ptr<Directory> earlier = MakeLargeDirectory();
  thread_work_counts = {};
  Directory directory(*earlier);
  AssignShard(directory, 500, 7);
  EXPECT_EQ(directory.FindReplicaShards(7).size(), 26);
  EXPECT_EQ(directory.GetBackfillStart(), BackfillStart());
  EXPECT_TRUE(directory.GetUnreachableRanges().IsEmpty());
  EXPECT_LT(thread_work_counts.at(std::to_underlying(Work::kScannedShards)), directory.size() / 50);
}

TEST(ShardTest, AreEqualComparesEveryField) {
  wire::Shard shard;
  shard.add_replicas();
  const auto differs_after = [&](const std::function<void(wire::Shard&, wire::Replica&)>& edit) {
    wire::Shard edited = shard;
    edit(edited, *edited.mutable_replicas(0));
    return !AreEqual(shard, edited);
  };
  // A new field needs a case below.
  ASSERT_EQ(wire::Shard::descriptor()->field_count(), 3);
  ASSERT_EQ(wire::Replica::descriptor()->field_count(), 6);
  EXPECT_FALSE(differs_after([](auto&, auto&) {}));
  EXPECT_TRUE(differs_after([](auto& edited, auto&) { edited.set_lower("a"); }));
  EXPECT_TRUE(differs_after([](auto& edited, auto&) { edited.set_query_node(0); }));
  EXPECT_TRUE(differs_after([](auto& edited, auto&) { edited.add_replicas(); }));
  EXPECT_TRUE(differs_after([](auto&, auto& replica) { replica.set_node(1); }));
  EXPECT_TRUE(differs_after([](auto&, auto& replica) { replica.set_backfill_round(1); }));
  EXPECT_TRUE(differs_after([](auto&, auto& replica) { replica.set_is_damaged(true); }));
  EXPECT_TRUE(differs_after([](auto&, auto& replica) { replica.set_backfill_stamp(1); }));
  EXPECT_TRUE(differs_after([](auto&, auto& replica) { replica.set_is_retiring(true); }));
  EXPECT_TRUE(differs_after([](auto&, auto& replica) { replica.set_last_query_round(1); }));
}

}  // namespace
}  // namespace buftree
