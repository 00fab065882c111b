// Ending unconfirmed results and exports before their clients do.

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "control/sequence_history.h"
#include "control/session_transitions.h"
#include "control/snapshot_transitions.h"
#include "control/table_ranges.h"
#include "control/transitions.h"

namespace buftree {
namespace {

// Every process receives the list. The queries of a batch that drops out of it are answered, within
// their stream's share of the sweep.
constexpr int kMaxCancelledIntervals = 256;

}  // namespace

void CancelQueries(ControlState& state, const wire::BatchRecord& batch) {
  if (state.entry_version < 3 ||
      std::ranges::all_of(batch.subscriptions(), &wire::Subscription::is_complete)) {
    return;
  }
  auto& intervals = *state.cluster.mutable_cancelled_queries();
  if (intervals.empty() || intervals.rbegin()->end_stamp() != batch.first_stamp()) {
    if (intervals.size() == kMaxCancelledIntervals) intervals.DeleteSubrange(0, 1);
    intervals.Add()->set_first_stamp(batch.first_stamp());
  }
  intervals.rbegin()->set_end_stamp(batch.first_stamp() + batch.operation_count());
  intervals.rbegin()->set_last_round(state.cluster.planned_round());
}

void ForgetCancelledQueries(ControlState& state, const wire::RecordProgress& progress) {
  uint64_t delivered_round = progress.answered_round();
  for (const wire::StreamFloor& floor : progress.stream_floors()) {
    delivered_round = std::min(delivered_round, floor.round());
  }
  auto& intervals = *state.cluster.mutable_cancelled_queries();
  intervals.erase(intervals.begin(), std::ranges::find_if(intervals, [&](const auto& interval) {
                    return interval.last_round() > delivered_round;
                  }));
}

wire::Outcome ReleasePins(ControlState& state, const wire::ReleasePins& command,
                          uint64_t revision) {
  const auto table = state.tables.find(command.table_name());
  if (!command.table_name().empty() && table == state.tables.end()) {
    return MakeOutcome(MakeMissingTableError(command.table_name()));
  }
  const auto matches_table = [&](uint32_t table_id) {
    return command.table_name().empty() || table->second.id() == table_id;
  };
  const uint64_t session_hash = HashSessionName(command.session());
  std::vector<uint64_t> sequences;
  for (const uint64_t sequence : state.open_sequences) {
    const wire::BatchRecord& batch = state.batches.at(sequence);
    if (batch.commit_index() <= revision && matches_table(batch.table_id()) &&
        (command.session().empty() || batch.session_hash() == session_hash)) {
      sequences.push_back(sequence);
    }
  }
  for (const uint64_t sequence : sequences) CloseResults(state, sequence);
  const size_t export_count = std::erase_if(state.exports, [&](const auto& entry) {
    return command.session().empty() && !IsNamedSnapshot(entry.second) &&
           entry.second.begin_index() <= revision && matches_table(entry.second.table_id());
  });
  wire::Outcome outcome;
  outcome.set_released_count(sequences.size() + export_count);
  return outcome;
}

namespace {

// Adds the tables that lose their latest sequence number to `outdated_table_ids`.
void InvalidatePinsOfRange(ControlState& state, const KeyRange& range, uint64_t min_read_stamp,
                           std::set<uint32_t>& outdated_table_ids) {
  const uint64_t latest_stamp = FindEndStamp(state, state.cluster.last_sequence());
  std::set<uint32_t> table_ids;
  ForEachTable(range, [&](uint32_t table_id, const KeyRange&) { table_ids.insert(table_id); });
  for (wire::TableRecord& table : state.tables | std::views::values) {
    if (!table_ids.contains(table.id())) continue;
    table.set_min_read_stamp(
        std::max(table.min_read_stamp(), std::min(min_read_stamp, latest_stamp)));
    if (min_read_stamp > latest_stamp) outdated_table_ids.insert(table.id());
  }
  for (wire::ExportRecord& pin : state.exports | std::views::values) {
    if (table_ids.contains(pin.table_id()) && pin.end_stamp() < min_read_stamp) {
      pin.set_is_lost(true);
    }
  }
  // A named snapshot stays, so that an export of it can say why it fails.
  std::erase_if(state.exports, [](const auto& entry) {
    return entry.second.is_lost() && !IsNamedSnapshot(entry.second);
  });
  std::vector<uint64_t> sequences;
  for (const uint64_t sequence : state.open_sequences) {
    const wire::BatchRecord& batch = state.batches.at(sequence);
    if (table_ids.contains(batch.table_id()) && batch.first_stamp() < min_read_stamp &&
        GetQueriedRanges(state, batch).Overlaps(range.lower, range.upper)) {
      sequences.push_back(sequence);
    }
  }
  for (const uint64_t sequence : sequences) CloseResults(state, sequence);
}

}  // namespace

void InvalidatePins(ControlState& state, const wire::RangeStamps& min_read_stamps) {
  std::set<uint32_t> outdated_table_ids;
  for (const wire::RangeStamps::Step& step : min_read_stamps.steps()) {
    InvalidatePinsOfRange(state, FromWire(step.range()), step.stamp(), outdated_table_ids);
  }
  if (outdated_table_ids.empty() || state.entry_version < 9) return;
  // The contents have changed, and one sequence number must not describe both versions.
  wire::CommitBatch empty_batch;
  empty_batch.set_table_id(*outdated_table_ids.begin());
  // No gateway has the incarnation 0, so this is the id of no other upload.
  const uint64_t upload_id = state.cluster.last_sequence() + 1;
  const uint64_t sequence = AppendBatch(state, upload_id, empty_batch);
  for (wire::TableRecord& table : state.tables | std::views::values) {
    if (outdated_table_ids.contains(table.id())) table.set_first_sequence(sequence);
  }
}

}  // namespace buftree
