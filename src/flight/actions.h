#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "flight/grpc_call.h"
#include "flight/server_context.h"
#include "security/token_list.h"

namespace buftree {

std::vector<std::string> ListActionNames();

// Runs one action of docs/protocol.md and returns its JSON result. `reply_memory` then covers it.
Task<Result<std::string>> RunAction(ServerContext& context, Caller caller, std::string name,
                                    std::string body, const GrpcCall& call,
                                    Budget::Reservation& reply_memory);

}  // namespace buftree
