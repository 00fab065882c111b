#include "etcd/member_directory.h"

#include <filesystem>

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

}  // namespace
}  // namespace buftree
