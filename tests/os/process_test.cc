#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <set>
#include <thread>

#include <gtest/gtest.h>

#include "os/port_allocator.h"
#include "os/process_list.h"
#include "os/subprocess.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

constexpr std::chrono::minutes kExitTimeout(2);

TEST(ProcessTest, InheritsOnlyItsLogAndTheGivenEnvironment) {
  const TemporaryDirectory directory;
  const Descriptor inheritable(open("/dev/null", O_RDONLY));
  const ProcessHandle process = *ProcessHandle::Spawn(
      {.executable = "/bin/sh",
       .arguments = {"-c", "echo $NAME$HOME >&2; test -e /proc/self/fd/$0 || echo closed",
                     std::to_string(inheritable.get())},
       .environment = {{"NAME=value"}},
       .log_path = directory.path() / "log"});
  ASSERT_TRUE(process.WaitForExit(kExitTimeout));
  EXPECT_EQ(*ReadWholeFile(directory.path() / "log"), "value\nclosed\n");
}

TEST(ProcessTest, ReportsAMissingExecutable) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(ProcessHandle::Spawn({.executable = directory.path() / "x"}).status().IsIOError());
}

TEST(ProcessTest, DiesWithItsParentThread) {
  const TemporaryDirectory directory;
  const auto spawn = [&] {
    ProcessHandle process = *ProcessHandle::Spawn({.executable = "/bin/sh",
                                                   .arguments = {"-c", "echo; exec sleep 300"},
                                                   .log_path = directory.path() / "log",
                                                   .dies_with_parent = true});
    while (ReadWholeFile(directory.path() / "log")->empty()) std::this_thread::yield();
    return process;
  };
  EXPECT_TRUE(std::async(std::launch::async, spawn).get().WaitForExit(kExitTimeout));
}

TEST(ProcessTest, FindsARunningProcessButNotAZombie) {
  const std::vector<std::string> arguments = {"300." + std::to_string(getpid())};
  const auto find = [&] {
    return *FindProcesses([&](const auto& candidate) { return candidate == arguments; });
  };
  const ProcessHandle process = *ProcessHandle::Spawn(
      {.executable = "/bin/sleep", .arguments = arguments, .dies_with_parent = true});
  while (find().empty()) ASSERT_FALSE(process.HasExited());
  EXPECT_EQ(find().front().handle.pid(), process.pid());

  process.SendSignal(SIGKILL);
  siginfo_t information{};
  ASSERT_EQ(waitid(P_PID, process.pid(), &information, WEXITED | WNOWAIT), 0);
  EXPECT_TRUE(find().empty());
  EXPECT_TRUE(process.HasExited());
}

TEST(PortAllocatorTest, ConcurrentCallersGetDistinctPorts) {
  constexpr int kCallerCount = 8;
  constexpr int kPortCount = 4;
  std::vector<std::future<Result<uint16_t>>> calls(kCallerCount);
  for (auto& call : calls) call = std::async(std::launch::async, AllocateLoopbackPorts, kPortCount);
  std::set<int> ports;
  for (auto& call : calls) {
    const int first_port = *call.get();
    for (int offset = 0; offset < kPortCount; ++offset) ports.insert(first_port + offset);
  }
  EXPECT_EQ(ports.size(), kCallerCount * kPortCount);
  EXPECT_LT(*ports.rbegin(), 32'768);
}

}  // namespace
}  // namespace buftree
