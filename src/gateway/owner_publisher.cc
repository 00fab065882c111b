#include "gateway/owner_publisher.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include "control/transitions.h"

namespace buftree {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);

bool IsListed(const ControlState& state, uint64_t owner) {
  return std::ranges::any_of(std::views::values(state.token_owners), [&](const auto& list) {
    return std::ranges::binary_search(list.owners(), owner);
  });
}

}  // namespace

OwnerPublisher::OwnerPublisher(Runtime& runtime, ClusterLink& link)
    : runtime_(runtime), link_(link), scope_(runtime) {
  owners_.set_gateway(link.options().process.id);
}

void OwnerPublisher::SetOwners(const std::set<uint64_t>& owners) {
  revoked_owners_.insert(owners_.owners().begin(), owners_.owners().end());
  std::erase_if(revoked_owners_, [&](uint64_t owner) {
    return owners.contains(owner) || !IsListed(link_.state(), owner);
  });
  owners_.mutable_owners()->Assign(owners.begin(), owners.end());
  if (!std::exchange(is_started_, true)) scope_.Spawn(PublishChanges());
  link_.changed().NotifyAll();
}

bool OwnerPublisher::IsPublished() const {
  const auto entry = link_.state().token_owners.find(owners_.gateway());
  return entry != link_.state().token_owners.end() &&
         std::ranges::equal(entry->second.owners(), owners_.owners());
}

std::set<uint64_t> OwnerPublisher::FindUnreleasedOwners() const {
  std::set<uint64_t> owners;
  for (const uint64_t owner : revoked_owners_) {
    if (IsListed(link_.state(), owner) && !IsAcceptedByLiveGateway(link_.state(), owner)) {
      owners.insert(owner);
    }
  }
  return owners;
}

Task<> OwnerPublisher::PublishChanges() {
  while (true) {
    co_await link_.changed().WaitUntil(
        [this] { return !IsPublished() || !FindUnreleasedOwners().empty(); });
    // Only a removal from a list releases an owner, so these are listed until the next iteration.
    std::set<uint64_t> owners = FindUnreleasedOwners();
    owners.insert(owners_.owners().begin(), owners_.owners().end());
    wire::ClientRequest request;
    wire::TokenOwners& list = *request.mutable_set_token_owners();
    list.set_gateway(owners_.gateway());
    list.mutable_owners()->Assign(owners.begin(), owners.end());
    if (!(co_await link_.Execute(std::move(request))).ok()) co_await Sleep(runtime_, kRetryDelay);
  }
}

}  // namespace buftree
