#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "flight/server_context.h"
#include "security/token_list.h"

namespace buftree {

std::vector<std::string> ListActionNames();

// Runs one action of docs/protocol.md and returns its JSON result. `is_retry` tells that gRPC has
// sent the call before.
Task<Result<std::string>> RunAction(ServerContext& context, Caller caller, std::string name,
                                    std::string body, bool is_retry);

}  // namespace buftree
