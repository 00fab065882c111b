#include "round/stored_entries.h"

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

#include "control/directory.h"

namespace buftree {
namespace {

wire::Striping MakeStriping(uint32_t id, const KeyRange& range) {
  wire::Striping striping;
  striping.set_id(id);
  *striping.mutable_range() = ToWire(range);
  striping.set_stripe_count(3);
  striping.set_hashed_bits(64);
  return striping;
}

// A round's directory can have the stripes of a change that follows the round's batches.
TEST(ResolveRangeTombstonesTest, MaskOmitsTheStripesOfALaterLayout) {
  const KeyRange table = GetTableRange(1);
  const KeyRange unassigned_range{table.lower + "c", table.lower + "d"};
  const RangeSet assigned_ranges = RangeSet(KeyRange()).Subtract(RangeSet(unassigned_range));
  std::string packed;
  RangeTombstone{table, 7}.AppendTo(packed);
  Layout layout;
  for (const auto& [id, lower] : {std::pair(1U, "t"), std::pair(2U, "m")}) {
    const wire::Striping next = MakeStriping(id, {table.lower + lower, table.lower + lower + "z"});
    const std::vector<RangeTombstone> tombstones =
        ResolveRangeTombstones(ConvertToStoredKeys(packed, layout), layout, assigned_ranges);
    ASSERT_FALSE(tombstones.empty());
    for (const RangeTombstone& tombstone : tombstones) {
      EXPECT_EQ(tombstone.range, table);
      ASSERT_NE(tombstone.mask, nullptr);
      EXPECT_TRUE(tombstone.mask->Contains(layout.GetStoredKey(table.lower + "tt")));
      EXPECT_FALSE(tombstone.mask->Contains(unassigned_range.lower));
      EXPECT_TRUE(tombstone.mask->Intersect(RangeSet(GetStripeArea(next))).IsEmpty());
    }
    layout.SetStriping(next);
  }
}

}  // namespace
}  // namespace buftree
