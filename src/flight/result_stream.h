#pragma once

#include "base/status.h"
#include "base/task.h"
#include "flight/grpc_call.h"
#include "flight/json_request.h"
#include "flight/server_context.h"

namespace buftree {

// Serves a DoGet call whose ticket has the type "results".
Task<Status> ServeResults(ServerContext& context, GrpcCall& call, const JsonRequest& ticket);

}  // namespace buftree
