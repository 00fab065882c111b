#include "control/snapshot_transitions.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <string>

#include "control/transitions.h"

namespace buftree {
namespace {

// A tree freezes at most this many snapshots of a key.
constexpr ptrdiff_t kMaxSnapshotsPerTable = 8;
// Every process has them in its view.
constexpr ptrdiff_t kMaxSnapshots = 256;

const wire::ExportRecord* FindSnapshot(const ControlState& state, uint32_t table_id,
                                       const std::string& name) {
  for (const wire::ExportRecord& pin : std::views::values(state.exports)) {
    if (IsNamedSnapshot(pin) && pin.table_id() == table_id && pin.snapshot_name() == name) {
      return &pin;
    }
  }
  return nullptr;
}

Status CheckSnapshotLimits(const ControlState& state, const wire::TableRecord& table) {
  auto snapshots = state.exports | std::views::values | std::views::filter(IsNamedSnapshot);
  if (std::ranges::count(snapshots, table.id(), &wire::ExportRecord::table_id) >=
      kMaxSnapshotsPerTable) {
    return Status::Invalid("table '", table.name(), "' already has the maximum of ",
                           kMaxSnapshotsPerTable, " snapshots; drop one first");
  }
  if (std::ranges::distance(snapshots) < kMaxSnapshots) return Status::OK();
  return Status::Invalid("the cluster already has the maximum of ", kMaxSnapshots,
                         " snapshots; drop one first");
}

Result<uint64_t> AddSnapshot(ControlState& state, uint64_t pin_id,
                             const wire::SnapshotReference& command, uint64_t revision) {
  const auto table = state.tables.find(command.table_name());
  if (table == state.tables.end()) return MakeMissingTableError(command.table_name());
  if (const auto* pin = FindSnapshot(state, table->second.id(), command.snapshot_name())) {
    if (command.has_sequence() ? command.sequence() == pin->sequence()
                               : pin->begin_index() > revision) {
      return pin->sequence();
    }
    return Status::Invalid("table '", command.table_name(), "' already has a snapshot '",
                           command.snapshot_name(), "', of sequence ", pin->sequence());
  }
  ARROW_RETURN_NOT_OK(CheckSnapshotLimits(state, table->second));
  ARROW_ASSIGN_OR_RAISE(
      wire::ExportRecord pin,
      MakePin(state, table->second,
              command.has_sequence() ? std::optional(command.sequence()) : std::nullopt));
  pin.set_id(pin_id);
  pin.set_snapshot_name(command.snapshot_name());
  state.exports[pin_id] = pin;
  return pin.sequence();
}

}  // namespace

wire::Outcome CreateSnapshot(ControlState& state, uint64_t pin_id,
                             const wire::SnapshotReference& command, uint64_t revision) {
  const Result<uint64_t> sequence = AddSnapshot(state, pin_id, command, revision);
  wire::Outcome outcome = MakeOutcome(sequence.status());
  outcome.set_sequence(sequence.ValueOr(0));
  return outcome;
}

Status DropSnapshot(ControlState& state, const wire::SnapshotReference& command,
                    uint64_t revision) {
  const auto table = state.tables.find(command.table_name());
  if (table == state.tables.end()) return MakeMissingTableError(command.table_name());
  const auto* pin = FindSnapshot(state, table->second.id(), command.snapshot_name());
  if (pin != nullptr && pin->begin_index() <= revision) state.exports.erase(pin->id());
  return Status::OK();
}

}  // namespace buftree
