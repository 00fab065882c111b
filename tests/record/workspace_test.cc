#include "block/workspace.h"

#include <atomic>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace buftree {
namespace {

struct CountedObject {
  CountedObject() { ++instance_count; }

  static inline std::atomic<int> instance_count = 0;
  int use_count = 0;
};

TEST(WorkspaceTest, ThreadsShareTheLimitedWorkspacesExclusively) {
  static const Scratch<CountedObject> scratch;
  LimitWorkspaces(2);
  // No other thread can use this thread's workspace, so holding it delays none.
  const WorkspaceLease own_lease;
  const CountedObject& own_object = scratch.Get();
  std::vector<std::jthread> threads;
  threads.reserve(8);
  while (threads.size() < 8) {
    threads.emplace_back([] {
      for (int iteration = 0; iteration < 50; ++iteration) {
        const WorkspaceLease lease;
        const int use_count = ++scratch.Get().use_count;
        std::this_thread::yield();
        EXPECT_EQ(scratch.Get().use_count, use_count);
      }
    });
  }
  threads.clear();
  EXPECT_LE(CountedObject::instance_count, 3);
  EXPECT_EQ(own_object.use_count, 0);
}

}  // namespace
}  // namespace buftree
