#pragma once

#include "base/key_range.h"
#include "control/calls.pb.h"
#include "tree/buffer_tree.h"

namespace buftree {

// Adds to `report` the bytes that `tree` has in the stored keys `ranges`, by table.
void AddTableUsages(const BufferTree& tree, const RangeSet& ranges, wire::ProcessReport& report);

}  // namespace buftree
