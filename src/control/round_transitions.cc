// Planning, closing and truncating rounds.

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "base/runtime.h"
#include "control/batch_tables.h"
#include "control/handover_transitions.h"
#include "control/horizon.h"
#include "control/recovery_transitions.h"
#include "control/transitions.h"

namespace buftree {
namespace {

constexpr uint64_t kSessionScanInterval = Duration(std::chrono::minutes(1)).count();

// Small urgent batches add at most this fraction to a round, ahead of all other queries.
constexpr uint64_t kUrgentByteDivisor = 8;
constexpr uint64_t kMaxSmallQueryBytes = 64 * kKiB;

uint64_t CountQueryBytes(const wire::BatchRecord& batch) {
  uint64_t byte_count = 0;
  for (const wire::SegmentRecord& segment : batch.segments()) {
    if (segment.holds_queries()) byte_count += segment.packed_bytes();
  }
  return byte_count;
}

bool IsSmallAndUrgent(const wire::BatchRecord& batch) {
  return batch.has_urgency() && CountQueryBytes(batch) <= kMaxSmallQueryBytes;
}

// Returns the highest end_op_index of a segment that has queries of `subscription`.
uint64_t FindLastSegmentEnd(const wire::BatchRecord& batch,
                            const wire::Subscription& subscription) {
  uint64_t last_end = UINT64_MAX;
  if (!subscription.has_operations()) return last_end;
  for (const wire::SegmentRecord& segment : batch.segments()) {
    if (segment.holds_queries() && segment.end_op_index() >= subscription.operations().end()) {
      last_end = std::min(last_end, segment.end_op_index());
    }
  }
  return last_end;
}

// Tells which pending keys can be queried now. Many subscriptions have the same answer.
class QueryRouting {
 public:
  explicit QueryRouting(const ControlState& state) : state_(state) {}

  const RangeSet& GetRoutableRanges(const wire::BatchRecord& batch,
                                    const wire::Subscription& subscription) {
    const auto [ranges, is_new] =
        routable_ranges_.try_emplace({subscription.pending_set(), batch.layout_id()});
    if (is_new) {
      ranges->second = state_.range_pool.GetSet(subscription.pending_set())
                           .Subtract(state_.GetIncompleteRanges(batch.layout_id()))
                           .Subtract(state_.directory->GetUnreachableRanges());
    }
    return ranges->second;
  }

  bool IsRoutable(const wire::BatchRecord& batch, const wire::Subscription& subscription) {
    return HasPlannedUpdates(batch) &&
           (subscription.pass_set() != 0 || !GetRoutableRanges(batch, subscription).IsEmpty()) &&
           state_.CanReadQueries(batch);
  }

  bool HasRoutableSubscription(const wire::BatchRecord& batch) {
    return std::ranges::any_of(batch.subscriptions(), [&](const wire::Subscription& subscription) {
      return IsRoutable(batch, subscription);
    });
  }

 private:
  // Returns whether the updates that the batch's queries may read are in rounds.
  bool HasPlannedUpdates(const wire::BatchRecord& batch) {
    const uint64_t planned_sequence = state_.cluster.planned_sequence();
    if (batch.sequence() <= planned_sequence) return true;
    if (!batch.has_urgency()) return false;
    for (scanned_sequence_ = std::max(scanned_sequence_, planned_sequence);
         scanned_sequence_ < batch.sequence();) {
      const wire::BatchRecord& other = state_.batches.at(++scanned_sequence_);
      for (const wire::SegmentRecord& segment : other.segments()) {
        if (segment.holds_queries()) continue;
        unplanned_sequences_.try_emplace(GetSegmentTableId(other, segment), scanned_sequence_);
      }
    }
    const auto unplanned = unplanned_sequences_.find(batch.table_id());
    return unplanned == unplanned_sequences_.end() || unplanned->second > batch.sequence();
  }

  const ControlState& state_;
  std::map<std::pair<uint64_t, uint32_t>, RangeSet> routable_ranges_;
  // By table: the first batch, up to `scanned_sequence_`, with updates that are not all planned.
  std::map<uint32_t, uint64_t> unplanned_sequences_;
  uint64_t scanned_sequence_ = 0;
};

// Fills one round with committed updates, in order, and then with the queries that follow them.
class RoundPlanner {
 public:
  RoundPlanner(ControlState& state, Round& round)
      : state_(state), plan_(round.plan), range_pool_(round.range_pool), routing_(state) {}

  void PlanCopies(uint64_t byte_limit) {
    remaining_bytes_ = static_cast<int64_t>(byte_limit);
    wire::ClusterRecord& cluster = state_.cluster;
    while (cluster.planned_copy_number() < cluster.last_copy_number()) {
      wire::BatchRecord& copy =
          state_.batches.at(kCopySequenceBase + cluster.planned_copy_number() + 1);
      if (!PlanSegments(copy)) return;
      cluster.set_planned_copy_number(cluster.planned_copy_number() + 1);
      if (wire::LayoutChange* change = state_.FindLayoutChange(copy.layout_id())) {
        change->set_last_round(plan_.number());
      }
    }
  }

  void PlanUpdates(uint64_t byte_limit) {
    remaining_bytes_ = static_cast<int64_t>(byte_limit);
    wire::ClusterRecord& cluster = state_.cluster;
    while (cluster.planned_sequence() < cluster.last_sequence()) {
      wire::BatchRecord& batch = state_.batches.at(cluster.planned_sequence() + 1);
      if (!PlanSegments(batch)) return;
      cluster.set_planned_sequence(batch.sequence());
      cluster.set_planned_stamp(batch.first_stamp() + batch.operation_count());
      state_.UpdateBatchIndexes(batch.sequence());
    }
  }

  void PlanQueries(uint64_t byte_limit, bool (*is_included)(const wire::BatchRecord&)) {
    remaining_bytes_ = static_cast<int64_t>(byte_limit);
    const std::set<uint64_t>& sequences = state_.unrouted_sequences;
    for (auto next = sequences.begin(); next != sequences.end() && !IsFull();) {
      wire::BatchRecord& batch = state_.batches.at(*next++);
      if (!is_included(batch) || !routing_.HasRoutableSubscription(batch)) continue;
      for (wire::Subscription& subscription : *batch.mutable_subscriptions()) {
        if (state_.entry_version >= 7) DeferUnreachableRanges(state_, batch, subscription);
        if (routing_.IsRoutable(batch, subscription)) PlanPass(batch, subscription);
      }
      state_.UpdateBatchIndexes(batch.sequence());
    }
  }

 private:
  bool IsFull() const { return remaining_bytes_ <= 0 || plan_.items_size() >= kMaxRoundItems; }

  // Returns whether all update segments of `batch` are in rounds.
  bool PlanSegments(wire::BatchRecord& batch) {
    wire::ClusterRecord& cluster = state_.cluster;
    for (int index = 0; index < batch.segments_size(); ++index) {
      wire::SegmentRecord& segment = *batch.mutable_segments(index);
      if (segment.holds_queries() || segment.round() != 0) continue;
      if (AddItem(batch, index) == nullptr) return false;
      segment.set_round(plan_.number());
      cluster.set_planned_bytes(cluster.planned_bytes() + segment.packed_bytes());
      if (batch.sequence() < kCopySequenceBase) {
        cluster.set_planned_stamp(batch.first_stamp() + segment.end_op_index());
      }
    }
    return true;
  }

  // Returns null if the round is full.
  wire::RoundItem* AddItem(const wire::BatchRecord& batch, int segment_index) {
    if (IsFull()) return nullptr;
    remaining_bytes_ -= batch.segments(segment_index).packed_bytes();
    wire::RoundItem* item = plan_.add_items();
    item->set_sequence(batch.sequence());
    item->set_segment_index(segment_index);
    return item;
  }

  void PlanPass(wire::BatchRecord& batch, wire::Subscription& subscription) {
    RangePool& pool = state_.range_pool;
    if (subscription.pass_set() == 0) {
      const auto [sets, is_new] =
          divided_sets_.try_emplace({subscription.pending_set(), batch.layout_id()});
      if (is_new) {
        const RangeSet& pass_ranges = routing_.GetRoutableRanges(batch, subscription);
        sets->second = {pool.AddSet(pass_ranges),
                        pool.AddSet(pool.GetSet(subscription.pending_set()).Subtract(pass_ranges))};
      }
      subscription.set_pass_set(sets->second.first);
      subscription.set_pending_set(sets->second.second);
      subscription.set_next_segment_index(0);
    }
    const uint64_t last_end = FindLastSegmentEnd(batch, subscription);
    for (int index = static_cast<int>(subscription.next_segment_index());
         index < batch.segments_size(); ++index) {
      const wire::SegmentRecord& segment = batch.segments(index);
      if (!segment.holds_queries() || segment.end_op_index() > last_end ||
          (subscription.has_operations() &&
           segment.end_op_index() <= subscription.operations().begin())) {
        continue;
      }
      wire::RoundItem* item = AddItem(batch, index);
      if (item == nullptr) return;
      item->set_stream_id(subscription.stream_id());
      item->set_range_set(subscription.pass_set());
      item->set_is_urgent(batch.has_urgency());
      if (subscription.last_round() == 0 && (item->is_urgent() || state_.entry_version >= 6)) {
        subscription.set_first_round(plan_.number());
      }
      range_pool_.AddSet(pool, subscription.pass_set());
      subscription.set_next_segment_index(index + 1);
      subscription.set_last_round(plan_.number());
    }
    subscription.clear_pass_set();
    batch.set_was_routed(true);
  }

  ControlState& state_;
  wire::RoundPlan& plan_;
  RangePool& range_pool_;
  QueryRouting routing_;
  // By pending set and layout: the set of the next pass, and what stays pending.
  std::map<std::pair<uint64_t, uint32_t>, std::pair<uint64_t, uint64_t>> divided_sets_;
  int64_t remaining_bytes_ = 0;
};

void TruncateRounds(ControlState& state, uint64_t durable_round) {
  while (!state.rounds.empty() && state.rounds.front()->plan.number() <= durable_round) {
    const auto round = std::move(state.rounds.front());
    state.rounds.pop_front();
    state.cluster.set_durable_round(round->plan.number());
    state.cluster.set_durable_bytes(round->plan.planned_bytes());
    // The items of one batch are consecutive.
    for (uint64_t previous_sequence = 0; const wire::RoundItem& item : round->plan.items()) {
      if (std::exchange(previous_sequence, item.sequence()) != item.sequence()) {
        state.UpdateBatchIndexes(item.sequence());
      }
    }
  }
}

}  // namespace

uint64_t CountNewQueryBytes(const ControlState& state) {
  QueryRouting routing(state);
  uint64_t byte_count = 0;
  for (const uint64_t sequence : state.unrouted_sequences) {
    const wire::BatchRecord& batch = state.batches.at(sequence);
    if (batch.was_routed() || !routing.HasRoutableSubscription(batch)) continue;
    byte_count += CountQueryBytes(batch);
  }
  return byte_count;
}

bool HasWorkToPlan(const ControlState& state) {
  QueryRouting routing(state);
  return state.cluster.has_directory_change() ||
         state.cluster.planned_sequence() < state.cluster.last_sequence() ||
         state.cluster.planned_copy_number() < state.cluster.last_copy_number() ||
         std::ranges::any_of(
             state.unrouted_sequences,
             [&](uint64_t sequence) {
               return routing.HasRoutableSubscription(state.batches.at(sequence));
             });
}

void PlanRound(ControlState& state, const wire::PlanRound& command) {
  if (!HasWorkToPlan(state)) return;
  wire::ClusterRecord& cluster = state.cluster;
  auto round = std::make_shared<Round>();
  round->directory = state.directory;
  round->plan.set_number(cluster.planned_round() + 1);
  round->plan.set_start_stamp(cluster.planned_stamp());
  *round->plan.mutable_starved_nodes() = cluster.starved_nodes();
  RoundPlanner planner(state, *round);
  planner.PlanCopies(command.byte_limit());
  planner.PlanUpdates(command.byte_limit());
  planner.PlanQueries(command.byte_limit() / kUrgentByteDivisor, IsSmallAndUrgent);
  planner.PlanQueries(command.repeated_byte_limit(),
                      [](const wire::BatchRecord& batch) { return batch.was_routed(); });
  planner.PlanQueries(command.byte_limit(), [](const wire::BatchRecord&) { return true; });
  round->plan.set_end_stamp(cluster.planned_stamp());
  round->plan.set_planned_bytes(cluster.planned_bytes());
  cluster.set_planned_round(round->plan.number());
  cluster.set_has_directory_change(false);
  state.rounds.push_back(std::move(round));
}

void RecordProgress(ControlState& state, const wire::RecordProgress& progress) {
  wire::ClusterRecord& cluster = state.cluster;
  const uint64_t previous_time = cluster.time();
  cluster.set_time(previous_time + progress.elapsed_time());
  cluster.set_closed_round(std::max(cluster.closed_round(), progress.closed_round()));
  cluster.set_answered_round(progress.answered_round());
  cluster.set_applied_query_round(
      std::max(cluster.applied_query_round(), progress.applied_query_round()));
  cluster.set_insert_limit_bytes(progress.insert_limit_bytes());
  cluster.set_paces_inserts(progress.paces_inserts());
  // Entries before version 6 lack both fields, so their segments have no fragments.
  cluster.set_max_data_fragment_count(progress.max_data_fragment_count());
  cluster.set_min_fragment_bytes(progress.min_fragment_bytes());
  *cluster.mutable_starved_nodes() = progress.starved_nodes();
  // A coordinator that has just started does not know the limit yet.
  if (progress.state_limit_bytes() != 0) {
    cluster.set_state_limit_bytes(progress.state_limit_bytes());
    cluster.set_coordinator_limit_bytes(progress.coordinator_limit_bytes());
  }
  RecordBackup(state, progress.backup());
  TruncateRounds(state, progress.durable_round());
  RecordHandoverProgress(state, progress);
  CompleteSubscriptions(state, progress);
  ForgetCancelledQueries(state, progress);
  ExpireResults(state, progress.result_retention());
  ExpireSnapshots(state, progress.history_retention());
  if (cluster.time() / kSessionScanInterval != previous_time / kSessionScanInterval) {
    ExpireSessions(state);
  }
  UpdateHorizons(state, previous_time);
  SettleLayoutChanges(state);
}

}  // namespace buftree
