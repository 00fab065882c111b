#include "control/view.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

#include "base/work_counters.h"
#include "control/view.pb.h"

namespace buftree {
namespace {

bool IsInView(const ControlState& view, const wire::BatchRecord& batch,
              const wire::Follower& follower) {
  return view.IsBatchLive(batch) && (IsInRounds(view, batch) || IsOwnBatch(view, batch, follower));
}

void ApplyTables(ControlState& view, wire::ViewEntry& entry) {
  for (const uint32_t id : entry.removed_table_ids()) {
    view.tables.erase(view.table_names_by_id.extract(id).mapped());
  }
  for (wire::TableRecord& table : *entry.mutable_tables()) {
    wire::TableRecord& record = view.tables[table.name()];
    if (!view.table_names_by_id.try_emplace(table.id(), table.name()).second &&
        table.schema().empty()) {
      table.mutable_schema()->swap(*record.mutable_schema());
      table.mutable_added_columns()->Swap(record.mutable_added_columns());
    }
    record = std::move(table);
  }
}

void ApplyRecords(ControlState& view, wire::ViewEntry& entry) {
  if (entry.cluster().term_starts().empty()) {
    entry.mutable_cluster()->mutable_term_starts()->Swap(view.cluster.mutable_term_starts());
  }
  view.cluster = std::move(*entry.mutable_cluster());
  for (const wire::NodeRecord& node : entry.nodes()) view.nodes[node.process().id()] = node;
  for (const wire::GatewayRecord& gateway : entry.gateways()) {
    wire::GatewayRecord& record = view.gateways[gateway.process().id()];
    view.gateway_ids_by_incarnation.erase(record.incarnation());
    view.gateway_ids_by_incarnation[gateway.incarnation()] = gateway.process().id();
    record = gateway;
  }
  ApplyTables(view, entry);
  for (const wire::ExportRecord& pin : entry.exports()) view.exports[pin.id()] = pin;
  for (const uint64_t id : entry.removed_export_ids()) view.exports.erase(id);
  for (const wire::TokenOwners& list : entry.token_owners())
    view.token_owners[list.gateway()] = list;
  for (const uint32_t id : entry.removed_token_gateways()) view.token_owners.erase(id);
  for (wire::StreamPushdown& record : *entry.mutable_added_pushdowns()) {
    view.pushdowns[record.stream_id()].Swap(&record);
  }
  for (const uint64_t id : entry.removed_pushdown_ids()) view.pushdowns.erase(id);
  if (!entry.has_layouts()) return;
  view.settled_layout = {};
  for (const wire::Striping& striping : entry.layouts().settled_stripings()) {
    view.settled_layout.SetStriping(striping);
  }
  view.layout_changes.assign_range(entry.layouts().changes());
  view.layout_cache.clear();
}

void ApplySessions(ControlState& view, wire::ViewEntry& entry) {
  constexpr uint64_t kLifetimeMicroseconds = 60'000'000;
  constexpr uint64_t kExpiryEntryInterval = 64;
  const uint64_t time = view.cluster.time();
  for (wire::SessionRecord& session : *entry.mutable_sessions()) {
    session.set_use_time(time);
    view.sessions[session.name()] = session;
  }
  if (view.cluster.index() % kExpiryEntryInterval != 0) return;
  std::erase_if(view.sessions, [&](const auto& session) {
    return time - session.second.use_time() > kLifetimeMicroseconds;
  });
}

void ApplyDirectoryDelta(ControlState& view, wire::ViewEntry::DirectoryDelta& input) {
  Directory::Delta delta;
  delta.removed_indexes.assign_range(input.removed_indexes());
  for (wire::Shard& shard : *input.mutable_added_shards()) {
    delta.added_shards.push_back(std::make_shared<wire::Shard>(std::move(shard)));
  }
  view.directory = std::make_shared<Directory>(*view.directory, delta);
}

void AppendSequences(const Round& round, std::vector<uint64_t>& sequences) {
  for (const wire::RoundItem& item : round.plan.items()) {
    if (sequences.empty() || sequences.back() != item.sequence()) {
      sequences.push_back(item.sequence());
    }
  }
}

// Adds the sequence numbers that the truncated rounds named to `sequences`.
void ApplyRounds(ControlState& view, wire::ViewEntry& entry, std::vector<uint64_t>& sequences) {
  for (wire::ViewEntry::Round& round : *entry.mutable_rounds()) {
    if (round.has_directory()) ApplyDirectoryDelta(view, *round.mutable_directory());
    RangePool range_pool;
    for (const auto& set : round.range_sets()) range_pool.AddSet(FromWire(set.ranges()));
    view.rounds.push_back(std::make_shared<Round>(std::move(*round.mutable_plan()), view.directory,
                                                  std::move(range_pool)));
  }
  if (entry.has_directory()) ApplyDirectoryDelta(view, *entry.mutable_directory());
  for (; !view.rounds.empty() && view.rounds.front()->plan.number() <= view.cluster.durable_round();
       view.rounds.pop_front()) {
    AppendSequences(*view.rounds.front(), sequences);
  }
}

}  // namespace

bool IsInRounds(const ControlState& state, const wire::BatchRecord& batch) {
  const auto is_retained = [&](uint64_t round) { return round > state.cluster.durable_round(); };
  // A node that replays a round skips its queries.
  const auto is_unapplied = [&](uint64_t round) {
    return is_retained(round) && round > state.cluster.applied_query_round();
  };
  return std::ranges::any_of(batch.subscriptions(), is_unapplied,
                             &wire::Subscription::last_round) ||
         std::ranges::any_of(std::views::reverse(batch.segments()), is_retained,
                             &wire::SegmentRecord::round);
}

bool IsOwnBatch(const ControlState& state, const wire::BatchRecord& batch,
                const wire::Follower& follower) {
  if (follower.role() == wire::ROLE_NODE) {
    return std::ranges::any_of(batch.segments(), [&](const wire::SegmentRecord& segment) {
      return std::ranges::contains(segment.holders(), follower.id());
    });
  }
  return std::ranges::any_of(batch.subscriptions(), [&](const wire::Subscription& subscription) {
    const wire::GatewayRecord* gateway = state.FindGateway(subscription.stream_id());
    return gateway != nullptr && gateway->process().id() == follower.id();
  });
}

wire::BatchRecord MakeViewRecord(const wire::BatchRecord& batch) {
  wire::BatchRecord record;
  record.set_sequence(batch.sequence());
  record.set_table_id(batch.table_id());
  record.set_upload_id(batch.upload_id());
  record.set_first_stamp(batch.first_stamp());
  record.set_operation_count(batch.operation_count());
  record.set_query_count(batch.query_count());
  record.set_commit_time(batch.commit_time());
  record.set_layout_id(batch.layout_id());
  record.set_has_open_results(batch.has_open_results());
  *record.mutable_segments() = batch.segments();
  if (const uint64_t deadline = batch.urgency().result_deadline(); deadline != 0) {
    record.mutable_urgency()->set_result_deadline(deadline);
  }
  for (const wire::Subscription& subscription : batch.subscriptions()) {
    wire::Subscription& copy = *record.add_subscriptions();
    copy.set_stream_id(subscription.stream_id());
    copy.set_last_round(subscription.last_round());
    copy.set_is_complete(subscription.is_complete());
    copy.set_pushdown(subscription.pushdown());
    if (subscription.has_operations()) *copy.mutable_operations() = subscription.operations();
  }
  return record;
}

ControlState MakeView(const ControlState& state,
                      const std::function<bool(const wire::BatchRecord&)>& is_included) {
  ControlState view;
  view.history.clear();
  view.cluster = state.cluster;
  view.cluster.clear_partial_snapshot();
  view.nodes = state.nodes;
  view.gateways = state.gateways;
  view.tables = state.tables;
  view.token_owners = state.token_owners;
  view.exports = state.exports;
  view.pushdowns = state.pushdowns;
  view.rounds = state.rounds;
  view.directory = state.directory;
  view.settled_layout = state.settled_layout;
  view.layout_changes = state.layout_changes;
  view.gateway_ids_by_incarnation = state.gateway_ids_by_incarnation;
  view.table_names_by_id = state.table_names_by_id;
  for (const auto& [sequence, batch] : state.batches) {
    if (!is_included(batch)) continue;
    view.batches.emplace_hint(view.batches.end(), sequence, MakeViewRecord(batch));
    view.sequences_by_upload.emplace(batch.upload_id(), sequence);
  }
  return view;
}

ControlState MakeView(const ControlState& state, const wire::Follower& follower) {
  return MakeView(state, [&](const auto& batch) { return IsInView(state, batch, follower); });
}

Status ApplyViewEntry(ControlState& view, const wire::Follower& follower, std::string_view entry) {
  wire::ViewEntry parsed;
  if (!parsed.ParseFromString(entry)) return MakeCorruption("malformed control log entry");
  if (parsed.cluster().index() != view.cluster.index() + 1 ||
      parsed.previous_term() != view.GetPosition().term()) {
    return MakeCorruption("control log entry ", view.cluster.index() + 1,
                          " belongs to another log");
  }
  CountWork(Work::kAppliedCommands, parsed.batches_size() + parsed.result_changes_size());
  const uint64_t previous_query_round = view.cluster.applied_query_round();
  ApplyRecords(view, parsed);
  if (follower.role() == wire::ROLE_GATEWAY) ApplySessions(view, parsed);
  // The batches that may have left the view.
  std::vector<uint64_t> sequences;
  ApplyRounds(view, parsed, sequences);
  for (uint64_t number = view.cluster.applied_query_round();
       number > std::max(previous_query_round, view.cluster.durable_round()); --number) {
    AppendSequences(*view.FindRound(number), sequences);
  }
  for (wire::BatchRecord& batch : *parsed.mutable_batches()) {
    const uint64_t sequence = sequences.emplace_back(batch.sequence());
    view.sequences_by_upload[batch.upload_id()] = sequence;
    view.batches.insert_or_assign(sequence, std::move(batch));
  }
  for (wire::BatchRecord& change : *parsed.mutable_result_changes()) {
    const auto batch = view.batches.find(sequences.emplace_back(change.sequence()));
    if (batch == view.batches.end()) continue;
    batch->second.set_has_open_results(change.has_open_results());
    batch->second.mutable_subscriptions()->Swap(change.mutable_subscriptions());
  }
  for (const uint64_t sequence : sequences) {
    const auto batch = view.batches.find(sequence);
    if (batch == view.batches.end() || IsInView(view, batch->second, follower)) continue;
    view.sequences_by_upload.erase(batch->second.upload_id());
    view.batches.erase(batch);
  }
  return Status::OK();
}

}  // namespace buftree
