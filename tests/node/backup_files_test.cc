#include "node/backup_files.h"

#include <algorithm>
#include <string>
#include <tuple>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulated_file_system.h"

namespace buftree {
namespace {

Status WritePart(BackupFiles& files, uint64_t backup_id, uint64_t offset, const std::string& data,
                 uint64_t index) {
  BackupFiles::Part part{.backup_id = backup_id, .cluster_id = 7, .offset = offset, .data = data};
  part.position.set_index(index);
  return files.WritePart(part);
}

// Returns the stored backup's index and data, as after a restart.
std::string ReadBackup(FileSystem& disk) {
  const BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
  std::string text = std::to_string(files.stored().position.index()) + ":";
  for (uint64_t offset = 0; offset < files.stored().file_bytes;) {
    const BackupFiles::Record record = files.ReadRecord(offset).ValueOrDie();
    text += record.data;
    offset = record.end_offset;
  }
  return text;
}

TEST(BackupFilesTest, PowerLossAtEveryStepKeepsTheLastCompleteBackup) {
  const std::string large(10'000, 'x');
  const std::vector<std::tuple<uint64_t, uint64_t, std::string, uint64_t>> parts = {
      {1, 0, "a", 1},
      {1, 1, "b", 2},
      {1, 2, "c", 3},
      {2, 0, large, 0},
      {2, large.size(), "d", 4},
      {3, 0, "e", 5},
      {3, 1, large, 0},
      {3, 1 + large.size(), "f", 6}};
  const std::vector<std::string> backups = {
      "0:", "1:a", "2:ab", "3:abc", "4:" + large + "d", "5:e", "6:e" + large + "f"};
  for (uint64_t step = 0, last_index = 0; last_index + 1 < backups.size(); ++step) {
    SimulatedFileSystem disk(step);
    BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
    disk.InterruptAfter(step);
    last_index = 0;
    for (const auto& [backup_id, offset, data, index] : parts) {
      if (!WritePart(files, backup_id, offset, data, index).ok()) break;
      last_index = std::max(last_index, index);
    }
    disk.LosePower();
    EXPECT_THAT(
        ReadBackup(disk),
        testing::AnyOf(backups[last_index], backups[std::min(last_index + 1, backups.size() - 1)]))
        << "step " << step;
  }
}

TEST(BackupFilesTest, StoredBackupIsExtendedBetweenThePartsOfItsReplacement) {
  const std::vector<std::tuple<uint64_t, uint64_t, std::string, uint64_t>> parts = {
      {1, 0, "a", 1}, {2, 0, "x", 0}, {1, 1, "b", 2}, {2, 1, "y", 0},
      {1, 2, "c", 3}, {2, 2, "z", 4}, {2, 3, "d", 5}};
  const std::vector<std::string> backups = {"0:", "1:a", "2:ab", "3:abc", "4:xyz", "5:xyzd"};
  for (uint64_t step = 0, last_index = 0; last_index + 1 < backups.size(); ++step) {
    ASSERT_LT(step, 100);
    SimulatedFileSystem disk(step);
    BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
    disk.InterruptAfter(step);
    last_index = 0;
    for (const auto& [backup_id, offset, data, index] : parts) {
      if (!WritePart(files, backup_id, offset, data, index).ok()) break;
      last_index = std::max(last_index, index);
    }
    if (last_index >= 4) EXPECT_TRUE(WritePart(files, 1, 3, "e", 6).IsInvalid());
    disk.LosePower();
    EXPECT_THAT(
        ReadBackup(disk),
        testing::AnyOf(backups[last_index], backups[std::min(last_index + 1, backups.size() - 1)]))
        << "step " << step;
  }
}

TEST(BackupFilesTest, ExtensionWithAnotherPositionIsNoDuplicate) {
  SimulatedFileSystem disk;
  BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
  ASSERT_TRUE(WritePart(files, 1, 0, "a", 1).ok());
  ASSERT_TRUE(WritePart(files, 1, 1, "bc", 3).ok());
  BackupFiles::Part part{.backup_id = 1, .offset = 1, .data = "bc"};
  part.position = files.stored().position;
  EXPECT_TRUE(files.HasPart(part));
  part.position.set_index(4);
  EXPECT_FALSE(files.HasPart(part));
}

TEST(BackupFilesTest, DamageEndsTheBackupBeforeItsRecord) {
  SimulatedFileSystem disk;
  BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
  ASSERT_EQ(WritePart(files, 1, 0, "a", 1), Status::OK());
  ASSERT_EQ(WritePart(files, 2, 0, "b", 2), Status::OK());
  ASSERT_EQ(WritePart(files, 2, 1, "c", 3), Status::OK());
  disk.FlipBit("control-backup-v1-0", kIoAlignment + 56);
  EXPECT_TRUE(IsCorruption(files.ReadRecord(kIoAlignment).status()));
  EXPECT_EQ(ReadBackup(disk), "2:b");
  disk.FailReads("control-backup-v1-0");
  EXPECT_EQ(ReadBackup(disk), "1:a");
}

TEST(BackupFilesTest, DamagedRecordsLeaveTheirLatestPosition) {
  // The bytes are in the checksum, the ids of the backup and the cluster, and the data.
  for (const uint64_t record_index : {0, 1, 2}) {
    for (const uint64_t byte_index : {0, 8, 16, 56}) {
      SimulatedFileSystem disk;
      BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
      ASSERT_EQ(WritePart(files, 1, 0, "a", 1), Status::OK());
      for (const uint64_t offset : {0, 1, 2}) {
        ASSERT_EQ(WritePart(files, 2, offset, "b", 2 + offset), Status::OK());
      }
      EXPECT_FALSE(BackupFiles::Open(disk).ValueOrDie().damaged_position());
      disk.FlipBit("control-backup-v1-0", record_index * kIoAlignment + byte_index);
      files = BackupFiles::Open(disk).ValueOrDie();
      EXPECT_EQ(files.stored().position.index(), 1 + record_index);
      EXPECT_EQ(files.damaged_position().value_or(wire::LogPosition()).index(), 4);
      ASSERT_EQ(WritePart(files, 3, 0, "c", 5), Status::OK());
      EXPECT_FALSE(files.damaged_position());
      EXPECT_FALSE(BackupFiles::Open(disk).ValueOrDie().damaged_position());
    }
  }
}

TEST(BackupFilesTest, ErasedLastRecordsLeaveNoEndMarker) {
  SimulatedFileSystem disk;
  BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
  ASSERT_EQ(WritePart(files, 1, 0, "a", 1), Status::OK());
  ASSERT_EQ(WritePart(files, 1, 1, "b", 2), Status::OK());
  ASSERT_EQ(
      disk.OpenFile("control-backup-v1-1").ValueOrDie()->PunchHole(kIoAlignment, 2 * kIoAlignment),
      Status::OK());
  EXPECT_EQ(ReadBackup(disk), "1:a");
  EXPECT_TRUE(BackupFiles::Open(disk).ValueOrDie().damaged_position());
}

TEST(BackupFilesTest, ReplacedBackupHasNoEndMarker) {
  SimulatedFileSystem disk;
  BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
  for (const uint64_t id : {1, 2}) ASSERT_EQ(WritePart(files, id, 0, "a", id), Status::OK());
  ASSERT_EQ(disk.RemoveFile("control-backup-v1-0"), Status::OK());
  EXPECT_EQ(ReadBackup(disk), "1:a");
  EXPECT_TRUE(BackupFiles::Open(disk).ValueOrDie().damaged_position());
}

TEST(BackupFilesTest, UnreadableFileMayHaveAnyPosition) {
  SimulatedFileSystem disk;
  BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
  for (const uint64_t id : {1, 2}) ASSERT_EQ(WritePart(files, id, 0, "a", id), Status::OK());
  disk.FailReads("control-backup-v1-0");
  files = BackupFiles::Open(disk).ValueOrDie();
  EXPECT_EQ(files.damaged_position().value_or(wire::LogPosition()).index(), UINT64_MAX);
}

TEST(BackupFilesTest, PartAtAnotherOffsetIsRefused) {
  SimulatedFileSystem disk;
  BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
  ASSERT_EQ(WritePart(files, 1, 0, "a", 1), Status::OK());
  EXPECT_TRUE(WritePart(files, 1, 2, "c", 3).IsInvalid());
  EXPECT_TRUE(WritePart(files, 2, 1, "b", 2).IsInvalid());
  EXPECT_EQ(ReadBackup(disk), "1:a");
}

TEST(BackupFilesTest, FullDiskStoresFurtherBackups) {
  SimulatedFileSystem disk;
  BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
  ASSERT_EQ(WritePart(files, 1, 0, "a", 1), Status::OK());
  disk.SetCapacity(disk.GetUsedBytes());
  for (uint64_t id = 2; id < 5; ++id) {
    ASSERT_EQ(WritePart(files, id, 0, "b", 2 * id), Status::OK());
    ASSERT_EQ(WritePart(files, id, 1, "c", 2 * id + 1), Status::OK());
  }
  EXPECT_EQ(ReadBackup(disk), "9:bc");
}

TEST(BackupFilesTest, FileThatWasUnreadableDoesNotOutrankALaterBackup) {
  SimulatedFileSystem disk;
  BackupFiles files = BackupFiles::Open(disk).ValueOrDie();
  for (uint64_t id = 1; id <= 4; ++id) ASSERT_EQ(WritePart(files, id, 0, "old", id), Status::OK());
  // As if every read had failed, this instance knows of no backup.
  const SimulatedFileSystem::Snapshot old_files = disk.TakeSnapshot();
  disk.Wipe();
  files = BackupFiles::Open(disk).ValueOrDie();
  disk.RestoreSnapshot(old_files);
  ASSERT_EQ(WritePart(files, 5, 0, "new", 5), Status::OK());
  EXPECT_EQ(ReadBackup(disk), "5:new");
}

}  // namespace
}  // namespace buftree
