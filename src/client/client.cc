#include "client/client.h"

#include <algorithm>
#include <utility>

#include "client/gateway_pool.h"
#include "security/token_list.h"

namespace buftree {
namespace {

using nlohmann::json;

Result<json> CallReadOnlyAction(GatewayPool& gateways, const std::string& type, const json& body) {
  Result<json> reply = gateways.CallAction(type, body);
  if (!reply.ok()) return MarkAsNotApplied(reply.status());
  return reply;
}

Result<TableDescription> ParseTableDescription(const json& reply) {
  TableDescription table;
  ARROW_ASSIGN_OR_RAISE(table.name, GetReplyField<std::string>(reply, "table"));
  ARROW_ASSIGN_OR_RAISE(table.schema, GetReplyField<json>(reply, "schema"));
  ARROW_ASSIGN_OR_RAISE(table.id, GetReplyField<std::string>(reply, "table_id"));
  if (reply.contains("added_column_sequences")) {
    ARROW_ASSIGN_OR_RAISE(table.added_column_sequences,
                          GetReplyField<std::vector<uint64_t>>(reply, "added_column_sequences"));
  }
  return table;
}

}  // namespace

size_t TableDescription::CountLaterColumns(uint64_t sequence) const {
  return added_column_sequences.end() - std::ranges::upper_bound(added_column_sequences, sequence);
}

void TableDescription::RevertSchemaTo(uint64_t sequence) {
  for (size_t count = CountLaterColumns(sequence); count > 0; --count) {
    added_column_sequences.pop_back();
    schema["columns"].erase(schema["columns"].size() - 1);
  }
}

Result<Client> Client::Connect(const std::vector<std::string>& gateway_addresses,
                               const ClientOptions& options) {
  ARROW_ASSIGN_OR_RAISE(auto gateways, GatewayPool::Make(gateway_addresses, options));
  return Client(std::move(gateways));
}

Result<json> Client::CallFencedAction(const std::string& type, json body) const {
  // Reading first also makes an unreachable cluster a refusal instead of an unknown outcome.
  ARROW_ASSIGN_OR_RAISE(const json reply,
                        CallReadOnlyAction(*gateways_, "get_revision", json::object()));
  ARROW_ASSIGN_OR_RAISE(body["revision"], GetReplyField<uint64_t>(reply, "revision"));
  return gateways_->CallAction(type, body);
}

Status Client::CreateTable(const std::string& name, const json& schema) const {
  return CallFencedAction("create_table", {{"table", name}, {"schema", schema}}).status();
}

Result<uint64_t> Client::AddColumn(const std::string& table, const std::string& column,
                                   const std::string& type) const {
  ARROW_ASSIGN_OR_RAISE(
      const json reply,
      CallFencedAction("add_column", {{"table", table}, {"column", column}, {"type", type}}));
  return GetReplyField<uint64_t>(reply, "sequence");
}

Result<TableDescription> Client::DescribeTable(const std::string& name) const {
  ARROW_ASSIGN_OR_RAISE(const json reply,
                        CallReadOnlyAction(*gateways_, "describe_table", {{"table", name}}));
  return ParseTableDescription(reply);
}

Result<std::vector<TableDescription>> Client::ListTables() const {
  ARROW_ASSIGN_OR_RAISE(const json reply,
                        CallReadOnlyAction(*gateways_, "list_tables", json::object()));
  ARROW_ASSIGN_OR_RAISE(const auto entries, GetReplyField<std::vector<json>>(reply, "tables"));
  std::vector<TableDescription> tables;
  for (const json& entry : entries) {
    ARROW_ASSIGN_OR_RAISE(tables.emplace_back(), ParseTableDescription(entry));
  }
  return tables;
}

Status Client::DropTable(const std::string& name) const {
  ARROW_ASSIGN_OR_RAISE(const TableDescription table, DescribeTable(name));
  const Status status = CallFencedAction("drop_table", {{"table", name}}).status();
  if (!status.IsInvalid() || IsUnauthenticated(status) || IsPermissionDenied(status)) return status;
  // The table existed, so if it is gone now, a try whose reply was lost has dropped it.
  const Result<TableDescription> current = DescribeTable(name);
  if (current.ok()) return current->id == table.id ? status : Status::OK();
  if (current.status().IsInvalid() && !IsUnauthenticated(current.status())) return Status::OK();
  return MakeUnknownOutcome(current.status().message());
}

Result<bool> Client::CheckLineage(const std::string& table, uint64_t sequence,
                                  const std::string& lineage) const {
  const json body = {{"table", table}, {"sequence", sequence}, {"lineage", lineage}};
  ARROW_ASSIGN_OR_RAISE(const json reply, CallReadOnlyAction(*gateways_, "check_lineage", body));
  return GetReplyField<bool>(reply, "has_batches");
}

Result<TableDescription> Client::FindResultTable(uint64_t sequence) const {
  ARROW_ASSIGN_OR_RAISE(const json reply, CallReadOnlyAction(*gateways_, "describe_result",
                                                             {{"sequence", sequence}}));
  return ParseTableDescription(reply);
}

Status Client::ConfirmResults(const std::vector<uint64_t>& sequences) const {
  return gateways_->CallAction("confirm", {{"sequences", sequences}}).status();
}

Result<json> Client::GetStatus() const {
  return CallReadOnlyAction(*gateways_, "status", json::object());
}

Status Client::SetNodeMode(uint32_t node, const std::string& mode) const {
  return CallFencedAction("set_node_mode", {{"node", node}, {"mode", mode}}).status();
}

}  // namespace buftree
