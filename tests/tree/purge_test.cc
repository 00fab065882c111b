#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

using std::chrono::seconds;

constexpr uint64_t kRecordCount = 300;
constexpr size_t kSecretBytes = 200;

std::string MakeTableKey(uint32_t table_id, uint64_t number) {
  return GetTableRange(table_id).lower + MakeKey(number).substr(sizeof table_id);
}

// Table 2 is purged. It is small, so it shares extents with its neighbors.
class TreePurgeTest : public testing::TestWithParam<uint64_t> {
 protected:
  void WriteTable(uint32_t table_id) {
    for (uint64_t number = 0; number < kRecordCount; ++number) {
      harness_.Write(MakeTableKey(table_id, number), harness_.MakeValue(50));
    }
  }

  // Writes values into table 2, and removes each of them in one of the possible ways.
  void WriteAndRemoveSecrets() {
    for (const uint32_t table_id : {1, 2, 3}) WriteTable(table_id);
    const std::vector<uint64_t> numbers = {0, 1, kRecordCount / 2, kRecordCount - 1};
    for (const uint64_t number : numbers) {
      secrets_.push_back(harness_.MakeValue(kSecretBytes));
      harness_.Write(MakeTableKey(2, number), ModelPatch::MakeValue(secrets_.back()));
    }
    Flush();
    if (GetParam() % 2 == 0) harness_.Settle();
    harness_.Write(MakeTableKey(2, numbers[0]), std::nullopt);
    harness_.Write(MakeTableKey(2, numbers[1]), "replaced");
    harness_.Patch(MakeTableKey(2, numbers[2]), {0b1000, ModelPatch::MakeValue("updated")});
    harness_.DeleteRange({MakeTableKey(2, numbers[3]), MakeTableKey(2, numbers[3] + 1)});
    harness_.SendUpdates();
  }

  void Flush() {
    harness_.SendUpdates();
    harness_.Checkpoint(std::to_string(harness_.next_stamp));
  }

  // Compression does not change a random string, unless a block transposes it.
  size_t CountStoredSecrets() {
    const std::string contents = harness_.ReadFile("tree-data");
    return std::ranges::count_if(secrets_, [&](const std::string& secret) {
      return contents.contains(secret.substr(kSecretBytes / 2, 20));
    });
  }

  void StartPurge(std::optional<Stamp> end_stamp = std::nullopt) {
    is_purged_ = false;
    harness_.Spawn([](TreePurgeTest& test, Stamp stamp) -> Task<> {
      co_await test.harness_.tree().PurgeVersions(RangeSet(GetTableRange(2)), stamp, test.step_);
      test.is_purged_ = true;
    }(*this, end_stamp.value_or(harness_.next_stamp)));
  }

  void ExpectPurgeCompletes() {
    harness_.WaitUntil([this] { return is_purged_; });
    harness_.Kill();
    harness_.file_system.LosePower();
    EXPECT_EQ(CountStoredSecrets(), 0);
    ASSERT_EQ(harness_.OpenTree(), Status::OK());
    harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
  }

  PurgeStep step_{};
  bool is_purged_ = false;
  std::vector<std::string> secrets_;
  TreeHarness harness_{GetParam(), MakeOptions(4 * kMiB, 1 + GetParam())};
};

TEST_P(TreePurgeTest, WaitsForTheHorizonAndLeavesNoByteInTheExtentsOfOtherTables) {
  WriteAndRemoveSecrets();
  StartPurge();
  harness_.simulator.RunFor(seconds(60));
  EXPECT_EQ(step_, PurgeStep::kHorizon);
  EXPECT_EQ(CountStoredSecrets(), secrets_.size());
  // The neighbors cannot be merged by themselves.
  harness_.tree().AdvanceHorizon(Horizon(0, {{GetTableRange(2), harness_.next_stamp}}));
  ExpectPurgeCompletes();
}

TEST_P(TreePurgeTest, WaitsForVersionsThatAreSetAside) {
  WriteAndRemoveSecrets();
  Flush();
  harness_.tree().QuarantineRange(GetTableRange(2));
  harness_.DropRange(GetTableRange(2));
  harness_.tree().AdvanceHorizon(harness_.next_stamp);
  StartPurge();
  harness_.simulator.RunFor(seconds(60));
  EXPECT_EQ(step_, PurgeStep::kSetAsideVersions);
  EXPECT_FALSE(is_purged_);
  harness_.tree().ReleaseSetAsideVersions({});
  ExpectPurgeCompletes();
}

TEST_P(TreePurgeTest, WaitsForAFrozenSnapshotOfALaterPin) {
  WriteAndRemoveSecrets();
  const Stamp pin_stamp = harness_.next_stamp;
  for (int count = 0; count < 3; ++count) WriteTable(2);
  Flush();
  harness_.tree().SetCompleteStamp(harness_.next_stamp, {});
  harness_.tree().AdvanceHorizon(pin_stamp);
  harness_.tree().ReleaseStamps({{GetTableRange(2), {pin_stamp + 1, harness_.next_stamp}}});
  ASSERT_GT(harness_.tree().GetStatistics().generation_counts.frozen_count, 0);
  StartPurge(pin_stamp);
  harness_.simulator.RunFor(seconds(60));
  EXPECT_EQ(step_, PurgeStep::kFrozenSnapshot);
  EXPECT_FALSE(is_purged_);
  harness_.tree().AdvanceHorizon(harness_.next_stamp);
  ExpectPurgeCompletes();
}

TEST_P(TreePurgeTest, WaitsForAScanThatHasTheOldExtents) {
  WriteAndRemoveSecrets();
  Flush();
  std::unique_ptr<TreeScan> scan = harness_.tree().OpenScan({{}, harness_.next_stamp});
  ASSERT_TRUE(harness_.ReadChunk(*scan, 1).ok());
  harness_.tree().AdvanceHorizon(harness_.next_stamp);
  StartPurge();
  harness_.simulator.RunFor(seconds(1));
  EXPECT_FALSE(is_purged_);
  scan.reset();
  ExpectPurgeCompletes();
}

TEST_P(TreePurgeTest, CompletesWhileUpdatesAndQueriesArrive) {
  WriteAndRemoveSecrets();
  harness_.tree().AdvanceHorizon(harness_.next_stamp);
  StartPurge();
  for (int round = 0; !is_purged_; ++round) {
    ASSERT_LT(round, 500);
    for (const uint32_t table_id : {1, 3}) WriteTable(table_id);
    harness_.Write(MakeTableKey(2, 7), harness_.MakeValue(50));
    harness_.ReadRange({});
    harness_.AwaitResults();
    harness_.simulator.RunFor(std::chrono::milliseconds(100));
  }
  Flush();
  ExpectPurgeCompletes();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreePurgeTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace buftree
