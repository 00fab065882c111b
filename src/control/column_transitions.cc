#include "control/column_transitions.h"

#include "control/transitions.h"

namespace buftree {

wire::Outcome AddColumn(ControlState& state, uint64_t request_id, const wire::AddColumn& command) {
  const auto entry = state.tables.find(command.table_name());
  if (entry == state.tables.end()) return MakeOutcome(MakeMissingTableError(command.table_name()));
  wire::TableRecord& table = entry->second;
  if (table.id() != command.table_id() || table.schema().size() != command.schema_offset()) {
    return MakeOutcome(MakeRefusal("table '", table.name(), "' has changed during the call"));
  }
  const Status status = CheckSchemaQuota(state, table.name(), command.definition().size());
  if (!status.ok()) return MakeOutcome(status);

  wire::CommitBatch empty_batch;
  empty_batch.set_table_id(table.id());
  wire::Outcome outcome;
  outcome.set_sequence(AppendBatch(state, request_id, empty_batch));
  wire::AddedColumn& column = *table.add_added_columns();
  column.set_sequence(outcome.sequence());
  column.set_schema_offset(command.schema_offset());
  table.mutable_schema()->append(command.definition());
  return outcome;
}

std::string_view GetCreatedSchema(const wire::TableRecord& table) {
  const std::string_view schema = table.schema();
  return table.added_columns().empty() ? schema
                                       : schema.substr(0, table.added_columns(0).schema_offset());
}

}  // namespace buftree
