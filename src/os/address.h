#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace buftree {

struct Address {
  // A name, an IPv4 address, or an IPv6 address in brackets.
  std::string host;
  uint16_t port = 0;

  // Returns "host:port".
  std::string ToString() const;

  Address AddToPort(int offset) const { return {host, static_cast<uint16_t>(port + offset)}; }
};

// Parses "host:port". Returns Status::Invalid otherwise.
Result<Address> ParseAddress(std::string_view text);

// Replaces a host name by its first numeric address.
Result<Address> ResolveAddress(const Address& address);

// Returns true for "0.0.0.0" and "[::]", which can be listened on but not connected to.
bool IsWildcard(const Address& address);

}  // namespace buftree
