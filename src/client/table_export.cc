#include "client/table_export.h"

#include <utility>

#include "client/gateway_pool.h"

namespace buftree {
namespace {

namespace flight = arrow::flight;

Result<std::unique_ptr<flight::FlightInfo>> PinExport(GatewayPool& gateways,
                                                      const nlohmann::json& command) {
  const auto descriptor = flight::FlightDescriptor::Command(SerializeJson(command));
  RetryPolicy retry_policy = gateways.MakeRetryPolicy();
  while (true) {
    auto& gateway = gateways.SelectGateway(GatewayPool::Rotation::kActions, retry_policy);
    auto info = gateway.TranslateError(
        gateway.flight_client().GetFlightInfo(GetUnaryCallOptions(), descriptor));
    if (info.ok()) return info;
    if (!retry_policy.WaitForRetry(info.status())) return MarkAsNotApplied(info.status());
  }
}

// Reads one endpoint, remembering the ticket for what remains.
class EndpointReader {
 public:
  EndpointReader(GatewayPool& gateways, std::string ticket,
                 const TableExport::RowHandler& handle_rows)
      : gateways_(gateways), ticket_(std::move(ticket)), handle_rows_(handle_rows) {}

  Status ReadAll() {
    while (true) {
      const Status status = ReadFromOneGateway();
      if (status.ok()) return handler_status_;
      if (!retry_policy_.WaitForRetry(status)) return MarkAsNotApplied(status);
    }
  }

 private:
  // Returns errors of the stream, and stores those of the handler.
  Status ReadFromOneGateway() {
    auto& gateway = gateways_.SelectGateway(GatewayPool::Rotation::kStreams, retry_policy_);
    ARROW_ASSIGN_OR_RAISE(const auto reader, gateway.TranslateError(gateway.flight_client().DoGet(
                                                 GetStreamCallOptions(), flight::Ticket(ticket_))));
    while (handler_status_.ok()) {
      ARROW_ASSIGN_OR_RAISE(const auto message, gateway.TranslateError(reader->Next()));
      if (message.data == nullptr && message.app_metadata == nullptr) return Status::OK();
      const bool has_rows = message.data != nullptr && message.data->num_rows() > 0;
      if (message.app_metadata != nullptr) {
        const std::string previous_ticket =
            std::exchange(ticket_, message.app_metadata->ToString());
        if (ticket_ != previous_ticket) retry_policy_ = gateways_.MakeRetryPolicy();
      } else if (has_rows) {
        handler_status_ = MakeCorruption("the gateway sent export rows without a ticket");
        break;
      }
      if (has_rows) handler_status_ = handle_rows_(message.data, ticket_);
    }
    reader->Cancel();
    return Status::OK();
  }

  GatewayPool& gateways_;
  std::string ticket_;
  const TableExport::RowHandler& handle_rows_;
  RetryPolicy retry_policy_ = gateways_.MakeRetryPolicy();
  Status handler_status_;
};

Result<std::string> GetLowerBound(const std::string& ticket) {
  ARROW_ASSIGN_OR_RAISE(const auto fields, ParseReply(ticket));
  return GetReplyField<std::string>(fields, "lower");
}

}  // namespace

void EndExport(const Client& client, const std::string& export_id) {
  client.gateways().CallCleanupAction("end_export", {{"export", export_id}});
}

Result<std::unique_ptr<TableExport>> TableExport::Begin(const Client& client,
                                                        const std::string& table,
                                                        std::optional<uint64_t> sequence,
                                                        Duration idle_timeout,
                                                        const ExportSelection& selection) {
  nlohmann::json command = {{"type", "export"}, {"table", table}};
  command.update(selection);
  if (sequence) command["sequence"] = *sequence;
  if (idle_timeout > Duration::zero()) {
    command["idle_timeout_seconds"] = std::chrono::ceil<std::chrono::seconds>(idle_timeout).count();
  }
  ARROW_ASSIGN_OR_RAISE(const auto info, PinExport(client.gateways(), command));
  ARROW_ASSIGN_OR_RAISE(const auto metadata, ParseReply(info->app_metadata()));

  ExportPin pin;
  ARROW_ASSIGN_OR_RAISE(pin.id, GetReplyField<std::string>(metadata, "export"));
  ARROW_ASSIGN_OR_RAISE(pin.sequence, GetReplyField<uint64_t>(metadata, "sequence"));
  for (const flight::FlightEndpoint& endpoint : info->endpoints()) {
    pin.tickets.push_back(endpoint.ticket.ticket);
  }
  std::unique_ptr<TableExport> table_export(
      new TableExport(client, std::move(pin), /*owns_pin=*/true));
  ARROW_ASSIGN_OR_RAISE(table_export->table_id_, GetReplyField<std::string>(metadata, "table_id"));
  ARROW_ASSIGN_OR_RAISE(table_export->lineage_, GetReplyField<std::string>(metadata, "lineage"));
  for (const flight::FlightEndpoint& endpoint : info->endpoints()) {
    ARROW_ASSIGN_OR_RAISE(const auto fields, ParseReply(endpoint.app_metadata));
    ARROW_ASSIGN_OR_RAISE(table_export->range_bytes_.emplace_back(),
                          GetReplyField<uint64_t>(fields, "stored_bytes"));
  }
  return table_export;
}

std::unique_ptr<TableExport> TableExport::Attach(const Client& client, ExportPin pin) {
  return std::unique_ptr<TableExport>(new TableExport(client, std::move(pin), /*owns_pin=*/false));
}

Result<std::unique_ptr<TableExport>> TableExport::Resume(const Client& client,
                                                         const std::string& table,
                                                         const std::string& table_id,
                                                         const ExportPin& pin,
                                                         const ExportSelection& selection) {
  // Another cluster may have a pin with the same id, and a table with the same keys.
  ARROW_ASSIGN_OR_RAISE(const TableDescription description, client.DescribeTable(table));
  if (!table_id.empty() && description.id != table_id) {
    return Status::Invalid("table '", table,
                           "' was dropped and created again, or is in another cluster");
  }
  std::unique_ptr<TableExport> table_export = Attach(client, pin);
  const Status status = table_export->CheckPin();
  if (status.ok()) return table_export;
  if (!status.IsInvalid()) return status;
  ARROW_ASSIGN_OR_RAISE(table_export, Begin(client, table, pin.sequence, {}, selection));
  // Each table that is created has keys of its own.
  ARROW_ASSIGN_OR_RAISE(const std::string first_key, GetLowerBound(pin.tickets.at(0)));
  ARROW_ASSIGN_OR_RAISE(const std::string new_first_key,
                        GetLowerBound(table_export->pin_.tickets.at(0)));
  if (new_first_key == first_key) return table_export;
  return Status::Invalid("table '", table, "' was dropped and created again");
}

TableExport::~TableExport() {
  if (owns_pin_) EndExport(client_, pin_.id);
}

Status TableExport::CheckPin() const {
  ARROW_ASSIGN_OR_RAISE(nlohmann::json empty_range, ParseReply(pin_.tickets.at(0)));
  empty_range["upper"] = empty_range["lower"];
  return ReadRows(SerializeJson(empty_range),
                  [](const auto&, const auto&) { return Status::OK(); });
}

Status TableExport::ReadRows(const std::string& ticket, const RowHandler& handle_rows) const {
  ARROW_ASSIGN_OR_RAISE(nlohmann::json fields, ParseReply(ticket));
  if (!pin_.id.empty()) fields["export"] = pin_.id;
  return EndpointReader(client_.gateways(), SerializeJson(fields), handle_rows).ReadAll();
}

}  // namespace buftree
