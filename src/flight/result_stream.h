#pragma once

#include "base/status.h"
#include "base/task.h"
#include "flight/grpc_call.h"
#include "flight/json_request.h"
#include "flight/server_context.h"

namespace buftree {

// Serves a DoGet call whose ticket has the type "results". Releases `ticket`, and the `memory` that
// covers it, once it has subscribed.
Task<Status> ServeResults(ServerContext& context, GrpcCall& call, uint64_t owner,
                          JsonRequest ticket, Budget::Reservation memory);

}  // namespace buftree
