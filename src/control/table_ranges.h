#pragma once

#include <cstdint>
#include <limits>

#include "base/key_range.h"
#include "block/entry.h"
#include "control/layout.h"

namespace buftree {

// Calls `visit(table_id, part)` for each table's part of `range`, which has stored keys of shards
// with replicas. Such a shard may continue in the tables with the next ids.
template <typename Visit>
void ForEachTable(const KeyRange& range, Visit visit) {
  for (uint32_t table_id = GetTableId(range.lower);; ++table_id) {
    const KeyRange part = range.Intersect(
        IsStripedKey(range.lower) ? GetStripeArea(table_id, 0, std::numeric_limits<uint32_t>::max())
                                  : GetTableRange(table_id));
    if (part.IsEmpty()) return;
    visit(table_id, part);
  }
}

}  // namespace buftree
