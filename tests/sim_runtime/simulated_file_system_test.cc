#include "sim_runtime/simulated_file_system.h"

#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/page_io.h"
#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using testing::UnorderedElementsAre;

std::shared_ptr<File> CreateDurableFile(FileSystem& disk, std::string_view pages) {
  auto file = disk.CreateFile("data").ValueOrDie();
  EXPECT_TRUE(WritePages(*file, 0, pages).ok() && file->Sync().ok() && disk.SyncDirectory().ok());
  return file;
}

TEST(SimulatedFileSystemTest, PowerLossKeepsAnySubsetOfUnsyncedPages) {
  std::set<std::string> outcomes;
  for (int seed = 0; seed < 300; ++seed) {
    SimulatedFileSystem disk(seed);
    ASSERT_TRUE(WritePages(*CreateDurableFile(disk, "ab"), 1, "CD").ok());
    disk.CrashProcess();
    EXPECT_EQ(ReadPages(disk, "data"), "aCD");
    disk.LosePower();
    outcomes.insert(ReadPages(disk, "data"));
  }
  EXPECT_THAT(outcomes, UnorderedElementsAre("ab", "aC", "ab.", "aC.", "abD", "aCD"));
}

TEST(SimulatedFileSystemTest, PowerLossDropsUnsyncedDirectoryOperations) {
  std::set<std::vector<std::string>> outcomes;
  for (int seed = 0; seed < 100; ++seed) {
    SimulatedFileSystem disk(seed);
    CreateDurableFile(disk, "a");
    ASSERT_TRUE(disk.RenameFile("data", "renamed").ok() && disk.RemoveFile("renamed").ok());
    disk.LosePower();
    outcomes.insert(*disk.ListFiles());
  }
  EXPECT_EQ(outcomes, (std::set<std::vector<std::string>>{{"data"}, {"renamed"}, {}}));
}

TEST(SimulatedFileSystemTest, RollsBackAndWipes) {
  SimulatedFileSystem disk;
  const auto file = CreateDurableFile(disk, "ab");
  const auto snapshot = disk.TakeSnapshot();
  ASSERT_TRUE(WritePages(*file, 0, "xyz").ok() && file->Sync().ok());
  disk.RestoreSnapshot(snapshot);
  EXPECT_EQ(ReadPages(disk, "data"), "ab");
  EXPECT_TRUE(file->Sync().IsIOError());
  disk.Wipe();
  EXPECT_TRUE(disk.ListFiles()->empty());
}

TEST(SimulatedFileSystemTest, FlipsBits) {
  SimulatedFileSystem disk;
  CreateDurableFile(disk, "ab");
  disk.FlipBit("data", kIoAlignment + 5, 3);
  EXPECT_EQ(ReadPages(disk, "data"), "a?");
  disk.FlipBit("data", kIoAlignment + 5, 3);
  EXPECT_FALSE(disk.FlipRandomBit("other"));
  EXPECT_TRUE(disk.FlipRandomBit());
  EXPECT_THAT(ReadPages(disk, "data"), testing::AnyOf("?b", "a?"));
}

TEST(SimulatedFileSystemTest, ReadFaultCoversItsRangeAndFollowsTheFile) {
  SimulatedFileSystem disk;
  CreateDurableFile(disk, "ab");
  disk.FailReads("data", {.offset = kIoAlignment + 7, .size = 1});
  disk.CrashProcess();
  ASSERT_TRUE(disk.RenameFile("data", "renamed").ok());
  const auto file = disk.OpenFile("renamed").ValueOrDie();
  const AlignedBuffer page(kIoAlignment);
  EXPECT_TRUE(file->Read(0, page.span(), IoPriority::kForeground).ok());
  EXPECT_FALSE(file->Read(kIoAlignment, page.span(), IoPriority::kForeground).ok());
  EXPECT_THAT(ReadPages(*file), testing::HasSubstr("injected read error"));
  disk.ClearReadFaults();
  EXPECT_EQ(ReadPages(*file), "ab");
}

TEST(SimulatedFileSystemTest, TransientReadFaultEndsAfterItsFailureCount) {
  SimulatedFileSystem disk;
  CreateDurableFile(disk, "ab");
  ASSERT_TRUE(disk.FailReadsOfRandomPage("data", 2));
  EXPECT_NE(ReadPages(disk, "data"), "ab");
  EXPECT_NE(ReadPages(disk, "data"), "ab");
  EXPECT_EQ(ReadPages(disk, "data"), "ab");
}

TEST(SimulatedFileSystemTest, HungDiskDelaysOnlyTheWorkThatUsesIt) {
  SimulatedFileSystem disk;
  Simulator simulator(0);
  SimulatedRuntime runtime(simulator, {.disk = &disk});
  std::vector<std::string> completions;
  disk.SetHung(true);
  runtime.RunBlocking([&] { CreateDurableFile(disk, "a"); },
                      [&] { completions.emplace_back("write"); });
  runtime.RunBlocking([] {}, [&] { completions.emplace_back("compute"); });
  simulator.RunFor(std::chrono::minutes(1));
  EXPECT_THAT(completions, testing::ElementsAre("compute"));
  disk.SetHung(false);
  simulator.RunFor(std::chrono::seconds(1));
  EXPECT_THAT(completions, testing::ElementsAre("compute", "write"));
}

TEST(SimulatedFileSystemTest, FullDiskAcceptsWritesOnlyToAllocatedSpace) {
  SimulatedFileSystem disk;
  disk.SetCapacity(3 * kIoAlignment);
  const auto file = CreateDurableFile(disk, "a");
  ASSERT_TRUE(file->Allocate(3 * kIoAlignment).ok());
  EXPECT_EQ(disk.GetDiskSpace()->available_bytes, 0);
  EXPECT_TRUE(WritePages(*file, 1, "bc").ok());
  EXPECT_TRUE(IsDiskFull(WritePages(*file, 3, "d")));
  ASSERT_TRUE(file->PunchHole(0, kIoAlignment).ok());
  EXPECT_TRUE(WritePages(*file, 3, "d").ok());
  EXPECT_EQ(ReadPages(*file), ".bcd");
}

TEST(SimulatedFileSystemTest, RetryAfterFailedSyncProvesNothing) {
  std::set<std::string> outcomes;
  for (int seed = 0; seed < 50; ++seed) {
    SimulatedFileSystem disk(seed);
    const auto file = CreateDurableFile(disk, "a");
    ASSERT_TRUE(WritePages(*file, 0, "b").ok());
    disk.FailNextSync();
    EXPECT_TRUE(file->Sync().IsIOError());
    EXPECT_TRUE(file->Sync().ok());
    outcomes.insert(ReadPages(*file));
  }
  EXPECT_THAT(outcomes, UnorderedElementsAre("a", "b"));
}

TEST(SimulatedFileSystemTest, InterruptionFailsAllLaterCalls) {
  SimulatedFileSystem disk;
  const auto file = CreateDurableFile(disk, "a");
  int interrupt_count = 0;
  disk.InterruptAfter(1, [&] { ++interrupt_count; });
  EXPECT_TRUE(WritePages(*file, 1, "b").ok());
  EXPECT_FALSE(WritePages(*file, 2, "c").ok());
  EXPECT_FALSE(file->Sync().ok());
  EXPECT_EQ(interrupt_count, 1);
  disk.CrashProcess();
  EXPECT_EQ(ReadPages(disk, "data"), "ab");
}

TEST(SimulatedFileSystemDeathTest, AbortsOnMisalignedWrite) {
  SimulatedFileSystem disk;
  const auto file = CreateDurableFile(disk, "a");
  const AlignedBuffer buffer(kIoAlignment);
  EXPECT_DEATH((void)file->Write(512, buffer.span(), IoPriority::kLog), "");
}

}  // namespace
}  // namespace buftree
