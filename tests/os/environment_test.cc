#include <csignal>
#include <filesystem>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "os/cleanup_guard.h"
#include "os/files.h"
#include "os/machine.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

class MemoryLimitTest : public testing::Test {
 protected:
  void WriteFile(const std::filesystem::path& path, std::string_view contents) const {
    ASSERT_TRUE(CreateDirectory(root_.path() / path.parent_path()).ok());
    ASSERT_TRUE(ReplaceFile(root_.path() / path, contents).ok());
  }

  const TemporaryDirectory root_;
};

TEST_F(MemoryLimitTest, TakesTheLowestLimitAmongTheAncestors) {
  WriteFile("proc/self/cgroup", "0::/user.slice/job.scope\n");
  WriteFile("sys/fs/cgroup/user.slice/job.scope/memory.max", "max\n");
  EXPECT_GT(GetMemoryLimit(root_.path()), 2 * kMiB);
  WriteFile("sys/fs/cgroup/user.slice/memory.max", "2097152\n");
  EXPECT_EQ(GetMemoryLimit(root_.path()), 2 * kMiB);
  WriteFile("sys/fs/cgroup/user.slice/job.scope/memory.max", "1048576\n");
  EXPECT_EQ(GetMemoryLimit(root_.path()), kMiB);
}

TEST_F(MemoryLimitTest, ReadsTheMountOfAVersion1Container) {
  WriteFile("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n0::/\n");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "1048576\n");
  EXPECT_EQ(GetMemoryLimit(root_.path()), kMiB);
}

TEST(MachineIdTest, IsZeroUnlessTheFileHasAnId) {
  const TemporaryDirectory root;
  EXPECT_EQ(ReadMachineId(root.path()), 0);
  ASSERT_TRUE(CreateDirectory(root.path() / "etc").ok());
  const auto read_id = [&](const std::string& contents) {
    EXPECT_TRUE(ReplaceFile(root.path() / "etc/machine-id", contents).ok());
    return ReadMachineId(root.path());
  };
  EXPECT_EQ(read_id(""), 0);
  EXPECT_EQ(read_id("uninitialized\n"), 0);
  const uint64_t id = read_id(std::string(32, 'a') + "\n");
  EXPECT_NE(id, 0);
  EXPECT_EQ(read_id(std::string(32, 'a')), id);
  EXPECT_NE(read_id(std::string(32, 'b')), id);
}

TEST(DirectoryTest, CreatesParentsButReplacesNoFile) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(CreateDirectory(directory.path() / "b/c/").ok());
  ASSERT_TRUE(ReplaceFile(directory.path() / "a", "").ok());
  EXPECT_TRUE(CreateDirectory(directory.path() / "a").IsIOError());
  EXPECT_TRUE(CreateDirectory(directory.path() / "a/c").IsIOError());
  EXPECT_EQ(*ListDirectory(directory.path()), (std::vector<std::string>{"a", "b"}));
  EXPECT_EQ(*ListDirectory(directory.path() / "b"), std::vector<std::string>{"c"});
}

TEST(CleanupGuardTest, LeavesAnIgnoredHangupIgnored) {
  const auto original_handler = std::signal(SIGHUP, SIG_IGN);
  {
    const CleanupGuard guard;
    EXPECT_EQ(std::signal(SIGHUP, SIG_IGN), SIG_IGN);
  }
  EXPECT_EQ(std::signal(SIGHUP, original_handler), SIG_IGN);
}

}  // namespace
}  // namespace buftree
