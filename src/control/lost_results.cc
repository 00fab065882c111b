#include "control/lost_results.h"

#include <algorithm>

namespace buftree {

void LostResults::AddNode(const Directory& directory, NodeId node,
                          const wire::DeliveredRounds& delivered) {
  uint64_t lowest_round = delivered.round();
  first_round_ = std::min(first_round_, delivered.round() + 1);
  for (const wire::StreamFloor& floor : delivered.stream_floors()) {
    uint64_t& round =
        first_rounds_by_stream_.try_emplace(floor.stream_id(), UINT64_MAX).first->second;
    round = std::min(round, floor.round() + 1);
    lowest_round = std::min(lowest_round, floor.round());
  }
  for (const size_t index : directory.FindReplicaShards(node)) {
    const uint64_t last_round = FindReplica(directory.GetShard(index), node)->last_query_round();
    if (last_round > lowest_round) ranges_[last_round].Add(directory.GetRange(index));
  }
}

void LostResults::AddRanges(const RangeSet& ranges, uint64_t first_round, uint64_t last_round) {
  ranges_[last_round].Add(ranges);
  first_round_ = std::min(first_round_, first_round);
}

std::optional<uint64_t> LostResults::FindFirstRound(const wire::Subscription& subscription) const {
  uint64_t round = first_round_;
  if (const auto entry = first_rounds_by_stream_.find(subscription.stream_id());
      entry != first_rounds_by_stream_.end()) {
    round = std::min(round, entry->second);
  }
  const auto ranges = ranges_.lower_bound(std::max(round, subscription.first_round()));
  if (subscription.last_round() < round || ranges == ranges_.end()) return std::nullopt;
  return ranges->first;
}

RangeSet LostResults::GetRanges(uint64_t first_round) const {
  RangeSet ranges;
  for (auto entry = ranges_.lower_bound(first_round); entry != ranges_.end(); ++entry) {
    ranges.Add(entry->second);
  }
  return ranges;
}

}  // namespace buftree
