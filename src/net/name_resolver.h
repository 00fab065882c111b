#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <asio/awaitable.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/address.hpp>

#include "base/status.h"

namespace buftree {

// Resolves the host names of one event loop; get it with asio::use_service. Asio's resolver has one
// thread, on which a name without an answer delays all others. Here each name that is being
// resolved has a thread of its own, and concurrent requests for it share that lookup.
class NameResolver final : public asio::execution_context::service {
 public:
  using Addresses = std::vector<asio::ip::address>;
  // Blocks, and may outlive the resolver.
  using LookupFunction = std::function<Result<Addresses>(const std::string& host)>;

  // Asio requires this name.
  static inline asio::execution_context::id id;

  explicit NameResolver(asio::io_context& context);

  // Replaces the system's resolver.
  void set_lookup_function(LookupFunction function) { lookup_function_ = std::move(function); }

  // A cancellation throws at once. The lookup then goes on, so that a later request gets an answer
  // that takes longer than the timeout of each.
  asio::awaitable<Result<Addresses>> ResolveName(std::string host);

 private:
  struct Lookup;
  struct EventLoopLink;

  void shutdown() override;
  void StartLookupThread(const std::string& host);
  void FinishLookup(const std::string& host, Result<Addresses> addresses);

  asio::io_context& context_;
  LookupFunction lookup_function_;
  const std::shared_ptr<EventLoopLink> link_;
  std::map<std::string, std::shared_ptr<Lookup>> lookups_;
};

}  // namespace buftree
