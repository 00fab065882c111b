#pragma once

#include <string>

#include <arrow/flight/types.h>

#include "base/status.h"
#include "base/task.h"
#include "flight/grpc_call.h"
#include "flight/json_request.h"
#include "flight/server_context.h"

namespace buftree {

// Returns the export command. A path of one element stands for the whole table of that name.
Result<JsonRequest> ParseExportDescriptor(const arrow::flight::FlightDescriptor& descriptor);

// Pins a sequence number, and returns the serialized FlightInfo of its export.
Task<Result<std::string>> BeginExport(ServerContext& context, uint64_t owner,
                                      arrow::flight::FlightDescriptor descriptor);

// Serves a DoGet call whose ticket has the type "export".
// Releases `ticket_memory` before it waits for the client.
Task<Status> ServeExport(ServerContext& context, GrpcCall& call, uint64_t owner, JsonRequest ticket,
                         Budget::Reservation ticket_memory);

// Serves a ticket of type "table": pins the latest sequence number until the call ends, and streams
// every record.
Task<Status> ServeTable(ServerContext& context, GrpcCall& call, uint64_t owner, JsonRequest ticket,
                        Budget::Reservation ticket_memory);

}  // namespace buftree
