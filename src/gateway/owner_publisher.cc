#include "gateway/owner_publisher.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include "control/token_transitions.h"

namespace buftree {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);

}  // namespace

OwnerPublisher::OwnerPublisher(Runtime& runtime, ClusterLink& link)
    : runtime_(runtime), link_(link), scope_(runtime) {
  owners_.set_gateway(link.options().process.id);
}

void OwnerPublisher::SetOwners(const std::set<uint64_t>& owners,
                               std::set<uint64_t> revoked_owners) {
  revoked_owners_ = std::move(revoked_owners);
  // An edited token list may name an owner in both sets.
  for (const uint64_t owner : owners) revoked_owners_.erase(owner);
  owners_.mutable_owners()->Assign(owners.begin(), owners.end());
  if (!std::exchange(is_started_, true)) scope_.Spawn(PublishChanges());
  link_.changed().NotifyAll();
}

bool OwnerPublisher::IsPublished() const {
  const auto entry = link_.state().token_owners.find(owners_.gateway());
  return entry != link_.state().token_owners.end() &&
         std::ranges::equal(entry->second.owners(), owners_.owners());
}

std::vector<uint64_t> OwnerPublisher::ListReleasableOwners() const {
  if (revoked_owners_.empty()) return {};
  std::set<uint64_t> owners;
  for (const wire::TokenOwners& list : std::views::values(link_.state().token_owners)) {
    for (const uint64_t owner : list.owners()) {
      if (revoked_owners_.contains(owner)) owners.insert(owner);
    }
  }
  std::erase_if(owners,
                [&](uint64_t owner) { return IsAcceptedByLiveGateway(link_.state(), owner); });
  return {owners.begin(), owners.end()};
}

Task<> OwnerPublisher::PublishChanges() {
  while (true) {
    co_await link_.changed().WaitUntil(
        [this] { return !IsPublished() || !ListReleasableOwners().empty(); });
    wire::ClientRequest request;
    *request.mutable_set_token_owners() = owners_;
    for (const uint64_t owner : ListReleasableOwners()) {
      request.mutable_set_token_owners()->add_revoked_owners(owner);
    }
    if (!(co_await link_.Execute(std::move(request))).ok()) co_await Sleep(runtime_, kRetryDelay);
  }
}

}  // namespace buftree
