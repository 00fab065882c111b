#include "flight/export_stream.h"

#include <functional>
#include <ranges>
#include <set>
#include <utility>

#include <arrow/record_batch.h>
#include <arrow/util/base64.h>

#include "flight/change_stream.h"
#include "flight/export_range.h"
#include "flight/flight_data.h"
#include "flight/message_size.h"
#include "flight/table_id.h"
#include "pushdown/result_request.h"
#include "record/change_rows.h"
#include "record/column_selection.h"

namespace buftree {
namespace {

// Covers a chunk and its record batch.
constexpr size_t kChunkReservationBytes = 2 * kMiB;
// Of the selection_fields in all endpoints of one export.
constexpr size_t kMaxRepeatedFieldBytes = 2 * kMiB;
constexpr uint64_t kMaxIdleSeconds = uint64_t{7} * 24 * 3600;

// What the tickets of one export have in common.
struct TicketScope {
  std::string FormatTicket(const KeyRange& range) const {
    Json ticket = {{"type", "export"},
                   {"export", std::to_string(export_id)},
                   {"lower", arrow::util::base64_encode(range.lower)},
                   {"upper", arrow::util::base64_encode(range.upper)}};
    if (!snapshot_id.empty()) ticket["snapshot"] = snapshot_id;
    if (base) ticket.update({{"since", base->name}, {"since_sequence", base->pin.sequence}});
    if (!base_snapshot_id.empty()) ticket["since_snapshot"] = base_snapshot_id;
    std::string text = FormatJson(ticket);
    return text.insert(text.size() - 1, selection_fields);
  }

  uint64_t export_id = 0;
  // Empty in the tickets of versions before 0.3.0.
  std::string snapshot_id;
  std::optional<BaseSnapshot> base;
  // Only in the first ticket of an endpoint, for the export's manifest.
  std::string base_snapshot_id;
  // The text of the fields "columns" and "filters", each after a comma. Parsed JSON is far larger.
  std::string selection_fields;
};

Result<std::string> ParseBound(const JsonRequest& ticket, const char* name) {
  ARROW_ASSIGN_OR_RAISE(const std::string text, ticket.GetString(name));
  std::string key = arrow::util::base64_decode(text);
  if (key.size() > kMaxEncodedKeyBytes || arrow::util::base64_encode(key) != text) {
    return Status::Invalid("the ticket's field \"", name, "\" is malformed");
  }
  return key;
}

// Omits repeated names, which every ticket and message would carry.
Result<ColumnNames> ParseColumnNames(const JsonRequest& request) {
  ARROW_ASSIGN_OR_RAISE(const ColumnNames names, request.GetStrings("columns"));
  if (!names) return std::nullopt;
  return std::ranges::to<std::vector>(std::set(names->begin(), names->end()));
}

// Omits repeated filters, for the same reason.
Json GetFilters(const JsonRequest& request) {
  Json filters = request.object().value("filters", Json());
  if (!filters.is_array()) return filters;
  std::set<std::string> texts;
  std::erase_if(filters.get_ref<Json::array_t&>(),
                [&](const Json& filter) { return !texts.insert(FormatJson(filter)).second; });
  return filters;
}

Result<Pushdown> CompileFilters(const TableSchema& table, const Json& filters) {
  ARROW_ASSIGN_OR_RAISE(CompiledRequest request, CompileRequest(table, {{"filters", filters}}));
  return std::move(request.pushdown);
}

std::string FormatSelectionFields(const ColumnNames& column_names, const Json& filters) {
  return (column_names ? R"(,"columns":)" + FormatJson(*column_names) : "") +
         (filters.is_null() ? "" : R"(,"filters":)" + FormatJson(filters));
}

// Removes the records of one message from the front of `packed`. `next_range` follows `packed`.
Result<std::vector<Bytes>> TakeMessage(const ColumnSelection& selection, const Pushdown& filters,
                                       const TicketScope& scope, std::string_view& packed,
                                       KeyRange next_range) {
  EncodedRecords records;
  std::string scratch;
  for (MessageSizeLimiter limiter(*selection.table().GetArrowSchema());
       !packed.empty() && !limiter.IsFull();) {
    const Entry entry = ReadEntry(packed.data());
    if (!limiter.HasSpaceFor(entry)) break;
    packed.remove_prefix(GetPackedSize(entry));
    if (!filters.Accepts(entry.key, entry.value, scratch)) continue;
    limiter.AddRow(entry);
    records.keys.push_back(entry.key);
    records.values.push_back(entry.value);
  }
  if (!packed.empty()) next_range.lower = ReadEntry(packed.data()).key;
  const auto row_count = std::ssize(records.keys);
  ARROW_ASSIGN_OR_RAISE(arrow::ArrayVector columns, selection.DecodeColumns(std::move(records)));
  return SerializeRows(
      *arrow::RecordBatch::Make(selection.output().GetArrowSchema(), row_count, std::move(columns)),
      scope.FormatTicket(next_range));
}

// Returns the serialized FlightInfo of the columns and keys that `request` selects.
Task<Result<std::string>> DescribeExport(ServerContext& context, const ExportInfo& pin,
                                         const JsonRequest& request,
                                         const arrow::flight::FlightDescriptor& descriptor) {
  TicketScope scope{.export_id = pin.id, .snapshot_id = pin.snapshot_id};
  BUFTREE_CO_ASSIGN(const ColumnNames column_names, ParseColumnNames(request));
  BUFTREE_CO_ASSIGN(scope.base, FindBaseSnapshot(pin.table, request));
  if (scope.base && scope.base->pin.sequence > pin.sequence) {
    co_return Status::Invalid("snapshot '", scope.base->name, "' is of sequence ",
                              scope.base->pin.sequence, ", which follows sequence ", pin.sequence);
  }
  if (scope.base) {
    BUFTREE_CO_ASSIGN(
        scope.base_snapshot_id,
        co_await context.CallGateway(&Gateway::GetSnapshotId, scope.base->pin.export_id));
  }
  BUFTREE_CO_ASSIGN(const TableSchema table, TableSchema::Parse(pin.table.schema));
  BUFTREE_CO_ASSIGN(const auto selection, ColumnSelection::Make(table, column_names));
  const Json filters = GetFilters(request);
  BUFTREE_CO_RETURN_NOT_OK(CompileFilters(table, filters).status());
  scope.selection_fields = FormatSelectionFields(column_names, filters);
  KeyRange keys = GetTableRange(pin.table.id);
  if (request.Has("range")) {
    BUFTREE_CO_ASSIGN(const std::string bounds, request.GetObject("range"));
    BUFTREE_CO_ASSIGN(keys, ParseExportRange(pin.table.id, table, Json::parse(bounds)));
  }
  std::vector<KeyRange> ranges;
  for (const KeyRange& range : pin.ranges) {
    if (KeyRange part = range.Intersect(keys); !part.IsEmpty()) ranges.push_back(std::move(part));
  }
  BUFTREE_CO_ASSIGN(auto parts,
                    co_await context.CallGateway(&Gateway::DivideExport, pin.id, ranges));
  if (parts.empty()) parts.push_back({keys});
  std::vector<arrow::flight::FlightEndpoint> endpoints;
  const size_t group_size =
      1 + (parts.size() * scope.selection_fields.size() / kMaxRepeatedFieldBytes);
  for (const auto group : parts | std::views::chunk(group_size)) {
    uint64_t stored_bytes = 0;
    for (const ExportEndpoint& part : group) stored_bytes += part.stored_bytes;
    endpoints.emplace_back().ticket.ticket =
        scope.FormatTicket({group.front().range.lower, group.back().range.upper});
    endpoints.back().app_metadata = FormatJson({{"stored_bytes", stored_bytes}});
  }
  const auto schema = scope.base ? GetChangeSchema(table) : selection.output().GetArrowSchema();
  BUFTREE_CO_ASSIGN(const auto info, arrow::flight::FlightInfo::Make(
                                         *schema, descriptor, endpoints, /*total_records=*/-1,
                                         /*total_bytes=*/-1,
                                         /*ordered=*/true,
                                         FormatJson({{"export", std::to_string(pin.id)},
                                                     {"sequence", pin.sequence},
                                                     {"lineage", pin.lineage},
                                                     {"table_id", FormatTableId(pin.table)}})));
  co_return info.SerializeToString();
}

// Takes the columns and filters from `ticket`, and releases it before it waits for the client.
Task<Status> StreamRecords(ServerContext& context, GrpcCall& call, uint64_t owner, TableInfo table,
                           TicketScope scope, KeyRange range, JsonRequest ticket,
                           Budget::Reservation ticket_memory) {
  BUFTREE_CO_ASSIGN(ColumnNames column_names, ParseColumnNames(ticket));
  BUFTREE_CO_ASSIGN(const auto output,
                    context.schemas.GetOutputSchema(owner, std::move(table.schema), column_names));
  const ColumnSelection& selection = output->columns;
  Json filter_list = GetFilters(ticket);
  BUFTREE_CO_ASSIGN(const Pushdown filters, CompileFilters(selection.table(), filter_list));
  scope.selection_fields =
      FormatSelectionFields(std::exchange(column_names, {}), std::exchange(filter_list, {}));
  ticket.Clear();
  BUFTREE_CO_ASSIGN(const Budget::Reservation selection_memory,
                    context.schemas.ReserveTicketMemory(
                        owner, scope.selection_fields.capacity() + filters.CountBytes()));
  ticket_memory = {};
  BUFTREE_CO_ASSIGN(auto message, SerializeSchema(*selection.output().GetArrowSchema()));
  BUFTREE_CO_RETURN_NOT_OK(co_await call.WriteMessage(std::move(message)));

  for (range = range.Intersect(GetTableRange(table.id)); !range.IsEmpty();) {
    Budget::Reservation memory = co_await context.outgoing.Reserve(owner, kChunkReservationBytes);
    BUFTREE_CO_ASSIGN(ExportChunk chunk,
                      co_await context.CallGateway(&Gateway::ReadExport, scope.export_id, range));
    std::string_view packed = chunk.packed ? ViewBytes(chunk.packed) : "";
    while (true) {
      BUFTREE_CO_ASSIGN(message, co_await context.RunOnWorker(owner, [&] {
        return TakeMessage(selection, filters, scope, packed, chunk.remaining_range);
      }));
      if (packed.empty()) break;
      call.QueueMessage(std::move(message));
      BUFTREE_CO_RETURN_NOT_OK(co_await call.WaitForOutput(memory));
    }
    range = std::move(chunk.remaining_range);
    chunk.packed = nullptr;
    memory.Shrink(call.QueueMessage(std::move(message)));
    BUFTREE_CO_RETURN_NOT_OK(co_await call.FlushOutput(std::move(memory)));
  }
  co_return Status::OK();
}

}  // namespace

Result<JsonRequest> ParseExportDescriptor(const arrow::flight::FlightDescriptor& descriptor) {
  ARROW_ASSIGN_OR_RAISE(
      JsonRequest request,
      JsonRequest::Parse(descriptor.path.size() == 1
                             ? FormatJson({{"type", "export"}, {"table", descriptor.path[0]}})
                             : descriptor.cmd));
  if (request.GetString("type").ValueOr("") != "export") {
    return Status::Invalid(
        R"(the descriptor must be a command such as {"type": "export", "table": "payments"}, )"
        R"(or a path such as ["payments"])");
  }
  ARROW_RETURN_NOT_OK(request.CheckFields({"type", "table", "sequence", "idle_timeout_seconds",
                                           "columns", "range", "since", "filters"}));
  return request;
}

Task<Result<std::string>> BeginExport(ServerContext& context, uint64_t owner,
                                      arrow::flight::FlightDescriptor descriptor) {
  BUFTREE_CO_ASSIGN(const JsonRequest request, ParseExportDescriptor(descriptor));
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("table"));
  std::optional<uint64_t> sequence;
  if (request.Has("sequence")) {
    BUFTREE_CO_ASSIGN(sequence, request.GetInteger("sequence"));
  }
  BUFTREE_CO_ASSIGN(const uint64_t idle_seconds, request.GetInteger("idle_timeout_seconds", 0));
  if (idle_seconds > kMaxIdleSeconds) {
    co_return Status::Invalid("the idle timeout is ", idle_seconds, " s; the limit is 7 days");
  }
  // A generic Flight client sends a path, and does not know `end_export`.
  auto begin_export = descriptor.path.size() == 1
                          ? context.CallGateway(&Gateway::BeginEvictableExport, name, owner)
                          : context.CallGateway(&Gateway::BeginExport, name, sequence,
                                                std::chrono::seconds(idle_seconds), owner);
  BUFTREE_CO_ASSIGN(const ExportInfo pin, co_await begin_export);
  // Only the pin tells which table of that name the selection refers to.
  Result<std::string> info = co_await DescribeExport(context, pin, request, descriptor);
  if (!info.ok()) std::ignore = co_await context.CallGateway(&Gateway::EndExport, pin.id);
  co_return info;
}

Task<Status> ServeExport(ServerContext& context, GrpcCall& call, uint64_t owner, JsonRequest ticket,
                         Budget::Reservation ticket_memory) {
  BUFTREE_CO_RETURN_NOT_OK(
      ticket.CheckFields({"type", "export", "snapshot", "lower", "upper", "columns", "since",
                          "since_sequence", "since_snapshot", "filters"}));
  BUFTREE_CO_ASSIGN(const uint64_t export_id, ticket.GetId("export"));
  KeyRange range;
  BUFTREE_CO_ASSIGN(range.lower, ParseBound(ticket, "lower"));
  BUFTREE_CO_ASSIGN(range.upper, ParseBound(ticket, "upper"));
  BUFTREE_CO_ASSIGN(TableInfo table,
                    co_await context.CallGateway(&Gateway::GetExportTable, export_id));
  if (!range.IsEmpty() && range.Intersect(GetTableRange(table.id)).IsEmpty()) {
    co_return Status::Invalid("the ticket belongs to another table than export ", export_id,
                              ", or to table '", table.name, "' before it was created again");
  }
  TicketScope scope{.export_id = export_id};
  BUFTREE_CO_ASSIGN(scope.snapshot_id, ticket.GetString("snapshot", ""));
  BUFTREE_CO_ASSIGN(const std::string pinned_snapshot_id,
                    co_await context.CallGateway(&Gateway::GetSnapshotId, export_id));
  if (!scope.snapshot_id.empty() && scope.snapshot_id != pinned_snapshot_id) {
    co_return Status::Invalid("the ticket belongs to another cluster than export ", export_id,
                              ", to a copy of this cluster that has taken other batches, or to "
                              "another sequence number");
  }
  BUFTREE_CO_ASSIGN(scope.base, FindBaseSnapshot(table, ticket));
  if (scope.base) {
    ticket.Clear();
    ticket_memory = {};
    co_return co_await StreamChanges(context, call, owner, std::move(table), *scope.base, export_id,
                                     std::move(range),
                                     std::bind_front(&TicketScope::FormatTicket, &scope));
  }
  co_return co_await StreamRecords(context, call, owner, std::move(table), std::move(scope),
                                   std::move(range), std::move(ticket), std::move(ticket_memory));
}

Task<Status> ServeTable(ServerContext& context, GrpcCall& call, uint64_t owner, JsonRequest ticket,
                        Budget::Reservation ticket_memory) {
  BUFTREE_CO_RETURN_NOT_OK(ticket.CheckFields({"type", "table", "table_id"}));
  BUFTREE_CO_ASSIGN(const std::string name, ticket.GetString("table"));
  BUFTREE_CO_ASSIGN(const std::string table_id, ticket.GetString("table_id", ""));
  BUFTREE_CO_ASSIGN(ExportInfo pin, co_await context.CallGateway(&Gateway::BeginExport, name,
                                                                 std::optional<uint64_t>(),
                                                                 std::chrono::seconds(0), owner));
  Status status = CheckIsExpectedTable(pin.table, table_id);
  if (status.ok()) {
    pin.ranges = std::vector<KeyRange>();
    const KeyRange range = GetTableRange(pin.table.id);
    const TicketScope scope{.export_id = pin.id, .snapshot_id = pin.snapshot_id};
    status = co_await StreamRecords(context, call, owner, std::move(pin.table), scope, range,
                                    std::move(ticket), std::move(ticket_memory));
  }
  // A pin that this fails to end expires.
  std::ignore = co_await context.CallGateway(&Gateway::EndExport, pin.id);
  co_return status;
}

}  // namespace buftree
