#include "etcd/member_directory.h"

#include <sys/stat.h>

#include <filesystem>
#include <format>

#include "base/status_matchers.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

TEST(MemberDirectoryTest, InterruptedStartIsNoRestore) {
  const TemporaryDirectory root;
  const MemberDirectory directory = MemberDirectory::Open(root.path(), 0).ValueOrDie();
  const std::filesystem::path member_path = directory.GetEtcdPath() / "member";
  std::filesystem::create_directories(member_path);
  // As etcd's write probe does. The change time has a coarse clock.
  const auto set_change_time = [&] {
    const auto old_time = std::filesystem::last_write_time(member_path);
    while (std::filesystem::last_write_time(member_path) == old_time) {
      std::filesystem::create_directory(member_path / "probe");
      std::filesystem::remove(member_path / "probe");
    }
  };
  ASSERT_THAT(directory.RecordInode(), IsOk());
  ASSERT_THAT(directory.ForgetChangeTime(), IsOk());
  set_change_time();
  EXPECT_FALSE(directory.AreFilesReplaced());

  // A restore in place remains one across an interrupted start.
  ASSERT_THAT(directory.RecordInode(), IsOk());
  set_change_time();
  ASSERT_THAT(directory.ForgetChangeTime(), IsOk());
  EXPECT_TRUE(directory.AreFilesReplaced());
}

TEST(MemberDirectoryTest, RecordsOfEarlierVersionsAreNoCopies) {
  const TemporaryDirectory root;
  const MemberDirectory directory = MemberDirectory::Open(root.path(), 0).ValueOrDie();
  const std::filesystem::path member_path = directory.GetEtcdPath() / "member";
  std::filesystem::create_directories(member_path);
  EXPECT_TRUE(directory.AreFilesReplaced());
  EXPECT_FALSE(directory.AreFilesCopied());

  // Version 0.3.0, after an interrupted start and after a complete one.
  struct stat info{};
  ASSERT_EQ(stat(member_path.c_str(), &info), 0);
  std::string record = std::format("{} ", info.st_ino);
  ASSERT_THAT(ReplaceFile(root.path() / "INODE", record), IsOk());
  EXPECT_TRUE(directory.AreFilesReplaced());
  EXPECT_FALSE(directory.AreFilesCopied());
  record += std::format("{}.{:09}\n", info.st_ctim.tv_sec, info.st_ctim.tv_nsec);
  ASSERT_THAT(ReplaceFile(root.path() / "INODE", record), IsOk());
  EXPECT_FALSE(directory.AreFilesReplaced());
}

// Timestamps of files have a coarse clock.
void WaitForNewTimestamp() {
  const TemporaryDirectory directory;
  const auto old_time = std::filesystem::last_write_time(directory.path());
  while (std::filesystem::last_write_time(directory.path()) == old_time) {
    std::filesystem::create_directory(directory.path() / "probe");
    std::filesystem::remove(directory.path() / "probe");
  }
}

void ChangeModeRecursively(const std::filesystem::path& path) {
  WaitForNewTimestamp();
  for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
    std::filesystem::permissions(entry, std::filesystem::perms::owner_all);
  }
}

TEST(MemberDirectoryTest, ChangeOfModeIsNoCopy) {
  const TemporaryDirectory root;
  const MemberDirectory directory = MemberDirectory::Open(root.path(), 0).ValueOrDie();
  const std::filesystem::path member_path = directory.GetEtcdPath() / "member";
  std::filesystem::create_directories(member_path);
  ASSERT_THAT(directory.RecordInode(), IsOk());
  ChangeModeRecursively(root.path());
  EXPECT_TRUE(directory.AreFilesReplaced());
  EXPECT_FALSE(directory.AreFilesCopied());

  // An interrupted start of etcd changes neither.
  ASSERT_THAT(directory.ForgetChangeTime(), IsOk());
  std::filesystem::create_directory(member_path / "probe");
  EXPECT_TRUE(directory.AreFilesReplaced());
  EXPECT_FALSE(directory.AreFilesCopied());
}

TEST(MemberDirectoryTest, RestoreInPlaceIsACopyAfterAChangeOfMode) {
  const TemporaryDirectory root;
  const MemberDirectory directory = MemberDirectory::Open(root.path(), 0).ValueOrDie();
  std::filesystem::create_directories(directory.GetEtcdPath() / "member");
  ASSERT_THAT(directory.RecordInode(), IsOk());
  const std::string record = ReadWholeFile(root.path() / "INODE").ValueOrDie();
  WaitForNewTimestamp();
  ASSERT_THAT(directory.RecordInode(), IsOk());
  ASSERT_THAT(ReplaceFile(root.path() / "INODE", record), IsOk());
  ChangeModeRecursively(root.path());
  EXPECT_TRUE(directory.AreFilesCopied());
}

TEST(MemberDirectoryTest, FailedRecordIsNoRestore) {
  const TemporaryDirectory root;
  const MemberDirectory directory = MemberDirectory::Open(root.path(), 0).ValueOrDie();
  std::filesystem::create_directories(directory.GetEtcdPath() / "member");
  for (int count = 0; count < 3; ++count) {
    ASSERT_THAT(directory.RecordInode(), IsOk());
    std::filesystem::create_directory(root.path() / "INODE.tmp");
    ASSERT_FALSE(directory.RecordInode().ok());
    EXPECT_FALSE(directory.AreFilesReplaced());
    std::filesystem::remove(root.path() / "INODE.tmp");
  }
}

}  // namespace
}  // namespace buftree
