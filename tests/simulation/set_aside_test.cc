// A node sets aside only keys that it has had.

#include <chrono>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class SetAsideTest : public PlacedTableFixture {};

TEST_F(SetAsideTest, RestartKeepsNoCopyOfKeysBetweenItsOwn) {
  LoadTable(3);
  MoveRange(MakeRange(500, 600), {1, 2});
  ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
  RunFor(seconds(10));
  cluster_->KillProcess(GetNode(2));
  cluster_->KillProcess(GetNode(0));
  RunFor(seconds(4));
  cluster_->StartProcess(GetNode(0));
  RunFor(seconds(2));
  SubmitUntilSaved(MakeInserts(0, 1));
  RunFor(seconds(2));
  EXPECT_EQ(GetNodeCounter(GetStatus(), 0, "set_aside_bytes"), 0);
}

}  // namespace
}  // namespace buftree
