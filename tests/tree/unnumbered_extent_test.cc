// Extents of 0.1.0 and 0.2.0 have no write number, so their blocks' checksums hold at any offset.

#include <chrono>
#include <memory>
#include <string>
#include <utility>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tree/storage/manifest.h"
#include "tree/storage/run_writer.h"
#include "tree/tree_harness.h"

namespace buftree {
namespace {

// Far more extents than the start verifies.
constexpr uint64_t kRecordCount = 8000;
constexpr size_t kValueBytes = 100;
constexpr size_t kExtentBytes = 16 * kKiB;

class UnnumberedExtentTest : public testing::Test {
 protected:
  UnnumberedExtentTest() {
    Kill();
    old_contents_ = WriteLeaves();
    const std::string old_manifest = ReadManifest();
    contents_ = WriteLeaves();
    EXPECT_TRUE(ReadManifest() == old_manifest);
  }

  std::string ReadManifest() {
    const auto file = *harness_.file_system.OpenFile("tree-manifest");
    const AlignedBuffer buffer(*file->GetSize());
    EXPECT_EQ(file->Read(0, buffer.span(), IoPriority::kLog), Status::OK());
    return {buffer.data(), buffer.size()};
  }

  void Kill() {
    harness_.Kill();
    harness_.file_system.CrashProcess();
  }

  // Replaces the tree with leaves that have new values, as 0.2.0 wrote them. Each call for a
  // table gives the same index. Returns the contents of the data file.
  std::string WriteLeaves(char table_id = 1) {
    tree::RunWriter writer({.block_bytes = 2 * kKiB, .extent_bytes = kExtentBytes});
    SeededRandom random(1);
    ++version_;
    for (uint64_t number = 0; number < kRecordCount; ++number) {
      const std::string value = version_ + random.GenerateString(kValueBytes);
      std::string key = MakeKey(number);
      key[sizeof(uint32_t) - 1] = table_id;
      if (table_id == 1) harness_.model.Write(key, harness_.next_stamp++, value);
      writer.Append({key, value, 0, EntryKind::kInsert});
    }
    writer.Finish();
    tree::Manifest manifest(harness_.file_system);
    const std::shared_ptr<tree::DataFile> file = manifest.Recover()->data_file;
    std::string contents;
    tree::ExtentList extents;
    for (tree::EncodedExtent& extent : writer.TakeExtents()) {
      extents.push_back(
          std::make_shared<tree::Extent>(std::move(extent.index), file, contents.size()));
      extent.contents.resize(kExtentBytes);
      contents += extent.contents;
    }
    EXPECT_EQ(manifest.WriteSnapshot({{tree::kLeafRunId, tree::Run(extents)}}, {}, {}, {}, {}),
              Status::OK());
    WriteData(0, contents);
    return contents;
  }

  void WriteData(uint64_t offset, std::string_view bytes) {
    const AlignedBuffer buffer(bytes.size());
    bytes.copy(buffer.data(), bytes.size());
    const auto file = *harness_.file_system.OpenFile("tree-data");
    EXPECT_EQ(file->Write(offset, buffer.span(), IoPriority::kLog), Status::OK());
  }

  void WriteOutdatedFileWithForeignExtent() {
    const std::string other_contents = WriteLeaves(/*table_id=*/2);
    contents_ = WriteLeaves();
    const uint64_t offset = contents_.size() / kExtentBytes / 2 * kExtentBytes;
    WriteData(0, old_contents_);
    WriteData(offset, other_contents.substr(offset, kExtentBytes));
  }

  void OpenAndMigrate() {
    ASSERT_EQ(harness_.OpenTree(), Status::OK());
    harness_.simulator.RunFor(std::chrono::seconds(10));
  }

  bool IsReadRefused(uint64_t number) {
    const KeyRange range{MakeKey(number), MakeKey(number + 1)};
    return IsCorruption(harness_.ScanEntries({range, harness_.next_stamp}).status());
  }

  TreeHarness harness_{1, MakeOptions(kMiB)};
  char version_ = 0;
  std::string old_contents_;
  std::string contents_;
};

TEST_F(UnnumberedExtentTest, ClippedExtentsStayReadableAcrossRestarts) {
  for (uint64_t number = 1003; number < kRecordCount; number += 2000) {
    ASSERT_EQ(harness_.OpenTree(), Status::OK());
    harness_.DropRange({MakeKey(number), MakeKey(number + 30)});
    harness_.Checkpoint(std::to_string(number));
    harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
    EXPECT_TRUE(harness_.tree().GetDamagedRanges().IsEmpty());
    Kill();
  }
}

TEST_F(UnnumberedExtentTest, OutdatedFileWithTheSameIndexIsRefusedAfterTheMigration) {
  OpenAndMigrate();
  Kill();
  WriteData(0, old_contents_);
  ASSERT_EQ(harness_.OpenTree(), Status::OK());
  EXPECT_TRUE(IsReadRefused(kRecordCount - 1));
  EXPECT_TRUE(IsReadRefused(0));
}

TEST_F(UnnumberedExtentTest, BlockOfOtherKeysIsRefusedBeforeTheMigrationReachesIt) {
  const std::string other_contents = WriteLeaves(/*table_id=*/2);
  const uint64_t offset = WriteLeaves().size() - (3 * kExtentBytes);
  WriteData(offset, other_contents.substr(offset, kExtentBytes));
  ASSERT_EQ(harness_.OpenTree(), Status::OK());
  EXPECT_TRUE(IsCorruption(
      harness_.ScanEntries({{MakeKey(kRecordCount - 500)}, harness_.next_stamp}).status()));
}

TEST_F(UnnumberedExtentTest, OneForeignExtentMakesAllOthersDamagedUntilTheCurrentFileReturns) {
  WriteOutdatedFileWithForeignExtent();
  OpenAndMigrate();
  EXPECT_TRUE(IsReadRefused(0));
  EXPECT_TRUE(IsReadRefused(kRecordCount - 1));
  harness_.Checkpoint("refused");

  Kill();
  WriteData(0, contents_);
  OpenAndMigrate();
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

// The tree cannot tell this input from that of ZeroedAndTruncatedPagesDamageOnlyTheirGranules.
TEST_F(UnnumberedExtentTest, OutdatedFileWithOneMissingExtentAnswersNoQuery) {
  WriteData(0, old_contents_);
  WriteData(contents_.size() / kExtentBytes / 2 * kExtentBytes, std::string(kExtentBytes, '\0'));
  for (int start_count = 0; start_count < 2; ++start_count) {
    OpenAndMigrate();
    harness_.Lookup(MakeKey(0));
    harness_.SendUrgentRound();
    harness_.Lookup(MakeKey(kRecordCount - 1));
    harness_.ReadRange({MakeKey(0)});
    harness_.SendRound();
    harness_.Settle();
    EXPECT_EQ(harness_.GetOpenQueryCount(), 3);
    EXPECT_EQ(harness_.row_count, 0);
    Kill();
  }
}

// Known issue: the stored checksums are those of the outdated file, so the current one is damaged.
TEST_F(UnnumberedExtentTest, CurrentFileIsReadAfterTheMigrationOfAnOutdatedOne) {
  WriteData(0, old_contents_);
  WriteData(contents_.size() / kExtentBytes / 2 * kExtentBytes, std::string(kExtentBytes, '\0'));
  OpenAndMigrate();
  harness_.Checkpoint("migrated");

  Kill();
  WriteData(0, contents_);
  OpenAndMigrate();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(IsReadRefused(0)), "IsReadRefused");
}

// Known issue: only another replica can contradict an outdated file with the same index.
TEST_F(UnnumberedExtentTest, OutdatedFileWithTheSameIndexIsRefusedBeforeTheMigration) {
  WriteData(0, old_contents_);
  OpenAndMigrate();
  harness_.tree().MarkCompared({});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsReadRefused(0)), "IsReadRefused");
}

TEST_F(UnnumberedExtentTest, RewrittenKeysWaitUntilTheyAreMarkedAsCompared) {
  OpenAndMigrate();
  const RangeSet ranges = harness_.tree().GetUncomparedRanges();
  harness_.WriteRecords(1, kRecordCount, kValueBytes);
  harness_.Settle();
  EXPECT_EQ(harness_.tree().GetStatistics().buffered_bytes, 0);
  Kill();
  OpenAndMigrate();
  EXPECT_EQ(harness_.tree().GetUncomparedRanges(), ranges);

  harness_.Lookup(MakeKey(0));
  harness_.Lookup(MakeKey(100));
  harness_.SendRound();
  harness_.tree().MarkCompared({"", MakeKey(100)});
  harness_.Settle();
  EXPECT_EQ(harness_.GetOpenQueryCount(), 1);
  harness_.tree().MarkCompared({});
  harness_.AwaitResults();
  harness_.Settle();
  Kill();
  OpenAndMigrate();
  EXPECT_TRUE(harness_.tree().GetUncomparedRanges().IsEmpty());
}

TEST_F(UnnumberedExtentTest, OutdatedFileIsRefusedImmediatelyAfterARestart) {
  WriteOutdatedFileWithForeignExtent();
  OpenAndMigrate();
  Kill();
  ASSERT_EQ(harness_.OpenTree(), Status::OK());
  EXPECT_TRUE(IsReadRefused(0));
}

TEST_F(UnnumberedExtentTest, OutdatedFileStaysRefusedWithoutTheExtentThatRevealedIt) {
  WriteOutdatedFileWithForeignExtent();
  OpenAndMigrate();
  harness_.DropRange({MakeKey(kRecordCount / 4), MakeKey(kRecordCount / 4 * 3)});
  harness_.Checkpoint("dropped");
  for (int start_count = 0; start_count < 2; ++start_count) {
    Kill();
    OpenAndMigrate();
    EXPECT_TRUE(IsReadRefused(0));
    EXPECT_TRUE(IsReadRefused(kRecordCount - 1));
  }
}

TEST_F(UnnumberedExtentTest, ZeroedAndTruncatedPagesDamageOnlyTheirGranules) {
  ASSERT_TRUE(harness_.file_system.CreateFile("tree-data").ok());
  WriteData(0, contents_.substr(0, contents_.size() - (2 * kExtentBytes)));
  WriteData(0, std::string(2 * kExtentBytes, '\0'));
  for (int start_count = 0; start_count < 2; ++start_count) {
    OpenAndMigrate();
    EXPECT_TRUE(IsReadRefused(0));
    EXPECT_TRUE(IsReadRefused(kRecordCount - 1));
    harness_.ExpectScanMatchesModel({MakeKey(400), MakeKey(kRecordCount - 400)},
                                    harness_.next_stamp);
    Kill();
  }
}

TEST_F(UnnumberedExtentTest, FlippedBitDamagesOnlyItsGranule) {
  harness_.file_system.FlipBit("tree-data", 100);
  for (int start_count = 0; start_count < 2; ++start_count) {
    OpenAndMigrate();
    EXPECT_TRUE(IsReadRefused(0));
    harness_.ExpectScanMatchesModel({MakeKey(100)}, harness_.next_stamp);
    Kill();
  }
}

}  // namespace
}  // namespace buftree
