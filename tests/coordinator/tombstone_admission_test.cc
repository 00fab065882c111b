#include "coordinator/admission/tombstone_admission.h"

#include "block/range_tombstone.h"
#include "coordinator/placement_fixture.h"

namespace buftree {
namespace {

using TombstoneAdmissionTest = PlacementFixture;

TEST_F(TombstoneAdmissionTest, NewTermAwaitsNoBatchThatARecoveryHasDiscarded) {
  TombstoneAdmission admission(state_, monitor_);
  wire::CommitBatch commit;
  commit.set_range_deletion_count(kMaxRangeDeletionCount);
  admission.AddBatch(commit);
  state_.cluster.set_next_stamp(2 * kMaxRangeDeletionCount);
  admission.StartEntry();

  state_.cluster.set_next_stamp(1);
  ASSERT_EQ(admission.CheckBatch(commit), TombstoneAdmission::Decision::kMustWait);
  admission.StartTerm();
  EXPECT_EQ(admission.CheckBatch(commit), TombstoneAdmission::Decision::kFits);
}

}  // namespace
}  // namespace buftree
