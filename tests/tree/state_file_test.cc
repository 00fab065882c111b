// A checkpoint state without updates becomes durable on a full disk.

#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

TreeOptions MakeOptionsWithReserve() {
  TreeOptions options = MakeOptions(kMiB);
  options.commit_reserve_bytes = 16 * kKiB;
  return options;
}

class StateFileTest : public testing::Test {
 protected:
  StateFileTest() {
    harness_.WriteRecords(0, 100, 100);
    harness_.Settle();
    harness_.Checkpoint("loaded");
    harness_.file_system.SetCapacity(0);
  }

  void RequestCheckpoint(const std::string& state) {
    harness_.tree().SetCheckpointState(state);
    harness_.tree().RequestCheckpoint();
    harness_.simulator.RunFor(std::chrono::seconds(5));
  }

  std::string RecoverState() {
    harness_.Kill();
    harness_.file_system.LosePower();
    EXPECT_EQ(harness_.OpenTree(), Status::OK());
    return harness_.tree().GetDurableState();
  }

  TreeHarness harness_{1, MakeOptionsWithReserve()};
};

TEST_F(StateFileTest, StatesSurviveRestartsUntilTheManifestHasALaterOne) {
  for (int count = 1; count <= 3; ++count) {
    for (int index = 0; index < count; ++index) RequestCheckpoint(std::to_string(count + index));
    EXPECT_TRUE(harness_.tree().GetStatistics().is_manifest_full);
    EXPECT_EQ(RecoverState(), std::to_string((2 * count) - 1));
  }
  harness_.file_system.SetCapacity(kGiB);
  RequestCheckpoint("appended");
  EXPECT_FALSE(harness_.tree().GetStatistics().is_manifest_full);
  EXPECT_EQ(RecoverState(), "appended");
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

TEST_F(StateFileTest, StateAfterAnUpdateWaitsForSpace) {
  RequestCheckpoint("unchanged");
  harness_.WriteRecords(0, 1, 100);
  RequestCheckpoint("updated");
  EXPECT_EQ(RecoverState(), "unchanged");
}

TEST_F(StateFileTest, StateAfterARangeDeletionWaitsForSpace) {
  harness_.DeleteRange({MakeKey(0), MakeKey(10)});
  harness_.SendUpdates();
  RequestCheckpoint("deleted");
  EXPECT_EQ(RecoverState(), "loaded");
}

TEST_F(StateFileTest, DropOfAnEmptyRangeNeedsNoSpace) {
  harness_.DropRange({MakeKey(1000), MakeKey(2000)});
  RequestCheckpoint("dropped");
  EXPECT_EQ(RecoverState(), "dropped");
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

TEST_F(StateFileTest, DropThatFreesNoExtentUsesTheReserve) {
  const KeyRange range{MakeKey(1000), MakeKey(2000)};
  harness_.file_system.SetCapacity(kGiB);
  harness_.DeleteRange(range);
  harness_.SendUpdates();
  harness_.Checkpoint("deleted");
  harness_.file_system.SetCapacity(harness_.file_system.GetUsedBytes());
  harness_.DropRange(range);
  RequestCheckpoint("dropped");
  EXPECT_EQ(RecoverState(), "dropped");
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

TEST_F(StateFileTest, MissingFileLeavesTheStateOfTheManifest) {
  RequestCheckpoint("unchanged");
  ASSERT_EQ(harness_.file_system.RemoveFile("commit-state"), Status::OK());
  ASSERT_EQ(harness_.file_system.SyncDirectory(), Status::OK());
  EXPECT_EQ(RecoverState(), "loaded");
}

}  // namespace
}  // namespace buftree
