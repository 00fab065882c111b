// The pins of a table do not keep range tombstones in the memory that all tables share.

#include <chrono>

#include "simulation/placed_table_fixture.h"

namespace buftree {
namespace {

class PinnedTombstonesTest : public PlacedTableFixture {
 protected:
  void SetUp() override { LoadTable(3); }

  // They exceed the nodes' memory for tombstones.
  void SubmitRangeDeletions(uint64_t first_index) {
    Batch batch = MakeBatch(Operation::Type::kDeleteRange, first_index, first_index + 150);
    for (Operation& operation : batch) operation.end_key = operation.key + "a";
    EXPECT_TRUE(Submit(batch)) << "at key " << first_index;
    RunFor(std::chrono::seconds(20));
  }
};

TEST_F(PinnedTombstonesTest, MemoryReturnsBesideTwelvePins) {
  for (uint64_t index = 0; index < 12; ++index) {
    PinTable();
    SubmitRangeDeletions(150 * index);
  }
  ReadTable();
}

TEST_F(PinnedTombstonesTest, MemoryReturnsWhileAPinKeepsAStripingUnsettled) {
  PinTable();
  ASSERT_TRUE(Submit(MakeInserts(0, 1)));
  ASSERT_EQ(proposer_->ChangeLayout(MakeRange(0, 1000), 3, {0, 1, 1, 2, 2, 0}), Status::OK());
  for (uint64_t index = 0; index < 12; ++index) SubmitRangeDeletions(150 * index);
  EXPECT_EQ(proposer_->state().layout_changes.size(), 1);
  ReadTable();
}

}  // namespace
}  // namespace buftree
