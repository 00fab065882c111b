#include "control/view_encoder.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "control/batch_tables.h"
#include "control/view.h"
#include "control/view.pb.h"

namespace buftree {
namespace {

// Updates `known` to `records`, adds the differing records to `changed`, and returns the keys that
// are gone.
template <typename Key, typename Record>
std::vector<Key> CompareRecords(const std::map<Key, Record>& records,
                                std::map<Key, std::string>& known,
                                google::protobuf::RepeatedPtrField<Record>& changed) {
  std::string serialized;
  for (const auto& [key, record] : records) {
    record.SerializeToString(&serialized);
    const auto [position, is_new] = known.try_emplace(key);
    if (!is_new && position->second == serialized) continue;
    position->second = serialized;
    *changed.Add() = record;
  }
  std::vector<Key> removed_keys;
  if (known.size() == records.size()) return removed_keys;
  for (const Key& key : std::views::keys(known)) {
    if (!records.contains(key)) removed_keys.push_back(key);
  }
  for (const Key& key : removed_keys) known.erase(key);
  return removed_keys;
}

void EncodeDelta(const Directory& earlier, const Directory& later,
                 wire::ViewEntry::DirectoryDelta& output) {
  const Directory::Delta delta = later.FindDelta(earlier);
  output.mutable_removed_indexes()->Assign(delta.removed_indexes.begin(),
                                           delta.removed_indexes.end());
  for (const ShardPointer& shard : delta.added_shards) *output.add_added_shards() = *shard;
}

void AddSessions(const ControlState& state, std::string_view log_entry, wire::ViewEntry& entry) {
  wire::ControlEntry parsed;
  if (!parsed.ParseFromString(log_entry)) return;
  std::set<std::string> names;
  for (const wire::Command& command : parsed.commands()) {
    const wire::ClientRequest& request = command.client_request();
    names.insert({request.commit_batch().id().session(), request.abort_batch().session(),
                  request.open_session()});
  }
  for (const std::string& name : names) {
    const auto session = state.sessions.find(name);
    if (session == state.sessions.end()) continue;
    wire::SessionRecord& position = *entry.add_sessions();
    position.set_name(name);
    position.set_attempt(session->second.attempt());
    position.set_next_counter(session->second.next_counter());
  }
}

}  // namespace

ViewEncoder::ViewEncoder(const ControlState& state) : directory_(state.directory) {
  wire::ViewEntry ignored;
  AddRecords(state, ignored);
  AddTables(state, ignored);
  AddCluster(state, ignored);
}

std::string ViewEncoder::EncodeEntry(const ControlState& state, std::string_view log_entry) {
  wire::ViewEntry entry;
  AddSessions(state, log_entry, entry);
  AddRecords(state, entry);
  AddTables(state, entry);
  AddRounds(state, entry);
  std::string serialized = EncodeBatches(state, entry);
  // The others compare with the previous `cluster_`.
  AddCluster(state, entry);
  // Concatenated messages parse as their union.
  entry.AppendToString(&serialized);
  return serialized;
}

void ViewEncoder::AddCluster(const ControlState& state, wire::ViewEntry& entry) {
  entry.set_previous_term(term_);
  wire::ClusterRecord& cluster = *entry.mutable_cluster() = state.cluster;
  cluster.clear_partial_snapshot();
  if (std::exchange(term_, state.GetPosition().term()) == state.GetPosition().term()) {
    cluster.clear_term_starts();
  }
  cluster_ = cluster;
}

void ViewEncoder::AddRecords(const ControlState& state, wire::ViewEntry& entry) {
  // No record of a node or a gateway is ever removed.
  CompareRecords(state.nodes, nodes_, *entry.mutable_nodes());
  CompareRecords(state.gateways, gateways_, *entry.mutable_gateways());
  for (const uint64_t id : CompareRecords(state.exports, exports_, *entry.mutable_exports())) {
    entry.add_removed_export_ids(id);
  }
  for (const uint32_t id :
       CompareRecords(state.token_owners, token_owners_, *entry.mutable_token_owners())) {
    entry.add_removed_token_gateways(id);
  }
  // A pushdown never changes.
  for (const auto& [stream_id, record] : state.pushdowns) {
    if (pushdown_ids_.insert(stream_id).second) *entry.add_added_pushdowns() = record;
  }
  std::erase_if(pushdown_ids_, [&](uint64_t stream_id) {
    if (state.pushdowns.contains(stream_id)) return false;
    entry.add_removed_pushdown_ids(stream_id);
    return true;
  });
  wire::ViewEntry::Layouts& layouts = *entry.mutable_layouts();
  const std::vector<wire::Striping>& stripings = state.settled_layout.stripings();
  layouts.mutable_settled_stripings()->Assign(stripings.begin(), stripings.end());
  layouts.mutable_changes()->Assign(state.layout_changes.begin(), state.layout_changes.end());
  const std::string previous = std::exchange(layouts_, layouts.SerializeAsString());
  if (previous == layouts_) entry.clear_layouts();
}

void ViewEncoder::AddTables(const ControlState& state, wire::ViewEntry& entry) {
  const auto compare_table = [&](const wire::TableRecord& table) {
    wire::TableRecord record = table;
    record.clear_schema();
    record.clear_added_columns();
    const auto [known, is_new] = tables_.try_emplace(table.id());
    const std::string previous = std::exchange(known->second, record.SerializeAsString());
    if (is_new || (!table.added_columns().empty() &&
                   table.added_columns().rbegin()->sequence() > cluster_.last_sequence())) {
      *entry.add_tables() = table;
    } else if (previous != known->second) {
      *entry.add_tables() = std::move(record);
    }
  };
  // Between its creation and its drop, only a new batch changes a table's record. One without
  // operations, as that of an added column, may have left the state in the same entry.
  const std::ranges::subrange new_batches(state.batches.upper_bound(cluster_.last_sequence()),
                                          state.batches.lower_bound(kCopySequenceBase));
  if (state.cluster.last_table_id() == cluster_.last_table_id() &&
      state.tables.size() == tables_.size() &&
      cluster_.last_sequence() + std::ranges::distance(new_batches) ==
          state.cluster.last_sequence()) {
    std::set<uint32_t> table_ids;
    for (const wire::BatchRecord& batch : std::views::values(new_batches)) {
      table_ids.insert_range(std::views::keys(GetTableShares(batch)));
    }
    for (const uint32_t id : table_ids) {
      if (const wire::TableRecord* table = state.FindTable(id)) compare_table(*table);
    }
    return;
  }
  std::erase_if(tables_, [&](const auto& known) {
    if (state.FindTable(known.first) != nullptr) return false;
    entry.add_removed_table_ids(known.first);
    return true;
  });
  std::ranges::for_each(std::views::values(state.tables), compare_table);
}

void ViewEncoder::AddRounds(const ControlState& state, wire::ViewEntry& entry) {
  for (uint64_t number = cluster_.planned_round() + 1; number <= state.cluster.planned_round();
       ++number) {
    const std::shared_ptr<const Round> round = state.FindRound(number);
    wire::ViewEntry::Round& output = *entry.add_rounds();
    *output.mutable_plan() = round->plan;
    if (round->directory != directory_) {
      EncodeDelta(*directory_, *round->directory, *output.mutable_directory());
      directory_ = round->directory;
    }
    for (const auto& ranges : std::views::values(round->range_pool.sets())) {
      *output.add_range_sets()->mutable_ranges() = ToWire(*ranges);
    }
  }
  // EditShards copies a version that is shared, as `directory_` is.
  if (state.directory != directory_) {
    EncodeDelta(*directory_, *state.directory, *entry.mutable_directory());
    directory_ = state.directory;
  }
}

std::string ViewEncoder::EncodeBatches(const ControlState& state,
                                       const wire::ViewEntry& entry) const {
  std::set<uint64_t> sequences = state.changes.rewritten_sequences;
  for (uint64_t sequence = cluster_.last_sequence(); sequence < state.cluster.last_sequence();) {
    sequences.insert(++sequence);
  }
  for (uint64_t number = cluster_.last_copy_number(); number < state.cluster.last_copy_number();) {
    sequences.insert(kCopySequenceBase + ++number);
  }
  for (const wire::ViewEntry::Round& round : entry.rounds()) {
    for (const wire::RoundItem& item : round.plan().items()) sequences.insert(item.sequence());
  }
  // A batch without updates leaves the state once it is planned and closed, in either order.
  std::set<uint64_t> changed_sequences = state.changes.result_sequences;
  for (uint64_t sequence = cluster_.planned_sequence();
       sequence < state.cluster.planned_sequence();) {
    if (state.FindBatch(++sequence) == nullptr) changed_sequences.insert(sequence);
  }

  std::string serialized;
  for (const uint64_t sequence : sequences) {
    if (const wire::BatchRecord* batch = state.FindBatch(sequence)) {
      wire::ViewEntry part;
      *part.add_batches() = MakeViewRecord(*batch);
      part.AppendToString(&serialized);
      changed_sequences.erase(sequence);
    }
  }
  for (const uint64_t sequence : changed_sequences) {
    wire::ViewEntry part;
    wire::BatchRecord& change = *part.add_result_changes();
    change.set_sequence(sequence);
    if (const wire::BatchRecord* batch = state.FindBatch(sequence)) {
      change.set_has_open_results(batch->has_open_results());
      change.mutable_subscriptions()->Swap(MakeViewRecord(*batch).mutable_subscriptions());
    }
    part.AppendToString(&serialized);
  }
  return serialized;
}

}  // namespace buftree
