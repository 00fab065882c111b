#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "flight/server_context.h"
#include "security/token_list.h"

// Keeps a read-only token away from the sessions, results and exports of all other tokens.

namespace buftree {

// Opening or closing a writer's session would end its attempt or make its retries apply twice. An
// invalid name is unchanged, so that it is still rejected.
std::string GetStoredSessionName(const Caller& caller, const std::string& name);

// Returns the owner, as defined in control/quotas.h, of what the caller creates.
uint64_t GetOwnerId(const Caller& caller);

// Denies a read-only caller the result stream of another token.
Status AuthorizeSubscription(const ServerContext& context, const Caller& caller,
                             uint64_t stream_id);

// Returns the `ids` to release. For a read-only caller it denies those of another token, and omits
// those that are not open, which could be another token's by the time of the release.
Task<Result<std::vector<uint64_t>>> AuthorizeRelease(ServerContext& context, Caller caller,
                                                     OwnedKind kind, std::vector<uint64_t> ids);

}  // namespace buftree
