#include "flight/actions.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>

#include <spdlog/spdlog.h>

#include "flight/caller_scope.h"
#include "flight/json_request.h"
#include "flight/table_schemas.h"
#include "pushdown/result_request.h"
#include "record/schema.h"

namespace buftree {
namespace {

using Reply = Task<Result<Json>>;

Result<Json> MakeEmptyReply(const Status& status) {
  ARROW_RETURN_NOT_OK(status);
  return Json::object();
}

Result<std::optional<uint64_t>> ParseRevision(const JsonRequest& request) {
  if (!request.Has("revision")) return std::nullopt;
  return request.GetInteger("revision");
}

Reply GetRevision(ServerContext& context, const Caller&, const JsonRequest&) {
  BUFTREE_CO_ASSIGN(const uint64_t revision, co_await context.CallGateway(&Gateway::GetRevision));
  co_return Json{{"revision", revision}};
}

Reply CreateTable(ServerContext& context, const Caller&, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("table"));
  BUFTREE_CO_ASSIGN(const std::string schema_json, request.GetObject("schema"));
  BUFTREE_CO_ASSIGN(const TableSchema schema, TableSchema::Parse(schema_json));
  BUFTREE_CO_ASSIGN(const auto revision, ParseRevision(request));
  const Status status =
      (co_await context.CallGateway(&Gateway::CreateTable, name, schema.Serialize(), revision))
          .status();
  if (!status.IsInvalid()) co_return MakeEmptyReply(status);
  // The control log compares only the schema that the table was created with.
  const Result<TableInfo> table = co_await context.CallGateway(&Gateway::GetTable, name);
  if (!table.ok()) co_return table.status().IsInvalid() ? status : table.status();
  const bool is_same_table = !table->added_columns.empty() && HasHadSchema(*table, schema);
  co_return MakeEmptyReply(is_same_table ? Status::OK() : status);
}

Reply AddColumn(ServerContext& context, const Caller&, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string table, request.GetString("table"));
  BUFTREE_CO_ASSIGN(const std::string column, request.GetString("column"));
  BUFTREE_CO_ASSIGN(const std::string type, request.GetString("type"));
  BUFTREE_CO_ASSIGN(const auto revision, ParseRevision(request));
  BUFTREE_CO_ASSIGN(const uint64_t sequence,
                    co_await AddColumnOnce(context, table, column, type, revision));
  co_return Json{{"sequence", sequence}};
}

Reply DescribeTable(ServerContext& context, const Caller&, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("table"));
  BUFTREE_CO_ASSIGN(const TableInfo table, co_await context.CallGateway(&Gateway::GetTable, name));
  co_return DescribeTableInfo(table);
}

Reply DescribeResult(ServerContext& context, const Caller&, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const uint64_t sequence, request.GetInteger("sequence"));
  BUFTREE_CO_ASSIGN(const TableInfo table,
                    co_await context.CallGateway(&Gateway::GetResultTable, sequence));
  co_return DescribeTableInfo(table);
}

Reply DescribeSelection(ServerContext& context, const Caller&, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("table"));
  BUFTREE_CO_ASSIGN(const TableInfo table, co_await context.CallGateway(&Gateway::GetTable, name));
  BUFTREE_CO_ASSIGN(const TableSchema schema, TableSchema::Parse(table.schema));
  BUFTREE_CO_ASSIGN(const ColumnNames names, request.GetStrings("columns"));
  BUFTREE_CO_ASSIGN(const auto selection, ColumnSelection::Make(schema, names));
  BUFTREE_CO_ASSIGN(const CompiledRequest compiled, CompileRequest(schema, request.object()));
  BUFTREE_CO_ASSIGN(Json description, DescribeTableInfo(table));
  Json& result_schema = description["result_schema"] = Json::parse(selection.output().Serialize());
  if (!compiled.pushdown.HasAggregates()) co_return description;
  result_schema = {{"columns", Json::array()}, {"key", Json::array()}};
  for (const auto& field : compiled.aggregate_fields) {
    result_schema["columns"].push_back(
        {{"name", field->name()}, {"type", FormatTypeName(*field->type())}});
  }
  co_return description;
}

Reply ListTables(ServerContext& context, const Caller&, const JsonRequest&) {
  BUFTREE_CO_ASSIGN(const auto tables, co_await context.CallGateway(&Gateway::ListTables));
  Json descriptions = Json::array();
  for (const TableInfo& table : tables) {
    BUFTREE_CO_ASSIGN(descriptions.emplace_back(), DescribeTableInfo(table));
  }
  co_return Json{{"tables", std::move(descriptions)}};
}

Reply DropTable(ServerContext& context, const Caller& caller, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("table"));
  BUFTREE_CO_ASSIGN(const auto revision, ParseRevision(request));
  const Status status = co_await context.CallGateway(&Gateway::DropTable, name, revision);
  if (!status.IsInvalid()) {
    spdlog::info("drop_table {:?} by token {:?}: {}", name, caller.token_name,
                 status.ok() ? "dropped" : status.message());
  }
  co_return MakeEmptyReply(status);
}

Reply OpenSession(ServerContext& context, const Caller& caller, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("session"));
  BUFTREE_CO_ASSIGN(
      const SessionInfo session,
      co_await context.CallGateway(&Gateway::OpenSession, GetStoredSessionName(caller, name),
                                   GetOwnerId(caller)));
  co_return Json{{"attempt", session.attempt}, {"next_counter", session.next_counter}};
}

Reply CloseSession(ServerContext& context, const Caller& caller, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("session"));
  BUFTREE_CO_ASSIGN(const auto revision, ParseRevision(request));
  co_return MakeEmptyReply(co_await context.CallGateway(
      &Gateway::CloseSession, GetStoredSessionName(caller, name), revision));
}

Reply ForgetExpiredSessions(ServerContext& context, const Caller& caller, const JsonRequest&) {
  co_return MakeEmptyReply(
      co_await context.CallGateway(&Gateway::ForgetExpiredSessions, GetOwnerId(caller)));
}

Reply SubscribeToResults(ServerContext& context, const Caller& caller, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const uint64_t stream_id, request.GetId("stream"));
  BUFTREE_CO_RETURN_NOT_OK(AuthorizeSubscription(context, caller, stream_id));
  BUFTREE_CO_ASSIGN(const auto sequences, request.GetIntegers("sequences"));
  co_return MakeEmptyReply(
      co_await context.CallGateway(&Gateway::SubscribeToResults, stream_id, sequences));
}

Reply ConfirmResults(ServerContext& context, const Caller& caller, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(auto sequences, request.GetIntegers("sequences"));
  BUFTREE_CO_ASSIGN(sequences, co_await AuthorizeRelease(context, caller, OwnedKind::kResults,
                                                         std::move(sequences)));
  co_return MakeEmptyReply(co_await context.CallGateway(&Gateway::ConfirmResults, sequences));
}

Reply CancelQueries(ServerContext& context, const Caller& caller, const JsonRequest& request) {
  if (!request.Has("session")) co_return co_await ConfirmResults(context, caller, request);
  if (request.Has("sequences")) {
    co_return Status::Invalid(R"(cancel takes either "sequences" or "session")");
  }
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("session"));
  const std::optional<std::string> session = GetStoredSessionName(caller, name);
  const Result<uint64_t> count = co_await context.CallGateway(
      &Gateway::ReleasePins, std::optional<std::string>(), session, std::optional<uint64_t>());
  co_return MakeEmptyReply(count.status());
}

Reply EndExport(ServerContext& context, const Caller& caller, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const uint64_t export_id, request.GetId("export"));
  std::vector<uint64_t> ids = {export_id};
  BUFTREE_CO_ASSIGN(ids, co_await AuthorizeRelease(context, caller, OwnedKind::kExports, ids));
  if (ids.empty()) co_return Json::object();
  co_return MakeEmptyReply(co_await context.CallGateway(&Gateway::EndExport, export_id));
}

Reply CheckLineage(ServerContext& context, const Caller& caller, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string table, request.GetString("table"));
  BUFTREE_CO_ASSIGN(const uint64_t sequence, request.GetInteger("sequence"));
  BUFTREE_CO_ASSIGN(const std::string lineage, request.GetString("lineage"));
  BUFTREE_CO_ASSIGN(const bool has_batches,
                    co_await context.CallGateway(&Gateway::CheckLineage, table, sequence, lineage,
                                                 GetOwnerId(caller)));
  co_return Json{{"has_batches", has_batches}};
}

Reply CreateSnapshot(ServerContext& context, const Caller&, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string table, request.GetString("table"));
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("snapshot"));
  std::optional<uint64_t> sequence;
  if (request.Has("sequence")) {
    BUFTREE_CO_ASSIGN(sequence, request.GetInteger("sequence"));
  }
  BUFTREE_CO_ASSIGN(const auto revision, ParseRevision(request));
  BUFTREE_CO_ASSIGN(
      const uint64_t pinned_sequence,
      co_await context.CallGateway(&Gateway::CreateSnapshot, table, name, sequence, revision));
  co_return Json{{"sequence", pinned_sequence}};
}

Reply DropSnapshot(ServerContext& context, const Caller&, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const std::string table, request.GetString("table"));
  BUFTREE_CO_ASSIGN(const std::string name, request.GetString("snapshot"));
  BUFTREE_CO_ASSIGN(const auto revision, ParseRevision(request));
  co_return MakeEmptyReply(
      co_await context.CallGateway(&Gateway::DropSnapshot, table, name, revision));
}

Reply ListPins(ServerContext& context, const Caller&, const JsonRequest&) {
  BUFTREE_CO_ASSIGN(const std::string pins, co_await context.CallGateway(&Gateway::ListPins));
  co_return Json::parse(pins, nullptr, /*allow_exceptions=*/false);
}

// Keeps the first error in `status`.
Task<> AddReleasedCount(Task<Result<uint64_t>> release, uint64_t& total_count, Status& status) {
  const Result<uint64_t> count = co_await std::move(release);
  status &= count.status();
  total_count += count.ValueOr(0);
}

Reply ReleasePins(ServerContext& context, const Caller&, const JsonRequest& request) {
  std::optional<std::string> table;
  std::optional<std::string> session;
  if (request.Has("table")) {
    BUFTREE_CO_ASSIGN(table, request.GetString("table"));
  }
  if (request.Has("session")) {
    BUFTREE_CO_ASSIGN(session, request.GetString("session"));
  }
  BUFTREE_CO_ASSIGN(const auto revision, ParseRevision(request));
  // Each read-only token has its own session of that name.
  std::set<std::optional<std::string>> stored_names = {session};
  for (const Caller& caller : context.token_callers) {
    if (session) stored_names.insert(GetStoredSessionName(caller, *session));
  }
  // Concurrent commands share a write of the control log.
  constexpr int kMaxConcurrentReleases = 64;
  uint64_t released_count = 0;
  for (const auto names : stored_names | std::views::chunk(kMaxConcurrentReleases)) {
    Status status;
    std::vector<Task<>> releases;
    for (const std::optional<std::string>& name : names) {
      releases.push_back(
          AddReleasedCount(context.CallGateway(&Gateway::ReleasePins, table, name, revision),
                           released_count, status));
    }
    co_await AwaitAll(context.runtime, std::move(releases));
    if (!status.ok()) co_return status;
  }
  co_return Json{{"released_count", released_count}};
}

Reply PurgeTable(ServerContext& context, const Caller&, const JsonRequest& request) {
  const bool is_poll = request.Has("purge");
  if (is_poll == request.Has("table")) {
    co_return Status::Invalid(R"(purge_table takes either "table" or "purge")");
  }
  BUFTREE_CO_ASSIGN(const std::string argument, request.GetString(is_poll ? "purge" : "table"));
  const auto method = is_poll ? &Gateway::PollPurge : &Gateway::BeginPurge;
  BUFTREE_CO_ASSIGN(const std::string document, co_await context.CallGateway(method, argument));
  co_return Json::parse(document, nullptr, /*allow_exceptions=*/false);
}

Reply GetStatus(ServerContext& context, const Caller&, const JsonRequest&) {
  BUFTREE_CO_ASSIGN(const std::string status, co_await context.CallGateway(&Gateway::GetStatus));
  co_return Json::parse(status, nullptr, /*allow_exceptions=*/false);
}

Reply SetNodeMode(ServerContext& context, const Caller&, const JsonRequest& request) {
  static const std::map<std::string, NodeMode> modes = {{"active", NodeMode::kActive},
                                                        {"draining", NodeMode::kDraining},
                                                        {"removed", NodeMode::kRemoved}};
  BUFTREE_CO_ASSIGN(const uint64_t node, request.GetInteger("node"));
  BUFTREE_CO_ASSIGN(const std::string mode, request.GetString("mode"));
  BUFTREE_CO_ASSIGN(const auto revision, ParseRevision(request));
  if (!std::in_range<uint32_t>(node)) co_return Status::Invalid("node ", node, " does not exist");
  if (!modes.contains(mode)) co_return Status::Invalid("mode must be active, draining or removed");
  co_return MakeEmptyReply(co_await context.CallGateway(
      &Gateway::SetNodeMode, static_cast<uint32_t>(node), modes.at(mode), revision));
}

Reply HandOverQueries(ServerContext& context, const Caller&, const JsonRequest& request) {
  BUFTREE_CO_ASSIGN(const auto nodes, request.GetIntegers("nodes"));
  for (const uint64_t node : nodes) {
    if (!std::in_range<uint32_t>(node)) co_return Status::Invalid("node ", node, " does not exist");
  }
  co_return MakeEmptyReply(co_await context.CallGateway(
      &Gateway::HandOverQueries, std::vector<uint32_t>(nodes.begin(), nodes.end())));
}

enum class Access { kReadWrite, kReadOnly };

struct Action {
  Reply (*run)(ServerContext&, const Caller&, const JsonRequest&);
  std::vector<std::string_view> fields;
  // The least that a token needs.
  Access access = Access::kReadWrite;
  // Null if the reply is small.
  size_t ReplySizes::* reply_size = nullptr;
};

const std::map<std::string, Action>& GetActions() {
  static const std::map<std::string, Action> actions = {
      {"get_revision", {GetRevision, {}, Access::kReadOnly}},
      {"create_table", {CreateTable, {"table", "schema", "revision"}}},
      {"add_column", {AddColumn, {"table", "column", "type", "revision"}}},
      {"describe_table", {DescribeTable, {"table"}, Access::kReadOnly, &ReplySizes::table_bytes}},
      {"describe_result",
       {DescribeResult, {"sequence"}, Access::kReadOnly, &ReplySizes::table_bytes}},
      {"describe_selection",
       {DescribeSelection,
        {"table", "columns", "filters", "descending", "aggregates"},
        Access::kReadOnly,
        &ReplySizes::table_bytes}},
      {"list_tables", {ListTables, {}, Access::kReadOnly, &ReplySizes::cluster_bytes}},
      {"drop_table", {DropTable, {"table", "revision"}}},
      {"open_session", {OpenSession, {"session"}, Access::kReadOnly}},
      {"close_session", {CloseSession, {"session", "revision"}, Access::kReadOnly}},
      {"forget_expired_sessions", {ForgetExpiredSessions, {}, Access::kReadOnly}},
      {"subscribe", {SubscribeToResults, {"stream", "sequences"}, Access::kReadOnly}},
      {"confirm", {ConfirmResults, {"sequences"}, Access::kReadOnly}},
      {"cancel", {CancelQueries, {"sequences", "session"}, Access::kReadOnly}},
      {"create_snapshot", {CreateSnapshot, {"table", "snapshot", "sequence", "revision"}}},
      {"drop_snapshot", {DropSnapshot, {"table", "snapshot", "revision"}}},
      {"list_pins", {ListPins, {}, Access::kReadWrite, &ReplySizes::cluster_bytes}},
      {"release_pins", {ReleasePins, {"table", "session", "revision"}}},
      {"purge_table", {PurgeTable, {"table", "purge"}}},
      {"end_export", {EndExport, {"export"}, Access::kReadOnly}},
      {"check_lineage", {CheckLineage, {"table", "sequence", "lineage"}, Access::kReadOnly}},
      {"set_node_mode", {SetNodeMode, {"node", "mode", "revision"}}},
      {"hand_over_queries", {HandOverQueries, {"nodes"}}},
      {"status", {GetStatus, {}, Access::kReadOnly, &ReplySizes::cluster_bytes}}};
  return actions;
}

}  // namespace

std::vector<std::string> ListActionNames() {
  return std::ranges::to<std::vector>(std::views::keys(GetActions()));
}

Task<Result<std::string>> RunAction(ServerContext& context, Caller caller, std::string name,
                                    std::string body, const GrpcCall& call,
                                    Budget::Reservation& reply_memory) {
  const auto action = GetActions().find(name);
  if (action == GetActions().end()) co_return Status::Invalid("unknown action '", name, "'");
  if (caller.is_read_only && action->second.access != Access::kReadOnly) {
    co_return MakePermissionDenied(caller, "call " + name);
  }
  BUFTREE_CO_ASSIGN(const JsonRequest request, JsonRequest::Parse(body));
  BUFTREE_CO_RETURN_NOT_OK(request.CheckFields(action->second.fields));
  if (call.IsRetry() && std::ranges::contains(action->second.fields, "revision") &&
      !request.Has("revision")) {
    co_return MakeUnknownOutcome(
        "gRPC has repeated this call, and its earlier attempt may have taken effect; ", name,
        " can be retried only with a \"revision\"");
  }
  if (action->second.reply_size != nullptr) {
    reply_memory = co_await context.ReserveReply(GetOwnerId(caller), action->second.reply_size);
    if (call.IsClosed()) co_return Status::Cancelled("the call ended while it waited for memory");
  }
  BUFTREE_CO_ASSIGN(const Json reply, co_await action->second.run(context, caller, request));
  co_return FormatJson(reply);
}

}  // namespace buftree
