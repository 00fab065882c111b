// Subscriptions to the results of batches.

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "base/error_reason.h"
#include "base/work_counters.h"
#include "block/entry.h"
#include "control/transitions.h"

namespace buftree {
namespace {

constexpr int kMaxRepeatedRanges = 512;

bool HasQuerySegments(const wire::BatchRecord& batch) {
  return std::ranges::any_of(batch.segments(), &wire::SegmentRecord::holds_queries);
}

}  // namespace

RangeSet GetQueriedRanges(const ControlState& state, const wire::BatchRecord& batch) {
  if (!HasQuerySegments(batch)) return {};
  const RangeSet avoided_ranges = FromWire(batch.avoided_ranges());
  const auto& listed_ranges = batch.urgency().queried_ranges();
  RangeSet table_keys(GetTableRange(batch.table_id()));
  if (!listed_ranges.empty()) table_keys = table_keys.Intersect(FromWire(listed_ranges));
  if (batch.layout_id() == 0) return table_keys.Subtract(avoided_ranges);
  RangeSet ranges = table_keys;
  const std::shared_ptr<const Layout> layout = state.GetLayout(batch.layout_id());
  const auto touches_stripes = [&](const KeyRange& range) {
    const auto next = layout->FindNextStriping(range.lower);
    return next != layout->stripings().end() && next->range().lower() < range.upper;
  };
  if (listed_ranges.empty() || std::ranges::any_of(ranges, touches_stripes)) {
    ranges.Add(GetStripeArea(batch.table_id(), 0, batch.layout_id() + 1));
  }
  for (const KeyRange& range : avoided_ranges) {
    ranges = ranges.Subtract(layout->GetStoredRanges(range));
  }
  const RangeSet& unreachable_ranges = state.directory->GetUnreachableRanges();
  const bool avoids_keys = state.entry_version >= 9 && !avoided_ranges.IsEmpty();
  if (state.entry_version < 3 || (unreachable_ranges.IsEmpty() && !avoids_keys)) return ranges;

  // One range for all stripes keeps the set small, but includes stored keys that no query reads.
  // The result must not wait for those.
  RangeSet unneeded_ranges = state.GetIncompleteRanges(batch.layout_id());
  unneeded_ranges.Add(unreachable_ranges);
  RangeSet needed_ranges;
  for (const KeyRange& range : table_keys.Subtract(avoided_ranges)) {
    needed_ranges.Add(layout->GetStoredRanges(range));
  }
  return ranges.Subtract(unneeded_ranges.Subtract(needed_ranges));
}

namespace {

template <typename Predicate>
void EraseSubscriptions(ControlState& state, wire::BatchRecord& batch, Predicate is_erased) {
  state.usage.RemoveBatch(batch);
  auto& subscriptions = *batch.mutable_subscriptions();
  subscriptions.erase(std::remove_if(subscriptions.begin(), subscriptions.end(), is_erased),
                      subscriptions.end());
  state.usage.AddBatch(batch);
}

bool IsReplaced(const ControlState& state, const wire::Subscription& subscription,
                const wire::Subscribe& command) {
  return subscription.stream_id() == command.stream_id() ||
         state.IsFenced(subscription.stream_id());
}

Status CheckSubscriptionQuota(const ControlState& state, const wire::Subscribe& command) {
  const uint64_t previous_count = state.usage.GetUsage(command.owner()).subscription_count;
  uint64_t count = previous_count;
  for (const uint64_t sequence : std::set(command.sequences().begin(), command.sequences().end())) {
    count += state.entry_version >= 7 ? 1 : GetSubscriptionWeight(command.pushdown());
    for (const wire::Subscription& subscription : state.batches.at(sequence).subscriptions()) {
      if (subscription.owner() == command.owner() && IsReplaced(state, subscription, command)) {
        count -= GetSubscriptionWeight(subscription.pushdown());
      }
    }
  }
  const uint64_t quota = GetQuotas(state, command.owner()).subscription_count;
  if (count <= std::max(quota, previous_count)) return Status::OK();
  return MakeRefusal("the request needs ", count, " result subscriptions, but the quota is ", quota,
                     "; confirm some results first");
}

// Stores the command's pushdown, unless its stream has one.
Status AddPushdown(ControlState& state, const wire::Subscribe& command) {
  if (command.pushdown().empty() || state.pushdowns.contains(command.stream_id())) {
    return Status::OK();
  }
  uint64_t byte_count = EstimatePushdownBytes(command.pushdown());
  for (const auto& [stream_id, record] : state.pushdowns) {
    if (record.owner() == command.owner() && !state.IsFenced(stream_id)) {
      byte_count += EstimatePushdownBytes(record.pushdown());
    }
  }
  if (const uint64_t quota = GetQuotas(state, command.owner()).pushdown_bytes; byte_count > quota) {
    return MakeRefusal("the filters and aggregates of the open result streams need ", byte_count,
                       " bytes, but the quota is ", quota, "; read more batches on one stream");
  }
  wire::StreamPushdown& record = state.pushdowns[command.stream_id()];
  record.set_stream_id(command.stream_id());
  record.set_owner(command.owner());
  record.set_pushdown(command.pushdown());
  return Status::OK();
}

void RemoveUnusedRangeSets(ControlState& state) {
  std::set<uint64_t> used_sets;
  for (const uint64_t sequence : state.unrouted_sequences) {
    for (const wire::Subscription& subscription : state.batches.at(sequence).subscriptions()) {
      used_sets.insert({subscription.pending_set(), subscription.pass_set()});
    }
  }
  state.range_pool.KeepSets(used_sets);
}

void PublishSubscriptionChange(ControlState& state, uint64_t sequence) {
  state.changes.result_sequences.insert(sequence);
  state.UpdateBatchIndexes(sequence);
  state.cluster.set_subscription_revision(state.cluster.subscription_revision() + 1);
}

// Returns whether the stream has an incomplete subscription that awaits no round after `round`.
bool IsDue(const ControlState& state, uint64_t sequence, uint64_t stream_id, uint64_t round) {
  const wire::Subscription* subscription = state.FindSubscription(sequence, stream_id);
  return subscription != nullptr && !subscription->is_complete() &&
         (NeedsPass(*subscription) ? ControlState::kUnroutedRound : subscription->last_round()) <=
             round;
}

void CompleteSubscription(ControlState& state, const wire::SubscriptionId& id) {
  // Nodes drop the rows of a fenced stream.
  if (!state.subscribed_sequences.contains(id.sequence()) || state.IsFenced(id.stream_id())) return;
  for (wire::Subscription& subscription :
       *state.batches.at(id.sequence()).mutable_subscriptions()) {
    if (subscription.stream_id() == id.stream_id() && !NeedsPass(subscription)) {
      subscription.set_is_complete(true);
    }
  }
  PublishSubscriptionChange(state, id.sequence());
}

// `find_ranges` returns the keys to route again for an incomplete subscription, or null to skip it.
// Subscriptions with the same pointer share the work.
void AddPendingRanges(
    ControlState& state,
    const std::function<const RangeSet*(const wire::Subscription&)>& find_ranges) {
  // The new pending set, by all that it depends on.
  std::map<std::tuple<const RangeSet*, uint64_t, uint32_t, uint32_t, uint64_t, uint64_t, bool>,
           uint64_t>
      pending_sets;
  CountWork(Work::kScannedSegments, state.subscribed_sequences.size());
  for (const uint64_t sequence : state.subscribed_sequences) {
    wire::BatchRecord& batch = state.batches.at(sequence);
    if (!HasQuerySegments(batch)) continue;
    // Nodes skip the queries of a batch whose segments they cannot read, so all are repeated.
    const bool repeats_all = !state.CanReadQueries(batch);
    bool is_changed = false;
    for (wire::Subscription& subscription : *batch.mutable_subscriptions()) {
      const RangeSet* ranges = subscription.is_complete() ? nullptr : find_ranges(subscription);
      if (ranges == nullptr || (!repeats_all && ranges->IsEmpty())) continue;
      const auto [pending_set, is_new] = pending_sets.try_emplace(
          {ranges, subscription.pending_set(), batch.table_id(), batch.layout_id(),
           state.range_pool.AddSet(FromWire(batch.avoided_ranges())),
           state.range_pool.AddSet(FromWire(batch.urgency().queried_ranges())), repeats_all});
      if (is_new) {
        const RangeSet queried_ranges = GetQueriedRanges(state, batch);
        RangeSet pending_ranges = repeats_all ? queried_ranges : queried_ranges.Intersect(*ranges);
        pending_ranges.Add(state.range_pool.GetSet(subscription.pending_set()));
        if (state.entry_version >= 3) pending_ranges = pending_ranges.Intersect(queried_ranges);
        pending_set->second = state.range_pool.AddSet(std::move(pending_ranges));
      }
      is_changed |= subscription.pending_set() != pending_set->second;
      subscription.set_pending_set(pending_set->second);
    }
    if (is_changed) state.UpdateBatchIndexes(sequence);
  }
}

}  // namespace

Status CheckOpenResults(const ControlState& state, uint64_t sequence) {
  if (state.open_sequences.contains(sequence)) return Status::OK();
  if (sequence == 0 || sequence > state.cluster.last_sequence()) {
    return Status::Invalid("sequence ", sequence, " does not exist");
  }
  return AttachReason(
      ErrorReason::kNoResults,
      Status::Invalid(
          "sequence ", sequence,
          " has no results: it has no queries, or its results were confirmed, cancelled, "
          "released by an operator, or have expired; or a salvage has lost their versions"));
}

Status CheckSubscribe(const ControlState& state, const wire::Subscribe& command) {
  for (const uint64_t sequence : command.sequences()) {
    ARROW_RETURN_NOT_OK(CheckOpenResults(state, sequence));
    if (state.batches.at(sequence).table_id() != command.table_id()) {
      return Status::Invalid("sequence ", sequence, " belongs to another table than the stream");
    }
  }
  return Status::OK();
}

Status Subscribe(ControlState& state, const wire::Subscribe& command) {
  ARROW_RETURN_NOT_OK(CheckSubscribe(state, command));
  if (state.entry_version >= 3) ARROW_RETURN_NOT_OK(CheckSubscriptionQuota(state, command));
  if (state.entry_version >= 7) ARROW_RETURN_NOT_OK(AddPushdown(state, command));
  for (const uint64_t sequence : std::set(command.sequences().begin(), command.sequences().end())) {
    wire::BatchRecord& batch = state.batches.at(sequence);
    // The client has been waiting for repeated queries since it subscribed.
    const wire::Subscription* previous =
        command.has_operations() ? state.FindSubscription(sequence, command.stream_id()) : nullptr;
    const uint64_t creation_time =
        previous != nullptr ? previous->creation_time() : state.cluster.time();
    EraseSubscriptions(state, batch, [&](const wire::Subscription& subscription) {
      return IsReplaced(state, subscription, command);
    });
    state.usage.RemoveBatch(batch);
    wire::Subscription& subscription = *batch.add_subscriptions();
    subscription.set_stream_id(command.stream_id());
    subscription.set_owner(command.owner());
    if (state.entry_version < 7) subscription.set_pushdown(command.pushdown());
    if (state.entry_version >= 3) subscription.set_creation_time(creation_time);
    if (command.has_operations()) *subscription.mutable_operations() = command.operations();
    state.usage.AddBatch(batch);
    CountWork(Work::kScannedSegments, batch.subscriptions_size());
    subscription.set_pending_set(state.range_pool.AddSet(GetQueriedRanges(state, batch)));
    state.changes.rewritten_sequences.insert(sequence);
    state.UpdateBatchIndexes(sequence);
  }
  return Status::OK();
}

void CloseResults(ControlState& state, uint64_t sequence) {
  if (!state.open_sequences.contains(sequence)) return;
  wire::BatchRecord& batch = state.batches.at(sequence);
  CancelQueries(state, batch);
  state.usage.RemoveBatch(batch);
  batch.set_has_open_results(false);
  batch.clear_subscriptions();
  PublishSubscriptionChange(state, sequence);
}

void RepeatQueries(ControlState& state, const RangeSet& ranges, std::optional<uint64_t> stream_id) {
  AddPendingRanges(state, [&](const wire::Subscription& subscription) {
    return !stream_id || subscription.stream_id() == *stream_id ? &ranges : nullptr;
  });
}

void RepeatQueries(ControlState& state, const LostResults& lost) {
  std::map<std::optional<uint64_t>, RangeSet> ranges_by_round;
  AddPendingRanges(state, [&](const wire::Subscription& subscription) {
    const std::optional<uint64_t> round = lost.FindFirstRound(subscription);
    const auto [entry, is_new] = ranges_by_round.try_emplace(round);
    RangeSet& ranges = entry->second;
    if (is_new && round) {
      ranges = lost.GetRanges(*round);
      // Each layout's batches would have their own copy of a large set.
      if (state.entry_version > 1 && std::ranges::distance(ranges) > kMaxRepeatedRanges) {
        ranges = RangeSet(KeyRange());
      }
    }
    return &ranges;
  });
}

void ExcludeRanges(ControlState& state, const wire::ExcludeRanges& command) {
  for (const uint64_t sequence : command.sequences()) {
    if (!state.open_sequences.contains(sequence)) continue;
    wire::BatchRecord& batch = state.batches.at(sequence);
    // Replacing the earlier ones keeps the record's size bounded.
    *batch.mutable_avoided_ranges() = command.ranges();
    const RangeSet queried_ranges = GetQueriedRanges(state, batch);
    for (wire::Subscription& subscription : *batch.mutable_subscriptions()) {
      subscription.set_pending_set(state.range_pool.AddSet(
          state.range_pool.GetSet(subscription.pending_set()).Intersect(queried_ranges)));
    }
    state.UpdateBatchIndexes(sequence);
  }
}

void DeferUnreachableRanges(ControlState& state, const wire::BatchRecord& batch,
                            wire::Subscription& subscription) {
  RangePool& pool = state.range_pool;
  const RangeSet& pass_ranges = pool.GetSet(subscription.pass_set());
  const RangeSet deferred_ranges = pass_ranges.Intersect(state.directory->GetUnreachableRanges());
  if (deferred_ranges.IsEmpty()) return;
  RangeSet pending_ranges = deferred_ranges.Intersect(GetQueriedRanges(state, batch));
  pending_ranges.Add(pool.GetSet(subscription.pending_set()));
  subscription.set_pass_set(pool.AddSet(pass_ranges.Subtract(deferred_ranges)));
  subscription.set_pending_set(pool.AddSet(std::move(pending_ranges)));
}

void ReportLostQueries(ControlState& state, const wire::ReportLostQueries& command) {
  if (!command.ranges().empty()) {
    state.GetLostResults().AddRanges(FromWire(command.ranges()), command.first_round(),
                                     command.last_round());
    return;
  }
  RepeatQueries(state, state.directory->FindReplicaRanges(command.node()),
                command.has_stream_id() ? std::optional(command.stream_id()) : std::nullopt);
}

void CompleteSubscriptions(ControlState& state, const wire::RecordProgress& progress) {
  for (const wire::SubscriptionId& id : progress.answered_subscriptions()) {
    CompleteSubscription(state, id);
  }

  // For each stream, the round through which its results have been delivered; nothing if fenced.
  std::map<uint64_t, std::optional<uint64_t>> delivered_rounds;
  const auto get_delivered_round = [&](uint64_t stream_id) -> std::optional<uint64_t>& {
    const auto [entry, is_new] = delivered_rounds.try_emplace(stream_id);
    if (is_new && !state.IsFenced(stream_id)) entry->second = progress.answered_round();
    return entry->second;
  };
  for (const wire::StreamFloor& floor : progress.stream_floors()) {
    if (auto& round = get_delivered_round(floor.stream_id())) {
      round = std::min(*round, floor.round());
    }
  }

  const auto is_blocked = [&](const wire::BatchRecord& batch, uint64_t stream_id) {
    return HasBlockedQueries(progress.blocked_queries(), batch, stream_id) &&
           get_delivered_round(stream_id);
  };

  std::set<uint64_t> due_sequences;
  for (auto& [stream_id, awaited] : state.awaited_rounds) {
    const uint64_t round = get_delivered_round(stream_id).value_or(ControlState::kUnroutedRound);
    for (auto next = awaited.begin(); next != awaited.end() && next->first <= round;) {
      const uint64_t sequence = next->second;
      const bool is_subscribed = state.subscribed_sequences.contains(sequence);
      if (is_subscribed && is_blocked(state.batches.at(sequence), stream_id)) {
        ++next;
        continue;
      }
      // A state from a snapshot lacks the outdated elements of `awaited`, so they must do nothing.
      if (is_subscribed && (state.entry_version < 3 || IsDue(state, sequence, stream_id, round))) {
        due_sequences.insert(sequence);
      }
      next = awaited.erase(next);
    }
  }
  std::erase_if(state.awaited_rounds, [](const auto& entry) { return entry.second.empty(); });

  std::vector<uint64_t> changed_sequences;
  for (const uint64_t sequence : due_sequences) {
    wire::BatchRecord& batch = state.batches.at(sequence);
    bool is_changed = false;
    for (wire::Subscription& subscription : *batch.mutable_subscriptions()) {
      const std::optional<uint64_t> round = get_delivered_round(subscription.stream_id());
      if (round && !NeedsPass(subscription) && subscription.last_round() <= *round &&
          !is_blocked(batch, subscription.stream_id())) {
        subscription.set_is_complete(true);
      }
      is_changed |= !round || subscription.is_complete();
    }
    if (!is_changed) continue;
    EraseSubscriptions(state, batch, [&](const wire::Subscription& subscription) {
      return !get_delivered_round(subscription.stream_id());
    });
    changed_sequences.push_back(sequence);
  }
  for (const uint64_t sequence : changed_sequences) PublishSubscriptionChange(state, sequence);
  if (state.range_pool.HasGrown()) RemoveUnusedRangeSets(state);
  std::erase_if(state.pushdowns, [&](const auto& entry) { return state.IsFenced(entry.first); });
}

void ExpireResults(ControlState& state, uint64_t result_retention) {
  while (!state.open_sequences.empty()) {
    const uint64_t sequence = *state.open_sequences.begin();
    if (state.cluster.time() - state.batches.at(sequence).commit_time() <= result_retention) break;
    CloseResults(state, sequence);
  }
}

}  // namespace buftree
