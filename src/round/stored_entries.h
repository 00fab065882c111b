#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "block/range_tombstone.h"
#include "control/layout.h"

// Converts packed entries between table keys and stored keys; see control/layout.h.

namespace buftree {

// Returns `packed`, which is in entry order, with stored keys and again in entry order.
//
// A range query or range tombstone keeps its bounds, behind a prefix. It becomes one entry per
// stripe if it touches only a few. Otherwise a single entry spans all the stripes, so that it
// travels once to each destination, which resolves it.
std::string ConvertToStoredKeys(std::string packed, const Layout& layout);

// Returns the keys among `assigned_ranges` that the range query `stored_range` must read, as
// ascending pieces. Within a piece, stored keys are in the order of their table keys, so the
// query's limit applies to each piece. Adjacent stripes are therefore never joined.
std::vector<KeyRange> ResolveRangeQuery(const KeyRange& stored_range, const Layout& layout,
                                        const RangeSet& assigned_ranges);

// Returns the range tombstones in `updates`, restricted to `assigned_ranges`. Those with several
// pieces there have a mask, which those of one table share.
std::vector<RangeTombstone> ResolveRangeTombstones(std::string_view updates, const Layout& layout,
                                                   const RangeSet& assigned_ranges);

// Returns whether an entry of `packed`, which has table keys, touches `keys`: table keys, or stored
// keys of the stripes to which ConvertToStoredKeys sends it.
bool TouchesKeys(std::string_view packed, const RangeSet& keys, const Layout& layout);

// Appends the entries of `packed` to `output`, with table keys.
void AppendWithTableKeys(std::string_view packed, std::string& output);
std::string ConvertToTableKeys(std::string packed);

}  // namespace buftree
