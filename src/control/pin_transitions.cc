// Ending unconfirmed results and exports before their clients do.

#include <algorithm>
#include <vector>

#include "control/session_transitions.h"
#include "control/snapshot_transitions.h"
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

}  // namespace buftree
