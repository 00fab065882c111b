#include "flight/caller_scope.h"

#include <ranges>
#include <utility>

namespace buftree {

std::string GetStoredSessionName(const Caller& caller, const std::string& name) {
  if (!caller.is_read_only || name.empty() || name.size() > kMaxNameBytes) return name;
  return "read-only:" + ComputeSha256(caller.token_name + "/" + name);
}

uint64_t GetOwnerId(const Caller& caller) {
  if (caller.token_name.empty()) return 0;
  const uint64_t hash = std::stoull(ComputeSha256(caller.token_name).substr(0, 16), nullptr, 16);
  // Never 0. IsReadOnlyOwner reads the lowest bit.
  return caller.is_read_only ? hash | 1 : (hash | 2) & ~uint64_t{1};
}

Status AuthorizeSubscription(const ServerContext& context, const Caller& caller,
                             uint64_t stream_id) {
  if (!caller.is_read_only) return Status::OK();
  const auto stream = context.stream_owners.find(stream_id);
  if (stream == context.stream_owners.end()) {
    return MakeRefusal("result stream ", stream_id, " is not open on this gateway");
  }
  if (stream->second == GetOwnerId(caller)) return Status::OK();
  return MakePermissionDenied(caller, "subscribe on the result stream of another token");
}

Task<Result<std::vector<uint64_t>>> AuthorizeRelease(ServerContext& context, Caller caller,
                                                     OwnedKind kind, std::vector<uint64_t> ids) {
  if (!caller.is_read_only) co_return ids;
  BUFTREE_CO_ASSIGN(const auto owners,
                    co_await context.CallGateway(&Gateway::GetOwners, kind, std::move(ids)));
  const uint64_t own_id = GetOwnerId(caller);
  for (const uint64_t owner : std::views::values(owners)) {
    if (owner != own_id) {
      co_return MakePermissionDenied(caller, "release the results or exports of another token");
    }
  }
  co_return std::ranges::to<std::vector>(std::views::keys(owners));
}

}  // namespace buftree
