#include "round/slice_ranges.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "control/batch_tables.h"

namespace buftree {

bool HasUpNode(const ControlState& state, Destination destination) {
  const NodeSpan span{destination.node, destination.node_count};
  for (auto node = state.nodes.lower_bound(span.first);
       node != state.nodes.end() && span.Contains(node->first); ++node) {
    if (state.IsUp(node->first)) return true;
  }
  return false;
}

bool IsItemAwaited(const ControlState& state, const wire::RoundItem& item) {
  const wire::Subscription* subscription =
      state.FindSubscription(item.sequence(), item.stream_id());
  return subscription != nullptr && !subscription->is_complete();
}

bool IsItemNeeded(const ControlState& state, const wire::RoundItem& item) {
  const wire::BatchRecord* batch = state.FindBatch(item.sequence());
  if (HoldsQueries(item)) return IsItemAwaited(state, item) && state.CanReadQueries(*batch);
  if (batch == nullptr) return true;
  const wire::SegmentRecord& segment = batch->segments(static_cast<int>(item.segment_index()));
  return state.FindTable(GetSegmentTableId(*batch, segment)) != nullptr;
}

bool MayFetchItem(const ControlState& state, const Round& round, const wire::RoundItem& item,
                  Destination destination) {
  const uint64_t number = round.plan.number();
  const auto may_fetch = [&](const auto& entry) {
    const wire::NodeRecord& node = entry.second;
    // A node skips the queries of the rounds before its registration.
    return node.state() == wire::NODE_STATE_UP &&
           (number <= node.registered_round() ? !HoldsQueries(item)
                                              : number > state.cluster.applied_query_round());
  };
  const std::ranges::subrange members(
      state.nodes.lower_bound(destination.node),
      state.nodes.upper_bound(destination.node + (destination.node_count - 1)));
  // One of the members has a slice, so most calls need no keys.
  return std::ranges::all_of(members, may_fetch) ||
         std::ranges::any_of(members, [&](const auto& entry) {
           return may_fetch(entry) && !SliceRanges(round, {entry.first}).GetRanges(item).IsEmpty();
         });
}

const wire::SegmentRecord* FindLiveSegment(const ControlState& state, const wire::RoundItem& item) {
  const wire::BatchRecord* batch = state.FindBatch(item.sequence());
  if (batch == nullptr) return nullptr;
  const wire::SegmentRecord& segment = batch->segments(static_cast<int>(item.segment_index()));
  return state.IsSegmentLive(*batch, segment) ? &segment : nullptr;
}

std::vector<NodeId> ListHolders(const ControlState& state, const Round& round,
                                const wire::SegmentRecord& segment) {
  std::vector<NodeId> holders(segment.holders().begin(), segment.holders().end());
  std::ranges::stable_sort(holders, {}, [&](NodeId holder) {
    return std::pair(state.IsDown(holder),
                     std::ranges::binary_search(round.plan.starved_nodes(), holder));
  });
  return holders;
}

size_t EstimateSliceBytes(const ControlState& state, const wire::SegmentRecord& segment,
                          Destination destination) {
  // The replicas of a shard are mostly in one group.
  const size_t copy_count = segment.holds_queries() || destination.node_count > 1
                                ? 1
                                : state.cluster.replication_factor();
  const size_t node_count = std::max<size_t>(state.nodes.size(), 1);
  return segment.packed_bytes() * std::min(node_count, copy_count * destination.node_count) /
         node_count;
}

const RangeSet& SliceRanges::GetAssignedRanges(bool are_queries) const {
  std::shared_ptr<const RangeSet>& ranges = assigned_ranges_[are_queries ? 1 : 0];
  if (ranges == nullptr) {
    ranges = round_.directory->GetSharedRanges(
        are_queries ? Directory::ReplicaRole::kQueryNode : Directory::ReplicaRole::kReplica,
        nodes_);
  }
  return *ranges;
}

const RangeSet& SliceRanges::GetRanges(const wire::RoundItem& item) {
  if (!HoldsQueries(item)) return GetAssignedRanges(false);
  const auto [ranges, is_new] = query_ranges_.try_emplace(item.range_set());
  if (is_new) {
    ranges->second = GetAssignedRanges(true).Intersect(round_.range_pool.GetSet(item.range_set()));
  }
  return ranges->second;
}

}  // namespace buftree
