#include "control/control_log_fixture.h"

namespace buftree {
namespace {

using ForeignEntryTest = ControlLogTest;

// A coordinator may outlive its cluster, and find another cluster's log in etcd.
TEST_F(ForeignEntryTest, EntryAfterAnotherTermChangesNothing) {
  const uint64_t index = state_.cluster.index();
  wire::ControlEntry entry;
  entry.set_format_version(entry_version_);
  entry.set_previous_term(state_.GetPosition().term() + 1);
  EXPECT_TRUE(IsCorruption(ApplyEntry(state_, entry.SerializeAsString()).status()));
  EXPECT_EQ(state_.cluster.index(), index);

  entry.set_previous_term(state_.GetPosition().term());
  EXPECT_EQ(ApplyEntry(state_, entry.SerializeAsString()).status(), Status::OK());
  EXPECT_EQ(state_.cluster.index(), index + 1);
}

}  // namespace
}  // namespace buftree
