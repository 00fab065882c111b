#include "gateway/owner_publisher.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace buftree {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);

}  // namespace

OwnerPublisher::OwnerPublisher(Runtime& runtime, ClusterLink& link)
    : runtime_(runtime), link_(link), scope_(runtime) {
  owners_.set_gateway(link.options().process.id);
}

void OwnerPublisher::SetOwners(const std::set<uint64_t>& owners) {
  owners_.mutable_owners()->Assign(owners.begin(), owners.end());
  if (!std::exchange(is_started_, true)) scope_.Spawn(PublishChanges());
  link_.changed().NotifyAll();
}

bool OwnerPublisher::IsPublished() const {
  const auto entry = link_.state().token_owners.find(owners_.gateway());
  return entry != link_.state().token_owners.end() &&
         std::ranges::equal(entry->second.owners(), owners_.owners());
}

Task<> OwnerPublisher::PublishChanges() {
  while (true) {
    co_await link_.changed().WaitUntil([this] { return !IsPublished(); });
    wire::ClientRequest request;
    *request.mutable_set_token_owners() = owners_;
    if (!(co_await link_.Execute(std::move(request))).ok()) co_await Sleep(runtime_, kRetryDelay);
  }
}

}  // namespace buftree
