// Striping and unstriping intervals, and the copies that this takes.

#include <algorithm>
#include <limits>

#include "block/entry.h"
#include "control/horizon.h"
#include "control/transitions.h"

namespace buftree {
namespace {

bool IsAssigned(const Directory& directory, const KeyRange& range) {
  return std::ranges::any_of(directory.FindShards(range), [&](size_t index) {
    return !directory.GetShard(index).replicas().empty();
  });
}

std::span<const NodeId> GetReplicaSet(const ControlState& state, const wire::ChangeLayout& command,
                                      size_t index) {
  const size_t size = state.cluster.replication_factor();
  return std::span(command.nodes()).subspan(index * size, size);
}

bool IsValidChange(const ControlState& state, const wire::ChangeLayout& command) {
  const wire::Striping& striping = command.striping();
  const KeyRange range = FromWire(striping.range());
  const uint32_t table_id = GetTableId(range.lower);
  const uint32_t set_count = std::max(striping.stripe_count(), 1U);
  if (range.IsEmpty() || GetTableRange(table_id).Intersect(range) != range ||
      state.FindTable(table_id) == nullptr || set_count > kMaxStripeCount ||
      std::cmp_not_equal(command.nodes_size(), set_count * state.cluster.replication_factor())) {
    return false;
  }
  for (uint32_t index = 0; index < set_count; ++index) {
    if (!IsValidReplicaSet(state, GetReplicaSet(state, command, index))) return false;
  }
  // The new replicas are complete at once, so each node must be known to have a checkpoint.
  const auto is_usable = [&](NodeId node) {
    return state.IsUp(node) && AcceptsNewReplicas(state, node);
  };
  if (!std::ranges::all_of(command.nodes(), is_usable)) return false;
  if (striping.stripe_count() != 0) return striping.hashed_bits() > 0;
  // A round must have made the previous owners drop these stored keys.
  return !state.cluster.has_directory_change() && !IsAssigned(*state.directory, range);
}

void RemoveReplicas(ControlState& state, const RangeSet& stored_ranges) {
  EditShards(state, stored_ranges, [](wire::Shard& shard) { shard.clear_replicas(); });
}

// A backfill that began before the last copy was routed receives copies from the rounds, but the
// tombstones that hide them from its source, which must therefore keep them.
bool HoldsHorizon(const ControlState& state, const wire::LayoutChange& change,
                  uint64_t first_backfill_round) {
  return !state.IsReady(change) || first_backfill_round <= change.last_round();
}

// Folds the oldest change of a table into the settled layout, and drops the data that it has
// replaced.
void SettleChange(ControlState& state, size_t index) {
  const wire::Striping striping = state.layout_changes[index].striping();
  state.layout_changes.erase(state.layout_changes.begin() + static_cast<ptrdiff_t>(index));
  state.layout_cache.clear();
  const Layout previous = state.settled_layout;
  state.settled_layout.SetStriping(striping);
  for (const Layout::Interval& interval : previous.SplitRange(FromWire(striping.range()))) {
    if (interval.striping == nullptr) {
      RemoveReplicas(state, RangeSet(interval.range));
      continue;
    }
    RangeSet kept_ranges;
    for (const wire::Striping& other : state.settled_layout.stripings()) {
      if (other.id() != interval.striping->id()) continue;
      kept_ranges.Add(state.settled_layout.GetStoredRanges(FromWire(other.range())));
    }
    RemoveReplicas(state, RangeSet(GetStripeArea(*interval.striping)).Subtract(kept_ranges));
  }
}

}  // namespace

void ChangeLayout(ControlState& state, const wire::ChangeLayout& command) {
  if (!IsValidChange(state, command)) return;
  const KeyRange range = FromWire(command.striping().range());
  const uint32_t table_id = GetTableId(range.lower);
  wire::LayoutChange change;
  if (state.FindTable(table_id)->committed_bytes() != 0) {
    *change.mutable_uncopied_ranges() = ToWire(state.GetLayout()->GetStoredRanges(range));
  }
  state.cluster.set_last_layout_id(state.cluster.last_layout_id() + 1);
  wire::Striping& striping = *change.mutable_striping() = command.striping();
  striping.set_id(state.cluster.last_layout_id());
  change.set_first_stamp(state.cluster.next_stamp());

  const std::vector<KeyRange> stored_ranges =
      striping.stripe_count() == 0
          ? std::vector{range}
          : Layout::Interval{GetTableRange(table_id), &striping}.GetStoredRanges();
  for (size_t index = 0; index < stored_ranges.size(); ++index) {
    EditShards(state, RangeSet(stored_ranges[index]), [&](wire::Shard& shard) {
      for (const NodeId node : GetReplicaSet(state, command, index)) {
        shard.add_replicas()->set_node(node);
      }
    });
  }
  state.layout_changes.push_back(std::move(change));
}

Status CommitCopy(ControlState& state, uint64_t upload_id, const wire::CommitCopy& command) {
  ARROW_RETURN_NOT_OK(CheckHolders(state, command.holders(), command.segments()));
  wire::LayoutChange* change = state.FindLayoutChange(command.layout_id());
  const RangeSet copied_ranges(FromWire(command.range()));
  if (change == nullptr || !copied_ranges.Subtract(FromWire(change->uncopied_ranges())).IsEmpty()) {
    return MakeRefusal("the range has been copied already");
  }
  wire::ClusterRecord& cluster = state.cluster;
  *change->mutable_uncopied_ranges() =
      ToWire(FromWire(change->uncopied_ranges()).Subtract(copied_ranges));
  // The source has applied every update before the change, so those are in these rounds.
  change->set_last_round(cluster.planned_round());
  if (command.segments().empty()) return Status::OK();

  cluster.set_last_copy_number(cluster.last_copy_number() + 1);
  change->set_last_copy_number(cluster.last_copy_number());
  const uint64_t sequence = kCopySequenceBase + cluster.last_copy_number();
  wire::BatchRecord& batch = state.batches[sequence];
  batch.set_sequence(sequence);
  batch.set_table_id(GetTableId(command.range().lower()));
  batch.set_upload_id(upload_id);
  batch.set_layout_id(command.layout_id());
  *batch.mutable_segments() = command.segments();
  state.UpdateBatchIndexes(sequence);
  cluster.set_committed_bytes(cluster.committed_bytes() + CountUpdateBytes(command.segments()));
  return Status::OK();
}

uint64_t GetLayoutHorizon(const ControlState& state) {
  if (state.layout_changes.empty()) return std::numeric_limits<uint64_t>::max();
  const uint64_t first_backfill_round = state.directory->GetBackfillStart().round;
  for (const wire::LayoutChange& change : state.layout_changes) {
    if (HoldsHorizon(state, change, first_backfill_round)) return change.first_stamp();
  }
  return std::numeric_limits<uint64_t>::max();
}

void SettleLayoutChanges(ControlState& state) {
  if (state.layout_changes.empty()) return;
  const uint64_t first_backfill_round = state.directory->GetBackfillStart().round;
  for (size_t index = 0; index < state.layout_changes.size();) {
    const wire::LayoutChange& change = state.layout_changes[index];
    if (HoldsHorizon(state, change, first_backfill_round) ||
        GetCommonHorizon(state) < change.first_stamp() ||
        state.cluster.durable_round() < change.last_round()) {
      break;
    }
    // The stamps ascend, so this skips the table's later changes too.
    if (GetTableHorizon(state, GetTableId(change.striping().range().lower())) <
        change.first_stamp()) {
      ++index;
    } else {
      SettleChange(state, index);
    }
  }
}

void RemoveStripings(ControlState& state, uint32_t table_id) {
  wire::Striping whole_table;
  *whole_table.mutable_range() = ToWire(GetTableRange(table_id));
  state.settled_layout.SetStriping(whole_table);
  std::erase_if(state.layout_changes, [&](const wire::LayoutChange& change) {
    return GetTableId(change.striping().range().lower()) == table_id;
  });
  state.layout_cache.clear();
  if (const uint32_t last_id = state.cluster.last_layout_id(); last_id != 0) {
    RemoveReplicas(state, RangeSet(GetStripeArea(table_id, 0, last_id + 1)));
  }
}

}  // namespace buftree
