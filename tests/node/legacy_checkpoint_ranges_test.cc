// Which keys of a checkpoint of 0.1.0 or 0.2.0 can be salvaged.

#include "node/replica_fixture.h"

namespace buftree {
namespace {

class LegacyCheckpointRangesTest : public ReplicaFixture {
 protected:
  // The checkpoint has incarnation 1, counter 0, round 10 and no salvageable ranges.
  bool IsSalvageableAfterReset(uint64_t required_counter, uint64_t min_round) {
    FinishRound(10, 100);
    wire::NodeRecord record;
    record.set_incarnation(5);
    record.set_was_reset(true);
    wire::LegacyCheckpointRanges& released = *record.mutable_released_directory();
    released.mutable_required_checkpoint()->set_incarnation(1);
    released.mutable_required_checkpoint()->set_counter(required_counter);
    released.set_last_incarnation(1);
    released.set_min_round(min_round);
    const RangeSet ranges({MakeKey(1), MakeKey(2)});
    *released.mutable_complete_ranges() = ToWire(ranges);
    local_->AcceptRegistration(record);
    return FromWire(local_->applied().salvageable_ranges()) == ranges;
  }
};

TEST_F(LegacyCheckpointRangesTest, CheckpointHasTheRangesOfTheUpgrade) {
  EXPECT_TRUE(IsSalvageableAfterReset(/*required_counter=*/0, /*min_round=*/10));
}

TEST_F(LegacyCheckpointRangesTest, CheckpointFromBeforeABackfillHasNone) {
  EXPECT_FALSE(IsSalvageableAfterReset(/*required_counter=*/1, /*min_round=*/0));
}

TEST_F(LegacyCheckpointRangesTest, CheckpointThatMayPrecedeALayoutChangeHasNone) {
  EXPECT_FALSE(IsSalvageableAfterReset(/*required_counter=*/0, /*min_round=*/11));
}

}  // namespace
}  // namespace buftree
