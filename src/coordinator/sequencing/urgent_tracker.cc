#include "coordinator/sequencing/urgent_tracker.h"

#include <algorithm>

namespace buftree {
namespace {

// Bounds the memory, and the work per entry of the control log. The oldest are forgotten.
constexpr size_t kMaxTrackedItems = 1024;

}  // namespace

void UrgentTracker::TrackNewRounds() {
  // The rounds between two terms of this coordinator may have been truncated, and a recovery may
  // reuse round numbers.
  const wire::LogPosition position = state_.GetPosition();
  if (position.term() != term_ || position.recovery_count() != recovery_count_ ||
      tracked_round_ < state_.cluster.durable_round()) {
    term_ = position.term();
    recovery_count_ = position.recovery_count();
    tracked_round_ = state_.cluster.durable_round();
    subscriptions_.clear();
    awaited_nodes_.clear();
  }
  while (tracked_round_ < state_.cluster.planned_round()) {
    const auto round = state_.FindRound(++tracked_round_);
    for (int index = 0; index < round->plan.items_size(); ++index) {
      if (round->plan.items(index).is_urgent()) TrackItem(*round, index);
    }
    while (awaited_nodes_.size() > kMaxTrackedItems) EraseSubscription(subscriptions_.begin());
  }
}

void UrgentTracker::TrackItem(const Round& round, uint32_t item_index) {
  const wire::RoundItem& item = round.plan.items(static_cast<int>(item_index));
  const uint64_t number = round.plan.number();
  const wire::Subscription* subscription =
      state_.FindSubscription(item.sequence(), item.stream_id());
  if (subscription == nullptr || subscription->is_complete()) return;
  const SubscriptionKey key{item.sequence(), item.stream_id()};
  auto tracked = subscriptions_.find(key);
  if (tracked == subscriptions_.end() ||
      tracked->second.first_round != subscription->first_round()) {
    // Without all its items, a subscription must not be tracked.
    if (number != subscription->first_round()) return;
    if (tracked != subscriptions_.end()) EraseSubscription(tracked);
    tracked = subscriptions_.try_emplace(key, number).first;
  }
  std::vector<NodeId> nodes;
  for (const KeyRange& range : round.range_pool.GetSet(item.range_set())) {
    for (const size_t index : round.directory->FindShards(range)) {
      const wire::Shard& shard = round.directory->GetShard(index);
      if (shard.has_query_node()) nodes.push_back(shard.query_node());
    }
  }
  std::ranges::sort(nodes);
  const uint64_t item_id = GetItemId(number, item_index);
  awaited_nodes_[item_id].assign(nodes.begin(), std::ranges::unique(nodes).begin());
  tracked->second.item_ids.push_back(item_id);
}

void UrgentTracker::RecordAnswers(NodeId node) {
  const wire::ProcessReport* report = monitor_.FindReport(wire::ROLE_NODE, node);
  if (report == nullptr || report->answered_items().empty()) return;
  TrackNewRounds();
  for (const uint64_t item_id : report->answered_items()) {
    const auto item = awaited_nodes_.find(item_id);
    if (item == awaited_nodes_.end()) continue;
    const auto [first, end] = std::ranges::equal_range(item->second, node);
    item->second.erase(first, end);
  }
}

bool UrgentTracker::HasPassed(NodeId node, uint64_t round, const SubscriptionKey& key) const {
  // The entry in which a node leaves the up state has its queries routed again.
  if (!state_.IsUp(node)) return true;
  const wire::ProcessReport* report = monitor_.FindReport(wire::ROLE_NODE, node);
  const auto [sequence, stream_id] = key;
  return report != nullptr && report->answered_round() >= round &&
         std::ranges::none_of(report->stream_floors(),
                              [&](const wire::StreamFloor& floor) {
                                return floor.stream_id() == stream_id && floor.round() < round;
                              }) &&
         !HasBlockedQueries(report->blocked_queries(), *state_.FindBatch(sequence), stream_id);
}

bool UrgentTracker::RemoveAnsweredItems(const SubscriptionKey& key, TrackedSubscription& tracked) {
  for (; !tracked.item_ids.empty(); tracked.item_ids.pop_back()) {
    const uint64_t item_id = tracked.item_ids.back();
    std::vector<NodeId>& nodes = awaited_nodes_.at(item_id);
    while (!nodes.empty() && HasPassed(nodes.back(), GetItemRound(item_id), key)) nodes.pop_back();
    if (!nodes.empty()) return false;
    awaited_nodes_.erase(item_id);
  }
  return true;
}

UrgentTracker::Subscriptions::iterator UrgentTracker::EraseSubscription(
    Subscriptions::iterator position) {
  for (const uint64_t item_id : position->second.item_ids) awaited_nodes_.erase(item_id);
  return subscriptions_.erase(position);
}

void UrgentTracker::AddAnsweredSubscriptions(wire::RecordProgress& progress) {
  TrackNewRounds();
  for (auto position = subscriptions_.begin(); position != subscriptions_.end();) {
    auto& [key, tracked] = *position;
    const wire::Subscription* subscription = state_.FindSubscription(key.first, key.second);
    if (subscription == nullptr || subscription->is_complete() ||
        subscription->first_round() != tracked.first_round) {
      position = EraseSubscription(position);
      continue;
    }
    if (RemoveAnsweredItems(key, tracked) && !NeedsPass(*subscription)) {
      wire::SubscriptionId* id = progress.add_answered_subscriptions();
      id->set_sequence(key.first);
      id->set_stream_id(key.second);
    }
    ++position;
  }
}

}  // namespace buftree
