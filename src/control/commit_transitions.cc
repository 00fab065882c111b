// The order and the numbering of batches.

#include <optional>
#include <ranges>
#include <utility>

#include "base/error_reason.h"
#include "control/batch_tables.h"
#include "control/copies.h"
#include "control/holder_set.h"
#include "control/recovery_transitions.h"
#include "control/transitions.h"

namespace buftree {
namespace {

// Returns the outcome of a batch that is not the next one of its session's current attempt.
std::optional<wire::Outcome> CheckSessionOrder(const ControlState& state,
                                               const wire::SessionRecord& session,
                                               const wire::CommitBatch& command) {
  const uint64_t counter = command.id().counter();
  wire::Outcome outcome;
  if (counter < session.next_counter()) {
    const uint64_t age = session.next_counter() - counter;
    if (age > static_cast<uint64_t>(session.sequences_size())) {
      return MakeOutcome(
          AttachReason(state.entry_version >= 9 ? ErrorReason::kBatchForgotten : ErrorReason::kNone,
                       MakeUnknownOutcome("the session no longer remembers batch ", counter)));
    }
    const int index = session.sequences_size() - static_cast<int>(age);
    if (session.digests(index) != command.digest()) {
      return MakeOutcome(Status::Invalid(
          "batch ", counter, " of this session was saved as sequence ", session.sequences(index),
          " with different operations; use a new session"));
    }
    outcome.set_sequence(session.sequences(index));
    return outcome;
  }
  if (command.id().attempt() != session.attempt()) {
    return MakeOutcome(
        MakeRefusal("attempt ", command.id().attempt(), " of the session has ended"));
  }
  if (counter == session.next_counter()) return std::nullopt;
  outcome.set_is_deferred(true);
  return outcome;
}

Status CheckBatch(const ControlState& state, const wire::CommitBatch& command) {
  ARROW_RETURN_NOT_OK(CheckTermIsFenced(state));
  const auto shares = GetTableShares(command);
  for (const uint32_t table_id : std::views::keys(shares)) {
    if (state.FindTable(table_id) == nullptr) {
      return MakeRefusal("the table was dropped during the upload");
    }
  }
  ARROW_RETURN_NOT_OK(CheckHolders(state, command.holders(), command.segments()));
  const RangeSet avoided_ranges = FromWire(command.avoided_ranges());
  for (const uint32_t table_id : std::views::keys(shares)) {
    if (!state.GetUnreachableKeys(table_id).Subtract(avoided_ranges).IsEmpty()) {
      return MakeRefusal("the batch touches a key range whose replicas are all unreachable");
    }
  }
  if (command.has_inserts() && !state.HasDiskSpace(CountUpdateBytes(command.segments()))) {
    return MakeRefusal(kLowDiskSpaceMessage);
  }
  if (command.exceeds_one_disk()) {
    if (!command.has_inserts()) return MakeRefusal("a node ", kReserveUsedMessage);
    return MakeRefusal(
        "a node is low on disk space for its part of the batch, whose keys are not "
        "spread evenly; submit it as several batches, or add disk space");
  }
  if (command.exceeds_tombstone_memory()) {
    return MakeRefusal(
        "a node has no memory for further rows with op 'delete_range' or 'expire' until it has "
        "merged the earlier ones, which waits for its next checkpoint; retry later, or use op "
        "'delete'");
  }
  if (command.has_queries() && state.open_sequences.size() >= GetMaxOpenResults(state)) {
    return MakeRefusal(GetMaxOpenResults(state),
                       " batches have unconfirmed results; confirm some first");
  }
  if (command.has_queries() && state.entry_version >= 3) {
    const uint64_t quota_bytes = GetQuotas(state, command.owner()).open_batch_bytes;
    if (state.usage.GetUsage(command.owner()).open_batch_bytes >= quota_bytes) {
      return MakeRefusal(
          "the token's quota of ", quota_bytes,
          " bytes for batches with unconfirmed results is used up; confirm some first");
    }
  }
  return Status::OK();
}

}  // namespace

uint64_t AppendBatch(ControlState& state, uint64_t upload_id, const wire::CommitBatch& command) {
  wire::ClusterRecord& cluster = state.cluster;
  const uint64_t sequence = cluster.last_sequence() + 1;
  wire::BatchRecord& batch = state.batches[sequence];
  batch.set_sequence(sequence);
  batch.set_table_id(command.table_id());
  batch.set_upload_id(upload_id);
  batch.set_first_stamp(cluster.next_stamp());
  batch.set_operation_count(command.operation_count());
  batch.set_layout_id(cluster.last_layout_id());
  batch.set_commit_time(cluster.time());
  batch.set_has_open_results(command.has_queries());
  batch.set_query_count(command.query_count());
  batch.set_owner(command.owner());
  if (state.entry_version >= 3 && command.has_queries()) {
    batch.set_commit_index(state.cluster.index());
    if (!command.id().session().empty()) {
      batch.set_session_hash(HashSessionName(command.id().session()));
    }
  }
  *batch.mutable_segments() = command.segments();
  *batch.mutable_avoided_ranges() = command.avoided_ranges();
  if (command.has_urgency()) *batch.mutable_urgency() = command.urgency();
  state.usage.AddBatch(batch);
  state.UpdateBatchIndexes(sequence);

  const uint64_t update_bytes = CountUpdateBytes(command.segments());
  cluster.set_last_sequence(sequence);
  cluster.set_next_stamp(cluster.next_stamp() + command.operation_count());
  cluster.set_committed_bytes(cluster.committed_bytes() + update_bytes);
  for (const auto& [table_id, share] : GetTableShares(command)) {
    wire::TableRecord& table = state.tables.at(state.FindTable(table_id)->name());
    table.set_committed_bytes(table.committed_bytes() + share.update_bytes);
    if (state.entry_version >= 3) {
      table.set_operation_count(table.operation_count() + share.operation_count);
    }
  }

  wire::HistoryRecord& record = state.history.emplace_back();
  record.set_sequence(sequence);
  record.set_end_stamp(cluster.next_stamp());
  record.set_commit_time(cluster.time());
  record.set_committed_bytes(cluster.committed_bytes());
  if (state.entry_version >= 3) record.set_term(state.GetPosition().term());
  return sequence;
}

Status CheckHolders(const ControlState& state, const Holders& holders, const Segments& segments) {
  for (const auto& holder : holders) {
    const wire::NodeRecord* node = state.FindNode(holder.node());
    if (node == nullptr || node->incarnation() != holder.incarnation()) {
      return MakeRefusal("node ", holder.node(), " restarted while it held part of the batch");
    }
    if (state.entry_version >= 3 && !state.IsActiveAndNotDown(holder.node())) {
      return MakeRefusal("node ", holder.node(),
                         node->mode() == wire::NODE_MODE_ACTIVE ? " went down" : " was drained",
                         " while it held part of the batch");
    }
    if (!IsAdmittedHolder(*node)) {
      return MakeRefusal("node ", holder.node(), " held part of the batch, but is still joining");
    }
  }
  if (state.entry_version < 3) return Status::OK();
  const NodeFilter is_lasting = [&](NodeId node) { return state.IsActiveAndNotDown(node); };
  for (const wire::SegmentRecord& segment : segments) {
    // The gateway may not have known yet that a node has moved to another host.
    if (std::cmp_less(CountHosts(state, segment.holders(), is_lasting), segment.holders_size())) {
      return MakeRefusal("two nodes that held the same part of the batch are on one host");
    }
  }
  return Status::OK();
}

wire::Outcome CommitBatch(ControlState& state, uint64_t upload_id,
                          const wire::CommitBatch& command) {
  wire::SessionRecord* session = nullptr;
  if (!command.id().session().empty()) {
    const auto entry = state.sessions.find(command.id().session());
    if (entry == state.sessions.end()) return MakeOutcome(MakeMissingSessionError());
    session = &entry->second;
    RecordSessionUse(state, *session);
    if (auto outcome = CheckSessionOrder(state, *session, command)) {
      if (state.entry_version >= 3 && GetStatus(*outcome).IsInvalid() &&
          command.id().attempt() == session->attempt()) {
        StartAttempt(state, *session);
      }
      return *outcome;
    }
  }
  Status status = CheckBatch(state, command);
  if (status.ok() && session != nullptr) status = ReserveSavedBatch(state, *session, command);
  if (!status.ok()) {
    if (session != nullptr) StartAttempt(state, *session);
    return MakeOutcome(status);
  }
  wire::Outcome outcome;
  outcome.set_sequence(AppendBatch(state, upload_id, command));
  if (session != nullptr) RecordSavedBatch(state, *session, command, outcome.sequence());
  return outcome;
}

Status AbortBatch(ControlState& state, const wire::BatchId& id) {
  if (id.session().empty()) return Status::OK();
  const auto entry = state.sessions.find(id.session());
  if (entry == state.sessions.end()) return MakeMissingSessionError();
  wire::SessionRecord& session = entry->second;
  if (id.attempt() == session.attempt()) StartAttempt(state, session);
  if (id.counter() < session.next_counter()) {
    return AttachReason(
        ErrorReason::kBatchAlreadySaved,
        MakeUnknownOutcome("batch ", id.counter(), " of this session is already saved"));
  }
  return Status::OK();
}

}  // namespace buftree
