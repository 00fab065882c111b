#include "flight/flight_service.h"

#include <string_view>
#include <utility>

#include <arrow/flight/types.h>

#include "flight/actions.h"
#include "flight/caller_scope.h"
#include "flight/discovery.h"
#include "flight/export_stream.h"
#include "flight/flight_data.h"
#include "flight/result_stream.h"
#include "flight/upload.h"

namespace buftree {
namespace {

constexpr std::string_view kServicePrefix = "/arrow.flight.protocol.FlightService/";
constexpr size_t kMaxRequestBytes = 512 * kKiB;
// Parsed JSON takes up to this many times the size of its text.
constexpr size_t kJsonExpansionFactor = 32;
constexpr size_t kUnreservedRequestBytes = 4 * kKiB;

Task<Status> WaitForRequest(Runtime& runtime, GrpcCall& call, const Budget::Reservation& memory) {
  const Time start_time = runtime.GetTime();
  while (!co_await call.WaitForInput(GrpcCall::kPollInterval)) {
    BUFTREE_CO_RETURN_NOT_OK(call.CheckTransferTime(start_time, memory));
  }
  co_return Status::OK();
}

// Reads the only message of a call. `memory` then covers it and its parsed JSON.
template <typename Request>
Task<Result<Request>> ReadRequest(ServerContext& context, GrpcCall& call, const Caller& caller,
                                  Budget::Reservation& memory) {
  BUFTREE_CO_RETURN_NOT_OK(co_await WaitForRequest(context.runtime, call, memory));
  BUFTREE_CO_ASSIGN(const std::optional<size_t> size, call.GetMessageSize());
  if (!size) co_return Status::Invalid("the call has no request");
  if (*size > kMaxRequestBytes) {
    co_return Status::Invalid("the request has ", *size, " bytes; the limit is ", kMaxRequestBytes);
  }
  if (*size > kUnreservedRequestBytes) {
    memory = co_await context.incoming.Reserve(GetOwnerId(caller), *size * kJsonExpansionFactor);
  }
  BUFTREE_CO_RETURN_NOT_OK(call.BeginMessage());
  BUFTREE_CO_RETURN_NOT_OK(co_await WaitForRequest(context.runtime, call, memory));
  BUFTREE_CO_ASSIGN(const Bytes message, call.TakeMessage());
  Result<Request> request = Request::Deserialize(ViewBytes(message));
  if (!request.ok()) co_return Status::Invalid("malformed request: ", request.status().message());
  co_return request;
}

Task<Status> ServeDoAction(ServerContext& context, GrpcCall& call, const Caller& caller) {
  Budget::Reservation memory;
  BUFTREE_CO_ASSIGN(auto action,
                    co_await ReadRequest<arrow::flight::Action>(context, call, caller, memory));
  std::string body = action.body != nullptr ? std::exchange(action.body, {})->ToString() : "";
  Budget::Reservation reply_memory;
  BUFTREE_CO_ASSIGN(
      const std::string reply,
      co_await RunAction(context, caller, action.type, std::move(body), call, reply_memory));
  // The client may be slow to read the reply.
  memory = {};
  call.QueueMessage(SerializeReply(reply));
  co_return co_await call.FlushOutput(std::move(reply_memory));
}

Status ServeListActions(GrpcCall& call) {
  for (const std::string& name : ListActionNames()) {
    ARROW_ASSIGN_OR_RAISE(std::string message,
                          arrow::flight::ActionType(name, "").SerializeToString());
    call.QueueMessage({MakeBytes(std::move(message))});
  }
  return Status::OK();
}

Task<Status> ServeListFlights(ServerContext& context, GrpcCall& call, const Caller& caller) {
  Budget::Reservation memory;
  BUFTREE_CO_ASSIGN(const auto criteria,
                    co_await ReadRequest<arrow::flight::Criteria>(context, call, caller, memory));
  if (!criteria.expression.empty()) co_return Status::Invalid("ListFlights takes no criteria");
  memory = {};
  memory = co_await context.ReserveReply(GetOwnerId(caller), &ReplySizes::cluster_bytes);
  co_return co_await ListFlights(context, call, memory);
}

// Serves a method that takes a descriptor, and returns the one message that `describe` serializes.
Task<Status> ServeDescription(ServerContext& context, GrpcCall& call, const Caller& caller,
                              decltype(&BeginExport) describe) {
  Budget::Reservation memory;
  BUFTREE_CO_ASSIGN(const auto descriptor, co_await ReadRequest<arrow::flight::FlightDescriptor>(
                                               context, call, caller, memory));
  Budget::Reservation reply_memory =
      co_await context.ReserveReply(GetOwnerId(caller), &ReplySizes::table_bytes);
  BUFTREE_CO_ASSIGN(std::string info, co_await describe(context, GetOwnerId(caller), descriptor));
  call.QueueMessage({MakeBytes(std::move(info))});
  co_return co_await call.FlushOutput(std::move(memory.IsHeld() ? memory : reply_memory));
}

Task<Result<JsonRequest>> ReadTicket(ServerContext& context, GrpcCall& call, const Caller& caller,
                                     Budget::Reservation& memory) {
  BUFTREE_CO_ASSIGN(const auto request,
                    co_await ReadRequest<arrow::flight::Ticket>(context, call, caller, memory));
  co_return JsonRequest::Parse(request.ticket);
}

Task<Status> ServeDoGet(ServerContext& context, GrpcCall& call, const Caller& caller) {
  Budget::Reservation memory;
  BUFTREE_CO_ASSIGN(JsonRequest ticket, co_await ReadTicket(context, call, caller, memory));
  BUFTREE_CO_ASSIGN(const std::string type, ticket.GetString("type"));
  if (type == "results") {
    co_return co_await ServeResults(context, call, GetOwnerId(caller), std::move(ticket),
                                    std::move(memory));
  }
  if (type == "export") {
    co_return co_await ServeExport(context, call, GetOwnerId(caller), std::move(ticket),
                                   std::move(memory));
  }
  if (type == "table") {
    co_return co_await ServeTable(context, call, GetOwnerId(caller), std::move(ticket),
                                  std::move(memory));
  }
  co_return Status::Invalid("unknown ticket type '", type, "'; expected results, export or table");
}

}  // namespace

Task<Status> ServeFlightCall(ServerContext& context, std::shared_ptr<GrpcCall> call,
                             Caller caller) {
  std::string_view method = call->GetMethod();
  if (method.starts_with(kServicePrefix)) method.remove_prefix(kServicePrefix.size());
  if (method == "DoPut") co_return co_await ServeUpload(context, call, caller);
  if (method == "DoGet") co_return co_await ServeDoGet(context, *call, caller);
  if (method == "DoAction") co_return co_await ServeDoAction(context, *call, caller);
  if (method == "GetFlightInfo") {
    co_return co_await ServeDescription(context, *call, caller, &BeginExport);
  }
  if (method == "GetSchema") {
    co_return co_await ServeDescription(context, *call, caller, &GetExportSchema);
  }
  if (method == "ListFlights") co_return co_await ServeListFlights(context, *call, caller);
  if (method == "ListActions") co_return ServeListActions(*call);
  co_return Status::NotImplemented("method ", method, " is not supported");
}

}  // namespace buftree
