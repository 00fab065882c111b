#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/key_range.h"
#include "control/control_state.h"

namespace buftree {

// The receiver of a slice: one node, or the routing group that starts at `node`.
struct Destination {
  NodeId node = 0;
  uint32_t node_count = 1;

  auto operator<=>(const Destination&) const = default;
};

inline Destination GetGroupDestination(const ControlState& state, NodeId member) {
  const NodeSpan group = state.GetGroup(member);
  return {group.first, group.count};
}

// Returns whether a node of `destination` is up. No round waits for one that is joining or down.
bool HasUpNode(const ControlState& state, Destination destination);

inline bool HoldsQueries(const wire::RoundItem& item) { return item.stream_id() != 0; }

// Returns whether the queries of `item` have a subscription that is not complete.
bool IsItemAwaited(const ControlState& state, const wire::RoundItem& item);

// Returns false if every node skips `item`. Sources keep an item until its readers have asked for
// it, so a node may have no further reason for skipping one than this and MayFetchItem have.
bool IsItemNeeded(const ControlState& state, const wire::RoundItem& item);

// Returns whether a node of `destination` that is up may still ask for a needed `item` of `round`.
// REQUIRES: `destination` has a slice of the item.
bool MayFetchItem(const ControlState& state, const Round& round, const wire::RoundItem& item,
                  Destination destination);

// Returns the segment of `item`, or null if it is no longer live.
const wire::SegmentRecord* FindLiveSegment(const ControlState& state, const wire::RoundItem& item);

// Returns the holders of `segment` in the order in which they are asked for it in `round`: those
// that are down last, and starved ones before them.
std::vector<NodeId> ListHolders(const ControlState& state, const Round& round,
                                const wire::SegmentRecord& segment);

// Returns the mean size of a slice of `segment` for a destination of this size.
size_t EstimateSliceBytes(const ControlState& state, const wire::SegmentRecord& segment,
                          Destination destination);

// The keys of one round's items that belong to one destination. `round` must outlive it.
class SliceRanges {
 public:
  SliceRanges(const Round& round, Destination destination)
      : round_(round), nodes_{destination.node, destination.node_count} {}

  // Returns the keys for which the destination takes queries, or updates.
  const RangeSet& GetAssignedRanges(bool are_queries) const;
  const RangeSet& GetRanges(const wire::RoundItem& item);

 private:
  const Round& round_;
  const NodeSpan nodes_;
  // For updates and for queries, once they have been asked for.
  mutable std::array<std::shared_ptr<const RangeSet>, 2> assigned_ranges_;
  // By the id in the round's range pool. Most query items of a round share a few.
  std::map<uint64_t, RangeSet> query_ranges_;
};

}  // namespace buftree
