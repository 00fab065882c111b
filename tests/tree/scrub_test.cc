// Damage is found at the start, by the scrub, or together with the first damage that a read finds.

#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;

constexpr uint64_t kRecordCount = 20'000;
constexpr size_t kValueBytes = 100;
constexpr Duration kScrubInterval = minutes(30);

TreeOptions MakeScrubbingOptions() {
  TreeOptions options = MakeOptions(kMiB);
  options.scrub_interval = kScrubInterval;
  return options;
}

class ScrubTest : public testing::Test {
 protected:
  ScrubTest() {
    harness_.WriteRecords(0, kRecordCount, kValueBytes);
    harness_.Settle();
    harness_.Checkpoint("loaded");
  }

  void Kill() {
    harness_.Kill();
    harness_.file_system.CrashProcess();
  }

  AlignedBuffer ReadDataFile() {
    const auto file = *harness_.file_system.OpenFile("tree-data");
    AlignedBuffer contents(*file->GetSize());
    EXPECT_EQ(file->Read(0, contents.span(), IoPriority::kLog), Status::OK());
    return contents;
  }

  void ReplaceDataFile(std::span<const char> contents) {
    const auto file = *harness_.file_system.CreateFile("tree-data");
    if (contents.empty()) return;
    EXPECT_EQ(file->Write(0, contents, IoPriority::kLog), Status::OK());
  }

  // Expects that a read of the keys outside the known damage finds no more, and no wrong record.
  void ExpectAllDamageIsKnown() {
    const RangeSet damaged_ranges = harness_.tree().GetDamagedRanges();
    ASSERT_FALSE(damaged_ranges.IsEmpty());
    for (const KeyRange& range : RangeSet(KeyRange{}).Subtract(damaged_ranges)) {
      harness_.ExpectScanMatchesModel(range, harness_.next_stamp);
    }
  }

  void ExpectRestartRecoversAllRecords() {
    Kill();
    harness_.file_system.LosePower();
    ASSERT_EQ(harness_.OpenTree(), Status::OK());
    EXPECT_EQ(harness_.tree().GetDurableState(), "loaded");
    harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
  }

  TreeHarness harness_{1, MakeScrubbingOptions()};
};

TEST_F(ScrubTest, StartFindsATruncatedDataFile) {
  Kill();
  const AlignedBuffer contents = ReadDataFile();
  for (const size_t size : {RoundUpToIoAlignment(contents.size() / 4), uint64_t{0}}) {
    ReplaceDataFile(contents.span().first(size));
    ASSERT_EQ(harness_.OpenTree(), Status::OK());
    ExpectAllDamageIsKnown();
    Kill();
  }
}

TEST_F(ScrubTest, StartFindsAnOutdatedDataFile) {
  const AlignedBuffer old_contents = ReadDataFile();
  harness_.WriteRecords(0, 100, kValueBytes);
  harness_.Checkpoint("overwritten");
  Kill();
  ASSERT_EQ(ReadDataFile().size(), old_contents.size());
  ReplaceDataFile(old_contents.span());
  ASSERT_EQ(harness_.OpenTree(), Status::OK());
  EXPECT_FALSE(harness_.tree().GetDamagedRanges().IsEmpty());
  harness_.simulator.RunFor(seconds(10));
  ExpectAllDamageIsKnown();
}

TEST_F(ScrubTest, RestartFindsUnrepairedDamageAgain) {
  Kill();
  ReplaceDataFile({});
  ASSERT_EQ(harness_.OpenTree(), Status::OK());
  // These extend the file, and become its newest extents.
  harness_.WriteRecords(kRecordCount, 3 * kRecordCount, kValueBytes);
  harness_.Checkpoint("extended");
  Kill();
  ASSERT_EQ(harness_.OpenTree(), Status::OK());
  EXPECT_GT(harness_.tree().GetStatistics().unverified_bytes, 0);
  harness_.simulator.RunFor(seconds(10));
  EXPECT_EQ(harness_.tree().GetStatistics().unverified_bytes, 0);
  ExpectAllDamageIsKnown();
}

TEST_F(ScrubTest, CrashBeforeTheFirstCommitDoesNotHideATruncation) {
  // The newest extents reuse the first pages, so they are intact.
  harness_.DropRange({"", MakeKey(kRecordCount / 2)});
  harness_.Checkpoint("dropped");
  harness_.Settle();
  harness_.WriteRecords(0, kRecordCount / 20, kValueBytes);
  harness_.Checkpoint("reused");
  Kill();
  const AlignedBuffer contents = ReadDataFile();
  // The end of the file may be free.
  const size_t used_size =
      std::string_view(contents.data(), contents.size()).find_last_not_of('\0');
  const size_t truncated_size = RoundUpToIoAlignment(used_size * 7 / 8);
  ReplaceDataFile(contents.span().first(truncated_size));
  ASSERT_EQ(harness_.OpenTree(), Status::OK());
  ASSERT_FALSE(harness_.tree().GetDamagedRanges().IsEmpty());
  Kill();

  // An extent that was written behind the former end, but not committed.
  const auto file = *harness_.file_system.OpenFile("tree-data");
  ASSERT_EQ(file->Write(contents.size(), contents.span().first(kIoAlignment), IoPriority::kLog),
            Status::OK());
  ASSERT_EQ(harness_.OpenTree(), Status::OK());
  EXPECT_GT(harness_.tree().GetStatistics().unverified_bytes, 0);
  harness_.simulator.RunFor(seconds(10));
  ExpectAllDamageIsKnown();
}

TEST_F(ScrubTest, RestoredVersionsAreVerified) {
  harness_.tree().QuarantineRange({});
  harness_.Checkpoint("set aside");
  const auto file = *harness_.file_system.OpenFile("tree-data");
  ASSERT_EQ(file->PunchHole(0, RoundUpToIoAlignment(*file->GetSize() / 2)), Status::OK());
  harness_.tree().RestoreSetAsideVersions({});
  EXPECT_GT(harness_.tree().GetStatistics().unverified_bytes, 0);
  harness_.simulator.RunFor(seconds(10));
  ExpectAllDamageIsKnown();
}

TEST_F(ScrubTest, FirstDamageHasAllOtherDamageFound) {
  const auto file = *harness_.file_system.OpenFile("tree-data");
  ASSERT_EQ(file->PunchHole(0, RoundUpToIoAlignment(*file->GetSize() / 2)), Status::OK());
  ASSERT_TRUE(IsCorruption(harness_.ScanEntries({{}, harness_.next_stamp}).status()));
  harness_.simulator.RunFor(seconds(10));
  EXPECT_EQ(harness_.tree().GetStatistics().unverified_bytes, 0);
  ExpectAllDamageIsKnown();
}

TEST_F(ScrubTest, TransientReadErrorIsNoDamage) {
  harness_.file_system.FailReads("tree-data", {.failure_count = 1});
  harness_.ExpectScanMatchesModel({MakeKey(5), MakeKey(6)}, harness_.next_stamp);
  EXPECT_TRUE(harness_.tree().GetDamagedRanges().IsEmpty());
}

TEST_F(ScrubTest, DamageIsRecordedWhileOtherKeysAreDropped) {
  harness_.file_system.FailReads("tree-data");
  harness_.Lookup(MakeKey(5));
  harness_.SendRound();
  for (int count = 0; count < 10'000; ++count) {
    harness_.tree().DropObsoleteRange({MakeKey(kRecordCount), MakeKey(kRecordCount + 1)});
    harness_.simulator.RunFor(std::chrono::microseconds(5));
  }
  EXPECT_FALSE(harness_.tree().GetDamagedRanges().IsEmpty());
}

TEST_F(ScrubTest, DamagedManifestIsWrittenAgain) {
  harness_.file_system.FlipBit("tree-manifest", kIoAlignment + 20);
  harness_.simulator.RunFor(kScrubInterval);
  EXPECT_EQ(harness_.tree().GetManifestDamageCount(), 1);
  ExpectRestartRecoversAllRecords();
}

TEST_F(ScrubTest, RemovedManifestIsWrittenAgain) {
  ASSERT_EQ(harness_.file_system.RemoveFile("tree-manifest"), Status::OK());
  harness_.simulator.RunFor(kScrubInterval);
  ExpectRestartRecoversAllRecords();
}

TEST_F(ScrubTest, RemovedDataFileEndsTheProcess) {
  ASSERT_EQ(harness_.file_system.RemoveFile("tree-data"), Status::OK());
  harness_.simulator.RunFor(kScrubInterval);
  EXPECT_EQ(harness_.crash_count, 1);
}

// The old and the new record have blocks of the same size at the same offset.
TEST(OutdatedBlockTest, EarlierBlockAtTheSameOffsetFailsVerification) {
  TreeHarness harness(1, MakeOptions(kMiB));
  harness.WriteRecords(0, 1, kValueBytes);
  harness.Checkpoint("old");
  const auto file = *harness.file_system.OpenFile("tree-data");
  const AlignedBuffer old_page(kIoAlignment);
  ASSERT_EQ(file->Read(0, old_page.span(), IoPriority::kLog), Status::OK());
  harness.DropRange({});
  harness.Checkpoint("dropped");
  harness.simulator.RunFor(seconds(1));
  harness.WriteRecords(0, 1, kValueBytes);
  harness.Checkpoint("new");
  ASSERT_EQ(*file->GetSize(), kIoAlignment);

  ASSERT_EQ(file->Write(0, old_page.span(), IoPriority::kLog), Status::OK());
  EXPECT_TRUE(IsCorruption(harness.ScanEntries({{}, harness.next_stamp}).status()));
}

}  // namespace
}  // namespace buftree
