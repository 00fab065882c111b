// Versions that are set aside keep their pages until they are released, and can return.

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr uint64_t kRecordCount = 4000;
constexpr size_t kValueBytes = 200;

class TreeSetAsideTest : public testing::Test {
 protected:
  void SetUp() override {
    harness_.WriteRecords(0, kRecordCount, kValueBytes);
    harness_.Checkpoint("loaded");
    harness_.Settle();
  }

  void Restart(const std::string& state) {
    harness_.Checkpoint(state);
    harness_.Kill();
    harness_.file_system.LosePower();
    ASSERT_EQ(harness_.OpenTree(), Status::OK());
  }

  TreeHarness::Rows ScanRows(const KeyRange& bounds) {
    return TreeHarness::ToRows(*harness_.ScanEntries({bounds, harness_.next_stamp}));
  }

  TreeHarness harness_{1, MakeOptions(256 * kKiB)};
  const KeyRange range_{MakeKey(100), MakeKey(kRecordCount / 2)};
};

TEST_F(TreeSetAsideTest, VersionsSurviveDropsMergesAndSnapshotsOfTheManifest) {
  harness_.tree().QuarantineRange(range_);
  harness_.tree().DropRange(range_);
  for (int cycle = 0; cycle < 8; ++cycle) {
    harness_.WriteRecords(kRecordCount / 2, kRecordCount, kValueBytes);
    Restart(std::to_string(cycle));
    harness_.Settle();
    EXPECT_TRUE(ScanRows(range_).empty());
  }
  harness_.tree().RestoreSetAsideVersions(range_);
  harness_.tree().ReleaseSetAsideVersions({});
  Restart("restored");
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

TEST_F(TreeSetAsideTest, ReleaseFreesThePagesOfItsRange) {
  harness_.tree().QuarantineRange({});
  Restart("set aside");
  const uint64_t disk_bytes = harness_.tree().GetStatistics().disk_bytes;
  EXPECT_GT(disk_bytes, kRecordCount * kValueBytes);
  harness_.tree().ReleaseSetAsideVersions(range_);
  Restart("released");
  harness_.Settle();
  EXPECT_LT(harness_.tree().GetStatistics().disk_bytes, disk_bytes * 2 / 3);
  EXPECT_EQ(harness_.tree().EstimateSetAsideBytes(range_), 0);
  EXPECT_TRUE(harness_.tree().HasSetAsideVersions());
}

TEST_F(TreeSetAsideTest, ReadersAndMergesAgreeOnVersionsWithoutStamps) {
  harness_.tree().QuarantineRange({});
  harness_.WriteRecords(0, kRecordCount, kValueBytes);
  harness_.Checkpoint("rewritten");
  harness_.Settle();
  harness_.tree().RestoreSetAsideVersions({});
  const TreeHarness::Rows rows = ScanRows({});
  const TreeHarness::Rows partial_rows = ScanRows(range_);
  ASSERT_EQ(rows.size(), kRecordCount);
  EXPECT_TRUE(std::ranges::includes(rows, partial_rows));
  harness_.Settle();
  EXPECT_EQ(harness_.tree().GetStatistics().buffered_bytes, 0);
  EXPECT_TRUE(ScanRows({}) == rows);
}

}  // namespace
}  // namespace buftree
