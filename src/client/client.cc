#include "client/client.h"

#include <utility>

#include "client/gateway_pool.h"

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
  return table;
}

}  // namespace

Result<Client> Client::Connect(const std::vector<std::string>& gateway_addresses,
                               const ClientOptions& options) {
  ARROW_ASSIGN_OR_RAISE(auto gateways, GatewayPool::Make(gateway_addresses, options));
  return Client(std::move(gateways));
}

Status Client::CreateTable(const std::string& name, const json& schema) const {
  // Reading first makes an unreachable cluster a refusal instead of an unknown outcome.
  ARROW_RETURN_NOT_OK(ListTables());
  return gateways_->CallAction("create_table", {{"table", name}, {"schema", schema}}).status();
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
  ARROW_RETURN_NOT_OK(DescribeTable(name));
  const Status status = gateways_->CallAction("drop_table", {{"table", name}}).status();
  // The table existed, so if it is missing now, a try whose reply was lost has dropped it.
  return status.IsInvalid() && DescribeTable(name).status().IsInvalid() ? Status::OK() : status;
}

Status Client::ConfirmResults(const std::vector<uint64_t>& sequences) const {
  return gateways_->CallAction("confirm", {{"sequences", sequences}}).status();
}

Result<json> Client::GetStatus() const {
  return CallReadOnlyAction(*gateways_, "status", json::object());
}

}  // namespace buftree
