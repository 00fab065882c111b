// Tables, and the snapshots of them that exports read.

#include <algorithm>
#include <chrono>
#include <optional>
#include <ranges>

#include "base/runtime.h"
#include "block/entry.h"
#include "control/column_transitions.h"
#include "control/copies.h"
#include "control/lost_snapshot.h"
#include "control/revision_fence.h"
#include "control/sequence_history.h"
#include "control/snapshot_transitions.h"
#include "control/transitions.h"

namespace buftree {
namespace {

constexpr size_t kMaxTables = 1000;
constexpr Duration kMinExportIdleTimeout = std::chrono::minutes(10);
// A pin holds the old versions of its table, so it ends after this long even if it is in use.
constexpr Duration kReadOnlyExportLifetime = std::chrono::days(1);
constexpr Duration kReadWriteExportLifetime = std::chrono::days(14);

// At the quota, ends the owner's least recently used evictable pin.
Status MakeSpaceForExport(ControlState& state, uint64_t owner) {
  const uint64_t quota = GetQuotas(state, owner).export_count;
  const uint64_t count = std::ranges::count_if(
      std::views::values(state.exports),
      [&](const wire::ExportRecord& pin) { return pin.owner() == owner && !IsNamedSnapshot(pin); });
  if (count < quota) return Status::OK();
  auto evictable_pins =
      std::views::values(state.exports) | std::views::filter([&](const auto& pin) {
        return pin.owner() == owner && pin.is_evictable();
      });
  if (const auto oldest =
          std::ranges::min_element(evictable_pins, {}, &wire::ExportRecord::use_time);
      oldest != evictable_pins.end()) {
    const uint64_t id = (*oldest).id();
    state.exports.erase(id);
    return Status::OK();
  }
  return MakeRefusal("the quota of ", quota, " open exports is used up; call end_export first");
}

// Returns the lowest sequence number by which `table` is certain to have had an update: it has more
// bytes than all later batches together. Returns the next sequence number if there is none.
uint64_t FindSequenceWithUpdates(const ControlState& state, const wire::TableRecord& table) {
  const auto record = std::ranges::partition_point(state.history, [&](const auto& candidate) {
    return state.history.back().committed_bytes() - candidate.committed_bytes() >=
           table.committed_bytes();
  });
  return record == state.history.end() ? state.cluster.last_sequence() + 1 : record->sequence();
}

// If too few hosts are up, joining nodes take the further replicas, as one with a full disk must.
std::vector<NodeId> ChooseTableNodes(const ControlState& state, uint32_t table_id) {
  std::vector<NodeId> nodes = state.ChooseNodes({}, table_id);
  for (const NodeId node : std::views::keys(state.nodes)) {
    if (nodes.empty() || nodes.size() == state.cluster.replication_factor()) break;
    if (state.IsActiveAndNotDown(node) && !state.SharesHost(node, nodes) &&
        IsKnownToHaveCheckpoint(state, node)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

}  // namespace

Status MakeMissingTableError(const std::string& name) {
  return Status::Invalid("table '", name, "' does not exist");
}

Status CheckSchemaQuota(const ControlState& state, const std::string& table_name,
                        size_t added_bytes) {
  const uint64_t byte_count = CountSchemaBytes(state) + added_bytes;
  if (byte_count <= GetSchemaQuotaBytes(state)) return Status::OK();
  return Status::Invalid("with table '", table_name, "', the names and schemas of all tables take ",
                         byte_count, " bytes, but the schema quota is ",
                         GetSchemaQuotaBytes(state));
}

Status CreateTable(ControlState& state, const wire::TableRecord& command) {
  if (const auto existing = state.tables.find(command.name()); existing != state.tables.end()) {
    if (GetCreatedSchema(existing->second) == command.schema()) return Status::OK();
    return Status::Invalid("table '", command.name(), "' already exists with a different schema");
  }
  if (state.tables.size() >= kMaxTables) {
    return Status::Invalid("the cluster already has the maximum of ", kMaxTables, " tables");
  }
  if (state.entry_version >= 3) {
    ARROW_RETURN_NOT_OK(
        CheckSchemaQuota(state, command.name(), command.name().size() + command.schema().size()));
  }
  const uint32_t table_id = state.cluster.last_table_id() + 1;
  const std::vector<NodeId> nodes = ChooseTableNodes(state, table_id);
  if (nodes.size() < state.cluster.replication_factor()) {
    return MakeRefusal("only ", nodes.size(), " hosts are up, but replication_factor is ",
                       state.cluster.replication_factor());
  }
  state.cluster.set_last_table_id(table_id);
  wire::TableRecord& table = state.tables[command.name()];
  state.table_names_by_id[table_id] = command.name();
  table.set_id(table_id);
  table.set_name(command.name());
  table.set_schema(command.schema());
  if (state.entry_version >= 3) {
    table.set_creation_index(state.cluster.index());
    // The last sequence number may also describe a table of this name that was dropped after it.
    const wire::ClusterRecord& cluster = state.cluster;
    const bool follows_drop =
        cluster.has_last_drop_sequence() && cluster.last_drop_sequence() == cluster.last_sequence();
    table.set_first_sequence(cluster.last_sequence() + (follows_drop ? 1 : 0));
  }

  wire::SetReplicas placement;
  *placement.mutable_range() = ToWire(GetTableRange(table_id));
  placement.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  SetReplicas(state, placement);
  return Status::OK();
}

Status DropTable(ControlState& state, const std::string& name) {
  const auto table = state.tables.extract(name);
  if (table.empty()) return MakeMissingTableError(name);
  const uint32_t table_id = table.mapped().id();
  state.table_names_by_id.erase(table_id);
  if (state.entry_version >= 3) {
    state.cluster.set_last_drop_sequence(state.cluster.last_sequence());
    RememberDrop(state, table.mapped());
  }
  EditShards(state, RangeSet(GetTableRange(table_id)),
             [](wire::Shard& shard) { shard.clear_replicas(); });
  RemoveStripings(state, table_id);
  std::erase_if(state.exports,
                [&](const auto& entry) { return entry.second.table_id() == table_id; });
  for (const uint64_t sequence : std::set(state.open_sequences)) {
    if (state.batches.at(sequence).table_id() == table_id) CloseResults(state, sequence);
  }
  return Status::OK();
}

void DeriveFirstSequences(ControlState& state) {
  wire::ClusterRecord& cluster = state.cluster;
  if (cluster.has_last_drop_sequence() || state.tables.size() == cluster.last_table_id()) return;
  cluster.set_last_drop_sequence(cluster.last_sequence());
  // Ids are consecutive, so a table below the first gap had no predecessor of its name.
  uint32_t first_dropped_id = 1;
  while (state.FindTable(first_dropped_id) != nullptr) ++first_dropped_id;
  for (wire::TableRecord& table : std::views::values(state.tables)) {
    if (table.id() < first_dropped_id) continue;
    table.set_first_sequence(FindSequenceWithUpdates(state, table));
  }
}

Result<wire::ExportRecord> MakePin(const ControlState& state, const wire::TableRecord& table,
                                   std::optional<uint64_t> requested_sequence) {
  const uint64_t oldest_sequence = state.history.front().sequence();
  const uint64_t last_sequence = state.cluster.last_sequence();
  const uint64_t sequence = requested_sequence.value_or(last_sequence);
  const auto pins = std::views::values(state.exports);
  const auto snapshot = std::ranges::find_if(pins, [&](const wire::ExportRecord& other) {
    return IsNamedSnapshot(other) && other.table_id() == table.id() && other.sequence() == sequence;
  });
  // A snapshot shows that the sequence number describes this table, and not an earlier one.
  const bool has_snapshot = state.entry_version >= 7 && snapshot != pins.end();
  const auto make_salvage_error = [&] {
    return Status::Invalid("sequence ", sequence, " of table '", table.name(),
                           "' is lost: a salvaged copy lacks some of its versions. Take a full "
                           "export of the latest sequence");
  };
  if (requested_sequence && !has_snapshot && sequence < table.first_sequence()) {
    if (state.entry_version >= 9 && table.min_read_stamp() > 0) return make_salvage_error();
    return Status::Invalid(
        "table '", table.name(), "' can be exported from sequence ", table.first_sequence(),
        " on; it may have been created, or dropped and created again, after sequence ", sequence);
  }
  wire::ExportRecord pin;
  if (snapshot != pins.end()) {
    if (requested_sequence && (*snapshot).is_lost()) {
      return MakeLostSnapshotError(*snapshot, table.name());
    }
    pin.set_end_stamp((*snapshot).end_stamp());
    pin.set_term((*snapshot).term());
  } else if (sequence >= oldest_sequence && sequence <= last_sequence) {
    pin.set_end_stamp(FindEndStamp(state, sequence));
    pin.set_term(FindHistoryRecord(state, sequence).term());
  } else {
    return Status::Invalid(
        "sequence ", sequence, sequence > last_sequence ? " does not exist yet" : " is too old",
        "; sequences ", oldest_sequence, " to ", last_sequence, " can be exported");
  }
  if (pin.end_stamp() < table.min_read_stamp()) return make_salvage_error();
  if (state.entry_version >= 3) pin.set_begin_index(state.cluster.index());
  pin.set_sequence(sequence);
  pin.set_table_id(table.id());
  pin.set_use_time(state.cluster.time());
  return pin;
}

wire::Outcome BeginExport(ControlState& state, uint64_t export_id,
                          const wire::BeginExport& command) {
  const auto table = state.tables.find(command.table_name());
  if (table == state.tables.end()) return MakeOutcome(MakeMissingTableError(command.table_name()));
  Result<wire::ExportRecord> pin =
      MakePin(state, table->second,
              command.has_sequence() ? std::optional(command.sequence()) : std::nullopt);
  if (!pin.ok()) return MakeOutcome(pin.status());
  if (state.entry_version >= 3) {
    if (const Status status = MakeSpaceForExport(state, command.owner()); !status.ok()) {
      return MakeOutcome(status);
    }
    const Duration lifetime =
        IsReadOnlyOwner(command.owner()) ? kReadOnlyExportLifetime : kReadWriteExportLifetime;
    pin->set_expiry_time(state.cluster.time() + lifetime.count());
  }
  wire::Outcome outcome;
  outcome.set_sequence(pin->sequence());
  if (state.entry_version < 6) pin->clear_sequence();
  pin->set_id(export_id);
  pin->set_idle_timeout(command.idle_timeout());
  pin->set_owner(command.owner());
  pin->set_is_evictable(command.is_evictable());
  state.exports[export_id] = *pin;
  return outcome;
}

void EndExport(ControlState& state, uint64_t export_id) {
  const auto pin = state.exports.find(export_id);
  if (pin != state.exports.end() && !IsNamedSnapshot(pin->second)) state.exports.erase(pin);
}

void ExpireSnapshots(ControlState& state, uint64_t history_retention) {
  const Duration renewal_age = state.entry_version >= 3 ? kExportRenewalAge : Duration::zero();
  std::erase_if(state.exports, [&](const auto& entry) {
    const wire::ExportRecord& pin = entry.second;
    if (IsNamedSnapshot(pin)) return false;
    return (pin.expiry_time() != 0 && state.cluster.time() >= pin.expiry_time()) ||
           Duration(state.cluster.time() - pin.use_time()) - renewal_age >
               std::max(kMinExportIdleTimeout, Duration(pin.idle_timeout()));
  });
  ExpireHistory(state, Duration(history_retention));
}

}  // namespace buftree
