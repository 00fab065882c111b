#include "flight/discovery.h"

#include <utility>
#include <vector>

#include "flight/change_stream.h"
#include "flight/export_stream.h"
#include "flight/json_request.h"
#include "flight/table_id.h"
#include "record/change_rows.h"

namespace buftree {
namespace {

Result<std::string> SerializeFlightInfo(const TableInfo& table) {
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(table.schema));
  arrow::flight::FlightEndpoint endpoint;
  endpoint.ticket.ticket =
      FormatJson({{"type", "table"}, {"table", table.name}, {"table_id", FormatTableId(table)}});
  ARROW_ASSIGN_OR_RAISE(
      const auto info,
      arrow::flight::FlightInfo::Make(
          *schema.GetArrowSchema(), arrow::flight::FlightDescriptor::Path({table.name}), {endpoint},
          /*total_records=*/-1, /*total_bytes=*/-1,
          /*ordered=*/true, FormatJson({{"table_id", FormatTableId(table)}})));
  return info.SerializeToString();
}

}  // namespace

Task<Status> ListFlights(ServerContext& context, GrpcCall& call,
                         const Budget::Reservation& memory) {
  BUFTREE_CO_ASSIGN(const auto tables, co_await context.CallGateway(&Gateway::ListTables));
  for (const TableInfo& table : tables) {
    BUFTREE_CO_ASSIGN(std::string info, SerializeFlightInfo(table));
    call.QueueMessage({MakeBytes(std::move(info))});
  }
  co_return co_await call.WaitForOutput(memory);
}

Task<Result<std::string>> GetExportSchema(ServerContext& context, uint64_t owner,
                                          arrow::flight::FlightDescriptor descriptor) {
  BUFTREE_CO_ASSIGN(const JsonRequest request, ParseExportDescriptor(descriptor));
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("table"));
  BUFTREE_CO_ASSIGN(const ColumnNames names, request.GetStrings("columns"));
  BUFTREE_CO_ASSIGN(TableInfo table, co_await context.CallGateway(&Gateway::GetTable, name));
  BUFTREE_CO_ASSIGN(const uint64_t sequence, request.GetInteger("sequence", UINT64_MAX));
  table.RevertSchemaTo(sequence);
  BUFTREE_CO_ASSIGN(const auto base, FindBaseSnapshot(table, request));
  BUFTREE_CO_ASSIGN(const auto output,
                    context.schemas.GetOutputSchema(owner, std::move(table.schema), names));
  const TableSchema& columns = output->columns.output();
  const auto schema = base ? GetChangeSchema(columns) : columns.GetArrowSchema();
  BUFTREE_CO_ASSIGN(const auto result, arrow::flight::SchemaResult::Make(*schema));
  co_return result->SerializeToString();
}

}  // namespace buftree
