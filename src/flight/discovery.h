#pragma once

#include <cstdint>
#include <string>

#include <arrow/flight/types.h>

#include "base/status.h"
#include "base/task.h"
#include "flight/grpc_call.h"
#include "flight/server_context.h"

namespace buftree {

// Writes one FlightInfo per table. It pins nothing: the only endpoint has a ticket of type "table".
Task<Status> ListFlights(ServerContext& context, GrpcCall& call, const Budget::Reservation& memory);

// Returns the serialized SchemaResult of the export that `descriptor` would begin.
Task<Result<std::string>> GetExportSchema(ServerContext& context, uint64_t owner,
                                          arrow::flight::FlightDescriptor descriptor);

}  // namespace buftree
