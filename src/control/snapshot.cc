// Converts a ControlState to and from a ControlSnapshot.

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>
#include <vector>

#include "control/control_state.h"

namespace buftree {
namespace {

template <typename Records, typename Field>
void CopyRecords(const Records& records, Field* field) {
  for (const auto& record : records) *field->Add() = record;
}

template <typename Field, typename Map, typename GetKey>
void MoveRecords(Field* field, Map& map, GetKey get_key) {
  for (auto& record : *field) {
    const typename Map::key_type key = std::invoke(get_key, record);
    map.emplace(key, std::move(record));
  }
}

class DirectoryWriter {
 public:
  explicit DirectoryWriter(wire::ControlSnapshot& snapshot) : snapshot_(snapshot) {}

  // Returns the index of `directory` in the snapshot.
  uint32_t AddDirectory(const Directory& directory) {
    if (const Directory* previous = std::exchange(last_directory_, &directory);
        previous == nullptr) {
      AddShards(directory.shards(), *snapshot_.add_directories());
    } else if (previous != &directory) {
      const Directory::Delta delta = directory.FindDelta(*previous);
      wire::ControlSnapshot::Directory& output = *snapshot_.add_directories();
      output.set_is_delta(true);
      output.mutable_removed_indexes()->Assign(delta.removed_indexes.begin(),
                                               delta.removed_indexes.end());
      AddShards(delta.added_shards, output);
    }
    return snapshot_.directories_size() - 1;
  }

 private:
  void AddShards(const auto& shards, wire::ControlSnapshot::Directory& output) {
    for (const ShardPointer& shard : shards) {
      output.add_shard_indexes(snapshot_.shards_size());
      *snapshot_.add_shards() = *shard;
    }
  }

  wire::ControlSnapshot& snapshot_;
  const Directory* last_directory_ = nullptr;
};

// `previous` is null for the first version.
Result<std::shared_ptr<Directory>> ReadDirectory(const wire::ControlSnapshot::Directory& record,
                                                 const std::vector<ShardPointer>& all_shards,
                                                 const Directory* previous) {
  std::vector<ShardPointer> shards;
  for (const uint32_t index : record.shard_indexes()) {
    if (index >= all_shards.size()) return MakeCorruption("control snapshot lacks shard ", index);
    shards.push_back(all_shards[index]);
  }
  if (!record.is_delta()) {
    auto directory = std::make_shared<Directory>(shards);
    if (previous == nullptr) return directory;
    // Only versions that are made from each other share memory.
    return std::make_shared<Directory>(*previous, directory->FindDelta(*previous));
  }
  const std::vector<uint32_t> removed(record.removed_indexes().begin(),
                                      record.removed_indexes().end());
  if (previous == nullptr ||
      std::ranges::adjacent_find(removed, std::greater_equal()) != removed.end() ||
      (!removed.empty() && removed.back() >= previous->size())) {
    return MakeCorruption("control snapshot has an invalid directory delta");
  }
  return std::make_shared<Directory>(*previous, Directory::Delta{removed, std::move(shards)});
}

Result<std::vector<std::shared_ptr<Directory>>> ReadDirectories(wire::ControlSnapshot& snapshot) {
  std::vector<ShardPointer> all_shards;
  for (wire::Shard& shard : *snapshot.mutable_shards()) {
    all_shards.push_back(std::make_shared<wire::Shard>(std::move(shard)));
  }
  std::vector<std::shared_ptr<Directory>> directories;
  for (const auto& record : snapshot.directories()) {
    ARROW_ASSIGN_OR_RAISE(auto directory,
                          ReadDirectory(record, all_shards,
                                        directories.empty() ? nullptr : directories.back().get()));
    directories.push_back(std::move(directory));
  }
  if (directories.empty()) return MakeCorruption("control snapshot has no directory");
  return directories;
}

// Migrates a snapshot of format version 1, whose records hold their own ranges.
void MoveRangesToPool(wire::ControlSnapshot& snapshot, RangePool& pool) {
  const auto move_ranges = [&](WireRanges* ranges) {
    return pool.AddSet(FromWire(std::exchange(*ranges, {})));
  };
  for (wire::BatchRecord& batch : *snapshot.mutable_batches()) {
    for (wire::Subscription& subscription : *batch.mutable_subscriptions()) {
      subscription.set_pending_set(move_ranges(subscription.mutable_pending_ranges()));
      subscription.set_pass_set(move_ranges(subscription.mutable_pass_ranges()));
    }
  }
  for (auto& round : *snapshot.mutable_rounds()) {
    for (wire::RoundItem& item : *round.mutable_plan()->mutable_items()) {
      item.set_range_set(move_ranges(item.mutable_ranges()));
    }
  }
}

}  // namespace

std::string ControlState::SerializeSnapshot() const {
  wire::ControlSnapshot snapshot;
  snapshot.set_format_version(kControlFormatVersion);
  *snapshot.mutable_cluster() = cluster;
  CopyRecords(nodes | std::views::values, snapshot.mutable_nodes());
  CopyRecords(gateways | std::views::values, snapshot.mutable_gateways());
  CopyRecords(tables | std::views::values, snapshot.mutable_tables());
  CopyRecords(sessions | std::views::values, snapshot.mutable_sessions());
  for (const auto& [owner, hashes] : expired_session_hashes) {
    if (owner == 0) {
      CopyRecords(hashes, snapshot.mutable_expired_session_hashes());
      continue;
    }
    wire::ExpiredSessions* expired_sessions = snapshot.add_expired_sessions();
    expired_sessions->set_owner(owner);
    CopyRecords(hashes, expired_sessions->mutable_hashes());
  }
  CopyRecords(token_owners | std::views::values, snapshot.mutable_token_owners());
  CopyRecords(batches | std::views::values, snapshot.mutable_batches());
  CopyRecords(pushdowns | std::views::values, snapshot.mutable_pushdowns());
  CopyRecords(exports | std::views::values, snapshot.mutable_exports());
  CopyRecords(history, snapshot.mutable_history());
  CopyRecords(dropped_tables, snapshot.mutable_dropped_tables());
  CopyRecords(outcomes | std::views::values, snapshot.mutable_outcomes());
  CopyRecords(settled_layout.stripings(), snapshot.mutable_settled_stripings());
  CopyRecords(layout_changes, snapshot.mutable_layout_changes());
  if (!disk_shares.nodes().empty()) *snapshot.mutable_disk_shares() = disk_shares;
  DirectoryWriter writer(snapshot);
  RangePool::Sets range_sets = range_pool.sets();
  for (const auto& round : rounds) {
    range_sets.insert_range(round->range_pool.sets());
    auto* output = snapshot.add_rounds();
    *output->mutable_plan() = round->plan;
    output->set_directory_index(writer.AddDirectory(*round->directory));
  }
  writer.AddDirectory(*directory);
  for (const auto& [id, ranges] : range_sets) {
    *snapshot.add_range_sets()->mutable_ranges() = ToWire(*ranges);
  }
  return snapshot.SerializeAsString();
}

Result<ControlState> ControlState::ParseSnapshot(std::string_view serialized) {
  wire::ControlSnapshot snapshot;
  if (!snapshot.ParseFromString(serialized)) return MakeCorruption("malformed control snapshot");
  ARROW_RETURN_NOT_OK(CheckControlFormatVersion(snapshot.format_version()));
  const auto get_process_id = [](const auto& record) { return record.process().id(); };
  ControlState state;
  state.entry_version = snapshot.format_version();
  state.cluster = snapshot.cluster();
  MoveRecords(snapshot.mutable_nodes(), state.nodes, get_process_id);
  MoveRecords(snapshot.mutable_gateways(), state.gateways, get_process_id);
  MoveRecords(snapshot.mutable_tables(), state.tables, &wire::TableRecord::name);
  for (const auto& [id, gateway] : state.gateways) {
    state.gateway_ids_by_incarnation[gateway.incarnation()] = id;
  }
  for (const auto& [name, table] : state.tables) state.table_names_by_id[table.id()] = name;
  MoveRecords(snapshot.mutable_sessions(), state.sessions, &wire::SessionRecord::name);
  MoveRecords(snapshot.mutable_pushdowns(), state.pushdowns, &wire::StreamPushdown::stream_id);
  MoveRecords(snapshot.mutable_exports(), state.exports, &wire::ExportRecord::id);
  MoveRecords(snapshot.mutable_outcomes(), state.outcomes, &wire::Outcome::request_id);
  MoveRecords(snapshot.mutable_token_owners(), state.token_owners, &wire::TokenOwners::gateway);
  if (!snapshot.expired_session_hashes().empty()) {
    state.expired_session_hashes[0].assign_range(snapshot.expired_session_hashes());
  }
  for (const wire::ExpiredSessions& expired : snapshot.expired_sessions()) {
    state.expired_session_hashes[expired.owner()].assign_range(expired.hashes());
  }
  state.disk_shares = snapshot.disk_shares();
  state.history.assign_range(snapshot.history());
  state.dropped_tables.assign_range(snapshot.dropped_tables());
  for (const wire::Striping& striping : snapshot.settled_stripings()) {
    state.settled_layout.SetStriping(striping);
  }
  state.layout_changes.assign_range(snapshot.layout_changes());
  for (const auto& set : snapshot.range_sets()) state.range_pool.AddSet(FromWire(set.ranges()));
  if (snapshot.format_version() == 1) MoveRangesToPool(snapshot, state.range_pool);
  for (wire::BatchRecord& batch : *snapshot.mutable_batches()) {
    const uint64_t sequence = batch.sequence();
    state.batches.emplace(sequence, std::move(batch));
    state.UpdateBatchIndexes(sequence);
  }
  RebuildUsage(state);

  ARROW_ASSIGN_OR_RAISE(const auto directories, ReadDirectories(snapshot));
  for (auto& round : *snapshot.mutable_rounds()) {
    if (round.directory_index() >= directories.size()) {
      return MakeCorruption("control snapshot lacks directory ", round.directory_index());
    }
    RangePool range_pool;
    for (const wire::RoundItem& item : round.plan().items()) {
      range_pool.AddSet(state.range_pool, item.range_set());
    }
    state.rounds.push_back(std::make_shared<Round>(std::move(*round.mutable_plan()),
                                                   directories[round.directory_index()],
                                                   std::move(range_pool)));
  }
  state.directory = directories.back();
  return state;
}

}  // namespace buftree
