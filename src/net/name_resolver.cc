#include "net/name_resolver.h"

#include <mutex>
#include <optional>
#include <system_error>
#include <thread>
#include <utility>

#include <asio/as_tuple.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

namespace buftree {
namespace {

Result<NameResolver::Addresses> LookUpName(const std::string& host) {
  // A blocking lookup needs no event loop, and this context opens no descriptor.
  asio::io_context context;
  asio::error_code error;
  const auto entries = asio::ip::tcp::resolver(context).resolve(host, "", error);
  if (error) return Status::IOError(error.message());
  NameResolver::Addresses addresses;
  for (const auto& entry : entries) addresses.push_back(entry.endpoint().address());
  return addresses;
}

}  // namespace

struct NameResolver::Lookup {
  // Never expires, and is cancelled when `addresses` is set.
  asio::steady_timer completion;
  std::optional<Result<Addresses>> addresses;
};

// A lookup cannot be interrupted, so its thread is detached and may outlive the event loop.
struct NameResolver::EventLoopLink {
  std::mutex mutex;
  bool is_shut_down = false;
};

NameResolver::NameResolver(asio::io_context& context)
    : service(context),
      context_(context),
      lookup_function_(LookUpName),
      link_(std::make_shared<EventLoopLink>()) {}

void NameResolver::shutdown() {
  lookups_.clear();
  const std::scoped_lock lock(link_->mutex);
  link_->is_shut_down = true;
}

void NameResolver::StartLookupThread(const std::string& host) {
  std::thread([this, host, link = link_, look_up = lookup_function_] {
    Result<Addresses> addresses = look_up(host);
    const std::scoped_lock lock(link->mutex);
    if (link->is_shut_down) return;
    asio::post(context_, [this, host, addresses = std::move(addresses)]() mutable {
      FinishLookup(host, std::move(addresses));
    });
  }).detach();
}

void NameResolver::FinishLookup(const std::string& host, Result<Addresses> addresses) {
  const std::shared_ptr<Lookup> lookup = std::move(lookups_.extract(host).mapped());
  lookup->addresses = std::move(addresses);
  lookup->completion.cancel();
}

asio::awaitable<Result<NameResolver::Addresses>> NameResolver::ResolveName(std::string host) {
  if (!lookups_.contains(host)) {
    StartLookupThread(host);
    lookups_[host] = std::make_shared<Lookup>(
        asio::steady_timer(context_, asio::steady_timer::time_point::max()));
  }
  const std::shared_ptr<Lookup> lookup = lookups_.at(host);
  const auto [error] = co_await lookup->completion.async_wait(asio::as_tuple);
  if (!lookup->addresses) throw std::system_error(error);
  co_return *lookup->addresses;
}

}  // namespace buftree
